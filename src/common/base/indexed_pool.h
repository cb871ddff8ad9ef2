// A pool of objects that are addressed by index.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/hot_memory.h"
#include "base/prefetch.h"

namespace capsule {

// Grows to the peak number of objects in use. Prefers low indexes, so the working set is dense
// again as soon as a backlog has drained. An object is constructed once and keeps its contents
// while it is free. Not thread-safe.
template <typename Object>
class IndexedPool {
 public:
  // Invalidates every reference to an object.
  uint32_t Acquire() {
    if (reserved_mask_ == 0) [[unlikely]] {
      ReserveObjects();
    }
    ++used_count_;
    const uint32_t index = reserved_base_ + std::countr_zero(reserved_mask_);
    reserved_mask_ &= reserved_mask_ - 1;
    return index;
  }

  // Loads the first `byte_count` bytes of the object that Acquire will probably return.
  void PrefetchNext(size_t byte_count = sizeof(Object)) const {
    const size_t index = reserved_base_ + std::countr_zero(reserved_mask_);
    if (reserved_mask_ != 0) PrefetchBytes(&objects_[index], byte_count);
  }

  void Release(uint32_t index) {
    --used_count_;
    // A pool with few objects in use keeps using the same low ones, which are in the processor's
    // caches.
    if (used_count_ < kMaxHotCount && (index | reserved_base_) < kMaskBits) {
      reserved_mask_ |= uint64_t{1} << index % kMaskBits;
      return;
    }
    free_masks_[index / kMaskBits] |= uint64_t{1} << index % kMaskBits;
    first_mask_index_ = std::min<size_t>(first_mask_index_, index / kMaskBits);
  }

  // Requires index < size().
  Object& operator[](uint32_t index) { return objects_[index]; }
  const Object& operator[](uint32_t index) const { return objects_[index]; }

  // With the free objects.
  size_t size() const { return objects_.size(); }
  size_t used_count() const { return used_count_; }

 private:
  static constexpr size_t kMaskBits = 64;
  static constexpr size_t kMaxHotCount = 8;
  // Copying a larger pool would stall its thread for milliseconds, so it gets address space for
  // kLargeCapacity objects at once. Pages are touched only as they are needed.
  static constexpr size_t kMaxSmallCapacity = std::bit_floor((size_t{1} << 20) / sizeof(Object));
  static constexpr size_t kLargeCapacity = 64 * kMaxSmallCapacity;

  // Takes the free objects of the first mask that has any, and prefetches them.
  [[gnu::noinline]] void ReserveObjects() {
    if (used_count_ == objects_.size()) Grow();
    while (free_masks_[first_mask_index_] == 0) ++first_mask_index_;
    reserved_mask_ = std::exchange(free_masks_[first_mask_index_], 0);
    reserved_base_ = first_mask_index_ * kMaskBits;
    for (uint64_t mask = reserved_mask_; mask != 0; mask &= mask - 1) {
      Prefetch(&objects_[reserved_base_ + std::countr_zero(mask)]);
    }
  }

  void Grow() {
    const size_t old_size = objects_.size();
    const size_t added_count = std::clamp<size_t>(old_size, 1, kMaskBits);
    if (old_size == kMaxSmallCapacity) objects_.reserve(kLargeCapacity);
    objects_.resize(old_size + added_count);
    first_mask_index_ = old_size / kMaskBits;
    free_masks_.resize(first_mask_index_ + 1);
    free_masks_.back() = ~uint64_t{0} >> (kMaskBits - added_count) << old_size % kMaskBits;
  }

  HotVector<Object> objects_;
  // The objects that Acquire returns next: a bit for each, from index reserved_base_ on.
  uint64_t reserved_mask_ = 0;
  size_t reserved_base_ = 0;
  size_t used_count_ = 0;
  // Every earlier mask is 0.
  size_t first_mask_index_ = 0;
  // A bit for each of the other free objects.
  HotVector<uint64_t> free_masks_;
};

}  // namespace capsule
