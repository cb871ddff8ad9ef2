#include "pipeline/bounds.h"

#include <algorithm>

#include "base/check.h"

namespace capsule::pipeline {

BlockTable::BlockTable(std::span<const uint32_t> array_counts,
                       std::span<const std::vector<BlockNumber>> block_maps)
    : array_count_(block_maps.size()), table_count_(array_counts.size()) {
  CAPSULE_CHECK(table_count_ >= 1 && table_count_ <= array_count_ && array_count_ <= kMaxArrays,
                "{} tables and {} arrays", table_count_, array_count_);
  for (uint32_t table = 0; table < table_count_; ++table) {
    const uint32_t first = first_arrays_[table];
    CAPSULE_CHECK(array_counts[table] >= 1 && array_counts[table] <= array_count_ - first,
                  "table {} has {} arrays from array {}", table, array_counts[table], first);
    first_arrays_[table + 1] = first + array_counts[table];
    std::fill_n(&table_of_array_[first], array_counts[table], table);
    row_capacities_[table] = block_maps[first].size() * kBlockWords;
  }
  CAPSULE_CHECK(first_arrays_[table_count_] == array_count_, "tables have {} of {} arrays",
                first_arrays_[table_count_], array_count_);

  const uint32_t max_block_count = std::ranges::max(row_capacities_) / kBlockWords;
  blocks_.resize(max_block_count * GetRowStride());
  uint32_t first_free_stage = 0;
  for (uint32_t array = 0; array < array_count_; ++array) {
    const std::vector<BlockNumber>& map = block_maps[array];
    CAPSULE_CHECK(!map.empty() && map.size() * kBlockWords == GetRowCapacity(GetTable(array)),
                  "array {} has {} blocks", array, map.size());
    const auto [lowest, highest] = std::ranges::minmax(map);
    CAPSULE_CHECK(lowest / kBlocksPerStage >= first_free_stage && highest < kBlocksPerSwitch,
                  "array {} has blocks {} to {}, and must start in stage {} or later", array,
                  lowest, highest, first_free_stage);
    first_free_stage = highest / kBlocksPerStage + 1;
    for (size_t index = 0; index < map.size(); ++index) {
      blocks_[GetRowOffset(index) + array] = map[index];
    }
  }
  for (uint32_t index = 0; index < max_block_count; ++index) {
    std::ranges::copy(
        std::bit_cast<std::array<BlockNumber, kShapeSize>>(ComputeRowShape(index * kBlockWords)),
        &blocks_[GetRowOffset(index) - kShapeSize]);
  }
}

RowShape BlockTable::ComputeRowShape(uint32_t row) const {
  const BlockNumber* blocks = GetRowBlocks(row);
  RowShape shape;
  for (uint32_t array = 1; array < array_count_; ++array) {
    if (GetTable(array) != GetTable(array - 1)) continue;
    const uint32_t distance = blocks[array] - blocks[array - 1];
    if (distance % kBlocksPerStage == 0) shape.aligned_arrays |= 1U << array;
    if (distance == kBlocksPerStage) shape.adjacent_arrays |= 1U << array;
  }
  return shape;
}

}  // namespace capsule::pipeline
