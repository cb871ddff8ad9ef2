// The ledger's keys in the store, and the decoding of its records. ledger.proto has the values.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/limits.h"
#include "ledger/effects.h"

namespace capsule::allocator {

// Each campaign stores it. The records of every lower version are valid in this one.
inline constexpr uint32_t kLedgerFormatVersion = 2;

std::string GetLedgerPrefix();
std::string GetHeadKey();
std::string GetFleetRecordKey();
std::string GetSwitchKeyPrefix();
std::string GetSwitchKey(SwitchId switch_id);
std::string GetAllocationKey(AllocationId allocation_id);
std::string GetResultPageKey(uint64_t page_number);
std::string GetPolicyKey(uint32_t tenant_id);
std::string GetEvictionListKey(std::string_view request_key);
std::string GetPlanKey(std::string_view request_key);
std::string GetSwitchUsageKey(uint32_t group_number);
std::string GetMemoryUsageKey(uint64_t log_number);
std::string GetUsagePageKey(uint32_t page_number);

// No value for a key of another kind.
std::optional<SwitchId> ParseSwitchKey(std::string_view key);
std::optional<AllocationId> ParseAllocationKey(std::string_view key);
std::optional<uint64_t> ParseResultPageKey(std::string_view key);
std::optional<uint32_t> ParsePolicyKey(std::string_view key);
// In the order in which they are applied. Each value is a proto::UsagePage.
enum class UsageRecordKind : uint8_t { kPage, kMemory, kSwitches };
std::optional<UsageRecordKind> ParseUsageKey(std::string_view key);

// DATA_LOSS for a damaged value.
absl::Status ParseRecord(std::string_view key, const std::string& value,
                         google::protobuf::MessageLite& record);

// LedgerHead.checksum for `head`. The order of `puts` does not matter, nor a head among them.
uint64_t ComputeChecksum(std::string_view previous_head_value, proto::LedgerHead head,
                         const std::vector<KeyValue>& puts);
// Adds the comparison and replacement of the head to `write`, and completes `head` for it. No
// `previous_head_value`: the store has no head.
void AddHeadWrite(std::optional<std::string> previous_head_value, proto::LedgerHead& head,
                  StoreWrite& write);

// DATA_LOSS for a damaged value, FAILED_PRECONDITION for an unknown format version.
absl::StatusOr<proto::LedgerHead> ParseHead(std::string_view value);

// Every record of the ledger at one store revision.
struct LedgerSnapshot {
  proto::LedgerHead head;
  proto::FleetRecord fleet;
  std::vector<proto::SwitchRecord> switches;
  std::vector<proto::AllocationRecord> allocations;
  // Serialized ResultPage messages, in ascending order.
  std::vector<std::string> result_pages;
  // Each `response` is a serialized Evictions.
  std::vector<proto::RequestResult> eviction_lists;
  std::vector<proto::UsagePage> usage_pages;
  // Oldest first. Each has the word counts that one transaction changed, with their word-hours.
  std::vector<proto::UsagePage> memory_usages;
  // Each has the counts of a group of switches that `usage_pages` lacked.
  std::vector<proto::UsagePage> switch_usages;
  std::vector<proto::TenantPolicy> policies;
  std::vector<proto::StoredPlan> plans;
};

// Decodes the result of a read of GetLedgerPrefix(), which is in key order.
absl::StatusOr<LedgerSnapshot> ParseLedger(const std::vector<KeyValue>& entries);

}  // namespace capsule::allocator
