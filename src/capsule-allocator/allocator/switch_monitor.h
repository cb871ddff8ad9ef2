// Probes the switches of a cell and moves them between JOINING, UP and DOWN.
//
// Declaring a switch down destroys its tenants' state, and the leader's own link may be the cause
// of a silence. So the short timeout applies only when the witnesses report the same silence.
// An exit report or a new incarnation proves that a process has ended, and needs no timeout.
#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <string_view>

#include "allocator/cell_state.h"
#include "allocator/witness_manager.h"

namespace capsule::allocator {

class SwitchMonitor {
 public:
  SwitchMonitor(Context& context, const Ledger& ledger, Publisher& publisher, CellState& state);

  void Tick();
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  void HandleProbeRequest(const proto::ProbeRequest& request);
  void HandleExitReport(const proto::ExitReport& report);
  // Returns false when the report is stale or from an unknown switch.
  bool HandleReport(const proto::Report& report);

  // Replaces the switch's generation, which loses its contents.
  void DeclareDown(proto::SwitchRecord record);

  // Every switch that is up has answered this leader, has had time to, or has timed out at most of
  // its witnesses.
  bool HasFinishedFirstProbeRound();

  // Every switch that is up has reported to this leader, has had time to, or has answered no probe
  // of the first round. Until then the ledger may lack completions that the last leader
  // acknowledged.
  bool HasCaughtUp();

  // The switch has answered this leader recently.
  bool IsResponsive(SwitchId switch_id) const;
  // By an exit report, or by the report of its monitor process.
  bool HasExited(SwitchId switch_id) const;

  // The switch is responsive, but has answered no probe from `probe_counter` on.
  bool IsAwaitingAnswer(SwitchId switch_id, uint64_t probe_counter) const;

  // Of the current round of probes.
  uint64_t probe_counter() const { return probe_counter_; }

  // Most switches have been silent, or one has been stalled, for so long that another replica might
  // do better.
  bool IsIsolated() const;
  // The second of those cases.
  bool HasStalledSwitch() const;

 private:
  struct Contact {
    // With a heartbeat, and with no exit report since.
    bool has_answered = false;
    // A heartbeat clears it.
    bool has_exited = false;
    // See ProbeRequest.
    std::optional<uint64_t> ended_incarnation;
    // Of the newest answered probe. Before the first, of the start of monitoring.
    uint64_t probe_counter = 0;
    TimePoint time;
    // When the first later probe was sent. A pause can have begun as late as that.
    std::optional<TimePoint> unanswered_probe_time;
    // How long the switch had been silent when most others last fell silent too.
    Duration silence_before_isolation{0};
    // An answer to a later probe than this proves that its incarnation is the newest.
    uint64_t incarnation_counter = 0;
    // From this sequence on, every membership has the switch's state. See unaware_switch_ids.
    uint64_t state_sequence = 0;
    uint32_t leaseless_heartbeat_count = 0;
    uint32_t stalled_heartbeat_count = 0;
    // The newest, with its time of arrival and the round of probes at that time.
    proto::StarvationReport starvation;
    TimePoint starvation_time;
    uint64_t starvation_probe_counter = 0;
    // The last one accepted.
    proto::Heartbeat heartbeat;
    // Every probe from this round on excludes the switch, at least as in
    // Probe.suspected_switch_ids.
    std::optional<uint64_t> exclusion_counter;
    // With `exclusion_counter`: every probe from this round on has it in Probe.excluded_switch_ids.
    std::optional<uint64_t> final_exclusion_counter;
    // The switch is up, and the next round is to exclude it.
    bool is_exclusion_due = false;
    // Valid while `is_exclusion_due` is set.
    bool is_final_exclusion_due = false;
    // See Probe.
    std::optional<proto::LeaseRequest> granted_request;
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
  // As IsSilentFor, and no delay of this leader can account for a part of `timeout`.
  bool HasTimedOut(const Contact& contact, Duration timeout) const;
  bool IsSuspected(const Contact& contact) const;
  bool IsResponsive(const Contact& contact) const;
  // How long the switch must be silent to be declared down.
  Duration GetSilenceTimeout(const proto::SwitchRecord& record);
  // Grants the request of the last heartbeat, if a commit has followed it.
  void GrantCellLease(Contact& contact) const;
  // See SwitchRecord.unregistered_data_address.
  void RecordDataAddress(const proto::SwitchRecord& record, const std::string& address);
  void StartProbeRound();
  // For each switch that has not answered the current round.
  void ScheduleProbes();
  // Those of the current round that are due.
  void SendProbes();
  void SendProbe(SwitchId switch_id);
  void DeclareSilentSwitchDown(const proto::SwitchRecord& record);
  // Declares the switch down and fenced, unless it is both.
  void RecordExit(const proto::SwitchRecord& record);
  // Acts on `ended_incarnation`, however much of the cell is silent.
  void DetectEndedProcesses();
  void DetectFailures();
  struct PeerCounts {
    size_t silent_count = 0;
    size_t responsive_count = 0;
  };
  // A responsive peer is on the leader's side if it has answered round `min_probe_counter`.
  PeerCounts CountPeers(SwitchId switch_id, uint64_t min_probe_counter) const;
  // The silent switch may be cut off together with enough of the peers that it knows of.
  bool MayKeepCellLease(SwitchId switch_id, uint64_t min_probe_counter) const;
  bool IsResponsiveSince(SwitchId switch_id, uint64_t min_probe_counter) const;
  // The first round whose answer confirms the exclusion of the switch. UINT64_MAX without one.
  uint64_t GetExclusionCounter(SwitchId switch_id);
  // The silent switch can get neither grants from half of its peers nor conditional ones from all.
  bool IsExclusionConfirmed(SwitchId switch_id);
  // Chooses `excluded_ids_` for the current round.
  void UpdateExclusions();
  void AddExclusions(SwitchId recipient_id, proto::Probe& probe);
  // Stores `record`, whose state has changed, with every other switch that is up as unaware.
  void StoreNewState(proto::SwitchRecord record);
  // Drops from `unaware_switch_ids` those that have confirmed the state, or are not up.
  void UpdateUnawareSwitches(const proto::SwitchRecord& record);
  // Returns true if nothing can fall due before the next probe.
  bool UpdateSwitches();
  void Admit(proto::SwitchRecord record, std::string_view cause);

  Context& context_;
  const Ledger& ledger_;
  Publisher& publisher_;
  CellState& state_;
  WitnessManager witnesses_;
  absl::node_hash_map<SwitchId, Contact> contacts_;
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
  std::vector<SwitchId> excluded_ids_;
  bool has_finished_first_round_ = false;
  bool has_caught_up_ = false;
  // Set while most switches are silent.
  std::optional<TimePoint> isolation_time_;
  // The last time that most switches were silent. No timeout runs while they are.
  TimePoint last_isolated_time_;
};

}  // namespace capsule::allocator
