#include "memory/linear_hashing.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "capsule/program.h"
#include "memory/simple_jobs.h"

namespace capsule::memory {
namespace {

// One bit of a mask for each row of a run.
constexpr uint32_t kMaxRunRows = 64;
static_assert(kBlockWords % kMaxRunRows == 0);

}  // namespace

EvictionList::EvictionList(size_t max_row_count) {
  // Resizing first makes the pages resident, so that the packet thread takes no page fault.
  key_hashes_.resize(std::min(max_row_count, kMaxKeyHashes));
  key_hashes_.clear();
}

void EvictionList::Add(Word key_hash) {
  ++row_count_;
  if (key_hashes_.size() < key_hashes_.capacity()) key_hashes_.push_back(key_hash);
}

proto::Evictions EvictionList::ToProto() const {
  proto::Evictions evictions;
  evictions.set_row_count(row_count_);
  evictions.mutable_key_hashes()->Add(key_hashes_.begin(), key_hashes_.end());
  return evictions;
}

HashedTable::HashedTable(pipeline::Memory& memory, const pipeline::BlockTable& blocks,
                         uint32_t table, proto::ResizePolicy policy)
    : memory_(memory),
      blocks_(blocks),
      first_array_(blocks.GetFirstArray(table)),
      end_array_(blocks.GetEndArray(table)),
      is_keyed_(policy == proto::RESIZE_POLICY_KEYED) {}

uint32_t HashedTable::SplitRows(uint32_t row_count, uint32_t target_row_count,
                                SliceBudget& budget) {
  while (row_count < target_row_count && !budget.IsSpent()) {
    const uint32_t end_row = std::min({target_row_count, 2 * std::bit_floor(row_count),
                                       (row_count / kMaxRunRows + 1) * kMaxRunRows});
    const RowRun run{row_count, end_row - row_count};
    is_keyed_ ? SplitKeyedRun(run) : SplitSketchRun(run);
    budget.Spend(GetCost(run));
    row_count = end_row;
  }
  return row_count;
}

uint32_t HashedTable::MergeRows(uint32_t row_count, uint32_t target_row_count, SliceBudget& budget,
                                EvictionList& evictions) {
  while (row_count > target_row_count && !budget.IsSpent()) {
    const uint32_t last_row = row_count - 1;
    const uint32_t first_row = std::max(
        {target_row_count, std::bit_floor(last_row), last_row / kMaxRunRows * kMaxRunRows});
    const RowRun run{first_row, row_count - first_row};
    is_keyed_ ? MergeKeyedRun(run, evictions) : MergeSketchRun(run);
    for (uint32_t array = first_array_; array < end_array_; ++array) {
      ZeroWords(GetChildren(array, run));
    }
    budget.Spend(GetCost(run));
    row_count = first_row;
  }
  return row_count;
}

pipeline::BlockWords HashedTable::GetChildren(uint32_t array, RowRun run) const {
  return GetWordsFromRow(memory_, blocks_, array, run.first_row).first(run.row_count);
}

pipeline::BlockWords HashedTable::GetParents(uint32_t array, RowRun run) const {
  return GetChildren(array, {run.first_row - std::bit_floor(run.first_row), run.row_count});
}

int64_t HashedTable::GetCost(RowRun run) const {
  return int64_t{2} * run.row_count * (end_array_ - first_array_);
}

void HashedTable::SplitSketchRun(RowRun run) {
  for (uint32_t array = first_array_; array < end_array_; ++array) {
    std::ranges::copy(GetParents(array, run), GetChildren(array, run).begin());
  }
}

void HashedTable::MergeSketchRun(RowRun run) {
  for (uint32_t array = first_array_; array < end_array_; ++array) {
    const pipeline::BlockWords parents = GetParents(array, run);
    std::ranges::transform(parents, GetChildren(array, run), parents.begin(), std::ranges::max);
  }
}

void HashedTable::SplitKeyedRun(RowRun run) {
  const pipeline::BlockWords key_hashes = GetParents(first_array_, run);
  uint64_t moving_rows = 0;
  for (uint32_t index = 0; index < run.row_count; ++index) {
    const uint32_t child_row = run.first_row + index;
    moving_rows |= uint64_t{GetLinearHashRow(key_hashes[index], child_row + 1) == child_row}
                   << index;
  }
  for (uint32_t array = first_array_; array < end_array_; ++array) {
    const pipeline::BlockWords parents = GetParents(array, run);
    const pipeline::BlockWords children = GetChildren(array, run);
    for (uint64_t mask = moving_rows; mask != 0; mask &= mask - 1) {
      const int index = std::countr_zero(mask);
      children[index] = std::exchange(parents[index], 0);
    }
  }
}

void HashedTable::MergeKeyedRun(RowRun run, EvictionList& evictions) {
  const pipeline::BlockWords parent_hashes = GetParents(first_array_, run);
  const pipeline::BlockWords child_hashes = GetChildren(first_array_, run);
  const bool has_priorities = first_array_ + 1 < end_array_;
  uint64_t moving_rows = 0;
  for (uint32_t index = 0; index < run.row_count; ++index) {
    if (child_hashes[index] == 0) continue;
    bool child_stays = true;
    if (parent_hashes[index] != 0) {
      child_stays = has_priorities && GetChildren(first_array_ + 1, run)[index] >
                                          GetParents(first_array_ + 1, run)[index];
      evictions.Add(child_stays ? parent_hashes[index] : child_hashes[index]);
    }
    moving_rows |= uint64_t{child_stays} << index;
  }
  for (uint32_t array = first_array_; array < end_array_; ++array) {
    const pipeline::BlockWords parents = GetParents(array, run);
    const pipeline::BlockWords children = GetChildren(array, run);
    for (uint64_t mask = moving_rows; mask != 0; mask &= mask - 1) {
      const int index = std::countr_zero(mask);
      parents[index] = children[index];
    }
  }
}

}  // namespace capsule::memory
