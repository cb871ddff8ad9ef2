#include "replica/audit_file.h"

#include "allocator_limits/limits.h"
#include "base/file_size_limit.h"

namespace capsule::replica {
namespace {

using Path = std::filesystem::path;

// Returns the remaining size. The next line would be joined to what a crash has left.
absl::StatusOr<off_t> RemovePartialLine(const FileDescriptor& file, const Path& path) {
  const off_t file_size = lseek(file.get(), 0, SEEK_END);
  off_t size = file_size;
  for (char byte = 0; size != 0; --size) {
    if (pread(file.get(), &byte, 1, size - 1) < 0) {
      return MakeErrnoError("cannot read {}", path.string());
    }
    if (byte == '\n') break;
  }
  if (size == file_size || ftruncate(file.get(), size) == 0) return size;
  return MakeErrnoError("cannot truncate {}", path.string());
}

Path GetRotatedPath(const Path& path, size_t index) {
  if (index == 0) return path;
  return Path(path).replace_extension(fmt::format("{}{}", index, path.extension().string()));
}

absl::Status RotateFiles(const Path& path) {
  for (size_t index = kRotatedAuditFileCount; index > 0; --index) {
    const Path source = GetRotatedPath(path, index - 1);
    if (rename(source.c_str(), GetRotatedPath(path, index).c_str()) != 0 && errno != ENOENT) {
      return MakeErrnoError("cannot rename {}", source.string());
    }
  }
  return absl::OkStatus();
}

}  // namespace

uint64_t GetMaxAuditFileBytes() { return std::min(kMaxAuditFileBytes, GetFileSizeLimit()); }

absl::Status AppendToAuditFile(const Path& path, std::string_view lines) {
  // Opened for each call, so that no line goes to a file that has been deleted.
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeErrnoError("cannot open {}", path.string());
  CAPSULE_ASSIGN_OR_RETURN(const off_t size, RemovePartialLine(file, path));
  if (lines.empty()) return absl::OkStatus();
  if (size == 0) {
    const Path parent = std::filesystem::absolute(path).parent_path();
    const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (fsync(directory.get()) != 0) return MakeErrnoError("cannot sync {}", parent.string());
  } else if (size + lines.size() > GetMaxAuditFileBytes()) {
    CAPSULE_RETURN_IF_ERROR(RotateFiles(path));
    return AppendToAuditFile(path, lines);
  }
  if (WriteAll(file.get(), lines) && fdatasync(file.get()) == 0) return absl::OkStatus();
  absl::Status error = MakeErrnoError("cannot write {}", path.string());
  std::ignore = ftruncate(file.get(), size);
  return error;
}

}  // namespace capsule::replica
