// The limit on the size of this process's files, which applies to files in memory too.
#pragma once

#include <sys/mman.h>
#include <sys/resource.h>

#include "base/file.h"

namespace capsule {

inline uint64_t GetFileSizeLimit() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_FSIZE, &limit);
  return limit.rlim_cur;
}

// A memfd that can be sealed. It checks the limit first, because exceeding it raises SIGXFSZ, and
// a library must not change how its host program handles that signal.
inline absl::StatusOr<FileDescriptor> CreateMemoryFile(const char* name, size_t byte_count) {
  if (byte_count > GetFileSizeLimit()) {
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "the memory file {} needs a file size limit (ulimit -f) of {} bytes", name,
                     byte_count);
  }
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() || ftruncate(file.get(), static_cast<off_t>(byte_count)) != 0) {
    return MakeErrnoError("cannot create the memory file {}", name);
  }
  return file;
}

}  // namespace capsule
