// Sends messages to the other allocator replicas and to switches.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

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

  std::optional<uint32_t> FindReplicaId(Address node_address) const {
    for (const auto& [id, address] : CopyPeerAddresses()) {
      if (address == node_address) return id;
    }
    return std::nullopt;
  }

  // See OutgoingMessage::route_number. Returns the relay if this call has changed to it.
  std::optional<uint32_t> SetRoute(Address node_address, uint32_t route_number) {
    const std::lock_guard lock(mutex_);
    const auto index = static_cast<ptrdiff_t>(route_number % (peer_addresses_.size() + 1));
    if (index == 0) {
      relay_ids_.erase(node_address);
      return std::nullopt;
    }
    const uint32_t id = std::next(peer_addresses_.begin(), index - 1)->first;
    const auto [entry, is_new] = relay_ids_.try_emplace(node_address, id);
    return is_new || std::exchange(entry->second, id) != id ? std::optional(id) : std::nullopt;
  }

  void ClearRoutes() {
    const std::lock_guard lock(mutex_);
    relay_ids_.clear();
  }

  // The leader's commands also go to the switch's relay. A memory command does not: its client
  // tries each replica, and its megabytes would delay the heartbeats between them.
  void SendToNode(Address node_address, proto::NodeMessage message) const {
    const bool is_command = message.has_configure() || message.has_inspect() ||
                            message.has_tenant_log_entry() || message.has_tenant_log_holders() ||
                            message.has_read_tenant_log();
    const std::optional<uint32_t> relay_id = is_command ? FindRelayId(node_address) : std::nullopt;
    if (relay_id) {
      proto::ReplicaMessage relayed;
      relayed.mutable_relayed_command()->set_node_address(node_address.ToString());
      *relayed.mutable_relayed_command()->mutable_message() = message;
      SendToReplica(*relay_id, std::move(relayed));
    }
    SendDirectly(node_address, std::move(message));
  }

  void SendDirectly(Address node_address, proto::NodeMessage message,
                    std::weak_ptr<SendProgress> progress = {}) const {
    bus_.Send(node_address, std::move(message), std::move(progress));
  }

  // A datagram to each other replica, which reads only `number`.
  void ProbeOtherReplicas(uint64_t number) const {
    proto::NodeMessage message;
    message.mutable_probe()->set_counter(number);
    for (const auto& [id, address] : CopyPeerAddresses()) bus_.Send(address, message);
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

  std::optional<uint32_t> FindRelayId(Address node_address) const {
    const std::lock_guard lock(mutex_);
    const auto entry = relay_ids_.find(node_address);
    return entry == relay_ids_.end() ? std::nullopt : std::optional(entry->second);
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
  // Guarded by mutex_.
  std::map<uint32_t, Address> peer_addresses_;
  // By the node address of a switch.
  std::map<Address, uint32_t> relay_ids_;
};

}  // namespace capsule::replica
