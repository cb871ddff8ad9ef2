// The one interpreter that runs every capsule, directly from the bytes that carried its program.
//
// It decodes an instruction once for all the capsules of a group that have reached it, and the
// results equal those of running them one after another. It suspends a capsule before any access to
// a stage that the caller has not opened yet. That is how a trace sees one stage at a time.
// See journal/capsule-groups.md.
#pragma once

#include <cstdint>

#include "pipeline/capsule_group.h"
#include "pipeline/memory.h"

namespace capsule::pipeline {

// The processor features that the interpreter is compiled for, in ascending order.
enum class VectorExtension : uint8_t { kNone, kAvx2, kAvx512 };

// Returns the highest that this processor supports.
VectorExtension DetectVectorExtension();

class Interpreter {
 public:
  // `memory` must outlive the interpreter. Requires extension <= DetectVectorExtension().
  Interpreter(Memory& memory, uint64_t nonce_seed, VectorExtension extension);

  // Runs ingress: everything before the first memory access. It prefetches the block map entries of
  // the rows that it finds. No capsule may be added to `group` afterwards.
  void Start(CapsuleGroup& group);

  // Runs until each capsule finishes or its next access lies beyond the first `stage_count` stages.
  void Resume(CapsuleGroup& group, uint32_t stage_count) {
    Run(/*is_ingress=*/false, group, stage_count * kBlocksPerStage);
  }

  // Returns the first of `count` new nonces.
  uint64_t ReserveNonces(uint32_t count) { return std::exchange(next_nonce_, next_nonce_ + count); }

 private:
  // `block_limit` is the first block of the first stage that is not open.
  using RunFunction = void (*)(bool is_ingress, CapsuleGroup& group, Memory& memory,
                               uint32_t block_limit);

  void Run(bool is_ingress, CapsuleGroup& group, uint32_t block_limit) {
    (group.size <= kNarrowLaneCount ? run_narrow_ : run_wide_)(is_ingress, group, memory_,
                                                               block_limit);
  }

  Memory& memory_;
  uint64_t next_nonce_;
  const RunFunction run_narrow_;
  const RunFunction run_wide_;
};

}  // namespace capsule::pipeline
