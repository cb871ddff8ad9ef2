// Passes the times of a leader's last grants on to its successor.
//
// A leader grants a request only after the commit of a head that it built later. So no grant is
// newer than the last head, which also lists the switches whose last grant is older than that. A
// failover therefore does not restart the wait for the end of a lease.
#pragma once

#include <map>

#include "base/timing.h"
#include "capsule/ledger.pb.h"
#include "capsule/limits.h"

namespace capsule::allocator {

class GrantTimes {
 public:
  // `head` has the ages of a head that was built no later than `observation_time`.
  GrantTimes(const proto::LedgerHead& head, TimePoint observation_time)
      : observation_time_(observation_time) {
    // An unconfirmed store may have lost later heads.
    if (head.confirmation() != proto::LedgerHead::CONFIRMATION_GIVEN) return;
    for (const proto::LedgerHead::GrantAge& age : head.grant_ages()) {
      times_[age.switch_id()] = observation_time - std::chrono::milliseconds(age.age_ms());
    }
  }

  // No earlier leader has granted the switch a request that was sent after this time.
  TimePoint GetInheritedTime(SwitchId switch_id) const {
    const auto entry = times_.find(switch_id);
    return entry == times_.end() ? observation_time_ : entry->second;
  }

  // How long the last leader had probed the switch in vain. Valid until the first ClearTimes.
  Duration GetInheritedSilence(SwitchId switch_id) const {
    return observation_time_ - GetInheritedTime(switch_id);
  }

  void SetTime(SwitchId switch_id, TimePoint time) { times_[switch_id] = time; }
  // Required before a later request of the switch is granted.
  void EraseTime(SwitchId switch_id) { times_.erase(switch_id); }
  void ClearTimes() { times_.clear(); }

  void WriteAges(TimePoint now, proto::LedgerHead& head) const {
    head.clear_grant_ages();
    for (const auto& [switch_id, time] : times_) {
      proto::LedgerHead::GrantAge& age = *head.add_grant_ages();
      age.set_switch_id(switch_id);
      age.set_age_ms(EncodeGrantAgeMs(now - time));
    }
  }

 private:
  TimePoint observation_time_;
  std::map<SwitchId, TimePoint> times_;
};

}  // namespace capsule::allocator
