// Exchanges heartbeats with the other replicas, which keep a live leader in office while the store
// is slow. Transfers the leadership, without an election, away from a replica that is shutting down
// or that reaches fewer switches than another, before it declares them down. Carries out the
// verdicts of the LeaderJudge.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "replica/heartbeat_table.h"
#include "replica/leader_judge.h"
#include "replica/ledger_host.h"
#include "replica/switch_reachability.h"

namespace capsule::replica {

// The defaults suit a store that the replica neither observes nor controls.
struct StoreControl {
  std::function<StoreHealth()> get_health = [] { return StoreHealth(); };
  // Performs the verdict's `store_action` and `measures_syncs`, without blocking.
  std::function<void(const LeaderJudge::Verdict&)> apply_verdict = [](const auto&) {};
};

// Liveness thread only, so that a busy front end delays no heartbeat.
class LeaderBalancer {
 public:
  // `make_heartbeat` fills in what depends on the replica's etcd member.
  LeaderBalancer(asio::io_context& io_context, const Fleet& fleet, const ReplicaBus& bus,
                 LedgerHost& host, const HeartbeatTable& heartbeats,
                 std::function<proto::ReplicaHeartbeat()> make_heartbeat, StoreControl store = {});

  void HandleHeartbeat(uint32_t sender_id, const proto::ReplicaHeartbeat& heartbeat);
  void HandleReplicaProbe(Address sender, const proto::Probe& probe);
  void HandleCrash(uint32_t replica_id);
  // Returns false for the answer to a leader's probe.
  bool HandleSwitchHeartbeat(Address sender, const proto::Heartbeat& heartbeat);

  // Returns when this replica does not lead or has no successor, or after a timeout.
  Task<void> HandOverLeadership();

 private:
  // The last heartbeat of another replica that was ready to lead.
  struct ReadyReplica {
    TimePoint message_time;
    // See ReplicaHeartbeat.
    uint32_t reachable_switch_count = 0;
    uint32_t recent_answer_count = 0;
    bool declines_leadership = false;
  };

  void Tick();
  void SendProbes(const std::vector<Address>& addresses) const;
  void ProbeSwitches(proto::ReplicaHeartbeat& heartbeat);
  void JudgeLeader(proto::ReplicaHeartbeat& heartbeat, bool may_lead);
  void TransferToBetterReplica();
  // A leader that has stopped hearing half of the switches may still reach the store, and its
  // renewals would prevent an election. Says so in `heartbeat`.
  void TransferIfCutOff(proto::ReplicaHeartbeat& heartbeat);
  // A replica that has just heard most of the switches that this one used to reach.
  std::optional<uint32_t> FindReplicaWithRecentAnswers() const;
  // Of the other replicas that are ready and reach the most switches, the best-ranked one. Those
  // that decline the leadership rank last.
  std::optional<uint32_t> FindBestCandidate() const;

  const Fleet& fleet_;
  const ReplicaBus& bus_;
  LedgerRunner& runner_;
  const HeartbeatTable& heartbeats_;
  const std::function<proto::ReplicaHeartbeat()> make_heartbeat_;
  const StoreControl store_;
  LeaderJudge judge_;
  TimePoint tick_time_ = Clock::now();
  std::map<uint32_t, ReadyReplica> ready_replicas_;
  SwitchReachability reachability_{fleet_};
  uint32_t reachable_switch_count_ = 0;
  // The last ticks in a row at which this replica led and was cut off.
  int64_t cut_off_tick_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace capsule::replica
