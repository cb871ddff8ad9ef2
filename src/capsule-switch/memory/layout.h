// Checks and set operations on proto::Layout.
#pragma once

#include <absl/status/status.h>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "capsule/types.pb.h"
#include "pipeline/bounds.h"

namespace capsule::memory {

// Checks the array count, the length of each block map, that every block exists and is named once,
// and that every block of an array is in an earlier stage than every block of the next array.
absl::Status ValidateLayout(const proto::Layout& layout);

// Checks that `after` differs from `before` only in row counts and blocks, and that each block map
// entry is either unchanged or names a block that `before` does not use. Both must be valid.
absl::Status ValidateResize(const proto::Layout& before, const proto::Layout& after);

// The blocks that `layout` names and `excluded` does not. Both must be valid or empty.
std::vector<uint32_t> ListBlocks(const proto::Layout& layout, const proto::Layout& excluded = {});

// True if the two valid layouts differ at most in table names.
bool AreLayoutsEqual(const proto::Layout& left, const proto::Layout& right);

// By table, as in pipeline::Bounds. Entries past the last table are 0.
using RowCounts = std::array<uint32_t, kMaxArrays>;
// By array.
using BlockMaps = std::vector<std::vector<pipeline::BlockNumber>>;

// These require a valid `layout`.
RowCounts GetRowCounts(const proto::Layout& layout);
BlockMaps GetBlockMaps(const proto::Layout& layout);
// Takes the array count of each table from `layout`.
std::shared_ptr<const pipeline::BlockTable> MakeBlockTable(const proto::Layout& layout,
                                                           const BlockMaps& block_maps);

}  // namespace capsule::memory
