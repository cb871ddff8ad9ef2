#include "switch/placement_builder.h"

#include <algorithm>
#include <numeric>
#include <string>

#include "memory/layout.h"
#include "placement/block_layout.h"

namespace capsule::control {
namespace {

// Returns a layout with the tables, and block maps of the right length that are all zero.
proto::Layout MakeBlankLayout(std::span<const TestTable> tables) {
  proto::Layout layout;
  for (const TestTable& table : tables) {
    proto::Table& message = *layout.add_tables();
    message.set_policy(table.policy);
    message.set_row_count(table.row_count);
    message.set_array_count(table.array_count);
    for (uint32_t column = 0; column < table.array_count; ++column) {
      layout.add_arrays()->mutable_blocks()->Resize(placement::CountBlocks(table.row_count), 0);
    }
  }
  return layout;
}

}  // namespace

proto::Layout MakeLayout(std::span<const TestTable> tables, uint32_t first_block_index,
                         uint32_t first_stage) {
  proto::Layout layout = MakeBlankLayout(tables);
  for (proto::BlockMap& array : *layout.mutable_arrays()) {
    std::iota(array.mutable_blocks()->begin(), array.mutable_blocks()->end(),
              first_stage++ * kBlocksPerStage + first_block_index);
  }
  return layout;
}

proto::Layout MakeRandomLayout(std::span<const TestTable> tables, const proto::Layout& previous,
                               std::set<uint32_t> used_blocks, std::mt19937_64& random) {
  for (const uint32_t block : memory::ListBlocks(previous)) used_blocks.insert(block);
  proto::Layout layout = MakeBlankLayout(tables);
  std::set<uint32_t> boundary_set = {0, kStageCount};
  while (std::ssize(boundary_set) <= layout.arrays_size()) {
    boundary_set.insert(random() % kStageCount);
  }
  const std::vector<uint32_t> boundaries(boundary_set.begin(), boundary_set.end());
  for (int array = 0; array < layout.arrays_size(); ++array) {
    const uint32_t first_block = boundaries[array] * kBlocksPerStage;
    const uint32_t end_block = boundaries[array + 1] * kBlocksPerStage;
    auto& blocks = *layout.mutable_arrays(array)->mutable_blocks();
    for (int index = 0; index < blocks.size(); ++index) {
      if (array < previous.arrays_size() && index < previous.arrays(array).blocks_size()) {
        blocks[index] = previous.arrays(array).blocks(index);
        if (blocks[index] >= first_block && blocks[index] < end_block && random() % 8 != 0)
          continue;
      }
      do {
        blocks[index] = first_block + random() % (end_block - first_block);
      } while (!used_blocks.insert(blocks[index]).second);
    }
  }
  return layout;
}

proto::Placement MakePlacement(AllocationId allocation_id, const proto::Layout& layout,
                               uint32_t version, uint32_t epoch) {
  proto::Placement placement;
  placement.set_allocation_id(allocation_id);
  placement.set_tenant_id(kTestTenantId);
  placement.set_epoch(epoch);
  placement.set_version(version);
  *placement.mutable_layout() = layout;
  placement.mutable_access()->set_token(std::string(kTokenBytes, static_cast<char>(allocation_id)));
  placement.mutable_access()->add_allowed_networks("0.0.0.0/0");
  return placement;
}

MovePlacements MakeMove(const proto::Placement& current, const proto::Peer& source,
                        const proto::Peer& destination, const proto::Layout& destination_layout,
                        uint32_t move_version) {
  MovePlacements move = {current, {}, current};
  move.send.set_role(proto::Placement::ROLE_SEND);
  move.send.set_move_version(move_version);
  *move.send.mutable_peer() = destination;
  move.serve.set_version(move_version);
  *move.serve.mutable_layout() = destination_layout;
  move.receive = move.serve;
  move.receive.set_role(proto::Placement::ROLE_RECEIVE);
  move.receive.set_move_version(move_version);
  *move.receive.mutable_peer() = source;
  return move;
}

wire::Target MakeTarget(const proto::Placement& placement) {
  wire::Target target{placement.allocation_id(), placement.tenant_id(), placement.epoch()};
  std::ranges::copy(placement.access().token(), target.token.begin());
  return target;
}

}  // namespace capsule::control
