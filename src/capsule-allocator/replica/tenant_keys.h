// The keys of the TenantDirectory in the store.
#pragma once

#include "security/crypto.h"
#include "store/store_client.h"

namespace capsule::replica {

inline constexpr char kTenantKeyPrefix[] = "capsule/tenants/";
inline constexpr char kVersionKey[] = "capsule/tenant-version";

inline store::KeyValue MakeNewVersion() {
  return {kVersionKey, EncodeHex(GenerateRandomBytes(16))};
}

}  // namespace capsule::replica
