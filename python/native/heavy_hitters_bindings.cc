// HeavyHitters and HeavyHitterReport.
#include "capsule/services/heavy_hitters.h"
#include "native/async_channel.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using services::HeavyHitterReport;
using services::HeavyHitters;
using Key = std::variant<Word, std::string>;

class PythonHeavyHitters {
 public:
  PythonHeavyHitters(const Allocation& allocation, double timeout)
      : counter_(GetOrThrow(HeavyHitters::Open(allocation))), channel_(timeout) {}

  uint32_t GetEpoch() const { return counter_.GetAllocation().GetEpoch(); }

  // Returns the estimate in the last reply.
  uint64_t Add(uint32_t epoch, const std::vector<Key>& keys, const std::vector<Word>& weights) {
    if (weights.size() != keys.size()) {
      throw StatusError{
          MakeInvalidArgument("there are {} keys but {} weights", keys.size(), weights.size())};
    }
    for (size_t index = 0; index < keys.size(); ++index) {
      if (const auto* key = std::get_if<std::string>(&keys[index]))
        ThrowIfError(counter_.ValidateKey(*key));
      if (weights[index] > UINT32_MAX) {
        throw StatusError{
            MakeInvalidArgument("weight is {}; the limit is {}", weights[index], UINT32_MAX)};
      }
    }
    uint64_t estimate = 0;
    client::CapsuleJob job(
        counter_.GetAllocation().GetId(), epoch, keys.size(),
        [&](Channel& channel, size_t index, uint64_t tag) {
          return SubmitAdd(channel, keys[index], weights[index], tag);
        },
        [&estimate](const Completion& completion) -> absl::Status {
          CAPSULE_ASSIGN_OR_RETURN(const auto count, HeavyHitters::ParseReply(completion));
          estimate = count.estimate;
          return absl::OkStatus();
        });
    channel_.RunJob(job);
    return estimate;
  }

  void StartAdd(AsyncChannel& async_channel, py::object future, uint32_t epoch, const Key& key,
                uint32_t weight) {
    const auto submit = [this, key, weight](Channel& channel, uint64_t tag) {
      return SubmitAdd(channel, key, weight, tag);
    };
    const auto parse = [](const Completion& completion) {
      return py::int_(GetOrThrow(HeavyHitters::ParseReply(completion)).estimate);
    };
    async_channel.StartCapsule(std::move(future), FindObject(*this), counter_.GetAllocation(),
                               epoch, submit, parse);
  }

  HeavyHitterReport Read(ClosableClient& closable, bool reset, uint32_t epoch) const {
    return GetOrThrow(
        closable.Run([&](Client& client) { return counter_.Read(client, reset, epoch); }));
  }

 private:
  absl::Status SubmitAdd(Channel& channel, const Key& key, uint32_t weight, uint64_t tag) const {
    if (const auto* text = std::get_if<std::string>(&key)) {
      return counter_.SubmitAdd(channel, *text, weight, tag);
    }
    return CheckAccepted(counter_.SubmitAdd(channel, std::get<Word>(key), weight, tag));
  }

  const HeavyHitters counter_;
  BlockingChannel channel_;
};

py::list GetTopKeys(const HeavyHitterReport& report, size_t limit) {
  py::list list;
  for (const auto& [key, estimate, string_key] : report.GetTopKeys(limit)) {
    list.append(string_key ? py::make_tuple(py::bytes(*string_key), estimate)
                           : py::make_tuple(key, estimate));
  }
  return list;
}

Key ConvertKey(py::handle key) {
  if (py::isinstance<py::bytes>(key) || py::isinstance<py::str>(key))
    return key.cast<std::string>();
  return ConvertWords(py::make_tuple(key))[0];
}

void AddMany(PythonHeavyHitters& self, const py::iterable& key_objects, const py::object& weight) {
  const uint32_t epoch = self.GetEpoch();
  RefuseSingleKey(key_objects);
  std::vector<Key> keys;
  for (const py::handle key : key_objects) keys.push_back(ConvertKey(key));
  self.Add(epoch, keys,
           py::isinstance<py::iterable>(weight)
               ? ConvertWords(weight)
               : std::vector<Word>(keys.size(), ConvertWords(py::make_tuple(weight))[0]));
}

}  // namespace

void BindHeavyHitters(py::module_& module) {
  using Self = PythonHeavyHitters;
  py::class_<HeavyHitterReport>(module, "HeavyHitterReport", "The counts at one point in time.")
      .def_property_readonly("total", &HeavyHitterReport::GetTotal, "The exact sum of all weights.")
      .def_property_readonly("omitted_count_bound", &HeavyHitterReport::GetOmittedCountBound,
                             "Every key with a higher count is listed, unless a shrink evicted it.")
      .def(
          "get_estimate",
          [](const HeavyHitterReport& report, py::handle key) {
            return std::visit([&](const auto& value) { return report.GetEstimate(value); },
                              ConvertKey(key));
          },
          "key"_a)
      .def("get_top_keys", GetTopKeys, "limit"_a = 10, "Returns (key, estimate), highest first.");

  py::class_<Self>(module, "HeavyHitters",
                   "Counts keys. An estimate is never below the true count.")
      .def(py::init<const Allocation&, double>(), py::keep_alive<1, 2>(), "allocation"_a,
           py::kw_only(), "timeout"_a = 1.0)
      .def_static(
          "make_tables",
          [](uint64_t word_count, uint32_t depth, uint32_t key_bytes) {
            return MakeTables(GetOrThrow(HeavyHitters::MakeTables(word_count, depth, key_bytes)));
          },
          "word_count"_a, py::kw_only(), "depth"_a = services::kDefaultSketchDepth,
          "key_bytes"_a = 0)
      .def_static(
          "get_word_count",
          [](double error_fraction, uint32_t depth, uint32_t key_bytes) {
            return GetOrThrow(HeavyHitters::GetWordCount(error_fraction, depth, key_bytes));
          },
          "error_fraction"_a, py::kw_only(), "depth"_a = services::kDefaultSketchDepth,
          "key_bytes"_a = 0,
          "The size at which an estimate is rarely too high by more than this part of the total.")
      .def(
          "add",
          [](Self& self, py::handle key, uint32_t weight) {
            return self.Add(self.GetEpoch(), {ConvertKey(key)}, {weight});
          },
          "key"_a, "weight"_a = 1, "Returns the new estimate of `key`. Weight 0 only reads it.")
      .def(
          "_start_add",
          [](Self& self, AsyncChannel& channel, py::object future, uint32_t epoch, py::handle key,
             uint32_t weight) {
            self.StartAdd(channel, std::move(future), epoch, ConvertKey(key), weight);
          },
          "channel"_a, "future"_a, "epoch"_a, "key"_a, "weight"_a)
      .def("add_many", AddMany, "keys"_a, "weight"_a = 1,
           "`weight` is one number, or one for each key. After a timeout some keys may be counted.")
      .def("_read", &Self::Read, "client"_a, "reset"_a, "epoch"_a)
      .def(
          "read",
          [](const Self& self, ClosableClient& client, bool reset) {
            return self.Read(client, reset, self.GetEpoch());
          },
          "client"_a, py::kw_only(), "reset"_a = false,
          "With `reset`, also zeroes the counts in the same atomic step.");
}

}  // namespace capsule::python
