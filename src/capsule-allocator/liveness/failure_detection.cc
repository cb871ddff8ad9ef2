// The part of SwitchMonitor that decides when a silent switch is excluded and declared down.
#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "liveness/switch_monitor.h"

namespace capsule::allocator {

void SwitchMonitor::DeclareDown(proto::SwitchRecord record) {
  record.set_state(proto::SWITCH_STATE_DOWN);
  if (record.unfenced_generation() == 0) record.set_unfenced_generation(record.generation());
  record.set_generation(state_.IssueGeneration());
  state_.StoreSwitch(std::move(record));
}

bool SwitchMonitor::HasTimedOut(const Contact& contact, Duration timeout) const {
  // After a stall, the answer may be waiting in this replica's queue.
  const bool has_stalled = context_.now < stall_end_time_ + kProbeRoundMargin;
  if (!IsSilentFor(contact, has_stalled ? timeout + 2 * kHeartbeatInterval : timeout) ||
      !contact.unanswered_probe_time ||
      context_.now - *contact.unanswered_probe_time < timeout - kHeartbeatInterval) {
    return false;
  }
  return HasOutlastedIsolation(contact, timeout);
}

bool SwitchMonitor::HasOutlastedIsolation(const Contact& contact, Duration timeout) const {
  const Duration remaining_timeout = timeout - contact.silence_before_isolation;
  return !isolation_time_ && (remaining_timeout <= kSuspicionTimeout ||
                              context_.now - last_isolated_time_ >= remaining_timeout);
}

bool SwitchMonitor::HasInheritedTimeout(const Contact& contact) const {
  const TimePoint max_time = context_.now - kSilenceTimeout;
  return !contact.has_answered && contact.grant_time <= max_time &&
         2 * connected_count_ >= initial_up_count_ &&
         HasOutlastedIsolation(contact, kSilenceTimeout) &&
         (contact.inherited_silence > Duration::zero() || IsSuspected(contact)) &&
         std::ranges::all_of(contact.grant_times,
                             [max_time](const auto& entry) { return entry.second <= max_time; });
}

bool SwitchMonitor::IsExclusionDue(const proto::SwitchRecord& record) {
  const Contact& contact = GetContact(record.spec().id());
  if (HasTimedOut(contact, kUnreachableTimeout)) return !MayHaveQuorum(record, context_.now);
  // While a quorum still grants, the fault may be this leader's.
  return (HasTimedOut(contact, kSilenceTimeout) || HasInheritedTimeout(contact)) &&
         !MayHaveQuorum(record, context_.now - kSilenceTimeout);
}

void SwitchMonitor::AdvanceFence(const proto::SwitchRecord& record) {
  const SwitchId switch_id = record.spec().id();
  if (IsStarved(GetContact(switch_id))) return;
  const auto& usage = state_.allocations().GetSwitchUsage(switch_id);
  if (IsDrainOnly(record)) {
    // It serves without a lease, so its silence proves nothing.
    if (!usage.ids.empty() || !HasTimedOut(GetContact(switch_id), kSilenceTimeout)) return;
  } else if (!record.is_excluded()) {
    if (IsExclusionDue(record)) SetExcluded(record, true);
    return;
  } else if (state_.FindCommittedSession(switch_id) == nullptr || !HasLeaseEnded(record)) {
    return;
  }
  context_.RecordEvent("switch_down", "switch {} stopped answering; it held {} allocations",
                       switch_id, usage.allocation_count);
  proto::SwitchRecord next = record;
  next.set_state(proto::SWITCH_STATE_DOWN);
  next.set_generation(state_.IssueGeneration());
  state_.StoreSwitch(std::move(next));
}

void SwitchMonitor::SetExcluded(proto::SwitchRecord record, bool is_excluded) {
  const SwitchId switch_id = record.spec().id();
  GetContact(switch_id).refusal_times.clear();
  record.set_is_excluded(is_excluded);
  Mutation mutation;
  mutation.commit_callbacks.emplace_back([this, switch_id] {
    GetContact(switch_id).exclusion_sequence = last_exclusion_sequence_ = ledger_.head().sequence();
  });
  state_.StoreSwitch(std::move(record), std::move(mutation));
}

void SwitchMonitor::DetectEndedProcesses() {
  for (const auto& [switch_id, incarnation] : std::exchange(ended_incarnations_, {})) {
    const proto::SwitchRecord* record = state_.FindSwitch(switch_id);
    if (record != nullptr && record->incarnation() == incarnation) RecordExit(*record);
  }
}

void SwitchMonitor::DetectFailures() {
  size_t up_count = 0;
  size_t suspected_count = 0;
  std::vector<SwitchId> unresponsive_ids;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (record.state() != proto::SWITCH_STATE_UP) continue;
    ++up_count;
    const Contact& contact = GetContact(switch_id);
    if (!IsResponsive(contact)) unresponsive_ids.push_back(switch_id);
    if (IsSuspected(contact)) {
      ++suspected_count;
      state_.SetHealthy(switch_id, false);
    }
  }
  UpdateIsolation(suspected_count, up_count);
  // A new leader that has heard few switches may be on the small side of a partition.
  const bool is_majority_silent = 2 * unresponsive_ids.size() > up_count;
  for (const SwitchId switch_id : unresponsive_ids) {
    const proto::SwitchRecord& record = *state_.FindSwitch(switch_id);
    if (record.is_excluded() || !is_majority_silent) AdvanceFence(record);
  }
}

void SwitchMonitor::UpdateIsolation(size_t suspected_count, size_t up_count) {
  if (2 * suspected_count <= up_count) return isolation_time_.reset();
  if (!isolation_time_) {
    isolation_time_ = context_.now;
    for (auto& [switch_id, contact] : contacts_) {
      const Duration silence = context_.now - std::max(contact.time, last_isolated_time_);
      contact.silence_before_isolation = std::max(silence - kSuspicionTimeout, Duration::zero());
    }
    context_.RecordEvent("switches_silent", "{} of {} switches are silent; none is declared down",
                         suspected_count, up_count);
  }
  // When a partition heals, the last switches to answer must not be taken for dead.
  last_isolated_time_ = context_.now;
}

void SwitchMonitor::InheritIsolation() {
  std::vector<Duration> silences;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (record.state() == proto::SWITCH_STATE_UP) {
      silences.push_back(GetContact(switch_id).inherited_silence);
    }
  }
  initial_up_count_ = silences.size();
  if (silences.empty()) return;
  // Most have been silent for at least this long.
  const auto isolation = silences.begin() + (std::ssize(silences) - 1) / 2;
  std::ranges::nth_element(silences, isolation);
  if (*isolation < kSuspicionTimeout) return;
  for (auto& [switch_id, contact] : contacts_) {
    contact.silence_before_isolation =
        std::max(contact.inherited_silence - *isolation, Duration::zero());
  }
  last_isolated_time_ = context_.now;
}

}  // namespace capsule::allocator
