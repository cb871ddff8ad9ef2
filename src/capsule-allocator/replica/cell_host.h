// This replica's copy of every cell, spread over threads, and the delivery of messages to and from
// them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "replica/cell_runner.h"
#include "replica/event_log.h"
#include "replica/replica_bus.h"

namespace capsule::replica {

proto::SwitchSpec MakeSwitchSpec(const SwitchConfig& config);

// An event loop that runs cells, and their store.
struct CellThread {
  asio::io_context* io_context = nullptr;
  CellStore* store = nullptr;
};

// Thread-safe, except where noted. Destroy it after every event loop has stopped.
class CellHost final : private CellRunner::Output {
 public:
  using ChangeCallback = std::function<void(proto::EncodedChangeBatch)>;

  // Cell i runs on threads[i % threads.size()]. `on_changes`
  // receives, on the cell's thread, the changes that this replica commits as a leader.
  // `base_options` supplies the options that do not follow from `fleet`.
  CellHost(const Fleet& fleet, asio::io_context& bus_context, const ReplicaBus& bus,
           const std::vector<CellThread>& threads, ChangeCallback on_changes,
           const allocator::CellOptions& base_options = {});

  void Start();

  // Requires cell < the fleet's cell_count.
  CellRunner& GetCell(uint32_t cell) const { return *cells_.at(cell); }
  LeaderHint GetLeader(uint32_t cell) const { return GetCell(cell).GetLeader(); }

  // True when a store call of a cell has succeeded since the last call of this function.
  bool TakeStoreSuccess();
  std::vector<uint32_t> ListLedCells() const;

  // Takes a ReplicaMessage with a request, and sends the response to its sender.
  void HandleForwardedRequest(proto::ReplicaMessage message);
  void HandleCellMessage(proto::CellMessage message);
  void HandleHeadAnnouncement(const proto::HeadAnnouncement& announcement);
  // On the thread of the bus only. Takes a message from a switch.
  void HandleNodeMessage(Address sender, proto::NodeMessage message);

  EventLog& event_log() { return event_log_; }
  // On the thread of the bus only. Sends the events to a replica whose log has another digest.
  void HandleEventDigest(uint32_t replica_id, uint64_t digest);

 private:
  void SendToSwitches(uint32_t cell, std::vector<allocator::OutgoingMessage> messages) override;
  void SendCellMessage(proto::CellMessage message) override;
  void AnnounceHead(proto::HeadAnnouncement announcement) override;
  void PublishChanges(proto::EncodedChangeBatch batch) override;
  void PublishEvents(const std::vector<proto::FleetEvent>& events) override;

  asio::io_context& bus_context_;
  const ReplicaBus& bus_;
  const ChangeCallback on_changes_;
  std::vector<std::unique_ptr<CellRunner>> cells_;
  // The cell that last sent to a node address. A cell needs no message from a switch that it has
  // not probed. Thread of the bus only.
  absl::flat_hash_map<Address, uint32_t> cells_by_address_;
  EventLog event_log_;
  // When each replica may be sent the whole event log again. Thread of the bus only.
  absl::flat_hash_map<uint32_t, TimePoint> next_event_log_times_;
};

// The position of a replica in a cell's order of preferred leaders, from 0.
uint32_t GetElectionRank(const Fleet& fleet, uint32_t replica_id, uint32_t cell);

}  // namespace capsule::replica
