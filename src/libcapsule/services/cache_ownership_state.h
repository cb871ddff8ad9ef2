// Decides whether an origin holds its lease and which epoch's control table is its own.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "client_limits/limits.h"

namespace capsule::services {

// Does no I/O and reads no clock. Not thread-safe.
//
// In each new epoch an origin goes through kUnclaimed, kClaiming and kRestoring to kOwner. A
// successor serves only once this origin's lease has ended. So if a table is empty while the lease
// lasts, no successor has served in an earlier epoch, and a later one must claim that table too.
class OwnershipState {
 public:
  enum class Phase : uint8_t {
    // The table is empty, and the origin has held no lease since it learned that.
    kUnclaimed,
    // The origin may write its generation to the empty owner word.
    kClaiming,
    // The owner word is the origin's, and other words may be missing.
    kRestoring,
    kOwner,
    // Final.
    kReplaced,
  };

  OwnershipState(uint32_t epoch, TimePoint lease_start_time)
      : epoch_(epoch), lease_end_time_(lease_start_time + kOriginLeaseDuration) {}

  Phase phase() const { return phase_; }
  // The latest epoch whose table the origin has seen. Never falls.
  uint32_t epoch() const { return epoch_; }
  bool IsInPhase(Phase phase, uint32_t epoch) const { return phase_ == phase && epoch_ == epoch; }
  bool HoldsLease(TimePoint now) const {
    return phase_ != Phase::kReplaced && now < lease_end_time_;
  }

  // The switch or the allocation's record named this origin in a read that began at `start_time`.
  void RenewLease(TimePoint start_time) {
    lease_end_time_ = std::max(lease_end_time_, start_time + kOriginLeaseDuration);
    ClaimUnderLease();
  }

  // `now` was read after the switch's answer.
  void ObserveEmptyTable(uint32_t epoch, TimePoint now) {
    if (phase_ == Phase::kReplaced || epoch <= epoch_) return;
    epoch_ = epoch;
    phase_ = Phase::kUnclaimed;
    empty_table_time_ = now;
    ClaimUnderLease();
  }

  // The owner word of `epoch` has the origin's generation.
  void ConfirmClaim(uint32_t epoch) {
    if (IsInPhase(Phase::kClaiming, epoch)) phase_ = Phase::kRestoring;
  }

  void FinishRestoration() {
    CAPSULE_CHECK(phase_ == Phase::kRestoring, "epoch {} is not being restored", epoch_);
    phase_ = Phase::kOwner;
  }

  void MarkReplaced() { phase_ = Phase::kReplaced; }

 private:
  void ClaimUnderLease() {
    if (phase_ == Phase::kUnclaimed && HoldsLease(empty_table_time_)) phase_ = Phase::kClaiming;
  }

  Phase phase_ = Phase::kOwner;
  uint32_t epoch_;
  TimePoint lease_end_time_;
  TimePoint empty_table_time_;
};

}  // namespace capsule::services
