#include "liveness/switch_monitor.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// Absent for an Inspection, which its call ID attributes.
std::optional<SwitchId> FindClaimedSwitchId(const proto::NodeMessage& message) {
  if (message.has_heartbeat()) return message.heartbeat().switch_id();
  if (message.has_report()) return message.report().switch_id();
  if (message.has_probe_request()) return message.probe_request().switch_id();
  if (message.has_exit_report()) return message.exit_report().switch_id();
  return std::nullopt;
}

}  // namespace

bool IsFenced(const proto::SwitchRecord& record) {
  return record.state() != proto::SWITCH_STATE_UP && record.unfenced_generation() == 0;
}

bool IsRegisteredAt(const proto::SwitchRecord* record, const std::string& address) {
  // The operator's spelling of an address need not be the canonical one.
  return record != nullptr &&
         (record->spec().node_address() == address ||
          Address::Parse(record->spec().node_address()) == Address::Parse(address));
}

SwitchMonitor::SwitchMonitor(Context& context, Ledger& ledger, Publisher& publisher,
                             LedgerState& state)
    : context_(context), ledger_(ledger), publisher_(publisher), state_(state) {}

void SwitchMonitor::Tick() {
  if (context_.now - std::exchange(tick_time_, context_.now) > kProbeRoundMargin) {
    stall_end_time_ = context_.now;
  }
  if (context_.now >= probe_time_) StartProbeRound();
  if (probe_counter_ == 1 && context_.now >= probe_retry_time_) ScheduleProbes();
  SendProbes();
  if (state_.IsHalted() || !HasFinishedFirstProbeRound()) return;
  DetectEndedProcesses();
  if (steady_change_count_ != state_.switch_change_count()) {
    steady_change_count_ = state_.switch_change_count();
    DetectFailures();
    if (!UpdateSwitches()) steady_change_count_.reset();
  }
  UpdateGrantorSets();
}

bool SwitchMonitor::CheckSender(const proto::NodeMessage& message) {
  const std::optional<SwitchId> claimed_id = FindClaimedSwitchId(message);
  if (!claimed_id || IsRegisteredAt(state_.FindSwitch(*claimed_id), message.sender())) return true;
  const SwitchId probed_id = message.heartbeat().probe().switch_id();
  if (IsRegisteredAt(state_.FindSwitch(probed_id), message.sender())) {
    Contact& contact = GetContact(probed_id);
    contact.unexpected_id = *claimed_id;
    contact.unexpected_id_time = context_.now;
  }
  return false;
}

SwitchId SwitchMonitor::GetUnexpectedId(SwitchId switch_id) const {
  const auto contact = contacts_.find(switch_id);
  return contact != contacts_.end() &&
                 context_.now - contact->second.unexpected_id_time < kSilenceTimeout
             ? contact->second.unexpected_id
             : 0;
}

void SwitchMonitor::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  const SwitchId switch_id = heartbeat.switch_id();
  const proto::SwitchRecord* record = state_.FindSwitch(switch_id);
  if (record == nullptr) return;
  Contact& contact = GetContact(switch_id);
  const uint64_t counter = heartbeat.probe().counter();
  const bool is_new_incarnation = record->state() == proto::SWITCH_STATE_JOINING ||
                                  heartbeat.incarnation() != record->incarnation();
  // Also the second answer in one round has news.
  if (!state_.IsHalted() && IsProbeAfter(heartbeat.probe(), 0)) HandleGrantAges(heartbeat);
  if (!IsProbeAfter(heartbeat.probe(),
                    is_new_incarnation ? GetSupersededCounter(contact) : contact.probe_counter)) {
    return;
  }
  if (!std::exchange(contact.has_answered, true) && record->state() == proto::SWITCH_STATE_UP &&
      (heartbeat.holds_lease() || is_new_incarnation)) {
    ++connected_count_;
  }
  contact.exit_time.reset();
  contact.grant_times.clear();
  contact.grantor_set_version =
      heartbeat.term() == ledger_.head().term() ? heartbeat.grantor_set_version() : 0;
  contact.probe_counter = counter;
  contact.time = context_.now;
  contact.unanswered_probe_time.reset();
  // A leader that cannot commit grants no lease and may send no Configure, which no switch causes.
  const bool is_ledger_current = context_.now - ledger_.last_commit_time() < kSuspicionTimeout;
  contact.leaseless_heartbeat_count =
      heartbeat.holds_lease() ? 0 : contact.leaseless_heartbeat_count + (is_ledger_current ? 1 : 0);
  contact.heartbeat = heartbeat;
  HandleLeaseRequest(switch_id);
  if (state_.IsHalted()) return;
  if (record->state() != proto::SWITCH_STATE_UP) steady_change_count_.reset();
  if (record->state() == proto::SWITCH_STATE_UP && record->is_excluded()) {
    SetExcluded(*record, false);
  }
  RecordDataAddress(*record, heartbeat.data_address());

  SwitchSession* session = publisher_.FindSession(switch_id);
  if (session != nullptr) session->HandleHeartbeat(heartbeat, is_ledger_current);
  const bool is_stalled = session != nullptr && session->IsStalled();
  state_.WakeWaiters(switch_id);
  if (is_new_incarnation) {
    contact.incarnation_counter = probe_counter_;
    proto::SwitchRecord next = *record;
    next.set_incarnation(heartbeat.incarnation());
    next.set_protocol_version(heartbeat.protocol_version());
    if (heartbeat.sequence() != 0) {
      // It has had a Configure that the ledger does not know of, as before a removal or a restore,
      // and may hold lost epochs. Like any switch that is down, it is admitted once it is empty.
      DeclareDown(std::move(next));
    } else {
      next.set_generation(state_.IssueGeneration());
      Admit(std::move(next),
            record->state() == proto::SWITCH_STATE_JOINING ? "joined" : "restarted");
    }
  }
  state_.SetHealthy(switch_id,
                    contact.leaseless_heartbeat_count <= kMaxLeaselessHeartbeats && !is_stalled);
}

void SwitchMonitor::RecordDataAddress(const proto::SwitchRecord& record,
                                      const std::string& address) {
  const std::string unregistered_address = address == record.spec().data_address() ? "" : address;
  if (record.unregistered_data_address() == unregistered_address) return;
  proto::SwitchRecord next = record;
  next.set_unregistered_data_address(unregistered_address);
  state_.StoreSwitch(std::move(next));
}

void SwitchMonitor::HandleProbeRequest(const proto::ProbeRequest& request) {
  const proto::SwitchRecord* record = state_.FindSwitch(request.switch_id());
  if (request.has_ended_incarnation()) {
    if (record != nullptr && record->incarnation() == request.ended_incarnation())
      ended_incarnations_[request.switch_id()] = request.ended_incarnation();
    return;
  }
  if (!request.has_starvation()) return SendProbe(request.switch_id());
  const proto::StarvationReport& report = request.starvation();
  if (record == nullptr || record->incarnation() != report.incarnation()) return;
  Contact& contact = GetContact(request.switch_id());
  Duration delay{};
  if (report.incarnation() == contact.starvation.incarnation()) {
    if (report.number() <= contact.starvation.number()) return;
    // A report counts from its check, not from its arrival. Clock rates can differ by a tenth.
    const Duration interval(report.check_time_ns() - contact.starvation.check_time_ns());
    delay = std::max(context_.now - contact.starvation_time - interval - interval / 8, delay);
  }
  if (!IsStarved(contact)) {
    context_.RecordEvent("switch_starved", "switch {} waits for a core", request.switch_id());
  }
  contact.starvation = report;
  contact.starvation_time = context_.now - delay;
  // If this leader was paused, it has sent no probes during the delay.
  contact.starvation_probe_counter =
      probe_counter_ - std::min<uint64_t>(delay / kHeartbeatInterval,
                                          probe_counter_ - contact.starvation_probe_counter);
}

void SwitchMonitor::HandleExitReport(const proto::ExitReport& report) {
  const SwitchId switch_id = report.switch_id();
  const proto::SwitchRecord* record = state_.FindSwitch(switch_id);
  if (record == nullptr || state_.IsHalted()) return;
  Contact& contact = GetContact(switch_id);
  if (!IsProbeAfter(report.probe(), GetSupersededCounter(contact))) return;
  contact.probe_counter = report.probe().counter();
  RecordExit(*record);
}

void SwitchMonitor::RecordExit(const proto::SwitchRecord& record) {
  const SwitchId switch_id = record.spec().id();
  Contact& contact = GetContact(switch_id);
  if (!std::exchange(contact.has_answered, false) && record.state() == proto::SWITCH_STATE_UP) {
    ++connected_count_;
  }
  contact.exit_time = contact.exit_time.value_or(context_.now);
  if (IsFenced(record)) return;
  context_.RecordEvent(record.state() == proto::SWITCH_STATE_UP ? "switch_down" : "switch_fenced",
                       "switch {} exited; it held {} allocations", switch_id,
                       state_.allocations().GetSwitchUsage(switch_id).allocation_count);
  proto::SwitchRecord next = record;
  next.set_state(proto::SWITCH_STATE_DOWN);
  next.set_generation(state_.IssueGeneration());
  next.clear_unfenced_generation();
  next.clear_is_excluded();
  state_.StoreSwitch(std::move(next));
}

bool SwitchMonitor::HandleReport(const proto::Report& report) {
  SwitchSession* session = publisher_.FindSession(report.switch_id());
  const proto::SwitchRecord* record = state_.FindSwitch(report.switch_id());
  if (session == nullptr || record == nullptr) return false;
  if (state_.IsHalted() || report.term() != ledger_.head().term() ||
      !session->HandleReport(report)) {
    return false;
  }
  state_.WakeWaiters(report.switch_id());
  // A grantor's heartbeat confirms an exclusion, which should not wait for the next round.
  const proto::Heartbeat& heartbeat = GetContact(report.switch_id()).heartbeat;
  if (!suspected_ids_by_cell_.empty() && report.sequence() >= last_exclusion_sequence_ &&
      (heartbeat.term() != report.term() || heartbeat.sequence() < last_exclusion_sequence_)) {
    SendProbe(report.switch_id());
  }
  return session->record().generation() == record->generation();
}

bool SwitchMonitor::HasFinishedFirstProbeRound() {
  if (has_finished_first_round_) return true;
  // In a new ledger every switch is joining.
  const bool is_any_up = std::ranges::any_of(state_.switches(), [](const auto& entry) {
    return entry.second.state() == proto::SWITCH_STATE_UP;
  });
  const auto awaited_state = is_any_up ? proto::SWITCH_STATE_UP : proto::SWITCH_STATE_JOINING;
  has_finished_first_round_ =
      probe_counter_ > 1 || std::ranges::all_of(state_.switches(), [&](const auto& entry) {
        return entry.second.state() != awaited_state || GetContact(entry.first).has_answered ||
               entry.second.is_excluded();
      });
  return has_finished_first_round_;
}

bool SwitchMonitor::HasCaughtUp() {
  has_caught_up_ = has_caught_up_ || probe_counter_ > kMaxCatchUpProbes ||
                   std::ranges::all_of(state_.switches(), [&](const auto& entry) {
                     const SwitchSession* session = publisher_.FindSession(entry.first);
                     return entry.second.state() != proto::SWITCH_STATE_UP || session == nullptr ||
                            session->HasConfirmedMembership() ||
                            (probe_counter_ > 1 && !GetContact(entry.first).has_answered);
                   });
  return has_caught_up_;
}

bool SwitchMonitor::IsIsolated() const {
  return isolation_time_ && context_.now - *isolation_time_ >= kIsolationTimeout;
}

SwitchMonitor::Contact& SwitchMonitor::GetContact(SwitchId switch_id) {
  if (const auto entry = contacts_.find(switch_id); entry != contacts_.end()) return entry->second;
  Contact initial;
  initial.grant_time = ledger_.grant_times().GetInheritedTime(switch_id);
  initial.probe_counter = probe_counter_;
  initial.time = context_.now;
  initial.inherited_silence = ledger_.grant_times().GetInheritedSilence(switch_id);
  return contacts_.try_emplace(switch_id, initial).first->second;
}

bool SwitchMonitor::IsProbeAfter(const proto::Probe& probe, uint64_t counter) const {
  return probe.term() == ledger_.head().term() && probe.counter() > counter &&
         probe.counter() <= probe_counter_;
}

uint64_t SwitchMonitor::GetSupersededCounter(const Contact& contact) {
  // A process and its successor can answer the same round.
  return std::max(contact.incarnation_counter + 1, contact.probe_counter) - 1;
}

bool SwitchMonitor::IsSilentFor(const Contact& contact, Duration duration) const {
  return HasElapsed(duration, contact.time, contact.probe_counter);
}

bool SwitchMonitor::HasElapsed(Duration duration, TimePoint start_time,
                               uint64_t start_probe_counter) const {
  return context_.now - start_time >= duration &&
         std::cmp_greater_equal(probe_counter_ - start_probe_counter,
                                duration / kHeartbeatInterval);
}

bool SwitchMonitor::IsStarved(const Contact& contact) const {
  return contact.starvation.number() > 0 &&
         !HasElapsed(kSilenceTimeout, contact.starvation_time, contact.starvation_probe_counter);
}

bool SwitchMonitor::IsSuspected(const Contact& contact) const {
  return IsSilentFor(contact, contact.has_answered ? kSuspicionTimeout : kFirstAnswerTimeout);
}

bool SwitchMonitor::IsResponsive(const Contact& contact) const {
  return contact.has_answered && !IsSuspected(contact);
}

bool SwitchMonitor::IsResponsive(SwitchId switch_id) const {
  const auto contact = contacts_.find(switch_id);
  return contact != contacts_.end() && IsResponsive(contact->second);
}

bool SwitchMonitor::HasExited(SwitchId switch_id) const {
  const auto contact = contacts_.find(switch_id);
  return contact != contacts_.end() && contact->second.exit_time;
}

bool SwitchMonitor::IsAwaitingAnswer(SwitchId switch_id, uint64_t probe_counter) const {
  return IsResponsive(switch_id) && contacts_.at(switch_id).probe_counter < probe_counter;
}

void SwitchMonitor::StartProbeRound() {
  probe_time_ += kHeartbeatInterval;
  if (probe_time_ <= context_.now + kHeartbeatInterval / 2) {
    probe_time_ = context_.now + kHeartbeatInterval;
  }
  if (std::exchange(contact_change_count_, state_.switch_change_count()) !=
      state_.switch_change_count()) {
    absl::erase_if(contacts_, [&](const auto& entry) { return !state_.FindSwitch(entry.first); });
    for (const auto& [switch_id, record] : state_.switches()) GetContact(switch_id);
  }
  if (++probe_counter_ == 1) {
    cells_by_grantor_ = IndexCellsByGrantor(state_.fleet().grantor_histories());
    InheritIsolation();
  }
  UpdateSuspectedSwitches();
  PublishGrantTimes();
  ScheduleProbes();
  steady_change_count_.reset();
}

void SwitchMonitor::ScheduleProbes() {
  unprobed_ids_.clear();
  for (const auto& [switch_id, record] : state_.switches()) {
    if (GetContact(switch_id).probe_counter < probe_counter_) unprobed_ids_.push_back(switch_id);
  }
  probe_retry_time_ = context_.now + kFirstProbeRetryInterval;
}

void SwitchMonitor::SendProbes() {
  // A new leader's requests wait for the answers to its first rounds. A tick that is late sends
  // what the missed ones would have.
  const Duration remaining_time =
      probe_counter_ <= kMaxCatchUpProbes
          ? Duration::zero()
          : std::max(probe_time_ - context_.now - kProbeRoundMargin, Duration::zero());
  const size_t deferred_count = std::ssize(state_.switches()) * remaining_time /
                                (kHeartbeatInterval - kProbeRoundMargin + kTickInterval);
  for (; unprobed_ids_.size() > deferred_count; unprobed_ids_.pop_back()) {
    SendProbe(unprobed_ids_.back());
  }
}

void SwitchMonitor::SendProbe(SwitchId switch_id) {
  const proto::SwitchRecord* record = state_.FindSwitch(switch_id);
  if (record == nullptr) return;
  proto::NodeMessage message;
  proto::Probe& probe = *message.mutable_probe();
  probe.set_term(ledger_.head().term());
  probe.set_counter(probe_counter_);
  probe.set_switch_id(switch_id);
  if (ledger_.is_confirmed()) probe.set_renewal(ledger_.head().renewal());
  if (const auto time_ms = context_.options.steady_clock->FindTimeMs(context_.now)) {
    probe.set_steady_time_ms(*time_ms);
  }
  probe.set_is_fenced(IsFenced(*record) && state_.FindCommittedSession(switch_id) != nullptr);
  Contact& contact = GetContact(switch_id);
  if (contact.probe_counter < probe_counter_ && !contact.unanswered_probe_time) {
    contact.unanswered_probe_time = context_.now;
  }
  GrantCommittedRequests(contact);
  if (contact.granted_request && MayGrantLease(*record)) {
    *probe.mutable_granted_request() = contact.granted_request->request;
  }
  AddSuspectedSwitches(switch_id, probe);
  context_.Send(record->spec().node_address(), std::move(message));
}

bool SwitchMonitor::UpdateSwitches() {
  bool is_steady = true;
  for (const auto& [switch_id, record] : state_.switches()) {
    const Contact& contact = GetContact(switch_id);
    const bool is_responsive = IsResponsive(contact);
    if (record.state() == proto::SWITCH_STATE_UP) {
      // With one unanswered probe, a switch cannot become suspected before the next.
      is_steady &= is_responsive && probe_counter_ - contact.probe_counter <= 1;
    } else if (record.state() == proto::SWITCH_STATE_DOWN && is_responsive) {
      is_steady = false;
      // It gets a lease again only after it has removed everything that it held.
      const SwitchSession* session = state_.FindCommittedSession(switch_id);
      if (session != nullptr && session->IsQuiescent()) Admit(record, "returned");
    }
  }
  return is_steady;
}

void SwitchMonitor::Admit(proto::SwitchRecord record, std::string_view cause) {
  const SwitchId switch_id = record.spec().id();
  context_.RecordEvent("switch_up", "switch {} {}", switch_id, cause);
  GetContact(switch_id).leaseless_heartbeat_count = 0;
  record.set_state(proto::SWITCH_STATE_UP);
  record.clear_is_excluded();
  record.clear_unfenced_generation();
  state_.StoreSwitch(std::move(record));
  SendGrantAfterCommit(switch_id);
}

}  // namespace capsule::allocator
