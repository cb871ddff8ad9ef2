// An interpreter that runs one capsule at a time, for comparison with pipeline::Interpreter; see
// journal/capsule-groups.md. It suspends a capsule before any access to a stage that is not open.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "capsule/outcome.h"
#include "isa/encoding.h"
#include "pipeline/memory.h"
#include "pipeline/published_bounds.h"

namespace capsule::bench {

using pipeline::BlockNumber;
using pipeline::Memory;
using pipeline::PublishedBounds;

// What all the capsules of a switch share.
struct Environment {
  Memory& memory;
  uint64_t next_nonce = 0;
  uint64_t wall_time_us = 0;
};

// A row that ingress found, in the arrays of a bit mask.
struct RowPrefetch {
  uint32_t row;
  uint32_t arrays;
};

// The state of one capsule.
struct Execution {
  // The latched version. Its owner may repoint it to an equal copy.
  const PublishedBounds* bounds;
  const isa::ProgramHeader* program;
  // Where the capsule is suspended, or where it stopped.
  const isa::Instruction* instruction;
  // Bit masks: the arrays that the program may access, and those of them in no RowPrefetch.
  uint32_t accessed_arrays;
  uint32_t unprefetched_arrays;
  // While suspended: the row of the pending access, and the arrays that a repeated one has passed.
  uint32_t pending_row;
  uint8_t repeat_offset;
  uint8_t prefetch_count;
  bool is_finished;
  // Once finished: kOk, kForwarded, kDropped or a fault.
  ReplyStatus status;
  // Latched at ingress, so that they follow arrival order under every schedule.
  uint64_t wall_time_us;
  uint64_t nonce_base;
  std::array<Word, isa::kMaxFrameWords> frame;
  // One for each `row` instruction at ingress, and one for the first access.
  std::array<RowPrefetch, isa::kMaxAluInstructionsPerStage + 1> prefetches;

  uint32_t GetInstructionIndex() const { return instruction - program->instructions(); }
  // These require a suspended capsule.
  uint32_t GetPendingArray() const { return instruction->array + repeat_offset; }
  BlockNumber GetPendingBlock() const {
    return bounds->GetRowBlocks(pending_row)[GetPendingArray()];
  }
  // Requires the status kOk or kForwarded.
  std::span<const Word> GetResults() const {
    return {frame.data() + program->argument_count, instruction->immediate};
  }
  // Requires the status kForwarded.
  Address GetEndpoint() const { return bounds->access->endpoints[frame[instruction->sources[0]]]; }
};

// Runs ingress: everything before the first memory access. It prefetches the block map entries of
// the rows that it finds. Requires a valid `program` that names only arrays of `bounds`, its
// `accessed_arrays` from isa::Validation, and exactly its number of arguments.
void StartExecution(Execution& execution, Environment& environment, const PublishedBounds& bounds,
                    const isa::ProgramHeader& program, uint32_t accessed_arrays,
                    std::span<const Word> arguments);

// Prefetches the words of those rows. It only affects speed, and is best called once the block map
// entries have had time to arrive.
void PrefetchRows(Execution& execution, const Memory& memory);

// Runs until the capsule finishes or its next access lies beyond the first `stage_count` stages.
void ResumeExecution(Execution& execution, Environment& environment, uint32_t stage_count);

}  // namespace capsule::bench
