#include "switch/block_owners.h"

#include "base/check.h"
#include "base/status.h"

namespace capsule::control {

absl::Status BlockOwners::Claim(AllocationId owner, std::span<const uint32_t> blocks) {
  bool any_retiring = false;
  for (const uint32_t block : blocks) {
    if (states_[block] == State::kClaimed) {
      return MakeError(absl::StatusCode::kFailedPrecondition, "block {} belongs to allocation {:x}",
                       block, owners_[block]);
    }
    any_retiring |= states_[block] == State::kRetiring;
  }
  if (any_retiring) return absl::UnavailableError("a block is not zeroed yet");
  for (const uint32_t block : blocks) {
    states_[block] = State::kClaimed;
    owners_[block] = owner;
  }
  return absl::OkStatus();
}

void BlockOwners::Retire(AllocationId owner, std::span<const uint32_t> blocks) {
  for (const uint32_t block : blocks) {
    CAPSULE_CHECK(states_[block] != State::kFree && owners_[block] == owner,
                  "allocation {:x} retires block {}, which it does not own", owner, block);
    states_[block] = State::kRetiring;
  }
}

void BlockOwners::Release(AllocationId owner, std::span<const uint32_t> blocks) {
  for (const uint32_t block : blocks) {
    CAPSULE_CHECK(states_[block] == State::kRetiring && owners_[block] == owner,
                  "allocation {:x} releases block {}, which it did not retire", owner, block);
    states_[block] = State::kFree;
  }
}

std::vector<uint32_t> BlockOwners::ListUsedBlocks() const {
  std::vector<uint32_t> blocks;
  for (uint32_t block = 0; block < kBlocksPerSwitch; ++block) {
    if (states_[block] != State::kFree) blocks.push_back(block);
  }
  return blocks;
}

}  // namespace capsule::control
