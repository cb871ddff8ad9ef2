// Cache and CacheServer.
#include <atomic>

#include "capsule/services/cache.h"
#include "capsule/services/cache_origin.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using services::Cache;
using ClosableServer = Closable<services::CacheServer>;
using OptionalValue = std::optional<std::string>;

class PythonCache {
 public:
  PythonCache(const Allocation& allocation, double admission_probability, double timeout)
      : cache_(GetOrThrow(Cache::Open(allocation, {admission_probability}))), channel_(timeout) {}

  py::list GetMany(const std::vector<std::string>& keys) {
    std::vector<OptionalValue> values(keys.size());
    channel_.RunBatch(
        keys.size(),
        [&](Channel& channel, size_t index) {
          return cache_.SubmitRead(channel, keys[index], index);
        },
        [&](const Completion& completion) -> absl::Status {
          CAPSULE_ASSIGN_OR_RETURN(const services::CacheRead read, Cache::ParseRead(completion));
          (read.hit ? hit_count_ : miss_count_).fetch_add(1, std::memory_order_relaxed);
          values[completion.tag] = read.value;
          return absl::OkStatus();
        });
    py::list list(values.size());
    for (size_t i = 0; i < values.size(); ++i) {
      list[i] = values[i] ? py::object(py::bytes(*values[i])) : py::none();
    }
    return list;
  }

  // An absent value deletes its key.
  void WriteMany(const std::vector<std::pair<std::string, OptionalValue>>& items) {
    channel_.RunBatch(
        items.size(),
        [&](Channel& channel, size_t index) {
          return cache_.SubmitWrite(channel, items[index].first, items[index].second, index);
        },
        Cache::ParseWrite);
  }

  uint64_t GetHitCount() const { return hit_count_; }
  uint64_t GetMissCount() const { return miss_count_; }

 private:
  // Guarded by the lock of channel_.
  Cache cache_;
  BlockingChannel channel_;
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
};

void PutMany(PythonCache& self, const py::object& items) {
  std::vector<std::pair<std::string, OptionalValue>> writes;
  for (const auto& [key, value] : py::dict(items)) {
    try {
      writes.emplace_back(key.cast<std::string>(), value.cast<std::string>());
    } catch (const py::cast_error&) {
      throw py::type_error("keys and values must be bytes or str");
    }
  }
  self.WriteMany(writes);
}

// A Python mapping from bytes to bytes. The server's thread takes the GIL for each call.
class MappingStore final : public services::CacheStore {
 public:
  explicit MappingStore(py::object mapping) : mapping_(std::move(mapping)) {}
  ~MappingStore() override {
    const py::gil_scoped_acquire acquire;
    mapping_ = {};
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

 private:
  // Reports an exception through sys.unraisablehook, because it has no Python caller.
  absl::Status CallMapping(const std::function<void()>& call) {
    const py::gil_scoped_acquire acquire;
    try {
      call();
      return absl::OkStatus();
    } catch (py::error_already_set& error) {
      error.discard_as_unraisable("the store of a CacheServer");
    } catch (const py::builtin_exception& error) {
      error.set_error();
      py::error_already_set().discard_as_unraisable("the store of a CacheServer");
    }
    return absl::InternalError("the store raised an exception");
  }

  py::object mapping_;
  OptionalValue value_;
};

void Serve(ClosableServer& self, const Allocation& allocation, const py::object& mapping) {
  std::shared_ptr<services::CacheStore> store = std::make_shared<services::MemoryStore>();
  if (!mapping.is_none()) store = std::make_shared<MappingStore>(mapping);
  ThrowIfError(self.Run([&](auto& server) { return server.Serve(allocation, store); }));
}

void BindServer(py::module_& module) {
  py::class_<ClosableServer>(module, "CacheServer")
      .def(py::init([](const std::string& address) {
             return std::make_unique<ClosableServer>(
                 GetOrThrow(services::CacheServer::Start(GetOrThrow(Address::Parse(address)))));
           }),
           "address"_a)
      .def_property_readonly(
          "address",
          [](ClosableServer& self) {
            return self.Run([](auto& server) { return server.GetAddress().ToString(); });
          })
      .def("_serve", Serve, "allocation"_a, "store"_a)
      .def("close", &ClosableServer::Close, "Stops the thread.");
}

}  // namespace

void BindCache(py::module_& module) {
  BindServer(module);
  using Self = PythonCache;
  py::class_<Self>(module, "Cache", "A key cache that is coherent with its origin.")
      .def(py::init<const Allocation&, double, double>(), "allocation"_a, py::kw_only(),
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
          [](Self& self, const std::string& key, const std::string& value) {
            self.WriteMany({{key, value}});
          },
          "key"_a, "value"_a)
      .def(
          "delete",
          [](Self& self, const std::string& key) { self.WriteMany({{key, std::nullopt}}); },
          "key"_a)
      .def("get_many", &Self::GetMany, "keys"_a, "Returns the values in the order of `keys`.")
      .def("put_many", PutMany, "items"_a, "After an error, some of the items may be written.")
      .def_property_readonly("hit_count", &Self::GetHitCount, "Reads that the switch answered.")
      .def_property_readonly("miss_count", &Self::GetMissCount, "Reads that the origin answered.");
}

}  // namespace capsule::python
