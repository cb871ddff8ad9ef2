// The part of Population that assigns peers to workers. A peer with sockets of its own stays with
// one worker. With shared sockets a tenant follows its switch, so that batches stay full.
#include <numeric>

#include "base/backoff.h"
#include "base/status.h"
#include "cli_limits/limits.h"
#include "loadgen/population.h"

namespace capsule::loadgen {
namespace {

// The work of a tenant's servers, relative to that of its clients.
constexpr double kServerLoadFactor = 0.8;
// Hundreds of leaves can wait for the workers at once.
constexpr Duration kMaxWorkerPollInterval = 16 * kWorkerPollInterval;

}  // namespace

size_t Population::CountPeers(ServiceKind service) const {
  const SocketConfig& sockets = state_.workload.sockets;
  if (sockets.AreShared()) return 1;
  if (service == ServiceKind::kCache) return sockets.clients_per_tenant + 1;
  return sockets.clients_per_tenant +
         (service == ServiceKind::kLoadBalancer ? sockets.endpoint_count : 0);
}

std::span<Peer> Population::GetClients(Tenant& tenant) const {
  return std::span(tenant.peers)
      .first(tenant.has_clients ? state_.workload.sockets.GetClientCount() : 0);
}

uint32_t Population::GetHostIndex(const Tenant& tenant, size_t peer_index) const {
  const bool is_server =
      !tenant.has_clients || peer_index >= state_.workload.sockets.GetClientCount();
  return (tenant.rank + (is_server ? 1 : 0)) % share_.hosts.size();
}

absl::Status Population::OpenOwnSockets(Tenant& tenant) const {
  const ChannelOptions options =
      MakeChannelOptions(state_.workload, state_.workload.phases[0].traffic);
  const size_t client_count = GetClients(tenant).size();
  for (size_t index = 0; index < tenant.peers.size(); ++index) {
    Peer& peer = tenant.peers[index];
    const TenantHost& host = share_.hosts[GetHostIndex(tenant, index)];
    const HostScope scope(host);
    // An origin has a channel for its fills and invalidations.
    if (index < client_count || peer.is_cache) {
      CAPSULE_ASSIGN_OR_RETURN(peer.own_channel, Channel::Open(options));
    }
    if (index < client_count) continue;
    peer.own_endpoint.index = index - client_count;
    CAPSULE_ASSIGN_OR_RETURN(peer.own_endpoint.endpoint, Endpoint::Open({host.local_ip, 0}));
    peer.own_endpoint.endpoint->Accept(tenant.allocation, MakeForwardTag(peer)).IgnoreError();
  }
  return absl::OkStatus();
}

void Population::SpreadPeers(Tenant& tenant) {
  std::vector<uint32_t> worker_indexes(workers_.size());
  std::iota(worker_indexes.begin(), worker_indexes.end(), 0);
  std::ranges::sort(worker_indexes, {},
                    [this](uint32_t index) { return worker_tenants_[index].load; });
  const size_t client_count = GetClients(tenant).size();
  const size_t server_count = tenant.peers.size() - client_count;
  // The servers first, because each has more work than a client.
  for (size_t position = 0; position < tenant.peers.size(); ++position) {
    Peer& peer = tenant.peers.rbegin()[position];
    const uint32_t host_index = GetHostIndex(tenant, tenant.peers.size() - 1 - position);
    const auto choice = std::ranges::find(
        worker_indexes, host_index, [this](uint32_t index) { return index % share_.hosts.size(); });
    peer.worker_index = *choice;
    std::rotate(choice, choice + 1, worker_indexes.end());
    workers_[peer.worker_index]->AttachPeer(peer);
    if (position < server_count) RepeatTenantSet(peer.worker_index);
  }
  UpdateLoads(tenant);
}

void Population::UpdateLoads(Tenant& tenant) {
  const size_t client_count = GetClients(tenant).size();
  const size_t server_count = tenant.peers.size() - client_count;
  for (size_t index = 0; Peer & peer : tenant.peers) {
    const double load =
        GetWeight(tenant) *
        (index++ < client_count ? 1.0 / client_count : kServerLoadFactor / server_count);
    worker_tenants_[peer.worker_index].load += load - std::exchange(peer.load, load);
  }
}

void Population::WaitForWorkers(std::unique_lock<std::mutex> lock) {
  std::vector<uint64_t> versions(worker_tenants_.size());
  std::ranges::transform(worker_tenants_, versions.begin(), &WorkerTenants::version);
  lock.unlock();
  // Workers run until the churn has ended.
  Backoff backoff(kWorkerPollInterval, kMaxWorkerPollInterval);
  for (size_t index = 0; index < workers_.size(); ++index) {
    while (workers_[index]->GetTenantSetVersion() < versions[index]) {
      std::this_thread::sleep_for(backoff.TakeDelay());
    }
  }
}

void Population::TransferServers(std::span<const std::pair<uint32_t, uint32_t>> worker_pairs,
                                 double load_fraction) {
  const std::lock_guard transfer_lock(transfer_mutex_);
  std::unique_lock lock(mutex_);
  const double mean_load = state_.total_weight * (1 + kServerLoadFactor) / workers_.size();
  // By source worker.
  std::vector<double> budgets(workers_.size());
  std::vector<uint32_t> destination_indexes(workers_.size());
  for (const auto& [source_index, destination_index] : worker_pairs) {
    if (&share_.GetHost(source_index) != &share_.GetHost(destination_index)) continue;
    budgets[source_index] = load_fraction * mean_load;
    destination_indexes[source_index] = destination_index;
  }
  std::vector<Peer*> peers;
  for (Tenant* tenant : tenants_by_rank_) {
    if (tenant == nullptr) continue;
    for (Peer& peer : std::span(tenant->peers).subspan(GetClients(*tenant).size())) {
      const uint32_t source_index = peer.worker_index;
      if (peer.load >= budgets[source_index]) continue;
      budgets[source_index] -= peer.load;
      workers_[source_index]->DetachPeer(peer);
      peer.worker_index = destination_indexes[source_index];
      worker_tenants_[source_index].load -= peer.load;
      worker_tenants_[peer.worker_index].load += peer.load;
      peers.push_back(&peer);
    }
  }
  for (const auto& pair : worker_pairs) RepeatTenantSet(pair.first);
  WaitForWorkers(std::move(lock));
  lock = std::unique_lock(mutex_);
  for (Peer* peer : peers) workers_[peer->worker_index]->AttachPeer(*peer);
  for (const auto& pair : worker_pairs) RepeatTenantSet(pair.second);
}

void Population::DetachPeers(Tenant& tenant) {
  const std::lock_guard transfer_lock(transfer_mutex_);
  std::unique_lock lock(mutex_);
  for (Peer& peer : tenant.peers) {
    worker_tenants_[peer.worker_index].load -= peer.load;
    workers_[peer.worker_index]->DetachPeer(peer);
    RepeatTenantSet(peer.worker_index);
  }
  WaitForWorkers(std::move(lock));
}

void Population::StopTenant(Tenant& tenant) {
  std::unique_lock lock(mutex_);
  const bool has_started = std::exchange(tenants_by_rank_[tenant.rank], nullptr) != nullptr;
  if (has_started) RemoveFromWorkers(tenant);
  vacant_ranks_.insert(tenant.rank);
  WaitForWorkers(std::move(lock));
  // The clients stop before their servers. Each capsule completes within its timeout.
  for (Peer& peer : tenant.peers) {
    for (Backoff backoff(kWorkerPollInterval, kMaxWorkerPollInterval);;
         std::this_thread::sleep_for(backoff.TakeDelay())) {
      const std::lock_guard peer_lock(peer.lock);
      if (peer.pending_count > 0) continue;
      peer.driver = nullptr;
      break;
    }
  }
  if (!state_.workload.sockets.AreShared()) {
    if (has_started) DetachPeers(tenant);
    for (Peer& peer : tenant.peers) {
      peer.own_channel.reset();
      peer.own_endpoint.endpoint.reset();
    }
  } else {
    // Any worker may have samples of the tenant to record.
    lock = std::unique_lock(mutex_);
    for (uint32_t index = 0; index < workers_.size(); ++index) RepeatTenantSet(index);
    WaitForWorkers(std::move(lock));
  }
  tenant.driver.reset();
}

std::vector<std::string> Population::ListEndpoints(const Tenant& tenant) const {
  const SocketConfig& sockets = state_.workload.sockets;
  std::vector<std::string> addresses;
  if (tenant.shape.service == ServiceKind::kCache) addresses.resize(1);
  if (tenant.shape.service == ServiceKind::kLoadBalancer) addresses.resize(kBackendCount);
  const size_t client_count = tenant.has_clients ? sockets.clients_per_tenant : 0;
  const auto& shared = workers_[tenant.peers[0].worker_index]->GetSockets().GetSharedEndpoints();
  for (size_t index = 0; index < addresses.size(); ++index) {
    const size_t socket_index = index % sockets.endpoint_count;
    const EndpointSocket& socket = sockets.AreShared()
                                       ? shared[socket_index]
                                       : tenant.peers[client_count + socket_index].own_endpoint;
    const TenantHost& host = share_.hosts[GetHostIndex(tenant, client_count + socket_index)];
    addresses[index] = Address{host.public_ip, socket.endpoint->GetAddress().port}.ToString();
  }
  return addresses;
}

void Population::PublishTenantSet(uint32_t worker_index) {
  if (!phase_index_) return;
  WorkerTenants& assigned = worker_tenants_[worker_index];
  assigned.weight = std::reduce(assigned.weights.begin(), assigned.weights.end());
  assigned.tenant_set = std::make_shared<TenantSet>(TenantSet{
      assigned.entries, assigned.weights, WeightedSampler(assigned.weights), assigned.weight, {}});
  double total_weight = 0;
  for (const WorkerTenants& other : worker_tenants_) total_weight += other.weight;
  state_.total_weight = total_weight;
  RepeatTenantSet(worker_index);
}

void Population::RepeatTenantSet(uint32_t worker_index) {
  WorkerTenants& assigned = worker_tenants_[worker_index];
  if (assigned.tenant_set == nullptr) return;
  workers_[worker_index]->SetTenantSet(assigned.tenant_set, ++assigned.version);
}

void Population::SelectPhase(size_t phase_index) {
  const std::lock_guard lock(mutex_);
  phase_index_ = phase_index;
  for (Tenant* tenant : tenants_by_rank_) {
    if (tenant != nullptr && !state_.workload.sockets.AreShared()) UpdateLoads(*tenant);
  }
  for (uint32_t index = 0; index < worker_tenants_.size(); ++index) {
    WorkerTenants& assigned = worker_tenants_[index];
    std::ranges::transform(
        assigned.entries, assigned.weights.begin(),
        [this](const TenantSet::Entry& entry) { return GetWeight(*entry.peer->tenant); });
    PublishTenantSet(index);
  }
}

void Population::RemoveFromWorkers(Tenant& tenant) {
  for (Peer& peer : GetClients(tenant)) {
    WorkerTenants& assigned = worker_tenants_[peer.worker_index];
    const auto entry = std::ranges::find(assigned.entries, &peer, &TenantSet::Entry::peer);
    const ptrdiff_t offset = entry - assigned.entries.begin();
    assigned.weights.erase(assigned.weights.begin() + offset);
    assigned.switch_indexes.erase(assigned.switch_indexes.begin() + offset);
    assigned.entries.erase(entry);
    PublishTenantSet(peer.worker_index);
  }
}

void Population::AddToWorkers(Tenant& tenant) {
  const uint32_t kind = static_cast<uint32_t>(tenant.shape.service) << 8 | tenant.shape.value_bytes;
  const auto switch_index = switch_indexes_.find(tenant.switch_id);
  for (uint8_t client_index = 0; Peer & peer : GetClients(tenant)) {
    WorkerTenants& assigned = worker_tenants_[peer.worker_index];
    const auto position =
        std::ranges::upper_bound(assigned.entries, kind, {}, &TenantSet::Entry::kind);
    const ptrdiff_t offset = position - assigned.entries.begin();
    assigned.weights.insert(assigned.weights.begin() + offset, GetWeight(tenant));
    assigned.switch_indexes.insert(
        assigned.switch_indexes.begin() + offset,
        switch_index == switch_indexes_.end() ? share_.switches.size() : switch_index->second);
    assigned.entries.insert(
        position, {&peer, tenant.driver.get(), tenant.driver->GetClientState(client_index),
                   peer.own_channel.get(), kind, client_index});
    ++client_index;
    PublishTenantSet(peer.worker_index);
  }
}

uint32_t Population::ChooseWorker(Tenant& tenant) {
  const auto entry = switch_indexes_.find(tenant.switch_id);
  if (entry == switch_indexes_.end()) return tenant.peers[0].worker_index;
  const auto [candidates, lane] = assignment_.GetOwners(entry->second);
  const auto assigned = std::ranges::min_element(worker_tenants_.begin() + candidates.begin,
                                                 worker_tenants_.begin() + candidates.end, {},
                                                 &WorkerTenants::weight);
  const uint32_t worker_index = assigned - worker_tenants_.begin();
  assigned->weight += GetWeight(tenant);
  tenant.peers[0].lane.Store(lane);
  return worker_index;
}

void Population::AcceptForwards(Tenant& tenant) {
  const Peer& peer = tenant.peers[0];
  for (const EndpointSocket& socket :
       workers_[peer.worker_index]->GetSockets().GetSharedEndpoints()) {
    socket.endpoint->Accept(tenant.allocation, MakeForwardTag(peer)).IgnoreError();
  }
}

void Population::FollowMove(Tenant& tenant) {
  RemoveFromWorkers(tenant);
  const uint32_t previous_index = std::exchange(tenant.peers[0].worker_index, ChooseWorker(tenant));
  AddToWorkers(tenant);
  std::vector<std::string> endpoints = ListEndpoints(tenant);
  if (tenant.peers[0].worker_index == previous_index || endpoints.empty()) return;
  AcceptForwards(tenant);
  // The previous endpoints keep working, so a failure costs only smaller batches.
  ++pending_update_count_;
  tenant.client->UpdateAllocationAsync(tenant.allocation_id, {.endpoints = std::move(endpoints)},
                                       {},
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

void Population::RecordRedirect(const Tenant& tenant) {
  const std::optional<Address> address = tenant.allocation.GetRedirectAddress();
  if (!address) return;
  for (const SwitchRegistration& node : share_.switches) {
    if (node.data_address == address->ToString()) {
      notices_.RecordRedirect(tenant.allocation_id, node.id, state_.GetNowNs());
    }
  }
}

void Population::RecordSwitchFault(std::span<const SwitchId> switch_ids, int64_t end_ns) {
  const std::lock_guard lock(mutex_);
  for (const auto& [allocation_id, tenant] : tenants_by_allocation_) {
    RecordRedirect(*tenant);
    if (std::ranges::count(switch_ids, tenant->switch_id) == 0) continue;
    for (Peer& peer : tenant->peers) peer.fault_end_ns.RaiseTo(end_ns);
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
  for (Peer& peer : tenant.peers) peer.rack.Store(info.rack);
  if (std::exchange(tenant.switch_id, info.switch_id) != info.switch_id &&
      state_.workload.sockets.AreShared() && tenant.rank != kNoRank &&
      tenants_by_rank_[tenant.rank] == &tenant) {
    FollowMove(tenant);
  }
}

}  // namespace capsule::loadgen
