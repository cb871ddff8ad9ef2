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
// Keeps a Probe within one datagram.
constexpr size_t kMaxExcludedSwitches = 200;

}  // namespace

void SwitchMonitor::DeclareDown(proto::SwitchRecord record) {
  record.set_state(proto::SWITCH_STATE_DOWN);
  if (record.unfenced_generation() == 0) record.set_unfenced_generation(record.generation());
  record.set_generation(state_.IssueGeneration());
  StoreNewState(std::move(record));
}

void SwitchMonitor::StoreNewState(proto::SwitchRecord record) {
  const SwitchId switch_id = record.spec().id();
  record.clear_unaware_switch_ids();
  for (const auto& [other_id, other] : state_.switches()) {
    // A peer that excludes the switch forms no majority with it, like one that knows it is down.
    if (record.state() == proto::SWITCH_STATE_DOWN &&
        IsResponsiveSince(other_id, GetExclusionCounter(switch_id))) {
      continue;
    }
    if (other_id != switch_id && other.state() == proto::SWITCH_STATE_UP &&
        IsCellLeaseGrantor(switch_id, state_.switches().size())) {
      record.add_unaware_switch_ids(other_id);
    }
  }
  Mutation mutation;
  mutation.commit_callbacks.emplace_back(
      [this, switch_id] { GetContact(switch_id).state_sequence = ledger_.head().sequence(); });
  state_.StoreSwitch(std::move(record), std::move(mutation));
}

void SwitchMonitor::UpdateUnawareSwitches(const proto::SwitchRecord& record) {
  const SwitchId switch_id = record.spec().id();
  if (record.unaware_switch_ids().empty() || state_.FindCommittedSession(switch_id) == nullptr) {
    return;
  }
  proto::SwitchRecord next = record;
  next.clear_unaware_switch_ids();
  for (const SwitchId other_id : record.unaware_switch_ids()) {
    const SwitchSession* other = publisher_.FindSession(other_id);
    if (other != nullptr && other->record().state() == proto::SWITCH_STATE_UP &&
        other->confirmed_sequence() < GetContact(switch_id).state_sequence) {
      next.add_unaware_switch_ids(other_id);
    }
  }
  if (next.unaware_switch_ids_size() < record.unaware_switch_ids_size()) {
    state_.StoreSwitch(std::move(next));
  }
}

void SwitchMonitor::UpdateExclusions() {
  // Those that are up first, and then the newest declarations.
  std::vector<std::pair<uint64_t, SwitchId>> ranked_ids;
  for (const auto& [switch_id, record] : state_.switches()) {
    // A halted cell's ledger may lack the return of the switch.
    const bool has_returned = state_.IsHalted() && GetContact(switch_id).heartbeat.holds_lease();
    // A recovery declares every switch down, and waits for each to confirm that.
    if (record.state() == proto::SWITCH_STATE_DOWN && !has_returned &&
        !state_.cell().recovering()) {
      ranked_ids.emplace_back(record.generation(), switch_id);
    } else if (GetContact(switch_id).is_exclusion_due && !state_.IsHalted()) {
      ranked_ids.emplace_back(UINT64_MAX, switch_id);
    } else {
      GetContact(switch_id).exclusion_counter.reset();
    }
  }
  std::ranges::sort(ranked_ids, std::greater{});
  excluded_ids_.clear();
  for (const auto& [rank, switch_id] : ranked_ids) {
    Contact& contact = GetContact(switch_id);
    std::optional<uint64_t>& counter = contact.exclusion_counter;
    std::optional<uint64_t>& final_counter = contact.final_exclusion_counter;
    const bool is_final = rank != UINT64_MAX || contact.is_final_exclusion_due;
    if (!counter || !is_final) final_counter.reset();
    if (excluded_ids_.size() < kMaxExcludedSwitches) {
      excluded_ids_.push_back(switch_id);
      counter = counter.value_or(probe_counter_);
      if (is_final) final_counter = final_counter.value_or(probe_counter_);
    } else {
      counter.reset();
    }
  }
}

void SwitchMonitor::AddExclusions(SwitchId recipient_id, proto::Probe& probe) {
  const SwitchSession* recipient = publisher_.FindSession(recipient_id);
  for (const SwitchId switch_id : excluded_ids_) {
    const Contact& contact = GetContact(switch_id);
    const SwitchSession* session = state_.FindCommittedSession(switch_id);
    const bool is_known_down = session != nullptr && recipient != nullptr &&
                               session->record().state() == proto::SWITCH_STATE_DOWN &&
                               recipient->confirmed_sequence() >= contact.state_sequence;
    if (!contact.exclusion_counter || is_known_down) continue;
    if (contact.final_exclusion_counter) {
      probe.add_excluded_switch_ids(switch_id);
    } else {
      probe.add_suspected_switch_ids(switch_id);
    }
  }
}

uint64_t SwitchMonitor::GetExclusionCounter(SwitchId switch_id) {
  return GetContact(switch_id).exclusion_counter.value_or(UINT64_MAX);
}

bool SwitchMonitor::IsResponsiveSince(SwitchId switch_id, uint64_t min_probe_counter) const {
  return IsResponsive(switch_id) && !IsAwaitingAnswer(switch_id, min_probe_counter);
}

SwitchMonitor::PeerCounts SwitchMonitor::CountPeers(SwitchId switch_id,
                                                    uint64_t min_probe_counter) const {
  size_t silent_count = 0;
  size_t responsive_count = 0;
  for (const auto& [peer_id, peer] : state_.switches()) {
    if (peer_id == switch_id || !IsCellLeaseGrantor(peer_id, state_.switches().size())) continue;
    const bool is_up = peer.state() == proto::SWITCH_STATE_UP;
    const bool is_state_known = std::ranges::count(peer.unaware_switch_ids(), switch_id) == 0;
    if (IsResponsiveSince(peer_id, min_probe_counter)) {
      if (is_up && is_state_known) ++responsive_count;
    } else if (is_up || (!is_state_known && !HasExited(peer_id))) {
      ++silent_count;
    }
  }
  return {.silent_count = silent_count, .responsive_count = responsive_count};
}

bool SwitchMonitor::MayKeepCellLease(SwitchId switch_id, uint64_t min_probe_counter) const {
  const auto [silent_count, responsive_count] = CountPeers(switch_id, min_probe_counter);
  // The crash of a single switch always needs a loss notice.
  return silent_count > 0 && silent_count >= responsive_count;
}

bool SwitchMonitor::IsExclusionConfirmed(SwitchId switch_id) {
  if (MayKeepCellLease(switch_id, GetExclusionCounter(switch_id))) return false;
  const PeerCounts counts =
      CountPeers(switch_id, GetContact(switch_id).final_exclusion_counter.value_or(UINT64_MAX));
  return counts.responsive_count > 0 || counts.silent_count == 0;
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
  context_.RecordEvent("switch_down", "switch {} stopped answering; it held {} allocations",
                       switch_id, state_.allocations().GetSwitchUsage(switch_id).allocation_count);
  DeclareDown(record);
}

void SwitchMonitor::DetectEndedProcesses() {
  for (const auto& [switch_id, record] : state_.switches()) {
    const Contact& contact = GetContact(switch_id);
    if (contact.ended_incarnation != record.incarnation()) continue;
    // After the timeout, no switch that has ended together with this one gets its allocations.
    if (!contact.has_answered || HasTimedOut(contact, kSilenceTimeout)) RecordExit(record);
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
    if (IsStarved(contact) || (has_allocations && MayKeepCellLease(switch_id, 0))) continue;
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
    if (has_allocations && !IsExclusionConfirmed(switch_id)) {
      is_exclusion_late |= !contact.exclusion_counter || !contact.final_exclusion_counter;
      continue;
    }
    DeclareSilentSwitchDown(record);
  }
  // A new leader can find the timeout over, and must not delay the notice by a round.
  if (is_exclusion_late && excluded_ids_.size() < kMaxExcludedSwitches) {
    probe_time_ = context_.now;
    StartProbeRound();
    SendProbes();
  }
}

}  // namespace capsule::allocator
