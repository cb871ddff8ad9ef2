// For LD_PRELOAD. A write to audit.jsonl fails while audit.jsonl.full exists, and blocks while
// audit.jsonl.stalled does. A sync blocks while audit.jsonl.unsynced exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>

namespace {

bool HasFault(int descriptor, const char* suffix) {
  std::error_code ignored;
  std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
  return path.filename() == "audit.jsonl" && std::filesystem::exists(path.concat(suffix), ignored);
}

}  // namespace

extern "C" ssize_t write(int fd, const void* buf, size_t n) {
  while (HasFault(fd, ".stalled")) usleep(10'000);
  if (!HasFault(fd, ".full")) return syscall(SYS_write, fd, buf, n);
  errno = ENOSPC;
  return -1;
}

extern "C" int fdatasync(int fildes) {
  while (HasFault(fildes, ".unsynced")) usleep(10'000);
  return static_cast<int>(syscall(SYS_fdatasync, fildes));
}
