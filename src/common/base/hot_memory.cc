#include "base/hot_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "base/fork.h"

namespace capsule {
namespace {

class HotArena {
 public:
  // The sanitizers check only the blocks of operator new.
  static bool Serves([[maybe_unused]] size_t byte_count) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    return false;
#else
    return byte_count <= kMaxHotBlockBytes;
#endif
  }

  void* Allocate(size_t byte_count) {
    const size_t line_count = CountLines(byte_count);
    const std::scoped_lock lock(GetHotMemoryMutex());
    if (FreeBlock*& first = free_blocks_[line_count]; first != nullptr) {
      return std::exchange(first, first->next);
    }
    const auto block_bytes = static_cast<ptrdiff_t>(line_count * kCacheLineBytes);
    if (region_end_ - next_ < block_bytes) AddRegion();
    return std::exchange(next_, next_ + block_bytes);
  }

  void Free(void* block, size_t byte_count) {
    const std::scoped_lock lock(GetHotMemoryMutex());
    FreeBlock*& first = free_blocks_[CountLines(byte_count)];
    first = new (block) FreeBlock{first};
  }

 private:
  static constexpr size_t kHugePageBytes = size_t{2} << 20;

  struct FreeBlock {
    FreeBlock* next;
  };

  static size_t CountLines(size_t byte_count) {
    return (std::max<size_t>(byte_count, 1) + kCacheLineBytes - 1) / kCacheLineBytes;
  }

  void AddRegion() {
    // A process with a few channels must not pay for a whole huge page.
    const bool is_first = next_ == nullptr;
    next_ = static_cast<std::byte*>(operator new(kHugePageBytes, std::align_val_t{kHugePageBytes}));
    region_end_ = next_ + kHugePageBytes;
    // A refusal costs only speed.
    if (!is_first) madvise(next_, kHugePageBytes, MADV_HUGEPAGE);
  }

  // The unused part of the newest region.
  std::byte* next_ = nullptr;
  std::byte* region_end_ = nullptr;
  // By line count.
  std::array<FreeBlock*, kMaxHotBlockBytes / kCacheLineBytes + 1> free_blocks_{};
};

constinit HotArena hot_arena;

}  // namespace

void* AllocateHotMemory(size_t byte_count) {
  if (HotArena::Serves(byte_count)) return hot_arena.Allocate(byte_count);
  return operator new(byte_count, std::align_val_t{kCacheLineBytes});
}

void FreeHotMemory(void* block, size_t byte_count) {
  if (HotArena::Serves(byte_count)) return hot_arena.Free(block, byte_count);
  operator delete(block, std::align_val_t{kCacheLineBytes});
}

}  // namespace capsule
