// This replica's copy of the ledger, on a thread of its own, and the delivery of its messages.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "replica/event_log.h"
#include "replica/ledger_runner.h"
#include "replica/replica_bus.h"

namespace capsule::replica {

proto::SwitchSpec MakeSwitchSpec(const SwitchConfig& config);

// Thread-safe, except where noted. Destroy it after every event loop has stopped.
class LedgerHost final : private LedgerRunner::Output {
 public:
  using ChangeCallback = std::function<void(proto::EncodedChangeBatch)>;

  // `on_changes` receives, on the thread of `ledger_context`, the changes that this replica commits
  // as the leader. `base_options` supplies the options that do not follow from `fleet`.
  LedgerHost(const Fleet& fleet, asio::io_context& datagram_context, ReplicaBus& bus,
             asio::io_context& ledger_context, LedgerStore& store, ChangeCallback on_changes,
             const allocator::LedgerOptions& base_options = {});

  LedgerRunner& runner() { return runner_; }
  LeaderHint GetLeader() const { return runner_.GetLeader(); }
  // OK unless the store may have lost writes: see liveness/rollback_detector.h.
  // FAILED_PRECONDITION for a halt, and otherwise UNAVAILABLE.
  absl::Status CheckConfirmation() const;

  // Takes a ReplicaMessage with a request, and sends the response to its sender.
  void HandleForwardedRequest(proto::ReplicaMessage message);

  EventLog& event_log() { return event_log_; }
  // On the thread of the bus only. Sends the events to a replica whose log has another digest.
  void HandleEventDigest(uint32_t replica_id, uint64_t digest);

 private:
  void SendToSwitches(std::vector<allocator::OutgoingMessage> messages) override;
  void HandleLeaderChange() override { bus_.ClearRoutes(); }
  void AnnounceHead(proto::HeadAnnouncement announcement) override;
  void PublishChanges(proto::EncodedChangeBatch batch) override;
  void PublishEvents(const std::vector<proto::FleetEvent>& events) override;

  asio::io_context& datagram_context_;
  ReplicaBus& bus_;
  const ChangeCallback on_changes_;
  LedgerRunner runner_;
  EventLog event_log_;
  // Thread of the ledger only.
  TimePoint next_relay_log_time_;
  // When each replica may be sent the whole event log again. Thread of the bus only.
  absl::flat_hash_map<uint32_t, TimePoint> next_event_log_times_;
};

// The position of a replica in the order of preferred leaders, from 0.
uint32_t GetElectionRank(const Fleet& fleet, uint32_t replica_id);

}  // namespace capsule::replica
