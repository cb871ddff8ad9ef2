// Memory on transparent huge pages, for the models' state.
#pragma once

#include <sys/mman.h>

#include <map>
#include <memory_resource>
#include <mutex>
#include <vector>

namespace capsule::loadgen {

// For many blocks of a few sizes, accessed at random. In a virtual machine a TLB miss stalls even a
// prefetch. Freed blocks are reused and never returned to the system. Thread-safe.
class HugePageResource : public std::pmr::memory_resource {
 public:
  static HugePageResource* Get() {
    static auto* resource = new HugePageResource;
    return resource;
  }

 private:
  static constexpr size_t kPageBytes = size_t{2} << 20;
  static constexpr size_t kChunkBytes = 4 * kPageBytes;
  static constexpr size_t kLineBytes = 64;

  void* do_allocate(size_t byte_count, size_t /*alignment*/) override {
    const std::scoped_lock lock(mutex_);
    std::vector<void*>& blocks = free_blocks_[byte_count];
    if (blocks.empty()) {
      // The extra lines keep the hot first entries of the blocks in different cache sets.
      const size_t stride = ((byte_count + kLineBytes - 1) / kLineBytes + 67) * kLineBytes;
      const size_t chunk_bytes = std::max(kChunkBytes, stride);
      auto* chunk =
          static_cast<std::byte*>(operator new(chunk_bytes, std::align_val_t{kPageBytes}));
      // A refusal costs only speed.
      madvise(chunk, chunk_bytes, MADV_HUGEPAGE);
      for (size_t index = chunk_bytes / stride; index-- > 0;)
        blocks.push_back(chunk + index * stride);
    }
    void* block = blocks.back();
    blocks.pop_back();
    return block;
  }

  void do_deallocate(void* block, size_t byte_count, size_t /*alignment*/) override {
    const std::scoped_lock lock(mutex_);
    free_blocks_[byte_count].push_back(block);
  }

  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::mutex mutex_;
  // By size.
  std::map<size_t, std::vector<void*>> free_blocks_;
};

}  // namespace capsule::loadgen
