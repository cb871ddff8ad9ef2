// Translation between assembly text (docs/instruction-set.md) and the binary encoding.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "capsule/program.h"
#include "isa/encoding.h"

namespace capsule::isa {

// A valid program and its names.
struct Assembly {
  std::vector<Word> words;
  // Each list covers its range without gaps, and `first` counts from the start of that range.
  std::vector<Symbol> arguments;
  std::vector<Symbol> results;
  std::vector<Symbol> locals;
  std::vector<Symbol> arrays;

  const ProgramHeader& header() const {
    return *reinterpret_cast<const ProgramHeader*>(words.data());
  }
};

// Returns the number of words or arrays that `symbols` name.
inline uint32_t CountElements(const std::vector<Symbol>& symbols) {
  return symbols.empty() ? 0 : symbols.back().first + symbols.back().count;
}

// Returns "name" or "name.2". Requires index < CountElements(symbols).
std::string FormatElement(const std::vector<Symbol>& symbols, uint32_t index);

// An error is InvalidArgument with the message "line N: cause".
absl::StatusOr<Assembly> Assemble(std::string_view source);

std::string Disassemble(const Assembly& assembly);
std::string DisassembleInstruction(const Assembly& assembly, uint32_t index);

}  // namespace capsule::isa
