// Cache.
#include <atomic>
#include <map>

#include "capsule/services/cache.h"
#include "native/async_channel.h"
#include "native/bindings.h"
#include "services/cache_job.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using services::Cache;
using services::CacheOperation;

std::chrono::milliseconds ConvertTtl(std::optional<double> ttl_s) {
  const std::chrono::duration<double> ttl(ttl_s.value_or(0));
  if (ttl_s && !(ttl.count() > 0 && ttl <= services::kMaxCacheTtl)) {
    throw StatusError{
        MakeInvalidArgument("ttl is {} s; expected None, or above 0 and up to {} days", *ttl_s,
                            services::kMaxCacheTtl.count())};
  }
  return std::chrono::ceil<std::chrono::milliseconds>(ttl);
}

// The keys and values of a call. They point into Python's immutable objects, so a batch needs no
// copy of its values.
class Items {
 public:
  struct Item {
    std::string_view key;
    // Absent for a read, an invalidation or a deletion.
    std::optional<std::string_view> value{};
  };

  static Items FromKey(py::handle key) {
    Items items;
    items.items_.push_back({items.KeepText(key)});
    return items;
  }
  static Items FromKeys(const py::iterable& keys) {
    RefuseSingleKey(keys);
    Items items;
    for (const py::handle key : keys) items.items_.push_back({items.KeepText(key)});
    return items;
  }
  static Items FromPair(py::handle key, py::handle value) {
    Items items;
    items.items_.push_back({items.KeepText(key), items.KeepText(value)});
    return items;
  }
  static Items FromMapping(const py::object& mapping) {
    Items items;
    for (const auto& [key, value] : py::dict(mapping)) {
      items.items_.push_back({items.KeepText(key), items.KeepText(value)});
    }
    return items;
  }

  std::span<const Item> GetView() const { return items_; }

 private:
  std::string_view KeepText(py::handle text) {
    const py::object& owner = owners_.emplace_back(PyByteArray_Check(text.ptr())
                                                       ? py::bytes(text.cast<std::string>())
                                                       : py::reinterpret_borrow<py::object>(text));
    if (PyBytes_Check(owner.ptr())) {
      return {PyBytes_AsString(owner.ptr()), static_cast<size_t>(PyBytes_Size(owner.ptr()))};
    }
    Py_ssize_t size = 0;
    if (const char* data = PyUnicode_AsUTF8AndSize(owner.ptr(), &size)) {
      return {data, static_cast<size_t>(size)};
    }
    PyErr_Clear();
    throw py::type_error("keys and values must be bytes or str");
  }

  std::vector<py::object> owners_;
  std::vector<Item> items_;
};

class PythonCache {
 public:
  PythonCache(const Allocation& allocation, double admission_probability, bool sample_reads,
              double timeout)
      : cache_(GetOrThrow(Cache::Open(allocation, {admission_probability, {}, sample_reads}))),
        channel_(timeout) {}

  std::map<uint64_t, double> EstimateHitRatios() {
    const auto estimate = [&](Channel& channel) { return cache_.EstimateHitRatios(channel); };
    std::map<uint64_t, double> hit_ratios;
    for (const auto& [word_count, hit_ratio] : GetOrThrow(channel_.Run(estimate))) {
      hit_ratios[word_count] = hit_ratio;
    }
    return hit_ratios;
  }

  uint32_t GetEpoch() const { return cache_.GetAllocation().GetEpoch(); }

  // These three throw for any invalid item, so that a batch is refused before it sends anything.
  // With `is_single`, the result is the only value instead of a list.
  Call MakeReads(uint32_t epoch, Items keys, bool is_single) {
    const std::span items = CheckItems(keys, {});
    const auto values = std::make_shared<std::vector<std::optional<std::string>>>(items.size());
    auto job = std::make_unique<services::CacheJob>(
        GetAllocationId(), epoch, items.size(),
        [this, items](size_t index) { return cache_.PrepareRead(items[index].key); },
        [this, target = values->data()](size_t index, const CacheOperation& operation,
                                        Outcome) -> absl::Status {
          CAPSULE_ASSIGN_OR_RETURN(const services::CacheRead read, operation.GetResult());
          (read.hit ? hit_count_ : miss_count_).fetch_add(1, std::memory_order_relaxed);
          target[index] = read.value;
          return absl::OkStatus();
        });
    return {std::move(job), [values, is_single, owner = std::move(keys)]() -> py::object {
              if (is_single) return TakeValue(values->front());
              py::list list(values->size());
              for (size_t index = 0; index < values->size(); ++index) {
                list[index] = TakeValue((*values)[index]);
              }
              return list;
            }};
  }

  // An absent value deletes its key.
  Call MakeWrites(uint32_t epoch, Items writes, std::optional<double> ttl_s) {
    const std::chrono::milliseconds ttl = ConvertTtl(ttl_s);
    const std::span items = CheckItems(writes, ttl);
    auto job = std::make_unique<services::CacheJob>(
        GetAllocationId(), epoch, items.size(),
        [this, items, ttl](size_t index) {
          return cache_.PrepareWrite(items[index].key, items[index].value, ttl);
        },
        [](size_t, const CacheOperation& operation, Outcome) {
          return operation.GetResult().status();
        });
    return {std::move(job), [owner = std::move(writes)] { return py::none(); }};
  }

  Call MakeInvalidations(uint32_t epoch, Items keys) {
    const std::span items = CheckItems(keys, {});
    auto job = std::make_unique<client::CapsuleJob>(
        GetAllocationId(), epoch, items.size(),
        [this, items](Channel& channel, size_t index, uint64_t tag) {
          return cache_.SubmitInvalidation(channel, items[index].key, tag);
        },
        ToStatus);
    return {std::move(job), [owner = std::move(keys)] { return py::none(); }};
  }

  // An object whose calls run on an AsyncChannel makes none of these.
  py::object RunCall(const Call& call) {
    channel_.RunJob(*call.job);
    return call.get_result();
  }

  uint64_t GetHitCount() const { return hit_count_; }
  uint64_t GetMissCount() const { return miss_count_; }

 private:
  // Frees `value`, so that the results of a batch are not in memory twice.
  static py::object TakeValue(std::optional<std::string>& value) {
    if (!value) return py::none();
    return py::bytes(*std::exchange(value, std::nullopt));
  }

  AllocationId GetAllocationId() const { return cache_.GetAllocation().GetId(); }

  // The view stays valid when `items` is moved.
  std::span<const Items::Item> CheckItems(const Items& items, std::chrono::milliseconds ttl) const {
    for (const auto& [key, value] : items.GetView()) {
      ThrowIfError(cache_.CheckWrite(key, value, ttl));
    }
    return items.GetView();
  }

  // Guarded by the lock of channel_.
  Cache cache_;
  BlockingChannel channel_;
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
};

// Defines the blocking method `name`, and `_start_` + `name` for asyncio. `make_call` takes the
// cache, the epoch and the method's arguments.
template <typename... Arguments, typename... Options>
void DefineCall(py::class_<PythonCache>& binding, const std::string& name,
                Call (*make_call)(PythonCache&, uint32_t, Arguments...),
                const Options&... options) {
  binding.def(
      name.c_str(),
      [make_call](PythonCache& self, Arguments... arguments) {
        return self.RunCall(make_call(self, self.GetEpoch(), arguments...));
      },
      options...);
  binding.def(("_start_" + name).c_str(),
              [make_call](PythonCache& self, AsyncChannel& channel, py::object future,
                          uint32_t epoch, Arguments... arguments) {
                channel.Start(std::move(future), FindObject(self),
                              make_call(self, epoch, arguments...));
              },
              "channel"_a, "future"_a, "epoch"_a, options...);
}

Call MakeGet(PythonCache& self, uint32_t epoch, py::handle key) {
  return self.MakeReads(epoch, Items::FromKey(key), /*is_single=*/true);
}

Call MakeGetMany(PythonCache& self, uint32_t epoch, const py::iterable& keys) {
  return self.MakeReads(epoch, Items::FromKeys(keys), /*is_single=*/false);
}

Call MakePut(PythonCache& self, uint32_t epoch, py::handle key, py::handle value,
             std::optional<double> ttl_s) {
  return self.MakeWrites(epoch, Items::FromPair(key, value), ttl_s);
}

Call MakePutMany(PythonCache& self, uint32_t epoch, const py::object& items,
                 std::optional<double> ttl_s) {
  return self.MakeWrites(epoch, Items::FromMapping(items), ttl_s);
}

Call MakeDelete(PythonCache& self, uint32_t epoch, py::handle key) {
  return self.MakeWrites(epoch, Items::FromKey(key), std::nullopt);
}

Call MakeInvalidate(PythonCache& self, uint32_t epoch, py::handle key) {
  return self.MakeInvalidations(epoch, Items::FromKey(key));
}

Call MakeInvalidateMany(PythonCache& self, uint32_t epoch, const py::iterable& keys) {
  return self.MakeInvalidations(epoch, Items::FromKeys(keys));
}

}  // namespace

void BindCache(py::module_& module) {
  BindCacheServer(module);
  using Self = PythonCache;
  py::class_<Self> binding(module, "Cache", "A key cache that is coherent with its origin.");
  binding
      .def(py::init<const Allocation&, double, bool, double>(), py::keep_alive<1, 2>(),
           "allocation"_a, py::kw_only(),
           "admission_probability"_a = services::CacheOptions().admission_probability,
           "sample_reads"_a = false, "timeout"_a = 1.0)
      .def_static(
          "make_tables",
          [](uint64_t word_count, uint32_t key_bytes, uint32_t value_bytes) {
            return MakeTables(GetOrThrow(Cache::MakeTables(word_count, {key_bytes, value_bytes})));
          },
          "word_count"_a, py::kw_only(), "key_bytes"_a = services::kMaxCacheKeyBytes,
          "value_bytes"_a = services::kMaxCacheValueBytes)
      .def("estimate_hit_ratios", &Self::EstimateHitRatios,
           "The origin's estimates by word count, from the reads of clients with `sample_reads`.")
      .def_property_readonly("hit_count", &Self::GetHitCount, "Reads that the switch answered.")
      .def_property_readonly("miss_count", &Self::GetMissCount, "Reads that the origin answered.");
  DefineCall(binding, "get", MakeGet, "key"_a, "Returns None when the key does not exist.");
  DefineCall(binding, "get_many", MakeGetMany, "keys"_a,
             "Returns the values in the order of `keys`.");
  DefineCall(binding, "put", MakePut, "key"_a, "value"_a, py::kw_only(), "ttl"_a = py::none(),
             "The key expires after `ttl` seconds.");
  DefineCall(binding, "put_many", MakePutMany, "items"_a, py::kw_only(), "ttl"_a = py::none(),
             "After an error, some of the items may be written.");
  DefineCall(binding, "delete", MakeDelete, "key"_a);
  DefineCall(binding, "invalidate", MakeInvalidate, "key"_a,
             "Call after changing `key` directly in the origin's store.");
  DefineCall(binding, "invalidate_many", MakeInvalidateMany, "keys"_a);
}

}  // namespace capsule::python
