// What the switch derives once from the bytes of a program. It holds no translated code.
#pragma once

#include <array>
#include <cstdint>

#include "isa/validator.h"

namespace capsule::pipeline {

// Only `validation` is set for an invalid program.
struct ProgramSummary {
  // Returns a bit mask of the arrays that the result of the `row` instruction at `index` is likely
  // to index. It only affects speed.
  uint32_t GetIndexedArrays(uint32_t index) const {
    return index < indexed_arrays.size() ? indexed_arrays[index] : validation.accessed_arrays;
  }

  isa::Validation validation;
  bool has_forward = false;
  // Set by ValidationCache. Valid programs with the same identity have the same bytes.
  uint64_t identity = 0;
  std::array<uint32_t, isa::kMaxAluInstructionsPerStage> indexed_arrays = {};
};

// Has the precondition of isa::ValidateProgram. Allocates nothing.
ProgramSummary SummarizeProgram(const isa::ProgramHeader& program);

}  // namespace capsule::pipeline
