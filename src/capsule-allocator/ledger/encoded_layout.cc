#include "ledger/encoded_layout.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace capsule::allocator {
namespace {

using BlockCounts = absl::InlinedVector<uint32_t, kMaxArrays>;

void ParseLayout(const std::string& layout, proto::Layout& decoded) {
  CAPSULE_CHECK(decoded.ParseFromString(layout), "a layout of {} bytes is damaged", layout.size());
}

void CheckBlocks(const BlockCounts& block_counts, const placement::BlockLayout& blocks) {
  CAPSULE_CHECK(block_counts.size() == blocks.size(), "a layout has {} arrays and {} block maps",
                block_counts.size(), blocks.size());
  uint32_t min_stage = 0;
  for (size_t array = 0; array < blocks.size(); ++array) {
    CAPSULE_CHECK(blocks[array].size() == block_counts[array] && !blocks[array].empty(),
                  "array {} of a layout needs {} blocks and has {}", array, block_counts[array],
                  blocks[array].size());
    const auto [first, last] = std::ranges::minmax(blocks[array]);
    CAPSULE_CHECK(placement::GetStage(first) >= min_stage && last < kBlocksPerSwitch,
                  "array {} of a layout has blocks {} to {}, out of stage order", array, first,
                  last);
    min_stage = placement::GetStage(last) + 1;
  }
}

}  // namespace

std::string EncodeLayout(const Tables& tables, const placement::BlockLayout& blocks) {
  google::protobuf::Arena arena;
  proto::Layout& layout = *google::protobuf::Arena::CreateMessage<proto::Layout>(&arena);
  *layout.mutable_tables() = tables;
  for (size_t array = 0; array < blocks.size(); ++array) {
    layout.add_arrays()->mutable_blocks()->Add(blocks[array].begin(), blocks[array].end());
  }
  return layout.SerializeAsString();
}

placement::BlockLayout DecodeBlocks(const std::string& layout) {
  // Parsing clears the message and keeps its buffers, so later calls allocate nothing for it.
  thread_local proto::Layout decoded;
  ParseLayout(layout, decoded);
  BlockCounts block_counts;
  for (const proto::Table& table : decoded.tables()) {
    CAPSULE_CHECK(table.array_count() <= kMaxArrays, "a table has {} arrays", table.array_count());
    block_counts.insert(block_counts.end(), table.array_count(),
                        placement::CountBlocks(table.row_count()));
  }
  placement::BlockLayout blocks;
  blocks.ReserveBlocks(std::reduce(block_counts.begin(), block_counts.end()));
  for (const proto::BlockMap& array : decoded.arrays()) {
    for (const uint32_t block : array.blocks()) blocks.AppendBlock(block);
    blocks.EndArray();
  }
  CheckBlocks(block_counts, blocks);
  return blocks;
}

proto::Layout DecodeLayout(const std::string& layout) {
  proto::Layout decoded;
  ParseLayout(layout, decoded);
  return decoded;
}

}  // namespace capsule::allocator
