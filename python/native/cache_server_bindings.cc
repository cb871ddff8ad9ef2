// CacheServer.
#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <future>

#include "capsule/services/cache_origin.h"
#include "capsule/services/shards.h"
#include "native/bindings.h"
#include "services/store_locks.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;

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
class MappingStore final : public services::StoreAdapter {
 public:
  MappingStore(py::object mapping, const ClosableServer& server)
      : StoreAdapter(reinterpret_cast<uintptr_t>(mapping.ptr())),
        mapping_(std::move(mapping)),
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
      value_ = value.is_none() ? std::optional<std::string>() : std::string(py::bytes(value));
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
    if (!has_set_with_ttl_) return StoreAdapter::WriteWithTtl(key, value, ttl);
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
  std::optional<std::string> value_;
};

void Serve(ClosableServer& self, const std::vector<Allocation>& shards, const py::object& mapping,
           double max_age_s, double target_hit_ratio) {
  const services::CacheOriginOptions options = {ConvertToMilliseconds(max_age_s, "max_age"),
                                                target_hit_ratio};
  std::shared_ptr<services::CacheStore> store = std::make_shared<services::MemoryStore>();
  if (!mapping.is_none()) store = std::make_shared<MappingStore>(mapping, self);
  ThrowIfError(self.Run([&](auto& server) { return ServeShards(server, shards, store, options); }));
}

void ServeConcurrently(ClosableServer& self, const Allocation& allocation,
                       const std::vector<py::object>& mappings, double max_age_s,
                       double target_hit_ratio) {
  const services::CacheOriginOptions options = {ConvertToMilliseconds(max_age_s, "max_age"),
                                                target_hit_ratio};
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

}  // namespace

void BindCacheServer(py::module_& module) {
  py::class_<ClosableServer>(module, "CacheServer")
      .def(py::init([](const std::string& address) {
             return std::make_unique<ClosableServer>(
                 GetOrThrow(services::CacheServer::Start(ResolveAddress(address))));
           }),
           "address"_a)
      .def_property_readonly(
          "address",
          [](ClosableServer& self) {
            return self.Run([](auto& server) { return server.GetAddress().ToString(); });
          })
      .def("_serve", Serve, "shards"_a, "store"_a, "max_age"_a, "target_hit_ratio"_a)
      .def("_serve_concurrently", ServeConcurrently, "allocation"_a, "stores"_a, "max_age"_a,
           "target_hit_ratio"_a)
      .def("get_counters", GetCounters, "allocation"_a,
           "The operations that reached the origin, and why reads were not cached.")
      .def("close", &ClosableServer::CloseAndWait,
           "Stops the threads and waits for them. From any store, it does not wait.");
}

}  // namespace capsule::python
