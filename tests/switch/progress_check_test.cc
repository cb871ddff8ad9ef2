#include "switch/progress_check.h"

#include <gtest/gtest.h>

namespace capsule::control {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMaxCpuTime = milliseconds(50);
constexpr TimePoint kFirstTurn(milliseconds(1));
constexpr TimePoint kSecondTurn(milliseconds(2));
constexpr ThreadState kBlocked = {false, milliseconds(900)};

ThreadState MakeRunnableState(Duration added_cpu_time = {}) {
  return {true, kBlocked.cpu_time + added_cpu_time};
}

TEST(ProgressCheckTest, ATurnDuringAWaitProvesTheThreadAliveOnce) {
  ProgressCheck check(kMaxCpuTime);
  EXPECT_FALSE(check.CheckProgress(kFirstTurn, kBlocked));
  EXPECT_TRUE(check.CheckProgress(kSecondTurn, kBlocked));
  EXPECT_FALSE(check.CheckProgress(kSecondTurn, kBlocked));
  EXPECT_FALSE(check.CheckProgress(kSecondTurn, kBlocked));
}

TEST(ProgressCheckTest, ATurnBeforeTheWaitProvesNothing) {
  ProgressCheck check(kMaxCpuTime);
  EXPECT_FALSE(check.CheckProgress(kFirstTurn, kBlocked));
  check.EndWait();
  EXPECT_FALSE(check.CheckProgress(kSecondTurn, kBlocked));
  EXPECT_FALSE(check.CheckProgress(kSecondTurn, kBlocked));
}

TEST(ProgressCheckTest, AThreadIsAliveForAsLongAsItWaitsForACore) {
  ProgressCheck check(kMaxCpuTime);
  EXPECT_FALSE(check.CheckProgress(kFirstTurn, MakeRunnableState()));
  for (int index = 0; index < 1000; ++index) {
    EXPECT_TRUE(check.CheckProgress(kFirstTurn, MakeRunnableState()));
  }
  EXPECT_FALSE(check.CheckProgress(kFirstTurn, kBlocked));
}

TEST(ProgressCheckTest, AThreadThatSpinsIsNeverAlive) {
  ProgressCheck check(kMaxCpuTime);
  for (int index = 0; index < 1000; ++index) {
    EXPECT_FALSE(check.CheckProgress(kFirstTurn, MakeRunnableState(Duration(index))));
  }
}

TEST(ProgressCheckTest, AStarvedThreadHangsOnceItsTurnHasUsedTheMaximumCpuTime) {
  ProgressCheck check(kMaxCpuTime);
  EXPECT_FALSE(check.CheckProgress(kFirstTurn, MakeRunnableState()));
  for (const Duration cpu_time : {kMaxCpuTime - Duration(1), kMaxCpuTime}) {
    EXPECT_FALSE(check.CheckProgress(kFirstTurn, MakeRunnableState(cpu_time)));
    EXPECT_EQ(check.CheckProgress(kFirstTurn, MakeRunnableState(cpu_time)), cpu_time < kMaxCpuTime);
  }
  EXPECT_TRUE(check.CheckProgress(kSecondTurn, MakeRunnableState(2 * kMaxCpuTime)));
  EXPECT_TRUE(check.CheckProgress(kSecondTurn, MakeRunnableState(2 * kMaxCpuTime)));
}

}  // namespace
}  // namespace capsule::control
