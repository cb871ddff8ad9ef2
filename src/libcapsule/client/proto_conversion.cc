#include "client/proto_conversion.h"

#include <algorithm>

namespace capsule::client {
namespace {

// The enumerations are converted by value.
static_assert(static_cast<int>(TablePolicy::kSum) == proto::ResizePolicy_MAX);
static_assert(static_cast<int>(AllocationState::kDeleted) == proto::AllocationState_MAX);
static_assert(static_cast<int>(SwitchHealth::kDown) == proto::SwitchState_MAX);
static_assert(static_cast<int>(SwitchAction::kRemove) == proto::ChangeSwitchRequest::Action_MAX);

template <typename Repeated>
auto CopyToVector(const Repeated& values) {
  return std::vector<typename Repeated::value_type>(values.begin(), values.end());
}

template <typename Repeated, typename Convert>
auto ConvertEach(const Repeated& messages, Convert convert) {
  std::vector<decltype(convert(messages[0]))> values;
  values.reserve(messages.size());
  for (const auto& message : messages) values.push_back(convert(message));
  return values;
}

TableSpec ConvertTable(const proto::Table& table) {
  return {table.name(), static_cast<TablePolicy>(table.policy()), table.row_count(),
          table.array_count()};
}

AllocationSpec ConvertSpec(const proto::AllocationSpec& spec) {
  return {.name = spec.name(),
          .tables = ConvertEach(spec.tables(), ConvertTable),
          .endpoints = CopyToVector(spec.endpoints()),
          .allowed_racks = CopyToVector(spec.racks().allowed_racks()),
          .affinity_group = spec.racks().affinity_group(),
          .anti_affinity_group = spec.racks().anti_affinity_group(),
          .expected_packets_per_s = spec.expected_packets_per_s(),
          .ttl_s = spec.ttl_s(),
          .metadata = spec.metadata(),
          .metadata_version = spec.metadata_version(),
          .is_managed = spec.is_managed(),
          .origin_generation = spec.origin_generation(),
          .origin_socket_id = spec.origin_socket_id(),
          .shard_count = spec.shard_count(),
          .shard_index = spec.shard_index(),
          .max_word_count = spec.max_word_count(),
          .min_row_counts = CopyToVector(spec.min_row_counts()),
          .desired_word_count = spec.desired_word_count()};
}

CapsuleCounts ConvertCounters(const proto::TrafficCounters& counters) {
  return {counters.executed(), counters.forwarded(), counters.faulted(), counters.throttled(),
          counters.rejected(), counters.malformed(), counters.deferred()};
}

SwitchTotals ConvertTotals(const proto::SwitchTotals& totals) {
  return {totals.switch_count(),
          totals.up_switch_count(),
          totals.allocation_count(),
          totals.has_utilization() ? std::optional(totals.utilization()) : std::nullopt,
          totals.packets_per_s(),
          totals.is_rate_unknown()};
}

FleetHealth ConvertHealth(const proto::FleetHealth& health) {
  const auto convert_alarm = [](const proto::Alarm& alarm) {
    return Alarm{alarm.kind(), alarm.is_fault(), alarm.description()};
  };
  return {.alarms = ConvertEach(health.alarms(), convert_alarm),
          .data_age_ms = health.data_age_ms(),
          .is_stale = health.is_stale(),
          .is_complete = health.is_complete(),
          .allocator_count = health.allocator_count(),
          .up_allocator_count = health.up_allocator_count(),
          .switches = ConvertTotals(health.switches()),
          .allocation_count = health.allocation_count(),
          .lost_allocation_count = health.lost_allocation_count(),
          .throttled_per_s = health.throttled_per_s()};
}

CellInfo ConvertCell(const proto::CellStatus& cell) {
  const auto convert_event = [](const proto::FleetEvent& event) {
    return FleetEventInfo{event.unix_time_ms(), event.kind(), event.description()};
  };
  return {.cell = cell.cell(),
          .leader_id = cell.has_leader_id() ? std::optional(cell.leader_id()) : std::nullopt,
          .term = cell.term(),
          .sequence = cell.sequence(),
          .queued_request_count = cell.queued_request_count(),
          .halt_reason = cell.halt_reason(),
          .switches = ConvertEach(cell.switches(), [](const auto& one) { return FromProto(one); }),
          .recent_events = ConvertEach(cell.recent_events(), convert_event),
          .wait_reason = cell.wait_reason(),
          .totals = ConvertTotals(cell.totals())};
}

}  // namespace

proto::Table ToProto(const TableSpec& table) {
  proto::Table message;
  message.set_name(table.name);
  message.set_policy(static_cast<proto::ResizePolicy>(table.policy));
  message.set_row_count(table.row_count);
  message.set_array_count(table.array_count);
  return message;
}

proto::AllocationSpec ToProto(const AllocationSpec& spec) {
  proto::AllocationSpec message;
  message.set_name(spec.name);
  for (const TableSpec& table : spec.tables) *message.add_tables() = ToProto(table);
  message.mutable_endpoints()->Add(spec.endpoints.begin(), spec.endpoints.end());
  proto::RackConstraints& racks = *message.mutable_racks();
  racks.mutable_allowed_racks()->Add(spec.allowed_racks.begin(), spec.allowed_racks.end());
  racks.set_affinity_group(spec.affinity_group);
  racks.set_anti_affinity_group(spec.anti_affinity_group);
  message.set_expected_packets_per_s(spec.expected_packets_per_s);
  message.set_ttl_s(spec.ttl_s);
  message.set_metadata(spec.metadata);
  message.set_shard_count(spec.shard_count);
  message.set_max_word_count(spec.max_word_count);
  message.set_is_managed(spec.is_managed ||
                         std::ranges::any_of(spec.tables, &TableSpec::is_managed));
  return message;
}

proto::Tenant ToProto(const TenantInfo& tenant) {
  proto::Tenant message;
  message.set_name(tenant.name);
  message.set_quota_words(tenant.quota_words);
  message.set_max_packets_per_s(tenant.max_packets_per_s);
  message.mutable_allowed_networks()->Add(tenant.allowed_networks.begin(),
                                          tenant.allowed_networks.end());
  return message;
}

proto::TenantLimits ToProto(const TenantLimits& limits) {
  proto::TenantLimits message;
  if (limits.quota_words) message.set_quota_words(*limits.quota_words);
  if (limits.max_packets_per_s) message.set_max_packets_per_s(*limits.max_packets_per_s);
  message.mutable_allowed_networks()->Add(limits.allowed_networks.begin(),
                                          limits.allowed_networks.end());
  return message;
}

proto::SwitchSpec ToProto(const SwitchRegistration& spec) {
  proto::SwitchSpec message;
  message.set_id(spec.id);
  message.set_cell(spec.cell);
  message.set_rack(spec.rack);
  message.set_data_address(spec.data_address);
  message.set_node_address(spec.node_address);
  return message;
}

AllocationInfo FromProto(const proto::Allocation& allocation) {
  AllocationInfo info{
      .id = allocation.id(),
      .tenant = allocation.tenant(),
      .tenant_id = allocation.tenant_id(),
      .spec = ConvertSpec(allocation.spec()),
      .state = static_cast<AllocationState>(allocation.state()),
      .epoch = allocation.epoch(),
      .version = allocation.version(),
      .revision = allocation.revision(),
      .switch_id = allocation.switch_id(),
      .rack = allocation.rack(),
      .switch_address = Address::Parse(allocation.switch_address()).value_or(Address{}),
      .loss_reason = allocation.loss_reason(),
      .array_blocks = ConvertEach(allocation.layout().arrays(),
                                  [](const auto& map) { return CopyToVector(map.blocks()); }),
      .move_destination_switch_id = allocation.move_destination_switch_id(),
      .counters = ConvertCounters(allocation.counters()),
      .packets_per_s = allocation.packets_per_s(),
      .is_rate_unknown = allocation.is_rate_unknown()};
  std::copy_n(allocation.token().begin(), std::min(allocation.token().size(), kTokenBytes),
              info.token.begin());
  return info;
}

std::vector<AllocationInfo> FromProto(const proto::AllocationList& list) {
  return ConvertEach(list.allocations(), [](const auto& one) { return FromProto(one); });
}

AllocationChange FromProto(const proto::ChangeResult& result) {
  return {.info = FromProto(result.allocation()),
          .evicted_row_count = result.evictions().row_count(),
          .evicted_key_hashes = CopyToVector(result.evictions().key_hashes()),
          .moved = result.moved(),
          .move_pause_us = result.move_pause_us(),
          .moved_neighbor_count = result.moved_neighbor_count()};
}

MemorySnapshot FromProto(const proto::AccessMemoryResult& result) {
  return {result.epoch(), result.version(), ConvertEach(result.tables(), ConvertTable),
          ConvertEach(result.arrays(), [](const auto& one) { return CopyToVector(one.words()); })};
}

TenantInfo FromProto(const proto::Tenant& tenant) {
  TenantInfo info{tenant.name(), tenant.id(),
                  std::max(tenant.quota_words(), tenant.effective_quota_words()),
                  tenant.max_packets_per_s(), CopyToVector(tenant.allowed_networks())};
  info.suspended = tenant.suspended();
  if (const proto::TenantUsage& usage = tenant.usage(); tenant.has_usage()) {
    info.usage = {usage.capsule_count(), usage.word_hours(), usage.word_count(), usage.gap_count()};
  }
  return info;
}

TenantCredential FromProto(const proto::TenantCredential& credential) {
  return {FromProto(credential.tenant()), credential.credential()};
}

std::vector<TenantInfo> FromProto(const proto::TenantList& list) {
  return ConvertEach(list.tenants(), [](const auto& one) { return FromProto(one); });
}

SwitchInfo FromProto(const proto::SwitchStatus& status) {
  const proto::SwitchSpec& spec = status.spec();
  return {.spec = {spec.id(), spec.cell(), spec.rack(), spec.data_address(), spec.node_address()},
          .state = static_cast<SwitchHealth>(status.state()),
          .draining = status.draining(),
          .incarnation = status.incarnation(),
          .allocation_count = status.allocation_count(),
          .requested_words = status.requested_words(),
          .used_blocks = CopyToVector(status.used_blocks()),
          .packets_per_s = status.packets_per_s(),
          .counters = ConvertCounters(status.counters()),
          .drain_blocked_reason = status.drain_blocked_reason(),
          .residence_counts = CopyToVector(status.residence_counts()),
          .condition = static_cast<SwitchCondition>(status.condition()),
          .filling = status.filling(),
          .cpu_seconds = status.cpu_seconds(),
          .is_rate_unknown = status.is_rate_unknown()};
}

FleetInfo FromProto(const proto::FleetStatus& status) {
  const auto convert_problem = [](const proto::StoreProblem& problem) {
    return StoreProblemInfo{problem.allocator_id(), problem.description()};
  };
  return {ConvertEach(status.cells(), ConvertCell),
          ConvertEach(status.store_problems(), convert_problem), ConvertHealth(status.health())};
}

VerifyReport FromProto(const proto::VerifyResult& result) {
  return {result.switch_count(), result.allocation_count(), result.block_count(),
          CopyToVector(result.problems())};
}

}  // namespace capsule::client
