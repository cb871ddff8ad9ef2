#include "switch/conversions.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/status.h"
#include "memory/layout.h"

namespace capsule::control {
namespace {

absl::StatusOr<wire::Token> ParseToken(const std::string& bytes) {
  if (bytes.size() != kTokenBytes) {
    return MakeInvalidArgument("a token has {} bytes instead of {}", bytes.size(), kTokenBytes);
  }
  wire::Token token;
  std::ranges::copy(bytes, token.begin());
  return token;
}

}  // namespace

absl::StatusOr<pipeline::Access> ParseAccess(const proto::Access& message, TimePoint unix_origin) {
  if (message.endpoints_size() > int{kMaxEndpoints} ||
      message.allowed_networks_size() > int{kMaxAllowedNetworks}) {
    return MakeInvalidArgument("{} endpoints or {} allowed networks exceed the limits {} and {}",
                               message.endpoints_size(), message.allowed_networks_size(),
                               kMaxEndpoints, kMaxAllowedNetworks);
  }
  pipeline::Access access;
  CAPSULE_ASSIGN_OR_RETURN(access.token, ParseToken(message.token()));
  for (const proto::ReplacedToken& replaced : message.replaced_tokens()) {
    CAPSULE_ASSIGN_OR_RETURN(const wire::Token token, ParseToken(replaced.token()));
    const std::chrono::milliseconds expiry(replaced.expiry_unix_ms());
    access.replaced_tokens.emplace_back(
        token, expiry.count() == 0 ? TimePoint::max() : unix_origin + expiry);
  }
  for (const std::string& text : message.allowed_networks()) {
    CAPSULE_ASSIGN_OR_RETURN(access.allowed_networks.emplace_back(), Network::Parse(text));
  }
  for (const std::string& text : message.endpoints()) {
    Address endpoint;
    if (!text.empty()) {
      CAPSULE_ASSIGN_OR_RETURN(endpoint, Address::Parse(text));
    }
    // The operator can narrow a tenant's networks after it has registered an endpoint. The index
    // then becomes unused, like that of an empty string.
    const bool is_allowed = std::ranges::any_of(
        access.allowed_networks, [&](Network network) { return network.Contains(endpoint.ip); });
    access.endpoints.push_back(is_allowed ? endpoint : Address{});
  }
  access.max_packets_per_s = message.max_packets_per_s();
  return access;
}

absl::StatusOr<ValidPlacement> ValidatePlacement(const proto::Placement& placement,
                                                 TimePoint unix_origin) {
  if (!proto::Placement::Role_IsValid(placement.role())) {
    return MakeInvalidArgument("role {} is unknown", int{placement.role()});
  }
  CAPSULE_RETURN_IF_ERROR(memory::ValidateLayout(placement.layout()));
  CAPSULE_ASSIGN_OR_RETURN(pipeline::Access access, ParseAccess(placement.access(), unix_origin));
  ValidPlacement valid{placement, std::make_shared<const pipeline::Access>(std::move(access))};
  if (placement.role() != proto::Placement::ROLE_SERVE) {
    const proto::Peer& peer = placement.peer();
    CAPSULE_ASSIGN_OR_RETURN(valid.peer_node_address, Address::Parse(peer.node_address()));
    CAPSULE_ASSIGN_OR_RETURN(valid.peer_data_address, Address::Parse(peer.data_address()));
  }
  return valid;
}

proto::Placement DescribeBounds(const pipeline::Bounds& bounds) {
  proto::Placement placement;
  placement.set_allocation_id(bounds.allocation_id);
  placement.set_tenant_id(bounds.tenant_id);
  placement.set_epoch(bounds.epoch);
  placement.set_version(bounds.version);
  const pipeline::BlockTable& blocks = *bounds.blocks;
  proto::Layout& layout = *placement.mutable_layout();
  for (uint32_t table = 0; table < blocks.table_count(); ++table) {
    proto::Table& table_message = *layout.add_tables();
    table_message.set_row_count(bounds.row_counts[table]);
    table_message.set_array_count(blocks.GetEndArray(table) - blocks.GetFirstArray(table));
  }
  for (uint32_t array = 0; array < blocks.array_count(); ++array) {
    proto::BlockMap& block_map = *layout.add_arrays();
    const uint32_t row_capacity = blocks.GetRowCapacity(blocks.GetTable(array));
    for (uint32_t row = 0; row < row_capacity; row += kBlockWords) {
      block_map.add_blocks(blocks.GetRowBlocks(row)[array]);
    }
  }
  return placement;
}

std::optional<CipherKey> ParseCipherKey(const std::string& bytes) {
  CipherKey key;
  if (bytes.size() != key.size()) return std::nullopt;
  std::ranges::copy(bytes, key.begin());
  return key;
}

proto::TrafficCounters ConvertCounters(const CapsuleCounts& counters) {
  proto::TrafficCounters message;
  message.set_executed(counters.executed);
  message.set_forwarded(counters.forwarded);
  message.set_faulted(counters.faulted);
  message.set_throttled(counters.throttled);
  message.set_rejected(counters.rejected);
  message.set_malformed(counters.malformed);
  message.set_deferred(counters.deferred);
  return message;
}

}  // namespace capsule::control
