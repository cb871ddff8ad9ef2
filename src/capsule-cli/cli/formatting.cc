#include "cli/formatting.h"

#include <fmt/core.h>

#include <array>
#include <numeric>

namespace capsule::cli {
namespace {

using std::to_string;

const char* GetHealthName(SwitchHealth health) {
  constexpr std::array kNames = {"joining", "up", "down"};
  return kNames.at(static_cast<size_t>(health));
}

const char* GetConditionName(SwitchCondition condition) {
  constexpr std::array kNames = {"unknown",       "up",      "draining", "drained",
                                 "drain_blocked", "joining", "silent",   "down"};
  return kNames.at(static_cast<size_t>(condition));
}

double GetUtilization(const SwitchInfo& info) {
  return std::accumulate(info.used_blocks.begin(), info.used_blocks.end(), 0.0) / kBlocksPerSwitch;
}

}  // namespace

uint64_t CountWords(const std::vector<TableSpec>& tables) {
  uint64_t word_count = 0;
  for (const TableSpec& table : tables) word_count += uint64_t{table.row_count} * table.array_count;
  return word_count;
}

Json ToJson(const TableSpec& table) {
  return {{"name", table.name},
          {"policy", GetPolicyName(table.policy)},
          {"row_count", table.row_count},
          {"array_count", table.array_count}};
}

Json ToJson(const CapsuleCounts& counts) {
  return {{"executed", counts.executed}, {"forwarded", counts.forwarded},
          {"faulted", counts.faulted},   {"throttled", counts.throttled},
          {"rejected", counts.rejected}, {"malformed", counts.malformed},
          {"deferred", counts.deferred}};
}

Json ToJson(const AllocationInfo& info) {
  const bool has_switch = info.switch_address.port != 0;
  Json object = {{"id", FormatAllocationId(info.id)},
                 {"name", info.spec.name},
                 {"tenant", info.tenant},
                 {"tenant_id", info.tenant_id},
                 {"state", GetStateName(info.state)},
                 {"epoch", info.epoch},
                 {"version", info.version},
                 {"revision", info.revision},
                 {"switch_id", has_switch ? Json(info.switch_id) : Json()},
                 {"rack", has_switch ? Json(info.rack) : Json()},
                 {"switch_address", has_switch ? Json(info.switch_address.ToString()) : Json()},
                 {"word_count", CountWords(info.spec.tables)},
                 {"tables", ToJson(info.spec.tables)},
                 {"endpoints", info.spec.endpoints},
                 {"allowed_racks", info.spec.allowed_racks},
                 {"affinity_group", info.spec.affinity_group},
                 {"anti_affinity_group", info.spec.anti_affinity_group},
                 {"ttl_s", info.spec.ttl_s},
                 {"loss_reason", info.loss_reason},
                 {"packets_per_s", ConvertRate(info)},
                 {"counters", ToJson(info.counters)}};
  if (info.state == AllocationState::kMoving) {
    object["move_destination_switch_id"] = info.move_destination_switch_id;
  }
  if (info.spec.shard_count > 0) {
    object["shard_count"] = info.spec.shard_count;
    object["shard_index"] = info.spec.shard_index;
  }
  if (info.spec.max_word_count > 0) {
    object["min_row_counts"] = info.spec.min_row_counts;
    object["max_word_count"] = info.spec.max_word_count;
    object["desired_word_count"] = info.spec.desired_word_count;
  }
  if (!info.array_blocks.empty()) object["array_blocks"] = info.array_blocks;
  return object;
}

Json ToJson(const Notice& notice) {
  return {{"kind", GetNoticeKindName(notice.kind)},
          {"allocation_id", FormatAllocationId(notice.allocation_id)},
          {"epoch", notice.epoch},
          {"reason", notice.reason}};
}

Json ToJson(const TenantInfo& tenant) {
  Json usage;
  if (tenant.usage) {
    usage = {{"capsule_count", tenant.usage->capsule_count},
             {"word_hours", tenant.usage->word_hours},
             {"word_count", tenant.usage->word_count},
             {"gap_count", tenant.usage->gap_count}};
  }
  return {{"name", tenant.name},
          {"id", tenant.id},
          {"quota_words", tenant.quota_words},
          {"max_packets_per_s", tenant.max_packets_per_s},
          {"allowed_networks", tenant.allowed_networks},
          {"suspended", tenant.suspended},
          {"usage", usage}};
}

Json ToJson(const SwitchInfo& info) {
  return {{"id", info.spec.id},
          {"cell", info.spec.cell},
          {"rack", info.spec.rack},
          {"data_address", info.spec.data_address},
          {"node_address", info.spec.node_address},
          {"state", GetHealthName(info.state)},
          {"condition", GetConditionName(info.condition)},
          {"draining", info.draining},
          {"filling", info.filling},
          {"drain_blocked_reason", info.drain_blocked_reason},
          {"incarnation", fmt::format("{:016x}", info.incarnation)},
          {"allocation_count", info.allocation_count},
          {"requested_words", info.requested_words},
          {"utilization", GetUtilization(info)},
          {"used_blocks", info.used_blocks},
          {"packets_per_s", ConvertRate(info)},
          {"counters", ToJson(info.counters)}};
}

std::string FormatTable(const TableSpec& table) {
  return fmt::format("{}{}{}, {} rows x {} array{}", table.name, table.name.empty() ? "" : ": ",
                     GetPolicyName(table.policy), table.row_count, table.array_count,
                     table.array_count == 1 ? "" : "s");
}

std::string FormatAllocations(const std::vector<AllocationInfo>& allocations) {
  std::vector<std::vector<std::string>> rows = {
      {"ID", "NAME", "TENANT", "STATE", "SWITCH", "EPOCH", "VERSION", "WORDS", "CAPSULES/S"}};
  for (const AllocationInfo& info : allocations) {
    std::string name = info.spec.name.empty() ? "-" : info.spec.name;
    if (info.spec.shard_count > 0) {
      name += fmt::format("[{}/{}]", info.spec.shard_index, info.spec.shard_count);
    }
    rows.push_back(
        {FormatAllocationId(info.id), name, info.tenant, std::string(GetStateName(info.state)),
         info.switch_address.port == 0 ? "-" : to_string(info.switch_id), to_string(info.epoch),
         to_string(info.version), to_string(CountWords(info.spec.tables)), FormatRate(info)});
  }
  return FormatColumns(rows);
}

std::string FormatSwitches(const std::vector<SwitchInfo>& switches) {
  std::vector<std::vector<std::string>> rows = {
      {"ID", "CELL", "RACK", "STATE", "ADDRESS", "ALLOCATIONS", "MEMORY", "CAPSULES/S"}};
  for (const SwitchInfo& info : switches) {
    rows.push_back(
        {to_string(info.spec.id), to_string(info.spec.cell), to_string(info.spec.rack),
         fmt::format(
             "{}{}", GetConditionName(info.condition),
             info.draining && info.condition >= SwitchCondition::kJoining ? ",draining" : ""),
         info.spec.data_address, to_string(info.allocation_count),
         fmt::format("{:.1f}%", 100 * GetUtilization(info)), FormatRate(info)});
  }
  return FormatColumns(rows);
}

}  // namespace capsule::cli
