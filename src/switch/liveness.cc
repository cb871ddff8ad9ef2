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
// replacement of dead witnesses, and is renewed at every second probe. See
// journal/switch-liveness.md.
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

void Liveness::HandleLeaseRequest(Address sender, const proto::LeaseRequest& request) {
  if (std::optional<proto::LeaseGrant> grant = witness_.HandleRequest(context_.now, request)) {
    *context_.effects.AddMessage(sender).mutable_lease_grant() = *std::move(grant);
  }
}

void Liveness::HandleLeaseGrant(const proto::LeaseGrant& grant) {
  holder_.HandleGrant(context_.now, grant);
  context_.lease_deadline = holder_.expiry();
}

TimePoint Liveness::Poll(const proto::Heartbeat& heartbeat) {
  if (std::exchange(has_progress_job_finished_, false)) {
    for (const auto& [key, probe] : std::exchange(unanswered_probes_, {})) {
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
    if (context_.now + kRenewalAdvance >= GetRenewalTime()) RequestLease();
  }
  if (!is_progress_job_running_ &&
      (!unanswered_probes_.empty() || context_.now >= GetRenewalTime())) {
    is_progress_job_running_ = true;
    context_.effects.AddJob(std::make_unique<memory::SurveyJob>(), [this](auto /*job*/) {
      is_progress_job_running_ = false;
      has_progress_job_finished_ = true;
    });
  }
  return is_progress_job_running_ ? TimePoint::max() : GetRenewalTime();
}

void Liveness::RequestLease() {
  last_request_time_ = context_.now;
  for (const proto::Peer& witness : holder_.witnesses()) {
    if (const absl::StatusOr<Address> address = Address::Parse(witness.node_address());
        address.ok()) {
      *context_.effects.AddMessage(*address).mutable_lease_request() =
          holder_.MakeRequest(context_.now);
    }
  }
}

TimePoint Liveness::GetRenewalTime() const {
  if (holder_.witnesses().empty()) return TimePoint::max();
  if (!context_.HoldsLease()) return last_request_time_ + kRetryInterval;
  const bool skips_probe = holder_.witnesses().size() >= kRedundantWitnessCount &&
                           holder_.expiry() >= last_request_time_ + kLeaseDuration;
  return last_request_time_ + kRenewalInterval + (skips_probe ? kHeartbeatInterval : Duration{});
}

}  // namespace capsule::control
