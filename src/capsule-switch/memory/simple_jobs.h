// Jobs that publish, remove and observe allocations.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "memory/sliced_job.h"

namespace capsule::memory {

// Writes nothing if all words are zero, so that an untouched page does not become resident.
void ZeroWords(pipeline::BlockWords words);

// Blocks, and tails of blocks, to zero over several slices.
class ZeroList {
 public:
  void Add(uint32_t block, uint32_t first_offset = 0) { ranges_.push_back({block, first_offset}); }

  // Adds whole blocks, ordered so that those that share cache lines are zeroed together.
  void AddBlocks(std::span<const uint32_t> blocks);

  // Returns true when every range is zero.
  bool ZeroRanges(pipeline::Memory& memory, SliceBudget& budget);

 private:
  struct Range {
    uint32_t block;
    uint32_t first_offset;
  };

  std::vector<Range> ranges_;
};

// When it finishes, no capsule holds earlier bounds.
class PublishJob final : public SlicedJob {
 public:
  explicit PublishJob(pipeline::Bounds bounds) : bounds_(std::move(bounds)) {}

  const pipeline::Bounds& bounds() const { return bounds_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  pipeline::Bounds bounds_;
};

// Zeroes `blocks`, which no capsule may be using.
class ZeroJob final : public SlicedJob {
 public:
  explicit ZeroJob(std::span<const uint32_t> blocks) { zero_list_.AddBlocks(blocks); }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override {
    return zero_list_.ZeroRanges(pipeline.memory(), budget);
  }

  ZeroList zero_list_;
};

// Revokes an allocation's bounds, then zeroes `blocks`.
class RemoveJob final : public SlicedJob {
 public:
  // `redirect`, if present, takes the place of the bounds and must name no blocks.
  RemoveJob(AllocationId allocation_id, std::span<const uint32_t> blocks,
            std::optional<pipeline::Bounds> redirect);

  bool HasLowPriority() const override { return true; }
  // The allocation's final count on this switch.
  uint64_t executed_count() const { return executed_count_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  AllocationId allocation_id_;
  std::optional<pipeline::Bounds> redirect_;
  bool revoked_ = false;
  uint64_t executed_count_ = 0;
  ZeroList zero_list_;
};

// Copies the switch's counters, and the bounds and counters of those of `allocation_ids` that have
// blocks. With no IDs it only shows that the packet thread makes progress.
class InspectionJob final : public SlicedJob {
 public:
  struct Entry {
    pipeline::Bounds bounds;
    CapsuleCounts counters;
  };

  explicit InspectionJob(std::vector<AllocationId> allocation_ids = {});

  const CapsuleCounts& switch_counters() const { return switch_counters_; }
  const std::vector<Entry>& entries() const { return entries_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;

  std::vector<AllocationId> allocation_ids_;
  size_t next_index_ = 0;
  CapsuleCounts switch_counters_;
  std::vector<Entry> entries_;
};

}  // namespace capsule::memory
