#include "loadgen/environment.h"

#include <sys/socket.h>

#include <fstream>
#include <random>
#include <set>

#include "base/file.h"
#include "base/process.h"
#include "base/status.h"

namespace capsule::loadgen {
namespace {

// The source address of the route to `destination`. Sends nothing.
absl::StatusOr<uint32_t> FindLocalIp(const std::string& destination) {
  CAPSULE_ASSIGN_OR_RETURN(const Address address, Address::Parse(destination));
  const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in name = address.ToSockaddr();
  socklen_t size = sizeof(name);
  if (connect(probe.get(), reinterpret_cast<sockaddr*>(&name), size) != 0 ||
      getsockname(probe.get(), reinterpret_cast<sockaddr*>(&name), &size) != 0) {
    return MakeErrnoError("no route to the switch at {}", destination);
  }
  return Address::FromSockaddr(name).ip;
}

absl::StatusOr<std::unique_ptr<LocalCluster>> StartCluster(const Workload& workload,
                                                           const EnvironmentOptions& options,
                                                           const CoreOptions& cores) {
  LocalClusterOptions cluster;
  cluster.cores = cores;
  cluster.state_directory = options.state_directory;
  if (std::filesystem::exists(options.state_directory / "fleet.toml") &&
      !options.state_directory.empty()) {
    return MakeInvalidArgument("{} already holds a fleet: name a new directory",
                               options.state_directory.string());
  }
  cluster.switch_count = workload.fleet.switch_count;
  cluster.rack_count = workload.fleet.rack_count;
  cluster.allocator_count = workload.fleet.allocator_count;
  cluster.cell_count = workload.fleet.cell_count;
  cluster.switch_arguments = workload.fleet.switch_arguments;
  cluster.routes_data_addresses = workload.generator.host_count > 0;
  cluster.partitionable = cluster.routes_data_addresses ||
                          std::ranges::count(workload.faults, "partition", &FaultConfig::kind) > 0;
  cluster.ready_timeout += std::chrono::milliseconds(200) * cluster.switch_count;
  if (cluster.partitionable) CAPSULE_RETURN_IF_ERROR(EnterPrivateNetwork());
  return LocalCluster::Start(cluster);
}

absl::Status FindShare(const EnvironmentOptions& options, Environment& environment) {
  CAPSULE_ASSIGN_OR_RETURN(auto client, Client::Connect(environment.client_options));
  CAPSULE_ASSIGN_OR_RETURN(const FleetInfo fleet, client->GetFleetStatus());
  // With uses_all_racks, each switch counts as a rack.
  std::map<uint32_t, std::vector<SwitchRegistration>> racks;
  size_t switch_count = 0;
  for (const CellInfo& cell : fleet.cells) {
    for (const SwitchInfo& info : cell.switches) {
      racks[options.uses_all_racks ? info.spec.id : info.spec.rack].push_back(info.spec);
    }
    switch_count += cell.switches.size();
  }
  if (racks.size() < options.shard_count) {
    return MakeInvalidArgument("{} shards need as many racks, but the fleet has {}",
                               options.shard_count, racks.size());
  }
  FleetShare& share = environment.share;
  uint32_t position = 0;
  for (const auto& [rack, switches] : racks) {
    if (position++ % options.shard_count != options.shard_index) continue;
    share.switches.insert(share.switches.end(), switches.begin(), switches.end());
    if (options.shard_count > 1 && !options.uses_all_racks) share.allowed_racks.push_back(rack);
  }
  environment.share_fraction = static_cast<double>(share.switches.size()) / switch_count;
  share.tenant_prefix = fmt::format("bench-{:08x}-", std::random_device()());
  if (const std::optional<uint32_t> run_id = options.remote_backend_run_id) {
    const auto make_prefix = [&](uint32_t index) {
      return fmt::format("bench-{:08x}-{}-", *run_id, index % options.shard_count);
    };
    share.tenant_prefix = make_prefix(options.shard_index);
    share.hosted_tenant_prefix = make_prefix(options.shard_index + options.shard_count - 1);
  }
  CAPSULE_ASSIGN_OR_RETURN(const uint32_t ip, FindLocalIp(share.switches.front().data_address));
  share.hosts = {{ip, ip}};
  if (!share.HasRemoteBackends()) share.allowed_networks = {Address{ip}.FormatIp()};
  if (options.running_fleet && !options.process_index)
    environment.fleet_usage = std::make_unique<FleetUsage>(std::move(client), share.switches);
  return absl::OkStatus();
}

void PlanCores(const Workload& workload, uint32_t switch_count, bool has_local_cluster,
               Environment& environment) {
  ThreadPlan& plan = environment.threads;
  plan = PlanThreads(workload, switch_count, ListAvailableCores().size(), has_local_cluster);
  plan.cluster.reservation =
      ReserveCores(plan.cluster.switch_core_count + plan.cluster.control_core_count.value_or(0));
  if (plan.cluster.reservation)
    environment.reservation = ReserveCores(plan.GetGeneratorCoreCount());
  if (environment.reservation) return;
  plan = {.worker_count = plan.worker_count};
  environment.core_warning =
      "the kernel places all threads: too few cores are available and not reserved by another "
      "cluster";
}

absl::Status StartHosts(const GeneratorConfig& config, Environment& environment) {
  const ThreadPlan& plan = environment.threads;
  std::span<const int> cores;
  if (plan.agent_core_count > 0) {
    cores = std::span(environment.reservation->cores)
                .subspan(plan.client_core_count + plan.worker_core_count, plan.agent_core_count);
  }
  CAPSULE_ASSIGN_OR_RETURN(
      environment.host_network,
      HostNetwork::Create(config.host_count, config.has_containers, cores, GetProgramDirectory(),
                          environment.cluster->state_directory() / "logs"));
  environment.share.hosts = environment.host_network->GetHosts();
  environment.share.allowed_networks = HostNetwork::ListAllowedNetworks();
  return absl::OkStatus();
}

}  // namespace

double ReadStolenCpuSeconds() {
  // The first line is "cpu" and the times user, nice, system, idle, iowait, irq, softirq and steal.
  constexpr int kFieldsBeforeSteal = 8;
  std::ifstream file("/proc/stat");
  std::string field;
  for (int index = 0; index < kFieldsBeforeSteal; ++index) file >> field;
  double tick_count = 0;
  file >> tick_count;
  return tick_count / sysconf(_SC_CLK_TCK);
}

double GetStealRatio(double earlier_stolen_s, double duration_s) {
  return (ReadStolenCpuSeconds() - earlier_stolen_s) / (duration_s * sysconf(_SC_NPROCESSORS_ONLN));
}

absl::StatusOr<Environment> Environment::Prepare(const Workload& workload,
                                                 const EnvironmentOptions& options) {
  if (options.remote_backend_run_id &&
      (workload.sockets.AreShared() || workload.generator.process_count > 0)) {
    return MakeInvalidArgument(
        "--remote-backends needs traffic.clients_per_tenant, and no generator.processes");
  }
  const bool has_hosts = workload.generator.host_count > 0;
  if (has_hosts && (options.running_fleet || geteuid() != 0)) {
    return MakeInvalidArgument("generator.hosts needs root, and cannot be combined with --profile");
  }
  ReserveFileDescriptors();
  Environment environment;
  if (!options.running_fleet) {
    PlanCores(workload, workload.fleet.switch_count, true, environment);
    CAPSULE_ASSIGN_OR_RETURN(environment.cluster,
                             StartCluster(workload, options, environment.threads.cluster));
    environment.client_options = environment.cluster->GetClientOptions();
  } else if (workload.faults.empty()) {
    environment.client_options = *options.running_fleet;
  } else {
    return MakeInvalidArgument(
        "faults cannot be injected into a running fleet: remove [[faults]], inject them yourself "
        "and pass --external-faults");
  }
  CAPSULE_RETURN_IF_ERROR(FindShare(options, environment));
  if (has_hosts) CAPSULE_RETURN_IF_ERROR(StartHosts(workload.generator, environment));
  if (!environment.cluster && !options.process_index)
    PlanCores(workload, environment.share.switches.size(), false, environment);
  return environment;
}

ResourceSample Environment::SampleResources(std::span<const pid_t> tenant_pids) const {
  ResourceSample sample = {{"generator", ReadResourceUsage(getpid())}};
  const auto add = [&sample](const char* kind, ResourceUsage usage) {
    sample[kind].cpu_seconds += usage.cpu_seconds;
    sample[kind].resident_bytes += usage.resident_bytes;
  };
  for (const pid_t pid : tenant_pids) add("generator", ReadResourceUsage(pid));
  if (fleet_usage) sample.merge(fleet_usage->TakeSample());
  if (host_network) {
    for (const auto& agent : host_network->GetAgents())
      add("agent", ReadResourceUsage(agent->pid()));
  }
  if (!cluster) return sample;
  for (const NodeStatus& status : cluster->ListNodes()) {
    add(status.node.role == NodeRole::kSwitch ? "switch" : "allocator",
        {status.cpu_seconds, status.resident_bytes});
    add("etcd", ReadResourceUsage(status.etcd_pid));
  }
  return sample;
}

}  // namespace capsule::loadgen
