// A listening Unix socket at a path that another process may remove or take over, in a directory
// that may appear later.
#pragma once

#include <filesystem>

#include "base/file.h"
#include "base/timing.h"

namespace capsule::lane {

// Not thread-safe.
class PathListener {
 public:
  static constexpr Duration kCheckInterval = std::chrono::seconds(1);

  // With `creates_directory`, each attempt to listen first creates a missing parent of `path`.
  PathListener(std::filesystem::path path, bool creates_directory);
  PathListener(const PathListener&) = delete;
  PathListener& operator=(const PathListener&) = delete;
  // Removes the file, unless it is another process's by now.
  ~PathListener();

  // Call it every kCheckInterval, or more often. It listens again once the path has not led to
  // socket() at two checks in a row, which leaves a successor the time to take the path over.
  // Returns whether it has a new socket or another error.
  bool CheckPath(TimePoint now);

  // Closed if no attempt to listen has succeeded.
  const FileDescriptor& socket() const { return socket_; }
  // The result of the last attempt to listen.
  const absl::Status& status() const { return status_; }

 private:
  // A device and an inode number, which the kernel does not reuse while the socket is open.
  using FileId = std::pair<dev_t, ino_t>;

  std::optional<FileId> ReadFileId() const;
  bool OwnsPath() const { return file_id_ && file_id_ == ReadFileId(); }
  void Listen();

  const std::filesystem::path path_;
  const bool creates_directory_;
  FileDescriptor socket_;
  std::optional<FileId> file_id_;
  absl::Status status_;
  TimePoint next_check_time_;
  bool owned_path_at_last_check_ = false;
};

}  // namespace capsule::lane
