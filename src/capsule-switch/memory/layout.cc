#include "memory/layout.h"

#include <algorithm>
#include <bitset>

#include "base/status.h"
#include "capsule/limits.h"
#include "placement/block_layout.h"

namespace capsule::memory {
namespace {

using BlockSet = std::bitset<kBlocksPerSwitch>;

BlockSet MakeBlockSet(const proto::Layout& layout) {
  BlockSet blocks;
  for (const proto::BlockMap& array : layout.arrays()) {
    for (const uint32_t block : array.blocks()) blocks[block] = true;
  }
  return blocks;
}

// Ignores names and row counts.
bool HaveSameTables(const proto::Layout& left, const proto::Layout& right) {
  return std::ranges::equal(left.tables(), right.tables(),
                            [](const proto::Table& left_table, const proto::Table& right_table) {
                              return left_table.policy() == right_table.policy() &&
                                     left_table.array_count() == right_table.array_count();
                            });
}

absl::Status ValidateTables(const proto::Layout& layout) {
  int array_index = 0;
  for (const proto::Table& table : layout.tables()) {
    if (table.row_count() == 0 || table.array_count() == 0 ||
        !proto::ResizePolicy_IsValid(table.policy())) {
      return MakeInvalidArgument("a table has row_count {}, array_count {} and policy {}",
                                 table.row_count(), table.array_count(), int{table.policy()});
    }
    if (table.array_count() > static_cast<uint32_t>(layout.arrays_size() - array_index)) {
      return MakeInvalidArgument("the tables have more than {} arrays", layout.arrays_size());
    }
    for (uint32_t column = 0; column < table.array_count(); ++column, ++array_index) {
      const uint32_t block_count = layout.arrays(array_index).blocks_size();
      if (block_count != placement::CountBlocks(table.row_count())) {
        return MakeInvalidArgument("array {} has {} blocks for row_count {}", array_index,
                                   block_count, table.row_count());
      }
    }
  }
  if (array_index == 0 || array_index != layout.arrays_size()) {
    return MakeInvalidArgument("the tables have {} arrays and the layout has {} block maps",
                               array_index, layout.arrays_size());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateLayout(const proto::Layout& layout) {
  CAPSULE_RETURN_IF_ERROR(ValidateTables(layout));
  BlockSet named_blocks;
  uint32_t first_allowed_stage = 0;
  for (int array_index = 0; array_index < layout.arrays_size(); ++array_index) {
    uint32_t last_stage = 0;
    for (const uint32_t block : layout.arrays(array_index).blocks()) {
      if (block >= kBlocksPerSwitch || named_blocks[block]) {
        return MakeInvalidArgument("block {} of array {} does not exist or is named twice", block,
                                   array_index);
      }
      named_blocks[block] = true;
      const uint32_t stage = placement::GetStage(block);
      if (stage < first_allowed_stage) {
        return MakeInvalidArgument(
            "array {} has a block in stage {}, but array {} ends in stage {}", array_index, stage,
            array_index - 1, first_allowed_stage - 1);
      }
      last_stage = std::max(last_stage, stage);
    }
    first_allowed_stage = last_stage + 1;
  }
  return absl::OkStatus();
}

absl::Status ValidateResize(const proto::Layout& before, const proto::Layout& after) {
  if (!HaveSameTables(before, after)) {
    return MakeInvalidArgument("a resize must keep the tables, their policies and array counts");
  }
  const BlockSet old_blocks = MakeBlockSet(before);
  for (int array_index = 0; array_index < after.arrays_size(); ++array_index) {
    const proto::BlockMap& old_map = before.arrays(array_index);
    const proto::BlockMap& new_map = after.arrays(array_index);
    for (int index = 0; index < new_map.blocks_size(); ++index) {
      const uint32_t block = new_map.blocks(index);
      const bool unchanged = index < old_map.blocks_size() && old_map.blocks(index) == block;
      if (!unchanged && old_blocks[block]) {
        return MakeInvalidArgument("entry {} of array {} names block {}, which holds other rows",
                                   index, array_index, block);
      }
    }
  }
  return absl::OkStatus();
}

std::vector<uint32_t> ListBlocks(const proto::Layout& layout, const proto::Layout& excluded) {
  const BlockSet excluded_blocks = MakeBlockSet(excluded);
  std::vector<uint32_t> blocks;
  for (const proto::BlockMap& array : layout.arrays()) {
    for (const uint32_t block : array.blocks()) {
      if (!excluded_blocks[block]) blocks.push_back(block);
    }
  }
  return blocks;
}

bool AreLayoutsEqual(const proto::Layout& left, const proto::Layout& right) {
  const auto has_same_blocks = [](const proto::BlockMap& left_map,
                                  const proto::BlockMap& right_map) {
    return std::ranges::equal(left_map.blocks(), right_map.blocks());
  };
  return HaveSameTables(left, right) && GetRowCounts(left) == GetRowCounts(right) &&
         std::ranges::equal(left.arrays(), right.arrays(), has_same_blocks);
}

RowCounts GetRowCounts(const proto::Layout& layout) {
  RowCounts row_counts = {};
  std::ranges::transform(layout.tables(), row_counts.begin(), &proto::Table::row_count);
  return row_counts;
}

BlockMaps GetBlockMaps(const proto::Layout& layout) {
  BlockMaps block_maps;
  for (const proto::BlockMap& array : layout.arrays()) {
    block_maps.emplace_back(array.blocks().begin(), array.blocks().end());
  }
  return block_maps;
}

std::shared_ptr<const pipeline::BlockTable> MakeBlockTable(const proto::Layout& layout,
                                                           const BlockMaps& block_maps) {
  std::vector<uint32_t> array_counts;
  for (const proto::Table& table : layout.tables()) array_counts.push_back(table.array_count());
  return std::make_shared<const pipeline::BlockTable>(array_counts, block_maps);
}

}  // namespace capsule::memory
