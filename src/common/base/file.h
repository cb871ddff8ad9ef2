// Whole-file reads and atomic writes.
#pragma once

#include <absl/status/statusor.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace capsule {

// Owns a file descriptor. A negative value means none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (value_ >= 0) close(value_);
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_;
};

// The message is the formatted text followed by the description of errno.
template <typename... Arguments>
absl::Status MakeErrnoError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const int error_number = errno;
  return absl::ErrnoToStatus(error_number,
                             fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Reads until end of file. `name` is for error messages.
inline absl::StatusOr<std::string> ReadToEnd(int descriptor, const std::string& name,
                                             size_t max_bytes) {
  std::string contents;
  std::array<char, 16384> buffer;
  while (contents.size() <= max_bytes) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()));
    if (byte_count < 0) return MakeErrnoError("cannot read {}", name);
    if (byte_count == 0) return contents;
    contents.append(buffer.data(), byte_count);
  }
  return MakeInvalidArgument("{} is larger than the limit of {} bytes", name, max_bytes);
}

inline absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path,
                                            size_t max_bytes = size_t{16} << 20) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return MakeErrnoError("cannot open {}", path.string());
  return ReadToEnd(file.get(), path.string(), max_bytes);
}

// On failure errno has the cause.
inline bool WriteAll(int descriptor, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(write(descriptor, contents.data(), contents.size()));
    if (byte_count <= 0) return false;
    contents.remove_prefix(byte_count);
  }
  return true;
}

// The open descriptor of this process that `path` names, as /dev/stdout and /dev/fd/3 do.
inline std::optional<int> FindNamedDescriptor(std::filesystem::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code ignored;
  for (int count = 0; count < kMaxLinkCount && std::filesystem::is_symlink(path, ignored);
       ++count) {
    if (std::filesystem::equivalent(path.parent_path(), "/proc/self/fd", ignored)) {
      return std::stoi(path.filename());
    }
    path = path.parent_path() / std::filesystem::read_symlink(path, ignored);
  }
  return std::nullopt;
}

// After a crash `path` has either its old contents or `contents`. After success it is on disk.
// A symbolic link is followed. A pipe, a device or an open descriptor is written to, never
// replaced.
inline absl::Status WriteFileAtomically(std::filesystem::path path, std::string_view contents,
                                        mode_t mode = 0600) {
  std::error_code ignored;
  if (const std::optional<int> descriptor = FindNamedDescriptor(path)) {
    // EINVAL: it is not a file on a disk.
    if (WriteAll(*descriptor, contents) && (fsync(*descriptor) == 0 || errno == EINVAL)) {
      return absl::OkStatus();
    }
    return MakeErrnoError("cannot write {}", path.string());
  }
  if (std::filesystem::is_other(path, ignored)) {
    const FileDescriptor stream(open(path.c_str(), O_WRONLY | O_CLOEXEC));
    if (stream.is_open() && WriteAll(stream.get(), contents)) return absl::OkStatus();
    return MakeErrnoError("cannot write {}", path.string());
  }
  if (std::filesystem::is_symlink(path, ignored)) {
    const std::filesystem::path target = std::filesystem::canonical(path, ignored);
    if (target.empty()) return MakeInvalidArgument("{} is a broken symbolic link", path.string());
    path = target;
  }
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return MakeErrnoError("cannot create {}", path.string());
  if (!WriteAll(file.get(), contents) || fchmod(file.get(), mode) != 0 || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    absl::Status error = MakeErrnoError("cannot write {}", path.string());
    unlink(temporary_path.c_str());
    return error;
  }
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (fsync(directory.get()) != 0) return MakeErrnoError("cannot sync {}", parent.string());
  return absl::OkStatus();
}

// Creates `path` and its missing parents. `path` itself gets mode 0700 when it is new.
inline absl::Status CreatePrivateDirectory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (!error) return absl::OkStatus();
  return absl::ErrnoToStatus(error.value(), "cannot create directory " + path.string());
}

}  // namespace capsule
