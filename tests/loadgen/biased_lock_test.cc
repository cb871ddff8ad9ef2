#include "loadgen/biased_lock.h"

#include <gtest/gtest.h>

#include <array>
#include <mutex>
#include <vector>

namespace capsule::loadgen {
namespace {

struct Counter {
  BiasedLock lock;
  uint64_t value = 0;
};

TEST(BiasedLockTest, ExcludesHoldersAndOtherThreads) {
  constexpr uint64_t kRoundCount = 2000;
  // Long enough for a bias.
  constexpr uint64_t kIncrementsPerRound = 1000;
  std::array<Counter, 4> counters;
  std::array<LockHolder, 2> holders;
  std::vector<std::jthread> threads;
  threads.reserve(holders.size());
  for (LockHolder& holder : holders) {
    threads.emplace_back([&counters, &holder] {
      for (uint64_t round = 0; round < kRoundCount; ++round) {
        for (uint64_t index = 0; index < kIncrementsPerRound; ++index) {
          Counter& counter = counters[round % 2 * 2 + index % 2];
          holder.Acquire(counter.lock);
          ++counter.value;
        }
        holder.Release();
      }
    });
  }
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    Counter& counter = counters[round % counters.size()];
    const std::lock_guard lock(counter.lock);
    ++counter.value;
  }
  threads.clear();
  for (Counter& counter : counters) {
    const std::lock_guard lock(counter.lock);
    EXPECT_EQ(counter.value,
              (holders.size() * kIncrementsPerRound + 1) * kRoundCount / counters.size());
  }
}

}  // namespace
}  // namespace capsule::loadgen
