// A pool of objects that are addressed by index and never move.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

namespace capsule {

// Grows to the peak number of objects in use, without copying. Hands out the lowest free index, so
// the working set is dense again as soon as a backlog has drained. An object is constructed once
// and keeps its contents while it is free. Not thread-safe.
//
// Chunk k holds the indexes [2^k - 1, 2^(k+1) - 1).
template <typename Object>
class IndexedPool {
 public:
  static constexpr uint32_t kIndexBits = 26;

  IndexedPool() = default;
  IndexedPool(const IndexedPool&) = delete;
  IndexedPool& operator=(const IndexedPool&) = delete;
  ~IndexedPool() {
    for (uint32_t index = 0; index < size_; ++index) std::destroy_at(&(*this)[index]);
    for (size_t chunk = 0; chunks_[chunk] != nullptr; ++chunk) {
      std::allocator<Object>().deallocate(chunks_[chunk], size_t{1} << chunk);
    }
  }

  // Requires fewer than 2^kIndexBits objects in use.
  uint32_t Acquire() {
    if (used_count_++ == size_) [[unlikely]] {
      return Grow();
    }
    while (free_masks_[first_mask_index_] == 0) ++first_mask_index_;
    uint64_t& mask = free_masks_[first_mask_index_];
    const uint32_t index = first_mask_index_ * kMaskBits + std::countr_zero(mask);
    mask &= mask - 1;
    // Free objects tend to be neighbors.
    __builtin_prefetch(&(*this)[std::min(index + kPrefetchDistance, size_ - 1)]);
    return index;
  }

  void Release(uint32_t index) {
    --used_count_;
    free_masks_[index / kMaskBits] |= uint64_t{1} << index % kMaskBits;
    first_mask_index_ = std::min(first_mask_index_, index / kMaskBits);
  }

  // Requires index < size().
  Object& operator[](uint32_t index) const {
    const int chunk = std::bit_width((index + 1) | 1) - 1;
    return chunks_[chunk][(index + 1) ^ (1U << chunk)];
  }

  // With the free objects.
  uint32_t size() const { return size_; }
  uint32_t used_count() const { return used_count_; }

 private:
  static constexpr uint32_t kMaskBits = 64;
  static constexpr uint32_t kPrefetchDistance = 6;

  // Constructs one object, so that the pages of a new chunk are touched only as they are needed.
  [[gnu::noinline]] uint32_t Grow() {
    const uint32_t index = size_++;
    if (std::has_single_bit(size_)) {
      chunks_[std::countr_zero(size_)] = std::allocator<Object>().allocate(size_);
    }
    if (index % kMaskBits == 0) free_masks_.push_back(0);
    new (&(*this)[index]) Object;
    return index;
  }

  uint32_t size_ = 0;
  uint32_t used_count_ = 0;
  // Every earlier mask is 0.
  uint32_t first_mask_index_ = 0;
  // One bit for each object.
  std::vector<uint64_t> free_masks_;
  std::array<Object*, kIndexBits + 2> chunks_{};
};

}  // namespace capsule
