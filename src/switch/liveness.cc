#include "switch/liveness.h"

#include <algorithm>
#include <utility>

#include "memory/simple_jobs.h"

namespace capsule::control {
namespace {

// A probe triggers a renewal that is nearly due, which saves both threads a wake-up. The timer is a
// little slower than the probes, and takes over when no allocator is up.
constexpr Duration kRenewalAdvance = kHeartbeatInterval * 7 / 10;
constexpr Duration kRenewalInterval = kHeartbeatInterval * 6 / 5;
// A set this large rarely loses its quorum at once, so its lease needs less slack for the
// replacement of dead witnesses. It is renewed at every second probe, with deferred messages: the
// witnesses read the requests at the next probe, and the holder reads the grants at the one after.
// See journal/switch-liveness.md.
constexpr size_t kRedundantWitnessCount = 5;
// While the switch has no lease, and so answers no capsule.
constexpr Duration kRetryInterval = kHeartbeatInterval / 4;

}  // namespace

Liveness::Liveness(SwitchContext& context)
    : context_(context),
      holder_(context.switch_id, context.incarnation),
      witness_(context.switch_id) {}

void Liveness::SetMembership(const proto::Membership& membership) {
  witness_.SetSubjects(context_.now, membership.subjects());
  holder_.SetWitnesses(context_.now, membership.witnesses());
  context_.lease_deadline = holder_.expiry();
  last_request_time_ = TimePoint::min();
}

void Liveness::HandleProbe(Address sender, const proto::Probe& probe) {
  unanswered_probes_[{sender, probe.term()}] = probe;
}

void Liveness::HandleLeaseRequest(Address sender, const proto::LeaseRequest& request,
                                  bool is_deferred) {
  if (std::optional<proto::LeaseGrant> grant = witness_.HandleRequest(context_.now, request)) {
    proto::NodeMessage& message = context_.effects.AddMessage(sender);
    message.set_deferred(is_deferred);
    *message.mutable_lease_grant() = *std::move(grant);
  }
}

void Liveness::HandleLeaseGrant(const proto::LeaseGrant& grant) {
  holder_.HandleGrant(context_.now, grant);
  context_.lease_deadline = holder_.expiry();
}

TimePoint Liveness::Poll(const proto::Heartbeat& heartbeat) {
  if (std::exchange(has_progress_job_finished_, false)) {
    const bool is_renewal_probe = AnswerProbes(heartbeat) && SkipsProbe();
    const Duration advance = kRenewalAdvance + (is_renewal_probe ? kHeartbeatInterval : Duration{});
    if (context_.now + advance >= GetRenewalTime())
      RequestLease(is_renewal_probe && HasRenewed() && last_request_time_ != TimePoint::min());
  }
  if (!is_progress_job_running_ &&
      (!unanswered_probes_.empty() || context_.now >= GetRenewalTime())) {
    is_progress_job_running_ = true;
    context_.effects.AddProgressJob(std::make_unique<memory::SurveyJob>(), [this](auto /*job*/) {
      is_progress_job_running_ = false;
      has_progress_job_finished_ = true;
    });
  }
  return is_progress_job_running_ ? TimePoint::max() : GetRenewalTime();
}

bool Liveness::AnswerProbes(const proto::Heartbeat& heartbeat) {
  bool has_renewal_probe = false;
  for (const auto& [key, probe] : std::exchange(unanswered_probes_, {})) {
    // All switches choose the same probes, so that a witness reads its requests in between.
    has_renewal_probe |= probe.term() != 0 && probe.counter() % 2 == 1;
    proto::Heartbeat& answer = *context_.effects.AddMessage(key.first).mutable_heartbeat();
    answer = heartbeat;
    *answer.mutable_probe() = probe;
    for (const SwitchId subject_id : witness_.ListSilentSubjects(context_.now)) {
      answer.add_silent_subject_ids(subject_id);
    }
    for (const SwitchId subject_id : witness_.ListSilentSubjects(context_.now, kSilenceTimeout)) {
      answer.add_timed_out_subject_ids(subject_id);
    }
  }
  return has_renewal_probe;
}

void Liveness::RequestLease(bool may_defer) {
  for (size_t index = 0; index < holder_.witnesses().size(); ++index) {
    const absl::StatusOr<Address> address =
        Address::Parse(holder_.witnesses()[index].node_address());
    if (!address.ok()) continue;
    proto::NodeMessage& message = context_.effects.AddMessage(*address);
    // A witness that missed the last request may have another port for deferred messages now.
    message.set_deferred(may_defer && holder_.HasGranted(index, last_request_time_));
    *message.mutable_lease_request() = holder_.MakeRequest(context_.now);
  }
  last_request_time_ = context_.now;
  is_last_request_deferred_ = may_defer;
}

TimePoint Liveness::GetRenewalTime() const {
  if (holder_.witnesses().empty()) return TimePoint::max();
  if (!context_.HoldsLease()) return last_request_time_ + kRetryInterval;
  return last_request_time_ + kRenewalInterval + (SkipsProbe() ? kHeartbeatInterval : Duration{});
}

bool Liveness::HasRenewed() const {
  return holder_.expiry() >= last_request_time_ + kLeaseDuration;
}

bool Liveness::SkipsProbe() const {
  return holder_.witnesses().size() >= kRedundantWitnessCount && context_.HoldsLease() &&
         (is_last_request_deferred_ || HasRenewed());
}

}  // namespace capsule::control
