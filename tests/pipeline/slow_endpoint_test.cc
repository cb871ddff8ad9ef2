// An endpoint on the switch's host that reads its lane rarely.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "pipeline/test_lane.h"

namespace capsule::pipeline {
namespace {

// For 200 ms, a channel offers more forwards than the endpoint takes. Returns how many of them get
// kNeedsUdp.
int64_t CountUdpRefusals(int poll_interval_ms) {
  const Program program = AssembleOrAbort("forward 0");
  const Bounds bounds = MakeBounds(1, 1, 100);
  const TimePoint start_time{std::chrono::seconds(100)};
  TestSwitch node;
  node.pipeline().SetTime(start_time, 0);
  node.pipeline().Publish(bounds);
  TestLane channel(node.pipeline(), bounds);
  TestLane endpoint(node.pipeline(), bounds, lane::Role::kEndpoint);
  int64_t refusal_count = 0;
  for (int time_ms = 0; time_ms < 200; ++time_ms) {
    node.pipeline().SetTime(start_time + std::chrono::milliseconds(time_ms), 0);
    if (time_ms % poll_interval_ms == 0) endpoint.Receive();
    for (int count = 0; count < 500 && channel.Serve() == FrameResult::kConsumed; ++count)
      channel.WriteCapsule(GetTarget(bounds), program);
    refusal_count += std::ranges::count_if(channel.Receive(), [](const ReceivedFrame& frame) {
      return frame.reply.status == ReplyStatus::kNeedsUdp;
    });
  }
  return refusal_count;
}

// The expected failure of the known issue B1041. UDP has no backpressure from an endpoint, so the
// channels that get kNeedsUdp flood its socket.
TEST(SlowEndpointTest, AnEndpointThatKeepsReadingItsLaneCausesNoUdp) {
  EXPECT_EQ(CountUdpRefusals(/*poll_interval_ms=*/10), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountUdpRefusals(/*poll_interval_ms=*/25), 0),
                          "CountUdpRefusals");
}

}  // namespace
}  // namespace capsule::pipeline
