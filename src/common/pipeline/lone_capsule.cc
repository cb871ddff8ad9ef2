// Each opcode has a function that ends with a tail call for the next instruction. The processor
// then predicts that jump from the instructions before it.
#include "pipeline/lone_capsule.h"

#include <utility>

#include "pipeline/arithmetic.h"
#include "pipeline/checked_access.h"

namespace capsule::pipeline {
namespace {

using isa::Instruction;
using isa::Opcode;

struct IngressContext {
  const ProgramSummary& summary;
  LikelyRow* next_row;
};

// `Context` is IngressContext before the first memory access, and Memory from there on.
template <typename Context>
ReplyStatus Dispatch(LoneCapsule& capsule, const Instruction* instruction, Context& context);

void RecordRow(const LoneCapsule& capsule, const Instruction& instruction, uint32_t index,
               IngressContext& context) {
  const PublishedBounds& bounds = *capsule.bounds[0];
  const uint32_t row = capsule.frame[instruction.destination][0];
  const uint32_t arrays =
      context.summary.GetIndexedArrays(index) & bounds.arrays[instruction.array].table_arrays;
  bounds.PrefetchRowBlocks(row, std::bit_width(arrays >> 1));
  *context.next_row++ = {&bounds, row, arrays};
}

void RecordFirstAccess(const LoneCapsule& capsule, const Instruction& instruction,
                       IngressContext& context) {
  const PublishedBounds& bounds = *capsule.bounds[0];
  const Word row = capsule.frame[instruction.sources[0]][0];
  if (row >= bounds.arrays[instruction.array].row_count) return;
  bounds.PrefetchRowBlocks(row, instruction.array);
  *context.next_row++ = {&bounds, static_cast<uint32_t>(row), 1U << instruction.array};
}

template <Opcode kOpcode>
AccessStatus ExecuteAccess(const LoneCapsule& capsule, const Instruction& instruction,
                           Memory& memory) {
  const auto get_source = [&](size_t index) -> Word& {
    return capsule.frame[instruction.sources[index]][0];
  };
  Word& destination = capsule.frame[instruction.destination][0];
  const UncheckedRow row{memory, *capsule.bounds[0], get_source(0)};
  constexpr bool kIsWrite = kOpcode == Opcode::kWrite;
  if (kOpcode <= Opcode::kWrite && instruction.immediate > 1) {
    uint8_t repeat_offset = 0;
    return row.TransferWords<kIsWrite, 1>(instruction.array, instruction.immediate,
                                          kIsWrite ? &get_source(1) : &destination, repeat_offset);
  }
  return row.AccessWord(instruction.array, [&](CheckedWord word) {
    if constexpr (kOpcode == Opcode::kRead) {
      destination = word.value;
    } else if constexpr (kIsWrite) {
      word.Store(get_source(1));
    } else {
      destination = word.Update<kOpcode>(get_source(1), get_source(2), get_source(3));
    }
  });
}

template <Opcode kOpcode, typename Context>
[[gnu::flatten]] ReplyStatus Execute(LoneCapsule& capsule, const Instruction* instruction,
                                     Context& context) {
  constexpr bool kIsIngress = std::is_same_v<Context, IngressContext>;
  const auto stop_with = [&](ReplyStatus status) {
    capsule.instruction = instruction;
    return status;
  };
  if constexpr (kOpcode < Opcode::kJump) {
    return stop_with(kOpcode == Opcode::kReply     ? ReplyStatus::kOk
                     : kOpcode == Opcode::kForward ? ReplyStatus::kForwarded
                                                   : ReplyStatus::kDropped);
  } else if constexpr (kOpcode < Opcode::kMove) {
    if (FindJumpingLanes<kScalarWidth>(capsule, kOpcode, *instruction, OneLane()) != 0) {
      return Dispatch(capsule, capsule.program->instructions() + instruction->immediate, context);
    }
  } else if constexpr (!isa::IsMemoryAccess(kOpcode)) {
    const uint32_t index = instruction - capsule.program->instructions();
    ExecuteComputation<kScalarWidth>(capsule, kOpcode, *instruction, index, OneLane());
    if constexpr (kIsIngress && kOpcode == Opcode::kRow) {
      RecordRow(capsule, *instruction, index, context);
    }
  } else if constexpr (kIsIngress) {
    RecordFirstAccess(capsule, *instruction, context);
    return stop_with(ReplyStatus::kOk);
  } else {
    const AccessStatus status = ExecuteAccess<kOpcode>(capsule, *instruction, context);
    if (status != AccessStatus::kDone) [[unlikely]] {
      return stop_with(status == AccessStatus::kIndexFault ? ReplyStatus::kIndexOutOfRange
                                                           : ReplyStatus::kRepeatOutOfRange);
    }
  }
  return Dispatch(capsule, instruction + 1, context);
}

// Indexed by Opcode.
template <typename Context>
constexpr auto kHandlers = []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
  return std::array{&Execute<static_cast<Opcode>(kIndexes), Context>...};
}(std::make_index_sequence<isa::kOpcodeCount>());

template <typename Context>
ReplyStatus Dispatch(LoneCapsule& capsule, const Instruction* instruction, Context& context) {
  return kHandlers<Context>[static_cast<size_t>(instruction->opcode)](capsule, instruction,
                                                                      context);
}

}  // namespace

// The program reads only the words that are set here and what it has written, so nothing of an
// earlier capsule is visible.
LikelyRow* RunIngress(LoneCapsule& capsule, const ProgramSummary& summary,
                      std::span<const Word> arguments, LikelyRow* rows) {
  const isa::ProgramHeader& program = *capsule.program;
  CopyWords(arguments, capsule.frame->data());
  for (uint64_t registers = summary.validation.unwritten_registers; registers != 0;
       registers &= registers - 1) {
    capsule.frame[std::countr_zero(registers)] = {};
  }
  CopyWords({program.constants(), program.constant_count},
            capsule.frame[program.register_count].data());
  IngressContext context{summary, rows};
  Dispatch(capsule, program.instructions(), context);
  return context.next_row;
}

ReplyStatus RunStages(LoneCapsule& capsule, Memory& memory) {
  return Dispatch(capsule, capsule.instruction, memory);
}

}  // namespace capsule::pipeline
