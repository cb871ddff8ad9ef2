#include "memory/resize_job.h"

#include <algorithm>
#include <ranges>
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
      old_row_counts_(bounds_.row_counts),
      new_row_counts_(GetRowCounts(after)),
      new_blocks_(MakeBlockTable(after, GetBlockMaps(after))),
      old_blocks_(bounds_.blocks),
      relocation_steps_(PlanRelocation(before, after)),
      released_blocks_(ListBlocks(before, after)),
      evictions_(CountDroppedKeyedRows(bounds_.row_counts, after)) {
  for (const proto::Table& table : after.tables()) policies_.push_back(table.policy());
}

void ResizeJob::ZeroReleasedWords(pipeline::Memory& memory,
                                  absl::FunctionRef<void()> after_block) const {
  ZeroBlocks(memory, released_blocks_, after_block);
  for (uint32_t array = 0; array < new_blocks_->array_count(); ++array) {
    const uint32_t table = new_blocks_->GetTable(array);
    const uint32_t end_row = new_row_counts_[table];
    if (end_row < old_row_counts_[table] && end_row % kBlockWords != 0) {
      ZeroWords(GetWordsFromRow(memory, *new_blocks_, array, end_row));
    }
  }
}

bool ResizeJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) {
  pipeline::Memory& memory = pipeline.memory();
  const bool is_finished =
      ShrinkTables(memory, budget) && RelocateBlocks(memory, budget) && GrowTables(memory, budget);
  pipeline.Publish(bounds_);
  return is_finished;
}

bool ResizeJob::ShrinkTables(pipeline::Memory& memory, SliceBudget& budget) {
  const auto must_shrink = [this](uint32_t table) {
    return policies_[table] != proto::RESIZE_POLICY_DIRECT &&
           bounds_.row_counts[table] > new_row_counts_[table];
  };
  const auto tables = std::views::iota(size_t{0}, policies_.size());
  while (std::ranges::any_of(tables, must_shrink)) {
    if (budget.IsSpent()) return false;
    for (const uint32_t table : tables) {
      if (!must_shrink(table)) continue;
      uint32_t& row_count = bounds_.row_counts[table];
      row_count = HashedTable(memory, *bounds_.blocks, table, policies_[table])
                      .MergeRows(row_count, new_row_counts_[table], budget, evictions_);
    }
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
  do {
    for (uint32_t table = 0; table < policies_.size(); ++table) {
      uint32_t& row_count = bounds_.row_counts[table];
      if (row_count == new_row_counts_[table]) continue;
      row_count = policies_[table] == proto::RESIZE_POLICY_DIRECT
                      ? new_row_counts_[table]
                      : HashedTable(memory, *new_blocks_, table, policies_[table])
                            .SplitRows(row_count, new_row_counts_[table], budget);
    }
  } while (bounds_.row_counts != new_row_counts_ && !budget.IsSpent());
  return bounds_.row_counts == new_row_counts_;
}

}  // namespace capsule::memory
