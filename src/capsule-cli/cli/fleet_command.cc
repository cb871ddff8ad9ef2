// capsule fleet: commands that work on a fleet file.
#include <fmt/format.h>
#include <ifaddrs.h>

#include <future>
#include <map>
#include <set>

#include "cli/commands.h"
#include "cli/launcher.h"
#include "cli/launcher_socket.h"
#include "cli_limits/limits.h"
#include "fleet/profile.h"
#include "launcher/state_directory.h"

namespace capsule::cli {
namespace {

using Path = std::filesystem::path;

void AddInitCommand(CLI::App& group, Context& context) {
  auto fleet_path = std::make_shared<std::string>();
  CLI::App* command = group.add_subcommand(
      "init", "Check a fleet file, create its secrets, and write profile.toml beside it");
  command->add_option("file", *fleet_path, "Fleet file")->required();
  context.SetAction(*command, [&context, fleet_path]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(*fleet_path));
    const Path profile = std::filesystem::absolute(*fleet_path).parent_path() / kProfileFileName;
    CAPSULE_RETURN_IF_ERROR(InitializeFleet(fleet, profile).status());
    context.PrintResult(
        {{"switch_count", fleet.switches.size()},
         {"allocator_count", fleet.allocators.size()},
         {"secrets_directory", fleet.secrets_directory},
         {"profile", profile}},
        fmt::format("Initialized a fleet of {0} switches and {1} allocators\n"
                    "Copy to each switch host:    the fleet file and {2}/switch\n"
                    "Copy to each allocator host: the fleet file and {2}/allocator\n"
                    "Operator profile:            {3}\n",
                    fleet.switches.size(), fleet.allocators.size(),
                    fleet.secrets_directory.string(), profile.string()));
    return absl::OkStatus();
  });
}

absl::StatusOr<std::set<std::string>> ListInterfaceIps() {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return MakeErrnoError("cannot list this host's addresses");
  std::set<std::string> ips;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    ips.insert(Address::FromSockaddr(*reinterpret_cast<sockaddr_in*>(entry->ifa_addr)).FormatIp());
  }
  freeifaddrs(interfaces);
  return ips;
}

struct RunArguments {
  std::string fleet_path;
  std::vector<std::string> hosts;
  std::string state_directory = ".capsule-nodes";
  std::vector<std::string> switch_arguments;
  std::vector<std::string> allocator_arguments;
  CoreOptions cores;
  bool runs_agent = false;
};

absl::StatusOr<std::vector<NodeId>> SelectHostNodes(const Fleet& fleet,
                                                    const RunArguments& arguments) {
  std::set<std::string> ips(arguments.hosts.begin(), arguments.hosts.end());
  if (ips.empty()) {
    CAPSULE_ASSIGN_OR_RETURN(ips, ListInterfaceIps());
  }
  std::vector<NodeId> nodes = ListFleetNodes(fleet);
  std::erase_if(nodes,
                [&](NodeId node) { return !ips.contains(GetNodeAddress(fleet, node).FormatIp()); });
  if (!nodes.empty() || arguments.runs_agent) return nodes;
  return MakeError(absl::StatusCode::kNotFound, "{} has no node on {}; choose one with --host",
                   arguments.fleet_path, fmt::join(ips, ", "));
}

// Returns when `stop_signal` is readable. `placement` may be null.
void SuperviseNodes(Context& context, std::map<NodeId, NodeProcess>& processes,
                    CorePlacement* placement, const FileDescriptor& stop_signal) {
  std::map<NodeId, TimePoint> restart_times;
  TimePoint placement_time = Clock::now() + kHostPlacementInterval;
  while (!WaitUntilReadable(stop_signal, kExitCheckInterval)) {
    const TimePoint now = Clock::now();
    for (auto& [node, process] : processes) {
      if (process.IsAlive() || now < restart_times[node]) continue;
      restart_times[node] = now + kMinRestartInterval;
      // The new process may be slow to start, or fail to.
      process.WaitForExitReport(now + kExitCheckInterval);
      if (const std::optional<int> exit_code = process.GetUnexpectedExitCode()) {
        context.PrintProgress(fmt::format("{} exited with code {} and restarts; see {}",
                                          node.ToString(), *exit_code,
                                          process.GetLogPath().string()));
      }
      const absl::Status status = process.Start();
      if (!status.ok()) context.PrintProgress("warning: " + GetMessage(status));
    }
    if (placement == nullptr || now < placement_time) continue;
    placement_time = now + kHostPlacementInterval;
    std::vector<NodeStatus> statuses;
    statuses.reserve(processes.size());
    for (auto& [node, process] : processes) statuses.push_back(process.GetStatus());
    placement->Update(statuses);
  }
}

// Restarts the host agent after a crash. Returns when `stop_signal` is readable or the agent
// refuses to start.
absl::Status SuperviseAgent(const FileDescriptor& stop_signal) {
  std::unique_ptr<ChildProcess> agent;
  do {
    if (agent != nullptr) {
      const std::optional<int> exit_code = agent->WaitForExit(Duration::zero());
      if (!exit_code) continue;
      if (exit_code == EXIT_FAILURE)
        return absl::FailedPreconditionError("capsule-agent cannot start");
    }
    CAPSULE_ASSIGN_OR_RETURN(
        agent, ChildProcess::Start({{GetProgramDirectory() / "capsule-agent"}, {}, {}}));
  } while (!WaitUntilReadable(stop_signal, kMinRestartInterval));
  return absl::OkStatus();
}

// The switches stop first, because this host's allocators may have to record their exits.
void StopNodes(std::map<NodeId, NodeProcess>& processes) {
  for (auto& [node, process] : processes) {
    if (node.role == NodeRole::kSwitch) process.Terminate();
  }
  const TimePoint deadline = Clock::now() + kExitReportTimeout;
  for (const auto& [node, process] : processes) process.WaitForExitReport(deadline);
  for (auto& [node, process] : processes) process.Terminate();
}

absl::Status RunHostNodes(Context& context, RunArguments arguments) {
  context.EnableOutputQueues();
  CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(arguments.fleet_path));
  CAPSULE_ASSIGN_OR_RETURN(const std::vector<NodeId> nodes, SelectHostNodes(fleet, arguments));
  const Path directory = std::filesystem::absolute(arguments.state_directory);
  CAPSULE_ASSIGN_OR_RETURN(const FileDescriptor lock, LockStateDirectory(directory));
  const FileDescriptor& stop_signal = CatchStopSignals();
  std::unique_ptr<CorePlacement> placement;
  if (arguments.cores.switch_core_count > 0) {
    CAPSULE_ASSIGN_OR_RETURN(placement, CorePlacement::Create(arguments.cores, nodes));
    arguments.switch_arguments.push_back(placement->GetSwitchArgument());
  }
  std::map<NodeId, NodeProcess> processes;
  Json names = Json::array();
  for (const NodeId node : nodes) {
    CAPSULE_RETURN_IF_ERROR(LoadNodeSecrets(fleet.secrets_directory, node.role).status());
    const bool is_switch = node.role == NodeRole::kSwitch;
    NodeLaunchOptions options{
        arguments.fleet_path, directory, GetProgramDirectory(),
        is_switch ? arguments.switch_arguments : arguments.allocator_arguments};
    if (is_switch) {
      CAPSULE_ASSIGN_OR_RETURN(options.exit_report, LoadExitReportOptions(fleet, node.id));
    }
    NodeProcess& process = processes.try_emplace(node, node, options).first->second;
    CAPSULE_RETURN_IF_ERROR(process.Start());
    names.push_back({{"name", node.ToString()}, {"pid", process.GetStatus().pid}});
  }
  context.PrintResult({{"nodes", names}, {"state_directory", directory}},
                      fmt::format("Started {} node(s) with logs in {}", nodes.size(),
                                  (directory / "logs").string()));
  // The nodes outlast an agent that cannot start.
  std::future<absl::Status> agent_status = std::async(std::launch::async, [&] {
    return arguments.runs_agent ? SuperviseAgent(stop_signal) : absl::OkStatus();
  });
  if (!nodes.empty()) SuperviseNodes(context, processes, placement.get(), stop_signal);
  StopNodes(processes);
  return agent_status.get();
}

void AddFleetRunCommand(CLI::App& group, Context& context) {
  auto arguments = std::make_shared<RunArguments>();
  CLI::App* command = group.add_subcommand(
      "run", "Run this host's nodes of a fleet file until interrupted, restarting any that exits");
  command->add_option("file", arguments->fleet_path, "Fleet file")->required();
  command
      ->add_option("--host", arguments->hosts,
                   "Run the nodes with this IP; may be repeated (default: own IPs)")
      ->check(CLI::ValidIPV4.description(""))
      ->allow_extra_args(false);
  command->add_option("--state-directory", arguments->state_directory, "For logs and etcd data")
      ->type_name("DIRECTORY")
      ->capture_default_str();
  command->add_flag("--agent", arguments->runs_agent,
                    "Also run the host agent for this host's tenants. The host then needs no node");
  AddCoreOptions(*command, arguments->cores);
  AddNodeArgumentOptions(*command, arguments->switch_arguments, arguments->allocator_arguments);
  context.SetAction(*command, [&context, arguments] { return RunHostNodes(context, *arguments); });
}

void AddAddSwitchCommand(CLI::App& group, Context& context) {
  auto rack = std::make_shared<uint32_t>(0);
  CLI::App* command = group.add_subcommand(
      "add-switch", "Start and register one more switch in the cluster of `capsule up`");
  command->add_option("--rack", *rack, "Rack of the new switch")->capture_default_str();
  context.SetAction(*command, [&context, rack]() -> absl::Status {
    CAPSULE_ASSIGN_OR_RETURN(
        const Json added,
        CallLauncher(GetStateDirectory(context), {{"command", "add_switch"}, {"rack", *rack}}));
    context.PrintResult(added,
                        fmt::format("Switch {} is up in rack {}", added["id"].dump(), *rack));
    return absl::OkStatus();
  });
}

}  // namespace

void AddFleetCommands(CLI::App& app, Context& context) {
  CLI::App* group = app.add_subcommand("fleet", "Set up and run the nodes of a fleet file");
  group->require_subcommand(1);
  AddInitCommand(*group, context);
  AddFleetRunCommand(*group, context);
  AddAddSwitchCommand(*group, context);
}

}  // namespace capsule::cli
