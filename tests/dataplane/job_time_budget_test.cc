#include "dataplane/job_time_budget.h"

#include <gtest/gtest.h>

namespace capsule::dataplane {
namespace {

using namespace std::chrono_literals;

class JobTimeBudgetTest : public testing::Test {
 protected:
  // Uses all the time of a round, and returns it.
  Duration RunRound(bool has_unfinished_job = true) {
    const TimePoint start = now_;
    now_ = budget_.StartRound(start);
    budget_.EndRound(now_, has_unfinished_job);
    return now_ - start;
  }

  JobTimeBudget budget_;
  TimePoint now_;
};

TEST_F(JobTimeBudgetTest, GivesAnUnfinishedJobAThirdOfTheGapWithinFixedBounds) {
  EXPECT_EQ(RunRound(), 30us);
  EXPECT_EQ(RunRound(), 30us);
  now_ += 180us;
  EXPECT_EQ(RunRound(), 60us);
  now_ += 1h;
  EXPECT_EQ(RunRound(), 100us);
}

TEST_F(JobTimeBudgetTest, StartsANewJobWithTheShortestRound) {
  RunRound(/*has_unfinished_job=*/false);
  now_ += 1s;
  EXPECT_EQ(RunRound(), 30us);
}

}  // namespace
}  // namespace capsule::dataplane
