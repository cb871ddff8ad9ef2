// The pairs of switches between which a move has recently failed, which plans avoid.
#pragma once

#include <map>
#include <utility>

#include "base/timing.h"
#include "placement/fleet_memory.h"

namespace capsule::allocator {

class FailedMoves {
 public:
  explicit FailedMoves(placement::FleetMemory& memory) : memory_(memory) {}

  void RecordFailure(SwitchId source, SwitchId destination, TimePoint now) {
    // A plan has had no other choice, so the other failed destinations get their turn again.
    if (memory_.HasMoveFailed(source, destination)) {
      for (const SwitchId id : memory_.ListFailedDestinations(source)) Forget(source, id);
    }
    expiry_times_[{source, destination}] = now + kLifetime;
    memory_.SetMoveFailed(source, destination, true);
  }

  void Forget(SwitchId source, SwitchId destination) {
    expiry_times_.erase({source, destination});
    memory_.SetMoveFailed(source, destination, false);
  }

  void ForgetExpired(TimePoint now) {
    for (auto next = expiry_times_.begin(); next != expiry_times_.end();) {
      const auto [pair, expiry_time] = *next++;
      if (expiry_time <= now) Forget(pair.first, pair.second);
    }
  }

 private:
  // A move over a cut link fails after 5 s, so this covers a dozen of them.
  static constexpr Duration kLifetime = std::chrono::seconds(60);

  placement::FleetMemory& memory_;
  std::map<std::pair<SwitchId, SwitchId>, TimePoint> expiry_times_;
};

}  // namespace capsule::allocator
