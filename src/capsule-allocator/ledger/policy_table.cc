#include "ledger/policy_table.h"

#include <utility>

namespace capsule::allocator {

void PolicyTable::ApplyCommitted(uint32_t tenant_id, std::optional<proto::TenantPolicy> policy) {
  entries_.erase(tenant_id);
  if (!policy) return;
  const uint64_t revision = policy->revision();
  entries_[tenant_id] = {*std::move(policy), revision};
}

void PolicyTable::MergeRecordPolicies(uint32_t tenant_id) {
  for (auto next = record_policies_.lower_bound({tenant_id, 0});
       next != record_policies_.end() && next->first.first == tenant_id;
       next = record_policies_.erase(next)) {
    Observe(next->second.tenant, next->first.second, 0);
  }
}

void PolicyTable::Observe(const proto::LedgerRequest& request) {
  MergeRecordPolicies(request.tenant().id());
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
  MergeRecordPolicies(tenant_id);
  const auto entry = entries_.find(tenant_id);
  if (entry != entries_.end() && entry->second.stored_revision == 0) entries_.erase(entry);
}

void PolicyTable::Erase(uint32_t tenant_id) {
  MergeRecordPolicies(tenant_id);
  const auto node = entries_.extract(tenant_id);
  if (!node || node.mapped().stored_revision == 0) return;
  Mutation mutation;
  mutation.writes.push_back({GetPolicyKey(tenant_id), std::nullopt});
  ledger_.Append(std::move(mutation));
}

std::optional<PolicyTable::PolicyView> PolicyTable::FindNewerPolicy(uint32_t tenant_id,
                                                                    uint64_t revision) const {
  PolicyView newest;
  if (const auto entry = entries_.find(tenant_id); entry != entries_.end()) {
    const proto::TenantPolicy& policy = entry->second.policy;
    newest = {&policy.tenant(), policy.revision(), policy.credential_nonce()};
  }
  for (auto next = record_policies_.upper_bound({tenant_id, newest.revision});
       next != record_policies_.end() && next->first.first == tenant_id; ++next) {
    newest = {&next->second.tenant, next->first.second};
  }
  return newest.revision > revision ? std::optional(newest) : std::nullopt;
}

bool PolicyTable::IsOutdated(const Record& record) const {
  return IsVisible(record) && FindNewerPolicy(record.tenant().id(), record.tenant_revision());
}

void PolicyTable::ApplyNewest(Record& record) const {
  const auto policy = FindNewerPolicy(record.tenant().id(), record.tenant_revision());
  if (!policy || !IsVisible(record)) return;
  *record.mutable_tenant() = *policy->tenant;
  record.set_tenant_revision(policy->revision);
}

absl::Status PolicyTable::AuthorizeChange(const proto::LedgerRequest& request) const {
  const auto policy = FindNewerPolicy(request.tenant().id(), request.tenant_revision());
  if (request.is_operator() || !policy) return absl::OkStatus();
  if (policy->credential_nonce != 0 && request.credential_nonce() != 0 &&
      policy->credential_nonce != request.credential_nonce()) {
    return MakeRevokedCredentialError();
  }
  return policy->tenant->suspended() ? MakeSuspendedError() : absl::OkStatus();
}

uint64_t PolicyTable::GetNewestRevision(const proto::LedgerRequest& request) const {
  const auto policy = FindNewerPolicy(request.tenant().id(), request.tenant_revision());
  return policy ? policy->revision : request.tenant_revision();
}

absl::Status MakeSuspendedError() {
  return absl::PermissionDeniedError("the tenant is suspended; ask the operator");
}

absl::Status MakeRevokedCredentialError() {
  return absl::UnauthenticatedError(
      "the credential has been revoked; ask the operator for a new one");
}

}  // namespace capsule::allocator
