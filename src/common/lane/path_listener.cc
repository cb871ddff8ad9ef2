#include "lane/path_listener.h"

#include "lane/unix_socket.h"

namespace capsule::lane {

PathListener::PathListener(std::filesystem::path path, bool creates_directory)
    : path_(std::move(path)), creates_directory_(creates_directory) {
  Listen();
}

PathListener::~PathListener() {
  if (OwnsPath()) unlink(path_.c_str());
}

bool PathListener::CheckPath(TimePoint now) {
  if (now < next_check_time_) return false;
  next_check_time_ = now + kCheckInterval;
  const bool owns_path = OwnsPath();
  if (std::exchange(owned_path_at_last_check_, owns_path) || owns_path) return false;
  const absl::Status previous_status = status_;
  Listen();
  return status_.ok() || status_ != previous_status;
}

std::optional<PathListener::FileId> PathListener::ReadFileId() const {
  struct stat file = {};
  if (lstat(path_.c_str(), &file) != 0) return std::nullopt;
  return FileId(file.st_dev, file.st_ino);
}

void PathListener::Listen() {
  const std::filesystem::path directory = path_.parent_path();
  if (creates_directory_ && mkdir(directory.c_str(), 0755) == 0) chmod(directory.c_str(), 0755);
  FileDescriptor socket = ListenAt(path_);
  status_ =
      socket.is_open() ? absl::OkStatus() : MakeErrnoError("cannot listen at {}", path_.string());
  if (!status_.ok()) return;
  socket_ = std::move(socket);
  file_id_ = ReadFileId();
  owned_path_at_last_check_ = true;
}

}  // namespace capsule::lane
