// Memory for the small objects that each capsule touches. From malloc they would lie between cold
// ones, each on a page of its own, and a thread with hundreds of channels would wait for page
// walks.
#pragma once

#include <cstddef>
#include <new>
#include <vector>

namespace capsule {

inline constexpr size_t kCacheLineBytes = 64;
// Larger blocks come from operator new.
inline constexpr size_t kMaxHotBlockBytes = 8192;

// Returns whole cache lines. Beyond the first 2 MiB of a process they are on transparent huge
// pages. Freed blocks are reused, and never returned to the system. Both are thread-safe.
void* AllocateHotMemory(size_t byte_count);
// `byte_count` is that of the allocation.
void FreeHotMemory(void* block, size_t byte_count);

// Makes memory resident for later allocations. In a virtual machine, the first touch of a huge page
// can hold its thread for 10 ms.
void ReserveHotMemory(size_t byte_count);

// As a base class, it puts the objects that `new` creates into hot memory.
struct HotObject {
  // NOLINTNEXTLINE(misc-new-delete-overloads): its operator delete is the sized one.
  static void* operator new(size_t byte_count) { return AllocateHotMemory(byte_count); }
  static void operator delete(void* block, size_t byte_count) { FreeHotMemory(block, byte_count); }
};

template <typename Element>
struct HotAllocator {
  using value_type = Element;  // NOLINT(readability-identifier-naming)

  HotAllocator() = default;
  template <typename Other>
  explicit HotAllocator(const HotAllocator<Other>& /*other*/) {}

  // NOLINTBEGIN(readability-identifier-naming,bugprone-sizeof-expression)
  Element* allocate(size_t count) {
    static_assert(alignof(Element) <= kCacheLineBytes);
    return static_cast<Element*>(AllocateHotMemory(count * sizeof(Element)));
  }
  void deallocate(Element* elements, size_t count) {
    FreeHotMemory(static_cast<void*>(elements), count * sizeof(Element));
  }
  // NOLINTEND(readability-identifier-naming,bugprone-sizeof-expression)

  bool operator==(const HotAllocator&) const = default;
};

template <typename Element>
using HotVector = std::vector<Element, HotAllocator<Element>>;

}  // namespace capsule
