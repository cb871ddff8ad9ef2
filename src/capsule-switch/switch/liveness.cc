#include "switch/liveness.h"

#include <algorithm>
#include <utility>

#include "base/release.h"
#include "switch_limits/limits.h"

namespace capsule::control {

Liveness::Liveness(SwitchId switch_id, uint64_t incarnation)
    : holder_(switch_id, incarnation), grantor_(switch_id) {}

void Liveness::SetMembership(TimePoint now, const proto::Membership& membership) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  grantor_.SetSubjects(now_, membership);
  holder_.SetGrantors(now_, membership);
}

bool Liveness::HandleMessage(TimePoint now, Address sender, const proto::NodeMessage& message) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  if (message.has_probe()) {
    HandleProbe(sender, message.probe());
  } else if (message.has_lease_grant()) {
    holder_.HandleGrant(now_, sender, message.lease_grant());
  } else if (message.has_lease_request()) {
    if (auto grant = grantor_.HandleRequest(now_, message.lease_request())) {
      *AddMessage(sender).mutable_lease_grant() = *std::move(grant);
    }
  } else {
    return false;
  }
  return true;
}

void Liveness::HandleProbe(Address sender, const proto::Probe& probe) {
  max_ledger_renewal_ = std::max(max_ledger_renewal_, probe.renewal());
  if (probe.has_steady_time_ms()) steady_origin_.AddSample(now_, probe.steady_time_ms());
  if (probe.sequence() == 0) {
    unanswered_probes_[{sender, probe.term()}] = probe;
    holder_.HandleProbe(now_, probe);
    return;
  }
  // A change waits for this answer, which therefore does not wait for the packet thread.
  max_probe_sequence_ = std::max(max_probe_sequence_, probe.sequence());
  proto::Heartbeat& answer = *AddMessage(sender).mutable_heartbeat();
  answer.set_switch_id(heartbeat_.switch_id());
  *answer.mutable_probe() = probe;
}

void Liveness::SetHeartbeat(proto::Heartbeat heartbeat) {
  const std::lock_guard lock(mutex_);
  heartbeat_ = std::move(heartbeat);
}

void Liveness::SetDataAddress(Address address) {
  const std::lock_guard lock(mutex_);
  data_address_ = address.ToString();
}

bool Liveness::IsMessageDue(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return std::max(now, now_) >= GetDueTime();
}

Liveness::Output Liveness::Poll(TimePoint now, bool has_progress) {
  const std::lock_guard lock(mutex_);
  AdvanceTime(now);
  if (now_ >= GetDueTime()) {
    if (!has_progress) return {std::exchange(messages_, {}), now_ + kProgressPollInterval};
    AnswerProbes();
    RequestLease();
  }
  return {std::exchange(messages_, {}), GetDueTime()};
}

TimePoint Liveness::GetLeaseDeadline() const {
  const std::lock_guard lock(mutex_);
  return holder_.expiry();
}

std::optional<TimePoint> Liveness::FindSteadyOrigin() const {
  const std::lock_guard lock(mutex_);
  return steady_origin_.Find();
}

void Liveness::AdvanceTime(TimePoint now) { now_ = std::max(now_, now); }

proto::NodeMessage& Liveness::AddMessage(Address recipient) {
  return messages_.emplace_back(OutgoingMessage{recipient, {}}).message;
}

void Liveness::AnswerProbes() {
  for (const auto& [key, probe] : std::exchange(unanswered_probes_, {})) {
    proto::Heartbeat& answer = *AddMessage(key.first).mutable_heartbeat();
    answer = heartbeat_;
    if (const std::optional<TimePoint> origin = steady_origin_.Find()) {
      answer.set_steady_time_ms((now_ - *origin) / std::chrono::milliseconds(1));
    }
    answer.set_protocol_version(kProtocolVersion);
    answer.set_filters_tenant_log(true);
    answer.set_data_address(data_address_);
    answer.set_holds_lease(holder_.HoldsLease(now_));
    *answer.mutable_lease_request() = holder_.MakeRequest(now_);
    answer.set_grantor_set_version(holder_.grantor_set_version());
    *answer.mutable_probe() = probe;
    answer.set_max_renewal(max_ledger_renewal_);
    answer.set_max_probe_sequence(max_probe_sequence_);
    grantor_.AddGrantAges(now_, answer);
  }
}

void Liveness::RequestLease() {
  for (const proto::Peer* grantor : holder_.TakeDueGrantors(now_)) {
    const absl::StatusOr<Address> address = Address::Parse(grantor->node_address());
    if (address.ok()) *AddMessage(*address).mutable_lease_request() = holder_.MakeRequest(now_);
  }
}

TimePoint Liveness::GetDueTime() const {
  return unanswered_probes_.empty() ? holder_.GetRequestTime() : now_;
}

}  // namespace capsule::control
