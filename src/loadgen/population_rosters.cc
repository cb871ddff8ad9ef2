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

void Population::PublishRoster(uint32_t worker_index) {
  if (!phase_index_) return;
  Home& home = homes_[worker_index];
  home.weight = std::reduce(home.weights.begin(), home.weights.end());
  auto roster = std::make_shared<Roster>(
      Roster{++home.version, home.entries, WeightedSampler(home.weights), home.weight, {}});
  double total_weight = 0;
  for (const Home& other : homes_) total_weight += other.weight;
  state_.total_weight = total_weight;
  workers_[worker_index]->SetRoster(std::move(roster));
}

void Population::SelectPhase(size_t phase_index) {
  const std::lock_guard lock(mutex_);
  phase_index_ = phase_index;
  for (uint32_t index = 0; index < homes_.size(); ++index) {
    Home& home = homes_[index];
    std::ranges::transform(home.entries, home.weights.begin(), [this](const Roster::Entry& entry) {
      return entry.tenant->weight = GetWeight(*entry.tenant);
    });
    PublishRoster(index);
  }
}

void Population::RemoveFromWorker(Tenant& tenant) {
  Home& home = homes_[tenant.worker_index];
  const auto entry = std::ranges::find(home.entries, &tenant, &Roster::Entry::tenant);
  home.weights.erase(home.weights.begin() + (entry - home.entries.begin()));
  home.entries.erase(entry);
  PublishRoster(tenant.worker_index);
}

void Population::AddToWorker(Tenant& tenant) {
  tenant.weight = GetWeight(tenant);
  Home& home = homes_[tenant.worker_index];
  const uint32_t kind = static_cast<uint32_t>(tenant.shape.service) << 8 | tenant.shape.value_bytes;
  const auto position = std::ranges::upper_bound(home.entries, kind, {}, &Roster::Entry::kind);
  home.weights.insert(home.weights.begin() + (position - home.entries.begin()), tenant.weight);
  home.entries.insert(position, {&tenant, tenant.driver.get(), kind});
  PublishRoster(tenant.worker_index);
}

uint32_t Population::ChooseWorker(Tenant& tenant) {
  const auto entry = switch_indexes_.find(tenant.switch_id);
  if (entry == switch_indexes_.end()) return tenant.worker_index;
  const auto [candidates, lane] = assignment_.GetSenders(entry->second);
  const auto home = std::ranges::min_element(homes_.begin() + candidates.begin,
                                             homes_.begin() + candidates.end, {}, &Home::weight);
  const uint32_t worker_index = home - homes_.begin();
  home->weight += GetWeight(tenant);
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

bool Population::RebalanceWorkers(double tolerance) {
  const std::lock_guard lock(mutex_);
  std::vector<double> loads(share_.switches.size());
  std::vector<std::vector<Tenant*>> residents(loads.size());
  for (Tenant* tenant : tenants_by_rank_) {
    const auto entry = switch_indexes_.find(tenant != nullptr ? tenant->switch_id : 0);
    if (entry == switch_indexes_.end()) continue;
    loads[entry->second] += tenant->weight;
    residents[entry->second].push_back(tenant);
  }
  const auto exchange = assignment_.Rebalance(loads, tolerance);
  if (!exchange) return false;
  for (const uint32_t switch_index : {exchange->first, exchange->second}) {
    for (Tenant* tenant : residents[switch_index]) FollowMove(*tenant);
  }
  return true;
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
