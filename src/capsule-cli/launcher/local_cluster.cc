#include "launcher/local_cluster.h"

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/temporary_directory.h"
#include "cli_limits/limits.h"
#include "fleet/profile.h"
#include "launcher/fault_target.h"
#include "launcher/local_fleet.h"
#include "launcher/partition_network.h"
#include "launcher/state_directory.h"
#include "store/etcd_transport.h"

namespace capsule {
namespace {

using Path = std::filesystem::path;

constexpr size_t kLogTailLineCount = 5;

Path GetSavedDiskPath(const NodeProcess& process) { return process.GetDataDirectory() += ".saved"; }

}  // namespace

class LocalCluster::Impl {
 public:
  explicit Impl(LocalClusterOptions options) : options_(std::move(options)) {
    if (options_.state_directory.empty()) {
      options_.state_directory = temporary_directory_.emplace().path();
    }
    options_.state_directory =
        std::filesystem::absolute(options_.state_directory).lexically_normal();
    fleet_path_ = options_.state_directory / kFleetFileName;
  }

  ~Impl() {
    placement_thread_ = {};
    client_.reset();
    for (auto& [node, process] : processes_) process.BeginPowerOff();
  }

 private:
  friend class LocalCluster;

  absl::Status Start() {
    CAPSULE_ASSIGN_OR_RETURN(state_lock_, LockStateDirectory(options_.state_directory));
    CAPSULE_RETURN_IF_ERROR(access(fleet_path_.c_str(), F_OK) == 0 ? ReopenFleet() : CreateFleet());
    if (options_.partitionable) {
      CAPSULE_ASSIGN_OR_RETURN(network_, PartitionNetwork::Create(fleet_));
    }
    const Path profile_path = options_.state_directory / kProfileFileName;
    CAPSULE_RETURN_IF_ERROR(InitializeFleet(fleet_, profile_path).status());
    if (options_.cores.switch_core_count > 0) {
      CAPSULE_ASSIGN_OR_RETURN(placement_,
                               CorePlacement::Create(options_.cores, ListFleetNodes(fleet_)));
      options_.switch_arguments.push_back(placement_->GetSwitchArgument());
    }
    for (const NodeId node : ListFleetNodes(fleet_)) CAPSULE_RETURN_IF_ERROR(AddProcess(node));
    CAPSULE_ASSIGN_OR_RETURN(client_options_, ClientOptions::FromProfile(profile_path));
    ClientOptions status_options = client_options_;
    status_options.timeout = kReadyStatusTimeout;
    CAPSULE_ASSIGN_OR_RETURN(client_, Client::Connect(status_options));
    return fleet_.external_etcd ? absl::OkStatus() : ConnectToEtcdMembers();
  }

  absl::Status ConnectToEtcdMembers() {
    CAPSULE_ASSIGN_OR_RETURN(const auto secrets, LoadAllocatorSecrets(fleet_.secrets_directory));
    std::vector<Address> endpoints(fleet_.allocators.size());
    std::ranges::transform(fleet_.allocators, endpoints.begin(),
                           &AllocatorConfig::etcd_client_address);
    CAPSULE_ASSIGN_OR_RETURN(etcd_, store::BlockingEtcdClient::Create(endpoints, secrets.etcd));
    return absl::OkStatus();
  }

  // Only a member that has caught up and votes answers a linearizable read. Takes mutex_.
  absl::Status CheckEtcdMembersServe() {
    etcdserverpb::RangeRequest request;
    request.set_key("absent");
    for (size_t index = 0; etcd_ && index < etcd_->endpoint_count(); ++index) {
      std::unique_lock lock(mutex_);
      const NodeId node{NodeRole::kAllocator, fleet_.allocators[index].id};
      if (HasFault(node)) continue;
      lock.unlock();
      const auto response =
          etcd_->CallAndWait(index, store::kRangeMethod, request, kEtcdReadTimeout);
      if (response.ok()) continue;
      return MakeError(absl::StatusCode::kUnavailable, "the etcd member of {} does not serve: {}",
                       node.ToString(), GetMessage(response.status()));
    }
    return absl::OkStatus();
  }

  absl::Status CreateFleet() {
    CAPSULE_ASSIGN_OR_RETURN(subnet_, ReserveRandomSubnet());
    const LocalFleetShape shape{options_.switch_count, options_.rack_count,
                                options_.allocator_count, options_.cell_count,
                                options_.partitionable};
    CAPSULE_ASSIGN_OR_RETURN(fleet_, MakeLocalFleet(shape, subnet_.first_ip));
    for (SwitchConfig& config : fleet_.switches) {
      if (options_.routes_data_addresses) config.data_address.ip = config.node_address.ip;
    }
    fleet_.secrets_directory = options_.state_directory / "secrets";
    for (const SwitchConfig& config : fleet_.switches) unseen_switches_.insert(config.id);
    return WriteFileAtomically(fleet_path_, FormatFleet(fleet_, fleet_path_));
  }

  absl::Status ReopenFleet() {
    CAPSULE_ASSIGN_OR_RETURN(fleet_, LoadFleet(fleet_path_));
    if (IsPartitionable(fleet_) != options_.partitionable) {
      return MakeInvalidArgument("the cluster in {} was created {} --partitionable",
                                 options_.state_directory.string(),
                                 options_.partitionable ? "without" : "with");
    }
    CAPSULE_ASSIGN_OR_RETURN(subnet_, ReserveSubnet(fleet_));
    return absl::OkStatus();
  }

  absl::Status AddProcess(NodeId node) {
    const bool is_allocator = node.role == NodeRole::kAllocator;
    NodeLaunchOptions options{
        fleet_path_, options_.state_directory, options_.binary_directory,
        is_allocator ? options_.allocator_arguments : options_.switch_arguments,
        is_allocator && network_ ? network_->GetAllocatorNamespace(node.id) : -1};
    if (!is_allocator) {
      CAPSULE_ASSIGN_OR_RETURN(options.exit_report, LoadExitReportOptions(fleet_, node.id));
    }
    return processes_.try_emplace(node, node, options).first->second.Start();
  }

  std::vector<NodeStatus> ListNodes() {
    std::vector<NodeStatus> statuses;
    for (const NodeId node : ListFleetNodes(fleet_)) {
      statuses.push_back(processes_.at(node).GetStatus());
      statuses.back().partitioned = IsPartitioned(node);
    }
    return statuses;
  }

  // Takes mutex_.
  void RunPlacement(const std::stop_token& token) {
    std::condition_variable_any stop_condition;
    for (std::unique_lock lock(mutex_); !token.stop_requested();) {
      placement_->Update(ListNodes());
      stop_condition.wait_for(lock, token, kLocalPlacementInterval, [] { return false; });
    }
  }

  bool IsPartitioned(NodeId node) const {
    return std::ranges::any_of(partitions_,
                               [&](const auto& group) { return group.contains(node); });
  }

  bool HasFault(NodeId node) {
    const auto found = processes_.find(node);
    return found != processes_.end() &&
           (!found->second.IsAlive() || found->second.is_paused() || IsPartitioned(node));
  }

  absl::Status CheckNodesExist(const std::vector<NodeId>& nodes) const {
    for (const NodeId node : nodes) {
      if (processes_.contains(node)) continue;
      return MakeError(absl::StatusCode::kNotFound, "the cluster has no {}", node.ToString());
    }
    return absl::OkStatus();
  }

  absl::Status CheckNoNodeHasCrashed() {
    for (auto& [node, process] : processes_) {
      const std::optional<int> exit_code = process.GetUnexpectedExitCode();
      if (!exit_code) continue;
      return MakeError(absl::StatusCode::kAborted, "{} exited with code {}; the end of {}:\n{}",
                       node.ToString(), *exit_code, process.GetLogPath().string(),
                       ReadLogTail(process.GetLogPath(), kLogTailLineCount));
    }
    return absl::OkStatus();
  }

  // Empty when the cluster is ready.
  std::string DescribeMissingPart(const FleetInfo& info, bool accept_halted_cells) {
    if (info.cells.size() < fleet_.cell_count) return "a cell is not reported";
    for (const CellInfo& cell : info.cells) {
      if (!cell.leader_id || HasFault({NodeRole::kAllocator, *cell.leader_id})) {
        return fmt::format("cell {} has no leader", cell.cell);
      }
      if (!cell.halt_reason.empty() && accept_halted_cells) continue;
      if (!cell.wait_reason.empty()) return fmt::format("cell {}: {}", cell.cell, cell.wait_reason);
      if (!cell.halt_reason.empty()) return fmt::format("cell {}: {}", cell.cell, cell.halt_reason);
      for (const SwitchInfo& entry : cell.switches) {
        const SwitchId id = entry.spec.id;
        unseen_switches_.erase(id);
        if (!fleet_.FindSwitch(id).ok() || HasFault({NodeRole::kSwitch, id})) continue;
        if (entry.state != SwitchHealth::kUp || killed_incarnations_.contains(entry.incarnation)) {
          return fmt::format("switch {} is not up", id);
        }
        incarnations_[id] = entry.incarnation;
      }
    }
    for (const auto& [id, description] : info.store_problems) {
      if (!HasFault({NodeRole::kAllocator, id}))
        return fmt::format("allocator {}: {}", id, description);
    }
    if (unseen_switches_.empty()) return "";
    return fmt::format("switch {} is not registered", *unseen_switches_.begin());
  }

  absl::Status WaitUntilReady(Duration timeout, bool accept_halted_cells) {
    for (const TimePoint deadline = Clock::now() + timeout;;
         std::this_thread::sleep_for(kReadyPollInterval)) {
      const absl::Status store_status = CheckEtcdMembersServe();
      const absl::StatusOr<FleetInfo> info =
          store_status.ok() ? client_->GetFleetStatus() : store_status;
      const std::lock_guard lock(mutex_);
      CAPSULE_RETURN_IF_ERROR(CheckNoNodeHasCrashed());
      const std::string missing_part =
          info.ok() ? DescribeMissingPart(*info, accept_halted_cells) : GetMessage(info.status());
      if (missing_part.empty()) return absl::OkStatus();
      if (Clock::now() < deadline) continue;
      return MakeError(absl::StatusCode::kDeadlineExceeded,
                       "the cluster is not ready after {} s ({}); see the files in {}",
                       std::chrono::duration<double>(timeout).count(), missing_part,
                       (options_.state_directory / "logs").string());
    }
  }

  void Kill(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) processes_.at(node).BeginKill();
    for (const NodeId node : nodes) {
      processes_.at(node).Kill();
      if (node.role == NodeRole::kSwitch && incarnations_.contains(node.id)) {
        killed_incarnations_.insert(incarnations_[node.id]);
      }
    }
  }

  absl::Status ReplaceDisks(const std::vector<NodeId>& nodes, bool restore) {
    for (const NodeId node : nodes) {
      if (!restore || access(GetSavedDiskPath(processes_.at(node)).c_str(), F_OK) == 0) continue;
      return MakeError(absl::StatusCode::kFailedPrecondition,
                       "{} has no saved disk; run `capsule fault save_disk` first",
                       node.ToString());
    }
    Kill(nodes);
    for (const NodeId node : nodes) {
      const NodeProcess& process = processes_.at(node);
      CAPSULE_RETURN_IF_ERROR(
          restore ? ReplaceDirectory(GetSavedDiskPath(process), process.GetDataDirectory())
                  : RemoveRecursively(process.GetDataDirectory()));
    }
    return absl::OkStatus();
  }

  // Takes `nodes` out of their partitions and, with `isolate`, makes them one of their own.
  absl::Status Repartition(const std::vector<NodeId>& nodes, bool isolate) {
    if (!network_) {
      if (!isolate) return absl::OkStatus();
      return absl::FailedPreconditionError(
          "a partition needs a cluster that was created with --partitionable");
    }
    std::vector<std::set<NodeId>> partitions = partitions_;
    for (std::set<NodeId>& group : partitions) {
      for (const NodeId node : nodes) group.erase(node);
    }
    if (isolate) partitions.emplace_back(nodes.begin(), nodes.end());
    std::erase_if(partitions, [](const auto& group) { return group.empty(); });
    if (partitions == partitions_) return absl::OkStatus();
    std::vector<std::vector<uint32_t>> groups;
    for (const std::set<NodeId>& group : partitions) {
      std::vector<uint32_t>& ips = groups.emplace_back();
      for (const NodeId node : group) ips.push_back(GetNodeAddress(fleet_, node).ip);
    }
    CAPSULE_RETURN_IF_ERROR(network_->SetPartitions(groups));
    partitions_ = std::move(partitions);
    return absl::OkStatus();
  }

  // These do not change after Start(). The order of all members is the order of acquisition.
  LocalClusterOptions options_;
  std::optional<TemporaryDirectory> temporary_directory_;
  Path fleet_path_;
  FileDescriptor state_lock_;
  SubnetReservation subnet_;
  std::unique_ptr<PartitionNetwork> network_;
  ClientOptions client_options_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<store::BlockingEtcdClient> etcd_;
  // Null when the kernel places the threads.
  std::unique_ptr<CorePlacement> placement_;
  std::jthread placement_thread_;

  // Guards the members below. Never held during a call to client_ or etcd_.
  std::mutex mutex_;
  Fleet fleet_;
  std::map<NodeId, NodeProcess> processes_;
  std::vector<std::set<NodeId>> partitions_;
  // Switches that must still appear in a status. One that the operator removed does not count.
  std::set<SwitchId> unseen_switches_;
  // A leader reports a killed switch as up until it notices. These tell such a report apart.
  std::map<SwitchId, uint64_t> incarnations_;
  std::set<uint64_t> killed_incarnations_;
};

absl::StatusOr<FaultKind> ParseFaultKind(std::string_view name) {
  if (name == "kill") return FaultKind::kKill;
  if (name == "power_off") return FaultKind::kPowerOff;
  if (name == "pause") return FaultKind::kPause;
  if (name == "partition") return FaultKind::kPartition;
  if (name == "wipe_disk") return FaultKind::kWipeDisk;
  if (name == "restore_disk") return FaultKind::kRestoreDisk;
  return MakeInvalidArgument(
      "unknown fault kind '{}'; use kill, power_off, pause, partition, wipe_disk or restore_disk",
      name);
}

absl::StatusOr<std::unique_ptr<LocalCluster>> LocalCluster::Start(
    const LocalClusterOptions& options) {
  std::unique_ptr<LocalCluster> cluster(new LocalCluster(std::make_unique<Impl>(options)));
  CAPSULE_RETURN_IF_ERROR(cluster->impl_->Start());
  CAPSULE_RETURN_IF_ERROR(
      cluster->impl_->WaitUntilReady(options.ready_timeout, /*accept_halted_cells=*/true));
  if (!cluster->impl_->placement_) return cluster;
  cluster->impl_->placement_thread_ = std::jthread(
      [&impl = *cluster->impl_](const std::stop_token& token) { impl.RunPlacement(token); });
  return cluster;
}

LocalCluster::LocalCluster(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

LocalCluster::~LocalCluster() = default;

const Path& LocalCluster::state_directory() const { return impl_->options_.state_directory; }

ClientOptions LocalCluster::GetClientOptions() const { return impl_->client_options_; }

Fleet LocalCluster::GetFleet() const {
  const std::lock_guard lock(impl_->mutex_);
  return impl_->fleet_;
}

std::vector<NodeStatus> LocalCluster::ListNodes() const {
  const std::lock_guard lock(impl_->mutex_);
  return impl_->ListNodes();
}

Path LocalCluster::GetLogPath(NodeId node) const {
  return NodeProcess(node, {impl_->fleet_path_, state_directory()}).GetLogPath();
}

absl::Status LocalCluster::WaitUntilReady(Duration timeout) const {
  return impl_->WaitUntilReady(timeout, /*accept_halted_cells=*/false);
}

absl::StatusOr<std::vector<NodeId>> LocalCluster::ResolveTarget(std::string_view target,
                                                                uint64_t random_value) const {
  TargetContext context{
      GetFleet(), {}, [this] { return impl_->client_->GetFleetStatus(); }, random_value};
  for (const NodeId node : ListFleetNodes(context.fleet)) {
    const std::lock_guard lock(impl_->mutex_);
    if (impl_->HasFault(node)) context.faulty_nodes.insert(node);
  }
  return ResolveFaultTarget(target, context);
}

absl::Status LocalCluster::InjectFault(FaultKind kind, const std::vector<NodeId>& nodes) {
  const std::lock_guard lock(impl_->mutex_);
  CAPSULE_RETURN_IF_ERROR(impl_->CheckNodesExist(nodes));
  switch (kind) {
    case FaultKind::kPowerOff:
      for (const NodeId node : nodes) impl_->processes_.at(node).BeginPowerOff();
      [[fallthrough]];
    case FaultKind::kKill:
      impl_->Kill(nodes);
      break;
    case FaultKind::kPause:
      for (const NodeId node : nodes) impl_->processes_.at(node).BeginPause();
      for (const NodeId node : nodes) impl_->processes_.at(node).Pause();
      break;
    case FaultKind::kPartition:
      return impl_->Repartition(nodes, /*isolate=*/true);
    case FaultKind::kWipeDisk:
    case FaultKind::kRestoreDisk:
      return impl_->ReplaceDisks(nodes, /*restore=*/kind == FaultKind::kRestoreDisk);
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::RecoverFromFault(FaultKind kind, const std::vector<NodeId>& nodes) {
  const std::lock_guard lock(impl_->mutex_);
  CAPSULE_RETURN_IF_ERROR(impl_->CheckNodesExist(nodes));
  if (kind == FaultKind::kPartition) return impl_->Repartition(nodes, /*isolate=*/false);
  for (const NodeId node : nodes) {
    NodeProcess& process = impl_->processes_.at(node);
    if (kind == FaultKind::kPause) {
      process.Resume();
    } else {
      CAPSULE_RETURN_IF_ERROR(process.Start());
    }
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::SaveDisk(NodeId node) {
  const std::lock_guard lock(impl_->mutex_);
  CAPSULE_RETURN_IF_ERROR(impl_->CheckNodesExist({node}));
  if (node.role != NodeRole::kAllocator)
    return MakeInvalidArgument("{} has no disk", node.ToString());
  NodeProcess& process = impl_->processes_.at(node);
  const bool was_paused = process.is_paused();
  process.Pause();
  absl::Status status = ReplaceDirectory(process.GetDataDirectory(), GetSavedDiskPath(process));
  if (!was_paused) process.Resume();
  return status;
}

absl::StatusOr<SwitchConfig> LocalCluster::AddSwitch(uint32_t rack) {
  std::unique_lock lock(impl_->mutex_);
  Fleet fleet = impl_->fleet_;
  CAPSULE_ASSIGN_OR_RETURN(const SwitchConfig config, MakeNextSwitch(fleet, rack));
  fleet.switches.push_back(config);
  const std::string text = FormatFleet(fleet, impl_->fleet_path_);
  CAPSULE_ASSIGN_OR_RETURN(fleet, ParseFleet(text, impl_->fleet_path_));
  CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(impl_->fleet_path_, text));
  impl_->fleet_ = std::move(fleet);
  CAPSULE_RETURN_IF_ERROR(impl_->AddProcess({NodeRole::kSwitch, config.id}));
  lock.unlock();
  const SwitchRegistration registration{config.id, config.cell, config.rack,
                                        config.data_address.ToString(),
                                        config.node_address.ToString()};
  CAPSULE_RETURN_IF_ERROR(impl_->client_->ChangeSwitch(SwitchAction::kAdd, registration).status());
  return config;
}

}  // namespace capsule
