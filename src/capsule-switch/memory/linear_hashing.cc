#include "memory/linear_hashing.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "capsule/program.h"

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
      policy_(policy) {}

uint32_t HashedTable::SplitRows(uint32_t row_count, uint32_t target_row_count,
                                SliceBudget& budget) {
  const uint32_t end_row = std::min({target_row_count, 2 * std::bit_floor(row_count),
                                     (row_count / kMaxRunRows + 1) * kMaxRunRows});
  const RowRun run{row_count, end_row - row_count};
  SplitRun(run);
  budget.Spend(GetCost(run));
  return end_row;
}

uint32_t HashedTable::MergeRows(uint32_t row_count, uint32_t target_row_count, SliceBudget& budget,
                                EvictionList& evictions) {
  const uint32_t last_row = row_count - 1;
  const uint32_t first_row =
      std::max({target_row_count, std::bit_floor(last_row), last_row / kMaxRunRows * kMaxRunRows});
  const RowRun run{first_row, row_count - first_row};
  MergeRun(run, evictions);
  budget.Spend(GetCost(run));
  return first_row;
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

void HashedTable::SplitRun(RowRun run) {
  if (policy_ == proto::RESIZE_POLICY_KEYED) return SplitKeyedRun(run);
  // The bases of a sum table also become copies of the counters.
  const uint32_t source_count =
      (end_array_ - first_array_) / (policy_ == proto::RESIZE_POLICY_SUM ? 2 : 1);
  for (uint32_t offset = 0; first_array_ + offset < end_array_; ++offset) {
    const uint32_t source = offset < source_count ? offset : offset - source_count;
    std::ranges::copy(GetParents(first_array_ + source, run),
                      GetChildren(first_array_ + offset, run).begin());
  }
}

void HashedTable::MergeRun(RowRun run, EvictionList& evictions) {
  if (policy_ == proto::RESIZE_POLICY_KEYED) return MergeKeyedRun(run, evictions);
  if (policy_ == proto::RESIZE_POLICY_SUM) return MergeSumRun(run);
  for (uint32_t array = first_array_; array < end_array_; ++array) {
    const pipeline::BlockWords parents = GetParents(array, run);
    if (policy_ == proto::RESIZE_POLICY_OR) {
      std::ranges::transform(parents, GetChildren(array, run), parents.begin(), std::bit_or());
    } else {
      std::ranges::transform(parents, GetChildren(array, run), parents.begin(), std::ranges::max);
    }
  }
}

void HashedTable::MergeSumRun(RowRun run) {
  const uint32_t counter_count = (end_array_ - first_array_) / 2;
  for (uint32_t array = first_array_; array < first_array_ + counter_count; ++array) {
    const pipeline::BlockWords parents = GetParents(array, run);
    const pipeline::BlockWords children = GetChildren(array, run);
    const pipeline::BlockWords bases = GetChildren(array + counter_count, run);
    for (uint32_t index = 0; index < run.row_count; ++index) {
      // Saturates, as the instructions that add and subtract do.
      const __int128 sum = __int128{parents[index]} + children[index] - bases[index];
      parents[index] = std::clamp<__int128>(sum, 0, UINT64_MAX);
    }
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
