// Changes the row counts and blocks of an allocation while it serves.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "capsule/types.pb.h"
#include "memory/layout.h"
#include "memory/linear_hashing.h"
#include "memory/relocation.h"
#include "memory/simple_jobs.h"

namespace capsule::memory {

// In order: merges the rows that shrinks drop, relocates blocks, publishes the new version, and
// splits rows for growth. Each slice publishes consistent bounds, and no table ever has more rows
// than the published version gives it. Tables advance together, so two hashed tables with equal row
// counts before and after have equal counts in every slice.
class ResizeJob final : public SlicedJob {
 public:
  // `bounds` are the published bounds, and `before` has their blocks. Requires
  // ValidateResize(before, after), and that the blocks which only `after` names are zero.
  ResizeJob(pipeline::Bounds bounds, const proto::Layout& before, const proto::Layout& after,
            uint32_t new_version);

  // Valid once the job has finished.
  const pipeline::Bounds& bounds() const { return bounds_; }
  proto::Evictions GetEvictions() const { return evictions_.ToProto(); }
  // Zeroes the words that the allocation has given up. No capsule can reach them, so the control
  // thread calls it.
  void ZeroReleasedWords(
      pipeline::Memory& memory, absl::FunctionRef<void()> after_block = [] {}) const;

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  // Each returns true when its phase is complete, and does nothing from then on.
  bool ShrinkTables(pipeline::Memory& memory, SliceBudget& budget);
  bool RelocateBlocks(pipeline::Memory& memory, SliceBudget& budget);
  bool GrowTables(pipeline::Memory& memory, SliceBudget& budget);

  pipeline::Bounds bounds_;
  const uint32_t new_version_;
  const RowCounts old_row_counts_;
  const RowCounts new_row_counts_;
  const std::shared_ptr<const pipeline::BlockTable> new_blocks_;
  // Keeps the packet thread from dropping the last reference.
  const std::shared_ptr<const pipeline::BlockTable> old_blocks_;
  std::vector<proto::ResizePolicy> policies_;
  const std::vector<RelocationStep> relocation_steps_;
  size_t next_step_index_ = 0;
  std::vector<uint32_t> released_blocks_;
  EvictionList evictions_;
};

}  // namespace capsule::memory
