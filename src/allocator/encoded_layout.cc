#include "allocator/encoded_layout.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "allocator/encoded_fields.h"
#include "base/check.h"

namespace capsule::allocator {
namespace {

using BlockCounts = absl::InlinedVector<uint32_t, kMaxArrays>;
using google::protobuf::io::CodedOutputStream;

// A block number takes one byte or two.
static_assert(kBlocksPerSwitch <= 1 << 14);
constexpr size_t kMaxBlockBytes = 2;
// The tags and lengths of a BlockMap and of its packed field.
constexpr size_t kMaxArrayHeaderBytes = 8;

void DecodeTable(std::string_view table, BlockCounts& block_counts) {
  uint64_t row_count = 0;
  uint64_t array_count = 0;
  for (FieldReader field(table); field.ReadField();) {
    if (field.number() == proto::Table::kRowCountFieldNumber) row_count = field.integer();
    if (field.number() == proto::Table::kArrayCountFieldNumber) array_count = field.integer();
  }
  CAPSULE_CHECK(array_count <= kMaxArrays, "a table has {} arrays", array_count);
  block_counts.insert(block_counts.end(), array_count, placement::CountBlocks(row_count));
}

void DecodeBlockMap(std::string_view block_map, placement::BlockLayout& blocks) {
  for (FieldReader field(block_map); field.ReadField();) {
    if (field.number() != proto::BlockMap::kBlocksFieldNumber) continue;
    google::protobuf::io::CodedInputStream packed(
        reinterpret_cast<const uint8_t*>(field.bytes().data()),
        static_cast<int>(field.bytes().size()));
    for (uint32_t block = 0; packed.BytesUntilLimit() > 0 && packed.ReadVarint32(&block);) {
      blocks.AppendBlock(block);
    }
  }
  blocks.EndArray();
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
  size_t max_size = blocks.blocks().size() * kMaxBlockBytes + blocks.size() * kMaxArrayHeaderBytes;
  for (const proto::Table& table : tables) max_size += table.ByteSizeLong() + kMaxArrayHeaderBytes;
  std::string layout;
  layout.reserve(max_size);
  for (const proto::Table& table : tables) {
    AppendFieldHeader(proto::Layout::kTablesFieldNumber, table.GetCachedSize(), layout);
    table.AppendToString(&layout);
  }
  for (size_t array = 0; array < blocks.size(); ++array) {
    size_t packed_size = 0;
    for (const uint32_t block : blocks[array])
      packed_size += CodedOutputStream::VarintSize32(block);
    AppendFieldHeader(proto::Layout::kArraysFieldNumber,
                      1 + CodedOutputStream::VarintSize64(packed_size) + packed_size, layout);
    AppendFieldHeader(proto::BlockMap::kBlocksFieldNumber, packed_size, layout);
    layout.resize(layout.size() + packed_size);
    auto* next = reinterpret_cast<uint8_t*>(layout.data() + layout.size() - packed_size);
    for (const uint32_t block : blocks[array]) {
      next = CodedOutputStream::WriteVarint32ToArray(block, next);
    }
  }
  return layout;
}

placement::BlockLayout DecodeBlocks(std::string_view layout) {
  BlockCounts block_counts;
  placement::BlockLayout blocks;
  blocks.ReserveBlocks(layout.size() / kMaxBlockBytes);
  FieldReader field(layout);
  while (field.ReadField()) {
    if (field.number() == proto::Layout::kTablesFieldNumber) {
      DecodeTable(field.bytes(), block_counts);
    } else if (field.number() == proto::Layout::kArraysFieldNumber) {
      DecodeBlockMap(field.bytes(), blocks);
    }
  }
  CAPSULE_CHECK(!field.is_damaged(), "a layout of {} bytes is damaged", layout.size());
  CheckBlocks(block_counts, blocks);
  return blocks;
}

proto::Layout DecodeLayout(const std::string& layout) {
  proto::Layout decoded;
  CAPSULE_CHECK(decoded.ParseFromString(layout), "a layout of {} bytes is damaged", layout.size());
  return decoded;
}

}  // namespace capsule::allocator
