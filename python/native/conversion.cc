#include "native/conversion.h"

#include <absl/strings/ascii.h>

#include <cstring>

#include "base/status.h"

namespace capsule::python {
namespace {

constexpr double kMaxSeconds = 86400;

Word ConvertWord(py::handle value) {
  const auto integer = py::reinterpret_steal<py::object>(PyNumber_Index(value.ptr()));
  if (!integer) throw py::error_already_set();
  const Word word = PyLong_AsUnsignedLong(integer.ptr());
  if (word == UINT64_MAX && PyErr_Occurred() != nullptr) {
    PyErr_Clear();
    throw StatusError{MakeInvalidArgument("a word must be from 0 to 2**64 - 1")};
  }
  return word;
}

void AppendNamedArguments(const Program& program, const py::dict& source,
                          std::vector<Word>& words) {
  for (const Symbol& symbol : program.arguments()) {
    if (!source.contains(symbol.name)) {
      throw StatusError{MakeInvalidArgument("the argument \"{}\" is missing", symbol.name)};
    }
    const size_t end = words.size() + symbol.count;
    const py::object value = source[symbol.name.c_str()];
    if (py::isinstance<py::iterable>(value)) {
      AppendWords(value, words);
    } else {
      words.push_back(ConvertWord(value));
    }
    if (words.size() != end) {
      throw StatusError{
          MakeInvalidArgument("the argument \"{}\" needs {} words", symbol.name, symbol.count)};
    }
  }
  if (source.size() != program.arguments().size()) {
    throw StatusError{MakeInvalidArgument("got {} named arguments but the program declares {}",
                                          source.size(), program.arguments().size())};
  }
}

}  // namespace

py::object MakeException(const absl::Status& status) {
  return py::module_::import("capsule.errors")
      .attr("make_error")(absl::AsciiStrToLower(absl::StatusCodeToString(status.code())),
                          py::bytes(GetMessage(status)).attr("decode")("utf-8", "replace"));
}

void RegisterErrorTranslator() {
  py::register_local_exception_translator([](std::exception_ptr exception) {
    try {
      std::rethrow_exception(std::move(exception));
    } catch (const StatusError& error) {
      const py::object instance = MakeException(error.status);
      PyErr_SetObject(py::type::handle_of(instance).ptr(), instance.ptr());
    }
  });
}

py::object RecordType::MakeFromObjects(std::span<py::object> fields) {
  if (!type_) type_ = py::object(py::module_::import("capsule.records").attr(name_)).release();
  auto* type = reinterpret_cast<PyTypeObject*>(type_.ptr());
  PyObject* record = type->tp_alloc(type, fields.size());
  if (record == nullptr) throw py::error_already_set();
  bool can_form_cycle = false;
  for (size_t i = 0; i < fields.size(); ++i) {
    can_form_cycle |= PyObject_GC_IsTracked(fields[i].ptr()) != 0;
    PyTuple_SET_ITEM(record, i, fields[i].release().ptr());
  }
  // The garbage collector would traverse a large batch of replies many times while it is built.
  if (!can_form_cycle) PyObject_GC_UnTrack(record);
  return py::reinterpret_steal<py::object>(record);
}

std::chrono::microseconds ConvertSeconds(double seconds, std::string_view name) {
  if (!(seconds >= 0 && seconds <= kMaxSeconds)) {
    throw StatusError{
        MakeInvalidArgument("{} is {}; expected 0 to {} seconds", name, seconds, kMaxSeconds)};
  }
  return std::chrono::round<std::chrono::microseconds>(std::chrono::duration<double>(seconds));
}

void AppendWords(py::handle source, std::vector<Word>& words) {
  if (PyObject_CheckBuffer(source.ptr()) != 0) {
    const py::buffer_info buffer = py::reinterpret_borrow<py::buffer>(source).request();
    if (buffer.ndim == 1 && buffer.strides[0] == sizeof(Word) && buffer.size > 0 &&
        (buffer.format == "Q" || buffer.format == "L")) {
      words.resize(words.size() + buffer.size);
      std::memcpy(&*(words.end() - buffer.size), buffer.ptr, buffer.size * sizeof(Word));
      return;
    }
  }
  for (const py::handle value : py::iter(source)) words.push_back(ConvertWord(value));
}

std::vector<Word> ConvertWords(py::handle source) {
  std::vector<Word> words;
  AppendWords(source, words);
  return words;
}

void AppendArguments(const Program& program, py::handle source, std::vector<Word>& words) {
  if (PyType_HasFeature(Py_TYPE(source.ptr()), Py_TPFLAGS_MAPPING) != 0) {
    AppendNamedArguments(program, py::dict(py::reinterpret_borrow<py::object>(source)), words);
    return;
  }
  const size_t initial_size = words.size();
  AppendWords(source, words);
  if (words.size() - initial_size != program.argument_count()) {
    throw StatusError{MakeInvalidArgument("the program takes {} argument words but got {}",
                                          program.argument_count(), words.size() - initial_size)};
  }
}

void RefuseSingleKey(py::handle keys) {
  if (py::isinstance<py::str>(keys) || py::isinstance<py::bytes>(keys) ||
      py::isinstance<py::bytearray>(keys)) {
    throw py::type_error("keys is one string; pass a list of keys");
  }
}

std::vector<TableSpec> ConvertTables(const py::iterable& tables) {
  const py::module_ records = py::module_::import("capsule.records");
  const py::object table_type = records.attr("Table");
  const auto convert_count = [](py::handle table, const char* name) -> uint32_t {
    const py::object count = table.attr(name);
    if (count >= py::int_(0) && count <= py::int_(UINT32_MAX)) return ConvertWord(count);
    throw StatusError{MakeInvalidArgument("{} is {}; expected 1 to {}", name,
                                          std::string(py::repr(count)), UINT32_MAX)};
  };
  std::vector<TableSpec> specs;
  for (const py::handle table : tables) {
    if (!py::isinstance(table, table_type)) throw py::type_error("tables must be a list of Table");
    specs.push_back({py::str(table.attr("name")),
                     GetOrThrow(ParsePolicy(std::string(py::str(table.attr("policy"))))),
                     convert_count(table, "row_count"), convert_count(table, "array_count"),
                     py::isinstance(table, records.attr("ManagedTable"))});
  }
  return specs;
}

py::tuple MakeTuple(std::span<const Word> words) {
  py::tuple tuple(words.size());
  for (size_t i = 0; i < words.size(); ++i) {
    PyTuple_SET_ITEM(tuple.ptr(), i, py::int_(words[i]).release().ptr());
  }
  PyObject_GC_UnTrack(tuple.ptr());
  return tuple;
}

py::object MakeArray(std::span<const Word> words) {
  py::object array = py::module_::import("array").attr("array")("Q");
  if (!words.empty()) {
    array.attr("frombytes")(py::memoryview::from_memory(words.data(), words.size_bytes()));
  }
  return array;
}

py::list MakeTables(const std::vector<TableSpec>& tables) {
  static RecordType plain_type("Table");
  static RecordType managed_type("ManagedTable");
  py::list list;
  for (const TableSpec& table : tables) {
    RecordType& type = table.is_managed ? managed_type : plain_type;
    list.append(
        type.Make(table.row_count, table.array_count, GetPolicyName(table.policy), table.name));
  }
  return list;
}

py::tuple MakeTrace(std::span<const TraceStep> trace) {
  static RecordType type("TraceStep");
  py::tuple tuple(trace.size());
  for (size_t i = 0; i < trace.size(); ++i) {
    const TraceStep& step = trace[i];
    tuple[i] = type.Make(step.stage, step.instruction_index, step.array, step.row, step.old_value,
                         step.new_value);
  }
  return tuple;
}

}  // namespace capsule::python
