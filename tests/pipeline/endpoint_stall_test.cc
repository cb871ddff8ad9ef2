#include <gtest/gtest.h>

#include "pipeline/test_lane.h"

namespace capsule::pipeline {
namespace {

TEST(EndpointStallTest, AFullLocalEndpointHoldsUpTheCapsulesForAnotherOnlyBriefly) {
  constexpr Address kOtherEndpoint = {kEndpoint.ip, kEndpoint.port + 1};
  const TimePoint start_time{std::chrono::seconds(100)};
  TestSwitch test_switch{{.offer_lane = [](const lane::OfferRequest&) {}}};
  Pipeline& pipeline = test_switch.pipeline();
  Bounds bounds = MakeBounds(1, 1, 100);
  auto access = std::make_shared<Access>(*bounds.access);
  access->endpoints.push_back(kOtherEndpoint);
  bounds.access = access;
  pipeline.SetTime(start_time, 0);
  pipeline.Publish(bounds);
  TestLane channel(pipeline, bounds);
  const TestLane full_endpoint(pipeline, bounds, lane::Role::kEndpoint);
  const TestLane other_endpoint(pipeline, bounds, lane::Role::kEndpoint, kOtherEndpoint);
  const Program forward = AssembleOrAbort("forward 0");
  do {
    channel.WriteCapsule(GetTarget(bounds), forward, {});
  } while (channel.Serve() == FrameResult::kConsumed);

  pipeline.SetTime(start_time + LaneTable::kPeerEndpointStallTimeout, 0);

  EXPECT_EQ(channel.Serve(), FrameResult::kConsumed);
  EXPECT_EQ(channel.ReceiveOnlyFrame().reply.status, ReplyStatus::kNeedsUdp);
}

}  // namespace
}  // namespace capsule::pipeline
