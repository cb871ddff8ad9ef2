// Residency.layout, which is a serialized proto::Layout. Parsed, it would be dozens of heap objects
// in each copy of a record. See journal/cell-core-cost.md.
#pragma once

#include <string>

#include "capsule/types.pb.h"
#include "placement/block_layout.h"

namespace capsule::allocator {

using Tables = google::protobuf::RepeatedPtrField<proto::Table>;

std::string EncodeLayout(const Tables& tables, const placement::BlockLayout& blocks);

// Aborts unless each array has the blocks that its table needs, in stage order.
placement::BlockLayout DecodeBlocks(const std::string& layout);

// Aborts if `layout` is damaged.
proto::Layout DecodeLayout(const std::string& layout);

}  // namespace capsule::allocator
