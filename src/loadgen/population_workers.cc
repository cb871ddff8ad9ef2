// The part of Population that keeps each tenant with the worker of its switch.
#include <numeric>

#include "loadgen/population.h"

namespace capsule::loadgen {

std::vector<std::string> Population::ListEndpoints(const Tenant& tenant) const {
  const SocketGroup& sockets = workers_[tenant.worker_index]->GetSockets();
  if (tenant.shape.service == ServiceKind::kCache) return sockets.ListEndpointAddresses(1);
  if (tenant.shape.service != ServiceKind::kLoadBalancer) return {};
  return sockets.ListEndpointAddresses(kBackendCount);
}

void Population::PublishTenantSet(uint32_t worker_index) {
  if (!phase_index_) return;
  WorkerTenants& assigned = worker_tenants_[worker_index];
  assigned.weight = std::reduce(assigned.weights.begin(), assigned.weights.end());
  auto tenant_set = std::make_shared<TenantSet>(TenantSet{++assigned.version,
                                                          assigned.entries,
                                                          WeightedSampler(assigned.weights),
                                                          assigned.weight,
                                                          {}});
  double total_weight = 0;
  for (const WorkerTenants& other : worker_tenants_) total_weight += other.weight;
  state_.total_weight = total_weight;
  workers_[worker_index]->SetTenantSet(std::move(tenant_set));
}

void Population::SelectPhase(size_t phase_index) {
  const std::lock_guard lock(mutex_);
  phase_index_ = phase_index;
  for (uint32_t index = 0; index < worker_tenants_.size(); ++index) {
    WorkerTenants& assigned = worker_tenants_[index];
    std::ranges::transform(assigned.entries, assigned.weights.begin(),
                           [this](const TenantSet::Entry& entry) {
                             return entry.tenant->weight = GetWeight(*entry.tenant);
                           });
    PublishTenantSet(index);
  }
}

void Population::RemoveFromWorker(Tenant& tenant) {
  WorkerTenants& assigned = worker_tenants_[tenant.worker_index];
  const auto entry = std::ranges::find(assigned.entries, &tenant, &TenantSet::Entry::tenant);
  const ptrdiff_t offset = entry - assigned.entries.begin();
  assigned.weights.erase(assigned.weights.begin() + offset);
  assigned.switch_indexes.erase(assigned.switch_indexes.begin() + offset);
  assigned.entries.erase(entry);
  PublishTenantSet(tenant.worker_index);
}

void Population::AddToWorker(Tenant& tenant) {
  tenant.weight = GetWeight(tenant);
  WorkerTenants& assigned = worker_tenants_[tenant.worker_index];
  const uint32_t kind = static_cast<uint32_t>(tenant.shape.service) << 8 | tenant.shape.value_bytes;
  const auto position =
      std::ranges::upper_bound(assigned.entries, kind, {}, &TenantSet::Entry::kind);
  const ptrdiff_t offset = position - assigned.entries.begin();
  assigned.weights.insert(assigned.weights.begin() + offset, tenant.weight);
  const auto switch_index = switch_indexes_.find(tenant.switch_id);
  assigned.switch_indexes.insert(
      assigned.switch_indexes.begin() + offset,
      switch_index == switch_indexes_.end() ? share_.switches.size() : switch_index->second);
  assigned.entries.insert(position, {&tenant, tenant.driver.get(), kind});
  PublishTenantSet(tenant.worker_index);
}

uint32_t Population::ChooseWorker(Tenant& tenant) {
  const auto entry = switch_indexes_.find(tenant.switch_id);
  if (entry == switch_indexes_.end()) return tenant.worker_index;
  const auto [candidates, lane] = assignment_.GetSenders(entry->second);
  const auto assigned = std::ranges::min_element(worker_tenants_.begin() + candidates.begin,
                                                 worker_tenants_.begin() + candidates.end, {},
                                                 &WorkerTenants::weight);
  const uint32_t worker_index = assigned - worker_tenants_.begin();
  assigned->weight += GetWeight(tenant);
  const std::lock_guard tenant_lock(tenant.lock);
  tenant.lane = lane;
  return worker_index;
}

void Population::AcceptForwards(Tenant& tenant) {
  for (const auto& endpoint : workers_[tenant.worker_index]->GetSockets().GetEndpoints()) {
    endpoint->Accept(tenant.allocation, MakeForwardTag(tenant));
  }
}

void Population::FollowMove(Tenant& tenant) {
  RemoveFromWorker(tenant);
  const uint32_t previous_index = std::exchange(tenant.worker_index, ChooseWorker(tenant));
  AddToWorker(tenant);
  std::vector<std::string> endpoints = ListEndpoints(tenant);
  if (tenant.worker_index == previous_index || endpoints.empty()) return;
  AcceptForwards(tenant);
  // The previous endpoints keep working, so a failure costs only smaller batches.
  ++pending_update_count_;
  client_.UpdateAllocationAsync(tenant.allocation_id, {.endpoints = std::move(endpoints)}, {},
                                [this](const auto& /*change*/) { --pending_update_count_; });
}

std::vector<double> Population::GetSwitchLoads() const {
  const std::lock_guard lock(mutex_);
  std::vector<double> loads(share_.switches.size() + 1);
  // Reading the tenants themselves would hold the mutex for a cache miss each.
  for (const WorkerTenants& assigned : worker_tenants_) {
    for (size_t index = 0; index < assigned.weights.size(); ++index) {
      loads[assigned.switch_indexes[index]] += assigned.weights[index];
    }
  }
  loads.pop_back();
  return loads;
}

bool Population::RebalanceWorkers(std::span<const double> switch_loads, double tolerance,
                                  Duration tenant_interval) {
  std::unique_lock lock(mutex_);
  const auto exchange = assignment_.Rebalance(switch_loads, tolerance);
  if (!exchange) return false;
  std::vector<Tenant*> displaced;
  std::ranges::copy_if(tenants_by_rank_, std::back_inserter(displaced), [&](const Tenant* tenant) {
    return tenant != nullptr && (tenant->switch_id == share_.switches[exchange->first].id ||
                                 tenant->switch_id == share_.switches[exchange->second].id);
  });
  for (Tenant* tenant : displaced) {
    if (tenants_by_rank_[tenant->rank] == tenant) FollowMove(*tenant);
    lock.unlock();
    std::this_thread::sleep_for(tenant_interval);
    lock.lock();
  }
  return true;
}

void Population::RecordSwitchFault(std::span<const SwitchId> switch_ids, int64_t end_ns) {
  const std::lock_guard lock(mutex_);
  for (const auto& [allocation_id, tenant] : tenants_by_allocation_) {
    if (std::ranges::count(switch_ids, tenant->switch_id) == 0) continue;
    const std::lock_guard tenant_lock(tenant->lock);
    tenant->fault_end_ns = std::max(tenant->fault_end_ns, end_ns);
  }
}

void Population::HandleAllocation(const AllocationInfo& info) {
  if (!info.tenant.starts_with(share_.tenant_prefix)) return;
  notices_.RecordAllocation(info, state_.GetNowNs());
  const std::lock_guard lock(mutex_);
  const auto entry = tenants_by_allocation_.find(info.id);
  if (entry == tenants_by_allocation_.end()) return;
  Tenant& tenant = *entry->second;
  if (info.revision <= tenant.revision) return;
  tenant.revision = info.revision;
  if (std::exchange(tenant.switch_id, info.switch_id) != info.switch_id && tenant.rank != kNoRank &&
      tenants_by_rank_[tenant.rank] == &tenant) {
    FollowMove(tenant);
  }
}

}  // namespace capsule::loadgen
