// Program and Simulator.
#include "capsule/simulator.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;

py::dict NameResults(const Program& program, const py::iterable& results) {
  const std::vector<Word> words = ConvertWords(results);
  py::dict named;
  for (const Symbol& symbol : program.results()) {
    if (symbol.first >= words.size()) continue;
    const std::span<const Word> rest = std::span(words).subspan(symbol.first);
    named[symbol.name.c_str()] =
        symbol.count == 1 ? py::cast(rest[0])
                          : MakeTuple(rest.first(std::min<size_t>(symbol.count, rest.size())));
  }
  return named;
}

std::string FormatSteps(const Program& program, const py::iterable& trace) {
  std::vector<TraceStep> steps;
  for (const py::handle item : trace) {
    TraceStep& step = steps.emplace_back();
    std::tie(step.stage, step.instruction_index, step.array, step.row, step.old_value,
             step.new_value) =
        item.cast<std::tuple<uint8_t, uint8_t, uint8_t, uint32_t, Word, Word>>();
  }
  return FormatTrace(program, steps);
}

Simulator CreateSimulator(const py::iterable& tables) {
  std::vector<SimulatedTable> simulated;
  for (const TableSpec& table : ConvertTables(tables)) {
    simulated.push_back({table.row_count, table.array_count});
  }
  return GetOrThrow(Simulator::Create(simulated));
}

py::object Simulate(Simulator& simulator, const Program& program, const py::object& arguments) {
  static RecordType type("SimulationResult");
  std::vector<Word> words;
  AppendArguments(program, arguments, words);
  const SimulationResult result = GetOrThrow(simulator.Run(program, words));
  return type.Make(GetCachedName<GetReplyStatusName>(result.status), MakeTuple(result.results),
                   result.endpoint_index, result.instruction_index, MakeTrace(result.trace));
}

}  // namespace

void BindPrograms(py::module_& module) {
  py::class_<Program>(module, "Program", "A valid, immutable capsule program.")
      .def(py::init([](std::string_view source) { return GetOrThrow(Program::Assemble(source)); }),
           "source"_a, "Assembles `source`. An error names the line and the cause.")
      .def_static(
          "decode",
          [](const py::bytes& encoding) {
            return GetOrThrow(
                Program::Decode(std::as_bytes(std::span(std::string_view(encoding)))));
          },
          "encoding"_a, "The inverse of `encode`. Names are not encoded.")
      .def("encode",
           [](const Program& program) {
             return py::bytes(reinterpret_cast<const char*>(program.bytes().data()),
                              program.bytes().size());
           })
      .def("disassemble", &Program::Disassemble)
      .def_property_readonly("argument_count", &Program::argument_count)
      .def_property_readonly("result_count", &Program::result_count)
      .def_property_readonly("array_count", &Program::array_count)
      .def("name_results", NameResults, "results"_a, "Maps the declared result names to values.")
      .def("format_trace", FormatSteps, "trace"_a, "Returns a table with one line for each stage.");

  py::class_<Simulator>(module, "Simulator", "One allocation on the switch's own pipeline.")
      .def(py::init(&CreateSimulator), "tables"_a)
      .def("run", Simulate, "program"_a, "arguments"_a = py::tuple(),
           "Runs one capsule. Memory persists between runs, and a fault does not raise.")
      .def("set_time", &Simulator::SetTime, "wall_time_us"_a,
           "Sets the value of the `time` instruction, which starts at 0.")
      .def(
          "read_word",
          [](const Simulator& self, uint32_t array_index, uint32_t row) {
            return GetOrThrow(self.ReadWord(array_index, row));
          },
          "array_index"_a, "row"_a)
      .def(
          "write_word",
          [](Simulator& self, uint32_t array_index, uint32_t row, Word value) {
            ThrowIfError(self.WriteWord(array_index, row, value));
          },
          "array_index"_a, "row"_a, "value"_a);
}

}  // namespace capsule::python
