#include "pipeline/row_prefetch.h"

#include <algorithm>
#include <bit>

namespace capsule::pipeline {
namespace {

// Prefetches the words of one array. `rows` need not be in range.
template <typename Rows>
void PrefetchWords(const Memory& memory, const CapsuleGroup& group, LaneMask lanes, size_t array,
                   const Rows& rows) {
  ForEachLane(lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    if (rows[lane] >= bounds.arrays[array].row_count) [[unlikely]] {
      return;
    }
    Prefetch(&memory.GetWord(bounds.GetRowBlocks(rows[lane])[array], rows[lane] % kBlockWords));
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
  const size_t last_array = std::bit_width(prefetch.arrays >> 1);
  ForEachLane(lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    const uint32_t row = GetLinearHashRow(hashes[lane], bounds.arrays[array].row_count);
    destination[lane] = prefetch.rows[lane] = row;
    bounds.PrefetchRowBlocks(row, last_array);
  });
}

void PrefetchRows(const Memory& memory, const CapsuleGroup& group) {
  uint32_t prefetched_arrays = 0;
  for (const RowPrefetch& prefetch : std::span(group.prefetches).first(group.prefetch_count)) {
    const uint32_t arrays = prefetch.arrays;
    prefetched_arrays |= arrays;
    if ((arrays & (arrays - 1)) != 0) {
      ForEachLane(prefetch.lanes, [&](size_t lane) {
        const PublishedBounds& bounds = *group.bounds[lane];
        PrefetchRow(memory, bounds, prefetch.rows[lane],
                    arrays & bounds.arrays[prefetch.array].table_arrays);
      });
    } else if (arrays != 0) {
      PrefetchWords(memory, group, prefetch.lanes, FindLowestBit(arrays), prefetch.rows);
    }
  }
  for (const PendingAccess& access : group.pending.GetSpan()) {
    if ((prefetched_arrays >> access.first_array & 1) != 0) continue;
    PrefetchWords(memory, group, access.lanes, access.first_array, group.pending_rows);
  }
}

}  // namespace capsule::pipeline
