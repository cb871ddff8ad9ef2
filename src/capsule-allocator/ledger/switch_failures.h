// The recent failures of each switch. One that keeps failing is *unstable*: it gets only the
// allocations that fit nowhere else. Its record has the times, which are on the SteadyClock.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <map>
#include <utility>

#include "base/timing.h"
#include "capsule/ledger.pb.h"
#include "placement/fleet_memory.h"

namespace capsule::allocator {

class SwitchFailures {
 public:
  static constexpr size_t kUnstableFailureCount = 3;
  // The failures are within this time, and the switch is unstable for as long after its last one.
  static constexpr std::chrono::minutes kWindow{10};

  explicit SwitchFailures(placement::FleetMemory& memory) : memory_(memory) {}

  static void RecordFailure(proto::SwitchRecord& record, int64_t now_ms) {
    auto& times = *record.mutable_failure_times_ms();
    if (HasUnstableFailureCount(record) && IsRecent(*times.rbegin(), now_ms)) {
      times.erase(times.begin());
    } else {
      while (!times.empty() && !IsRecent(times[0], now_ms)) times.erase(times.begin());
    }
    times.Add(now_ms);
  }

  // Needs no clock, which a follower may lack. A failure that is new here counts as recent until
  // UpdateMarks.
  void ApplyRecord(const proto::SwitchRecord& record) {
    const SwitchId switch_id = record.spec().id();
    if (!HasUnstableFailureCount(record)) return Forget(switch_id);
    const int64_t time_ms = *record.failure_times_ms().rbegin();
    if (std::exchange(last_failure_times_ms_[switch_id], time_ms) != time_ms)
      memory_.SetUnstable(switch_id, true);
  }

  void Forget(SwitchId switch_id) {
    last_failure_times_ms_.erase(switch_id);
    memory_.SetUnstable(switch_id, false);
  }

  // It can also set a mark, because a new leader may only have had an estimate of the time.
  void UpdateMarks(int64_t now_ms) {
    for (const auto& [switch_id, time_ms] : last_failure_times_ms_)
      memory_.SetUnstable(switch_id, IsRecent(time_ms, now_ms));
  }

 private:
  static bool HasUnstableFailureCount(const proto::SwitchRecord& record) {
    return static_cast<size_t>(record.failure_times_ms_size()) >= kUnstableFailureCount;
  }

  // `time_ms` can be far ahead if no node has remembered the steady time.
  static bool IsRecent(int64_t time_ms, int64_t now_ms) {
    return std::chrono::milliseconds(std::abs(now_ms - time_ms)) < kWindow;
  }

  placement::FleetMemory& memory_;
  // Of the switches whose records have kUnstableFailureCount times.
  std::map<SwitchId, int64_t> last_failure_times_ms_;
};

}  // namespace capsule::allocator
