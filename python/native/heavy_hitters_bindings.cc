// HeavyHitters and HeavyHitterReport.
#include "capsule/services/heavy_hitters.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using services::HeavyHitterReport;
using services::HeavyHitters;

class PythonHeavyHitters {
 public:
  PythonHeavyHitters(const Allocation& allocation, double timeout)
      : counter_(GetOrThrow(HeavyHitters::Open(allocation))), channel_(timeout) {}

  // Returns the estimate in the last reply.
  uint64_t Add(std::span<const Word> keys, uint32_t weight) {
    uint64_t estimate = 0;
    channel_.RunBatch(
        keys.size(),
        [&](Channel& channel, size_t index) {
          return CheckAccepted(counter_.SubmitAdd(channel, keys[index], weight, index));
        },
        [&estimate](const Completion& completion) -> absl::Status {
          CAPSULE_ASSIGN_OR_RETURN(const auto count, HeavyHitters::ParseReply(completion));
          estimate = count.estimate;
          return absl::OkStatus();
        });
    return estimate;
  }

  HeavyHitterReport Read(ClosableClient& closable, bool reset) const {
    return GetOrThrow(closable.Run([&](Client& client) { return counter_.Read(client, reset); }));
  }

 private:
  const HeavyHitters counter_;
  BlockingChannel channel_;
};

py::list GetTopKeys(const HeavyHitterReport& report, size_t limit) {
  py::list list;
  for (const auto& [key, estimate] : report.GetTopKeys(limit))
    list.append(py::make_tuple(key, estimate));
  return list;
}

}  // namespace

void BindHeavyHitters(py::module_& module) {
  using Self = PythonHeavyHitters;
  py::class_<HeavyHitterReport>(module, "HeavyHitterReport", "The counts at one point in time.")
      .def_property_readonly("total", &HeavyHitterReport::GetTotal, "The exact sum of all weights.")
      .def("get_estimate", &HeavyHitterReport::GetEstimate, "key"_a)
      .def("get_top_keys", GetTopKeys, "limit"_a = 10, "Returns (key, estimate), highest first.");

  py::class_<Self>(module, "HeavyHitters",
                   "Counts keys. An estimate is never below the true count.")
      .def(py::init<const Allocation&, double>(), "allocation"_a, py::kw_only(), "timeout"_a = 1.0)
      .def_static(
          "make_tables",
          [](uint64_t word_count, uint32_t depth) {
            return MakeTables(GetOrThrow(HeavyHitters::MakeTables(word_count, depth)));
          },
          "word_count"_a, py::kw_only(), "depth"_a = services::kDefaultSketchDepth)
      .def(
          "add", [](Self& self, Word key, uint32_t weight) { return self.Add({&key, 1}, weight); },
          "key"_a, "weight"_a = 1, "Returns the new estimate of `key`. Weight 0 only reads it.")
      .def(
          "add_many",
          [](Self& self, const py::iterable& keys, uint32_t weight) {
            self.Add(ConvertWords(keys), weight);
          },
          "keys"_a, "weight"_a = 1, "After an error, some of the keys may be counted.")
      .def("read", &Self::Read, "client"_a, py::kw_only(), "reset"_a = false,
           "With `reset`, also zeroes the counts in the same atomic step.");
}

}  // namespace capsule::python
