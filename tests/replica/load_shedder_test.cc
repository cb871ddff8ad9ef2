#include "replica/load_shedder.h"

#include <gtest/gtest.h>

#include <deque>

namespace capsule::replica {
namespace {

using std::chrono::milliseconds;

// A leader that completes `capacity` changes in each millisecond, in arrival order.
class LoadShedderTest : public testing::Test {
 protected:
  struct Totals {
    int completed_count = 0;
    int refused_count = 0;
    Duration max_latency{};
  };

  Totals RunFor(milliseconds duration, int arrival_count, int capacity) {
    Totals totals;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += milliseconds(1)) {
      for (int index = 0; index < arrival_count; ++index) {
        if (shedder_.CheckCapacity(now_).ok()) {
          queue_.emplace_back(shedder_.BeginChange(++last_tenant_key_, now_), now_);
        } else {
          ++totals.refused_count;
        }
      }
      for (int index = 0; index < capacity && !queue_.empty(); ++index, queue_.pop_front()) {
        shedder_.EndChange(queue_.front().first);
        totals.max_latency = std::max(totals.max_latency, now_ - queue_.front().second);
        ++totals.completed_count;
      }
    }
    return totals;
  }

  LoadShedder shedder_;
  TimePoint now_;
  uint64_t last_tenant_key_ = 0;
  std::deque<std::pair<LoadShedder::Ticket, TimePoint>> queue_;
};

TEST_F(LoadShedderTest, RefusesOnlyTheExcessOfABurstAndRecoversWithinASecond) {
  EXPECT_EQ(RunFor(milliseconds(2000), 2, 5).refused_count, 0);
  const Totals burst = RunFor(milliseconds(5000), 10, 5);
  EXPECT_EQ(burst.completed_count, 25'000);
  EXPECT_GE(burst.refused_count, 25'000 - kMaxBacklogCount);
  EXPECT_LT(burst.max_latency, milliseconds(500));
  EXPECT_EQ(RunFor(milliseconds(500), 2, 5).refused_count, 0);
  EXPECT_EQ(RunFor(milliseconds(500), 2, 5).max_latency, Duration::zero());
}

TEST_F(LoadShedderTest, AdmitsAWholeBatch) {
  EXPECT_EQ(RunFor(milliseconds(100), 40, 0).refused_count, 0);
}

TEST_F(LoadShedderTest, RefusesNothingDuringAFailover) {
  EXPECT_EQ(RunFor(milliseconds(700), 2, 0).refused_count, 0);
}

TEST_F(LoadShedderTest, IgnoresChangesThatWaitForLong) {
  EXPECT_EQ(RunFor(milliseconds(10'000), 1, 0).refused_count, 0);
}

TEST_F(LoadShedderTest, OneTenantCannotGetOthersRefused) {
  for (size_t index = 0; index < 4 * kMaxBacklogCount; ++index) shedder_.BeginChange(0, now_);
  EXPECT_EQ(RunFor(milliseconds(900), 2, 5).refused_count, 0);
}

TEST_F(LoadShedderTest, LeavesACallWithItsOwnRequestIdToTheLeaderAndAdmitsARetry) {
  EXPECT_EQ(shedder_.CheckAttempt("0", now_).value(), "");
  for (size_t index = 0; index < kMaxBacklogCount; ++index) shedder_.BeginChange({}, now_);
  now_ += kMaxBurstDuration;
  const absl::Status refusal = shedder_.CheckAttempt(std::nullopt, now_).status();
  EXPECT_TRUE(absl::IsResourceExhausted(refusal));
  EXPECT_EQ(shedder_.CheckAttempt("0", now_).value(), GetMessage(refusal));
  EXPECT_EQ(shedder_.CheckAttempt("1", now_).value(), "");
}

TEST_F(LoadShedderTest, CountsEveryChangeOfTheOperator) {
  for (size_t index = 0; index < kMaxBacklogCount; ++index) shedder_.BeginChange({}, now_);
  EXPECT_TRUE(absl::IsResourceExhausted(shedder_.CheckCapacity(now_ + kMaxBurstDuration)));
}

}  // namespace
}  // namespace capsule::replica
