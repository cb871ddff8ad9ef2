#include "base/indexed_pool.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace capsule {
namespace {

using Object = std::array<uint64_t, 8>;

TEST(IndexedPoolTest, ObjectsInUseAreDistinctAndSurviveGrowth) {
  IndexedPool<Object> pool;
  std::mt19937 random(1);
  std::vector<std::pair<uint32_t, uint64_t>> used;
  for (uint64_t step = 0; step < 200'000; ++step) {
    if (used.empty() || random() % 5 < 3) {
      used.emplace_back(pool.Acquire(), step);
      pool[used.back().first][0] = step;
      continue;
    }
    std::swap(used[random() % used.size()], used.back());
    ASSERT_EQ(pool[used.back().first][0], used.back().second);
    pool.Release(used.back().first);
    used.pop_back();
  }
  EXPECT_EQ(pool.used_count(), used.size());
  for (const auto& [index, step] : used) ASSERT_EQ(pool[index][0], step);
}

TEST(IndexedPoolTest, UsesLowIndexesAgainAfterABacklog) {
  IndexedPool<Object> pool;
  std::vector<uint32_t> indexes(6400);
  for (uint32_t& index : indexes) index = pool.Acquire();
  std::ranges::shuffle(indexes, std::mt19937(1));
  for (const uint32_t index : indexes) pool.Release(index);
  for (int count = 0; count < 128; ++count) EXPECT_LT(pool.Acquire(), 128);
  EXPECT_EQ(pool.size(), indexes.size());
}

}  // namespace
}  // namespace capsule
