#include "memory/resize_job.h"

#include <algorithm>
#include <utility>

namespace capsule::memory {
namespace {

size_t CountDroppedKeyedRows(const RowCounts& row_counts, const proto::Layout& after) {
  size_t dropped_count = 0;
  for (int table = 0; table < after.tables_size(); ++table) {
    if (after.tables(table).policy() == proto::RESIZE_POLICY_KEYED) {
      dropped_count +=
          row_counts[table] - std::min(row_counts[table], after.tables(table).row_count());
    }
  }
  return dropped_count;
}

}  // namespace

ResizeJob::ResizeJob(pipeline::Bounds bounds, const proto::Layout& before,
                     const proto::Layout& after, uint32_t new_version)
    : bounds_(std::move(bounds)),
      new_version_(new_version),
      new_row_counts_(GetRowCounts(after)),
      new_blocks_(MakeBlockTable(after, GetBlockMaps(after))),
      old_blocks_(bounds_.blocks),
      relocation_steps_(PlanRelocation(before, after)),
      evictions_(CountDroppedKeyedRows(bounds_.row_counts, after)) {
  for (const proto::Table& table : after.tables()) policies_.push_back(table.policy());
  std::vector<uint32_t> released_blocks;
  for (uint32_t array = 0; array < new_blocks_->array_count(); ++array) {
    const uint32_t table = new_blocks_->GetTable(array);
    // The rows that the other tables drop are zeroed as they merge.
    const bool is_direct = policies_[table] == proto::RESIZE_POLICY_DIRECT;
    const auto& old_map = before.arrays(array).blocks();
    const auto& new_map = after.arrays(array).blocks();
    for (int index = 0; index < old_map.size(); ++index) {
      if (index < new_map.size() ? old_map[index] != new_map[index] : is_direct) {
        released_blocks.push_back(old_map[index]);
      }
    }
    const uint32_t end_row = new_row_counts_[table];
    if (is_direct && end_row < bounds_.row_counts[table] && end_row % kBlockWords != 0) {
      zero_list_.Add(new_map[end_row / kBlockWords], end_row % kBlockWords);
    }
  }
  zero_list_.AddBlocks(released_blocks);
}

bool ResizeJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) {
  pipeline::Memory& memory = pipeline.memory();
  const bool is_finished = ShrinkTables(memory, budget) && RelocateBlocks(memory, budget) &&
                           GrowTables(memory, budget) && zero_list_.ZeroRanges(memory, budget);
  pipeline.Publish(bounds_);
  return is_finished;
}

bool ResizeJob::ShrinkTables(pipeline::Memory& memory, SliceBudget& budget) {
  for (uint32_t table = 0; table < policies_.size(); ++table) {
    if (policies_[table] == proto::RESIZE_POLICY_DIRECT) continue;
    uint32_t& row_count = bounds_.row_counts[table];
    row_count = HashedTable(memory, *bounds_.blocks, table, policies_[table])
                    .MergeRows(row_count, new_row_counts_[table], budget, evictions_);
    if (row_count > new_row_counts_[table]) return false;
  }
  // Direct tables shrink last: in the slice that publishes the new version, unless blocks move.
  std::ranges::transform(bounds_.row_counts, new_row_counts_, bounds_.row_counts.begin(),
                         std::ranges::min);
  return true;
}

bool ResizeJob::RelocateBlocks(pipeline::Memory& memory, SliceBudget& budget) {
  for (; next_step_index_ < relocation_steps_.size() && !budget.IsSpent(); ++next_step_index_) {
    const RelocationStep& step = relocation_steps_[next_step_index_];
    for (const BlockCopy& copy : step.copies) {
      std::ranges::copy(memory.GetBlock(copy.source), memory.GetBlock(copy.destination).begin());
      budget.Spend(2 * kBlockWords);
    }
    bounds_.blocks = step.blocks;
  }
  return next_step_index_ == relocation_steps_.size();
}

bool ResizeJob::GrowTables(pipeline::Memory& memory, SliceBudget& budget) {
  bounds_.version = new_version_;
  bounds_.blocks = new_blocks_;
  for (uint32_t table = 0; table < policies_.size(); ++table) {
    uint32_t& row_count = bounds_.row_counts[table];
    row_count = policies_[table] == proto::RESIZE_POLICY_DIRECT
                    ? new_row_counts_[table]
                    : HashedTable(memory, *new_blocks_, table, policies_[table])
                          .SplitRows(row_count, new_row_counts_[table], budget);
  }
  return bounds_.row_counts == new_row_counts_;
}

}  // namespace capsule::memory
