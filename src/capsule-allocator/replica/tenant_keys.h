// The keys of the TenantDirectory in the store, and what its parts share.
#pragma once

#include "allocator_limits/limits.h"
#include "capsule/store.pb.h"
#include "requests/request_history.h"
#include "security/crypto.h"
#include "store/store_client.h"

namespace capsule::replica {

inline constexpr char kTenantKeyPrefix[] = "capsule/tenants/";
inline constexpr char kVersionKey[] = "capsule/tenant-version";
// Followed by the number of a group of tenants, or by kAllGroupsSuffix.
inline constexpr char kGroupVersionKeyPrefix[] = "capsule/tenant-groups/";
inline constexpr char kAllGroupsSuffix[] = "all";
inline constexpr char kRecoveryKey[] = "capsule/tenant-recovery";
inline constexpr int kRequestHistoryCapacity = 64;

inline store::KeyValue MakeNewVersion() {
  return {kVersionKey, EncodeHex(GenerateRandomBytes(16))};
}

// Below kTenantGroupCount. The same in every process and release.
inline size_t GetTenantGroup(const std::string& name) {
  return static_cast<uint8_t>(ComputeMac(std::string(kMacKeyBytes, '\0'), name)[0]) %
         kTenantGroupCount;
}

// The puts that make every replica drop its cached record of `name`, or else all of its records.
inline std::vector<store::KeyValue> MakeInvalidation(const std::optional<std::string>& name) {
  const store::KeyValue version = MakeNewVersion();
  const std::string suffix = name ? std::to_string(GetTenantGroup(*name)) : kAllGroupsSuffix;
  return {version, {kGroupVersionKeyPrefix + suffix, version.value}};
}

inline std::string GetTenantName(const std::string& key) {
  return key.substr(std::string_view(kTenantKeyPrefix).size());
}

// See TenantDirectory::IsDeleted.
inline bool ProvesDeletion(const proto::TenantRecord& record, uint32_t tenant_id) {
  return tenant_id <= record.deleted_tenant_id() && tenant_id != record.tenant().id();
}

// Does nothing if `history` has `entry`, or has dropped it.
inline void AddMissingResult(requests::HistoryEntry entry, proto::RequestHistory& history) {
  const auto earlier = requests::FindEarlierCopy(history, entry);
  if (!earlier.ok() || *earlier != nullptr) return;
  requests::AddToHistory(std::move(entry), kRequestHistoryCapacity, history);
}

inline void RemoveTenant(proto::TenantRecord& record) {
  record.set_deleted_tenant_id(record.tenant().id());
  record.clear_tenant();
  record.clear_recovery_count();
  record.set_deletion_sequence((record.deletion_sequence() | 1) + 1);
}

}  // namespace capsule::replica
