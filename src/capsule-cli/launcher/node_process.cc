#include "launcher/node_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/file.h"
#include "cli_limits/limits.h"

namespace capsule {
namespace {

using Path = std::filesystem::path;

struct ProcessState {
  // As in ps. 'X' when there is no such process.
  char code = 'X';
  pid_t parent_pid = 0;
};

ProcessState ReadProcessState(pid_t pid) {
  const std::string text = ReadFile(fmt::format("/proc/{}/stat", pid)).value_or("");
  ProcessState state;
  std::istringstream(text.substr(text.rfind(')') + 1)) >> state.code >> state.parent_pid;
  return state;
}

double ReadCpuSeconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

uint64_t ReadResidentBytes(pid_t pid) {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_pages >> resident_pages;
  return resident_pages * getpagesize();
}

void WaitUntilStopped(pid_t pid) {
  const TimePoint deadline = Clock::now() + kNodeStopTimeout;
  while (std::string_view("TtZX").find(ReadProcessState(pid).code) == std::string_view::npos &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(kNodeStopPollInterval);
  }
}

void ReportExitOfProcess(const std::stop_token& stop_token, pid_t pid,
                         const ExitReportOptions& options) {
  // ChildProcess reaps the process. If it has done so already, this returns at once.
  siginfo_t info{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid, &info, WEXITED | WNOWAIT));
  // It fails only when stopped, or when another process runs the switch.
  ReportSwitchExit(options, TimePoint::max(), stop_token).IgnoreError();
}

// Sends SIGKILL to the monitors among the children of the main thread of `parent_pid`, and returns
// their PIDs. A monitor would report its switch's end, which a power loss does not.
std::vector<pid_t> KillStarvationMonitors(pid_t parent_pid) {
  std::vector<pid_t> pids;
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", parent_pid));
  for (pid_t pid = 0; children >> pid;) {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/comm", pid)) >> name;
    if (name == kStarvationMonitorName && kill(pid, SIGKILL) == 0) pids.push_back(pid);
  }
  return pids;
}

// This process is a subreaper, so its main thread inherits the monitor of each ended switch.
void ReapStarvationMonitors() {
  for (const pid_t pid : KillStarvationMonitors(getpid())) waitpid(pid, nullptr, WNOHANG);
}

const char* GetRoleName(NodeRole role) {
  return role == NodeRole::kAllocator ? "allocator" : "switch";
}

}  // namespace

std::string NodeId::ToString() const { return fmt::format("{}-{}", GetRoleName(role), id); }

NodeProcess::NodeProcess(NodeId node, NodeLaunchOptions options)
    : node_(node), options_(std::move(options)) {}

NodeProcess::~NodeProcess() { BeginPowerOff(); }

absl::Status NodeProcess::Start() {
  if (IsAlive()) return absl::OkStatus();
  Kill();
  // Releases the node address.
  exit_reporter_ = {};
  const Path directory =
      options_.binary_directory.empty() ? GetProgramDirectory() : options_.binary_directory;
  ProcessOptions options;
  options.arguments = {directory / fmt::format("capsule-{}", GetRoleName(node_.role)), "--fleet",
                       options_.fleet_path, "--id", std::to_string(node_.id)};
  if (node_.role == NodeRole::kAllocator) {
    CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(GetDataDirectory()));
    options.arguments.insert(options.arguments.end(), {"--data-directory", GetDataDirectory()});
  }
  options.arguments.insert(options.arguments.end(), options_.extra_arguments.begin(),
                           options_.extra_arguments.end());
  options.log_path = GetLogPath();
  options.new_process_group = true;
  options.network_namespace = options_.network_namespace;
  CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(options.log_path.parent_path()));
  CAPSULE_ASSIGN_OR_RETURN(process_, ChildProcess::Start(options));
  if (options_.exit_report) {
    std::packaged_task task(ReportExitOfProcess);
    exit_report_end_ = task.get_future();
    exit_reporter_ = std::jthread(std::move(task), process_->pid(), *options_.exit_report);
  }
  return absl::OkStatus();
}

void NodeProcess::Terminate() {
  if (IsAlive() && kill(process_->pid(), SIGTERM) == 0) process_->WaitForExit(kNodeStopTimeout);
  Kill();
}

void NodeProcess::BeginKill() {
  if (process_) process_->SendSignal(SIGKILL);
}

void NodeProcess::Kill() {
  // A process that has ended keeps its CPU time until it is reaped.
  if (process_ && !process_->has_been_reaped()) {
    current_cpu_seconds_ = ReadCpuSeconds(process_->pid());
  }
  process_.reset();
  ReapStarvationMonitors();
  paused_ = false;
  earlier_cpu_seconds_ += std::exchange(current_cpu_seconds_, 0);
}

void NodeProcess::BeginPowerOff() {
  exit_reporter_.request_stop();
  if (process_ && !process_->has_been_reaped()) KillStarvationMonitors(process_->pid());
  BeginKill();
}

void NodeProcess::WaitForExitReport(TimePoint deadline) const {
  if (exit_report_end_.valid()) exit_report_end_.wait_until(deadline);
}

void NodeProcess::BeginPause() {
  paused_ = IsAlive();
  if (paused_) process_->SendSignal(SIGSTOP);
}

void NodeProcess::Pause() {
  BeginPause();
  if (!paused_) return;
  WaitUntilStopped(process_->pid());
  if (const pid_t etcd_pid = FindEtcdPid()) WaitUntilStopped(etcd_pid);
}

void NodeProcess::Resume() {
  if (std::exchange(paused_, false)) process_->SendSignal(SIGCONT);
}

bool NodeProcess::IsAlive() { return process_ && !GetUnexpectedExitCode(); }

std::optional<int> NodeProcess::GetUnexpectedExitCode() {
  return process_ ? process_->WaitForExit(Duration::zero()) : std::nullopt;
}

NodeStatus NodeProcess::GetStatus() {
  NodeStatus status{.node = node_};
  if (IsAlive()) {
    status.pid = process_->pid();
    status.etcd_pid = FindEtcdPid();
    status.paused = paused_;
    status.resident_bytes = ReadResidentBytes(status.pid);
    current_cpu_seconds_ = ReadCpuSeconds(status.pid);
  } else {
    status.unexpected_exit_code = GetUnexpectedExitCode();
  }
  status.cpu_seconds = earlier_cpu_seconds_ + current_cpu_seconds_;
  return status;
}

pid_t NodeProcess::FindEtcdPid() {
  if (node_.role != NodeRole::kAllocator) return 0;
  const auto is_child = [this](pid_t pid) {
    return pid > 0 && getpgid(pid) == process_->pid() &&
           ReadProcessState(pid).parent_pid == process_->pid();
  };
  if (is_child(etcd_pid_)) return etcd_pid_;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    if (absl::SimpleAtoi(entry.path().filename().string(), &etcd_pid_) && is_child(etcd_pid_)) {
      return etcd_pid_;
    }
  }
  return etcd_pid_ = 0;
}

Path NodeProcess::GetLogPath() const {
  return options_.state_directory / "logs" / (node_.ToString() + ".log");
}

Path NodeProcess::GetDataDirectory() const {
  return options_.state_directory / "data" / node_.ToString();
}

Path GetProgramDirectory() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/exe", error).parent_path();
}

std::vector<NodeId> ListFleetNodes(const Fleet& fleet) {
  std::vector<NodeId> nodes;
  nodes.reserve(fleet.allocators.size() + fleet.switches.size());
  for (const auto& config : fleet.allocators) nodes.push_back({NodeRole::kAllocator, config.id});
  for (const auto& config : fleet.switches) nodes.push_back({NodeRole::kSwitch, config.id});
  return nodes;
}

Address GetNodeAddress(const Fleet& fleet, NodeId node) {
  return node.role == NodeRole::kAllocator ? fleet.FindAllocator(node.id).value().node_address
                                           : fleet.FindSwitch(node.id).value().node_address;
}

std::string ReadLogTail(const Path& path, size_t line_count) {
  std::ifstream file(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > line_count) lines.pop_front();
  }
  return absl::StrJoin(lines, "\n");
}

}  // namespace capsule
