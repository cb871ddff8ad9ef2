// The part of SwitchMonitor that grants cell leases, and proves that one has ended.
#include <algorithm>
#include <utility>

#include "allocator/switch_monitor.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// A switch whose last grant is older waits for neither the next renewal nor the next probe.
constexpr Duration kUrgentGrantAge = kLeaseDuration / 2;
// The last grant of a switch that answers every probe is newer than this.
constexpr Duration kMinPublishedGrantAge = kHeartbeatInterval + kProbeRoundMargin;

Duration GetReportedGrantAge(const proto::Heartbeat& heartbeat, SwitchId subject_id) {
  const auto& ids = heartbeat.excluded_subject_ids();
  const int index = static_cast<int>(std::ranges::find(ids, subject_id) - ids.begin());
  if (index >= std::min(ids.size(), heartbeat.excluded_grant_ages_ms_size())) return {};
  return std::chrono::milliseconds(heartbeat.excluded_grant_ages_ms(index));
}

bool KnowsState(SwitchId switch_id, const proto::SwitchRecord& peer) {
  return std::ranges::count(peer.unaware_switch_ids(), switch_id) == 0;
}

}  // namespace

void SwitchMonitor::HandleLeaseRequest(SwitchId switch_id) {
  Contact& contact = GetContact(switch_id);
  AdvanceGrantTime(switch_id);
  GrantCommittedRequests(contact);
  contact.pending_requests.push_back({context_.now, contact.heartbeat.lease_request()});
  if (!contact.granted_request ||
      context_.now - contact.granted_request->arrival_time > kUrgentGrantAge) {
    SendGrantAfterCommit(switch_id);
  }
}

bool SwitchMonitor::MayGrantCellLease(const proto::SwitchRecord& record) {
  // A halted cell's ledger may lack the loss of the switch's contents, so an expired lease stays
  // so.
  return record.state() == proto::SWITCH_STATE_UP &&
         (!state_.IsHalted() || GetContact(record.spec().id()).heartbeat.holds_lease());
}

void SwitchMonitor::GrantCommittedRequests(Contact& contact) const {
  // A leader without a quorum commits nothing, and its successor may declare the switch down.
  std::vector<ReceivedRequest>& requests = contact.pending_requests;
  const auto end = std::ranges::lower_bound(requests, ledger_.last_commit_start_time(), {},
                                            &ReceivedRequest::arrival_time);
  if (end == requests.begin()) return;
  contact.granted_request = std::move(*std::prev(end));
  requests.erase(requests.begin(), end);
}

void SwitchMonitor::SendGrantAfterCommit(SwitchId switch_id) {
  proto::NodeMessage message;
  proto::LeaseGrant& grant = *message.mutable_lease_grant();
  grant.set_is_from_leader(true);
  *grant.mutable_request() = GetContact(switch_id).heartbeat.lease_request();
  ledger_.RunAfterCommit([this, switch_id, message = std::move(message)] {
    const proto::SwitchRecord* record = state_.FindSwitch(switch_id);
    if (record != nullptr && MayGrantCellLease(*record)) {
      context_.Send(record->spec().node_address(), message);
    }
  });
}

void SwitchMonitor::AdvanceGrantTime(SwitchId switch_id) {
  GetContact(switch_id).grant_time = context_.now;
  ledger_.grant_times().EraseTime(switch_id);
}

void SwitchMonitor::PublishGrantTimes() {
  ledger_.grant_times().ClearTimes();
  for (const auto& [switch_id, record] : state_.switches()) {
    const TimePoint time = GetContact(switch_id).grant_time;
    if (record.state() == proto::SWITCH_STATE_UP && context_.now - time > kMinPublishedGrantAge) {
      ledger_.grant_times().SetTime(switch_id, time);
    }
  }
}

SwitchMonitor::PeerCounts SwitchMonitor::CountPeers(SwitchId switch_id,
                                                    PeerPredicate is_refusing) const {
  PeerCounts counts{.granting_count = state_.FindSwitch(switch_id)->removed_peer_count()};
  for (const auto& [peer_id, peer] : state_.switches()) {
    if (peer_id == switch_id || !IsCellLeaseGrantor(peer_id, state_.switches().size())) continue;
    const bool is_up = peer.state() == proto::SWITCH_STATE_UP;
    const bool is_state_known = KnowsState(switch_id, peer);
    if (is_refusing(peer_id)) {
      if (is_up && is_state_known) ++counts.refusing_count;
    } else if (is_up || !is_state_known) {
      ++counts.granting_count;
    }
  }
  return counts;
}

bool SwitchMonitor::MayGetPeerQuorum(SwitchId switch_id, PeerPredicate is_refusing) const {
  const auto [granting_count, refusing_count] = CountPeers(switch_id, is_refusing);
  return granting_count > 0 && granting_count >= refusing_count;
}

bool SwitchMonitor::IsExcludedSince(SwitchId switch_id, TimePoint max_grant_time) {
  const Contact& contact = GetContact(switch_id);
  if (!contact.exclusion || !contact.final_exclusion) return false;
  const auto make_predicate = [max_grant_time](const Exclusion& exclusion) {
    return [&exclusion, max_grant_time](SwitchId peer_id) {
      const auto entry = exclusion.grant_times.find(peer_id);
      return entry != exclusion.grant_times.end() && entry->second <= max_grant_time;
    };
  };
  if (MayGetPeerQuorum(switch_id, make_predicate(*contact.exclusion))) return false;
  const PeerCounts counts = CountPeers(switch_id, make_predicate(*contact.final_exclusion));
  return counts.refusing_count > 0 || counts.granting_count == 0;
}

bool SwitchMonitor::HasCellLeaseEnded(SwitchId switch_id) {
  const TimePoint max_grant_time = context_.now - kFenceDelay;
  return GetContact(switch_id).grant_time <= max_grant_time &&
         IsExcludedSince(switch_id, max_grant_time);
}

void SwitchMonitor::UpdateExclusions() {
  // Those that are up first, and then the newest declarations.
  std::vector<std::pair<uint64_t, SwitchId>> ranked_ids;
  for (const auto& [switch_id, record] : state_.switches()) {
    Contact& contact = GetContact(switch_id);
    // A halted cell's ledger may lack the return of the switch.
    const bool has_returned = state_.IsHalted() && contact.heartbeat.holds_lease();
    // A recovery declares every switch down, and waits for each to confirm that.
    if (record.state() == proto::SWITCH_STATE_DOWN && !has_returned &&
        !state_.cell().recovering()) {
      ranked_ids.emplace_back(record.generation(), switch_id);
    } else if ((contact.is_exclusion_due || contact.awaits_lease_end) && !state_.IsHalted()) {
      ranked_ids.emplace_back(UINT64_MAX, switch_id);
    } else {
      contact.exclusion.reset();
    }
  }
  std::ranges::sort(ranked_ids, std::greater{});
  excluded_ids_.clear();
  for (const auto& [rank, switch_id] : ranked_ids) {
    Contact& contact = GetContact(switch_id);
    const bool is_final =
        rank != UINT64_MAX || contact.is_final_exclusion_due || contact.awaits_lease_end;
    if (!contact.exclusion || !is_final) contact.final_exclusion.reset();
    if (excluded_ids_.size() < kMaxExcludedSwitches) {
      excluded_ids_.push_back(switch_id);
      if (!contact.exclusion) contact.exclusion = Exclusion{probe_counter_};
      if (is_final && !contact.final_exclusion) contact.final_exclusion = Exclusion{probe_counter_};
    } else {
      contact.exclusion.reset();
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
    if (!contact.exclusion || is_known_down) continue;
    if (contact.final_exclusion) {
      probe.add_excluded_switch_ids(switch_id);
    } else {
      probe.add_suspected_switch_ids(switch_id);
    }
  }
}

void SwitchMonitor::RecordExclusionConfirmations(const proto::Heartbeat& heartbeat) {
  for (const SwitchId switch_id : excluded_ids_) {
    Contact& contact = GetContact(switch_id);
    const proto::SwitchRecord* record = state_.FindSwitch(switch_id);
    if (record == nullptr || record->state() != proto::SWITCH_STATE_UP) continue;
    const TimePoint reported_time = context_.now - GetReportedGrantAge(heartbeat, switch_id);
    for (std::optional<Exclusion>* stage : {&contact.exclusion, &contact.final_exclusion}) {
      if (!*stage || heartbeat.probe().counter() < (*stage)->probe_counter) continue;
      TimePoint& time =
          (*stage)->grant_times.try_emplace(heartbeat.switch_id(), reported_time).first->second;
      time = std::min(time, reported_time);
    }
  }
}

bool SwitchMonitor::KnowsOtherPeer(SwitchId switch_id, SwitchId ignored_id) const {
  return std::ranges::any_of(state_.switches(), [&](const auto& entry) {
    const auto& [peer_id, peer] = entry;
    return peer_id != switch_id && peer_id != ignored_id &&
           peer.state() == proto::SWITCH_STATE_UP &&
           IsCellLeaseGrantor(peer_id, state_.switches().size()) && KnowsState(switch_id, peer);
  });
}

void SwitchMonitor::StoreNewState(proto::SwitchRecord record) {
  const SwitchId switch_id = record.spec().id();
  const std::optional<Exclusion>& exclusion = GetContact(switch_id).exclusion;
  record.clear_unaware_switch_ids();
  for (const auto& [other_id, other] : state_.switches()) {
    // A peer that excludes the switch counts its grants only together with those of all its other
    // peers. If it has any, that is as safe as knowing that the switch is down.
    if (exclusion && exclusion->grant_times.contains(other_id) &&
        KnowsOtherPeer(other_id, switch_id)) {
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
  const Contact& contact = GetContact(switch_id);
  const bool have_grants_expired =
      contact.exit_time && context_.now >= *contact.exit_time + kFenceDelay;
  proto::SwitchRecord next = record;
  next.clear_unaware_switch_ids();
  for (const SwitchId other_id : record.unaware_switch_ids()) {
    const SwitchSession* other = publisher_.FindSession(other_id);
    if (have_grants_expired || other == nullptr ||
        other->record().state() != proto::SWITCH_STATE_UP) {
      continue;
    }
    if (other->confirmed_sequence() < contact.state_sequence) {
      next.add_unaware_switch_ids(other_id);
    } else {
      // A lease outlasts the membership under which it was granted.
      AdvanceGrantTime(other_id);
    }
  }
  if (next.unaware_switch_ids_size() < record.unaware_switch_ids_size()) {
    state_.StoreSwitch(std::move(next));
  }
}

void SwitchMonitor::PrepareRemoval(const proto::SwitchRecord& record, bool is_forced,
                                   Mutation& mutation) {
  const SwitchId switch_id = record.spec().id();
  if (!IsCellLeaseGrantor(switch_id, state_.switches().size())) return;
  const bool has_stopped = HasExited(switch_id) || (is_forced && !IsResponsive(switch_id));
  for (const auto& [other_id, other] : state_.switches()) {
    if (other_id == switch_id || other.state() != proto::SWITCH_STATE_UP ||
        (record.state() != proto::SWITCH_STATE_UP && KnowsState(other_id, record))) {
      continue;
    }
    if (has_stopped) {
      AdvanceGrantTime(other_id);
    } else {
      proto::SwitchRecord next = other;
      next.set_removed_peer_count(next.removed_peer_count() + 1);
      state_.StoreSwitch(std::move(next));
    }
  }
  ++uncommitted_removal_count_;
  mutation.commit_callbacks.emplace_back([this] { --uncommitted_removal_count_; });
}

void SwitchMonitor::UpdateRemovedPeerCount(const proto::SwitchRecord& record) {
  if (record.removed_peer_count() == 0 || uncommitted_removal_count_ > 0) return;
  const SwitchSession* session = state_.FindCommittedSession(record.spec().id());
  if (session == nullptr || !session->HasConfirmedMembership()) return;
  AdvanceGrantTime(record.spec().id());
  proto::SwitchRecord next = record;
  next.clear_removed_peer_count();
  state_.StoreSwitch(std::move(next));
}

}  // namespace capsule::allocator
