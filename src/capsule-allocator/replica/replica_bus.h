// Sends messages to the other allocator replicas and to switches.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "capsule/ledger.pb.h"
#include "fleet/fleet_file.h"
#include "net/message_bus.h"

namespace capsule::replica {

// Thread-safe. Delivery is best effort, as on the MessageBus.
class ReplicaBus {
 public:
  ReplicaBus(MessageBus& bus, const Fleet& fleet, uint32_t own_id) : bus_(bus), own_id_(own_id) {
    for (const AllocatorConfig& allocator : fleet.allocators) {
      if (allocator.id != own_id) peer_addresses_[allocator.id] = allocator.node_address;
    }
  }

  uint32_t own_id() const { return own_id_; }

  // A replica that was replaced at a new address may lead a cell before this one has the new fleet
  // file.
  void RecordSender(uint32_t replica_id, Address node_address) {
    const std::lock_guard lock(mutex_);
    const auto peer = peer_addresses_.find(replica_id);
    if (peer != peer_addresses_.end()) peer->second = node_address;
  }

  void SendToNode(Address node_address, proto::NodeMessage message) const {
    bus_.Send(node_address, std::move(message));
  }

  // Drops a message for this replica or for one that the fleet file does not list.
  void SendToReplica(uint32_t replica_id, proto::ReplicaMessage message) const {
    for (const auto& [id, address] : CopyPeerAddresses()) {
      if (id == replica_id) bus_.Send(address, WrapMessage(message));
    }
  }

  // Sets message.sender_id.
  void SendToOtherReplicas(proto::ReplicaMessage& message) const {
    const proto::NodeMessage wrapped = WrapMessage(message);
    for (const auto& [id, address] : CopyPeerAddresses()) bus_.Send(address, wrapped);
  }

 private:
  std::map<uint32_t, Address> CopyPeerAddresses() const {
    const std::lock_guard lock(mutex_);
    return peer_addresses_;
  }

  proto::NodeMessage WrapMessage(proto::ReplicaMessage& message) const {
    message.set_sender_id(own_id_);
    proto::NodeMessage wrapped;
    message.SerializeToString(wrapped.mutable_replica_message());
    return wrapped;
  }

  MessageBus& bus_;
  uint32_t own_id_;
  mutable std::mutex mutex_;
  std::map<uint32_t, Address> peer_addresses_;  // Guarded by mutex_.
};

}  // namespace capsule::replica
