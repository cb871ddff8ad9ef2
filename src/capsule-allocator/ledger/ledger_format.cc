#include "ledger/ledger_format.h"

#include <absl/strings/escaping.h>

#include <charconv>

#include "base/status.h"

namespace capsule::allocator {
namespace {

constexpr std::string_view kHeadName = "head";
constexpr std::string_view kFleetName = "cell";
constexpr std::string_view kSwitchPrefix = "switches/";
constexpr std::string_view kAllocationPrefix = "allocations/";
constexpr std::string_view kResultPrefix = "results/";
constexpr std::string_view kEvictionPrefix = "evictions/";
constexpr std::string_view kUsagePrefix = "usage/";
constexpr std::string_view kMemoryUsagePrefix = "memory-usage/";
constexpr std::string_view kSwitchUsagePrefix = "switch-usage/";
constexpr std::string_view kPolicyPrefix = "policies/";
constexpr std::string_view kPlanPrefix = "plans/";

// Null for a result page, and for a key that this format does not define.
google::protobuf::MessageLite* AddRecord(LedgerSnapshot& snapshot, std::string_view name) {
  if (name == kHeadName) return &snapshot.head;
  if (name == kFleetName) return &snapshot.fleet;
  if (name.starts_with(kSwitchPrefix)) return &snapshot.switches.emplace_back();
  if (name.starts_with(kAllocationPrefix)) return &snapshot.allocations.emplace_back();
  if (name.starts_with(kEvictionPrefix)) return &snapshot.eviction_lists.emplace_back();
  if (name.starts_with(kUsagePrefix)) return &snapshot.usage_pages.emplace_back();
  if (name.starts_with(kMemoryUsagePrefix)) return &snapshot.memory_usages.emplace_back();
  if (name.starts_with(kSwitchUsagePrefix)) return &snapshot.switch_usages.emplace_back();
  if (name.starts_with(kPolicyPrefix)) return &snapshot.policies.emplace_back();
  if (name.starts_with(kPlanPrefix)) return &snapshot.plans.emplace_back();
  return nullptr;
}

std::string_view GetName(std::string_view key) {
  static const size_t kLedgerPrefixSize = GetLedgerPrefix().size();
  return key.substr(std::min(key.size(), kLedgerPrefixSize));
}

template <typename Id>
std::optional<Id> ParseKey(std::string_view key, std::string_view name_prefix, int base) {
  const std::string_view name = GetName(key);
  Id id = 0;
  if (!name.starts_with(name_prefix) ||
      std::from_chars(name.begin() + name_prefix.size(), name.end(), id, base).ec != std::errc()) {
    return std::nullopt;
  }
  return id;
}

}  // namespace

std::string GetLedgerPrefix() { return "capsule/cells/0/"; }

std::string GetHeadKey() { return GetLedgerPrefix().append(kHeadName); }

std::string GetFleetRecordKey() { return GetLedgerPrefix().append(kFleetName); }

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

std::string GetPlanKey(std::string_view request_key) {
  return fmt::format("{}{}{}", GetLedgerPrefix(), kPlanPrefix,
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

std::optional<SwitchId> ParseSwitchKey(std::string_view key) {
  return ParseKey<SwitchId>(key, kSwitchPrefix, 10);
}

std::optional<AllocationId> ParseAllocationKey(std::string_view key) {
  return ParseKey<AllocationId>(key, kAllocationPrefix, 16);
}

std::optional<uint64_t> ParseResultPageKey(std::string_view key) {
  return ParseKey<uint64_t>(key, kResultPrefix, 16);
}

std::optional<uint32_t> ParsePolicyKey(std::string_view key) {
  return ParseKey<uint32_t>(key, kPolicyPrefix, 10);
}

std::optional<UsageRecordKind> ParseUsageKey(std::string_view key) {
  const std::string_view name = GetName(key);
  if (name.starts_with(kUsagePrefix)) return UsageRecordKind::kPage;
  if (name.starts_with(kMemoryUsagePrefix)) return UsageRecordKind::kMemory;
  if (name.starts_with(kSwitchUsagePrefix)) return UsageRecordKind::kSwitches;
  return std::nullopt;
}

absl::Status ParseRecord(std::string_view key, const std::string& value,
                         google::protobuf::MessageLite& record) {
  if (record.ParseFromString(value)) return absl::OkStatus();
  return MakeError(absl::StatusCode::kDataLoss,
                   "record {} is damaged; restore the store from a backup", key);
}

uint64_t ComputeChecksum(std::string_view previous_head_value, proto::LedgerHead head,
                         const std::vector<KeyValue>& puts) {
  // Only running replicas compare it, and a mismatch costs a read. So it need not be portable.
  const auto hash_pair = [hash = std::hash<std::string_view>()](std::string_view first,
                                                                std::string_view second) {
    return (hash(first) | 1) * hash(second);
  };
  head.clear_checksum();
  uint64_t checksum = hash_pair(previous_head_value, head.SerializeAsString());
  const std::string head_key = GetHeadKey();
  for (const auto& [key, value] : puts) {
    if (key != head_key) checksum += hash_pair(key, value);
  }
  return checksum;
}

void AddHeadWrite(std::optional<std::string> previous_head_value, proto::LedgerHead& head,
                  StoreWrite& write) {
  // A watch omits the deletion of a key that its member has lost, or that did not exist.
  head.clear_deleted_names();
  const size_t prefix_size = GetLedgerPrefix().size();
  for (const std::string& key : write.deletes) head.add_deleted_names(key.substr(prefix_size));
  head.set_checksum(ComputeChecksum(previous_head_value.value_or(""), head, write.puts));
  write.compare_key = GetHeadKey();
  write.expected_value = std::move(previous_head_value);
  write.puts.insert(write.puts.begin(), {write.compare_key, head.SerializeAsString()});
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
    if (auto* record = AddRecord(snapshot, name)) {
      CAPSULE_RETURN_IF_ERROR(ParseRecord(key, value, *record));
    }
  }
  return snapshot;
}

}  // namespace capsule::allocator
