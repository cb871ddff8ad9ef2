// Checks an untrusted program against the rules of the instruction set.
#pragma once

#include <cstdint>
#include <string_view>

#include "isa/encoding.h"

namespace capsule::isa {

enum class Violation : uint8_t {
  kNone,
  kHeader,
  kUnknownOpcode,
  kUnusedField,
  kRegisterRange,
  kArrayRange,
  kResultCount,
  kRepeatCount,
  kJumpTarget,
  kArrayOrder,
  kStageBudget,
  kMissingEnd,
};

std::string_view DescribeViolation(Violation violation);

struct Validation {
  Violation violation = Violation::kNone;
  // The offending instruction.
  uint8_t instruction_index = 0;
  // One more than the highest array that the program names.
  uint8_t required_array_count = 0;
  // Bit a is set if some path accesses array a.
  uint32_t accessed_arrays = 0;
  // Bit r is set if register r is not an argument, and some path reads or sends it before writing
  // it.
  uint64_t unwritten_registers = 0;
};

// A program without violations reads and writes only its own frame, terminates, accesses arrays in
// ascending order and keeps to the budget of each stage, on every path. Allocates nothing.
// Requires header.GetProgramBytes() readable bytes at `header`.
Validation ValidateProgram(const ProgramHeader& header);

}  // namespace capsule::isa
