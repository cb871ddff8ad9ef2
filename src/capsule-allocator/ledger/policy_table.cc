#include "ledger/policy_table.h"

#include <utility>

namespace capsule::allocator {

void PolicyTable::Load(const LedgerSnapshot& snapshot,
                       const TakeoverIndex::Policies& record_policies) {
  for (const proto::TenantPolicy& policy : snapshot.policies) {
    entries_[policy.tenant().id()] = {policy, policy.revision()};
  }
  for (const auto& [key, policy] : record_policies) Observe(policy.tenant, key.second, 0);
}

void PolicyTable::Observe(const proto::LedgerRequest& request) {
  Observe(request.tenant(), request.tenant_revision(), request.credential_nonce());
}

void PolicyTable::Observe(const proto::Tenant& tenant, uint64_t revision,
                          uint64_t credential_nonce) {
  proto::TenantPolicy& policy = entries_[tenant.id()].policy;
  if (revision > policy.revision()) {
    *policy.mutable_tenant() = tenant;
    policy.set_revision(revision);
    policy.clear_credential_nonce();
  }
  if (revision == policy.revision() && policy.credential_nonce() == 0) {
    policy.set_credential_nonce(credential_nonce);
  }
}

void PolicyTable::Store(uint32_t tenant_id) {
  auto& [policy, stored_revision] = entries_.at(tenant_id);
  if (std::exchange(stored_revision, policy.revision()) == policy.revision()) return;
  Mutation mutation;
  mutation.writes.push_back({GetPolicyKey(tenant_id), policy.SerializeAsString()});
  ledger_.Append(std::move(mutation));
}

void PolicyTable::Forget(uint32_t tenant_id) {
  const auto entry = entries_.find(tenant_id);
  if (entry != entries_.end() && entry->second.stored_revision == 0) entries_.erase(entry);
}

void PolicyTable::Erase(uint32_t tenant_id) {
  const auto node = entries_.extract(tenant_id);
  if (!node || node.mapped().stored_revision == 0) return;
  Mutation mutation;
  mutation.writes.push_back({GetPolicyKey(tenant_id), std::nullopt});
  ledger_.Append(std::move(mutation));
}

const proto::TenantPolicy* PolicyTable::FindNewerPolicy(uint32_t tenant_id,
                                                        uint64_t revision) const {
  const auto entry = entries_.find(tenant_id);
  if (entry == entries_.end() || entry->second.policy.revision() <= revision) return nullptr;
  return &entry->second.policy;
}

bool PolicyTable::IsOutdated(const Record& record) const {
  return IsVisible(record) &&
         FindNewerPolicy(record.tenant().id(), record.tenant_revision()) != nullptr;
}

void PolicyTable::ApplyNewest(Record& record) const {
  if (!IsOutdated(record)) return;
  const proto::TenantPolicy& policy = entries_.at(record.tenant().id()).policy;
  *record.mutable_tenant() = policy.tenant();
  record.set_tenant_revision(policy.revision());
}

absl::Status PolicyTable::AuthorizeChange(const proto::LedgerRequest& request) const {
  const auto* policy = FindNewerPolicy(request.tenant().id(), request.tenant_revision());
  if (request.is_operator() || policy == nullptr) return absl::OkStatus();
  if (policy->credential_nonce() != 0 && request.credential_nonce() != 0 &&
      policy->credential_nonce() != request.credential_nonce()) {
    return MakeRevokedCredentialError();
  }
  return policy->tenant().suspended() ? MakeSuspendedError() : absl::OkStatus();
}

uint64_t PolicyTable::GetNewestRevision(const proto::LedgerRequest& request) const {
  const auto* policy = FindNewerPolicy(request.tenant().id(), request.tenant_revision());
  return policy == nullptr ? request.tenant_revision() : policy->revision();
}

absl::Status MakeSuspendedError() {
  return absl::PermissionDeniedError("the tenant is suspended; ask the operator");
}

absl::Status MakeRevokedCredentialError() {
  return absl::UnauthenticatedError(
      "the credential has been revoked; ask the operator for a new one");
}

}  // namespace capsule::allocator
