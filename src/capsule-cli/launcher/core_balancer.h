// Assigns packet threads to cores, so that no core is saturated while another has time. It does no
// I/O. See journal/switch-turn-cost.md.
//
// A core's load is its capsule rate times its cost for a capsule. That cost doubles while a
// hyperthread sibling is busy, which a virtual machine can see only from the waits of its threads.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/timing.h"

namespace capsule {

// Not thread-safe.
class CoreBalancer {
 public:
  struct SwitchLoad {
    double capsules_per_s = 0;
    // Since the last Rebalance: the packet thread's turns on its core, and its wait for them.
    uint64_t turn_count = 0;
    Duration wait_duration{0};
  };

  // At first a core has consecutive switches.
  CoreBalancer(size_t switch_count, size_t core_count);

  // By switch.
  const std::vector<size_t>& core_indexes() const { return core_indexes_; }

  // Moves and exchanges switches while that relieves the busiest core. `loads` is by switch.
  void Rebalance(std::span<const SwitchLoad> loads);

 private:
  void UpdateCosts(std::span<const SwitchLoad> loads);
  // Returns false if no change is worth its cold caches.
  bool RelieveBusiestCore(std::span<const SwitchLoad> loads);

  std::vector<size_t> core_indexes_;
  // By core, relative to the mean.
  std::vector<double> costs_;
  // By core, as last measured.
  std::vector<double> utilizations_;
};

}  // namespace capsule
