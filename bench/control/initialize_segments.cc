// initialize_segments MEMBER_DIRECTORY: makes the file system write the preallocated space just
// ahead of the end of an etcd member's Raft log, until it is killed.
//
// The first write to a preallocated block also changes the file's metadata, which lengthens each
// sync. Avoiding that saves 0.3 ms of a resize at p50 and nothing at p99, so the allocator does not
// touch etcd's files. See journal/resize-tail.md.
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <array>
#include <thread>

#include "base/file.h"
#include "store/raft_log.h"

namespace capsule {
namespace {

constexpr std::chrono::milliseconds kStepInterval{50};
constexpr off_t kStepBytes = 128 << 10;
constexpr off_t kMaxLeadBytes = 4 * kStepBytes;

// Only marks cached pages dirty and changes no byte, so etcd may append meanwhile.
void RewriteRange(const FileDescriptor& file, off_t offset, size_t size) {
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), offset);
  if (mapping == MAP_FAILED) return;
  // Read-ahead would cache later pages, and SEEK_HOLE counts a cached page as data.
  madvise(mapping, size, MADV_RANDOM);
  madvise(mapping, size, MADV_POPULATE_WRITE);
  munmap(mapping, size);
  sync_file_range(file.get(), offset, size, SYNC_FILE_RANGE_WRITE);
}

bool HasLogReached(const FileDescriptor& file, off_t offset) {
  using Sector = std::array<char, 512>;
  Sector sector = {};
  return offset < 0 ||
         (pread(file.get(), sector.data(), sector.size(), offset) > 0 && sector != Sector{});
}

[[noreturn]] void InitializeSegments(const std::filesystem::path& member_directory) {
  std::filesystem::path segment_path;
  for (off_t end_offset = 0;; std::this_thread::sleep_for(kStepInterval)) {
    const std::vector<std::filesystem::path> segments = store::ListSegments(member_directory);
    if (segments.empty()) continue;
    if (std::exchange(segment_path, segments.back()) != segments.back()) end_offset = 0;
    const FileDescriptor file(open(segment_path.c_str(), O_RDWR | O_CLOEXEC));
    const off_t offset = lseek(file.get(), end_offset, SEEK_HOLE);
    if (offset < 0 || !HasLogReached(file, offset - kMaxLeadBytes)) continue;
    RewriteRange(file, offset, kStepBytes);
    end_offset = offset + kStepBytes;
  }
}

}  // namespace
}  // namespace capsule

int main(int argc, char** argv) {
  CLI::App app("Writes the preallocated space ahead of an etcd member's Raft log.");
  std::filesystem::path member_directory;
  app.add_option("member_directory", member_directory, "etcd/ in an allocator's data directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);
  capsule::InitializeSegments(member_directory);
}
