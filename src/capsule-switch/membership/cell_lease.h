// The second condition for serving: contact with a leader that can commit, or with most of the
// cell. No I/O.
//
// Every switch needs this lease, also one without peers. The leader announces the loss of a silent
// switch only once it has ended. See allocator/cell_leases.cc.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "membership/lease_holder.h"
#include "membership/witness.h"
#include "switch_limits/limits.h"

namespace capsule {

class CellLease {
 public:
  CellLease(SwitchId switch_id, uint64_t incarnation)
      : holder_(switch_id, incarnation, LeaseHolder::Quorum::kHalf),
        unanimous_holder_(switch_id, incarnation, LeaseHolder::Quorum::kAll),
        witness_(switch_id) {}

  // See Membership.cell_peers.
  void SetPeers(TimePoint now, const proto::Membership& membership) {
    holder_.SetWitnesses(now, membership.cell_peers());
    unanimous_holder_.SetWitnesses(now, membership.cell_peers());
    witness_.SetSubjects(now, membership.cell_subjects().empty() ? membership.cell_peers()
                                                                 : membership.cell_subjects());
  }

  // See Probe.excluded_switch_ids. Ignores a probe that a later round has overtaken, or that is
  // of no round.
  void SetExclusions(const proto::Probe& probe) {
    const std::pair round(probe.term(), probe.counter());
    if (probe.counter() == 0 || round < exclusion_round_) return;
    exclusion_round_ = round;
    excluded_ids_.assign(probe.excluded_switch_ids().begin(), probe.excluded_switch_ids().end());
    suspected_ids_.assign(probe.suspected_switch_ids().begin(), probe.suspected_switch_ids().end());
  }
  // The terms of another cell are unrelated.
  void ResetExclusionRound() { exclusion_round_ = {}; }

  // See Heartbeat.excluded_subject_ids.
  void AddGrantAges(TimePoint now, proto::Heartbeat& heartbeat) const {
    for (const std::vector<SwitchId>* switch_ids : {&excluded_ids_, &suspected_ids_}) {
      for (const SwitchId switch_id : *switch_ids) {
        const std::optional<Duration> age = witness_.FindGrantAge(now, switch_id);
        if (!age) continue;
        heartbeat.add_excluded_subject_ids(switch_id);
        heartbeat.add_excluded_grant_ages_ms(EncodeGrantAgeMs(*age));
      }
    }
  }

  proto::LeaseRequest MakeRequest(TimePoint now) const {
    proto::LeaseRequest request = holder_.MakeRequest(now);
    request.set_is_for_cell_lease(true);
    return request;
  }

  std::optional<proto::LeaseGrant> HandleRequest(TimePoint now,
                                                 const proto::LeaseRequest& request) {
    if (IsExcluded(request.switch_id())) return std::nullopt;
    std::optional<proto::LeaseGrant> grant = witness_.HandleRequest(now, request);
    if (grant) grant->set_is_conditional(IsSuspected(request.switch_id()));
    return grant;
  }
  void HandleGrant(TimePoint now, const proto::LeaseGrant& grant) {
    if (grant.is_from_leader()) return HandleLeaderGrant(now, grant.request());
    unanimous_holder_.HandleGrant(now, grant);
    if (!grant.is_conditional() && !IsExcluded(grant.witness_id()) &&
        !IsSuspected(grant.witness_id())) {
      holder_.HandleGrant(now, grant);
    }
  }
  void HandleLeaderGrant(TimePoint now, const proto::LeaseRequest& request) {
    holder_.HandleLeaderGrant(now, request);
  }

  // When the peers must be asked next. The grants of a leader keep it in the future.
  TimePoint GetRenewalTime() const {
    if (peers().empty()) return TimePoint::max();
    constexpr Duration kLeadTime = kLeaseDuration - control::kCellLeaseRenewalAge;
    return std::max(expiry(), request_time_ + control::kRenewalInterval + kLeadTime) - kLeadTime;
  }

  // The peers to send a request to now.
  std::vector<const proto::Peer*> TakeDuePeers(TimePoint now) {
    std::vector<const proto::Peer*> due_peers;
    if (now < GetRenewalTime()) return due_peers;
    request_time_ = now;
    for (size_t index = 0; index < peers().size(); ++index) {
      if (!holder_.HasGranted(index, now - control::kCellLeaseRenewalAge / 2)) {
        due_peers.push_back(&peers()[index]);
      }
    }
    return due_peers;
  }

  const std::vector<proto::Peer>& peers() const { return holder_.witnesses(); }
  TimePoint expiry() const { return std::max(holder_.expiry(), unanimous_holder_.expiry()); }

 private:
  bool IsExcluded(SwitchId switch_id) const {
    return std::ranges::count(excluded_ids_, switch_id) > 0;
  }
  bool IsSuspected(SwitchId switch_id) const {
    return std::ranges::count(suspected_ids_, switch_id) > 0;
  }

  LeaseHolder holder_;
  // Also counts conditional grants. See LeaseGrant.is_conditional.
  LeaseHolder unanimous_holder_;
  Witness witness_;
  std::vector<SwitchId> excluded_ids_;
  std::vector<SwitchId> suspected_ids_;
  // The term and counter of the probe that listed them.
  std::pair<uint64_t, uint64_t> exclusion_round_;
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace capsule
