#include "launcher/state_directory.h"

#include <sys/file.h>

#include "fleet/profile.h"

namespace capsule {
namespace {

using Path = std::filesystem::path;

constexpr char kLockFileName[] = "launcher.lock";
constexpr const char* kEntryNames[] = {kFleetFileName, kProfileFileName, "secrets",
                                       "data",         "logs",           kLauncherSocketName};

}  // namespace

absl::StatusOr<FileDescriptor> LockStateDirectory(const Path& directory) {
  CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  const Path path = directory / kLockFileName;
  for (const char* name : kEntryNames) {
    if (IsStateDirectory(directory) || access((directory / name).c_str(), F_OK) != 0) continue;
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "{} was not created by the launcher; choose another --state-directory",
                     (directory / name).string());
  }
  FileDescriptor lock(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock.is_open()) return MakeErrnoError("cannot open {}", path.string());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return MakeError(absl::StatusCode::kAlreadyExists,
                   "a cluster is already running in {}; stop it with `capsule down`",
                   directory.string());
}

bool IsStateDirectory(const Path& directory) {
  return access((directory / kLockFileName).c_str(), F_OK) == 0;
}

absl::Status PurgeStateDirectory(const Path& directory) {
  if (access(directory.c_str(), F_OK) != 0) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(const FileDescriptor lock, LockStateDirectory(directory));
  for (const char* name : kEntryNames) CAPSULE_RETURN_IF_ERROR(RemoveRecursively(directory / name));
  CAPSULE_RETURN_IF_ERROR(RemoveRecursively(directory / kLockFileName));
  rmdir(directory.c_str());
  return absl::OkStatus();
}

absl::Status RemoveRecursively(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  return absl::ErrnoToStatus(error.value(), "cannot delete " + path.string());
}

absl::Status ReplaceDirectory(const Path& source, const Path& destination) {
  CAPSULE_RETURN_IF_ERROR(RemoveRecursively(destination));
  std::error_code error;
  std::filesystem::create_directory(destination, source, error);
  for (std::filesystem::directory_iterator entry(source, error); !error && entry != end(entry);
       entry.increment(error)) {
    // A running etcd member's socket cannot be copied.
    if (entry->is_socket(error)) continue;
    std::filesystem::copy(*entry, destination / entry->path().filename(),
                          std::filesystem::copy_options::recursive, error);
    if (error) break;
  }
  return absl::ErrnoToStatus(error.value(), "cannot copy " + source.string());
}

}  // namespace capsule
