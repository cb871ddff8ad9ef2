#include "replica/recovery_evidence.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace capsule::replica {
namespace {

struct TenantState {
  int64_t change_time_ms = 0;
  int64_t revocation_time_ms = 0;
  uint64_t nonce = 0;
  uint32_t tenant_id = 1;
};

proto::TenantRecord MakeRecord(const TenantState& state) {
  proto::TenantRecord record;
  record.mutable_tenant()->set_id(state.tenant_id);
  record.set_change_unix_us(state.change_time_ms * 1000);
  record.set_revocation_time_ms(state.revocation_time_ms);
  record.set_credential_nonce(state.nonce);
  return record;
}

// In every order of `copies`, the newest must keep its change and get `expected_nonce`.
void ExpectNonce(uint64_t expected_nonce, const std::vector<TenantState>& copies,
                 const TenantState& stored = {}) {
  std::vector<size_t> order(copies.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    RecoveryEvidence evidence;
    evidence.stored_records["acme"] = MakeRecord(stored);
    for (const size_t index : order) evidence.AddCopy("acme", MakeRecord(copies[index]));
    proto::TenantRecord record = evidence.copies.at("acme");
    evidence.ApplyLastRevocation("acme", record);
    EXPECT_EQ(record.credential_nonce(), expected_nonce);
    EXPECT_EQ(record.change_unix_us() / 1000,
              std::ranges::max(copies, {}, &TenantState::change_time_ms).change_time_ms);
  } while (std::ranges::next_permutation(order).found);
}

TEST(RecoveryEvidenceTest, TheLastRevocationOutranksTheCredentialOfAnAbandonedChange) {
  ExpectNonce(3, {{10, 0, 1}, {20, 0, 1}, {10, 30, 2}, {10, 40, 3}});
}

TEST(RecoveryEvidenceTest, ARevocationInTheStoreCounts) {
  ExpectNonce(2, {{10, 0, 1}, {20, 0, 1}}, {10, 30, 2});
}

TEST(RecoveryEvidenceTest, ARotationOutranksAnEarlierRevocation) {
  ExpectNonce(3, {{10, 0, 1}, {10, 20, 2}, {30, 20, 3}});
  // The store of the rotation had lost the revocation.
  ExpectNonce(3, {{10, 0, 1}, {10, 20, 2}, {30, 0, 3}}, {10, 20, 2});
}

TEST(RecoveryEvidenceTest, ATenantGetsNoCredentialOfAnotherWithItsName) {
  ExpectNonce(7, {{10, 0, 1}, {20, 0, 7, /*tenant_id=*/2}, {10, 30, 2}}, {10, 30, 2});
}

}  // namespace
}  // namespace capsule::replica
