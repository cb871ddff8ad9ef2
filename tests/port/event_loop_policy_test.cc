#include "port/event_loop_policy.h"

#include <gtest/gtest.h>

#include "port/busy_thread.h"

namespace capsule::port {
namespace {

class EventLoopPolicyTest : public testing::Test {
 protected:
  EventLoopPolicyTest() {
    policy_.Enable();
    MakeThreadBusy(now_);
  }

  void RunPoll(bool has_completions) {
    policy_.StartPoll(
        now_, {.uses_rings = uses_rings_, .has_pending_capsules = true, .has_due_batch = false});
    policy_.EndPoll(now_, has_completions);
  }

  // Returns how many of 256 replies needed a doorbell.
  int CountDoorbells(bool queries_deadline = true, bool polls_before_reply = true) {
    int doorbell_count = 0;
    for (int count = 0; count < 256; ++count) {
      if (queries_deadline) {
        EXPECT_TRUE(policy_.HandleDeadlineQuery() || policy_.NeedsDoorbells());
      }
      if (polls_before_reply) RunPoll(/*has_completions=*/false);
      doorbell_count += policy_.NeedsDoorbells() ? 1 : 0;
      RunPoll(/*has_completions=*/true);
    }
    return doorbell_count;
  }

  TimePoint now_ = Clock::now();
  bool uses_rings_ = true;
  EventLoopPolicy policy_;
};

TEST_F(EventLoopPolicyTest, BusyLoopNeedsDoorbellsOnlyForTheCheck) {
  EXPECT_EQ(CountDoorbells(), EventLoopPolicy::kCheckedPollCount);
  EXPECT_EQ(CountDoorbells(), EventLoopPolicy::kCheckedPollCount);
}

TEST_F(EventLoopPolicyTest, LoopThatIgnoresOrDelaysTheDeadlineGetsEveryDoorbell) {
  EXPECT_EQ(CountDoorbells(/*queries_deadline=*/false), 256);
  EXPECT_EQ(CountDoorbells(/*queries_deadline=*/true, /*polls_before_reply=*/false), 256);
}

TEST_F(EventLoopPolicyTest, LoopSleepsAgainWhenItsLoadEnds) {
  CountDoorbells();
  now_ += std::chrono::milliseconds(10);
  RunPoll(/*has_completions=*/false);
  EXPECT_TRUE(policy_.NeedsDoorbells());
  EXPECT_FALSE(policy_.HandleDeadlineQuery());
}

TEST_F(EventLoopPolicyTest, UdpChannelIsNeverDueEarly) {
  uses_rings_ = false;
  EXPECT_EQ(CountDoorbells(), 256);
  EXPECT_FALSE(policy_.HandleDeadlineQuery());
}

}  // namespace
}  // namespace capsule::port
