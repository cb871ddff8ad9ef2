// The part of TenantDirectory that keeps its cache current.
#include <absl/strings/numbers.h>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "replica/tenant_directory.h"
#include "replica/tenant_keys.h"

namespace capsule::replica {

Task<void> TenantDirectory::PollVersion() {
  while (true) {
    const TimePoint start_time = Clock::now();
    (co_await RefreshCache()).IgnoreError();
    // The store has lost writes, among which may be the creation of a cached tenant.
    if (absl::IsFailedPrecondition(check_store_())) {
      DiscardReservedIds();
      DropGroups(GroupSet().set());
    }
    co_await SleepFor(start_time + kTenantPollInterval - Clock::now());
  }
}

Task<absl::Status> TenantDirectory::RefreshCache() {
  const std::function<Task<absl::Status>()> read = [this] { return ReadVersion(); };
  const auto status = co_await version_read_.Get(read);
  co_return *status;
}

Task<absl::Status> TenantDirectory::ReadVersion() {
  const TimePoint start_time = Clock::now();
  const store::ReadResult version = co_await ReadKeyThroughLog(store_, kVersionKey);
  if (!version.ok()) co_return MakeStoreUnavailableError(version.status());
  if (version_ != *version) {
    CAPSULE_CO_RETURN_IF_ERROR(co_await DropChangedGroups());
    version_ = *version;
  }
  cache_expiry_ = start_time + kTenantCacheLease;
  confirmed_cache_expiry_ = check_store_().ok() ? cache_expiry_ : TimePoint();
  co_return absl::OkStatus();
}

Task<absl::Status> TenantDirectory::DropChangedGroups() {
  absl::StatusOr<store::KeyRange> range =
      co_await ReadPrefixThroughLog(store_, kGroupVersionKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  GroupVersions versions;
  for (store::KeyValue& entry : range->entries) {
    size_t group = 0;
    const bool is_one_group =
        absl::SimpleAtoi(entry.key.substr(std::strlen(kGroupVersionKeyPrefix)), &group) &&
        group < kTenantGroupCount;
    (is_one_group ? versions[group] : versions.back()) = std::move(entry.value);
  }
  GroupSet changed_groups;
  for (size_t group = 0; group < kTenantGroupCount; ++group) {
    changed_groups[group] =
        versions[group] != group_versions_[group] || versions.back() != group_versions_.back();
  }
  group_versions_ = std::move(versions);
  DropGroups(changed_groups);
  co_return absl::OkStatus();
}

void TenantDirectory::DropGroups(const GroupSet& groups) {
  for (size_t group = 0; group < kTenantGroupCount; ++group) {
    if (groups[group]) ++generations_[group];
  }
  absl::erase_if(cache_, [&](const auto& entry) {
    if (groups[entry.second.group]) ScheduleRefill(entry.first);
    return groups[entry.second.group];
  });
}

void TenantDirectory::ScheduleRefill(const std::string& name) {
  dropped_names_.insert(name);
  if (refill_task_count_ == kMaxTenantRefillTaskCount) return;
  ++refill_task_count_;
  // Posted, because a task that starts on its own event loop would run inside DropGroups.
  asio::post(io_context_, [this] { SpawnTask(io_context_, RefillCache()); });
}

Task<void> TenantDirectory::RefillCache() {
  Backoff backoff(kTenantPollInterval, kPolicyReconciliationInterval);
  while (!dropped_names_.empty()) {
    const std::string name = std::move(dropped_names_.extract(dropped_names_.begin()).value());
    const auto record = co_await Find(name, Clock::now());
    if (record.ok() || absl::IsNotFound(record.status())) continue;
    dropped_names_.insert(name);
    co_await SleepFor(backoff.TakeDelay());
  }
  --refill_task_count_;
}

std::vector<TenantRecordPointer> TenantDirectory::ListUpdatedRecords() const {
  std::vector<TenantRecordPointer> records;
  for (const auto& [name, entry] : cache_) {
    if (entry.is_updated) records.push_back(entry.record);
  }
  return records;
}

}  // namespace capsule::replica
