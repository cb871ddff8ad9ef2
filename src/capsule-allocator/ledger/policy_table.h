// The newest policy of each tenant that the leader has seen. A request carries the policy that
// authorized it, but can wait for any time, so the leader checks it again when it takes effect.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>

#include "ledger/ledger.h"
#include "ledger/ledger_format.h"
#include "ledger/records.h"
#include "ledger/takeover_index.h"

namespace capsule::allocator {

class PolicyTable {
 public:
  PolicyTable(const Context& context, Ledger& ledger) : context_(context), ledger_(ledger) {}

  // For the Follower, until BeginTerm(). No `policy`: the ledger has none.
  void ApplyCommitted(uint32_t tenant_id, std::optional<proto::TenantPolicy> policy);
  void BeginTerm(TakeoverIndex::Policies record_policies) {
    record_policies_ = std::move(record_policies);
  }

  // Remembers the policy of `request` for this term, if it is the newest.
  void Observe(const proto::LedgerRequest& request);
  // Writes the newest policy of the tenant, which must have been observed, to the ledger.
  void Store(uint32_t tenant_id);
  // Does nothing to a stored policy.
  void Forget(uint32_t tenant_id);
  // For a deleted tenant.
  void Erase(uint32_t tenant_id);

  // Whether a switch may serve `record`, and there is a newer policy than its own.
  bool IsOutdated(const Record& record) const;
  void ApplyNewest(Record& record) const;

  // Refuses a tenant's change if the tenant has been suspended, or its credential rotated, since
  // the front end authorized it.
  absl::Status AuthorizeChange(const proto::LedgerRequest& request) const;
  // Of the policy that AuthorizeChange applies.
  uint64_t GetNewestRevision(const proto::LedgerRequest& request) const;

 private:
  struct Entry {
    proto::TenantPolicy policy;
    // 0: the ledger has none.
    uint64_t stored_revision = 0;
  };

  struct PolicyView {
    const proto::Tenant* tenant = nullptr;
    uint64_t revision = 0;
    uint64_t credential_nonce = 0;
  };

  void Observe(const proto::Tenant& tenant, uint64_t revision, uint64_t credential_nonce);
  // Moves the tenant's `record_policies_` into its entry. Call it before a change of that entry.
  void MergeRecordPolicies(uint32_t tenant_id);
  // Absent unless there is a policy above `revision`.
  std::optional<PolicyView> FindNewerPolicy(uint32_t tenant_id, uint64_t revision) const;

  const Context& context_;
  Ledger& ledger_;
  // By tenant ID. Never iterated.
  absl::flat_hash_map<uint32_t, Entry> entries_;
  // Those that the records had when the term began. They count as observed.
  TakeoverIndex::Policies record_policies_;
};

absl::Status MakeSuspendedError();
absl::Status MakeRevokedCredentialError();

}  // namespace capsule::allocator
