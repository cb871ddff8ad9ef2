// The one interpreter that runs every capsule, directly from the bytes that carried it.
//
// It suspends a capsule before any access to a stage that the caller has not opened yet. So one
// implementation serves every schedule: a stage at a time, or all the stages at once.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "capsule/outcome.h"
#include "isa/encoding.h"
#include "pipeline/memory.h"
#include "pipeline/published_bounds.h"

namespace capsule::pipeline {

// What all the capsules of a switch share.
struct Environment {
  Memory& memory;
  uint64_t next_nonce = 0;
  uint64_t wall_time_us = 0;
};

// The state of one capsule.
struct Execution {
  // The latched version. Its owner may repoint it to an equal copy.
  const PublishedBounds* bounds;
  const isa::ProgramHeader* program;
  // Where the capsule is suspended, or where it stopped.
  const isa::Instruction* instruction;
  // The arrays that the program may access and that no `row` instruction has prefetched.
  uint32_t unprefetched_arrays;
  uint32_t accessed_arrays;
  // While suspended: the row of the pending access, and the arrays that a repeated one has passed.
  uint32_t pending_row;
  uint8_t repeat_offset;
  bool is_finished;
  // Once finished: kOk, kForwarded, kDropped or a fault.
  ReplyStatus status;
  // Latched at ingress, so that they follow arrival order under every schedule.
  uint64_t wall_time_us;
  uint64_t nonce_base;
  std::array<Word, isa::kMaxFrameWords> frame;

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

// Runs ingress: everything before the first memory access, which it prefetches. Requires a valid
// `program` that names only arrays of `bounds`, its `accessed_arrays` from isa::Validation, and
// exactly its number of arguments.
void StartExecution(Execution& execution, Environment& environment, const PublishedBounds& bounds,
                    const isa::ProgramHeader& program, uint32_t accessed_arrays,
                    std::span<const Word> arguments);

// Runs until the capsule finishes or its next access lies beyond the first `stage_count` stages.
void ResumeExecution(Execution& execution, Environment& environment, uint32_t stage_count);

}  // namespace capsule::pipeline
