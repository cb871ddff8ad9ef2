// One node of a fleet file, run as a child process.
#pragma once

#include <absl/status/status.h>

#include <compare>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "fleet/child_process.h"
#include "fleet/exit_report.h"
#include "fleet/fleet_file.h"

namespace capsule {

struct NodeId {
  NodeRole role = NodeRole::kSwitch;
  uint32_t id = 0;

  // "switch-7" or "allocator-1".
  std::string ToString() const;
  auto operator<=>(const NodeId&) const = default;
};

struct NodeStatus {
  NodeId node;
  // 0 while the node has no process.
  pid_t pid = 0;
  // The etcd member of an allocator, or 0.
  pid_t etcd_pid = 0;
  bool paused = false;
  bool partitioned = false;
  // Set when the process ended without being told to. See ChildProcess::WaitForExit().
  std::optional<int> unexpected_exit_code{};
  // User plus system time, summed over the node's processes so far. Excludes etcd.
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
};

struct NodeLaunchOptions {
  std::filesystem::path fleet_path;
  // Receives logs/<node>.log and data/<allocator>/.
  std::filesystem::path state_directory;
  // Empty: the directory of this program.
  std::filesystem::path binary_directory{};
  std::vector<std::string> extra_arguments{};
  int network_namespace = -1;
  // For a switch: report each exit of the process to the allocators.
  std::optional<ExitReportOptions> exit_report{};
};

// Not thread-safe. Destruction kills the process, without an exit report.
class NodeProcess {
 public:
  NodeProcess(NodeId node, NodeLaunchOptions options);
  ~NodeProcess();

  // Does nothing while the node has a process.
  absl::Status Start();
  // Sends SIGTERM, which lets an allocator hand over etcd's leadership, and calls Kill() at the
  // latest after a few seconds.
  void Terminate();
  // Sends SIGKILL without waiting, so that several nodes can end at the same moment.
  void BeginKill();
  // Returns when the node and its etcd member have ended.
  void Kill();
  // As BeginKill(), but without an exit report, as if the host had lost power.
  void BeginPowerOff();
  // Returns when a leader has recorded the exit, or at `deadline`. Without reports, at once.
  void WaitForExitReport(TimePoint deadline) const;
  // Sends SIGSTOP without waiting.
  void BeginPause();
  // Returns when the node and its etcd member have stopped.
  void Pause();
  void Resume();

  bool IsAlive();
  bool is_paused() const { return paused_; }
  std::optional<int> GetUnexpectedExitCode();
  // Leaves `partitioned` false.
  NodeStatus GetStatus();

  std::filesystem::path GetLogPath() const;
  std::filesystem::path GetDataDirectory() const;

 private:
  pid_t FindEtcdPid();

  NodeId node_;
  NodeLaunchOptions options_;
  // Null before Start() and after Kill().
  std::unique_ptr<ChildProcess> process_;
  bool paused_ = false;
  pid_t etcd_pid_ = 0;
  double earlier_cpu_seconds_ = 0;
  double current_cpu_seconds_ = 0;
  // Waits for the process to end, and then reports that until the next Start().
  std::jthread exit_reporter_;
  std::future<void> exit_report_end_;
};

// The directory of the running program.
std::filesystem::path GetProgramDirectory();

// Allocators, then switches.
std::vector<NodeId> ListFleetNodes(const Fleet& fleet);

// The message bus address of a node that is in `fleet`.
Address GetNodeAddress(const Fleet& fleet, NodeId node);

// The last `line_count` lines of a log file.
std::string ReadLogTail(const std::filesystem::path& path, size_t line_count);

}  // namespace capsule
