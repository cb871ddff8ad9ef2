#include "switch/liveness.h"

#include <algorithm>
#include <utility>

#include "base/release.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

// A set this large rarely loses its quorum at once, so its lease needs less slack for the
// replacement of dead witnesses. It is renewed at every second probe, with deferred messages: the
// witnesses read the requests at the next probe, and the holder reads the grants at the one after.
// See journal/switch-liveness.md.
constexpr size_t kRedundantWitnessCount = 5;

bool ContainsPeer(const std::vector<proto::Peer>& peers, SwitchId switch_id) {
  return std::ranges::find(peers, switch_id, &proto::Peer::switch_id) != peers.end();
}

}  // namespace

Liveness::Liveness(SwitchId switch_id, uint64_t incarnation)
    : holder_(switch_id, incarnation), witness_(switch_id), cell_lease_(switch_id, incarnation) {}

void Liveness::SetMembership(TimePoint now, const proto::Membership& membership) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  witness_.SetSubjects(now_, membership.subjects());
  holder_.SetWitnesses(now_, membership.witnesses());
  cell_lease_.SetPeers(now_, membership);
  unanswered_requests_.RetainPeers([&](SwitchId peer_id) {
    return ContainsPeer(holder_.witnesses(), peer_id) || ContainsPeer(cell_lease_.peers(), peer_id);
  });
  last_request_time_ = TimePoint::min();
}

bool Liveness::HandleMessage(TimePoint now, Address sender, const proto::NodeMessage& message) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  if (message.has_probe()) {
    HandleProbe(sender, message.probe());
  } else if (message.has_lease_grant()) {
    HandleLeaseGrant(message.lease_grant());
  } else if (message.has_lease_request()) {
    HandleLeaseRequest(sender, message);
  } else {
    return false;
  }
  return true;
}

bool Liveness::HasContentsToLose(const proto::Probe& probe) const {
  if (!has_allocations_ || probe.is_recovering()) return false;
  if (heartbeat_.has_cell() && heartbeat_.cell() == probe.cell()) return false;
  // A switch that was fenced and removed has missed the end of its allocations. It has no lease,
  // and the confirmed ledger of another cell has registered it since.
  return now_ < GetEarlierExpiry() || !probe.is_fenced() || probe.renewal() == 0;
}

void Liveness::HandleProbe(Address sender, const proto::Probe& probe) {
  const CellBinding::Result result =
      binding_.HandleProbe(now_, probe, has_allocations_, HasContentsToLose(probe));
  if (result == CellBinding::Result::kOtherCell) return;
  if (result == CellBinding::Result::kChangedCell) {
    unanswered_probes_.clear();
    cell_lease_.ResetExclusionRound();
    max_ledger_renewal_ = max_probe_sequence_ = 0;
  }
  max_ledger_renewal_ = std::max(max_ledger_renewal_, probe.renewal());
  if (probe.has_steady_time_ms()) {
    steady_origin_ = now_ - std::chrono::milliseconds(probe.steady_time_ms());
  }
  if (probe.sequence() == 0) {
    cell_lease_.SetExclusions(probe);
    proto::Probe& echo = unanswered_probes_[{sender, probe.term()}] = probe;
    echo.clear_excluded_switch_ids();
    echo.clear_suspected_switch_ids();
    cell_lease_.HandleLeaderGrant(now_, probe.granted_request());
    return;
  }
  // A change waits for this answer, which therefore does not wait for the packet thread.
  max_probe_sequence_ = std::max(max_probe_sequence_, probe.sequence());
  proto::Heartbeat& answer = *AddMessage(sender).mutable_heartbeat();
  answer.set_switch_id(heartbeat_.switch_id());
  *answer.mutable_probe() = probe;
}

void Liveness::HandleLeaseRequest(Address sender, const proto::NodeMessage& message) {
  const proto::LeaseRequest& request = message.lease_request();
  auto grant = request.is_for_cell_lease() ? cell_lease_.HandleRequest(now_, request)
                                           : witness_.HandleRequest(now_, request);
  if (!grant) return;
  proto::NodeMessage& answer = AddMessage(sender);
  answer.set_deferred(message.deferred());
  *answer.mutable_lease_grant() = *std::move(grant);
}

void Liveness::HandleLeaseGrant(const proto::LeaseGrant& grant) {
  if (grant.request().is_for_cell_lease()) {
    cell_lease_.HandleGrant(now_, grant);
    // A witness that has missed its Configure grants only this lease.
    if (ContainsPeer(holder_.witnesses(), grant.witness_id())) return;
  } else {
    holder_.HandleGrant(now_, grant);
  }
  unanswered_requests_.RecordGrant(grant.witness_id());
}

void Liveness::SetHeartbeat(proto::Heartbeat heartbeat, bool has_allocations) {
  const std::lock_guard lock(mutex_);
  heartbeat_ = std::move(heartbeat);
  has_allocations_ = has_allocations;
}

void Liveness::SetDataAddress(Address address) {
  const std::lock_guard lock(mutex_);
  data_address_ = address.ToString();
}

bool Liveness::IsFromOtherCell(const proto::Configure& configure) const {
  const std::lock_guard lock(mutex_);
  return binding_.IsOtherCell(configure);
}

bool Liveness::IsMessageDue(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return std::max(now, now_) >= GetDueTime();
}

Liveness::Output Liveness::Poll(TimePoint now, bool has_progress) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  if (now_ >= GetDueTime()) {
    if (!has_progress) return TakeOutput(now_ + kProgressPollInterval);
    const bool is_renewal_probe = AnswerProbes() && SkipsProbe();
    const Duration advance = kRenewalAdvance + (is_renewal_probe ? kHeartbeatInterval : Duration{});
    if (now_ + advance >= GetRenewalTime())
      RequestLease(is_renewal_probe && HasRenewed() && last_request_time_ != TimePoint::min());
    RequestCellLease();
  }
  return TakeOutput(GetDueTime());
}

TimePoint Liveness::GetLeaseDeadline() const {
  const std::lock_guard lock(mutex_);
  return GetEarlierExpiry();
}

void Liveness::SetMaxLeaseDeadline(TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  max_lease_deadline_ = deadline;
}

Duration Liveness::GetRevokedGrantAge() const {
  const std::lock_guard lock(mutex_);
  return witness_.GetRevokedGrantAge(now_);
}

void Liveness::AdvanceTime(TimePoint now) {
  // The subjects may have been paused too, and may resume a moment later.
  const TimePoint due_time = std::max(now_, next_poll_time_);
  if (now - kHeartbeatInterval > due_time) witness_.ExcludeOwnPause(now, now - due_time);
  now_ = std::max(now_, now);
}

Liveness::Output Liveness::TakeOutput(TimePoint next_poll_time) {
  next_poll_time_ = next_poll_time;
  return {std::exchange(messages_, {}), next_poll_time};
}

proto::NodeMessage& Liveness::AddMessage(Address recipient) {
  return messages_.emplace_back(OutgoingMessage{recipient, {}}).message;
}

bool Liveness::AnswerProbes() {
  bool has_renewal_probe = false;
  for (const auto& [key, probe] : std::exchange(unanswered_probes_, {})) {
    // All switches choose the same probes, so that a witness reads its requests in between.
    has_renewal_probe |= probe.counter() % 2 == 1;
    proto::Heartbeat& answer = *AddMessage(key.first).mutable_heartbeat();
    answer = heartbeat_;
    if (binding_.IsOtherCell(answer)) {
      answer.clear_cell();
      answer.clear_term();
      answer.clear_sequence();
      answer.set_has_foreign_allocations(has_allocations_);
    }
    if (steady_origin_) {
      answer.set_steady_time_ms((now_ - *steady_origin_) / std::chrono::milliseconds(1));
    }
    answer.set_protocol_version(kProtocolVersion);
    answer.set_data_address(data_address_);
    answer.set_holds_lease(now_ < GetEarlierExpiry());
    *answer.mutable_lease_request() = cell_lease_.MakeRequest(now_);
    cell_lease_.AddGrantAges(now_, answer);
    for (const SwitchId peer_id : unanswered_requests_.ListUnreachablePeers(now_)) {
      answer.add_unreachable_peer_ids(peer_id);
    }
    *answer.mutable_probe() = probe;
    answer.set_max_renewal(max_ledger_renewal_);
    answer.set_max_probe_sequence(max_probe_sequence_);
    for (const SwitchId subject_id : witness_.ListSilentSubjects(now_, kSubjectSilenceTimeout)) {
      answer.add_silent_subject_ids(subject_id);
    }
    for (const SwitchId subject_id : witness_.ListSilentSubjects(now_, kSubjectFailureTimeout)) {
      answer.add_timed_out_subject_ids(subject_id);
    }
  }
  return has_renewal_probe;
}

void Liveness::RequestLease(bool may_defer) {
  for (size_t index = 0; index < holder_.witnesses().size(); ++index) {
    const proto::Peer& witness = holder_.witnesses()[index];
    unanswered_requests_.RecordRequest(now_, witness.switch_id());
    // A witness that missed the last request may have another port for deferred messages now.
    SendRequest(witness, holder_.MakeRequest(now_),
                may_defer && holder_.HasGranted(index, last_request_time_));
  }
  last_request_time_ = now_;
  is_last_request_deferred_ = may_defer;
}

void Liveness::RequestCellLease() {
  for (const proto::Peer* peer : cell_lease_.TakeDuePeers(now_)) {
    SendRequest(*peer, cell_lease_.MakeRequest(now_));
  }
  if (now_ < next_peer_retry_time_) return;
  next_peer_retry_time_ = now_ + kUnreachablePeerRetryInterval;
  // A replaced witness counts as unreachable until it answers.
  for (const proto::Peer& peer : cell_lease_.peers()) {
    if (unanswered_requests_.HasPeer(peer.switch_id()) &&
        !ContainsPeer(holder_.witnesses(), peer.switch_id())) {
      SendRequest(peer, cell_lease_.MakeRequest(now_));
    }
  }
}

void Liveness::SendRequest(const proto::Peer& peer, proto::LeaseRequest request, bool is_deferred) {
  const absl::StatusOr<Address> address = Address::Parse(peer.node_address());
  if (!address.ok()) return;
  proto::NodeMessage& message = AddMessage(*address);
  message.set_deferred(is_deferred);
  *message.mutable_lease_request() = std::move(request);
}

TimePoint Liveness::GetDueTime() const {
  if (!unanswered_probes_.empty()) return now_;
  return std::min(GetRenewalTime(), cell_lease_.GetRenewalTime());
}

TimePoint Liveness::GetRenewalTime() const {
  if (holder_.witnesses().empty()) return TimePoint::max();
  if (!HoldsLease()) return last_request_time_ + kLeaseRetryInterval;
  return last_request_time_ + kRenewalInterval + (SkipsProbe() ? kHeartbeatInterval : Duration{});
}

bool Liveness::HasRenewed() const {
  return holder_.expiry() >= last_request_time_ + kLeaseDuration;
}

bool Liveness::SkipsProbe() const {
  return holder_.witnesses().size() >= kRedundantWitnessCount && HoldsLease() &&
         (is_last_request_deferred_ || HasRenewed());
}

}  // namespace capsule::control
