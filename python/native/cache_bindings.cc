// Cache and CacheServer.
#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <future>

#include "capsule/services/cache.h"
#include "capsule/services/cache_origin.h"
#include "capsule/services/shards.h"
#include "native/async_channel.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using services::Cache;
using OptionalValue = std::optional<std::string>;

// Bounds the memory of the operations of a batch.
constexpr size_t kMaxGroupSize = 4096;

std::chrono::milliseconds ConvertTtl(std::optional<double> ttl_s) {
  const std::chrono::duration<double> ttl(ttl_s.value_or(0));
  if (ttl_s && !(ttl.count() > 0 && ttl <= services::kMaxCacheTtl)) {
    throw StatusError{
        MakeInvalidArgument("ttl is {} s; expected None, or above 0 and up to {} days", *ttl_s,
                            services::kMaxCacheTtl.count())};
  }
  return std::chrono::ceil<std::chrono::milliseconds>(ttl);
}

class PythonCache {
 public:
  PythonCache(const Allocation& allocation, double admission_probability, double timeout)
      : cache_(GetOrThrow(Cache::Open(allocation, {admission_probability}))), channel_(timeout) {}

  py::list GetMany(const std::vector<std::string>& keys) {
    py::list values(keys.size());
    RunOperations(
        keys.size(), [&](size_t index) { return cache_.PrepareRead(keys[index]); },
        [&](size_t index, const services::CacheRead& read) { values[index] = FinishRead(read); });
    return values;
  }

  // An absent value deletes its key.
  void WriteMany(const std::vector<std::pair<std::string, OptionalValue>>& items,
                 std::chrono::milliseconds ttl = {}) {
    RunOperations(
        items.size(),
        [&](size_t index) {
          return cache_.PrepareWrite(items[index].first, items[index].second, ttl);
        },
        [](size_t, const services::CacheRead&) {});
  }

  void InvalidateMany(const std::vector<std::string>& keys) {
    channel_.RunBatch(
        keys.size(),
        [&](Channel& channel, size_t index) {
          return cache_.SubmitInvalidation(channel, keys[index], index);
        },
        [](const Completion& completion) { return ToStatus(completion); });
  }

  // An object that uses these three makes no blocking calls.
  void StartRead(AsyncChannel& channel, py::object future, std::string_view key) {
    channel.Start(std::move(future), FindObject(*this),
                  std::make_unique<Operation>(GetOrThrow(cache_.PrepareRead(key)), this));
  }

  void StartWrite(AsyncChannel& channel, py::object future, std::string_view key,
                  std::optional<std::string_view> value, std::optional<double> ttl_s) {
    channel.Start(std::move(future), FindObject(*this),
                  std::make_unique<Operation>(
                      GetOrThrow(cache_.PrepareWrite(key, value, ConvertTtl(ttl_s))), nullptr));
  }

  void StartInvalidation(AsyncChannel& async_channel, py::object future, const std::string& key) {
    const auto submit = [this, key](Channel& channel, uint64_t tag) {
      return cache_.SubmitInvalidation(channel, key, tag);
    };
    const auto parse = [](const Completion& completion) {
      ThrowIfError(ToStatus(completion));
      return py::none();
    };
    async_channel.Start(std::move(future), FindObject(*this), MakeAsyncOperation(submit, parse));
  }

  uint64_t GetHitCount() const { return hit_count_; }
  uint64_t GetMissCount() const { return miss_count_; }

 private:
  class Operation final : public AsyncOperation {
   public:
    // `reader` is null for a write.
    Operation(services::CacheOperation steps, PythonCache* reader)
        : steps_(std::move(steps)), reader_(reader) {}

    uint32_t GetCapsuleCount() const override { return steps_.GetCapsuleCount(); }
    absl::Status SubmitCapsule(Channel& channel, uint32_t index, uint64_t tag) override {
      return steps_.SubmitCapsule(channel, index, tag);
    }
    py::object HandleCompletion(const Completion& completion) override {
      if (!steps_.HandleCompletion(completion) || steps_.GetCapsuleCount() > 0) return {};
      const services::CacheRead result = GetOrThrow(steps_.GetResult());
      return reader_ == nullptr ? py::none() : reader_->FinishRead(result);
    }

   private:
    services::CacheOperation steps_;
    PythonCache* const reader_;
  };

  py::object FinishRead(const services::CacheRead& read) {
    (read.hit ? hit_count_ : miss_count_).fetch_add(1, std::memory_order_relaxed);
    return read.value ? py::object(py::bytes(*read.value)) : py::none();
  }

  // `prepare` runs without the GIL.
  void RunOperations(size_t count,
                     absl::FunctionRef<absl::StatusOr<services::CacheOperation>(size_t)> prepare,
                     absl::FunctionRef<void(size_t, const services::CacheRead&)> handle_result) {
    for (size_t index = 0; index < count;) {
      std::vector<services::CacheOperation> operations;
      ThrowIfError(channel_.Run([&](Channel&) -> absl::Status {
        while (operations.size() < std::min(count - index, kMaxGroupSize)) {
          CAPSULE_ASSIGN_OR_RETURN(auto operation, prepare(index + operations.size()));
          operations.push_back(std::move(operation));
        }
        return absl::OkStatus();
      }));
      while (RunStep(operations)) {
      }
      for (const services::CacheOperation& operation : operations) {
        handle_result(index++, GetOrThrow(operation.GetResult()));
      }
    }
  }

  // Runs the current step of every operation. Returns false when all have ended.
  bool RunStep(std::vector<services::CacheOperation>& operations) {
    std::vector<std::pair<services::CacheOperation*, uint32_t>> capsules;
    for (services::CacheOperation& operation : operations) {
      for (uint32_t index = 0; index < operation.GetCapsuleCount(); ++index) {
        capsules.emplace_back(&operation, index);
      }
    }
    if (capsules.empty()) return false;
    channel_.RunBatch(
        capsules.size(),
        [&](Channel& channel, size_t tag) {
          return capsules[tag].first->SubmitCapsule(channel, capsules[tag].second, tag);
        },
        [&](const Completion& completion) {
          services::CacheOperation& operation = *capsules[completion.tag].first;
          operation.HandleCompletion(completion);
          return operation.GetCapsuleCount() > 0 ? absl::OkStatus()
                                                 : operation.GetResult().status();
        });
    return true;
  }

  // Guarded by the lock of channel_.
  Cache cache_;
  BlockingChannel channel_;
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
};

void PutMany(PythonCache& self, const py::object& items, std::optional<double> ttl_s) {
  std::vector<std::pair<std::string, OptionalValue>> writes;
  for (const auto& [key, value] : py::dict(items)) {
    try {
      writes.emplace_back(key.cast<std::string>(), value.cast<std::string>());
    } catch (const py::cast_error&) {
      throw py::type_error("keys and values must be bytes or str");
    }
  }
  self.WriteMany(writes, ConvertTtl(ttl_s));
}

// Shared by a server and its Python stores. Its destruction makes its future ready.
using ServerLifetime = std::promise<void>;

// Positive while this thread runs the Python code of a store.
thread_local int store_call_depth = 0;

// Keeps the Python state of a store's thread from one call to the next. Creating it maps memory,
// and would reset the store's `threading.local` objects. Construct it with the GIL.
class ThreadStateReference {
 public:
  ThreadStateReference() { py::gil_scoped_acquire().inc_ref(); }
  ThreadStateReference(const ThreadStateReference&) = delete;
  ThreadStateReference& operator=(const ThreadStateReference&) = delete;
  ~ThreadStateReference() {
    if (Py_IsInitialized() == 0) return;
    // The finalizers of those objects are a store's code too.
    ++store_call_depth;
    py::gil_scoped_acquire().dec_ref();
  }
};

class ClosableServer : public Closable<services::CacheServer> {
 public:
  explicit ClosableServer(
      std::unique_ptr<services::CacheServer> server,
      const std::shared_ptr<ServerLifetime>& lifetime = std::make_shared<ServerLifetime>())
      : Closable({server.release(), [lifetime](services::CacheServer* object) { delete object; }}),
        lifetime_(lifetime),
        stopped_(lifetime->get_future()) {}

  const std::weak_ptr<ServerLifetime>& GetLifetime() const { return lifetime_; }

  // After Close, the server runs until the calls of other threads have returned. The code of a
  // store cannot wait for that, because the server or one of its stores may wait for it.
  void CloseAndWait() {
    Close();
    // Other threads do not exist in a forked child, and stop when the interpreter shuts down.
    if (owner().IsInherited() || Py_IsInitialized() == 0) return;
    if (store_call_depth > 0) return;
    RunWithoutGil([this] { stopped_.wait(); });
  }

 private:
  const std::weak_ptr<ServerLifetime> lifetime_;
  const std::shared_future<void> stopped_;
};

// A Python mapping from bytes to bytes. A thread of the server takes the GIL for each call.
class MappingStore final : public services::CacheStore {
 public:
  MappingStore(py::object mapping, const ClosableServer& server)
      : mapping_(std::move(mapping)),
        has_get_ttl_(py::hasattr(mapping_, "get_ttl")),
        has_set_with_ttl_(py::hasattr(mapping_, "set_with_ttl")),
        has_fence_(py::hasattr(mapping_, "fence_earlier_origins")),
        lifetime_(server.GetLifetime().lock()) {}
  ~MappingStore() override {
    RunWithGil([this] { mapping_ = {}; });
  }

  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override {
    CAPSULE_RETURN_IF_ERROR(CallMapping([&] {
      const py::object value = mapping_.attr("get")(py::bytes(key));
      value_ = value.is_none() ? OptionalValue() : std::string(py::bytes(value));
    }));
    return std::optional<std::string_view>(value_);
  }

  absl::Status Write(std::string_view key, std::optional<std::string_view> value) override {
    return CallMapping([&] {
      if (value) {
        mapping_[py::bytes(key)] = py::bytes(*value);
      } else {
        mapping_.attr("pop")(py::bytes(key), py::none());
      }
    });
  }

  std::chrono::milliseconds GetTtl(std::string_view key) override {
    if (!has_get_ttl_) return services::kMaxCacheAge;
    const std::chrono::duration<double> max_ttl = services::kMaxCacheAge;
    // After an exception the value is not cached.
    std::chrono::duration<double> ttl{};
    CallMapping([&] {
      const auto ttl_s = mapping_.attr("get_ttl")(py::bytes(key)).cast<std::optional<double>>();
      ttl = std::chrono::duration<double>(ttl_s.value_or(max_ttl.count()));
    }).IgnoreError();
    if (!(ttl.count() > 0)) return {};
    return std::chrono::floor<std::chrono::milliseconds>(std::min(ttl, max_ttl));
  }

  absl::Status WriteWithTtl(std::string_view key, std::string_view value,
                            std::chrono::milliseconds ttl) override {
    if (!has_set_with_ttl_) return CacheStore::WriteWithTtl(key, value, ttl);
    if (!has_get_ttl_) return absl::UnimplementedError("a ttl needs a store that has get_ttl too");
    return CallMapping([&] {
      mapping_.attr("set_with_ttl")(py::bytes(key), py::bytes(value),
                                    std::chrono::duration<double>(ttl).count());
    });
  }

  bool FenceEarlierOrigins() override {
    if (!has_fence_) return false;
    bool is_fenced = false;
    CallMapping([&] {
      is_fenced = mapping_.attr("fence_earlier_origins")().cast<bool>();
    }).IgnoreError();
    return is_fenced;
  }

 private:
  static void RunWithGil(absl::FunctionRef<void()> function) {
    ++store_call_depth;
    const absl::Cleanup end_call = [] { --store_call_depth; };
    const py::gil_scoped_acquire acquire;
    function();
  }

  // Reports an exception through sys.unraisablehook, because it has no Python caller.
  absl::Status CallMapping(const std::function<void()>& call) {
    bool has_returned = false;
    RunWithGil([&] {
      thread_local const ThreadStateReference reference;
      try {
        call();
        has_returned = true;
      } catch (py::error_already_set& error) {
        error.discard_as_unraisable("the store of a CacheServer");
      } catch (const py::builtin_exception& error) {
        error.set_error();
        py::error_already_set().discard_as_unraisable("the store of a CacheServer");
      }
    });
    return has_returned ? absl::OkStatus() : absl::InternalError("the store raised an exception");
  }

  py::object mapping_;
  const bool has_get_ttl_;
  const bool has_set_with_ttl_;
  const bool has_fence_;
  // Initialized after the attribute lookups, whose Python code may close the server.
  const std::shared_ptr<ServerLifetime> lifetime_;
  OptionalValue value_;
};

void Serve(ClosableServer& self, const std::vector<Allocation>& shards, const py::object& mapping,
           double max_age_s) {
  const services::CacheOriginOptions options = {ConvertToMilliseconds(max_age_s, "max_age")};
  std::shared_ptr<services::CacheStore> store = std::make_shared<services::MemoryStore>();
  if (!mapping.is_none()) store = std::make_shared<MappingStore>(mapping, self);
  ThrowIfError(self.Run([&](auto& server) { return ServeShards(server, shards, store, options); }));
}

void ServeConcurrently(ClosableServer& self, const Allocation& allocation,
                       const std::vector<py::object>& mappings, double max_age_s) {
  const services::CacheOriginOptions options = {ConvertToMilliseconds(max_age_s, "max_age")};
  std::vector<std::shared_ptr<services::CacheStore>> stores;
  stores.reserve(mappings.size());
  for (const py::object& mapping : mappings) {
    if (!py::hasattr(mapping, "get")) throw py::type_error("each store must have a method get");
    stores.push_back(std::make_shared<MappingStore>(mapping, self));
  }
  ThrowIfError(self.Run(
      [&](auto& server) { return server.ServeConcurrently(allocation, stores, options); }));
}

std::map<std::string, uint64_t> GetCounters(ClosableServer& self, const Allocation& allocation) {
  const services::CacheOriginCounters counters =
      self.Run([&](auto& server) { return server.GetCounters(allocation.GetId()); });
  return {{"reads", counters.reads},
          {"filled_reads", counters.filled_reads},
          {"unadmitted_reads", counters.unadmitted_reads},
          {"oversized_reads", counters.oversized_reads},
          {"single_capsule_reads", counters.single_capsule_reads},
          {"contended_reads", counters.contended_reads},
          {"expiring_reads", counters.expiring_reads},
          {"takeover_reads", counters.takeover_reads},
          {"direct_reads", counters.direct_reads},
          {"failed_reads", counters.failed_reads},
          {"fills", counters.fills},
          {"applied_writes", counters.applied_writes},
          {"aborted_writes", counters.aborted_writes},
          {"fenced_writes", counters.fenced_writes},
          {"malformed_forwards", counters.malformed_forwards}};
}

void BindServer(py::module_& module) {
  py::class_<ClosableServer>(module, "CacheServer")
      .def(py::init([](const std::string& address) {
             return std::make_unique<ClosableServer>(
                 GetOrThrow(services::CacheServer::Start(GetOrThrow(Address::Resolve(address)))));
           }),
           "address"_a)
      .def_property_readonly(
          "address",
          [](ClosableServer& self) {
            return self.Run([](auto& server) { return server.GetAddress().ToString(); });
          })
      .def("_serve", Serve, "shards"_a, "store"_a, "max_age"_a)
      .def("_serve_concurrently", ServeConcurrently, "allocation"_a, "stores"_a, "max_age"_a)
      .def("get_counters", GetCounters, "allocation"_a,
           "The operations that reached the origin, and why reads were not cached.")
      .def("close", &ClosableServer::CloseAndWait,
           "Stops the threads and waits for them. From any store, it does not wait.");
}

}  // namespace

void BindCache(py::module_& module) {
  BindServer(module);
  using Self = PythonCache;
  py::class_<Self>(module, "Cache", "A key cache that is coherent with its origin.")
      .def(py::init<const Allocation&, double, double>(), py::keep_alive<1, 2>(), "allocation"_a,
           py::kw_only(),
           "admission_probability"_a = services::CacheOptions().admission_probability,
           "timeout"_a = 1.0)
      .def_static(
          "make_tables",
          [](uint64_t word_count, uint32_t key_bytes, uint32_t value_bytes) {
            return MakeTables(GetOrThrow(Cache::MakeTables(word_count, {key_bytes, value_bytes})));
          },
          "word_count"_a, py::kw_only(), "key_bytes"_a = services::kMaxCacheKeyBytes,
          "value_bytes"_a = services::kMaxCacheValueBytes)
      .def(
          "get",
          [](Self& self, const std::string& key) { return py::object(self.GetMany({key})[0]); },
          "key"_a, "Returns None when the key does not exist.")
      .def(
          "put",
          [](Self& self, const std::string& key, const std::string& value,
             std::optional<double> ttl_s) { self.WriteMany({{key, value}}, ConvertTtl(ttl_s)); },
          "key"_a, "value"_a, py::kw_only(), "ttl"_a = py::none(),
          "The key expires after `ttl` seconds.")
      .def(
          "delete",
          [](Self& self, const std::string& key) { self.WriteMany({{key, std::nullopt}}); },
          "key"_a)
      .def("get_many", &Self::GetMany, "keys"_a, "Returns the values in the order of `keys`.")
      .def("put_many", PutMany, "items"_a, py::kw_only(), "ttl"_a = py::none(),
           "After an error, some of the items may be written.")
      .def(
          "invalidate", [](Self& self, const std::string& key) { self.InvalidateMany({key}); },
          "key"_a, "Call after changing `key` directly in the origin's store.")
      .def("invalidate_many", &Self::InvalidateMany, "keys"_a)
      .def("_start_read", &Self::StartRead, "channel"_a, "future"_a, "key"_a)
      .def("_start_write", &Self::StartWrite, "channel"_a, "future"_a, "key"_a, "value"_a, "ttl"_a)
      .def("_start_invalidation", &Self::StartInvalidation, "channel"_a, "future"_a, "key"_a)
      .def_property_readonly("hit_count", &Self::GetHitCount, "Reads that the switch answered.")
      .def_property_readonly("miss_count", &Self::GetMissCount, "Reads that the origin answered.");
}

}  // namespace capsule::python
