// The deadline of a replaced token, when the allocator's messages arrive late.
#include <gtest/gtest.h>

#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

class TokenDeadlineTest : public testing::Test {
 protected:
  void DeliverProbe(int64_t sent_time_ms) {
    proto::NodeMessage message;
    message.mutable_probe()->set_steady_time_ms(sent_time_ms);
    node_.Deliver(kAllocatorAddress, std::move(message));
  }

  // Returns the deadline that the switch has installed.
  TimePoint ConfigureReplacedToken(int64_t sent_time_ms, int64_t expiry_ms) {
    proto::Placement placement = MakePlacement(1, MakeLayout({{{.row_count = 1}}}));
    proto::ReplacedToken& replaced = *placement.mutable_access()->add_replaced_tokens();
    replaced.set_token(std::string(sizeof(wire::Token), 'r'));
    replaced.set_expiry_unix_ms(expiry_ms);
    proto::Configure configure = node_.MakeConfigure({{placement}});
    configure.set_unix_time_ms(sent_time_ms);
    node_.Configure(configure);
    fleet_.RunUntilIdle();
    return node_.pipeline().FindBounds(1)->access->replaced_tokens.at(0).expiry;
  }

  SimulatedFleet fleet_{1};
  SimulatedSwitch& node_ = fleet_.GetSwitch(1);
};

TEST_F(TokenDeadlineTest, MessagesThatWaitedDuringAPauseDoNotExtendIt) {
  const TimePoint start_time = fleet_.now();
  DeliverProbe(10'000);
  fleet_.RunFor(std::chrono::seconds(4));
  for (int64_t time_ms = 10'100; time_ms <= 12'000; time_ms += 100) DeliverProbe(time_ms);
  EXPECT_EQ(ConfigureReplacedToken(10'100, 12'000), start_time + std::chrono::seconds(2));
}

TEST_F(TokenDeadlineTest, FollowsAClockThatHasRestartedAtAnEarlierTime) {
  DeliverProbe(900'000);
  for (int64_t time_ms = 1000; time_ms <= 2000; time_ms += 1000) {
    fleet_.RunFor(std::chrono::seconds(1));
    DeliverProbe(time_ms);
  }
  const TimePoint expected_deadline = fleet_.now() + std::chrono::seconds(5);
  EXPECT_EQ(ConfigureReplacedToken(2000, 7000), expected_deadline);
}

}  // namespace
}  // namespace capsule::control
