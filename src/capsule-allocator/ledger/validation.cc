#include "ledger/validation.h"

#include <algorithm>
#include <bitset>

#include "base/status.h"
#include "fleet/fleet_file.h"
#include "ledger/records.h"

namespace capsule::allocator {
namespace {

// Leading zeros in a port could otherwise make a switch's configuration too large to send.
constexpr size_t kMaxAddressBytes = std::string_view("255.255.255.255:65535").size();
// 224.0.0.0 and above: multicast, reserved and broadcast addresses.
constexpr uint32_t kFirstMulticastIp = 0xE0000000;

absl::Status ValidateName(std::string_view field, const std::string& name) {
  if (name.size() <= kMaxNameBytes) return absl::OkStatus();
  return MakeInvalidArgument("{} has {} bytes; the limit is {}", field, name.size(), kMaxNameBytes);
}

absl::Status ValidateMetadata(const std::string& metadata) {
  if (metadata.size() <= kMaxMetadataBytes) return absl::OkStatus();
  return MakeInvalidArgument("metadata has {} bytes; the limit is {}", metadata.size(),
                             kMaxMetadataBytes);
}

absl::Status ValidateTable(int index, const proto::Table& table) {
  CAPSULE_RETURN_IF_ERROR(ValidateName(fmt::format("the name of table {}", index), table.name()));
  if (!proto::ResizePolicy_IsValid(table.policy())) {
    return MakeInvalidArgument(
        "table {} has unknown resize policy {}; use one of: direct, sketch, keyed, or, sum", index,
        static_cast<int>(table.policy()));
  }
  if (table.row_count() == 0 || table.array_count() == 0) {
    return MakeInvalidArgument(
        "table {} has row_count {} and array_count {}; both must be at least 1", index,
        table.row_count(), table.array_count());
  }
  if (table.policy() == proto::RESIZE_POLICY_SUM && table.array_count() % 2 != 0) {
    return MakeInvalidArgument(
        "table {} has policy sum and array_count {}; it needs one base array after the counters "
        "for each array of counters, so use {}",
        index, table.array_count(), 2 * table.array_count());
  }
  return absl::OkStatus();
}

absl::Status ValidateSharding(const proto::AllocationSpec& spec) {
  if (spec.shard_count() > kMaxShardCount) {
    return MakeInvalidArgument("shard_count is {}; the limit is {}", spec.shard_count(),
                               kMaxShardCount);
  }
  if (spec.shard_index() != 0) {
    return MakeInvalidArgument("shard_index is {}; the allocator sets it", spec.shard_index());
  }
  if (spec.shard_count() > 1 && !spec.racks().affinity_group().empty() &&
      !spec.racks().anti_affinity_group().empty()) {
    return MakeInvalidArgument(
        "shard_count is {}, so affinity_group and anti_affinity_group exclude each other: each "
        "shard is a member of both",
        spec.shard_count());
  }
  return absl::OkStatus();
}

absl::StatusOr<Address> ParseUnicastAddress(std::string_view field, const std::string& text) {
  CAPSULE_RETURN_IF_ERROR(ValidateName(field, text));
  const absl::StatusOr<Address> address = Address::Parse(text);
  if (!address.ok()) return MakeInvalidArgument("{}: {}", field, GetMessage(address.status()));
  if (text.size() > kMaxAddressBytes) {
    return MakeInvalidArgument("{} has {} bytes; the limit is {}", field, text.size(),
                               kMaxAddressBytes);
  }
  if (address->port == 0 || address->ip == 0 || address->ip >= kFirstMulticastIp) {
    return MakeInvalidArgument("{} is {}; it must be a unicast address with a nonzero port", field,
                               text);
  }
  return *address;
}

}  // namespace

absl::Status ValidateRequestId(const std::string& request_id) {
  if (request_id.empty()) {
    return MakeInvalidArgument("request_id is empty; use a new unique ID for each change");
  }
  return ValidateName("request_id", request_id);
}

absl::Status ValidateSpec(const proto::AllocationSpec& spec) {
  CAPSULE_RETURN_IF_ERROR(ValidateName("name", spec.name()));
  CAPSULE_RETURN_IF_ERROR(ValidateMetadata(spec.metadata()));
  if (spec.metadata_version() != 0) {
    return MakeInvalidArgument("metadata_version is {}; a new allocation starts at 0",
                               spec.metadata_version());
  }
  if (spec.origin_generation() != 0 || !spec.origin_socket_id().empty()) {
    return MakeInvalidArgument("a new allocation has no origin_generation or origin_socket_id");
  }
  CAPSULE_RETURN_IF_ERROR(ValidateName("affinity_group", spec.racks().affinity_group()));
  CAPSULE_RETURN_IF_ERROR(ValidateName("anti_affinity_group", spec.racks().anti_affinity_group()));
  if (spec.racks().allowed_racks_size() > kMaxAllowedRacks) {
    return MakeInvalidArgument("allowed_racks has {} entries; the limit is {}",
                               spec.racks().allowed_racks_size(), kMaxAllowedRacks);
  }
  CAPSULE_RETURN_IF_ERROR(ValidateSharding(spec));
  return ValidateTables(spec.tables());
}

absl::Status ValidateTables(const Tables& tables) {
  if (tables.empty()) return MakeInvalidArgument("an allocation needs at least one table");
  uint64_t array_count = 0;
  for (const proto::Table& table : tables) array_count += table.array_count();
  if (array_count > kMaxArrays) {
    return MakeInvalidArgument("the tables have {} arrays; the limit is {}, one for each stage",
                               array_count, kMaxArrays);
  }
  uint64_t stage_count = 0;
  for (int index = 0; index < tables.size(); ++index) {
    const proto::Table& table = tables[index];
    CAPSULE_RETURN_IF_ERROR(ValidateTable(index, table));
    stage_count +=
        (uint64_t{table.row_count()} + kStageWords - 1) / kStageWords * table.array_count();
  }
  if (stage_count > kStageCount) {
    return MakeInvalidArgument(
        "the arrays need {} stages of {} words and a switch has {}; use fewer rows or several "
        "allocations",
        stage_count, kStageWords, kStageCount);
  }
  return absl::OkStatus();
}

absl::Status ValidateEndpoints(const google::protobuf::RepeatedPtrField<std::string>& endpoints,
                               const proto::Tenant& tenant,
                               const std::function<bool(Address)>& is_fleet_address) {
  if (endpoints.size() > static_cast<int>(kMaxEndpoints)) {
    return MakeInvalidArgument("there are {} endpoints; the limit is {}", endpoints.size(),
                               kMaxEndpoints);
  }
  for (int index = 0; index < endpoints.size(); ++index) {
    const std::string& text = endpoints[index];
    if (text.empty()) continue;
    const std::string field = fmt::format("endpoint {}", index);
    CAPSULE_ASSIGN_OR_RETURN(const Address address, ParseUnicastAddress(field, text));
    if (!IsInAllowedNetworks(text, tenant)) {
      return MakeInvalidArgument(
          "{} ({}) is outside the allowed networks of tenant '{}'; ask the operator to add its "
          "network",
          field, text, tenant.name());
    }
    if (is_fleet_address(address)) {
      return MakeInvalidArgument("{} ({}) is an address of a switch or an allocator", field, text);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateUpdate(const proto::UpdateAllocationRequest& update,
                            const proto::AllocationSpec& spec) {
  CAPSULE_RETURN_IF_ERROR(ValidateMetadata(update.metadata()));
  const auto find_indexes = [](const auto& endpoints, const std::string& address) {
    std::bitset<kMaxEndpoints> indexes;
    for (int index = 0; index < std::min<int>(endpoints.size(), kMaxEndpoints); ++index) {
      indexes[index] = endpoints[index] == address;
    }
    return indexes;
  };
  for (int index = 0; index < spec.endpoints_size(); ++index) {
    const std::string& address = spec.endpoints(index);
    const auto new_indexes = find_indexes(update.endpoints().addresses(), address);
    if (!address.empty() && new_indexes.any() &&
        (new_indexes & find_indexes(spec.endpoints(), address)).none()) {
      return MakeInvalidArgument(
          "endpoint {} ({}) would get another index, which would redirect its traffic; put an "
          "empty string at the index of each removed endpoint",
          index, address);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateSwitchSpec(const proto::SwitchSpec& spec) {
  if (spec.id() == 0) return MakeInvalidArgument("the switch ID is 0; IDs count from 1");
  if (spec.cell() >= kMaxCellCount) {
    return MakeInvalidArgument("switch {} has cell {}; the maximum is {}", spec.id(), spec.cell(),
                               kMaxCellCount - 1);
  }
  CAPSULE_RETURN_IF_ERROR(ParseUnicastAddress("data_address", spec.data_address()).status());
  return ParseUnicastAddress("node_address", spec.node_address()).status();
}

bool RestrictsForwards(const proto::UpdateAllocationRequest& update,
                       const proto::AllocationSpec& spec) {
  return std::ranges::any_of(spec.endpoints(), [&](const std::string& address) {
    return update.rotate_token() ||
           (update.has_endpoints() &&
            std::ranges::count(update.endpoints().addresses(), address) == 0);
  });
}

bool IsInAllowedNetworks(std::string_view endpoint, const proto::Tenant& tenant) {
  if (endpoint.empty()) return false;
  const absl::StatusOr<Address> address = Address::Parse(endpoint);
  return address.ok() && std::ranges::any_of(tenant.allowed_networks(), [&](const auto& text) {
           const absl::StatusOr<Network> network = Network::Parse(text);
           return network.ok() && network->Contains(address->ip);
         });
}

}  // namespace capsule::allocator
