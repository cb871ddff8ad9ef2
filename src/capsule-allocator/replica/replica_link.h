// The quality of the link from another replica to this one. This file does no I/O.
//
// Heartbeats travel over TCP, and show a link that is cut, also for large packets only. Numbered
// datagrams show loss, which TCP would turn into a delay like that of a busy host. Time is counted
// in this replica's ticks, so that its own pauses do not count.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

namespace capsule::replica {

class ReplicaLink {
 public:
  static constexpr uint64_t kProbesPerTick = 3;

  // The peer has sent the probes up to `probe_count`.
  void HandleHeartbeat(uint64_t probe_count) {
    silent_tick_count_ = 0;
    // The peer has restarted.
    if (probe_count + kHistoryLength < probe_count_) probe_count_ = lost_bits_ = 0;
    // Those of its last tick may still be queued.
    if (probe_count > kProbesPerTick) AdvanceTo(probe_count - kProbesPerTick);
  }

  void HandleProbe(uint64_t number) {
    AdvanceTo(number);
    if (const uint64_t age = probe_count_ - number; age < kHistoryLength) {
      lost_bits_ &= ~(uint64_t{1} << age);
    }
  }

  // Without `counts_loss`, only heartbeats count.
  void Tick(bool counts_loss) {
    counts_loss_ = counts_loss;
    ++silent_tick_count_;
    const bool is_perfect = IsFresh() && CountLosses() == 0;
    perfect_tick_count_ = is_perfect ? perfect_tick_count_ + 1 : 0;
  }

  bool IsFresh() const { return silent_tick_count_ <= kMaxFreshTickCount; }
  bool IsSilent() const { return silent_tick_count_ >= kFaultyTickCount; }
  // The gap between these two keeps a peer that is irregular on all of its links from making one
  // of them look better than another.
  bool IsHealthy() const { return perfect_tick_count_ >= kHealthyTickCount; }
  bool IsFaulty() const { return IsSilent() || CountLosses() >= kMinLossCount; }

 private:
  static constexpr uint64_t kHistoryLength = 64;
  static constexpr int64_t kMaxFreshTickCount = 3;
  static constexpr int64_t kFaultyTickCount = 7;
  static constexpr int64_t kHealthyTickCount = 12;
  // A loss of a quarter in 0.8 s.
  static constexpr uint64_t kFaultProbeCount = 24;
  static constexpr int kMinLossCount = 6;

  void AdvanceTo(uint64_t number) {
    if (number <= probe_count_) return;
    // This replica may not have run when the earlier ones were sent.
    if (probe_count_ == 0) probe_count_ = number;
    const uint64_t distance = number - std::exchange(probe_count_, number);
    lost_bits_ = distance >= kHistoryLength ? ~uint64_t{0} : ~(~lost_bits_ << distance);
  }

  int CountLosses() const {
    return counts_loss_ ? std::popcount(lost_bits_ & ((uint64_t{1} << kFaultProbeCount) - 1)) : 0;
  }

  int64_t silent_tick_count_ = kMaxFreshTickCount;
  int64_t perfect_tick_count_ = 0;
  uint64_t probe_count_ = 0;
  // Bit 0 is the probe `probe_count_`, and each higher bit an earlier one.
  uint64_t lost_bits_ = 0;
  bool counts_loss_ = false;
};

}  // namespace capsule::replica
