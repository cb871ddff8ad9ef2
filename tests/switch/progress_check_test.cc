#include "switch/progress_check.h"

#include <gtest/gtest.h>

namespace capsule::control {
namespace {

using enum ProgressCheck::Verdict;

TEST(ProgressCheckTest, EachWakeupProvesAStarvedThreadAliveOnce) {
  ProgressCheck check;
  EXPECT_EQ(check.CheckProgress(false), kNeedsWakeup);
  check.RecordWakeup();
  EXPECT_EQ(check.CheckProgress(false), kAlive);
  EXPECT_EQ(check.CheckProgress(false), kNeedsWakeup);
  EXPECT_EQ(check.CheckProgress(false), kUnknown);
}

TEST(ProgressCheckTest, WakeupBeforeTheLastSuccessProvesNothing) {
  ProgressCheck check;
  EXPECT_EQ(check.CheckProgress(false), kNeedsWakeup);
  check.RecordWakeup();
  EXPECT_EQ(check.CheckProgress(true), kAlive);
  EXPECT_EQ(check.CheckProgress(false), kNeedsWakeup);
}

}  // namespace
}  // namespace capsule::control
