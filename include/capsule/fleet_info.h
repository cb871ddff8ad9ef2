// The records of the operator calls: tenants, switches and cells.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "capsule/allocation.h"

namespace capsule {

// What a tenant has used since its creation. The totals are lower bounds, and only a restore
// decreases them.
struct TenantUsage {
  // Executed capsules.
  uint64_t capsule_count = 0;
  // The integral of `word_count` over time.
  double word_hours = 0;
  // The memory of the tenant's allocations now, in whole blocks.
  uint64_t word_count = 0;
  // The events that may have left use uncounted, such as crashes, failovers and restores.
  uint64_t gap_count = 0;
};

struct TenantInfo {
  std::string name{};
  // Assigned by the allocator.
  uint32_t id = 0;
  // Sum over the tenant's allocations, in requested words; see docs/limits.md. 0: unlimited,
  // but PutTenant then gives a new tenant kDefaultQuotaWords, and leaves that default in force.
  uint64_t quota_words = 0;
  // On each switch, for all the tenant's allocations there. 0: the allocator's default.
  uint32_t max_packets_per_s = 0;
  // IPv4 CIDR blocks. Capsules are accepted from, and endpoints are registered in, these only.
  std::vector<std::string> allowed_networks{};
  // Changed by UpdateTenant only.
  bool suspended = false;
  // From GetTenant, and from ListTenants while every cell has a leader.
  std::optional<TenantUsage> usage{};
};

// See TenantInfo. An absent or empty field keeps its value, or has the default in a new tenant.
struct TenantLimits {
  std::optional<uint64_t> quota_words{};
  // At least 1.
  std::optional<uint32_t> max_packets_per_s{};
  std::vector<std::string> allowed_networks{};
};

struct TenantUpdate {
  TenantLimits limits{};
  // Invalidates the tenant's earlier credentials.
  bool rotate_credential = false;
  // A suspended tenant's capsules and changes are refused. Its allocations keep their contents.
  std::optional<bool> suspended{};
};

struct TenantCredential {
  TenantInfo tenant{};
  std::string credential{};
};

struct SwitchRegistration {
  SwitchId id = 0;
  uint32_t cell = 0;
  uint32_t rack = 0;
  std::string data_address{};
  std::string node_address{};
};

enum class SwitchAction : uint8_t {
  // Registers the switch, or ends its drain. Once it is up, it gets its share of the allocations.
  kAdd = 1,
  // Stops placements and starts moving every allocation away.
  kDrain,
  // Fails unless the switch holds no allocation.
  kRemove,
  // Also removes a switch that is down and cannot be fenced. The operator must have powered it off.
  kForceRemove,
  // As kAdd, but no allocation is moved to fill the switch.
  kAddWithoutFill,
};

enum class SwitchHealth : uint8_t { kJoining, kUp, kDown };

// What an operator is told about a switch. The last one that applies is used.
enum class SwitchCondition : uint8_t {
  kUnknown,
  kUp,
  kDraining,
  // Draining and empty, so it can be stopped.
  kDrained,
  kDrainBlocked,
  kJoining,
  // It does not answer the leader, which has not declared it down.
  kSilent,
  kDown,
};

struct SwitchInfo {
  SwitchRegistration spec{};
  SwitchHealth state = SwitchHealth::kJoining;
  bool draining = false;
  uint64_t incarnation = 0;
  uint32_t allocation_count = 0;
  uint64_t requested_words = 0;
  // Granted blocks in each stage.
  std::vector<uint32_t> used_blocks{};
  double packets_per_s = 0;
  CapsuleCounts counters{};
  // Why an allocation cannot leave this draining switch. Empty unless the drain is blocked.
  std::string drain_blocked_reason{};
  // Request datagrams since the switch started, by their time in the switch. The first eight
  // buckets are 1.024 us wide, and after that the width doubles every four buckets.
  std::vector<uint64_t> residence_counts{};
  SwitchCondition condition = SwitchCondition::kUnknown;
  // It was added, and has not received its share of the allocations yet.
  bool filling = false;
  // User and system time of the switch process, as of its last report.
  double cpu_seconds = 0;
  // The leader has too few reports, so `packets_per_s`, `counters` and `cpu_seconds` can be too
  // low.
  bool is_rate_unknown = false;
};

struct SwitchTotals {
  uint32_t switch_count = 0;
  uint32_t up_switch_count = 0;
  // The rest covers only the switches that are up.
  uint32_t allocation_count = 0;
  // The share of their blocks that is granted. Absent when none is up.
  std::optional<double> utilization{};
  double packets_per_s = 0;
  // That of some switch is unknown, so it and FleetHealth::throttled_per_s are too low.
  bool is_rate_unknown = false;
};

struct FleetEventInfo {
  int64_t unix_time_ms = 0;
  std::string kind{};
  std::string description{};
};

struct CellInfo {
  uint32_t cell = 0;
  // Absent: no leader answered.
  std::optional<uint32_t> leader_id{};
  uint64_t term = 0;
  uint64_t sequence = 0;
  uint32_t queued_request_count = 0;
  // Why the leader grants nothing. Empty in normal operation.
  std::string halt_reason{};
  std::vector<SwitchInfo> switches{};
  std::vector<FleetEventInfo> recent_events{};
  // Not empty while the leader waits for its switches after a cold start of the store.
  std::string wait_reason{};
  // From GetFleetHealth only.
  SwitchTotals totals{};
};

// Why an allocator's etcd member does not serve, or why its calls to the store fail.
struct StoreProblemInfo {
  uint32_t allocator_id = 0;
  std::string description{};
};

struct Alarm {
  // docs/monitoring.md lists the kinds.
  std::string kind{};
  // False: a warning.
  bool is_fault = false;
  std::string description{};
};

struct FleetHealth {
  // Faults first.
  std::vector<Alarm> alarms{};
  // Of the oldest data behind the figures.
  uint64_t data_age_ms = 0;
  // Some data could not be read, so the figures use its last known value, if there is one.
  bool is_stale = false;
  // False: some data has never been read, so `switches` and the counts after it are too low.
  bool is_complete = false;
  uint32_t allocator_count = 0;
  uint32_t up_allocator_count = 0;
  SwitchTotals switches{};
  uint32_t allocation_count = 0;
  uint32_t lost_allocation_count = 0;
  double throttled_per_s = 0;
};

struct FleetInfo {
  std::vector<CellInfo> cells{};
  std::vector<StoreProblemInfo> store_problems{};
  // From GetFleetHealth only.
  FleetHealth health{};
};

// The ledger compared with the bounds that the switches have installed.
struct VerifyReport {
  uint32_t switch_count = 0;
  uint32_t allocation_count = 0;
  uint64_t block_count = 0;
  std::vector<std::string> problems{};
};

}  // namespace capsule
