#include "replica/credentials.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <vector>

#include "fleet/profile.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

constexpr uint64_t kRotatedNonceMask = (uint64_t{1} << 40) - 1;

}  // namespace

uint64_t RotateNonce(uint64_t nonce) {
  return nonce ^ (1 + GenerateRandomUint64() % kRotatedNonceMask);
}

bool IsNonceOfTenant(uint64_t nonce, const proto::TenantRecord& record) {
  // Release 0.2.0 replaces all bits, so they are compared only if the name has had another tenant.
  return record.deleted_tenant_id() == 0 ||
         (nonce ^ record.credential_nonce()) <= kRotatedNonceMask;
}

std::string MakeTenantCredential(const AllocatorSecrets& secrets, const std::string& tenant_name,
                                 uint64_t nonce) {
  const std::string claim =
      fmt::format("{}{}.{:016x}", kTenantCredentialPrefix, EncodeHex(tenant_name), nonce);
  return claim + "." + EncodeHex(ComputeMac(secrets.credential_key, claim));
}

absl::StatusOr<Identity> VerifyCredential(const AllocatorSecrets& secrets,
                                          std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  if (!authorization.starts_with(kScheme)) {
    return absl::UnauthenticatedError(
        "the call needs the metadata 'authorization: Bearer <credential>'");
  }
  const std::string credential(authorization.substr(kScheme.size()));
  Identity identity;
  identity.is_operator = AreEqualInConstantTime(credential, secrets.operator_credential);
  if (identity.is_operator) return identity;
  const std::vector<std::string> parts = absl::StrSplit(credential, absl::MaxSplits('.', 3));
  if (parts.size() == 4 && absl::SimpleHexAtoi(parts[2], &identity.credential_nonce)) {
    identity.tenant_name = absl::HexStringToBytes(parts[1]);
    const std::string expected =
        MakeTenantCredential(secrets, identity.tenant_name, identity.credential_nonce);
    if (AreEqualInConstantTime(credential, expected)) return identity;
  }
  return absl::UnauthenticatedError(
      "the credential was not issued by this fleet; check the profile");
}

}  // namespace capsule::replica
