// The tenants of a run: creates, changes and deletes their allocations, and assigns their peers
// to the workers. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "capsule/client.h"
#include "loadgen/host_network.h"
#include "loadgen/memory_history.h"
#include "loadgen/notice_checker.h"
#include "loadgen/run_state.h"
#include "loadgen/tenant.h"
#include "loadgen/tenant_clients.h"
#include "loadgen/worker.h"

namespace capsule::loadgen {

// The part of a fleet that this process drives.
struct FleetShare {
  // In rack order.
  std::vector<SwitchRegistration> switches;
  // Empty: any rack.
  std::vector<uint32_t> allowed_racks;
  // Not empty.
  std::vector<TenantHost> hosts;
  // Of each tenant. Empty: the fleet's default.
  std::vector<std::string> allowed_networks;
  // Unique among the processes that drive the fleet.
  std::string tenant_prefix;
  // Of the shard whose servers this process runs. Empty: every shard runs its own.
  std::string hosted_tenant_prefix;

  // Worker N runs on GetHost(N).
  const TenantHost& GetHost(size_t index) const { return hosts[index % hosts.size()]; }
  bool HasRemoteBackends() const { return !hosted_tenant_prefix.empty(); }
};

class Population {
 public:
  // The arguments must outlive the population, and it must outlive the callbacks of `client`,
  // the operator's. Tenants with their own credentials connect with the rest of `client_options`.
  Population(RunState& state, const FleetShare& share, std::span<Worker* const> workers,
             Client& client, ClientOptions client_options, NoticeChecker& notices);

  // For the client's callbacks.
  void HandleAllocation(const AllocationInfo& info);
  void HandleNotice(const Notice& notice);
  // Until `end_ns`, the present tenants of `switch_ids` do not count as healthy.
  void RecordSwitchFault(std::span<const SwitchId> switch_ids, int64_t end_ns);

  // Creates the tenant of traffic rank `rank`, which must be vacant.
  absl::Status AddTenant(uint32_t rank, const TenantShape& shape,
                         const std::vector<TableSpec>& tables, std::optional<uint32_t> rack);
  // Prepares another AddTenant after one has failed: deletes the allocation that it may have left.
  // The library has repeated its request ID until the timeout, which outlasts the stored result.
  absl::Status ReclaimRank(uint32_t rank);
  // Gives the flooding tenant an allocation that `worker` alone sends to, and that takes no part in
  // churn.
  absl::Status AddFloodingTenant(Worker& worker, const std::vector<TableSpec>& tables);
  // Gives the workers the servers of a tenant without clients, until DetachPeers. Returns the
  // addresses of its endpoints.
  absl::StatusOr<std::vector<std::string>> StartServers(Tenant& tenant, uint32_t tracked_key_count);
  void DetachPeers(Tenant& tenant);
  // Until this call, changes do not reach the workers.
  void SelectPhase(size_t phase_index);

  // The traffic weight on each switch of the share.
  std::vector<double> GetSwitchLoads() const;
  // Evens out the load of the workers, by one exchange of switches. Returns whether it made one.
  // The tenants follow one in each `tenant_interval`, because each needs an endpoint update, and a
  // burst of those would delay the workload's own changes.
  bool RebalanceWorkers(std::span<const double> switch_loads, double tolerance,
                        Duration tenant_interval);
  // For tenants with sockets of their own: moves servers with up to `load_fraction` of a mean
  // worker's load from the first worker of each pair to the second.
  void TransferServers(std::span<const std::pair<uint32_t, uint32_t>> worker_pairs,
                       double load_fraction);
  std::span<Worker* const> GetWorkers() const { return workers_; }
  bool HasPendingEndpointUpdates() const { return pending_update_count_ > 0; }

  // The lowest rank that has no tenant and that no other caller has taken.
  uint32_t TakeVacantRank();
  // Picks a tenant that `is_eligible` and that no other caller has reserved, preferably in `rack`.
  Tenant* ReserveTenant(double zipf_exponent, std::optional<uint32_t> rack, Random& random,
                        const std::function<bool(const Tenant&)>& is_eligible);
  // Each of these requires a reservation and ends it.
  absl::Status RemoveTenant(Tenant& tenant);
  absl::StatusOr<AllocationChange> MoveTenant(Tenant& tenant);
  // Sets `acknowledged_ns` before it updates the tenant's model.
  absl::StatusOr<AllocationChange> ResizeTenant(Tenant& tenant, const TenantShape& shape,
                                                const std::vector<TableSpec>& tables,
                                                std::optional<int64_t>& acknowledged_ns);

  size_t GetTenantCount() const;
  bool HasUnreservedTenants(size_t min_count) const;
  // Requested words over the words of the switches.
  double GetUtilization() const;
  std::vector<MemoryEvent> GetMemoryEvents() const;
  // The tables of each allocation that must exist. They are empty when they are not known.
  std::map<AllocationId, std::vector<TableSpec>> ListExpectedAllocations() const;
  // Deletes every allocation and tenant from the fleet. Stops at the first error.
  absl::Status DeleteTenants();
  // Requires that the workers have stopped.
  const BystanderComparison& CollectBystanders();

 private:
  struct WorkerTenants {
    uint64_t version = 0;
    // Null until the first PublishTenantSet.
    std::shared_ptr<const TenantSet> tenant_set;
    std::vector<TenantSet::Entry> entries;
    // One for each entry.
    std::vector<double> weights;
    // One for each entry: into share_.switches, or its size for another switch.
    std::vector<uint32_t> switch_indexes;
    double weight = 0;
    // Of the peers with sockets of their own, the servers included.
    double load = 0;
  };

  double GetWeight(const Tenant& tenant) const;
  double GetExpectedRate(uint32_t rank, size_t phase_index) const;
  // Returns null if tenants share the operator's client.
  absl::StatusOr<TenantClients*> RegisterTenantName(const std::string& name,
                                                    uint32_t max_packets_per_s);
  absl::StatusOr<Tenant*> CreateTenant(const std::string& name, uint32_t max_packets_per_s,
                                       const AllocationSpec& spec, const TenantShape& shape,
                                       size_t peer_count);
  void AllocateSamples(Tenant& tenant, uint32_t rank) const;
  size_t CountPeers(ServiceKind service) const;
  std::span<Peer> GetClients(Tenant& tenant) const;
  // A tenant's servers are on the host after that of its clients.
  uint32_t GetHostIndex(const Tenant& tenant, size_t peer_index) const;
  absl::Status OpenOwnSockets(Tenant& tenant) const;
  // Releases `lock` of mutex_, and waits until every worker has its latest tenant set.
  void WaitForWorkers(std::unique_lock<std::mutex> lock);
  absl::Status OpenDriver(Tenant& tenant, uint32_t tracked_key_count);
  std::vector<std::string> ListEndpoints(const Tenant& tenant) const;
  // Takes the tenant off its tenant set, and waits until no worker uses it.
  void StopTenant(Tenant& tenant);
  absl::Status StartTenant(Tenant& tenant, uint32_t rank);

  // These require mutex_.
  // The least loaded worker of the tenant's switch. Sets the tenant's lane.
  uint32_t ChooseWorker(Tenant& tenant);
  // Attaches peers with sockets of their own to different workers, the least loaded first.
  void SpreadPeers(Tenant& tenant);
  void RecordMemoryEvent(int64_t added_word_count, bool is_refusal = false);
  void UpdateLoads(Tenant& tenant);
  void AcceptForwards(Tenant& tenant);
  void FollowMove(Tenant& tenant);
  // Tells the NoticeChecker of a move that only the switches have reported.
  void RecordRedirect(const Tenant& tenant);
  void EndReservation(Tenant& tenant);
  void AddToWorkers(Tenant& tenant);
  void RemoveFromWorkers(Tenant& tenant);
  void PublishTenantSet(uint32_t worker_index);
  // Makes the worker take its attached and detached peers and record its samples. Unlike
  // PublishTenantSet, it takes constant time.
  void RepeatTenantSet(uint32_t worker_index);
  void RetireSamples(Tenant& tenant);

  RunState& state_;
  const FleetShare& share_;
  std::vector<Worker*> workers_;
  Client& client_;
  const ClientOptions client_options_;
  NoticeChecker& notices_;
  // Into share_.switches.
  absl::flat_hash_map<SwitchId, uint32_t> switch_indexes_;
  // By phase, of the first tenants.
  std::vector<double> initial_weights_;
  std::atomic<uint32_t> pending_update_count_ = 0;

  // Held while a peer is between two workers. Taken before mutex_.
  std::mutex transfer_mutex_;
  mutable std::mutex mutex_;
  std::optional<size_t> phase_index_;
  std::deque<Tenant> tenants_;
  absl::flat_hash_map<AllocationId, Tenant*> tenants_by_allocation_;
  // Null for a rank without a sending tenant.
  std::vector<Tenant*> tenants_by_rank_;
  SwitchAssignment assignment_;
  ZipfSampler rank_sampler_{1, 0};
  std::pair<size_t, double> rank_sampler_parameters_;
  std::set<uint32_t> vacant_ranks_;
  std::vector<WorkerTenants> worker_tenants_;
  uint64_t word_count_ = 0;
  std::vector<MemoryEvent> memory_events_;
  BystanderComparison bystanders_;
  // Of every registered tenant. Last, so that the clients' callbacks end first.
  std::map<std::string, std::unique_ptr<TenantClients>> clients_by_name_;
};

}  // namespace capsule::loadgen
