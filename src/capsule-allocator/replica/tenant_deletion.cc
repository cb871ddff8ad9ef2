// The part of TenantDirectory that orders a tenant's deletion with its creates.
//
// A deletion marks the record, waits until no replica caches the unmarked one, counts the
// allocations, and commits only if the mark is unchanged. A granted create is acknowledged only
// while the record is unmarked, and removes a mark itself. So the count includes every acknowledged
// allocation, and a mark that a crash leaves behind blocks nothing.
#include "allocator_limits/limits.h"
#include "replica/tenant_directory.h"
#include "replica/tenant_keys.h"

namespace capsule::replica {
namespace {

bool IsMarkedForDeletion(const proto::TenantRecord& record) {
  return record.deletion_sequence() % 2 == 1;
}

}  // namespace

ResultTask<uint64_t> TenantDirectory::SetDeletionMark(std::string name, uint32_t tenant_id,
                                                      bool is_marked, TimePoint deadline) {
  const std::string key = kTenantKeyPrefix + name;
  while (true) {
    const Semaphore::Permit permit = co_await write_slots_.Acquire();
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadUntilDeadline(key, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                                ParseRecord<proto::TenantRecord>(key, value.value_or("")));
    if (record.tenant().id() != tenant_id) {
      co_return MakeError(absl::StatusCode::kNotFound, "tenant '{}' has been deleted", name);
    }
    if (IsMarkedForDeletion(record) == is_marked) co_return record.deletion_sequence();
    record.set_deletion_sequence(record.deletion_sequence() + 1);
    store::Transaction transaction{key, value, MakeInvalidation(name), {}};
    transaction.puts.push_back({key, record.SerializeAsString()});
    const store::CommitResult result = co_await Commit(store_, transaction);
    if (result.outcome == store::CommitOutcome::kCommitted) co_return record.deletion_sequence();
  }
}

ResultTask<uint64_t> TenantDirectory::BeginDeletion(std::string name, uint32_t tenant_id,
                                                    TimePoint deadline) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                              co_await SetDeletionMark(name, tenant_id, true, deadline));
  co_await SleepFor(kTenantCacheLeaseWait);
  co_return sequence;
}

Task<absl::Status> TenantDirectory::AbortDeletion(const proto::Allocation& allocation,
                                                  TimePoint deadline) {
  const std::string& name = allocation.tenant();
  const uint32_t tenant_id = allocation.tenant_id();
  const auto record = co_await Find(name, deadline);
  if (record.ok() && (*record)->tenant().id() == tenant_id && !IsMarkedForDeletion(**record)) {
    co_return absl::OkStatus();
  }
  const auto sequence = co_await SetDeletionMark(name, tenant_id, false, deadline);
  if (!absl::IsNotFound(sequence.status())) co_return sequence.status();
  // The repeat of a create that preceded the deletion gets its first result.
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto deleted, co_await ReadRecord(name, deadline));
  const bool was_counted = deleted.deleted_tenant_id() == tenant_id &&
                           !deleted.last_allocation_ids().empty() &&
                           allocation.id() <= deleted.last_allocation_ids(0);
  co_return was_counted ? absl::OkStatus() : sequence.status();
}

}  // namespace capsule::replica
