// Bearer credentials. This file does no I/O.
//
// A tenant's credential is "tenant.<name>.<nonce>.<MAC>", each part in hexadecimal. The MAC lets a
// replica refuse a forgery without reading the store. The credential is valid while the tenant's
// record has that nonce. The store alone is not enough to make one.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "capsule/store.pb.h"
#include "security/secrets.h"

namespace capsule::replica {

struct Identity {
  bool is_operator = false;
  std::string tenant_name;
  uint64_t credential_nonce = 0;
};

// A new tenant's nonce is random. A rotation keeps its highest 24 bits, which thus distinguish the
// tenant from the others that have had its name.
uint64_t RotateNonce(uint64_t nonce);

// Whether `nonce`, of a credential with the name of `record`, was issued to the current tenant.
bool IsNonceOfTenant(uint64_t nonce, const proto::TenantRecord& record);

std::string MakeTenantCredential(const AllocatorSecrets& secrets, const std::string& tenant_name,
                                 uint64_t nonce);

// `authorization` is the metadata value, "Bearer <credential>". UNAUTHENTICATED unless this fleet
// issued the credential.
absl::StatusOr<Identity> VerifyCredential(const AllocatorSecrets& secrets,
                                          std::string_view authorization);

}  // namespace capsule::replica
