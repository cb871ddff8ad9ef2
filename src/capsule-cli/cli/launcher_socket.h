// The Unix socket in a state directory through which commands reach the launcher of `capsule up`.
// A connection carries one JSON request and one JSON response.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>

#include "base/file.h"
#include "cli/context.h"

namespace capsule::cli {

using LauncherHandler = std::function<absl::StatusOr<Json>(const Json& request)>;

// The caller must hold the lock of the state directory.
absl::StatusOr<FileDescriptor> ListenOnLauncherSocket(const std::filesystem::path& state_directory);

// Accepts one connection and answers its request.
void ServeLauncherRequest(int listener, const LauncherHandler& handler);

// Both return NOT_FOUND when no launcher runs.
absl::StatusOr<pid_t> FindLauncherPid(const std::filesystem::path& state_directory);
absl::StatusOr<Json> CallLauncher(const std::filesystem::path& state_directory,
                                  const Json& request);

// Writes `response` and closes the socket for writing. False when the reader has gone.
bool SendResponse(int socket, const absl::StatusOr<Json>& response);
absl::StatusOr<Json> ReceiveResponse(int socket);

}  // namespace capsule::cli
