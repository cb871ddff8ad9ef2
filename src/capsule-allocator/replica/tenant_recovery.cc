// The part of TenantDirectory that repairs the tenant records of a store that has lost writes.
//
// Switches count usage by tenant ID, and allocations in other backups name it. So a replayed tenant
// keeps its ID, and no ID of the lost writes is issued again.
#include <absl/time/clock.h>

#include "allocator_limits/limits.h"
#include "replica/tenant_directory.h"
#include "replica/tenant_keys.h"

namespace capsule::replica {
namespace {

constexpr size_t kRevocationBatchSize = 16;

}  // namespace

ResultTask<TenantNamesById> TenantDirectory::PrepareReplay(uint32_t max_lost_id,
                                                           TimePoint deadline) {
  DiscardReservedIds();
  // The clock covers the IDs that no switch remembers.
  const uint32_t min_id = std::max<uint32_t>(max_lost_id, absl::ToUnixSeconds(absl::Now()));
  const absl::StatusOr<uint32_t> unused_id = co_await TakeTenantId(min_id, deadline);
  CAPSULE_CO_RETURN_IF_ERROR(unused_id.status());
  const absl::StatusOr<store::KeyRange> range =
      co_await ReadPrefixThroughLog(store_, kTenantKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  TenantNamesById names;
  for (const auto& [key, value] : range->entries) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, ParseRecord<proto::TenantRecord>(key, value));
    for (const uint32_t id : {record.tenant().id(), record.deleted_tenant_id()}) {
      names[id] = GetTenantName(key);
    }
  }
  co_return names;
}

ResultTask<proto::TenantRecord> TenantDirectory::Replay(std::string name, proto::TenantRecord copy,
                                                        bool is_id_unused, TimePoint deadline) {
  const std::string key = kTenantKeyPrefix + name;
  while (true) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadKeyUntil(store_, key, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                                ParseRecord<proto::TenantRecord>(key, value.value_or("")));
    if (record.change_unix_us() >= copy.change_unix_us()) co_return record;
    store::Transaction transaction{key, value, {MakeNewVersion()}, {}};
    // Another ID alone proves no deletion: the copy may be from the restore of an older backup.
    if (record.has_tenant() && ProvesDeletion(copy, record.tenant().id())) {
      RemoveTenant(record, transaction);
    }
    if (record.has_tenant() && !copy.has_tenant()) co_return record;
    if (!record.has_tenant()) {
      record.set_deleted_tenant_id(std::max(record.deleted_tenant_id(), copy.deleted_tenant_id()));
      if (is_id_unused && copy.tenant().id() > record.deleted_tenant_id()) {
        record.mutable_tenant()->set_id(copy.tenant().id());
      }
      if (copy.has_tenant()) CAPSULE_CO_RETURN_IF_ERROR(co_await AssignTenantId(record, deadline));
      record.set_home_cell(copy.home_cell() % fleet_.cell_count);
    }
    if (copy.has_tenant()) {
      const uint32_t id = record.tenant().id();
      *record.mutable_tenant() = copy.tenant();
      record.mutable_tenant()->set_id(id);
      record.set_credential_nonce(copy.credential_nonce());
      record.set_may_span_cells(record.may_span_cells() || copy.may_span_cells());
    }
    record.set_revision(std::max(record.revision() + 1, copy.revision()));
    record.set_change_unix_us(copy.change_unix_us());
    transaction.puts.push_back({key, record.SerializeAsString()});
    const store::CommitResult result = co_await Commit(store_, transaction);
    if (result.outcome == store::CommitOutcome::kCommitted) co_return record;
  }
}

Task<absl::Status> TenantDirectory::RevokeAllCredentials() {
  const absl::StatusOr<store::KeyRange> range =
      co_await ReadPrefixThroughLog(store_, kTenantKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  if (!absl::IsFailedPrecondition(check_store_())) {
    co_return absl::UnavailableError("this replica knows of no halted cell; retry");
  }
  for (auto entry = range->entries.begin(); entry != range->entries.end();) {
    // Only a copy of this call writes during a halt, and it changes the same groups of records.
    store::Transaction transaction{entry->key, entry->value, {MakeNewVersion()}, {}};
    for (; entry != range->entries.end() && transaction.puts.size() <= kRevocationBatchSize;
         ++entry) {
      CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                                  ParseRecord<proto::TenantRecord>(entry->key, entry->value));
      record.set_credential_nonce(GenerateRandomUint64());
      transaction.puts.push_back({entry->key, record.SerializeAsString()});
    }
    const store::CommitResult result = co_await Commit(store_, transaction);
    if (result.outcome != store::CommitOutcome::kCommitted) {
      co_return absl::UnavailableError("the store did not confirm a revocation; retry");
    }
  }
  co_await SleepFor(kTenantCacheLeaseWait);
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
