// Exchanges heartbeats with the other replicas, which keep a live leader in office while the store
// is slow. Moves cell leadership without an election: back to a cell's preferred replica
// once that has been ready for a while, and away from a replica that is shutting down.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "replica/cell_host.h"

namespace capsule::replica {

// Thread of the bus only, so that a busy front end delays no heartbeat.
class LeaderBalancer {
 public:
  // `make_heartbeat` fills in what depends on the replica's etcd member. The replica gets no cell
  // back while that leaves is_ready_to_lead false.
  LeaderBalancer(asio::io_context& io_context, const Fleet& fleet, const ReplicaBus& bus,
                 CellHost& host, std::function<proto::ReplicaHeartbeat()> make_heartbeat);

  void HandleHeartbeat(uint32_t sender_id, const proto::ReplicaHeartbeat& heartbeat);
  void HandleCrash(uint32_t replica_id);

  // Returns when this replica leads no cell that another could lead, or after a timeout.
  Task<void> HandOverCells();

 private:
  // An unbroken series of ready heartbeats from one replica.
  struct ReadyPeriod {
    TimePoint start_time;
    TimePoint last_message_time;
  };

  void Tick();
  // For a cell that this replica leads: the best-ranked other replica that has been ready for at
  // least `min_ready_time`.
  std::optional<uint32_t> ChooseSuccessor(uint32_t cell, Duration min_ready_time) const;

  const Fleet& fleet_;
  const ReplicaBus& bus_;
  CellHost& host_;
  const std::function<proto::ReplicaHeartbeat()> make_heartbeat_;
  std::map<uint32_t, ReadyPeriod> ready_periods_;
  TimePoint next_transfer_time_;
  bool is_stopping_ = false;
};

}  // namespace capsule::replica
