#include "pipeline/memory.h"

#include <sys/mman.h>

#include <cerrno>
#include <memory>

#include "base/check.h"

namespace capsule::pipeline {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kPageBytes = 4096;
constexpr size_t kWordCount = kBlocksPerSwitch * kBlockWords;
constexpr size_t kUsedBytes = kWordCount * sizeof(Word) + kBlocksPerSwitch * sizeof(DirtyMask);
constexpr size_t kAlignedBytes =
    (kUsedBytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
constexpr size_t kMappingBytes = kAlignedBytes + kHugePageBytes;

}  // namespace

Memory::Memory()
    : mapping_(mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1,
                    0)) {
  CAPSULE_CHECK(mapping_ != MAP_FAILED, "cannot map {} bytes: errno {}", kMappingBytes, errno);
  void* start = mapping_;
  size_t available_bytes = kMappingBytes;
  words_ = static_cast<Word*>(std::align(kHugePageBytes, kAlignedBytes, start, available_bytes));
  dirty_masks_ = reinterpret_cast<DirtyMask*>(words_ + kWordCount);
}

Memory::~Memory() { munmap(mapping_, kMappingBytes); }

void Memory::MakeResident() {
  // Refused where the kernel has no transparent huge pages, which only costs speed.
  madvise(words_, kAlignedBytes, MADV_HUGEPAGE);
  volatile Word* words = words_;
  for (size_t index = 0; index < kUsedBytes / sizeof(Word); index += kPageBytes / sizeof(Word)) {
    words[index] = words[index];
  }
}

}  // namespace capsule::pipeline
