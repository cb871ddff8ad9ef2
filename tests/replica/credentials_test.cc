#include "replica/credentials.h"

#include <gtest/gtest.h>

#include "security/crypto.h"
#include "support/test_helpers.h"

namespace capsule::replica {
namespace {

AllocatorSecrets MakeSecrets(char key_byte) {
  return {std::string("operator-") + key_byte, std::string(kMacKeyBytes, key_byte), {}};
}

TEST(CredentialsTest, IdentifiesTheOperatorAndATenant) {
  const AllocatorSecrets secrets = MakeSecrets('a');
  EXPECT_TRUE(VerifyCredential(secrets, "Bearer operator-a").value().is_operator);
  const std::string name = "caf\xc3\xa9.example/1";
  ASSERT_OK_AND_ASSIGN(
      const Identity identity,
      VerifyCredential(secrets, "Bearer " + MakeTenantCredential(secrets, name, 77)));
  EXPECT_FALSE(identity.is_operator);
  EXPECT_EQ(identity.tenant_name, name);
  EXPECT_EQ(identity.credential_nonce, 77);
}

TEST(CredentialsTest, ARotationByAnEarlierReleaseCountsOnlyForTheFirstTenantOfAName) {
  proto::TenantRecord record;
  record.set_credential_nonce(~uint64_t{77});
  EXPECT_TRUE(IsNonceOfTenant(77, record));
  record.set_deleted_tenant_id(1);
  EXPECT_FALSE(IsNonceOfTenant(77, record));
  record.set_credential_nonce(RotateNonce(77));
  EXPECT_NE(record.credential_nonce(), 77);
  EXPECT_TRUE(IsNonceOfTenant(77, record));
}

TEST(CredentialsTest, RefusesEveryChangedOrTruncatedCredential) {
  const AllocatorSecrets secrets = MakeSecrets('a');
  const std::string valid = "Bearer " + MakeTenantCredential(secrets, "alpha", 77);
  for (size_t index = 0; index < valid.size(); ++index) {
    std::string changed = valid;
    changed[index] ^= 1;
    EXPECT_TRUE(absl::IsUnauthenticated(VerifyCredential(secrets, changed).status())) << changed;
    EXPECT_TRUE(
        absl::IsUnauthenticated(VerifyCredential(secrets, valid.substr(0, index)).status()));
  }
}

TEST(CredentialsTest, RefusesTheCredentialsOfAnotherFleet) {
  const std::string foreign = "Bearer " + MakeTenantCredential(MakeSecrets('b'), "alpha", 77);
  EXPECT_FALSE(VerifyCredential(MakeSecrets('a'), foreign).ok());
  EXPECT_FALSE(VerifyCredential(MakeSecrets('a'), "Bearer operator-b").ok());
}

}  // namespace
}  // namespace capsule::replica
