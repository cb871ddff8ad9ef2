#include "cli/launcher.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <set>

#include "base/process.h"
#include "cli/launcher_socket.h"
#include "cli_limits/limits.h"
#include "fleet/profile.h"
#include "launcher/local_fleet.h"
#include "launcher/state_directory.h"
#include "security/crypto.h"

namespace capsule::cli {
namespace {

using Path = std::filesystem::path;

const char* GetStateName(const NodeStatus& status) {
  if (status.unexpected_exit_code) return "crashed";
  if (status.pid == 0) return "killed";
  return status.paused ? "paused" : "running";
}

Json ListNodes(const LocalCluster& cluster) {
  Json nodes = Json::array();
  for (const NodeStatus& status : cluster.ListNodes()) {
    Json node = {{"name", status.node.ToString()},        {"state", GetStateName(status)},
                 {"partitioned", status.partitioned},     {"pid", status.pid},
                 {"cpu_s", status.cpu_seconds},           {"resident_bytes", status.resident_bytes},
                 {"log", cluster.GetLogPath(status.node)}};
    if (status.etcd_pid != 0) node["etcd_pid"] = status.etcd_pid;
    if (status.unexpected_exit_code) node["exit_code"] = *status.unexpected_exit_code;
    nodes.push_back(std::move(node));
  }
  return nodes;
}

absl::Status InjectFault(LocalCluster& cluster, const std::string& kind_name,
                         const std::vector<NodeId>& nodes) {
  if (kind_name == "save_disk") {
    for (const NodeId node : nodes) CAPSULE_RETURN_IF_ERROR(cluster.SaveDisk(node));
    return absl::OkStatus();
  }
  CAPSULE_ASSIGN_OR_RETURN(const FaultKind kind, ParseFaultKind(kind_name));
  return cluster.InjectFault(kind, nodes);
}

absl::Status RecoverNodes(LocalCluster& cluster, const std::string& kind_name,
                          const std::vector<NodeId>& nodes) {
  if (kind_name.empty()) {
    for (const FaultKind kind : {FaultKind::kPartition, FaultKind::kPause, FaultKind::kKill}) {
      CAPSULE_RETURN_IF_ERROR(cluster.RecoverFromFault(kind, nodes));
    }
    return absl::OkStatus();
  }
  CAPSULE_ASSIGN_OR_RETURN(const FaultKind kind, ParseFaultKind(kind_name));
  return cluster.RecoverFromFault(kind, nodes);
}

// Returns one target for each affected node, such as "switch:7".
absl::StatusOr<Json> ChangeFault(LocalCluster& cluster, const Json& request, bool recover) {
  std::vector<NodeId> nodes;
  for (const Json& target : request.at("targets")) {
    CAPSULE_ASSIGN_OR_RETURN(
        const std::vector<NodeId> matches,
        cluster.ResolveTarget(target.get<std::string>(), GenerateRandomUint64()));
    nodes.insert(nodes.end(), matches.begin(), matches.end());
  }
  const std::string kind = request.value("kind", "");
  CAPSULE_RETURN_IF_ERROR(recover ? RecoverNodes(cluster, kind, nodes)
                                  : InjectFault(cluster, kind, nodes));
  Json targets = Json::array();
  for (const NodeId node : nodes) {
    std::string name = node.ToString();
    std::ranges::replace(name, '-', ':');
    targets.push_back(name);
  }
  return targets;
}

absl::StatusOr<Json> HandleRequest(LocalCluster& cluster, const Json& request) {
  const std::string command = request.at("command");
  if (command == "list_nodes") return ListNodes(cluster);
  if (command == "fault") return ChangeFault(cluster, request, /*recover=*/false);
  if (command == "recover") return ChangeFault(cluster, request, /*recover=*/true);
  if (command == "wait_until_ready") {
    CAPSULE_RETURN_IF_ERROR(cluster.WaitUntilReady(kRecoveryTimeout));
    return Json::object();
  }
  if (command != "add_switch") return MakeInvalidArgument("unknown command '{}'", command);
  CAPSULE_ASSIGN_OR_RETURN(const SwitchConfig config, cluster.AddSwitch(request.at("rack")));
  CAPSULE_RETURN_IF_ERROR(cluster.WaitUntilReady(kRecoveryTimeout));
  return Json{{"id", config.id},
              {"cell", config.cell},
              {"rack", config.rack},
              {"data_address", config.data_address.ToString()}};
}

Json SummarizeCluster(const LocalCluster& cluster) {
  const Fleet fleet = cluster.GetFleet();
  std::set<uint32_t> racks;
  for (const SwitchConfig& config : fleet.switches) racks.insert(config.rack);
  // The monitor server uses TLS off loopback.
  const std::string scheme = IsPartitionable(fleet) ? "https://" : "http://";
  return {{"state_directory", cluster.state_directory()},
          {"profile", cluster.state_directory() / kProfileFileName},
          {"launcher_pid", getpid()},
          {"switch_count", fleet.switches.size()},
          {"rack_count", racks.size()},
          {"cell_count", fleet.cell_count},
          {"allocator_count", fleet.allocators.size()},
          {"dashboard", scheme + fleet.allocators.front().http_address.ToString()}};
}

// Leaves the terminal and every descriptor of the caller but `kept_descriptor`, which becomes 3.
absl::Status Detach(const Path& state_directory, int kept_descriptor) {
  setsid();
  dup2(kept_descriptor, STDERR_FILENO + 1);
  closefrom(STDERR_FILENO + 2);
  CAPSULE_RETURN_IF_ERROR(LockStateDirectory(state_directory).status());
  CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(state_directory / "logs"));
  const Path log_path = state_directory / "logs" / "launcher.log";
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600));
  const FileDescriptor input(open("/dev/null", O_RDONLY));
  if (dup2(input.get(), STDIN_FILENO) < 0 || dup2(log.get(), STDOUT_FILENO) < 0 ||
      dup2(log.get(), STDERR_FILENO) < 0) {
    return MakeErrnoError("cannot write {}", log_path.string());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RunLauncher(const LocalClusterOptions& options, const ReadyCallback& on_ready) {
  if (options.partitionable) CAPSULE_RETURN_IF_ERROR(EnterPrivateNetwork());
  CAPSULE_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Start(options));
  const FileDescriptor& stop_signal = CatchStopSignals();
  CAPSULE_ASSIGN_OR_RETURN(const FileDescriptor listener,
                           ListenOnLauncherSocket(cluster->state_directory()));
  if (!on_ready(SummarizeCluster(*cluster))) return absl::OkStatus();
  while (true) {
    pollfd events[] = {{stop_signal.get(), POLLIN, 0}, {listener.get(), POLLIN, 0}};
    if (poll(events, std::size(events), -1) <= 0) continue;
    if (events[0].revents != 0) return absl::OkStatus();
    ServeLauncherRequest(listener.get(), std::bind_front(HandleRequest, std::ref(*cluster)));
  }
}

absl::StatusOr<Json> StartDetachedLauncher(const LocalClusterOptions& options) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0) return MakeErrnoError("socketpair failed");
  const FileDescriptor parent_end(ends[0]);
  const pid_t pid = fork();
  if (pid == 0) {
    constexpr int kChildEnd = STDERR_FILENO + 1;
    // Until the cluster is ready, an interrupt of `capsule up` ends the launcher too.
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    absl::Status status = Detach(options.state_directory, ends[1]);
    const auto on_ready = [](const Json& summary) {
      prctl(PR_SET_PDEATHSIG, 0);
      return SendResponse(kChildEnd, summary);
    };
    if (status.ok()) status = RunLauncher(options, on_ready);
    if (!status.ok()) SendResponse(kChildEnd, status);
    _exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  close(ends[1]);
  if (pid < 0) return MakeErrnoError("cannot start the launcher");
  return ReceiveResponse(parent_end.get());
}

absl::Status StopLauncher(const Path& state_directory) {
  CAPSULE_ASSIGN_OR_RETURN(const pid_t pid, FindLauncherPid(state_directory));
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!process.is_open()) return MakeErrnoError("cannot open launcher process {}", pid);
  const auto send_signal = [&](int signal_number) {
    syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
  };
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    send_signal(signal_number);
    send_signal(SIGCONT);
    if (WaitUntilReadable(process, kLauncherStopTimeout)) return absl::OkStatus();
  }
  return MakeError(absl::StatusCode::kDeadlineExceeded, "launcher process {} did not end", pid);
}

absl::Status JoinLauncherNetwork(const Path& state_directory) {
  const absl::StatusOr<pid_t> pid = FindLauncherPid(state_directory);
  if (!pid.ok()) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(state_directory / kFleetFileName));
  return IsPartitionable(fleet) ? JoinPrivateNetwork(*pid) : absl::OkStatus();
}

void AddNodeArgumentOptions(CLI::App& command, std::vector<std::string>& switch_arguments,
                            std::vector<std::string>& allocator_arguments) {
  command
      .add_option("--switch-argument", switch_arguments,
                  "Passed to each capsule-switch; may be repeated")
      ->allow_extra_args(false);
  command
      .add_option("--allocator-argument", allocator_arguments,
                  "Passed to each capsule-allocator; may be repeated")
      ->allow_extra_args(false);
}

void AddCoreOptions(CLI::App& command, CoreOptions& options) {
  CLI::Option* switch_cores = command.add_option(
      "--switch-cores", options.switch_core_count,
      "Reserve this many cores for packet threads (default: the kernel places all threads)");
  command
      .add_option(
          "--control-cores", options.control_core_count,
          "Reserve this many more for etcd, allocators and control threads (default: a sixth)")
      ->needs(switch_cores);
  command
      .add_flag_callback(
          "--no-pinning", [&options] { options.pins_switches = false; },
          "Let the kernel move packet threads among the switch cores")
      ->needs(switch_cores);
}

Path GetStateDirectory(const Context& context) {
  return std::filesystem::absolute(ResolveProfilePath(context.GetProfilePath()))
      .lexically_normal()
      .parent_path();
}

const FileDescriptor& CatchStopSignals() {
  static const FileDescriptor kEvent(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // The nodes end with this process, so it must outlive the reader of its output.
  std::signal(SIGPIPE, SIG_IGN);
  for (const int signal_number : ListStopSignals()) {
    std::signal(signal_number, [](int) { eventfd_write(kEvent.get(), 1); });
  }
  return kEvent;
}

bool WaitUntilReadable(const FileDescriptor& file, Duration timeout) {
  pollfd event{file.get(), POLLIN, 0};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return TEMP_FAILURE_RETRY(poll(&event, 1, static_cast<int>(timeout_ms))) > 0;
}

}  // namespace capsule::cli
