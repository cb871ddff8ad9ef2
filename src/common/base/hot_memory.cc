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

  void Reserve(size_t byte_count) {
    for (size_t reserved_bytes = 0; reserved_bytes < byte_count; reserved_bytes += kHugePageBytes) {
      std::byte* const region = AllocateRegion(/*is_huge_page=*/true);
      std::fill_n(region, kHugePageBytes, std::byte());
      const std::scoped_lock lock(GetHotMemoryMutex());
      spare_regions_ = new (region) FreeBlock{spare_regions_};
    }
  }

 private:
  static constexpr size_t kHugePageBytes = size_t{2} << 20;

  struct FreeBlock {
    FreeBlock* next;
  };

  static size_t CountLines(size_t byte_count) {
    return (std::max<size_t>(byte_count, 1) + kCacheLineBytes - 1) / kCacheLineBytes;
  }

  static std::byte* AllocateRegion(bool is_huge_page) {
    void* const region = operator new(kHugePageBytes, std::align_val_t{kHugePageBytes});
    // A refusal costs only speed.
    if (is_huge_page) madvise(region, kHugePageBytes, MADV_HUGEPAGE);
    return static_cast<std::byte*>(region);
  }

  void AddRegion() {
    // A process with a few channels must not pay for a whole huge page.
    next_ = spare_regions_ != nullptr
                ? reinterpret_cast<std::byte*>(std::exchange(spare_regions_, spare_regions_->next))
                : AllocateRegion(/*is_huge_page=*/next_ != nullptr);
    region_end_ = next_ + kHugePageBytes;
  }

  // The unused part of the newest region.
  std::byte* next_ = nullptr;
  std::byte* region_end_ = nullptr;
  FreeBlock* spare_regions_ = nullptr;
  // By line count.
  std::array<FreeBlock*, kMaxHotBlockBytes / kCacheLineBytes + 1> free_blocks_{};
};

constinit HotArena hot_arena;

}  // namespace

void* AllocateHotMemory(size_t byte_count) {
  if (HotArena::Serves(byte_count)) return hot_arena.Allocate(byte_count);
  return operator new(byte_count, std::align_val_t{kCacheLineBytes});
}

void ReserveHotMemory(size_t byte_count) {
  if (HotArena::Serves(kCacheLineBytes)) hot_arena.Reserve(byte_count);
}

void FreeHotMemory(void* block, size_t byte_count) {
  if (HotArena::Serves(byte_count)) return hot_arena.Free(block, byte_count);
  operator delete(block, std::align_val_t{kCacheLineBytes});
}

}  // namespace capsule
