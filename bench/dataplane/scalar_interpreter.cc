// Each opcode has a handler that ends by calling the handler of the next instruction. The compiler
// turns those calls into jumps, each with its own branch prediction. Where it does not, the depth
// is at most isa::kMaxInstructions.
#include "dataplane/scalar_interpreter.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "base/words.h"
#include "pipeline/operations.h"
#include "pipeline/row_prefetch.h"

namespace capsule::bench {
namespace {

using namespace pipeline::operations;
using isa::Instruction;
using pipeline::GetRowShape;
using pipeline::RowShape;

// `block_limit` is the first block of the first stage that is not open. It is 0 at ingress,
// where a handler suspends without waiting for the block map.
using Handler = void (*)(const Instruction* instruction, Execution& execution, Memory& memory,
                         uint32_t block_limit);
extern const std::array<Handler, isa::kOpcodeCount> kHandlers;

inline void Dispatch(const Instruction* instruction, Execution& execution, Memory& memory,
                     uint32_t block_limit) {
  kHandlers[static_cast<size_t>(instruction->opcode)](instruction, execution, memory, block_limit);
}

Word GetSource(const Instruction* instruction, const Execution& execution, size_t index) {
  return execution.frame[instruction->sources[index]];
}

uint32_t GetRowCount(const Execution& execution, uint32_t array) {
  return execution.bounds->arrays[array].row_count;
}

void Finish(const Instruction* instruction, Execution& execution, ReplyStatus status) {
  execution.instruction = instruction;
  execution.is_finished = true;
  execution.status = status;
}

// Requires that `row` is in range for each of `arrays`.
inline void AddPrefetch(Execution& execution, uint32_t row, uint32_t arrays) {
  execution.unprefetched_arrays &= ~arrays;
  execution.prefetches[execution.prefetch_count++] = {row, arrays};
  const BlockNumber* row_blocks = execution.bounds->GetRowBlocks(row);
  __builtin_prefetch(reinterpret_cast<const std::byte*>(row_blocks) - sizeof(RowShape));
  __builtin_prefetch(row_blocks + execution.bounds->array_count - 1);
}

void Suspend(const Instruction* instruction, Execution& execution, uint32_t row,
             uint32_t repeat_offset) {
  execution.instruction = instruction;
  execution.pending_row = row;
  execution.repeat_offset = repeat_offset;
}

template <ReplyStatus kStatus>
void ExecuteEnd(const Instruction* instruction, Execution& execution, Memory&, uint32_t) {
  Finish(instruction, execution, kStatus);
}

void ExecuteForward(const Instruction* instruction, Execution& execution, Memory&, uint32_t) {
  const std::vector<Address>& endpoints = execution.bounds->access->endpoints;
  const Word index = GetSource(instruction, execution, 0);
  const bool is_registered = index < endpoints.size() && endpoints[index] != Address{};
  Finish(instruction, execution,
         is_registered ? ReplyStatus::kForwarded : ReplyStatus::kEndpointOutOfRange);
}

void ExecuteJump(const Instruction* instruction, Execution& execution, Memory& memory,
                 uint32_t block_limit) {
  Dispatch(execution.program->instructions() + instruction->immediate, execution, memory,
           block_limit);
}

template <typename Compare>
void ExecuteBranch(const Instruction* instruction, Execution& execution, Memory& memory,
                   uint32_t block_limit) {
  if (Compare()(GetSource(instruction, execution, 0), GetSource(instruction, execution, 1))) {
    return ExecuteJump(instruction, execution, memory, block_limit);
  }
  Dispatch(instruction + 1, execution, memory, block_limit);
}

// `kCompute` takes the instruction and the execution.
template <auto kCompute>
void ExecuteComputation(const Instruction* instruction, Execution& execution, Memory& memory,
                        uint32_t block_limit) {
  execution.frame[instruction->destination] = kCompute(instruction, execution);
  Dispatch(instruction + 1, execution, memory, block_limit);
}

template <auto kOperation>
Word ComputeBinary(const Instruction* instruction, const Execution& execution) {
  return kOperation(GetSource(instruction, execution, 0), GetSource(instruction, execution, 1));
}
template <auto kOperation>
constexpr Handler kBinary = ExecuteComputation<ComputeBinary<kOperation>>;

Word ComputeMove(const Instruction* instruction, const Execution& execution) {
  return GetSource(instruction, execution, 0);
}
Word ComputeSelect(const Instruction* instruction, const Execution& execution) {
  return GetSource(instruction, execution, GetSource(instruction, execution, 0) != 0 ? 1 : 2);
}
Word ComputeRows(const Instruction* instruction, const Execution& execution) {
  return GetRowCount(execution, instruction->array);
}
Word ComputeTime(const Instruction*, const Execution& execution) { return execution.wall_time_us; }
Word ComputeNonce(const Instruction* instruction, const Execution& execution) {
  return (execution.nonce_base + (instruction - execution.program->instructions())) | Word{1} << 63;
}

void ExecuteRow(const Instruction* instruction, Execution& execution, Memory& memory,
                uint32_t block_limit) {
  const uint32_t array = instruction->array;
  const uint32_t row =
      GetLinearHashRow(GetSource(instruction, execution, 0), GetRowCount(execution, array));
  execution.frame[instruction->destination] = row;
  if (block_limit == 0) {
    AddPrefetch(execution, row,
                execution.accessed_arrays & execution.bounds->arrays[array].table_arrays);
  }
  Dispatch(instruction + 1, execution, memory, block_limit);
}

inline void Store(const Execution& execution, Memory& memory, BlockNumber block, uint32_t row,
                  Word value) {
  Word& word = memory.GetWord(block, row % kBlockWords);
  if (execution.bounds->track_writes && word != value) [[unlikely]] {
    memory.MarkDirty(block, row % kBlockWords);
  }
  word = value;
}

// `read` and `write`, one word at a time.
template <bool kIsWrite>
[[gnu::noinline]] void ExecuteTransfer(const Instruction* instruction, Execution& execution,
                                       Memory& memory, uint32_t block_limit) {
  const PublishedBounds& bounds = *execution.bounds;
  const uint32_t count = instruction->immediate;
  uint32_t offset = execution.repeat_offset;
  // A read that resumes may already have overwritten its index register.
  const Word row = offset == 0 ? GetSource(instruction, execution, 0) : execution.pending_row;
  if (bounds.arrays[instruction->array].table_arrays >> (instruction->array + count - 1) == 0)
      [[unlikely]] {
    return Finish(instruction, execution, ReplyStatus::kRepeatOutOfRange);
  }
  if (row >= GetRowCount(execution, instruction->array)) [[unlikely]] {
    return Finish(instruction, execution, ReplyStatus::kIndexOutOfRange);
  }
  if (block_limit == 0) return Suspend(instruction, execution, row, offset);
  const BlockNumber* row_blocks = bounds.GetRowBlocks(row) + instruction->array;
  Word* registers = &execution.frame[kIsWrite ? instruction->sources[1] : instruction->destination];
  for (; offset < count; ++offset) {
    const BlockNumber block = row_blocks[offset];
    if (block >= block_limit) return Suspend(instruction, execution, row, offset);
    if constexpr (kIsWrite) {
      Store(execution, memory, block, row, registers[offset]);
    } else {
      registers[offset] = memory.GetWord(block, row % kBlockWords);
    }
  }
  execution.repeat_offset = 0;
  Dispatch(instruction + 1, execution, memory, block_limit);
}

// `read` and `write` in the common case: adjacent words in open stages, and nothing to record.
template <bool kIsWrite>
void ExecuteAdjacentTransfer(const Instruction* instruction, Execution& execution, Memory& memory,
                             uint32_t block_limit) {
  const PublishedBounds& bounds = *execution.bounds;
  const uint32_t array = instruction->array;
  const uint32_t count = instruction->immediate;
  const Word row = GetSource(instruction, execution, 0);
  if (block_limit != 0 && row < GetRowCount(execution, array) && execution.repeat_offset == 0 &&
      !(kIsWrite && bounds.track_writes)) [[likely]] {
    const BlockNumber* row_blocks = bounds.GetRowBlocks(row);
    // Arrays of different tables are never adjacent, so this also confines the access to one table.
    const uint32_t later_arrays = ((1U << count) - 2) << array;
    if ((later_arrays & ~GetRowShape(row_blocks).adjacent_arrays) == 0 &&
        row_blocks[array + count - 1] < block_limit) {
      Word* words = &memory.GetWord(row_blocks[array], row % kBlockWords);
      if constexpr (kIsWrite) {
        CopyWords({&execution.frame[instruction->sources[1]], count}, words);
      } else {
        CopyWords({words, count}, &execution.frame[instruction->destination]);
      }
      return Dispatch(instruction + 1, execution, memory, block_limit);
    }
  }
  ExecuteTransfer<kIsWrite>(instruction, execution, memory, block_limit);
}

// `kUpdate` maps the old word and the three sources after the index to the new word.
template <auto kUpdate, bool kReturnsNewValue = false>
void ExecuteUpdate(const Instruction* instruction, Execution& execution, Memory& memory,
                   uint32_t block_limit) {
  const Word row = GetSource(instruction, execution, 0);
  if (row >= GetRowCount(execution, instruction->array)) [[unlikely]] {
    return Finish(instruction, execution, ReplyStatus::kIndexOutOfRange);
  }
  if (block_limit == 0) return Suspend(instruction, execution, row, 0);
  const BlockNumber block = execution.bounds->GetRowBlocks(row)[instruction->array];
  if (block >= block_limit) return Suspend(instruction, execution, row, 0);
  const Word old_value = memory.GetWord(block, row % kBlockWords);
  const Word new_value =
      kUpdate(old_value, GetSource(instruction, execution, 1), GetSource(instruction, execution, 2),
              GetSource(instruction, execution, 3));
  Store(execution, memory, block, row, new_value);
  execution.frame[instruction->destination] = kReturnsNewValue ? new_value : old_value;
  Dispatch(instruction + 1, execution, memory, block_limit);
}

// Indexed by Opcode.
constexpr std::array<Handler, isa::kOpcodeCount> kHandlers = {
    ExecuteEnd<ReplyStatus::kOk>,
    ExecuteForward,
    ExecuteEnd<ReplyStatus::kDropped>,
    ExecuteJump,
    ExecuteBranch<std::equal_to<>>,
    ExecuteBranch<std::not_equal_to<>>,
    ExecuteBranch<std::less<>>,
    ExecuteBranch<std::less_equal<>>,
    ExecuteBranch<std::greater<>>,
    ExecuteBranch<std::greater_equal<>>,
    ExecuteComputation<ComputeMove>,
    kBinary<std::plus{}>,
    kBinary<std::minus{}>,
    kBinary<std::multiplies{}>,
    kBinary<kAddSaturating>,
    kBinary<kSubtractSaturating>,
    kBinary<kDivide>,
    kBinary<kModulo>,
    kBinary<std::bit_and{}>,
    kBinary<std::bit_or{}>,
    kBinary<std::bit_xor{}>,
    kBinary<kMin>,
    kBinary<kMax>,
    kBinary<kShiftLeft>,
    kBinary<kShiftRight>,
    kBinary<std::equal_to{}>,
    kBinary<std::not_equal_to{}>,
    kBinary<std::less{}>,
    kBinary<std::less_equal{}>,
    kBinary<std::greater{}>,
    kBinary<std::greater_equal{}>,
    ExecuteComputation<ComputeSelect>,
    kBinary<HashWords>,
    kBinary<kScale>,
    ExecuteComputation<ComputeRows>,
    ExecuteRow,
    ExecuteComputation<ComputeTime>,
    ExecuteComputation<ComputeNonce>,
    ExecuteAdjacentTransfer</*kIsWrite=*/false>,
    ExecuteAdjacentTransfer</*kIsWrite=*/true>,
    ExecuteUpdate<kReplace>,
    ExecuteUpdate<kUpdateWith<kAddSaturating>>,
    ExecuteUpdate<kUpdateWith<kSubtractSaturating>>,
    ExecuteUpdate<kUpdateWith<kAddSaturating>, /*kReturnsNewValue=*/true>,
    ExecuteUpdate<kUpdateWith<kMin>>,
    ExecuteUpdate<kUpdateWith<kMax>>,
    ExecuteUpdate<kUpdateWith<std::bit_and{}>>,
    ExecuteUpdate<kUpdateWith<std::bit_or{}>>,
    ExecuteUpdate<kUpdateWith<std::bit_xor{}>>,
    ExecuteUpdate<kReplaceIf<std::equal_to<>>>,
    ExecuteUpdate<kReplaceIf<std::less<>>>,
    ExecuteUpdate<kReplaceIf<std::greater_equal<>>>,
    ExecuteUpdate<kClaim>,
    ExecuteUpdate<kMeter>,
};

}  // namespace

void StartExecution(Execution& execution, Environment& environment, const PublishedBounds& bounds,
                    const isa::ProgramHeader& program, uint32_t accessed_arrays,
                    std::span<const Word> arguments) {
  execution.bounds = &bounds;
  execution.program = &program;
  execution.accessed_arrays = execution.unprefetched_arrays = accessed_arrays;
  execution.repeat_offset = execution.prefetch_count = 0;
  execution.is_finished = false;
  execution.wall_time_us = environment.wall_time_us;
  execution.nonce_base = environment.next_nonce;
  environment.next_nonce += program.instruction_count;

  // Validation confines the program to these words, so nothing of an earlier capsule is visible.
  Word* frame = execution.frame.data();
  constexpr uint32_t kChunkWords = 8;
  static_assert(isa::kMaxRegisters % kChunkWords == 0);
  for (uint32_t index = 0; index < program.register_count; index += kChunkWords) {
    std::fill_n(frame + index, kChunkWords, 0);
    asm("" : "+r"(index));  // As in CopyWords.
  }
  CopyWords(arguments, frame);
  CopyWords({program.constants(), program.constant_count}, frame + program.register_count);

  Dispatch(program.instructions(), execution, environment.memory, 0);
  if (execution.is_finished) return;
  const uint32_t arrays =
      execution.unprefetched_arrays & bounds.arrays[execution.instruction->array].table_arrays;
  if (arrays != 0) AddPrefetch(execution, execution.pending_row, arrays);
}

void PrefetchRows(Execution& execution, const Memory& memory) {
  for (const auto [row, row_arrays] :
       std::span(execution.prefetches).first(std::exchange(execution.prefetch_count, 0))) {
    pipeline::PrefetchRow(memory, *execution.bounds, row, row_arrays);
  }
}

void ResumeExecution(Execution& execution, Environment& environment, uint32_t stage_count) {
  if (execution.is_finished) return;
  Dispatch(execution.instruction, execution, environment.memory, stage_count * kBlocksPerStage);
}

}  // namespace capsule::bench
