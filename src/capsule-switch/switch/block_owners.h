// The switch's own record of which allocation holds each block, independent of the allocator's.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <span>
#include <vector>

#include "capsule/limits.h"

namespace capsule::control {

// A block goes free, claimed, retiring (revoked but not zeroed yet), free. A free block is all
// zero. Every block number must be below kBlocksPerSwitch.
class BlockOwners {
 public:
  // Claims all of `blocks` or none. UNAVAILABLE: one is retiring, so a later call can succeed.
  // FAILED_PRECONDITION: one is claimed.
  absl::Status Claim(AllocationId owner, std::span<const uint32_t> blocks);

  // The blocks must be claimed by `owner`, or already retiring.
  void Retire(AllocationId owner, std::span<const uint32_t> blocks);

  // The blocks must be retiring, drained and zeroed.
  void Release(AllocationId owner, std::span<const uint32_t> blocks);

  // Every block that is not free, in ascending order.
  std::vector<uint32_t> ListUsedBlocks() const;

 private:
  enum class State : uint8_t { kFree, kClaimed, kRetiring };

  std::vector<State> states_ = std::vector<State>(kBlocksPerSwitch, State::kFree);
  // Meaningless for a free block.
  std::vector<AllocationId> owners_ = std::vector<AllocationId>(kBlocksPerSwitch);
};

}  // namespace capsule::control
