// Probes the switches of a cell and moves them between JOINING, UP and DOWN.
//
// Declaring a switch down destroys its tenants' state, and the leader's own link may be the cause
// of a silence. So the short timeout applies only when the witnesses report the same silence.
// An exit report or a new incarnation proves that a process has ended, and needs no timeout.
// A silent switch that holds allocations is declared down only once its cell lease has ended.
#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>
#include <vector>

#include "allocator/cell_state.h"
#include "allocator/witness_manager.h"

namespace capsule::allocator {

class SwitchMonitor {
 public:
  SwitchMonitor(Context& context, Ledger& ledger, Publisher& publisher, CellState& state);

  void Tick();
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  void HandleProbeRequest(const proto::ProbeRequest& request);
  void HandleExitReport(const proto::ExitReport& report);
  // Returns false when the report is stale or from an unknown switch.
  bool HandleReport(const proto::Report& report);

  // Replaces the switch's generation, which loses its contents.
  void DeclareDown(proto::SwitchRecord record);

  // Call before erasing `record` with `mutation`. A switch that still runs keeps granting leases to
  // the peers that have not heard of its removal.
  void PrepareRemoval(const proto::SwitchRecord& record, bool is_forced, Mutation& mutation);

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
  // Keeps a Probe within one datagram.
  static constexpr size_t kMaxExcludedSwitches = 200;

  struct ReceivedRequest {
    TimePoint arrival_time;
    proto::LeaseRequest request;
  };
  // One stage of the exclusion of a switch from the cell lease.
  struct Exclusion {
    // Every probe from this round on has the switch in this stage, or in the final one.
    uint64_t probe_counter = 0;
    // By peer that has answered such a probe: a bound of its last grant that this stage forbids.
    std::map<SwitchId, TimePoint> grant_times = {};
  };
  struct Contact {
    // With a heartbeat, and with no exit report since.
    bool has_answered = false;
    // A heartbeat clears it.
    std::optional<TimePoint> exit_time;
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
    // See Probe.suspected_switch_ids.
    std::optional<Exclusion> exclusion;
    // Only with `exclusion`. See Probe.excluded_switch_ids.
    std::optional<Exclusion> final_exclusion;
    // The switch is up, and the next round is to exclude it.
    bool is_exclusion_due = false;
    // Valid while `is_exclusion_due` is set.
    bool is_final_exclusion_due = false;
    // The switch has timed out, and is declared down when its lease ends. A heartbeat clears it.
    bool awaits_lease_end = false;
    // No cell lease from a leader, or from peers that the switch no longer has, began after this.
    TimePoint grant_time;
    // Oldest first. They wait for a commit.
    std::vector<ReceivedRequest> pending_requests;
    // See Probe.
    std::optional<ReceivedRequest> granted_request;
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
  // Acts on `awaits_lease_end`, however much of the cell is silent.
  void DetectEndedLeases();
  // Returns true if nothing can fall due before the next probe.
  bool UpdateSwitches();
  void Admit(proto::SwitchRecord record, std::string_view cause);

  // The rest is in cell_leases.cc.
  using PeerPredicate = absl::FunctionRef<bool(SwitchId)>;
  struct PeerCounts {
    // Those that the switch may have as cell peers, and that may grant.
    size_t granting_count = 0;
    // Those that it certainly has, and that do not.
    size_t refusing_count = 0;
  };
  // Takes the request of the contact's last heartbeat.
  void HandleLeaseRequest(SwitchId switch_id);
  bool MayGrantCellLease(const proto::SwitchRecord& record);
  // Updates `granted_request`.
  void GrantCommittedRequests(Contact& contact) const;
  // Starts a transaction, after which the request of the switch's last heartbeat is granted.
  void SendGrantAfterCommit(SwitchId switch_id);
  // Sets `grant_time` to the current time.
  void AdvanceGrantTime(SwitchId switch_id);
  // Gives the ledger the `grant_time` of each silent switch.
  void PublishGrantTimes();
  PeerCounts CountPeers(SwitchId switch_id, PeerPredicate is_refusing) const;
  // The peers that are not refusing may be half of those that the switch knows of.
  bool MayGetPeerQuorum(SwitchId switch_id, PeerPredicate is_refusing) const;
  // The switch can get neither grants from half of its peers nor conditional ones from all, if a
  // peer refuses whose last grant is no later than `max_grant_time`.
  bool IsExcludedSince(SwitchId switch_id, TimePoint max_grant_time);
  // The switch holds no cell lease, and gets none while it stays excluded.
  bool HasCellLeaseEnded(SwitchId switch_id);
  // Chooses `excluded_ids_` for the current round.
  void UpdateExclusions();
  void AddExclusions(SwitchId recipient_id, proto::Probe& probe);
  void RecordExclusionConfirmations(const proto::Heartbeat& heartbeat);
  // The switch knows of a cell peer that is up, other than `ignored_id`.
  bool KnowsOtherPeer(SwitchId switch_id, SwitchId ignored_id) const;
  // Stores `record`, whose state has changed, with every other switch that is up as unaware.
  void StoreNewState(proto::SwitchRecord record);
  // Drops from `unaware_switch_ids` those that have confirmed the state, or are not up.
  void UpdateUnawareSwitches(const proto::SwitchRecord& record);
  // Clears `removed_peer_count` once the switch has confirmed the removals.
  void UpdateRemovedPeerCount(const proto::SwitchRecord& record);

  Context& context_;
  Ledger& ledger_;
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
  size_t uncommitted_removal_count_ = 0;
  bool has_finished_first_round_ = false;
  bool has_caught_up_ = false;
  // Set while most switches are silent.
  std::optional<TimePoint> isolation_time_;
  // The last time that most switches were silent. No timeout runs while they are.
  TimePoint last_isolated_time_;
};

}  // namespace capsule::allocator
