#include "replica/tenant_directory.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "allocator_limits/limits.h"
#include "capsule/limits.h"
#include "ledger/records.h"
#include "replica/credentials.h"
#include "replica/tenant_keys.h"
#include "requests/request_id.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

using Kind = TenantChange::Kind;

constexpr char kReservationKey[] = "capsule/tenant-ids";

constexpr uint32_t kReservedIdCount = 64;

absl::Status ValidateName(const std::string& name) {
  if (name.empty() || name.size() > kMaxNameBytes) {
    return MakeInvalidArgument("a tenant name needs 1 to {} bytes, not {}", kMaxNameBytes,
                               name.size());
  }
  if (std::ranges::any_of(name, absl::ascii_iscntrl)) {
    return MakeInvalidArgument("a tenant name must not contain control characters");
  }
  return absl::OkStatus();
}

absl::Status ValidateLimits(const proto::TenantLimits& limits) {
  if (limits.has_max_packets_per_s() && limits.max_packets_per_s() == 0) {
    return MakeInvalidArgument("max_packets_per_s must be at least 1");
  }
  if (limits.allowed_networks().size() > int{kMaxAllowedNetworks}) {
    return MakeInvalidArgument("allowed_networks has {} entries and the limit is {}",
                               limits.allowed_networks().size(), kMaxAllowedNetworks);
  }
  for (const std::string& network : limits.allowed_networks()) {
    CAPSULE_RETURN_IF_ERROR(Network::Parse(network).status());
  }
  return absl::OkStatus();
}

absl::Status MakeNotFoundError(const std::string& name) {
  return MakeError(
      absl::StatusCode::kNotFound,
      "tenant '{}' does not exist; an operator creates it with `capsule tenant create`", name);
}

absl::Status CheckPrecondition(const TenantChange& change, const proto::TenantRecord& record) {
  if (change.expected_revision.value_or(record.revision()) != record.revision()) {
    return absl::AbortedError("the tenant was changed during the call");
  }
  if (!record.has_tenant()) {
    const bool has_never_existed = record.revision() == 0;
    const bool is_missing =
        change.kind == Kind::kUpdate || (change.kind == Kind::kDelete && has_never_existed);
    return is_missing ? MakeNotFoundError(change.name) : absl::OkStatus();
  }
  if (change.kind == Kind::kCreate) {
    return MakeError(absl::StatusCode::kAlreadyExists,
                     "tenant '{}' exists; change it with `capsule tenant update`", change.name);
  }
  if (change.kind == Kind::kDelete && record.tenant().id() != change.checked_tenant_id) {
    return absl::AbortedError("the tenant was created during the call");
  }
  if (change.deletion_sequence.value_or(record.deletion_sequence()) != record.deletion_sequence()) {
    return absl::AbortedError("the tenant got an allocation during the call");
  }
  return change.check_status;
}

// For a `request` that is not in the record's history.
bool MayHaveBeenReplayed(const requests::HistoryEntry& request, const proto::TenantRecord& record) {
  return record.max_replayed_request_time_ms() != 0 &&
         request.time_ms() <= record.max_replayed_request_time_ms();
}

// It names no field and only fetches the credential, so it must not evict a change from the
// switches' tenant logs.
bool IsEmptyUpdate(const TenantChange& change) {
  return change.is_implicit && change.kind == Kind::kUpdate;
}

void RecordSuccess(const requests::HistoryEntry& request, proto::TenantRecord& record) {
  record.set_change_unix_us(std::max(absl::ToUnixMicros(absl::Now()), record.change_unix_us() + 1));
  *record.mutable_last_request() = request;
  record.set_max_request_time_ms(std::max(record.max_request_time_ms(), request.time_ms()));
}

// For a new tenant, `record.tenant` has only the ID. Returns whether the record has changed in a
// way that caches must notice.
bool ChangeTenant(const TenantChange& change, const Fleet& fleet, proto::TenantRecord& record) {
  proto::Tenant tenant = record.tenant();
  const bool is_new = tenant.name().empty();
  if (change.kind != Kind::kUpdate) {
    tenant.set_name(change.name);
    tenant.set_max_packets_per_s(kDefaultMaxPacketsPerSecond);
    tenant.mutable_allowed_networks()->Assign(fleet.default_allowed_networks.begin(),
                                              fleet.default_allowed_networks.end());
    record.set_follows_default_networks(true);
  }
  const proto::TenantLimits& limits = change.limits;
  if (is_new) {
    tenant.set_quota_words(kDefaultQuotaWords);
    tenant.set_is_quota_per_cell(true);
  }
  // PutTenant cannot tell 0 from an absent quota, so its 0 does not lift the default.
  const bool keeps_default = change.kind == Kind::kCreateOrReplace && limits.quota_words() == 0 &&
                             tenant.is_quota_per_cell();
  if (limits.has_quota_words() && !keeps_default) {
    tenant.set_quota_words(limits.quota_words());
    tenant.clear_is_quota_per_cell();
  }
  if (limits.has_max_packets_per_s()) tenant.set_max_packets_per_s(limits.max_packets_per_s());
  if (!limits.allowed_networks().empty()) {
    *tenant.mutable_allowed_networks() = limits.allowed_networks();
    record.set_follows_default_networks(false);
  }
  if (change.suspended) tenant.set_suspended(*change.suspended);
  const bool has_changed =
      change.rotate_credential ||
      !google::protobuf::util::MessageDifferencer::Equals(tenant, record.tenant());
  if (has_changed) record.set_revision(record.revision() + 1);
  if (is_new) record.set_credential_nonce(GenerateRandomUint64());
  if (change.rotate_credential) record.set_credential_nonce(RotateNonce(record.credential_nonce()));
  *record.mutable_tenant() = std::move(tenant);
  return has_changed && !is_new;
}

}  // namespace

TenantDirectory::TenantDirectory(asio::io_context& io_context, store::StoreClient& store,
                                 const Fleet& fleet)
    : io_context_(io_context), store_(store), fleet_(fleet), check_store_(MakeStoreStartingError) {}

void TenantDirectory::Start(std::function<absl::Status()> check_store, LogChange log_change) {
  log_change_ = std::move(log_change);
  check_store_ = std::move(check_store);
  is_starting_ = true;
  SpawnTask(io_context_, PollVersion());
}

// After a start, a follower learns of the leader's confirmation up to two renewals later.
Task<absl::Status> TenantDirectory::CheckStoreAfterStart(TimePoint deadline) {
  const TimePoint now = Clock::now();
  const TimePoint end_time =
      now + std::min<Duration>(4 * allocator::kRenewalInterval, (deadline - now) / 2);
  absl::Status status = check_store_();
  while (absl::IsUnavailable(status) && is_starting_ && Clock::now() < end_time) {
    co_await SleepFor(allocator::kRenewalInterval / 10);
    status = check_store_();
  }
  if (status.ok()) is_starting_ = false;
  co_return status;
}

Task<store::ReadResult> TenantDirectory::ReadUntilDeadline(std::string key, TimePoint deadline) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await CheckStoreAfterStart(deadline));
  const Semaphore::Permit permit = co_await read_slots_.Acquire();
  co_return ConfirmRead(co_await ReadKeyUntil(store_, std::move(key), deadline));
}

ResultTask<TenantRecordPointer> TenantDirectory::Find(std::string name, TimePoint deadline) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await CheckStoreAfterStart(deadline));
  // The lease lapses under load, when one shared read costs less than a read for each call.
  if (Clock::now() >= cache_expiry_ && cache_.contains(name)) {
    CAPSULE_CO_RETURN_IF_ERROR(co_await RefreshCache());
  }
  if (const auto cached = cache_.find(name); cached != cache_.end())
    co_return cached->second.record;
  CAPSULE_CO_RETURN_IF_ERROR(ValidateName(name));
  co_return co_await ReadSharedTenant(name, deadline);
}

ResultTask<TenantRecordPointer> TenantDirectory::Read(std::string name, TimePoint deadline) {
  CAPSULE_CO_RETURN_IF_ERROR(co_await CheckStoreAfterStart(deadline));
  CAPSULE_CO_RETURN_IF_ERROR(ValidateName(name));
  co_return co_await ReadSharedTenant(std::move(name), deadline);
}

ResultTask<TenantRecordPointer> TenantDirectory::ReadSharedTenant(std::string name,
                                                                  TimePoint deadline) {
  auto& entry = tenant_reads_[name];
  if (!entry) entry = std::make_shared<SharedRead<absl::StatusOr<TenantRecordPointer>>>();
  const auto shared_read = entry;
  const std::function<ResultTask<TenantRecordPointer>()> read = [&] { return ReadTenant(name); };
  auto record = co_await shared_read->Get(read);
  // An unconfirmed store is left to the caller's backoff.
  while (absl::IsUnavailable(record->status()) &&
         !record->status().GetPayload(rpc::kDiscardedKey) && Clock::now() < deadline) {
    record = co_await shared_read->Get(read);
  }
  if (shared_read.use_count() == 2) tenant_reads_.erase(name);
  co_return *record;
}

ResultTask<TenantRecordPointer> TenantDirectory::ReadTenant(std::string name) {
  const size_t group = GetTenantGroup(name);
  const uint64_t generation = GetGeneration(group);
  const std::string key = kTenantKeyPrefix + name;
  const Semaphore::Permit permit = co_await read_slots_.Acquire();
  const store::ReadResult result = co_await ReadKeyThroughLog(store_, key);
  if (!result.ok()) co_return MakeStoreUnavailableError(result.status());
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, ConfirmRead(result));
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                              ParseRecord<proto::TenantRecord>(key, value.value_or("")));
  if (!record.has_tenant()) co_return MakeNotFoundError(name);
  record.clear_requests();
  const auto pointer = std::make_shared<const proto::TenantRecord>(std::move(record));
  if (generation == GetGeneration(group)) {
    cache_[name] = {pointer, group, pointer->revision() > 1};
  } else {
    ScheduleRefill(name);
  }
  co_return pointer;
}

ResultTask<bool> TenantDirectory::IsDeleted(std::string name, uint32_t tenant_id,
                                            TimePoint deadline) {
  const auto found = co_await Find(name, deadline);
  if (found.ok() && (*found)->tenant().id() == tenant_id) co_return false;
  // The cache may hold an earlier tenant of this name, so only the store can prove a deletion.
  const std::string key = kTenantKeyPrefix + name;
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadUntilDeadline(key, deadline));
  if (!value) co_return false;
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, ParseRecord<proto::TenantRecord>(key, *value));
  co_return ProvesDeletion(record, tenant_id);
}

ResultTask<proto::TenantRecord> TenantDirectory::ReadRecord(std::string name, TimePoint deadline) {
  const std::string key = kTenantKeyPrefix + name;
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadUntilDeadline(key, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                              ParseRecord<proto::TenantRecord>(key, value.value_or("")));
  if (!record.has_tenant() && record.revision() > 0) co_await SleepFor(kTenantCacheLeaseWait);
  co_return record;
}

ResultTask<uint32_t> TenantDirectory::TakeTenantId(uint32_t deleted_tenant_id, TimePoint deadline) {
  const Semaphore::Permit permit = co_await reservation_lock_.Acquire();
  while (last_used_id_ == last_reserved_id_ || last_used_id_ < deleted_tenant_id) {
    store::Transaction transaction;
    transaction.guard_key = kReservationKey;
    CAPSULE_CO_ASSIGN_OR_RETURN(transaction.expected_value,
                                co_await ReadKeyUntil(store_, kReservationKey, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(auto reservation,
                                ParseRecord<proto::TenantIdReservation>(
                                    kReservationKey, transaction.expected_value.value_or("")));
    const uint32_t previous_id = std::max(reservation.last_reserved_id(), deleted_tenant_id);
    reservation.set_last_reserved_id(previous_id + kReservedIdCount);
    reservation.set_nonce(GenerateRandomUint64());
    transaction.puts.push_back({kReservationKey, reservation.SerializeAsString()});
    const store::CommitResult result = co_await Commit(store_, transaction);
    if (result.outcome == store::CommitOutcome::kCommitted) {
      last_used_id_ = previous_id;
      last_reserved_id_ = reservation.last_reserved_id();
    }
  }
  co_return ++last_used_id_;
}

Task<absl::Status> TenantDirectory::AssignTenantId(proto::TenantRecord& record,
                                                   TimePoint deadline) {
  if (record.has_tenant()) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(const uint32_t id,
                              co_await TakeTenantId(record.deleted_tenant_id(), deadline));
  record.mutable_tenant()->set_id(id);
  co_return absl::OkStatus();
}

ResultTask<std::optional<proto::TenantRecord>> TenantDirectory::TryApply(const TenantChange& change,
                                                                         TimePoint deadline) {
  const Semaphore::Permit permit = co_await write_slots_.Acquire();
  const std::string key = kTenantKeyPrefix + change.name;
  store::Transaction transaction;
  transaction.guard_key = key;
  CAPSULE_CO_ASSIGN_OR_RETURN(transaction.expected_value,
                              co_await ReadUntilDeadline(key, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(
      auto record, ParseRecord<proto::TenantRecord>(key, transaction.expected_value.value_or("")));
  // The reserved fields that earlier releases have written.
  record.DiscardUnknownFields();
  proto::RequestHistory history = std::move(*record.mutable_requests());
  record.clear_requests();
  CAPSULE_CO_ASSIGN_OR_RETURN(const requests::HistoryEntry* earlier,
                              requests::FindEarlierCopy(history, change.request));
  if (earlier != nullptr) {
    CAPSULE_CO_RETURN_IF_ERROR(requests::GetStatus(*earlier));
    CAPSULE_CO_ASSIGN_OR_RETURN(record, ParseRecord<proto::TenantRecord>(key, earlier->result()));
    co_return record;
  }
  if (MayHaveBeenReplayed(change.request, record)) co_return requests::MakeExpiredRequestError();
  CAPSULE_CO_RETURN_IF_ERROR(co_await CheckResultIsNotLost(change, deadline));

  const absl::Status status = CheckPrecondition(change, record);
  if (absl::IsAborted(status)) co_return status;
  if (status.ok() && change.kind != Kind::kDelete) {
    CAPSULE_CO_RETURN_IF_ERROR(co_await AssignTenantId(record, deadline));
    if (ChangeTenant(change, fleet_, record)) transaction.puts = MakeInvalidation(change.name);
  } else if (status.ok() && record.has_tenant()) {
    RemoveTenant(record);
    record.clear_last_allocation_ids();
    record.add_last_allocation_ids(change.last_allocation_id);
    transaction.puts = MakeInvalidation(change.name);
  }

  requests::HistoryEntry entry = change.request;
  if (status.ok() && !IsEmptyUpdate(change)) RecordSuccess(entry, record);
  entry.set_result(record.SerializeAsString());
  if (!status.ok()) requests::SetError(status, entry);
  requests::AddToHistory(std::move(entry), kRequestHistoryCapacity, history);
  proto::TenantRecord stored = record;
  *stored.mutable_requests() = std::move(history);
  transaction.puts.push_back({key, stored.SerializeAsString()});
  const store::CommitResult result = co_await Commit(store_, transaction);
  if (result.outcome != store::CommitOutcome::kCommitted) co_return std::nullopt;
  CAPSULE_CO_RETURN_IF_ERROR(status);
  co_return record;
}

ResultTask<proto::TenantRecord> TenantDirectory::Apply(TenantChange change, TimePoint deadline) {
  CAPSULE_CO_RETURN_IF_ERROR(ValidateName(change.name));
  CAPSULE_CO_RETURN_IF_ERROR(ValidateLimits(change.limits));
  std::optional<proto::TenantRecord> record;
  while (!record) {
    CAPSULE_CO_ASSIGN_OR_RETURN(record, co_await TryApply(change, deadline));
  }
  // Both also for a repeated request, whose first copy may still be waiting.
  if (log_change_ && !IsEmptyUpdate(change)) {
    const absl::Status status =
        co_await log_change_(change.name, *record, change.is_implicit ? Clock::now() : deadline);
    if (!change.is_implicit) CAPSULE_CO_RETURN_IF_ERROR(status);
  }
  if (record->revision() > 1 || !record->has_tenant()) co_await SleepFor(kTenantCacheLeaseWait);
  co_return *std::move(record);
}

Task<absl::Status> TenantDirectory::VisitRecords(
    std::function<void(const proto::TenantRecord&)> visit) {
  CAPSULE_CO_RETURN_IF_ERROR(check_store_());
  absl::StatusOr<store::KeyRange> range = co_await ReadPrefixThroughLog(store_, kTenantKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  range = ConfirmRead(std::move(range));
  CAPSULE_CO_RETURN_IF_ERROR(range.status());
  for (size_t index = 0; index < range->entries.size(); ++index) {
    const store::KeyValue entry = std::move(range->entries[index]);
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto record,
                                ParseRecord<proto::TenantRecord>(entry.key, entry.value));
    if (record.has_tenant()) visit(record);
    if ((index + 1) % kMaxTenantRecordsPerTurn == 0) co_await YieldToEventLoop();
  }
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
