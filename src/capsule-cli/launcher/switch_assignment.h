// Divides switches among workers, such as cores or threads, in equal numbers and with even load.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace capsule {

// [begin, end).
struct IndexRange {
  uint32_t begin;
  uint32_t end;
};

// The items that part `index` of `part_count` uses. Parts share an item when there are too few.
inline IndexRange GetShare(uint32_t index, uint32_t part_count, uint32_t item_count) {
  const uint32_t begin = uint64_t{index} * item_count / part_count;
  return {begin, std::max<uint32_t>(begin + 1, uint64_t{index + 1} * item_count / part_count)};
}

class SwitchAssignment {
 public:
  struct Owners {
    // More than one only when there are more workers than switches.
    IndexRange workers;
    // The position of the switch among those of each of the workers.
    uint32_t lane;
  };

  // At first a worker has consecutive switches.
  SwitchAssignment(uint32_t switch_count, uint32_t worker_count);

  const Owners& GetOwners(uint32_t switch_index) const { return owners_[switch_index]; }
  uint32_t GetLaneCount(uint32_t worker_index) const { return lane_counts_[worker_index]; }

  // If the busiest worker has over `tolerance` more than the mean load, exchanges one of its
  // switches for the one that lowers its load most, and returns the two.
  std::optional<std::pair<uint32_t, uint32_t>> Rebalance(std::span<const double> switch_loads,
                                                         double tolerance);

 private:
  std::vector<Owners> owners_;
  std::vector<uint32_t> lane_counts_;
};

}  // namespace capsule
