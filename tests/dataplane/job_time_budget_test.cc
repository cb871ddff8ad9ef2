#include "dataplane/job_time_budget.h"

#include <gtest/gtest.h>

namespace capsule::dataplane {
namespace {

using namespace std::chrono_literals;

class JobTimeBudgetTest : public testing::Test {
 protected:
  // Uses all the time of a round, and returns it.
  Duration RunRound(bool needs_more_time = true) {
    const TimePoint start = now_;
    now_ = budget_.StartRound(start);
    budget_.EndRound(now_, needs_more_time);
    return now_ - start;
  }

  JobTimeBudget budget_;
  TimePoint now_;
};

TEST_F(JobTimeBudgetTest, LengthensRoundsUntilNoJobRemains) {
  EXPECT_EQ(RunRound(), 30us);
  EXPECT_EQ(RunRound(), 120us);
  EXPECT_EQ(RunRound(), 480us);
  EXPECT_EQ(RunRound(/*needs_more_time=*/false), 480us);
  EXPECT_EQ(RunRound(), 30us);
}

TEST_F(JobTimeBudgetTest, KeepsRoundsShortUnderContinuousJobs) {
  while (now_ < TimePoint(10ms)) RunRound();
  while (now_ < TimePoint(1s)) {
    const Duration duration = RunRound();
    ASSERT_GE(duration, 60us);
    ASSERT_LT(duration, 61us);
  }
}

TEST_F(JobTimeBudgetTest, SavesBoundedCreditWhileThereAreNoJobs) {
  while (now_ < TimePoint(10ms)) RunRound();
  now_ += 1h;
  int long_round_count = 0;
  while (RunRound() == 480us) ++long_round_count;
  EXPECT_EQ(long_round_count, 7);
}

}  // namespace
}  // namespace capsule::dataplane
