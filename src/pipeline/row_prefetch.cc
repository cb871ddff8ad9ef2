#include "pipeline/row_prefetch.h"

#include <algorithm>
#include <bit>

namespace capsule::pipeline {

void ExecuteRowAtIngress(CapsuleGroup& group, isa::Instruction instruction, uint32_t index,
                         LaneMask lanes) {
  LaneWords& destination = group.frame[instruction.destination];
  const LaneWords& hashes = group.frame[instruction.sources[0]];
  const size_t array = instruction.array;
  // Only lanes on different paths can exceed the capacity, and then the last record is replaced.
  group.prefetch_count = std::min<uint32_t>(group.prefetch_count + 1, group.prefetches.size());
  RowPrefetch& prefetch = group.prefetches[group.prefetch_count - 1];
  prefetch.lanes = lanes;
  prefetch.array = array;
  prefetch.arrays = group.summary.GetIndexedArrays(index);
  const size_t last_array = std::bit_width(prefetch.arrays >> 1);
  ForEachLane(lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    const uint32_t row = GetLinearHashRow(hashes[lane], bounds.arrays[array].row_count);
    destination[lane] = prefetch.rows[lane] = row;
    const BlockNumber* row_blocks = bounds.GetRowBlocks(row);
    __builtin_prefetch(reinterpret_cast<const std::byte*>(row_blocks) - sizeof(RowShape));
    __builtin_prefetch(row_blocks + last_array);
  });
}

template <typename Rows>
void RowPrefetcher::AddWords(const CapsuleGroup& group, LaneMask lanes, size_t array,
                             const Rows& rows) {
  const Word** next = &addresses_[count_];
  ForEachLane(lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    if (rows[lane] >= bounds.arrays[array].row_count) [[unlikely]] {
      return;
    }
    *next++ = &memory_.GetWord(bounds.GetRowBlocks(rows[lane])[array], rows[lane] % kBlockWords);
  });
  count_ = next - addresses_.data();
}

void RowPrefetcher::AddWideRows(const CapsuleGroup& group, const RowPrefetch& prefetch) {
  // The program may access only a part of a run of adjacent words, whose ends then count too.
  const uint32_t end_arrays = ~(prefetch.arrays << 1 & prefetch.arrays >> 1);
  const Word** next = &addresses_[count_];
  ForEachLane(prefetch.lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    const uint32_t row = prefetch.rows[lane];
    const BlockNumber* row_blocks = bounds.GetRowBlocks(row);
    uint32_t arrays = prefetch.arrays & bounds.arrays[prefetch.array].table_arrays &
                      (GetRowShape(row_blocks).prefetch_arrays | end_arrays);
    for (; arrays != 0; arrays &= arrays - 1) {
      *next++ = &memory_.GetWord(row_blocks[std::countr_zero(arrays)], row % kBlockWords);
    }
  });
  count_ = next - addresses_.data();
}

void RowPrefetcher::AddRows(const CapsuleGroup& group) {
  uint32_t added_arrays = 0;
  for (const RowPrefetch& prefetch : std::span(group.prefetches).first(group.prefetch_count)) {
    if (count_ > kFlushCount) Flush();
    added_arrays |= prefetch.arrays;
    if ((prefetch.arrays & (prefetch.arrays - 1)) != 0) {
      AddWideRows(group, prefetch);
    } else if (prefetch.arrays != 0) {
      AddWords(group, prefetch.lanes, std::countr_zero(prefetch.arrays), prefetch.rows);
    }
  }
  // Each lane is in one pending access.
  if (count_ > kFlushCount) Flush();
  for (const PendingAccess& access : group.pending.GetSpan()) {
    if ((added_arrays >> access.first_array & 1) != 0) continue;
    AddWords(group, access.lanes, access.first_array, group.pending_rows);
  }
}

void RowPrefetcher::Flush() {
#pragma GCC unroll 4
  for (const Word* address : std::span(addresses_).first(count_)) __builtin_prefetch(address);
  count_ = 0;
}

}  // namespace capsule::pipeline
