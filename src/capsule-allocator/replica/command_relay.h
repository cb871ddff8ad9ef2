// Passes the leader's commands to a switch that it cannot reach itself, and the answers back. See
// ledger/command_route.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "replica/replica_bus.h"

namespace capsule::replica {

// On the thread of the bus only.
class CommandRelay {
 public:
  explicit CommandRelay(const ReplicaBus& bus) : bus_(bus) {}

  // The messages of a switch that go to the sender of a relayed command.
  static bool IsAnswer(const proto::NodeMessage& message) {
    return message.has_report() || message.has_inspection() || message.has_tenant_log();
  }

  void RelayCommand(uint32_t origin_id, proto::RelayedCommand command) {
    const absl::StatusOr<Address> address = Address::Parse(command.node_address());
    if (!address.ok()) return;
    origin_ids_[*address] = origin_id;
    bus_.SendDirectly(*address, std::move(*command.mutable_message()));
  }

  // Requires IsAnswer(answer). A switch reports to the sender of its last Configure until it gets
  // another, so this has no timeout.
  void RelayAnswer(Address sender, const proto::NodeMessage& answer, bool is_leader) {
    if (is_leader) origin_ids_.clear();
    const auto origin = origin_ids_.find(sender);
    if (origin == origin_ids_.end()) return;
    proto::ReplicaMessage message;
    *message.mutable_relayed_answer() = answer;
    bus_.SendToReplica(origin->second, std::move(message));
  }

 private:
  const ReplicaBus& bus_;
  // By node address: the replica whose command was last relayed to it.
  absl::flat_hash_map<Address, uint32_t> origin_ids_;
};

}  // namespace capsule::replica
