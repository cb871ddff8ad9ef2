#include "pipeline/row_prefetch.h"

#include <algorithm>
#include <bit>

namespace capsule::pipeline {
namespace {

void Prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC otherwise deletes the calls to a function that does nothing but prefetch.
  asm volatile("");
}

// Prefetches the word of one array. `rows` need not be in range.
template <typename Rows>
void PrefetchWords(const CapsuleGroup& group, const Memory& memory, LaneMask lanes, size_t array,
                   const Rows& rows) {
  ForEachLane(lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    if (rows[lane] >= bounds.arrays[array].row_count) [[unlikely]] {
      return;
    }
    Prefetch(&memory.GetWord(bounds.GetRowBlocks(rows[lane])[array], rows[lane] % kBlockWords));
  });
}

void PrefetchWideRows(const CapsuleGroup& group, const Memory& memory,
                      const RowPrefetch& prefetch) {
  // The program may access only a part of a run of adjacent words, whose ends then count too.
  const uint32_t end_arrays = ~(prefetch.arrays << 1 & prefetch.arrays >> 1);
  ForEachLane(prefetch.lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    const uint32_t row = prefetch.rows[lane];
    const BlockNumber* row_blocks = bounds.GetRowBlocks(row);
    uint32_t arrays = prefetch.arrays & bounds.arrays[prefetch.array].table_arrays &
                      (GetRowShape(row_blocks).prefetch_arrays | end_arrays);
    for (; arrays != 0; arrays &= arrays - 1) {
      Prefetch(&memory.GetWord(row_blocks[std::countr_zero(arrays)], row % kBlockWords));
    }
  });
}

}  // namespace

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
  ForEachLane(lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    const uint32_t row = GetLinearHashRow(hashes[lane], bounds.arrays[array].row_count);
    destination[lane] = prefetch.rows[lane] = row;
    Prefetch(bounds.GetRowBlocks(row) + array);
  });
}

void PrefetchRows(const CapsuleGroup& group, const Memory& memory) {
  uint32_t prefetched_arrays = 0;
  for (const RowPrefetch& prefetch : std::span(group.prefetches).first(group.prefetch_count)) {
    prefetched_arrays |= prefetch.arrays;
    if ((prefetch.arrays & (prefetch.arrays - 1)) != 0) {
      PrefetchWideRows(group, memory, prefetch);
    } else if (prefetch.arrays != 0) {
      PrefetchWords(group, memory, prefetch.lanes, std::countr_zero(prefetch.arrays),
                    prefetch.rows);
    }
  }
  for (const PendingAccess& access : group.pending.GetSpan()) {
    if ((prefetched_arrays >> access.first_array & 1) != 0) continue;
    PrefetchWords(group, memory, access.lanes, access.first_array, group.pending_rows);
  }
}

}  // namespace capsule::pipeline
