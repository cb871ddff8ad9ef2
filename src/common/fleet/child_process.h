// Child processes that cannot outlive this process.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/timing.h"

namespace capsule {

struct ProcessOptions {
  // arguments[0] is the program. A name without a slash is searched in PATH.
  std::vector<std::string> arguments;
  // Standard output and standard error are appended here. Empty: they are inherited.
  std::filesystem::path log_path;
  // "NAME=value" entries that take precedence over the inherited environment.
  std::vector<std::string> environment;
  // If not empty, the variables whose names start with it are not inherited.
  std::string excluded_environment_prefix = {};
  // Empty: that of this process. The program is found before the directory changes.
  std::filesystem::path working_directory = {};
  // The child leads a new process group, and signals go to its descendants too.
  bool new_process_group = false;
  // With new_process_group: the child also leads a new session.
  bool new_session = false;
  // A descriptor of the network namespace to run in. Negative: that of this process.
  int network_namespace = -1;
  // The child inherits the calling thread's seccomp filter, and is killed when that thread ends.
  bool is_bound_to_thread = false;
};

// The kernel kills the child when this process ends, even by SIGKILL, whichever thread started it.
// The child inherits no descriptor above 2 and no blocked signal. Not thread-safe.
class ChildProcess {
 public:
  static absl::StatusOr<std::unique_ptr<ChildProcess>> Start(const ProcessOptions& options);
  // Calls Kill().
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  pid_t pid() const { return pid_; }
  // The pid may then belong to another process.
  bool has_been_reaped() const { return exit_code_.has_value(); }

  // Does nothing once the child has been reaped.
  void SendSignal(int signal_number);

  // The exit code, 128 plus the signal that ended the child, or nothing if it is still alive after
  // `timeout`. A zero timeout polls.
  std::optional<int> WaitForExit(Duration timeout);

  // Sends SIGKILL and returns when the child, and its process group if it leads one, have ended.
  void Kill();

 private:
  ChildProcess(pid_t pid, bool leads_process_group)
      : pid_(pid), leads_process_group_(leads_process_group) {}

  pid_t pid_;
  bool leads_process_group_;
  std::optional<int> exit_code_;
};

struct CommandResult {
  int exit_code = 0;
  // Standard output and standard error, interleaved.
  std::string output;
};

// Runs a program to its end, ignoring options.log_path. DEADLINE_EXCEEDED after `timeout`.
absl::StatusOr<CommandResult> RunCommand(ProcessOptions options,
                                         Duration timeout = std::chrono::seconds(60));

}  // namespace capsule
