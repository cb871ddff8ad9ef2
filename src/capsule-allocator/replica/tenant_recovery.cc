// The part of TenantDirectory that repairs the tenant records of a store that has lost writes.
//
// Switches count usage by tenant ID, and allocations in other backups name it. So a replayed tenant
// keeps its ID, and no ID of the lost writes is issued again.
#include <absl/time/clock.h>

#include "allocator_limits/limits.h"
#include "ledger/ledger_format.h"
#include "replica/credentials.h"
#include "replica/tenant_change_log.h"
#include "replica/tenant_directory.h"
#include "replica/tenant_keys.h"
#include "replica/tenant_rewrite.h"
#include "requests/request_id.h"

namespace capsule::replica {
namespace {

// Returns the FleetRecord of the halt, which it reads unless `fence` has it.
ResultTask<proto::FleetRecord> LoadFence(store::StoreClient& store, HaltFence& fence,
                                         TimePoint deadline) {
  const std::string key = allocator::GetFleetRecordKey();
  if (fence.cell_record) co_return ParseRecord<proto::FleetRecord>(key, fence.cell_record->value);
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadKeyUntil(store, key, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                              ParseRecord<proto::FleetRecord>(key, value.value_or("")));
  if (record.recovery_sequence() > fence.observed_sequence) {
    fence.has_recovered = true;
    co_return absl::CancelledError("another call has recovered the ledger");
  }
  if (record.halt_reason().empty()) {
    co_return absl::UnavailableError("the ledger has not stored its halt yet; retry");
  }
  fence.cell_record = {key, value.value_or("")};
  co_return record;
}

// Returns false if the write conflicted or its outcome is unknown.
ResultTask<bool> CommitDuringHalt(store::StoreClient& store, store::Transaction transaction,
                                  HaltFence& fence, TimePoint deadline) {
  if (!fence.cell_record) {
    CAPSULE_CO_RETURN_IF_ERROR((co_await LoadFence(store, fence, deadline)).status());
  }
  transaction.preconditions.push_back(*fence.cell_record);
  const store::CommitResult result = co_await Commit(store, transaction);
  if (result.outcome == store::CommitOutcome::kCommitted) co_return true;
  fence.cell_record.reset();
  co_return false;
}

Task<absl::Status> RewriteRecords(store::StoreClient& store, const RecordRewrite& rewrite,
                                  HaltFence& fence, TimePoint deadline) {
  return RewriteTenantRecords(store, rewrite, [&store, &fence, deadline](store::Transaction batch) {
    return CommitDuringHalt(store, std::move(batch), fence, deadline);
  });
}

// Counts one gap for each halt, however many calls try to end it.
Task<absl::Status> CountUsageGaps(store::StoreClient& store, HaltFence& fence, TimePoint deadline) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto fleet, co_await LoadFence(store, fence, deadline));
  const RecordRewrite count_gap = [&fleet](const std::string&, proto::TenantRecord& record) {
    if (!record.has_tenant() || (record.has_counted_recovery_sequence() &&
                                 record.counted_recovery_sequence() == fleet.recovery_sequence())) {
      return false;
    }
    record.set_recovery_count(record.recovery_count() + 1);
    record.set_counted_recovery_sequence(fleet.recovery_sequence());
    return true;
  };
  co_return co_await RewriteRecords(store, count_gap, fence, deadline);
}

int64_t GetPreviousRecoveryTimeMs(const proto::TenantRecoveryRecord& record,
                                  const proto::FleetRecord& halted_fleet) {
  const bool is_of_this_halt = record.has_recovery_sequence() &&
                               record.recovery_sequence() == halted_fleet.recovery_sequence();
  return is_of_this_halt ? record.previous_time_ms() : record.time_ms();
}

}  // namespace

ResultTask<int64_t> TenantDirectory::ReadPreviousRecoveryTimeMs(HaltFence& fence,
                                                                TimePoint deadline) {
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto fleet, co_await LoadFence(store_, fence, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value,
                              co_await ReadKeyUntil(store_, kRecoveryKey, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, ParseRecord<proto::TenantRecoveryRecord>(
                                                     kRecoveryKey, value.value_or("")));
  co_return GetPreviousRecoveryTimeMs(record, fleet);
}

ResultTask<TenantRecordsByName> TenantDirectory::PrepareReplay(uint32_t max_lost_id,
                                                               TimePoint deadline) {
  DiscardReservedIds();
  // The clock covers the IDs that no switch remembers.
  const uint32_t min_id = std::max<uint32_t>(max_lost_id, absl::ToUnixSeconds(absl::Now()));
  const absl::StatusOr<uint32_t> unused_id = co_await TakeTenantId(min_id, deadline);
  CAPSULE_CO_RETURN_IF_ERROR(unused_id.status());
  co_return co_await ReadTenantRecords(store_);
}

ResultTask<proto::TenantRecord> TenantDirectory::Replay(std::string name, proto::TenantRecord copy,
                                                        bool is_id_unused, HaltFence& fence,
                                                        TimePoint deadline) {
  const std::string key = kTenantKeyPrefix + name;
  while (true) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadKeyUntil(store_, key, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                                ParseRecord<proto::TenantRecord>(key, value.value_or("")));
    if (!IsNewerRecord(copy, record)) co_return record;
    store::Transaction transaction{key, value, MakeInvalidation(std::nullopt), {}};
    // Another ID alone proves no deletion: the copy may be from the restore of an older backup.
    if (record.has_tenant() && ProvesDeletion(copy, record.tenant().id())) {
      RemoveTenant(record);
    }
    if (record.has_tenant() && !copy.has_tenant()) co_return record;
    if (!record.has_tenant()) {
      record.set_deleted_tenant_id(std::max(record.deleted_tenant_id(), copy.deleted_tenant_id()));
      if (is_id_unused && copy.tenant().id() > record.deleted_tenant_id()) {
        record.mutable_tenant()->set_id(copy.tenant().id());
      }
      if (copy.has_tenant()) CAPSULE_CO_RETURN_IF_ERROR(co_await AssignTenantId(record, deadline));
    }
    if (copy.has_tenant()) {
      const uint32_t id = record.tenant().id();
      *record.mutable_tenant() = copy.tenant();
      record.mutable_tenant()->set_id(id);
      record.set_credential_nonce(copy.credential_nonce());
      record.clear_follows_default_networks();
      if (copy.has_follows_default_networks()) {
        record.set_follows_default_networks(copy.follows_default_networks());
      }
    }
    record.set_revision(std::max(record.revision() + 1, copy.revision()));
    record.set_change_unix_us(copy.change_unix_us());
    record.set_revocation_time_ms(copy.revocation_time_ms());
    record.set_max_request_time_ms(
        std::max(GetMaxRequestTimeMs(record), GetMaxRequestTimeMs(copy)));
    record.set_max_replayed_request_time_ms(record.max_request_time_ms());
    // A repeated call applies the policy of its result to the tenant ID in it.
    if (is_id_unused || !copy.has_tenant()) {
      for (const requests::HistoryEntry& entry : copy.requests().entries()) {
        AddMissingResult(entry, *record.mutable_requests());
      }
    }
    transaction.puts.push_back({key, record.SerializeAsString()});
    CAPSULE_CO_ASSIGN_OR_RETURN(
        const bool is_committed,
        co_await CommitDuringHalt(store_, std::move(transaction), fence, deadline));
    if (is_committed) co_return record;
  }
}

Task<absl::Status> TenantDirectory::RecordLostResults(int64_t time_ms, HaltFence& fence,
                                                      TimePoint deadline) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await CountUsageGaps(store_, fence, deadline));
  for (bool is_committed = false; !is_committed;) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto value,
                                co_await ReadKeyUntil(store_, kRecoveryKey, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(
        auto record, ParseRecord<proto::TenantRecoveryRecord>(kRecoveryKey, value.value_or("")));
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto fleet, co_await LoadFence(store_, fence, deadline));
    record.set_previous_time_ms(GetPreviousRecoveryTimeMs(record, fleet));
    record.set_recovery_sequence(fleet.recovery_sequence());
    record.set_time_ms(std::max(record.time_ms(), time_ms));
    store::Transaction transaction{
        kRecoveryKey, value, {{kRecoveryKey, record.SerializeAsString()}}, {}};
    CAPSULE_CO_ASSIGN_OR_RETURN(
        is_committed, co_await CommitDuringHalt(store_, std::move(transaction), fence, deadline));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> TenantDirectory::CheckResultIsNotLost(const TenantChange& change,
                                                         TimePoint deadline) {
  if (change.is_implicit) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadUntilDeadline(kRecoveryKey, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, ParseRecord<proto::TenantRecoveryRecord>(
                                                     kRecoveryKey, value.value_or("")));
  if (change.request.time_ms() < record.time_ms()) co_return requests::MakeExpiredRequestError();
  co_return absl::OkStatus();
}

Task<absl::Status> TenantDirectory::RevokeAllCredentials(int64_t time_ms, HaltFence& fence,
                                                         TimePoint deadline) {
  // By key. Another call, or an earlier pass, has revoked a credential whose nonce has changed.
  absl::flat_hash_map<std::string, uint64_t> old_nonces;
  const RecordRewrite revoke = [&old_nonces, time_ms](const std::string& key,
                                                      proto::TenantRecord& record) {
    const uint64_t nonce = record.credential_nonce();
    record.set_credential_nonce(RotateNonce(nonce));
    record.set_revocation_time_ms(std::max(time_ms, record.revocation_time_ms() + 1));
    return old_nonces.try_emplace(key, nonce).first->second == nonce;
  };
  CAPSULE_CO_RETURN_IF_ERROR(co_await RewriteRecords(store_, revoke, fence, deadline));
  co_await SleepFor(kTenantCacheLeaseWait);
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
