// The process behind `capsule up`. It owns a LocalCluster and answers these requests:
//
//   {"command": "list_nodes"}
//   {"command": "fault", "kind": K, "targets": [T]}  K is a FaultKind name or save_disk
//   {"command": "recover", "kind": K, "targets": [T]}without K: every kind
//   {"command": "wait_until_ready"}
//   {"command": "add_switch", "rack": N}
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>

#include "base/file.h"
#include "cli/context.h"
#include "launcher/local_cluster.h"

namespace capsule::cli {

// Receives a summary of the ready cluster. Returns false to stop the cluster again.
using ReadyCallback = std::function<bool(const Json& summary)>;

// Runs a cluster until SIGINT, SIGTERM or SIGHUP. The process must have one thread.
absl::Status RunLauncher(const LocalClusterOptions& options, const ReadyCallback& on_ready);

// Runs RunLauncher() in a new session and returns its summary. The process must have one thread.
absl::StatusOr<Json> StartDetachedLauncher(const LocalClusterOptions& options);

// Returns when the launcher and its nodes have ended. NOT_FOUND when none runs.
absl::Status StopLauncher(const std::filesystem::path& state_directory);

// Joins the private network of a running partitionable cluster. Does nothing for any other.
absl::Status JoinLauncherNetwork(const std::filesystem::path& state_directory);

// Adds --switch-argument and --allocator-argument.
void AddNodeArgumentOptions(CLI::App& command, std::vector<std::string>& switch_arguments,
                            std::vector<std::string>& allocator_arguments);

// Adds --switch-cores, --control-cores and --no-pinning.
void AddCoreOptions(CLI::App& command, CoreOptions& options);

// The directory of the profile that the global options select.
std::filesystem::path GetStateDirectory(const Context& context);

// From now on SIGINT, SIGTERM and SIGHUP make the result readable instead of ending the process.
const FileDescriptor& CatchStopSignals();

// False when `timeout` passes first.
bool WaitUntilReadable(const FileDescriptor& file, Duration timeout);

}  // namespace capsule::cli
