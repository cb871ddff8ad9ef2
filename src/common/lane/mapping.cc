#include "lane/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "base/file_size_limit.h"

namespace capsule::lane {
namespace {

constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
constexpr size_t kPageBytes = 4096;
constexpr size_t kFileBytes = (sizeof(LaneMemory) / kPageBytes + 2) * kPageBytes;
static_assert(Mapping::kOffsetCount * alignof(LaneMemory) <= kPageBytes);

// A writer takes the lowest free chunk, so all those after an empty one are empty too. Reading them
// would allocate their pages.
void CopyUsedChunks(std::span<const Word> words, Word* destination) {
  while (!words.empty()) {
    const std::span chunk = words.first(std::min<size_t>(words.size(), kChunkLines * kLineWords));
    if (std::ranges::none_of(chunk, std::identity())) return;
    destination = std::ranges::copy(chunk, destination).out;
    words = words.subspan(chunk.size());
  }
}

}  // namespace

FileDescriptor CreateLaneFile() {
  absl::StatusOr<FileDescriptor> file = CreateMemoryFile("capsule-lane", kFileBytes);
  const bool is_sealed = file.ok() && fcntl(file->get(), F_ADD_SEALS, kSeals) == 0;
  return is_sealed ? *std::move(file) : FileDescriptor();
}

Mapping::Mapping(const FileDescriptor& file, uint32_t offset_index) {
  const int seals = fcntl(file.get(), F_GET_SEALS);
  struct stat status = {};
  if (seals < 0 || (seals & kSeals) != kSeals || fstat(file.get(), &status) != 0 ||
      status.st_size != kFileBytes) {
    return;
  }
  void* start = mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return;
  start_.reset(static_cast<std::byte*>(start));
  memory_ = reinterpret_cast<LaneMemory*>(start_.get() +
                                          offset_index % kOffsetCount * alignof(LaneMemory));
}

void Mapping::Prefault() const {
  // A load maps a page of a memory file as writable.
  const auto touch = [](const Word* word) { __atomic_load_n(word, __ATOMIC_RELAXED); };
  memory_->to_switch_control.released_count.load();
  for (const LaneMemory::Ring* ring : {&memory_->to_switch, &memory_->to_tenant}) {
    for (uint32_t chunk = 0; chunk < 3; ++chunk) touch(&(*ring)[chunk * kChunkLines * kLineWords]);
  }
}

size_t Mapping::CountResidentBytes() const {
  std::array<unsigned char, kFileBytes / kPageBytes> pages = {};
  mincore(start_.get(), kFileBytes, pages.data());
  return kPageBytes *
         std::ranges::count_if(pages, [](unsigned char page) { return page % 2 != 0; });
}

void Mapping::DiscardPages() const { madvise(start_.get(), kFileBytes, MADV_REMOVE); }

bool Mapping::MoveContents(Mapping destination) {
  std::memcpy(static_cast<void*>(destination.memory_), memory_, offsetof(LaneMemory, programs));
  CopyUsedChunks(memory_->programs, destination.memory_->programs.data());
  CopyUsedChunks(memory_->to_switch, destination.memory_->to_switch.data());
  CopyUsedChunks(memory_->to_tenant, destination.memory_->to_tenant.data());
  if (mremap(destination.start_.get(), kFileBytes, kFileBytes, MREMAP_MAYMOVE | MREMAP_FIXED,
             start_.get()) == MAP_FAILED) {
    return false;
  }
  std::ignore = destination.start_.release();
  return true;
}

void Mapping::Unmapper::operator()(std::byte* start) const { munmap(start, kFileBytes); }

}  // namespace capsule::lane
