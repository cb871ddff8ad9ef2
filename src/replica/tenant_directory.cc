#include "replica/tenant_directory.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "capsule/limits.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

using std::chrono::milliseconds;

constexpr char kTenantKeyPrefix[] = "capsule/tenants/";
constexpr char kVersionKey[] = "capsule/tenant-version";
constexpr char kReservationKey[] = "capsule/tenant-ids";

constexpr Duration kPollInterval = milliseconds(150);
constexpr Duration kCacheLease = milliseconds(250);
// kCacheLease on any clock is less than this on any other.
constexpr Duration kCacheLeaseWait = kCacheLease * 112 / 100;
constexpr uint32_t kReservedIdCount = 64;
constexpr int kRememberedRequestCount = 8;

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

absl::Status ValidateTenant(const proto::Tenant& tenant) {
  CAPSULE_RETURN_IF_ERROR(ValidateName(tenant.name()));
  if (tenant.allowed_networks().size() > int{kMaxAllowedNetworks}) {
    return MakeInvalidArgument("allowed_networks has {} entries and the limit is {}",
                               tenant.allowed_networks().size(), kMaxAllowedNetworks);
  }
  for (const std::string& network : tenant.allowed_networks()) {
    CAPSULE_RETURN_IF_ERROR(Network::Parse(network).status());
  }
  return absl::OkStatus();
}

absl::Status MakeStartingError() {
  return absl::UnavailableError("the replica is waiting for the store to start; see its log");
}

absl::Status MakeNotFoundError(const std::string& name) {
  return MakeError(
      absl::StatusCode::kNotFound,
      "tenant '{}' does not exist; an operator creates it with `capsule tenant create`", name);
}

// For a new tenant, `record.tenant` has only the ID. Returns whether the record has changed in a
// way that caches must notice.
bool ApplyPutRequest(const proto::PutTenantRequest& request, proto::TenantRecord& record) {
  proto::Tenant tenant = request.tenant();
  tenant.set_id(record.tenant().id());
  const bool is_new = record.tenant().name().empty();
  const bool has_changed =
      request.rotate_credential() ||
      !google::protobuf::util::MessageDifferencer::Equals(tenant, record.tenant());
  if (has_changed) record.set_revision(record.revision() + 1);
  if (is_new || request.rotate_credential()) record.set_credential_nonce(GenerateRandomUint64());
  if (tenant.quota_words() == 0) record.set_may_span_cells(true);
  *record.mutable_tenant() = std::move(tenant);
  if (record.request_ids().size() == kRememberedRequestCount) {
    record.mutable_request_ids()->DeleteSubrange(0, 1);
  }
  record.add_request_ids(request.request_id());
  return has_changed && !is_new;
}

store::KeyValue MakeNewVersion() { return {kVersionKey, EncodeHex(GenerateRandomBytes(16))}; }

}  // namespace

TenantDirectory::TenantDirectory(asio::io_context& io_context, store::StoreClient& store,
                                 const Fleet& fleet)
    : io_context_(io_context), store_(store), fleet_(fleet) {}

void TenantDirectory::Start() {
  is_started_ = true;
  SpawnTask(io_context_, PollVersion());
}

Task<void> TenantDirectory::PollVersion() {
  while (true) {
    const TimePoint start_time = Clock::now();
    (co_await RefreshCache()).IgnoreError();
    co_await SleepFor(start_time + kPollInterval - Clock::now());
  }
}

Task<absl::Status> TenantDirectory::RefreshCache() {
  const std::function<Task<absl::Status>()> read = [this] { return ReadVersion(); };
  const auto status = co_await version_read_.Get(read);
  co_return *status;
}

Task<absl::Status> TenantDirectory::ReadVersion() {
  const TimePoint start_time = Clock::now();
  const store::ReadResult version = co_await ReadKey(store_, kVersionKey);
  if (!version.ok()) co_return MakeStoreUnavailableError(version.status());
  if (std::exchange(version_, *version) != *version) {
    cache_.clear();
    ++cache_generation_;
  }
  cache_expiry_ = start_time + kCacheLease;
  co_return absl::OkStatus();
}

Task<store::ReadResult> TenantDirectory::ReadUntilDeadline(std::string key, TimePoint deadline) {
  if (!is_started_) co_return MakeStartingError();
  const Semaphore::Permit permit = co_await read_slots_.Acquire();
  store::ReadResult value = absl::DeadlineExceededError("the call's deadline has passed");
  while (!value.ok() && Clock::now() < deadline) value = co_await ReadKey(store_, key);
  if (!value.ok()) co_return MakeStoreUnavailableError(value.status());
  co_return value;
}

ResultTask<TenantRecordPointer> TenantDirectory::Find(std::string name, TimePoint deadline) {
  // The lease lapses under load, when one shared read costs less than a read for each call.
  if (Clock::now() >= cache_expiry_ && cache_.contains(name)) {
    CAPSULE_CO_RETURN_IF_ERROR(co_await RefreshCache());
  }
  if (const auto cached = cache_.find(name); cached != cache_.end()) co_return cached->second;
  CAPSULE_CO_RETURN_IF_ERROR(ValidateName(name));
  const uint64_t generation = cache_generation_;
  const std::string key = kTenantKeyPrefix + name;
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadUntilDeadline(key, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                              ParseRecord<proto::TenantRecord>(key, value.value_or("")));
  if (!record.has_tenant()) co_return MakeNotFoundError(name);
  const auto pointer = std::make_shared<const proto::TenantRecord>(std::move(record));
  if (generation == cache_generation_) cache_[name] = pointer;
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
  co_return tenant_id <= record.deleted_tenant_id() && tenant_id != record.tenant().id();
}

ResultTask<TenantRecordPointer> TenantDirectory::FindOrCreate(std::string name,
                                                              TimePoint deadline) {
  const auto found = co_await Find(name, deadline);
  if (!absl::IsNotFound(found.status())) co_return found;
  proto::PutTenantRequest request;
  request.mutable_tenant()->set_name(name);
  CAPSULE_CO_ASSIGN_OR_RETURN(auto record, co_await Put(request, deadline));
  co_return std::make_shared<const proto::TenantRecord>(std::move(record));
}

ResultTask<uint32_t> TenantDirectory::TakeTenantId(uint32_t deleted_tenant_id, TimePoint deadline) {
  const Semaphore::Permit permit = co_await reservation_lock_.Acquire();
  while (last_used_id_ == last_reserved_id_ || last_used_id_ < deleted_tenant_id) {
    store::Transaction transaction;
    transaction.guard_key = kReservationKey;
    CAPSULE_CO_ASSIGN_OR_RETURN(transaction.expected_value,
                                co_await ReadUntilDeadline(kReservationKey, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(auto reservation,
                                ParseRecord<proto::TenantIdReservation>(
                                    kReservationKey, transaction.expected_value.value_or("")));
    const uint32_t previous_id = reservation.last_reserved_id();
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

ResultTask<std::optional<proto::TenantRecord>> TenantDirectory::TryPut(
    const proto::PutTenantRequest& request, TimePoint deadline) {
  const Semaphore::Permit permit = co_await write_slots_.Acquire();
  const std::string key = kTenantKeyPrefix + request.tenant().name();
  store::Transaction transaction;
  transaction.guard_key = key;
  CAPSULE_CO_ASSIGN_OR_RETURN(transaction.expected_value,
                              co_await ReadUntilDeadline(key, deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(
      auto record, ParseRecord<proto::TenantRecord>(key, transaction.expected_value.value_or("")));
  const bool is_done = request.request_id().empty()
                           ? record.has_tenant()
                           : std::ranges::count(record.request_ids(), request.request_id()) > 0;
  if (is_done) co_return record;
  if (!record.has_tenant()) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const uint32_t id,
                                co_await TakeTenantId(record.deleted_tenant_id(), deadline));
    record.mutable_tenant()->set_id(id);
    record.set_home_cell((id - 1) % fleet_.cell_count);
  }
  if (ApplyPutRequest(request, record)) transaction.puts.push_back(MakeNewVersion());
  transaction.puts.push_back({key, record.SerializeAsString()});
  const store::CommitResult result = co_await Commit(store_, transaction);
  if (result.outcome != store::CommitOutcome::kCommitted) co_return std::nullopt;
  co_return record;
}

ResultTask<proto::TenantRecord> TenantDirectory::Put(proto::PutTenantRequest request,
                                                     TimePoint deadline) {
  proto::Tenant& tenant = *request.mutable_tenant();
  if (tenant.max_packets_per_s() == 0) tenant.set_max_packets_per_s(kDefaultMaxPacketsPerSecond);
  if (tenant.allowed_networks().empty()) {
    tenant.mutable_allowed_networks()->Assign(fleet_.default_allowed_networks.begin(),
                                              fleet_.default_allowed_networks.end());
  }
  CAPSULE_CO_RETURN_IF_ERROR(ValidateTenant(tenant));
  std::optional<proto::TenantRecord> record;
  while (!record) {
    CAPSULE_CO_ASSIGN_OR_RETURN(record, co_await TryPut(request, deadline));
  }
  if (!record->has_tenant()) co_return MakeNotFoundError(tenant.name());
  // Also for a repeated request, whose first copy may still be waiting.
  if (record->revision() > 1) co_await SleepFor(kCacheLeaseWait);
  co_return *std::move(record);
}

ResultTask<uint32_t> TenantDirectory::Delete(std::string name, uint32_t tenant_id,
                                             TimePoint deadline) {
  CAPSULE_CO_RETURN_IF_ERROR(ValidateName(name));
  store::Transaction transaction;
  transaction.guard_key = kTenantKeyPrefix + name;
  while (true) {
    const Semaphore::Permit permit = co_await write_slots_.Acquire();
    CAPSULE_CO_ASSIGN_OR_RETURN(transaction.expected_value,
                                co_await ReadUntilDeadline(transaction.guard_key, deadline));
    if (!transaction.expected_value) co_return MakeNotFoundError(name);
    CAPSULE_CO_ASSIGN_OR_RETURN(
        auto record,
        ParseRecord<proto::TenantRecord>(transaction.guard_key, *transaction.expected_value));
    if (!record.has_tenant() || record.tenant().id() != tenant_id) {
      tenant_id = record.deleted_tenant_id();
      break;
    }
    record.set_deleted_tenant_id(tenant_id);
    record.clear_tenant();
    record.clear_may_span_cells();
    transaction.puts.assign(1, MakeNewVersion());
    transaction.puts.push_back({transaction.guard_key, record.SerializeAsString()});
    const store::CommitResult result = co_await Commit(store_, transaction);
    if (result.outcome == store::CommitOutcome::kCommitted) break;
  }
  co_await SleepFor(kCacheLeaseWait);
  co_return tenant_id;
}

ResultTask<proto::TenantList> TenantDirectory::List() {
  if (!is_started_) co_return MakeStartingError();
  const absl::StatusOr<store::KeyRange> range = co_await ReadPrefix(store_, kTenantKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  proto::TenantList list;
  for (const store::KeyValue& entry : range->entries) {
    CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                                ParseRecord<proto::TenantRecord>(entry.key, entry.value));
    if (record.has_tenant()) *list.add_tenants() = std::move(*record.mutable_tenant());
  }
  co_return list;
}

}  // namespace capsule::replica
