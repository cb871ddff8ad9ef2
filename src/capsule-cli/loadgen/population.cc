#include "loadgen/population.h"

#include "base/status.h"
#include "loadgen/backend_host.h"

namespace capsule::loadgen {
namespace {

// High enough that only the flooding tenant is ever throttled.
constexpr uint32_t kRateLimit = 1'000'000'000;

void CreatePeers(Tenant& tenant, ServiceKind service, size_t peer_count) {
  tenant.peers = HotVector<Peer>(peer_count);
  for (Peer& peer : tenant.peers) {
    peer.is_cache = service == ServiceKind::kCache;
    peer.tenant = &tenant;
    peer.service = service;
  }
}

}  // namespace

Population::Population(RunState& state, const FleetShare& share, std::span<Worker* const> workers,
                       Client& client, ClientOptions client_options, NoticeChecker& notices)
    : state_(state),
      share_(share),
      workers_(workers.begin(), workers.end()),
      client_(client),
      client_options_(std::move(client_options)),
      notices_(notices),
      tenants_by_rank_(state.tenant_count),
      assignment_(share.switches.size(), workers.size()),
      worker_tenants_(workers.size()),
      bystanders_(state.workload.phases) {
  for (uint32_t index = 0; index < share.switches.size(); ++index) {
    switch_indexes_[share.switches[index].id] = index;
  }
  for (const Phase& phase : state.workload.phases) {
    double& weight = initial_weights_.emplace_back();
    for (uint32_t rank = 0; rank < state.tenant_count; ++rank) {
      weight += GetZipfWeight(state.ToOverallRank(rank), phase.traffic.tenant_zipf);
    }
  }
}

double Population::GetWeight(const Tenant& tenant) const {
  const Phase& phase = state_.workload.phases[phase_index_.value_or(0)];
  return GetZipfWeight(state_.ToOverallRank(tenant.rank), phase.traffic.tenant_zipf);
}

double Population::GetExpectedRate(uint32_t rank, size_t phase_index) const {
  const Phase& phase = state_.workload.phases[phase_index];
  return state_.GetTotalRate(phase_index) *
         GetZipfWeight(state_.ToOverallRank(rank), phase.traffic.tenant_zipf) /
         initial_weights_[phase_index];
}

void Population::HandleNotice(const Notice& notice) {
  notices_.RecordNotice(notice, state_.GetNowNs());
  if (notice.kind != NoticeKind::kLost && notice.kind != NoticeKind::kUnreachable) return;
  const std::lock_guard lock(mutex_);
  const auto entry = tenants_by_allocation_.find(notice.allocation_id);
  if (entry == tenants_by_allocation_.end()) return;
  Tenant& tenant = *entry->second;
  if (notice.kind == NoticeKind::kUnreachable) return RecordRedirect(tenant);
  const std::lock_guard tenant_lock(tenant);
  if (notice.epoch <= tenant.peers[0].epoch) return;
  if (Driver* driver = tenant.peers[0].driver) driver->HandleLoss();
  for (Peer& peer : tenant.peers) peer.epoch = notice.epoch;
  tenant.allocation.AdoptEpoch(notice.epoch);
}

absl::StatusOr<Tenant*> Population::CreateTenant(const std::string& name,
                                                 uint32_t max_packets_per_s,
                                                 const AllocationSpec& spec,
                                                 const TenantShape& shape, size_t peer_count) {
  CAPSULE_ASSIGN_OR_RETURN(TenantClients* const clients,
                           RegisterTenantName(name, max_packets_per_s));
  TenantClients::Handles handles;
  if (clients != nullptr) {
    CAPSULE_ASSIGN_OR_RETURN(handles, clients->CreateAllocation(spec));
  } else {
    CAPSULE_ASSIGN_OR_RETURN(handles.own, client_.CreateAllocation(spec, {.tenant = name}));
  }
  const Allocation& allocation = handles.own;
  notices_.RecordAllocation(allocation.GetInfo(), state_.GetNowNs());
  notices_.RecordHandles(allocation.GetId(), allocation.GetInfo().epoch);
  const std::lock_guard lock(mutex_);
  // Later revisions and notices find the tenant, because they need the mutex.
  const AllocationInfo info = allocation.GetInfo();
  allocation.AdoptEpoch(info.epoch);
  Tenant& tenant = tenants_.emplace_back();
  CreatePeers(tenant, shape.service, peer_count);
  for (Peer& peer : tenant.peers) {
    peer.epoch = info.epoch;
    peer.samples.resize(state_.workload.phases.size());
    peer.rack.Store(info.rack);
  }
  tenant.allocation_id = info.id;
  tenant.client = clients != nullptr ? &clients->GetFirst() : &client_;
  tenant.allocation = allocation;
  tenant.watched_allocations = std::move(handles.others);
  tenant.shape = shape;
  tenant.tables = spec.tables;
  tenant.word_count = CountWords(spec.tables);
  tenant.switch_id = info.switch_id;
  tenant.revision = info.revision;
  tenants_by_allocation_[info.id] = &tenant;
  RecordMemoryEvent(tenant.word_count);
  return &tenant;
}

absl::Status Population::OpenDriver(Tenant& tenant, uint32_t tracked_key_count) {
  constexpr std::array kOpenFunctions = {OpenCacheDriver, OpenBalancerDriver, OpenHeavyHitterDriver,
                                         OpenCustomDriver};
  const Peer& sender = tenant.peers[0].is_cache ? tenant.peers.back() : tenant.peers.front();
  const uint32_t epoch = tenant.allocation.GetEpoch();
  const HostScope scope(share_.hosts[GetHostIndex(tenant, &sender - tenant.peers.data())]);
  // The high half of the seed differs between shards.
  const uint64_t salt = MixBits(MixBits(state_.workload.seed & UINT32_MAX) + tenant.allocation_id);
  CAPSULE_ASSIGN_OR_RETURN(tenant.driver,
                           kOpenFunctions[static_cast<size_t>(tenant.shape.service)](
                               {state_.workload, tenant.allocation, tenant.shape.value_bytes,
                                tracked_key_count, MakeTagPrefix(sender), salt, tenant.has_clients,
                                !tenant.has_clients || !share_.HasRemoteBackends()}));
  const std::lock_guard tenant_lock(tenant);
  if (tenant.peers[0].epoch != epoch) tenant.driver->HandleLoss();
  for (Peer& peer : tenant.peers) peer.driver = tenant.driver.get();
  return absl::OkStatus();
}

absl::Status Population::AddTenant(uint32_t rank, const TenantShape& shape,
                                   const std::vector<TableSpec>& tables,
                                   std::optional<uint32_t> rack) {
  const double rate = GetExpectedRate(rank, 0);
  const size_t peer_count = share_.HasRemoteBackends() ? state_.workload.sockets.GetClientCount()
                                                       : CountPeers(shape.service);
  const AllocationSpec spec = {
      .name = peer_count < CountPeers(shape.service)
                  ? DescribeServers(shape, rank, state_.tracked_key_count)
                  : kServiceNames[static_cast<size_t>(shape.service)],
      .tables = tables,
      .allowed_racks = rack ? std::vector{*rack} : share_.allowed_racks,
      .expected_packets_per_s = static_cast<uint32_t>(std::min(rate, 1e9))};
  const absl::StatusOr<Tenant*> created = CreateTenant(share_.tenant_prefix + std::to_string(rank),
                                                       kRateLimit, spec, shape, peer_count);
  if (!created.ok()) {
    const std::lock_guard lock(mutex_);
    vacant_ranks_.insert(rank);
    if (absl::IsResourceExhausted(created.status())) RecordMemoryEvent(0, /*is_refusal=*/true);
    return created.status();
  }
  Tenant& tenant = **created;
  AllocateSamples(tenant, rank);
  absl::Status status = StartTenant(tenant, rank);
  if (!status.ok()) RemoveTenant(tenant).IgnoreError();
  return status;
}

void Population::AllocateSamples(Tenant& tenant, uint32_t rank) const {
  const std::vector<Phase>& phases = state_.workload.phases;
  double capsule_count = 0;
  for (size_t index = 0; index < phases.size(); ++index) {
    capsule_count += GetExpectedRate(rank, index) * (phases[index].end_s - phases[index].start_s);
  }
  if (capsule_count < 2 * kBlockCount * kMinSamplesForP99) return;
  for (size_t index = 0; index < phases.size(); ++index) {
    if (!phases[index].ComparesBystanders()) continue;
    for (Peer& peer : GetClients(tenant))
      peer.samples[index] = std::make_unique<BystanderSamples>();
  }
}

absl::Status Population::StartTenant(Tenant& tenant, uint32_t rank) {
  std::unique_lock lock(mutex_);
  tenant.rank = rank;
  const SwitchId switch_id = tenant.switch_id;
  const bool shares_sockets = state_.workload.sockets.AreShared();
  if (shares_sockets) {
    tenant.peers[0].worker_index = ChooseWorker(tenant);
    AcceptForwards(tenant);
  }
  lock.unlock();
  if (!shares_sockets) CAPSULE_RETURN_IF_ERROR(OpenOwnSockets(tenant));
  const bool has_remote_servers = tenant.peers.size() < CountPeers(tenant.shape.service);
  if (has_remote_servers) CAPSULE_RETURN_IF_ERROR(WaitForServers(tenant.allocation, state_));
  // Shared endpoints depend on where the allocator has placed the allocation. Those of another
  // shard are set again, because only the answer to an update shows that the switch has them.
  const std::vector<std::string> endpoints =
      has_remote_servers ? tenant.allocation.GetInfo().spec.endpoints : ListEndpoints(tenant);
  if (!endpoints.empty()) {
    CAPSULE_RETURN_IF_ERROR(
        tenant.client->UpdateAllocation(tenant.allocation_id, {.endpoints = endpoints}).status());
  }
  CAPSULE_RETURN_IF_ERROR(OpenDriver(tenant, state_.tracked_key_count));
  lock.lock();
  tenants_by_rank_[rank] = &tenant;
  if (!shares_sockets) SpreadPeers(tenant);
  AddToWorkers(tenant);
  if (shares_sockets && tenant.switch_id != switch_id) FollowMove(tenant);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> Population::StartServers(Tenant& tenant,
                                                                  uint32_t tracked_key_count) {
  CreatePeers(tenant, tenant.shape.service,
              CountPeers(tenant.shape.service) - state_.workload.sockets.GetClientCount());
  CAPSULE_RETURN_IF_ERROR(OpenOwnSockets(tenant));
  CAPSULE_RETURN_IF_ERROR(OpenDriver(tenant, tracked_key_count));
  const std::lock_guard lock(mutex_);
  SpreadPeers(tenant);
  return ListEndpoints(tenant);
}

absl::Status Population::AddFloodingTenant(Worker& worker, const std::vector<TableSpec>& tables) {
  const FloodConfig& flood = state_.workload.flood;
  const AllocationSpec spec = {.name = "flood",
                               .tables = tables,
                               .allowed_racks = share_.allowed_racks,
                               .expected_packets_per_s = flood.rate_limit / flood.thread_count};
  CAPSULE_ASSIGN_OR_RETURN(Tenant* const tenant, CreateTenant(share_.tenant_prefix + "flood",
                                                              flood.rate_limit, spec, {}, 1));
  CAPSULE_RETURN_IF_ERROR(OpenDriver(*tenant, state_.tracked_key_count));
  worker.SetTenantSet(std::make_shared<TenantSet>(
      TenantSet{.entries = {{tenant->peers.data(), tenant->driver.get()}},
                .weights = {1.0},
                .sampler = WeightedSampler(std::array{1.0}),
                .fixed_rate = flood.rate / flood.thread_count}));
  return absl::OkStatus();
}

uint32_t Population::TakeVacantRank() {
  const std::lock_guard lock(mutex_);
  if (!vacant_ranks_.empty()) return vacant_ranks_.extract(vacant_ranks_.begin()).value();
  tenants_by_rank_.push_back(nullptr);
  return tenants_by_rank_.size() - 1;
}

Tenant* Population::ReserveTenant(double zipf_exponent, std::optional<uint32_t> rack,
                                  Random& random,
                                  const std::function<bool(const Tenant&)>& is_eligible) {
  constexpr int kAttemptCount = 4000;
  const std::lock_guard lock(mutex_);
  const std::pair<size_t, double> parameters = {tenants_by_rank_.size(), zipf_exponent};
  if (std::exchange(rank_sampler_parameters_, parameters) != parameters) {
    rank_sampler_ = ZipfSampler(parameters.first, parameters.second);
  }
  // The second half of the attempts accepts any rack, and the last quarter ignores the skew.
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    Tenant* tenant = tenants_by_rank_[attempt < kAttemptCount * 3 / 4
                                          ? rank_sampler_.DrawRank(random)
                                          : random.DrawBelow(tenants_by_rank_.size())];
    if (tenant == nullptr || tenant->is_reserved || !is_eligible(*tenant)) continue;
    if (rack && attempt < kAttemptCount / 2) {
      const auto entry = switch_indexes_.find(tenant->switch_id);
      if (entry == switch_indexes_.end() || share_.switches[entry->second].rack != *rack) continue;
    }
    tenant->is_reserved = true;
    for (Peer& peer : tenant->peers) peer.is_changing.Store(true);
    return tenant;
  }
  return nullptr;
}

void Population::EndReservation(Tenant& tenant) {
  tenant.is_reserved = false;
  for (Peer& peer : tenant.peers) peer.is_changing.Store(false);
}

void Population::RetireSamples(Tenant& tenant) {
  std::map<size_t, BystanderSamples> samples;
  // No worker reads the samples of a peer without pending requests.
  for (Peer& peer : tenant.peers) {
    for (size_t index = 0; index < peer.samples.size(); ++index) {
      if (peer.samples[index]) samples[index].Add(*peer.samples[index]);
    }
    peer.samples.clear();
  }
  bystanders_.AddTenant(
      fmt::format("{} of rank {}", kServiceNames[static_cast<size_t>(tenant.shape.service)],
                  state_.ToOverallRank(tenant.rank)),
      tenant.peers[0].rack.Load(), samples);
}

absl::Status Population::RemoveTenant(Tenant& tenant) {
  StopTenant(tenant);
  for (const Worker* worker : workers_) {
    for (const EndpointSocket& socket : worker->GetSockets().GetSharedEndpoints()) {
      socket.endpoint->Remove(tenant.allocation_id);
    }
  }
  notices_.RecordLeave(tenant.allocation_id, state_.GetNowNs());
  absl::Status status = tenant.client->DeleteAllocation(tenant.allocation_id);

  const std::lock_guard lock(mutex_);
  tenants_by_allocation_.erase(tenant.allocation_id);
  RecordMemoryEvent(-tenant.word_count);
  tenant.allocation = {};
  tenant.watched_allocations.clear();
  tenant.tables = std::vector<TableSpec>();
  RetireSamples(tenant);
  return status;
}

absl::StatusOr<AllocationChange> Population::MoveTenant(Tenant& tenant) {
  absl::StatusOr<AllocationChange> change = tenant.client->MoveAllocation(tenant.allocation_id);
  const std::lock_guard lock(mutex_);
  EndReservation(tenant);
  return change;
}

absl::StatusOr<AllocationChange> Population::ResizeTenant(Tenant& tenant, const TenantShape& shape,
                                                          const std::vector<TableSpec>& tables,
                                                          std::optional<int64_t>& acknowledged_ns) {
  std::vector<uint32_t> row_counts(tables.size());
  std::ranges::transform(tables, row_counts.begin(), &TableSpec::row_count);
  // After an unknown outcome any size may be a shrink.
  const bool is_shrink = shape.size < tenant.shape.size || tenant.tables.empty();
  if (is_shrink) {
    const std::lock_guard tenant_lock(tenant);
    tenant.driver->BeginShrink();
  }
  absl::StatusOr<AllocationChange> change =
      tenant.client->ResizeAllocation(tenant.allocation_id, row_counts);
  acknowledged_ns = state_.GetNowNs();
  if (is_shrink) {
    const std::function<void()> end_shrink = tenant.driver->PrepareEndOfShrink(change);
    const std::lock_guard tenant_lock(tenant);
    end_shrink();
  }
  const std::lock_guard lock(mutex_);
  if (change.ok()) {
    RecordMemoryEvent(CountWords(tables) - tenant.word_count);
    tenant.word_count = CountWords(tables);
    tenant.shape.size = shape.size;
    tenant.tables = tables;
  } else if (absl::IsResourceExhausted(change.status())) {
    RecordMemoryEvent(0, /*is_refusal=*/true);
  } else {
    tenant.tables.clear();
  }
  EndReservation(tenant);
  return change;
}

size_t Population::GetTenantCount() const {
  const std::lock_guard lock(mutex_);
  return tenants_by_allocation_.size();
}

bool Population::HasUnreservedTenants(size_t min_count) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(tenants_by_rank_, [&](const Tenant* tenant) {
    return tenant != nullptr && !tenant->is_reserved && --min_count == 0;
  });
}

double Population::GetUtilization() const {
  const std::lock_guard lock(mutex_);
  return state_.ToUtilization(word_count_);
}

void Population::RecordMemoryEvent(int64_t added_word_count, bool is_refusal) {
  word_count_ += added_word_count;
  memory_events_.push_back({Clock::now().time_since_epoch().count(), added_word_count, is_refusal});
}

std::vector<MemoryEvent> Population::GetMemoryEvents() const {
  const std::lock_guard lock(mutex_);
  return memory_events_;
}

std::map<AllocationId, std::vector<TableSpec>> Population::ListExpectedAllocations() const {
  const std::lock_guard lock(mutex_);
  std::map<AllocationId, std::vector<TableSpec>> allocations;
  for (const auto& [id, tenant] : tenants_by_allocation_) allocations[id] = tenant->tables;
  return allocations;
}

const BystanderComparison& Population::CollectBystanders() {
  const std::lock_guard lock(mutex_);
  for (Tenant& tenant : tenants_) RetireSamples(tenant);
  for (const Worker* worker : workers_)
    bystanders_.AddPools(worker->GetRequests().GetBystanderSamples());
  return bystanders_;
}

}  // namespace capsule::loadgen
