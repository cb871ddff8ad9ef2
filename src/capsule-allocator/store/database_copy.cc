#include "store/database_copy.h"

#include <unistd.h>

#include "base/file.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

fs::path GetMarkPath(const fs::path& member_directory) {
  return member_directory / "unverified-copy";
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

}  // namespace capsule::store
