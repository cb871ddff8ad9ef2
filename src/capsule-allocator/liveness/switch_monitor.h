// Probes the switches and moves them between JOINING, UP and DOWN.
//
// An exit report or a new incarnation proves that a process has ended, and needs no timeout. A
// silent switch passes through these stages, of which an answer reverses all but the last:
//   suspected  It gets no allocations, and probes ask its grantors when they last heard it.
//   excluded   Committed, after kSilenceTimeout. Its grantors refuse it.
//   down       Its lease has provably ended, so the loss notices are sent and new epochs may serve.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "ledger/grantor_sets.h"
#include "ledger/ledger_state.h"

namespace capsule::allocator {

// No incarnation that the record knows of can answer a capsule.
bool IsFenced(const proto::SwitchRecord& record);
// `record`, which may be null, has the node address `address`.
bool IsRegisteredAt(const proto::SwitchRecord* record, const std::string& address);

class SwitchMonitor {
 public:
  SwitchMonitor(Context& context, Ledger& ledger, Publisher& publisher, LedgerState& state);

  void Tick();
  // Returns false if `message` speaks for a switch but is not from that switch's registered node
  // address. Only the process at that address proves anything, so the message must be dropped.
  bool CheckSender(const proto::NodeMessage& message);
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  void HandleProbeRequest(const proto::ProbeRequest& request);
  void HandleExitReport(const proto::ExitReport& report);
  // Returns false when the report is stale or from an unknown switch.
  bool HandleReport(const proto::Report& report);

  // Replaces the switch's generation, which loses its contents, without fencing it.
  void DeclareDown(proto::SwitchRecord record);

  // Some switch may count the grants of this one, which need not be registered.
  bool IsGrantor(SwitchId switch_id) const;

  // The first step of the removal of a switch that may still run: for kRemovalAttemptDuration it is
  // chosen neither as a grantor nor as a voter. UNAVAILABLE while it is a grantor, because only a
  // registered one can confirm that it refuses an excluded switch.
  absl::Status PrepareRemoval(SwitchId switch_id);
  bool IsBeingRemoved(SwitchId switch_id) const { return removal_end_times_.contains(switch_id); }
  // The second step, after the erasure of its record. `is_powered_off` is the operator's assertion.
  void FinishRemoval(SwitchId switch_id, bool is_powered_off);

  // Every switch that is up has answered this leader, has had time to, or is excluded.
  bool HasFinishedFirstProbeRound();

  // Every switch that is up has reported to this leader, has had time to, or has answered no probe
  // of the first round. Until then the ledger may lack completions that the last leader
  // acknowledged.
  bool HasCaughtUp();

  // The switch has answered this leader recently.
  bool IsResponsive(SwitchId switch_id) const;
  // By an exit report, or by the report of its monitor process.
  bool HasExited(SwitchId switch_id) const;
  // See SwitchStatus.unexpected_switch_id.
  SwitchId GetUnexpectedId(SwitchId switch_id) const;

  // The switch is responsive, but has answered no probe from `probe_counter` on.
  bool IsAwaitingAnswer(SwitchId switch_id, uint64_t probe_counter) const;

  // Of the current round of probes.
  uint64_t probe_counter() const { return probe_counter_; }

  // Most switches that are up have been silent for so long that another replica might do better.
  bool IsIsolated() const;

 private:
  struct ReceivedRequest {
    TimePoint arrival_time;
    proto::LeaseRequest request;
  };
  struct Contact {
    // With a heartbeat, and with no exit report since.
    bool has_answered = false;
    // A heartbeat clears it.
    std::optional<TimePoint> exit_time;
    // Of the newest answered probe. Before the first, of the start of monitoring.
    uint64_t probe_counter = 0;
    TimePoint time;
    // When the first later probe was sent. A pause can have begun as late as that.
    std::optional<TimePoint> unanswered_probe_time;
    // How long the switch had been silent when most others last fell silent too.
    Duration silence_before_isolation{0};
    // An answer to a later probe than this proves that its incarnation is the newest.
    uint64_t incarnation_counter = 0;
    uint32_t leaseless_heartbeat_count = 0;
    // The newest, with its time of arrival and the round of probes at that time.
    proto::StarvationReport starvation;
    TimePoint starvation_time;
    uint64_t starvation_probe_counter = 0;
    // The last one accepted.
    proto::Heartbeat heartbeat;
    // See GrantTimes::GetInheritedSilence.
    Duration inherited_silence{0};
    // The newest that the switch has confirmed in this term.
    uint64_t grantor_set_version = 0;
    // No lease from a leader, or from a set before `grantor_set_version`, began after this.
    TimePoint grant_time;
    // While the switch is unresponsive: the last grant that each grantor has reported.
    absl::flat_hash_map<SwitchId, TimePoint> grant_times;
    // While it is excluded: for each grantor that has confirmed that, a bound of its last grant.
    absl::flat_hash_map<SwitchId, TimePoint> refusal_times;
    // From this sequence on, every Configure of this term follows the record's `is_excluded`.
    uint64_t exclusion_sequence = 0;
    // Oldest first. They wait for a commit.
    std::vector<ReceivedRequest> pending_requests;
    // See Probe.
    std::optional<ReceivedRequest> granted_request;
    // The last other ID with which the switch's node address has answered a probe, and when.
    SwitchId unexpected_id = 0;
    TimePoint unexpected_id_time;
  };

  Contact& GetContact(SwitchId switch_id);
  // This leader sent `probe`, in a later round than `counter`.
  bool IsProbeAfter(const proto::Probe& probe, uint64_t counter) const;
  // The last round whose answer may be from a predecessor of the recorded incarnation.
  static uint64_t GetSupersededCounter(const Contact& contact);
  // Counts probes as well as time, so that a stall of the leader is not silence.
  bool IsSilentFor(const Contact& contact, Duration duration) const;
  bool HasElapsed(Duration duration, TimePoint start_time, uint64_t start_probe_counter) const;
  // The switch has recently been seen to wait for a core, so its silence is no evidence of a fault.
  bool IsStarved(const Contact& contact) const;
  bool IsSuspected(const Contact& contact) const;
  bool IsResponsive(const Contact& contact) const;
  // See SwitchRecord.unregistered_data_address.
  void RecordDataAddress(const proto::SwitchRecord& record, const std::string& address);
  void StartProbeRound();
  // For each switch that has not answered the current round.
  void ScheduleProbes();
  // Those of the current round that are due.
  void SendProbes();
  void SendProbe(SwitchId switch_id);
  // Declares the switch down and fenced, unless it is both.
  void RecordExit(const proto::SwitchRecord& record);
  // Returns true if nothing can fall due before the next probe.
  bool UpdateSwitches();
  void Admit(proto::SwitchRecord record, std::string_view cause);

  // These are in failure_detection.cc.
  // As IsSilentFor, and neither a delay nor the isolation of this leader accounts for `timeout`.
  bool HasTimedOut(const Contact& contact, Duration timeout) const;
  // The switch has been silent for `timeout` while most others were not.
  bool HasOutlastedIsolation(const Contact& contact, Duration timeout) const;
  // Neither an earlier leader nor a grantor has heard the switch for kSilenceTimeout, and no fault
  // of the whole fleet accounts for that.
  bool HasInheritedTimeout(const Contact& contact) const;
  bool IsExclusionDue(const proto::SwitchRecord& record);
  // Takes an unresponsive switch that is up to its next stage, if that is due.
  void AdvanceFence(const proto::SwitchRecord& record);
  void SetExcluded(proto::SwitchRecord record, bool is_excluded);
  // Acts on `ended_incarnations_`, however much of the fleet is silent.
  void DetectEndedProcesses();
  void DetectFailures();
  void UpdateIsolation(size_t suspected_count, size_t up_count);
  // Continues the isolation of the last leader, if most switches were silent to it.
  void InheritIsolation();

  // These are in leases.cc.
  // Takes the request of the contact's last heartbeat.
  void HandleLeaseRequest(SwitchId switch_id);
  bool MayGrantLease(const proto::SwitchRecord& record);
  // Updates `granted_request`.
  void GrantCommittedRequests(Contact& contact) const;
  // Starts a transaction, after which the request of the switch's last heartbeat is granted.
  void SendGrantAfterCommit(SwitchId switch_id);
  // Gives the ledger the `grant_time` of each silent switch.
  void PublishGrantTimes();
  // Stores the sets that the switches' states call for, and drops those that no switch uses.
  void UpdateGrantorSets();
  void UpdateSuspectedSwitches();
  void AddSuspectedSwitches(SwitchId grantor_id, proto::Probe& probe) const;
  void HandleGrantAges(const proto::Heartbeat& heartbeat);
  // The grantors that may have granted after `max_grant_time` are a quorum. For an excluded switch
  // a negative result is a proof, and otherwise it tells whether an exclusion would succeed.
  bool MayHaveQuorum(const proto::SwitchRecord& record, TimePoint max_grant_time);
  // Requires a committed exclusion.
  bool HasLeaseEnded(const proto::SwitchRecord& record);

  Context& context_;
  Ledger& ledger_;
  Publisher& publisher_;
  LedgerState& state_;
  absl::node_hash_map<SwitchId, Contact> contacts_;
  // The state's switch_change_count when `contacts_` last had exactly its switches.
  std::optional<uint64_t> contact_change_count_;
  // See ProbeRequest. They wait for the end of the first round.
  std::map<SwitchId, uint64_t> ended_incarnations_;
  // While this is the state's switch_change_count, ticks between two probes have nothing to do.
  std::optional<uint64_t> steady_change_count_;
  uint64_t probe_counter_ = 0;
  TimePoint probe_time_;
  TimePoint tick_time_ = context_.now;
  // Of the last tick that came late.
  TimePoint stall_end_time_;
  // Used in the first round only.
  TimePoint probe_retry_time_;
  // The switches that the current round has not probed yet.
  std::vector<SwitchId> unprobed_ids_;
  // As of the start of the current round.
  absl::flat_hash_map<uint32_t, std::vector<SwitchId>> suspected_ids_by_cell_;
  // See IndexCellsByGrantor.
  absl::flat_hash_map<SwitchId, std::vector<uint32_t>> cells_by_grantor_;
  // The state's switch_change_count at the last UpdateGrantorSets.
  std::optional<uint64_t> grantor_change_count_;
  bool has_earlier_grantor_sets_ = false;
  // See PrepareRemoval.
  std::map<SwitchId, TimePoint> removal_end_times_;
  // No switch of a GrantorSet.powered_off_switch_ids has run since.
  TimePoint power_off_time_ = context_.now;
  // The highest Contact::exclusion_sequence.
  uint64_t last_exclusion_sequence_ = 0;
  bool has_finished_first_round_ = false;
  bool has_caught_up_ = false;
  // The switches that were up at the election, and those of them that have since shown that no
  // partition preceded it: by a first answer with a lease, a restart or an exit.
  size_t initial_up_count_ = 0;
  size_t connected_count_ = 0;
  // Set while most of the switches that are up are silent.
  std::optional<TimePoint> isolation_time_;
  // The last time that most switches were silent. No timeout runs while they are.
  TimePoint last_isolated_time_;
};

}  // namespace capsule::allocator
