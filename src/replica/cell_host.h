// Runs this replica's copy of every cell: feeds it events and performs its effects.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "allocator/cell.h"
#include "replica/replica_bus.h"
#include "replica/task.h"
#include "store/store_client.h"

namespace capsule::replica {

using ResponseCallback = std::function<void(proto::CellResponse)>;

struct LeaderHint {
  std::optional<uint32_t> replica_id;
  uint64_t term = 0;

  bool operator==(const LeaderHint&) const = default;
};

// Event loop only. No callback runs inside the call that caused it.
class CellHost {
 public:
  // `on_changes` receives the changes that this replica commits as a leader.
  CellHost(asio::io_context& io_context, const Fleet& fleet, const ReplicaBus& bus,
           store::StoreClient& store, std::function<void(const proto::ChangeBatch&)> on_changes);

  // Creates the cells. Until then no cell has a known leader and messages are dropped.
  void Start();

  LeaderHint GetLeader(uint32_t cell) const;

  // True when a store call of a cell has succeeded since the last call of this function.
  bool TakeStoreSuccess() { return std::exchange(has_store_success_, false); }
  std::vector<uint32_t> ListLedCells() const;
  void PostponeElection(uint32_t cell, uint32_t leader_id);
  void TransferLeadership(uint32_t cell, uint32_t replica_id);

  // `callback` runs exactly once.
  void HandleRequest(proto::CellRequest request, ResponseCallback callback);
  void HandleNodeMessage(const proto::NodeMessage& message);
  void HandleCellMessage(const proto::CellMessage& message);

 private:
  struct WaitingRequest {
    proto::CellRequest request;
    ResponseCallback callback;
    TimePoint arrival_time;
  };

  // Passes waiting requests to the cell for a bounded time, so that a backlog cannot delay
  // renewals. They keep waiting while this replica has won the cell and is loading it.
  void AdmitRequests(uint32_t cell);
  // Schedules one TakeEffects() after the events that are already queued on the event loop, so that
  // they share a transaction.
  void ScheduleEffects(uint32_t cell);
  void PerformEffects(uint32_t cell);
  void StartRead(uint32_t cell, const allocator::StoreRead& read);
  void StartWrite(uint32_t cell, allocator::StoreWrite write);
  void DeliverStoreResult(uint32_t cell, const allocator::StoreResult& result);
  void SendCellMessage(proto::CellMessage message);

  asio::io_context& io_context_;
  const Fleet& fleet_;
  const ReplicaBus& bus_;
  store::StoreClient& store_;
  std::function<void(const proto::ChangeBatch&)> on_changes_;
  std::vector<std::unique_ptr<allocator::Cell>> cells_;
  std::vector<bool> effects_scheduled_;
  std::vector<std::deque<WaitingRequest>> waiting_requests_;
  absl::flat_hash_map<allocator::RequestHandle, ResponseCallback> callbacks_;
  allocator::RequestHandle last_handle_ = 0;
  bool has_store_success_ = false;
};

// The position of a replica in a cell's order of preferred leaders, from 0.
uint32_t GetElectionRank(const Fleet& fleet, uint32_t replica_id, uint32_t cell);

}  // namespace capsule::replica
