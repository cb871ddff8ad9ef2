#include "base/hot_memory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <random>
#include <span>
#include <thread>

namespace capsule {
namespace {

// Allocates and frees blocks of all sizes, and checks that no other block overwrites them.
void CheckRandomBlocks(uint32_t seed) {
  std::mt19937 random(seed);
  std::vector<std::span<uint8_t>> blocks(1000);
  for (int step = 0; step < 6000; ++step) {
    const size_t index = step < 5000 ? random() % blocks.size() : step - 5000;
    const auto value = static_cast<uint8_t>(index + seed);
    std::span<uint8_t>& block = blocks[index];
    if (!block.empty()) {
      ASSERT_EQ(std::ranges::count(block, value), block.size());
      FreeHotMemory(block.data(), block.size());
    }
    if (step >= 5000) continue;
    const size_t byte_count = 1 + random() % (kMaxHotBlockBytes + 1000);
    block = {static_cast<uint8_t*>(AllocateHotMemory(byte_count)), byte_count};
    ASSERT_EQ(reinterpret_cast<uintptr_t>(block.data()) % kCacheLineBytes, 0);
    std::ranges::fill(block, value);
  }
}

TEST(HotMemoryTest, ConcurrentThreadsGetAlignedAndDisjointBlocks) {
  const std::jthread other_thread(CheckRandomBlocks, 1);
  CheckRandomBlocks(2);
}

TEST(HotMemoryTest, BlocksOfReservedMemoryAreDisjoint) {
  const std::jthread other_thread(CheckRandomBlocks, 3);
  ReserveHotMemory(3 << 20);
  CheckRandomBlocks(4);
}

TEST(HotMemoryTest, DerivedObjectReturnsAllOfItsBlockForReuse) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer build takes every block from operator new";
#endif
  struct Base : HotObject {
    virtual ~Base() = default;
  };
  struct Derived : Base {
    std::array<char, 1000> bytes{};
  };
  std::unique_ptr<Base> object = std::make_unique<Derived>();
  const auto address = reinterpret_cast<uintptr_t>(object.get());
  object.reset();
  object = std::make_unique<Derived>();
  EXPECT_EQ(reinterpret_cast<uintptr_t>(object.get()), address);
}

}  // namespace
}  // namespace capsule
