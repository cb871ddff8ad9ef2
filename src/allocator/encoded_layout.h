// Residency.layout, which is a serialized proto::Layout.
#pragma once

#include <string>
#include <string_view>

#include "capsule/types.pb.h"
#include "placement/block_layout.h"

namespace capsule::allocator {

using Tables = google::protobuf::RepeatedPtrField<proto::Table>;

// The same bytes as the generated code writes.
std::string EncodeLayout(const Tables& tables, const placement::BlockLayout& blocks);

// Aborts unless each array has the blocks that its table needs, in stage order.
placement::BlockLayout DecodeBlocks(std::string_view layout);

// Aborts if `layout` is damaged.
proto::Layout DecodeLayout(const std::string& layout);

}  // namespace capsule::allocator
