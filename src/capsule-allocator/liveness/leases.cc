// The part of SwitchMonitor that grants leases, assigns grantors, and proves that a lease has
// ended. spec/leases.pml models it.
#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/lease_quorum.h"
#include "base/status.h"
#include "liveness/switch_monitor.h"

namespace capsule::allocator {
namespace {

// A switch whose last grant is older waits for neither the next renewal nor the next probe.
constexpr Duration kUrgentGrantAge = kLeaseDuration / 2;
// The last grant of a switch that answers every probe is newer than this.
constexpr Duration kMinPublishedGrantAge = kHeartbeatInterval + kProbeRoundMargin;

}  // namespace

void SwitchMonitor::HandleLeaseRequest(SwitchId switch_id) {
  Contact& contact = GetContact(switch_id);
  contact.grant_time = context_.now;
  ledger_.grant_times().EraseTime(switch_id);
  GrantCommittedRequests(contact);
  contact.pending_requests.push_back({context_.now, contact.heartbeat.lease_request()});
  if (!contact.granted_request ||
      context_.now - contact.granted_request->arrival_time > kUrgentGrantAge) {
    SendGrantAfterCommit(switch_id);
  }
}

bool SwitchMonitor::MayGrantLease(const proto::SwitchRecord& record) {
  // A halted ledger may lack the loss of the switch's contents, so an expired lease stays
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
    if (record != nullptr && MayGrantLease(*record)) {
      context_.Send(record->spec().node_address(), message);
    }
  });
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

absl::Status SwitchMonitor::PrepareRemoval(SwitchId switch_id) {
  if (removal_end_times_.insert_or_assign(switch_id, context_.now + kRemovalAttemptDuration)
          .second) {
    grantor_change_count_.reset();
  }
  if (!IsGrantor(switch_id)) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable,
                   "switch {} grants leases until every other switch has confirmed its removal or "
                   "is down. If some stay silent, start them, or power the switch off and force "
                   "the removal",
                   switch_id);
}

void SwitchMonitor::FinishRemoval(SwitchId switch_id, bool is_powered_off) {
  removal_end_times_.erase(switch_id);
  if (!is_powered_off || !IsGrantor(switch_id)) return;
  power_off_time_ = context_.now;
  GrantorHistories histories = state_.fleet().grantor_histories();
  for (auto& [cell, history] : histories) {
    for (proto::GrantorSet& set : *history.mutable_sets()) {
      if (std::ranges::count(set.switch_ids(), switch_id) > 0) {
        set.add_powered_off_switch_ids(switch_id);
      }
    }
  }
  state_.StoreGrantorHistories(std::move(histories));
}

void SwitchMonitor::UpdateGrantorSets() {
  const auto has_ended = [this](const auto& entry) { return context_.now >= entry.second; };
  if (std::erase_if(removal_end_times_, has_ended) > 0) grantor_change_count_.reset();
  if (grantor_change_count_ == state_.switch_change_count() && !has_earlier_grantor_sets_) return;
  grantor_change_count_ = state_.switch_change_count();
  SwitchRecords records;
  // The oldest version that a switch of each cell may use.
  std::map<uint32_t, uint64_t> min_versions;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (!IsBeingRemoved(switch_id)) records.push_back(&record);
    uint64_t& version = min_versions.try_emplace(record.spec().cell(), UINT64_MAX).first->second;
    if (TakesPartInLeases(record)) {
      version = std::min(version, GetContact(switch_id).grantor_set_version);
    }
  }
  SortByRack(records);
  const GrantorHistories& current = state_.fleet().grantor_histories();
  GrantorHistories histories;
  bool has_changed = current.size() != min_versions.size();
  has_earlier_grantor_sets_ = false;
  for (const auto& [cell, min_version] : min_versions) {
    proto::GrantorHistory& history = histories[cell];
    if (current.contains(cell)) history = current.at(cell);
    // A lease from a dropped set began before the confirming heartbeat, and so before `grant_time`.
    while (history.sets_size() > 1 && history.sets(1).version() <= min_version) {
      history.mutable_sets()->DeleteSubrange(0, 1);
      has_changed = true;
    }
    const uint64_t next_version = state_.fleet().last_generation() + 1;
    has_changed |= AppendGrantorSet(ChooseGrantors(cell, records), next_version, history);
    has_earlier_grantor_sets_ |= history.sets_size() > 1;
  }
  if (has_changed) {
    state_.IssueGeneration();
    state_.StoreGrantorHistories(std::move(histories));
  }
  cells_by_grantor_ = IndexCellsByGrantor(state_.fleet().grantor_histories());
}

void SwitchMonitor::UpdateSuspectedSwitches() {
  suspected_ids_by_cell_.clear();
  for (const auto& [switch_id, record] : state_.switches()) {
    if (TakesPartInLeases(record) && !IsResponsive(GetContact(switch_id))) {
      suspected_ids_by_cell_[record.spec().cell()].push_back(switch_id);
    }
  }
}

void SwitchMonitor::AddSuspectedSwitches(SwitchId grantor_id, proto::Probe& probe) const {
  if (suspected_ids_by_cell_.empty()) return;
  const auto cells = cells_by_grantor_.find(grantor_id);
  if (cells == cells_by_grantor_.end()) return;
  auto& ids = *probe.mutable_suspected_switch_ids();
  for (const uint32_t cell : cells->second) {
    const auto suspected = suspected_ids_by_cell_.find(cell);
    if (suspected == suspected_ids_by_cell_.end()) continue;
    ids.Add(suspected->second.begin(), suspected->second.end());
  }
  if (ids.size() <= kMaxSuspectedSwitchesPerProbe) return;
  const auto start = static_cast<int>(probe_counter_ * kMaxSuspectedSwitchesPerProbe % ids.size());
  std::rotate(ids.begin(), ids.begin() + start, ids.end());
  ids.Truncate(kMaxSuspectedSwitchesPerProbe);
}

void SwitchMonitor::HandleGrantAges(const proto::Heartbeat& heartbeat) {
  using std::chrono::milliseconds;
  const auto& subject_ids = heartbeat.probe().suspected_switch_ids();
  if (heartbeat.grant_ages_ms_size() != subject_ids.size()) return;
  const SwitchId grantor_id = heartbeat.switch_id();
  const TimePoint start_time = context_.now - milliseconds(heartbeat.uptime_ms());
  for (int index = 0; index < subject_ids.size(); ++index) {
    const SwitchId subject_id = subject_ids[index];
    const proto::SwitchRecord* record = state_.FindSwitch(subject_id);
    // A switch's own heartbeat is a sign of life, and no report of a grantor.
    if (subject_id == grantor_id || record == nullptr || !TakesPartInLeases(*record)) continue;
    Contact& subject = GetContact(subject_id);
    if (IsResponsive(subject)) continue;
    const TimePoint grant_time = context_.now - milliseconds(heartbeat.grant_ages_ms(index));
    bool is_new = subject.grant_times.insert_or_assign(grantor_id, grant_time).second;
    if (record->is_excluded() && state_.FindCommittedSession(subject_id) != nullptr &&
        heartbeat.term() == ledger_.head().term() &&
        heartbeat.sequence() >= subject.exclusion_sequence) {
      const TimePoint refusal_time = std::max(grant_time, start_time);
      const auto [entry, is_first] = subject.refusal_times.try_emplace(grantor_id, refusal_time);
      entry->second = std::min(entry->second, refusal_time);
      is_new |= is_first;
    }
    // After a failover the timeouts may be over, and the notice must not wait for a tick.
    if (is_new) AdvanceFence(*record);
  }
}

bool SwitchMonitor::MayHaveQuorum(const proto::SwitchRecord& record, TimePoint max_grant_time) {
  const auto history = state_.fleet().grantor_histories().find(record.spec().cell());
  if (history == state_.fleet().grantor_histories().end()) return false;
  const Contact& subject = GetContact(record.spec().id());
  const auto& times = record.is_excluded() ? subject.refusal_times : subject.grant_times;
  // Returns a bound of the grantor's last grant.
  const auto get_grant_time = [&](const proto::GrantorSet& set, SwitchId grantor_id) {
    if (std::ranges::count(set.powered_off_switch_ids(), grantor_id) > 0) {
      return record.is_excluded() ? power_off_time_ : TimePoint::min();
    }
    const auto grantor = contacts_.find(grantor_id);
    if (grantor == contacts_.end()) return TimePoint::max();
    const std::optional<TimePoint>& exit_time = grantor->second.exit_time;
    if (exit_time && !record.is_excluded()) return TimePoint::min();
    const auto time = times.find(grantor_id);
    const bool is_known =
        time != times.end() && (record.is_excluded() || IsResponsive(grantor->second));
    return std::min(is_known ? time->second : TimePoint::max(),
                    exit_time.value_or(TimePoint::max()));
  };
  return std::ranges::any_of(
      ListUsableSets(history->second, subject.grantor_set_version), [&](const auto* set) {
        return FindQuorumTime(record.spec().id(), set->switch_ids(), set->quorum(),
                              [&](SwitchId id) { return get_grant_time(*set, id); }) >
               max_grant_time;
      });
}

bool SwitchMonitor::HasLeaseEnded(const proto::SwitchRecord& record) {
  const TimePoint max_grant_time = context_.now - kFenceDelay;
  return GetContact(record.spec().id()).grant_time <= max_grant_time &&
         !MayHaveQuorum(record, max_grant_time);
}

bool SwitchMonitor::IsGrantor(SwitchId switch_id) const {
  return IndexCellsByGrantor(state_.fleet().grantor_histories()).contains(switch_id);
}

}  // namespace capsule::allocator
