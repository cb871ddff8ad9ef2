// The execution state of up to kLaneCount capsules that carry the same program. They
// may belong to different allocations.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/words.h"
#include "isa/encoding.h"
#include "pipeline/program_summary.h"
#include "pipeline/published_bounds.h"
#include "pipeline/vector_lanes.h"

namespace capsule::pipeline {

// The lanes that wait at one memory instruction, which accesses arrays [first_array, end_array).
struct PendingAccess {
  LaneMask lanes;
  uint32_t instruction_index;
  uint32_t first_array;
  uint32_t end_array;
};

// No lane is in two elements, and no element is empty.
struct PendingAccesses {
  uint32_t size = 0;
  std::array<PendingAccess, kLaneCount> elements;

  std::span<PendingAccess> GetSpan() { return {elements.data(), size}; }
  std::span<const PendingAccess> GetSpan() const { return {elements.data(), size}; }
};

// Rows that ingress found. They are in range for `array`, and likely to index the arrays of the
// bit mask `arrays`.
struct RowPrefetch {
  LaneMask lanes;
  uint32_t array;
  uint32_t arrays;
  std::array<uint32_t, kLaneCount> rows;
};

struct CapsuleGroup {
  // Empties the group. Requires a valid `program`, which must outlive the execution.
  void Reset(const isa::ProgramHeader& new_program, const ProgramSummary& new_summary) {
    program = &new_program;
    summary = new_summary;
    size = 0;
  }

  // Adds a capsule and returns its lane. Requires size < kLaneCount, a program that names only
  // arrays of `lane_bounds`, and exactly its number of arguments.
  size_t Add(const PublishedBounds& lane_bounds, std::span<const Word> arguments,
             uint64_t time_us) {
    const size_t lane = size++;
    bounds[lane] = &lane_bounds;
    times_us[lane] = time_us;
    CopyStridedWords<1, kLaneCount>(arguments.data(), arguments.size(), &frame[0][lane]);
    return lane;
  }

  LaneMask GetAllLanes() const { return GetFirstLanes(size); }

  // The instruction at which a finished capsule stopped.
  const isa::Instruction& GetLastInstruction(size_t lane) const {
    return program->instructions()[last_instruction_indexes[lane]];
  }

  // Copies the results that a capsule sends, if it has executed `reply` or `forward`.
  void CopyResults(size_t lane, std::span<Word> results) const {
    CopyStridedWords<kLaneCount, 1>(&frame[program->argument_count][lane], results.size(),
                                    results.data());
  }

  const isa::ProgramHeader* program;
  ProgramSummary summary;
  uint32_t size = 0;
  uint64_t nonce_base;

  // How the finished capsules ended. Those in no mask have executed `drop`.
  LaneMask replying_lanes;
  LaneMask forwarding_lanes;
  LaneMask index_fault_lanes;
  LaneMask repeat_fault_lanes;

  // The capsules that have not finished.
  PendingAccesses pending;
  // The arrays that a suspended `read` or `write` has passed.
  std::array<uint8_t, kLaneCount> repeat_offsets;
  uint32_t prefetch_count;

  // Unchanged until the group has finished.
  std::array<const PublishedBounds*, kLaneCount> bounds;
  // Latched at ingress, so that they follow arrival order under every schedule.
  LaneWords times_us;
  // The index of the pending access, which is not checked yet.
  LaneWords pending_rows;
  LaneWords last_instruction_indexes;
  std::array<RowPrefetch, isa::kMaxAluInstructionsPerStage> prefetches;
  // Lanes from `size` on hold leftovers, which have no effect on the others.
  std::array<LaneWords, isa::kMaxFrameWords> frame;
};

}  // namespace capsule::pipeline
