#include "store/database_copy.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

fs::path GetMarkPath(const fs::path& member_directory) {
  return member_directory / "unverified-copy";
}

fs::path GetInodePath(const fs::path& member_directory) {
  return member_directory / "database-inode";
}

// Includes the creation time, because a file system reuses inodes.
std::string FormatDirectoryId(const fs::path& directory) {
  struct statx status = {};
  statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  return fmt::format("{} {}.{} ", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

}  // namespace

bool HasUnverifiedCopy(const fs::path& member_directory) {
  return access(GetMarkPath(member_directory).c_str(), F_OK) == 0;
}

absl::Status MarkUnverifiedCopy(const fs::path& member_directory) {
  return WriteFileAtomically(GetMarkPath(member_directory), "");
}

absl::Status MarkVerifiedCopy(const fs::path& member_directory) {
  const fs::path path = GetMarkPath(member_directory);
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return absl::OkStatus();
  return MakeErrnoError("cannot remove {}", path.string());
}

std::optional<ino_t> FindDatabaseInode(const fs::path& member_directory) {
  struct stat status = {};
  if (stat((member_directory / "member" / "snap" / "db").c_str(), &status) != 0) {
    return std::nullopt;
  }
  return status.st_ino;
}

absl::Status SaveDatabaseInode(const fs::path& member_directory, ino_t inode) {
  return WriteFileAtomically(GetInodePath(member_directory),
                             FormatDirectoryId(member_directory) + std::to_string(inode));
}

std::optional<ino_t> LoadDatabaseInode(const fs::path& member_directory) {
  const std::string text = ReadFile(GetInodePath(member_directory)).value_or("");
  const std::string prefix = FormatDirectoryId(member_directory);
  ino_t inode = 0;
  if (text.starts_with(prefix) && absl::SimpleAtoi(text.substr(prefix.size()), &inode)) {
    return inode;
  }
  return FindDatabaseInode(member_directory);
}

}  // namespace capsule::store
