#include <gmock/gmock.h>

#include "history/checker_fixture.h"

namespace capsule::history {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

// Another allocation is resized from 12 s to 14 s.
class BystanderLatencyTest : public CheckerTest {
 protected:
  // Reads take 100 us, except for every 50th during the resize.
  void AddTraffic(Micros slow_read_time, Micros echo_time) {
    Call& resize = AddCall(CallKind::kResize, 12'000);
    resize.allocation = kAllocation + 1;
    resize.row_counts = {kRowCount};
    resize.completed = 14'000 * kMillisecond;
    resize.result = {};
    for (Micros time_ms = 10'000; time_ms < 14'000; ++time_ms) {
      Capsule& read = AddSwap(time_ms, 0, 3);
      read.kind = CapsuleKind::kRead;
      read.completed =
          read.invoked + (time_ms >= 12'000 && time_ms % 50 == 0 ? slow_read_time : 100);
      history.echoes.push_back({read.invoked, read.invoked + echo_time});
    }
  }
};

TEST_F(BystanderLatencyTest, AcceptsLessThanOneMillisecondMore) {
  AddTraffic(1099, 50);
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  EXPECT_THAT(CheckHistory(history).inconclusive, IsEmpty());
}

TEST_F(BystanderLatencyTest, RejectsMoreOnAnIdleMachine) {
  AddTraffic(1200, 50);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("latency"));
}

TEST_F(BystanderLatencyTest, IsInconclusiveOnlyWhenASlowEchoCoversTheExcess) {
  AddTraffic(3000, 600);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("latency"));
  history.echoes.back().completed = history.echoes.back().invoked + 1900;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  EXPECT_THAT(CheckHistory(history).inconclusive, ElementsAre(Field(&Violation::check, "latency")));
}

TEST_F(BystanderLatencyTest, IsInconclusiveWhenTheAllocatorsWaitForACpu) {
  AddTraffic(3000, 50);
  history.stalls = {{StallKind::kAllocator, 12'000'000, 12'030'000}};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("latency"));
  history.stalls.push_back({StallKind::kAllocator, 13'000'000, 13'030'000});
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(BystanderLatencyTest, RejectsAnExcessBeyondTheLongestWaitForACpu) {
  AddTraffic(70'000, 50);
  history.stalls = {{StallKind::kAllocator, 12'000'000, 12'060'000}};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("latency"));
}

TEST_F(BystanderLatencyTest, NoStallExcusesTooFewSamples) {
  AddTraffic(100, 50);
  history.capsules.resize(2500);
  history.stalls = {{StallKind::kAllocator, 12'000'000, 13'000'000}};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("latency"));
}

TEST_F(CheckerTest, AnExpensiveTenantDelaysNoCallBeyondOneSecond) {
  history.header.has_expensive_tenant = true;
  AddSnapshot(6000, 3).completed = 7000 * kMillisecond;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  ++history.calls.back().completed;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("call_isolation"));
}

}  // namespace
}  // namespace capsule::history
