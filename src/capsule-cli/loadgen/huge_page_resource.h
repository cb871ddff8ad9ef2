// Memory on transparent huge pages, for the models' state.
#pragma once

#include <sys/mman.h>

#include <cstring>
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

  // Makes memory resident for later allocations. In a virtual machine, the first touch of a huge
  // page can hold its core for 10 ms.
  void Reserve(size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    while (spare_chunks_.size() * kChunkBytes < byte_count) {
      spare_chunks_.push_back(AllocateChunk(kChunkBytes));
    }
  }

 private:
  static constexpr size_t kPageBytes = size_t{2} << 20;
  static constexpr size_t kChunkBytes = 4 * kPageBytes;
  static constexpr size_t kLineBytes = 64;

  static std::byte* AllocateChunk(size_t byte_count) {
    auto* chunk = static_cast<std::byte*>(operator new(byte_count, std::align_val_t{kPageBytes}));
    // A refusal costs only speed.
    madvise(chunk, byte_count, MADV_HUGEPAGE);
    std::memset(chunk, 0, byte_count);
    return chunk;
  }

  std::byte* TakeChunk(size_t byte_count) {
    if (byte_count != kChunkBytes || spare_chunks_.empty()) return AllocateChunk(byte_count);
    std::byte* chunk = spare_chunks_.back();
    spare_chunks_.pop_back();
    return chunk;
  }

  void* do_allocate(size_t byte_count, size_t /*alignment*/) override {
    const std::scoped_lock lock(mutex_);
    std::vector<void*>& blocks = free_blocks_[byte_count];
    if (blocks.empty()) {
      // The extra lines keep the hot first entries of the blocks in different cache sets.
      const size_t stride = ((byte_count + kLineBytes - 1) / kLineBytes + 67) * kLineBytes;
      const size_t chunk_bytes = std::max(kChunkBytes, stride);
      std::byte* chunk = TakeChunk(chunk_bytes);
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
  std::vector<std::byte*> spare_chunks_;
  // By size.
  std::map<size_t, std::vector<void*>> free_blocks_;
};

}  // namespace capsule::loadgen
