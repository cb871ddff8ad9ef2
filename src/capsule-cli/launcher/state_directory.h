// The files of a cluster on one machine.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "base/file.h"

namespace capsule {

inline constexpr char kFleetFileName[] = "fleet.toml";
inline constexpr char kLauncherSocketName[] = "launcher.sock";

// Creates `directory` and keeps other launchers out of it while the result is open. Refuses a
// directory in which a launcher would overwrite files that it did not create.
absl::StatusOr<FileDescriptor> LockStateDirectory(const std::filesystem::path& directory);

// Whether a launcher has used `directory`.
bool IsStateDirectory(const std::filesystem::path& directory);

// Deletes the files that a launcher writes, and `directory` itself if nothing else is in it. Fails
// while a launcher uses it.
absl::Status PurgeStateDirectory(const std::filesystem::path& directory);

absl::Status RemoveRecursively(const std::filesystem::path& path);

// Replaces `destination` with a copy of the directory `source`.
absl::Status ReplaceDirectory(const std::filesystem::path& source,
                              const std::filesystem::path& destination);

}  // namespace capsule
