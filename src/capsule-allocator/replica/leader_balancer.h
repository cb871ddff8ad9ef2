// Exchanges heartbeats with the other replicas, which keep a live leader in office while the store
// is slow. Moves cell leadership without an election: back to a cell's preferred replica
// once that has been ready for a while, and away from a replica that is shutting down or that
// reaches fewer of the cell's switches than another, before it declares them down.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "replica/cell_host.h"
#include "replica/heartbeat_table.h"
#include "replica/switch_reachability.h"

namespace capsule::replica {

// Thread of the bus only, so that a busy front end delays no heartbeat.
class LeaderBalancer {
 public:
  // `make_heartbeat` fills in what depends on the replica's etcd member. The replica gets no cell
  // back while that leaves is_ready_to_lead false.
  LeaderBalancer(asio::io_context& io_context, const Fleet& fleet, const ReplicaBus& bus,
                 CellHost& host, const HeartbeatTable& heartbeats,
                 std::function<proto::ReplicaHeartbeat()> make_heartbeat);

  void HandleHeartbeat(uint32_t sender_id, const proto::ReplicaHeartbeat& heartbeat);
  void HandleCrash(uint32_t replica_id);
  // Returns false for the answer to a leader's probe.
  bool HandleSwitchHeartbeat(Address sender, const proto::Heartbeat& heartbeat);

  // Returns when this replica leads no cell that another could lead, or after a timeout.
  Task<void> HandOverCells();

 private:
  // An unbroken series of ready heartbeats from one replica.
  struct ReadyPeriod {
    TimePoint start_time;
    TimePoint last_message_time;
    // See ReplicaHeartbeat.
    std::vector<uint32_t> reachable_switch_counts;
    google::protobuf::RepeatedField<uint32_t> declined_cells;
    std::vector<uint32_t> recent_answer_counts;
  };

  void Tick();
  void SendProbes(const std::vector<Address>& addresses) const;
  void ProbeSwitches(proto::ReplicaHeartbeat& heartbeat);
  void TransferUnreachableCells();
  // A replica that has stopped hearing half of a cell's switches may still reach the store, and its
  // renewals would prevent an election. Lists such cells in `heartbeat`.
  void TransferCellsIfCutOff(proto::ReplicaHeartbeat& heartbeat);
  // A replica that has just heard most of the switches that this one used to reach.
  std::optional<uint32_t> FindReplicaWithRecentAnswers(uint32_t cell) const;
  bool DeclinesCell(uint32_t replica_id, uint32_t cell) const;
  // A replica that reports no count is taken to reach what this one does.
  uint32_t GetReachableSwitchCount(uint32_t replica_id, uint32_t cell) const;
  // Of the other replicas that have been ready for at least `min_ready_time` and reach the most
  // switches of the cell, the best-ranked one. Those that decline the cell rank last.
  std::optional<uint32_t> FindBestCandidate(uint32_t cell, Duration min_ready_time) const;
  // The same, if this replica leads the cell.
  std::optional<uint32_t> ChooseSuccessor(uint32_t cell, Duration min_ready_time) const;

  const Fleet& fleet_;
  const ReplicaBus& bus_;
  CellHost& host_;
  const HeartbeatTable& heartbeats_;
  const std::function<proto::ReplicaHeartbeat()> make_heartbeat_;
  std::map<uint32_t, ReadyPeriod> ready_periods_;
  SwitchReachability reachability_{fleet_};
  // These two are by cell. The second counts the last ticks in a row at which another replica
  // reached more switches, so that a pause of this replica does not count.
  std::vector<uint32_t> reachable_switch_counts_ = std::vector<uint32_t>(fleet_.cell_count);
  std::vector<int64_t> isolated_tick_counts_ = std::vector<int64_t>(fleet_.cell_count);
  // By cell: the last ticks in a row at which this replica led it and was cut off.
  std::vector<int64_t> cut_off_tick_counts_ = std::vector<int64_t>(fleet_.cell_count);
  TimePoint next_transfer_time_;
  bool is_stopping_ = false;
};

}  // namespace capsule::replica
