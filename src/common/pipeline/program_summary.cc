#include "pipeline/program_summary.h"

#include <algorithm>
#include <span>

namespace capsule::pipeline {
namespace {

// Ignores jumps, and stops where another `row` overwrites the register.
uint32_t FindIndexedArrays(const isa::ProgramHeader& program, uint32_t row_instruction_index) {
  const uint8_t row_register = program.instructions()[row_instruction_index].destination;
  uint32_t arrays = 0;
  for (uint32_t index = row_instruction_index + 1; index < program.instruction_count; ++index) {
    const isa::Instruction& instruction = program.instructions()[index];
    if (instruction.opcode == isa::Opcode::kRow && instruction.destination == row_register) break;
    if (isa::IsMemoryAccess(instruction.opcode) && instruction.sources[0] == row_register) {
      arrays |= ((1U << isa::CountAccessedArrays(instruction)) - 1) << instruction.array;
    }
  }
  return arrays;
}

}  // namespace

ProgramSummary SummarizeProgram(const isa::ProgramHeader& program) {
  ProgramSummary summary{isa::ValidateProgram(program)};
  if (summary.validation.violation != isa::Violation::kNone) return summary;
  summary.has_forward =
      std::ranges::count(std::span(program.instructions(), program.instruction_count),
                         isa::Opcode::kForward, &isa::Instruction::opcode) > 0;
  for (uint32_t index = 0;
       index < std::min<uint32_t>(program.instruction_count, summary.indexed_arrays.size());
       ++index) {
    if (program.instructions()[index].opcode != isa::Opcode::kRow) continue;
    summary.indexed_arrays[index] = FindIndexedArrays(program, index);
  }
  return summary;
}

}  // namespace capsule::pipeline
