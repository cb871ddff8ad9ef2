// Jobs that publish, remove and observe allocations.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "memory/sliced_job.h"

namespace capsule::memory {

// Writes nothing if all words are zero, so that an untouched page does not become resident.
void ZeroWords(pipeline::BlockWords words);

// For the control thread. No capsule and no job may be able to reach `blocks`.
void ZeroBlocks(
    pipeline::Memory& memory, std::vector<uint32_t> blocks,
    absl::FunctionRef<void()> after_block = [] {});

// When it finishes, no capsule holds earlier bounds.
class PublishJob final : public SlicedJob {
 public:
  explicit PublishJob(pipeline::Bounds bounds) : bounds_(std::move(bounds)) {}

  const pipeline::Bounds& bounds() const { return bounds_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  pipeline::Bounds bounds_;
};

// Revokes an allocation's bounds. When it finishes, no capsule can reach their blocks.
class RemoveJob final : public SlicedJob {
 public:
  // `redirect`, if present, takes the place of the bounds and must name no blocks.
  RemoveJob(AllocationId allocation_id, std::optional<pipeline::Bounds> redirect)
      : allocation_id_(allocation_id), redirect_(std::move(redirect)) {}

  // The allocation's final count on this switch.
  uint64_t executed_count() const { return executed_count_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  AllocationId allocation_id_;
  std::optional<pipeline::Bounds> redirect_;
  uint64_t executed_count_ = 0;
};

// Copies the switch's counters, and the bounds and counters of those of `allocation_ids` that have
// blocks. With no IDs it only shows that the packet thread makes progress.
class InspectionJob final : public SlicedJob {
 public:
  struct Entry {
    pipeline::Bounds bounds;
    CapsuleCounts counters;
    // The tenant's first entry has all of its time.
    Duration tenant_used_time{0};
  };

  explicit InspectionJob(std::vector<AllocationId> allocation_ids = {},
                         bool takes_used_times = false);

  void TakeUsedTimes(UsedTimeSource take_used_time) override;

  const CapsuleCounts& switch_counters() const { return switch_counters_; }
  const std::vector<Entry>& entries() const { return entries_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  std::vector<AllocationId> allocation_ids_;
  const bool takes_used_times_;
  size_t next_index_ = 0;
  CapsuleCounts switch_counters_;
  std::vector<Entry> entries_;
};

}  // namespace capsule::memory
