// The part of Population that creates and deletes the fleet's tenant records.
#include <condition_variable>

#include "base/status.h"
#include "loadgen/population.h"

namespace capsule::loadgen {
namespace {

// A tenant's deletion waits 0.3 s for the replicas' caches, so many must be in progress.
constexpr size_t kMaxConcurrentDeletions = 512;

// Calls `start(item, on_status)` for each item until a call fails, and waits for those it started.
template <typename Range, typename Start>
absl::Status CallForEach(const Range& items, Start start) {
  std::mutex mutex;
  std::condition_variable condition;
  size_t pending_count = 0;
  absl::Status first_error;
  const auto on_status = [&](const absl::Status& status) {
    const std::lock_guard lock(mutex);
    first_error.Update(status);
    --pending_count;
    condition.notify_one();
  };
  std::unique_lock lock(mutex);
  for (const auto& item : items) {
    condition.wait(lock, [&] { return pending_count < kMaxConcurrentDeletions; });
    if (!first_error.ok()) break;
    ++pending_count;
    lock.unlock();
    start(item, on_status);
    lock.lock();
  }
  condition.wait(lock, [&] { return pending_count == 0; });
  return first_error;
}

}  // namespace

absl::StatusOr<TenantClients*> Population::RegisterTenantName(const std::string& name,
                                                              uint32_t max_packets_per_s) {
  std::unique_lock lock(mutex_);
  if (const auto entry = clients_by_name_.find(name); entry != clients_by_name_.end()) {
    return entry->second.get();
  }
  lock.unlock();
  TenantInfo info = {.name = name, .max_packets_per_s = max_packets_per_s};
  info.allowed_networks = share_.allowed_networks;
  CAPSULE_ASSIGN_OR_RETURN(const TenantCredential registered, client_.PutTenant(info));
  absl::StatusOr<std::unique_ptr<TenantClients>> clients = nullptr;
  if (const TenantConfig& config = state_.workload.tenants; config.has_own_credentials) {
    ClientOptions options = client_options_;
    options.credential = registered.credential;
    const auto on_notice = [this](uint32_t client_index, const Notice& notice) {
      if (client_index == 0) return HandleNotice(notice);
      notices_.RecordNotice(notice, state_.GetNowNs(), client_index);
    };
    clients = TenantClients::Connect(std::move(options), config.watcher_count, on_notice);
  }
  CAPSULE_RETURN_IF_ERROR(clients.status());
  lock.lock();
  return clients_by_name_.try_emplace(name, *std::move(clients)).first->second.get();
}

absl::Status Population::ReclaimRank(uint32_t rank) {
  const std::string name = share_.tenant_prefix + std::to_string(rank);
  CAPSULE_ASSIGN_OR_RETURN(const auto allocations,
                           client_.ListAllocations({.tenant_prefix = name}));
  for (const AllocationInfo& info : allocations) {
    if (info.tenant != name) continue;
    notices_.RecordLeave(info.id, state_.GetNowNs());
    const absl::Status status = client_.DeleteAllocation(info.id);
    if (!absl::IsNotFound(status)) CAPSULE_RETURN_IF_ERROR(status);
  }
  const std::lock_guard lock(mutex_);
  vacant_ranks_.erase(rank);
  return absl::OkStatus();
}

absl::Status Population::DeleteTenants() {
  CAPSULE_RETURN_IF_ERROR(
      CallForEach(ListExpectedAllocations(), [this](const auto& entry, const auto& on_status) {
        client_.DeleteAllocationAsync(
            entry.first, {}, [on_status](const auto& change) { on_status(change.status()); });
      }));
  std::unique_lock lock(mutex_);
  std::vector<std::string> names;
  names.reserve(clients_by_name_.size());
  for (const auto& [name, clients] : clients_by_name_) names.push_back(name);
  lock.unlock();
  return CallForEach(names, [this](const std::string& name, const auto& on_status) {
    client_.DeleteTenantAsync(name, on_status);
  });
}

}  // namespace capsule::loadgen
