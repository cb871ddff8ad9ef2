// Conversions between Python objects and the types of the client library. Unless stated otherwise,
// a function needs the global interpreter lock (GIL).
#pragma once

#include <absl/status/statusor.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <array>
#include <chrono>
#include <span>
#include <string_view>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/outcome.h"
#include "capsule/program.h"

namespace capsule::python {

namespace py = pybind11;

// Becomes an exception of capsule.errors when it leaves the extension module.
struct StatusError {
  absl::Status status;
};

py::object MakeException(const absl::Status& status);
void RegisterErrorTranslator();

// These two do not need the GIL.
inline void ThrowIfError(const absl::Status& status) {
  if (!status.ok()) throw StatusError{status};
}
template <typename Value>
Value GetOrThrow(absl::StatusOr<Value> result) {
  ThrowIfError(result.status());
  return *std::move(result);
}

// The Python object that holds `value`.
template <typename Value>
py::object FindObject(const Value& value) {
  return py::cast(value, py::return_value_policy::reference);
}

// A named tuple class of capsule.records. Meant for a static variable.
class RecordType {
 public:
  explicit RecordType(const char* name) : name_(name) {}

  // Takes one value for each field. Skips the class's __new__, which is written in Python.
  template <typename... Fields>
  py::object Make(Fields&&... fields) {
    std::array objects = {ToObject(std::forward<Fields>(fields))...};
    return MakeFromObjects(objects);
  }

 private:
  template <typename Field>
  static py::object ToObject(Field&& field) {
    if constexpr (std::is_base_of_v<py::object, std::remove_cvref_t<Field>>) {
      return std::forward<Field>(field);
    } else {
      return py::cast(std::forward<Field>(field));
    }
  }
  py::object MakeFromObjects(std::span<py::object> fields);

  const char* name_;
  // Imported on first use and never released.
  py::handle type_;
};

// Returns the name of an 8-bit enumerator as a string that is created once.
template <auto kGetName, typename Enum>
py::object GetCachedName(Enum value) {
  static std::array<py::handle, UINT8_MAX + 1> names;
  py::handle& name = names[static_cast<uint8_t>(value)];
  if (!name) name = py::str(kGetName(value)).release();
  return py::reinterpret_borrow<py::object>(name);
}

// Rejects values outside [0 s, 24 h]. `name` is for the error message. Does not need the GIL.
std::chrono::microseconds ConvertSeconds(double seconds, std::string_view name);
inline std::chrono::milliseconds ConvertToMilliseconds(double seconds, std::string_view name) {
  return std::chrono::ceil<std::chrono::milliseconds>(ConvertSeconds(seconds, name));
}

// Appends the integers of an iterable. A buffer of unsigned 64-bit integers is copied at once.
void AppendWords(py::handle source, std::vector<Word>& words);
std::vector<Word> ConvertWords(py::handle source);
// Appends program.argument_count() words, from an iterable or from a mapping by argument name.
void AppendArguments(const Program& program, py::handle source, std::vector<Word>& words);
// Throws if the `keys` of a batch are one str or bytes-like key, which is iterable too.
void RefuseSingleKey(py::handle keys);
std::vector<TableSpec> ConvertTables(const py::iterable& tables);

py::tuple MakeTuple(std::span<const Word> words);
// An array.array of type "Q".
py::object MakeArray(std::span<const Word> words);
py::list MakeTables(const std::vector<TableSpec>& tables);
py::tuple MakeTrace(std::span<const TraceStep> trace);

}  // namespace capsule::python
