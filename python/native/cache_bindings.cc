// Cache.
#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>

#include "capsule/services/cache.h"
#include "native/async_channel.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using services::Cache;
using Keys = std::vector<std::string>;
using Writes = std::vector<std::pair<std::string, std::optional<std::string>>>;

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

std::string ConvertText(py::handle text) {
  try {
    return text.cast<std::string>();
  } catch (const py::cast_error&) {
    throw py::type_error("keys and values must be bytes or str");
  }
}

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

  // These two throw for any invalid item, so that a batch is refused before it sends anything.
  Keys ConvertKeys(const py::iterable& key_objects) const {
    RefuseSingleKey(key_objects);
    Keys keys;
    for (const py::handle key : key_objects) {
      ThrowIfError(cache_.CheckKey(keys.emplace_back(ConvertText(key))));
    }
    return keys;
  }

  Writes ConvertItems(const py::object& items, std::chrono::milliseconds ttl) const {
    Writes writes;
    for (const auto& [key_object, value_object] : py::dict(items)) {
      const auto& [key, value] =
          writes.emplace_back(ConvertText(key_object), ConvertText(value_object));
      ThrowIfError(cache_.CheckWrite(key, value, ttl));
    }
    return writes;
  }

  py::list GetMany(uint32_t epoch, const Keys& keys) {
    py::list values(keys.size());
    RunOperations(
        epoch, keys.size(), [&](size_t index) { return cache_.PrepareRead(keys[index]); },
        [&](size_t index, const services::CacheRead& read) { values[index] = FinishRead(read); });
    return values;
  }

  // An absent value deletes its key.
  void WriteMany(uint32_t epoch, const Writes& items, std::chrono::milliseconds ttl = {}) {
    RunOperations(
        epoch, items.size(),
        [&](size_t index) {
          return cache_.PrepareWrite(items[index].first, items[index].second, ttl);
        },
        [](size_t, const services::CacheRead&) {});
  }

  void InvalidateMany(uint32_t epoch, const Keys& keys) {
    channel_.RunBatch(
        epoch, keys.size(),
        [&](Channel& channel, size_t index) {
          return cache_.SubmitInvalidation(channel, keys[index], index);
        },
        [](const Completion& completion) { return ToStatus(completion); });
  }

  // An object that uses these three makes no blocking calls.
  void StartRead(AsyncChannel& channel, py::object future, uint32_t epoch, std::string_view key) {
    channel.Start(std::move(future), epoch, FindObject(*this),
                  std::make_unique<Operation>(GetOrThrow(cache_.PrepareRead(key)), this));
  }

  void StartWrite(AsyncChannel& channel, py::object future, uint32_t epoch, std::string_view key,
                  std::optional<std::string_view> value, std::optional<double> ttl_s) {
    channel.Start(std::move(future), epoch, FindObject(*this),
                  std::make_unique<Operation>(
                      GetOrThrow(cache_.PrepareWrite(key, value, ConvertTtl(ttl_s))), nullptr));
  }

  void StartInvalidation(AsyncChannel& async_channel, py::object future, uint32_t epoch,
                         const std::string& key) {
    const auto submit = [this, key](Channel& channel, uint64_t tag) {
      return cache_.SubmitInvalidation(channel, key, tag);
    };
    const auto parse = [](const Completion& completion) {
      ThrowIfError(ToStatus(completion));
      return py::none();
    };
    async_channel.Start(std::move(future), epoch, FindObject(*this),
                        MakeAsyncOperation(submit, parse));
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
  void RunOperations(uint32_t epoch, size_t count,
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
      while (RunStep(epoch, operations)) {
      }
      for (const services::CacheOperation& operation : operations) {
        handle_result(index++, GetOrThrow(operation.GetResult()));
      }
    }
  }

  // Runs the current step of every operation. Returns false when all have ended.
  bool RunStep(uint32_t epoch, std::vector<services::CacheOperation>& operations) {
    std::vector<std::pair<services::CacheOperation*, uint32_t>> capsules;
    for (services::CacheOperation& operation : operations) {
      for (uint32_t index = 0; index < operation.GetCapsuleCount(); ++index) {
        capsules.emplace_back(&operation, index);
      }
    }
    if (capsules.empty()) return false;
    channel_.RunBatch(
        epoch, capsules.size(),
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

py::list GetMany(PythonCache& self, const py::iterable& keys) {
  const uint32_t epoch = self.GetEpoch();
  return self.GetMany(epoch, self.ConvertKeys(keys));
}

void PutMany(PythonCache& self, const py::object& items, std::optional<double> ttl_s) {
  const uint32_t epoch = self.GetEpoch();
  const std::chrono::milliseconds ttl = ConvertTtl(ttl_s);
  self.WriteMany(epoch, self.ConvertItems(items, ttl), ttl);
}

void InvalidateMany(PythonCache& self, const py::iterable& keys) {
  const uint32_t epoch = self.GetEpoch();
  self.InvalidateMany(epoch, self.ConvertKeys(keys));
}

// These two return the arguments of each operation of an asyncio batch.
py::list ListKeys(const PythonCache& self, const py::iterable& keys) {
  py::list list;
  for (const std::string& key : self.ConvertKeys(keys)) list.append(py::make_tuple(py::bytes(key)));
  return list;
}

py::list ListItems(const PythonCache& self, const py::object& items, std::optional<double> ttl_s) {
  py::list list;
  for (const auto& [key, value] : self.ConvertItems(items, ConvertTtl(ttl_s))) {
    list.append(py::make_tuple(py::bytes(key), py::bytes(value.value_or("")), ttl_s));
  }
  return list;
}

}  // namespace

void BindCache(py::module_& module) {
  BindCacheServer(module);
  using Self = PythonCache;
  py::class_<Self>(module, "Cache", "A key cache that is coherent with its origin.")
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
      .def(
          "get",
          [](Self& self, const std::string& key) {
            return py::object(self.GetMany(self.GetEpoch(), {key})[0]);
          },
          "key"_a, "Returns None when the key does not exist.")
      .def(
          "put",
          [](Self& self, const std::string& key, const std::string& value,
             std::optional<double> ttl_s) {
            self.WriteMany(self.GetEpoch(), {{key, value}}, ConvertTtl(ttl_s));
          },
          "key"_a, "value"_a, py::kw_only(), "ttl"_a = py::none(),
          "The key expires after `ttl` seconds.")
      .def(
          "delete",
          [](Self& self, const std::string& key) {
            self.WriteMany(self.GetEpoch(), {{key, std::nullopt}});
          },
          "key"_a)
      .def("get_many", GetMany, "keys"_a, "Returns the values in the order of `keys`.")
      .def("put_many", PutMany, "items"_a, py::kw_only(), "ttl"_a = py::none(),
           "After an error, some of the items may be written.")
      .def(
          "invalidate",
          [](Self& self, const std::string& key) { self.InvalidateMany(self.GetEpoch(), {key}); },
          "key"_a, "Call after changing `key` directly in the origin's store.")
      .def("invalidate_many", InvalidateMany, "keys"_a)
      .def("_convert_keys", ListKeys, "keys"_a)
      .def("_convert_items", ListItems, "items"_a, "ttl"_a)
      .def("estimate_hit_ratios", &Self::EstimateHitRatios,
           "The origin's estimates by word count, from the reads of clients with `sample_reads`.")
      .def("_start_read", &Self::StartRead, "channel"_a, "future"_a, "epoch"_a, "key"_a)
      .def("_start_write", &Self::StartWrite, "channel"_a, "future"_a, "epoch"_a, "key"_a,
           "value"_a, "ttl"_a)
      .def("_start_invalidation", &Self::StartInvalidation, "channel"_a, "future"_a, "epoch"_a,
           "key"_a)
      .def_property_readonly("hit_count", &Self::GetHitCount, "Reads that the switch answered.")
      .def_property_readonly("miss_count", &Self::GetMissCount, "Reads that the origin answered.");
}

}  // namespace capsule::python
