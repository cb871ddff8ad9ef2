// The recent failures of each switch. One that keeps failing is *unstable*: it gets only the
// allocations that fit nowhere else. Every replica counts the failures that it has seen committed.
#pragma once

#include <deque>
#include <map>

#include "base/timing.h"
#include "placement/fleet_memory.h"

namespace capsule::allocator {

class SwitchFailures {
 public:
  static constexpr size_t kUnstableFailureCount = 3;
  // The failures are within this time, and the switch is unstable for as long after its last one.
  static constexpr std::chrono::minutes kWindow{10};

  explicit SwitchFailures(placement::FleetMemory& memory) : memory_(memory) {}

  void RecordFailure(SwitchId switch_id, TimePoint now) {
    std::deque<TimePoint>& times = failure_times_[switch_id];
    std::erase_if(times, [&](TimePoint time) { return now - time >= kWindow; });
    times.push_back(now);
    if (times.size() > kUnstableFailureCount) times.pop_front();
    if (times.size() == kUnstableFailureCount) memory_.SetUnstable(switch_id, true);
  }

  void Forget(SwitchId switch_id) {
    failure_times_.erase(switch_id);
    memory_.SetUnstable(switch_id, false);
  }

  void ForgetExpired(TimePoint now) {
    for (auto next = failure_times_.begin(); next != failure_times_.end();) {
      const auto& [switch_id, times] = *next++;
      if (now - times.back() >= kWindow) Forget(SwitchId{switch_id});
    }
  }

 private:
  placement::FleetMemory& memory_;
  // The newest ones, oldest first. None is empty.
  std::map<SwitchId, std::deque<TimePoint>> failure_times_;
};

}  // namespace capsule::allocator
