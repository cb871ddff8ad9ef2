// The part of SwitchMonitor that decides when a silent switch is declared down.
#include <algorithm>
#include <utility>

#include "allocator/switch_monitor.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// A switch is excluded this long before its timeout, so that every peer that is still responsive at
// the timeout has confirmed the exclusion.
constexpr Duration kExclusionLeadTime =
    kSuspicionTimeout + 2 * kHeartbeatInterval + kProbeRoundMargin;
// Until then it gets conditional grants, so a pause of kMaxPauseDuration needs no leader to end.
constexpr Duration kFinalExclusionLeadTime =
    kSilenceTimeout - kMaxPauseDuration - kHeartbeatInterval;

}  // namespace

void SwitchMonitor::DeclareDown(proto::SwitchRecord record) {
  record.set_state(proto::SWITCH_STATE_DOWN);
  if (record.unfenced_generation() == 0) record.set_unfenced_generation(record.generation());
  record.set_generation(state_.IssueGeneration());
  StoreNewState(std::move(record));
}

bool SwitchMonitor::HasTimedOut(const Contact& contact, Duration timeout) const {
  // After a stall, the answer may be waiting in this replica's queue.
  const bool has_stalled = context_.now < stall_end_time_ + kProbeRoundMargin;
  return IsSilentFor(contact, has_stalled ? timeout + 2 * kHeartbeatInterval : timeout) &&
         contact.unanswered_probe_time &&
         context_.now - *contact.unanswered_probe_time >= timeout - kHeartbeatInterval;
}

Duration SwitchMonitor::GetSilenceTimeout(const proto::SwitchRecord& record) {
  // The switch asks only one of its witness sets, and the leader cannot know which.
  const SwitchId switch_id = record.spec().id();
  bool has_timed_out = !GetContact(switch_id).has_answered;
  bool is_unanimous = has_timed_out;
  bool is_witnessed = true;
  bool has_responsive_witnesses = true;
  for (const proto::WitnessSet& set : record.witness_sets()) {
    size_t responsive_count = 0;
    size_t reporting_count = 0;
    int64_t timed_out_count = 0;
    for (const SwitchId witness_id : set.switch_ids()) {
      const Contact& witness = GetContact(witness_id);
      if (!IsResponsive(witness)) continue;
      ++responsive_count;
      reporting_count += std::ranges::count(witness.heartbeat.silent_subject_ids(), switch_id);
      timed_out_count += std::ranges::count(witness.heartbeat.timed_out_subject_ids(), switch_id);
    }
    has_timed_out &= timed_out_count > set.switch_ids_size() / 2;
    is_unanimous &= timed_out_count > 0 && std::cmp_equal(timed_out_count, responsive_count);
    // Witnesses that still hear the switch outweigh the others if they are enough for a lease.
    is_witnessed &= reporting_count > 0 &&
                    std::cmp_less(2 * (responsive_count - reporting_count), set.switch_ids_size());
    has_responsive_witnesses &= responsive_count > 0;
  }
  // The witnesses' timeout began before this leader's term.
  if (has_timed_out) return Duration::zero();
  if (is_unanimous) return kFirstAnswerTimeout;
  if (is_witnessed) return kSilenceTimeout;
  return has_responsive_witnesses ? kUnreachableTimeout : kUnwitnessedTimeout;
}

void SwitchMonitor::DeclareSilentSwitchDown(const proto::SwitchRecord& record) {
  const SwitchId switch_id = record.spec().id();
  GetContact(switch_id).awaits_lease_end = false;
  context_.RecordEvent("switch_down", "switch {} stopped answering; it held {} allocations",
                       switch_id, state_.allocations().GetSwitchUsage(switch_id).allocation_count);
  DeclareDown(record);
}

void SwitchMonitor::DetectEndedProcesses() {
  for (const auto& [switch_id, record] : state_.switches()) {
    if (GetContact(switch_id).ended_incarnation == record.incarnation()) RecordExit(record);
  }
}

void SwitchMonitor::DetectEndedLeases() {
  for (const auto& [switch_id, record] : state_.switches()) {
    const Contact& contact = GetContact(switch_id);
    if (record.state() == proto::SWITCH_STATE_UP && contact.awaits_lease_end &&
        !IsStarved(contact) && HasCellLeaseEnded(switch_id)) {
      DeclareSilentSwitchDown(record);
    }
  }
}

void SwitchMonitor::DetectFailures() {
  size_t up_count = 0;
  size_t suspected_count = 0;
  std::vector<SwitchId> unresponsive_ids;
  std::vector<WitnessCandidate> candidates;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (record.state() != proto::SWITCH_STATE_UP) continue;
    Contact& contact = GetContact(switch_id);
    contact.is_exclusion_due = false;
    ++up_count;
    if (!IsResponsive(contact)) unresponsive_ids.push_back(switch_id);
    if (IsSuspected(contact)) {
      ++suspected_count;
      state_.SetHealthy(switch_id, false);
    }
    if (!IsSilentFor(contact, kWitnessReplacementTimeout)) {
      candidates.push_back({switch_id, record.spec().rack()});
    }
  }
  witnesses_.SetCandidates(std::move(candidates));

  if (2 * suspected_count > up_count) {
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
    return;
  }
  isolation_time_.reset();
  // A new leader that has heard few switches may be on the small side of a partition.
  if (2 * unresponsive_ids.size() > up_count) return;
  bool is_exclusion_late = false;
  for (const SwitchId switch_id : unresponsive_ids) {
    const proto::SwitchRecord& record = *state_.FindSwitch(switch_id);
    const Duration timeout = GetSilenceTimeout(record);
    Contact& contact = GetContact(switch_id);
    const bool has_allocations = !state_.allocations().GetSwitchUsage(switch_id).ids.empty();
    const auto is_responsive = [this](SwitchId peer_id) { return IsResponsive(peer_id); };
    if (IsStarved(contact)) continue;
    // A switch of an earlier release may serve without a lease, so its silence proves nothing.
    if (has_allocations && (IsDrainOnly(record) || MayGetPeerQuorum(switch_id, is_responsive))) {
      continue;
    }
    Duration remaining_timeout =
        std::max(timeout, kSilenceTimeout) - contact.silence_before_isolation;
    // The timeout ended before the isolation was noticed. Only the exclusion was unconfirmed.
    if (remaining_timeout <= kSuspicionTimeout) remaining_timeout = Duration::zero();
    const TimePoint declaration_time =
        std::max(contact.time + timeout, last_isolated_time_ + remaining_timeout);
    contact.is_exclusion_due = context_.now + kExclusionLeadTime >= declaration_time;
    contact.is_final_exclusion_due = context_.now + kFinalExclusionLeadTime >= declaration_time;
    if (!HasTimedOut(contact, timeout) || context_.now - last_isolated_time_ < remaining_timeout)
      continue;
    if (!has_allocations) {
      DeclareSilentSwitchDown(record);
    } else if (IsExcludedSince(switch_id, context_.now)) {
      contact.awaits_lease_end = true;
    } else {
      is_exclusion_late |= !contact.exclusion || !contact.final_exclusion;
    }
  }
  // A new leader can find the timeout over, and must not delay the notice by a round.
  if (is_exclusion_late && excluded_ids_.size() < kMaxExcludedSwitches) {
    probe_time_ = context_.now;
    StartProbeRound();
    SendProbes();
  }
}

}  // namespace capsule::allocator
