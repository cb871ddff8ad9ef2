#include "isa/validator.h"

#include <algorithm>
#include <array>
#include <bit>

#include "isa/opcode_table.h"

namespace capsule::isa {
namespace {

// The fields of an Instruction that an opcode uses.
struct FieldUse {
  // 0xff in each byte that is used.
  uint64_t byte_mask = 0;
  bool has_destination = false;
  bool has_array = false;
  uint8_t source_count = 0;
  // The operand kind that the immediate holds, or 0.
  char immediate = 0;
};

constexpr FieldUse GetFieldUse(std::string_view operands) {
  FieldUse use;
  Instruction mask{.opcode = Opcode{0xff}};
  for (const char operand : operands) {
    if (operand == kDestinationOperand) {
      use.has_destination = true;
      mask.destination = 0xff;
    } else if (operand == kLabelOperand || operand == kRepeatCountOperand ||
               operand == kResultCountOperand) {
      use.immediate = operand;
      mask.immediate = 0xff;
    }
    if (operand == kSourceOperand || operand == kMemoryOperand) {
      mask.sources[use.source_count++] = 0xff;
    }
    if (operand == kArrayOperand || operand == kMemoryOperand) {
      use.has_array = true;
      mask.array = 0xff;
    }
  }
  use.byte_mask = std::bit_cast<uint64_t>(mask);
  return use;
}

constexpr auto kFieldUses = [] {
  std::array<FieldUse, kOpcodeCount> uses;
  for (size_t index = 0; index < kOpcodeCount; ++index) {
    uses[index] = GetFieldUse(kOpcodeTable[index].operands);
  }
  return uses;
}();

bool IsValidHeader(const ProgramHeader& header) {
  return header.format == kProgramFormat && header.instruction_count >= 1 &&
         header.instruction_count <= kMaxInstructions && header.constant_count <= kMaxConstants &&
         header.register_count <= kMaxRegisters && header.argument_count <= kMaxArgumentWords &&
         header.result_count <= kMaxResultWords &&
         header.argument_count + header.result_count <= header.register_count &&
         header.reserved[0] == 0 && header.reserved[1] == 0;
}

uint32_t GetRepeatCount(const Instruction& instruction, const FieldUse& use) {
  return use.immediate == kRepeatCountOperand ? instruction.immediate : 1;
}

// True if the `count` registers from `first` are all arguments, all results or all locals.
bool IsWithinOneSection(const ProgramHeader& header, uint32_t first, uint32_t count) {
  const uint32_t ends[] = {header.argument_count,
                           uint32_t{header.argument_count} + header.result_count,
                           header.register_count};
  for (const uint32_t end : ends) {
    if (first < end) return first + count <= end;
  }
  return false;
}

Violation CheckOperands(const ProgramHeader& header, uint32_t index, const FieldUse& use) {
  const Instruction& instruction = header.instructions()[index];
  if ((std::bit_cast<uint64_t>(instruction) & ~use.byte_mask) != 0) return Violation::kUnusedField;
  const uint32_t repeat_count = GetRepeatCount(instruction, use);
  if (repeat_count == 0) return Violation::kRepeatCount;
  if (use.has_destination && instruction.destination + repeat_count > header.register_count) {
    return Violation::kRegisterRange;
  }
  // Unused sources are zero, so they do not raise the maximum.
  const uint32_t frame_words = header.register_count + header.constant_count;
  if (use.source_count > 0 && std::ranges::max(instruction.sources) >= frame_words) {
    return Violation::kRegisterRange;
  }
  if (repeat_count > 1 &&
      !IsWithinOneSection(header,
                          use.has_destination ? instruction.destination : instruction.sources[1],
                          repeat_count)) {
    return Violation::kRegisterRange;
  }
  if (instruction.array + repeat_count > kMaxArrays) return Violation::kArrayRange;
  if (use.immediate == kResultCountOperand && instruction.immediate > header.result_count) {
    return Violation::kResultCount;
  }
  if (use.immediate == kLabelOperand &&
      (instruction.immediate <= index || instruction.immediate >= header.instruction_count)) {
    return Violation::kJumpTarget;
  }
  return Violation::kNone;
}

// Returns a bit mask of the registers among `count` frame words from `first`. Requires count < 64.
uint64_t GetRegisterMask(uint32_t first, uint32_t count) {
  static_assert(kMaxRegisters == 64);
  return first < kMaxRegisters ? ((uint64_t{1} << count) - 1) << first : 0;
}

// Returns a bit mask of the registers that `instruction` reads or sends.
uint64_t GetReadRegisters(const ProgramHeader& header, const Instruction& instruction,
                          const FieldUse& use) {
  uint64_t registers = 0;
  for (uint32_t index = 0; index < use.source_count; ++index) {
    registers |= GetRegisterMask(instruction.sources[index], 1);
  }
  if (instruction.opcode == Opcode::kWrite) {
    registers |= GetRegisterMask(instruction.sources[1], instruction.immediate);
  } else if (use.immediate == kResultCountOperand) {
    registers |= GetRegisterMask(header.argument_count, instruction.immediate);
  }
  return registers;
}

// The worst case over all the paths that reach an instruction.
struct PathState {
  uint8_t first_available_array = 0;
  uint8_t alu_instruction_count = 0;
  // A bit mask of the registers that may still have their initial value.
  uint64_t unwritten_registers = 0;

  void Merge(const PathState& other) {
    unwritten_registers |= other.unwritten_registers;
    first_available_array = std::max(first_available_array, other.first_available_array);
    alu_instruction_count = std::max(alu_instruction_count, other.alu_instruction_count);
  }
};

}  // namespace

Validation ValidateProgram(const ProgramHeader& header) {
  if (!IsValidHeader(header)) return {Violation::kHeader};
  Validation result;
  // Jumps go forward, so one pass sees every predecessor of an instruction before it.
  std::array<PathState, kMaxInstructions> jump_states;
  PathState state;
  for (uint32_t index = header.argument_count; index < header.register_count; ++index) {
    state.unwritten_registers |= GetRegisterMask(index, 1);
  }
  for (uint8_t index = 0; index < header.instruction_count; ++index) {
    const Instruction& instruction = header.instructions()[index];
    const auto opcode = static_cast<size_t>(instruction.opcode);
    if (opcode >= kOpcodeCount) return {Violation::kUnknownOpcode, index};
    const FieldUse& use = kFieldUses[opcode];
    if (const Violation violation = CheckOperands(header, index, use);
        violation != Violation::kNone) {
      return {violation, index};
    }
    state.Merge(jump_states[index]);
    const uint32_t repeat_count = GetRepeatCount(instruction, use);
    result.unwritten_registers |=
        state.unwritten_registers & GetReadRegisters(header, instruction, use);
    if (use.has_destination) {
      state.unwritten_registers &= ~GetRegisterMask(instruction.destination, repeat_count);
    }
    const uint8_t end_array = instruction.array + repeat_count;
    if (use.has_array) {
      result.required_array_count = std::max(result.required_array_count, end_array);
    }
    if (IsMemoryAccess(instruction.opcode)) {
      if (instruction.array < state.first_available_array) return {Violation::kArrayOrder, index};
      result.accessed_arrays |= (1U << end_array) - (1U << instruction.array);
      state = {end_array, 0, state.unwritten_registers};
    } else if (instruction.opcode >= Opcode::kJump &&
               ++state.alu_instruction_count > kMaxAluInstructionsPerStage) {
      return {Violation::kStageBudget, index};
    }
    if (use.immediate == kLabelOperand) jump_states[instruction.immediate].Merge(state);
    if (EndsPath(instruction.opcode)) state = {};
  }
  const uint8_t last_index = header.instruction_count - 1;
  if (!EndsPath(header.instructions()[last_index].opcode)) {
    return {Violation::kMissingEnd, last_index};
  }
  return result;
}

std::string_view DescribeViolation(Violation violation) {
  static_assert(kMaxAluInstructionsPerStage == 16 && kMaxArrays == 20, "named in the messages");
  switch (violation) {
    case Violation::kNone:
      return "the program is valid";
    case Violation::kHeader:
      return "the program header has an unknown format or a count out of range";
    case Violation::kUnknownOpcode:
      return "the opcode is unknown";
    case Violation::kUnusedField:
      return "a field that the opcode does not use is not zero";
    case Violation::kRegisterRange:
      return "an operand lies outside the program's registers";
    case Violation::kArrayRange:
      return "the access runs past the limit of 20 arrays";
    case Violation::kResultCount:
      return "the instruction sends more results than the program declares";
    case Violation::kRepeatCount:
      return "the repeat count is 0";
    case Violation::kJumpTarget:
      return "the jump target is not a later instruction; programs cannot loop";
    case Violation::kArrayOrder:
      return "this array, or a later one, may already have been accessed; every path must access "
             "arrays in declaration order, each at most once";
    case Violation::kStageBudget:
      return "more than 16 arithmetic instructions and jumps run in one stage; move some of them "
             "after another memory access";
    case Violation::kMissingEnd:
      return "the last instruction is not reply, forward or drop";
  }
  return "the violation is unknown";
}

}  // namespace capsule::isa
