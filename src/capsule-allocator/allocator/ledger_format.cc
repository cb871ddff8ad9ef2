#include "allocator/ledger_format.h"

#include <absl/strings/escaping.h>

#include "base/status.h"

namespace capsule::allocator {
namespace {

constexpr std::string_view kHeadName = "head";
constexpr std::string_view kCellName = "cell";
constexpr std::string_view kSwitchPrefix = "switches/";
constexpr std::string_view kAllocationPrefix = "allocations/";
constexpr std::string_view kResultPrefix = "results/";
constexpr std::string_view kEvictionPrefix = "evictions/";
constexpr std::string_view kUsagePrefix = "usage/";
constexpr std::string_view kMemoryUsagePrefix = "memory-usage/";
constexpr std::string_view kSwitchUsagePrefix = "switch-usage/";
constexpr std::string_view kPolicyPrefix = "policies/";

// Null for a result page, and for a key that this format does not define.
google::protobuf::MessageLite* AddRecord(LedgerSnapshot& snapshot, std::string_view name) {
  if (name == kHeadName) return &snapshot.head;
  if (name == kCellName) return &snapshot.cell;
  if (name.starts_with(kSwitchPrefix)) return &snapshot.switches.emplace_back();
  if (name.starts_with(kAllocationPrefix)) return &snapshot.allocations.emplace_back();
  if (name.starts_with(kEvictionPrefix)) return &snapshot.eviction_lists.emplace_back();
  if (name.starts_with(kUsagePrefix)) return &snapshot.usage_pages.emplace_back();
  if (name.starts_with(kMemoryUsagePrefix)) return &snapshot.memory_usages.emplace_back();
  if (name.starts_with(kSwitchUsagePrefix)) return &snapshot.switch_usages.emplace_back();
  if (name.starts_with(kPolicyPrefix)) return &snapshot.policies.emplace_back();
  return nullptr;
}

}  // namespace

std::string GetLedgerPrefix() { return "capsule/cells/0/"; }

std::string GetHeadKey() { return GetLedgerPrefix().append(kHeadName); }

std::string GetCellRecordKey() { return GetLedgerPrefix().append(kCellName); }

std::string GetSwitchKeyPrefix() { return GetLedgerPrefix().append(kSwitchPrefix); }

std::string GetSwitchKey(SwitchId switch_id) {
  return fmt::format("{}{}", GetSwitchKeyPrefix(), switch_id);
}

std::string GetAllocationKey(AllocationId allocation_id) {
  return fmt::format("{}{}{:016x}", GetLedgerPrefix(), kAllocationPrefix, allocation_id);
}

std::string GetResultPageKey(uint64_t page_number) {
  return fmt::format("{}{}{:016x}", GetLedgerPrefix(), kResultPrefix, page_number);
}

std::string GetPolicyKey(uint32_t tenant_id) {
  return fmt::format("{}{}{}", GetLedgerPrefix(), kPolicyPrefix, tenant_id);
}

std::string GetEvictionListKey(std::string_view request_key) {
  return fmt::format("{}{}{}", GetLedgerPrefix(), kEvictionPrefix,
                     absl::BytesToHexString(std::string(request_key)));
}

std::string GetMemoryUsageKey(uint64_t log_number) {
  return fmt::format("{}{}log-{:016x}", GetLedgerPrefix(), kMemoryUsagePrefix, log_number);
}

std::string GetSwitchUsageKey(uint32_t group_number) {
  return fmt::format("{}{}group-{}", GetLedgerPrefix(), kSwitchUsagePrefix, group_number);
}

std::string GetUsagePageKey(uint32_t page_number) {
  return fmt::format("{}{}{}", GetLedgerPrefix(), kUsagePrefix, page_number);
}

absl::StatusOr<proto::LedgerHead> ParseHead(std::string_view value) {
  proto::LedgerHead head;
  if (!head.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
    return absl::DataLossError("the head record is damaged; restore the store from a backup");
  }
  if (head.format_version() == 0 || head.format_version() > kLedgerFormatVersion) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the ledger has format version {} and this allocator reads up to {}; "
                     "upgrade the allocator",
                     head.format_version(), kLedgerFormatVersion);
  }
  return head;
}

absl::StatusOr<LedgerSnapshot> ParseLedger(const std::vector<KeyValue>& entries) {
  const std::string prefix = GetLedgerPrefix();
  LedgerSnapshot snapshot;
  for (const auto& [key, value] : entries) {
    if (!key.starts_with(prefix)) continue;
    const std::string_view name = std::string_view(key).substr(prefix.size());
    if (name.starts_with(kResultPrefix)) snapshot.result_pages.push_back(value);
    auto* record = AddRecord(snapshot, name);
    if (record != nullptr && !record->ParseFromString(value)) {
      return MakeError(absl::StatusCode::kDataLoss,
                       "record {} is damaged; restore the store from a backup", key);
    }
  }
  return snapshot;
}

}  // namespace capsule::allocator
