// Builds the layouts, placements and capsule targets that tests give to a switch.
#pragma once

#include <cstdint>
#include <random>
#include <set>
#include <span>
#include <vector>

#include "capsule/node.pb.h"
#include "wire/format.h"

namespace capsule::control {

inline constexpr uint32_t kTestTenantId = 7;

struct TestTable {
  proto::ResizePolicy policy = proto::RESIZE_POLICY_DIRECT;
  uint32_t row_count = 0;
  uint32_t array_count = 1;
};

// Array i takes consecutive blocks, from index `first_block_index` of stage `first_stage` + i.
proto::Layout MakeLayout(std::span<const TestTable> tables, uint32_t first_block_index = 0,
                         uint32_t first_stage = 0);

// Gives each array a random range of stages and random blocks in it, none of them in `used_blocks`.
// Entries of `previous` are mostly kept where the range allows it; its other blocks are not used.
proto::Layout MakeRandomLayout(std::span<const TestTable> tables, const proto::Layout& previous,
                               std::set<uint32_t> used_blocks, std::mt19937_64& random);

// With the role SERVE, and open to every network.
proto::Placement MakePlacement(AllocationId allocation_id, const proto::Layout& layout,
                               uint32_t version = 1, uint32_t epoch = 1);

struct MovePlacements {
  proto::Placement send;
  proto::Placement receive;
  // For the destination, once the move is committed.
  proto::Placement serve;
};

MovePlacements MakeMove(const proto::Placement& current, const proto::Peer& source,
                        const proto::Peer& destination, const proto::Layout& destination_layout,
                        uint32_t move_version);

wire::Target MakeTarget(const proto::Placement& placement);

}  // namespace capsule::control
