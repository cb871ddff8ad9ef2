// A switch whose complete Configure exceeds a message.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

constexpr size_t kMaxConfigureBytes = 2000;

class LargeConfigureTest : public testing::Test {
 protected:
  // Leaves a new leader whose first Configure is complete, because the switch has missed a
  // deletion.
  LargeConfigureTest() {
    for (int count = 0; count < 60; ++count) allocations_.push_back(fleet_.Create(1));
    EXPECT_EQ(fleet_.Increment(allocations_.front()), 1);
    fleet_.node_message_filter = [](const auto& message) { return !message.has_configure(); };
    deletion_ = fleet_.Submit(MakeDelete(allocations_.back()));
    fleet_.RunFor(milliseconds(20));
    RestartLeader();
    fleet_.node_message_filter = [this](const proto::NodeMessage& message) {
      part_count_ += message.configure().has_part() ? 1 : 0;
      return message.configure().ByteSizeLong() <= kMaxConfigureBytes && !is_dropped_(message);
    };
  }

  void RestartLeader() { fleet_.RestartReplica(*fleet_.FindLeader()); }

  void WaitForPartCount(size_t count) {
    ASSERT_TRUE(fleet_.RunUntil([&] { return part_count_ >= count; }));
  }

  void ExpectSwitchTakesCommands() {
    EXPECT_OK(GetStatus(fleet_.Wait(deletion_)));
    fleet_.RunChange(MakeResize(allocations_[1], {200}));
    EXPECT_EQ(fleet_.Increment(allocations_.front()), 2);
    fleet_.ExpectConsistent();
  }

  RunningFleet fleet_{{.switches_per_cell = 1,
                       .max_configure_bytes = kMaxConfigureBytes,
                       .configure_part_bytes = kMaxConfigureBytes / 4}};
  std::vector<proto::Allocation> allocations_;
  std::shared_ptr<Call> deletion_;
  size_t part_count_ = 0;
  std::function<bool(const proto::NodeMessage&)> is_dropped_ = [](const auto&) { return false; };
};

TEST_F(LargeConfigureTest, TheSwitchTakesCommandsAfterAFailover) {
  ExpectSwitchTakesCommands();
  EXPECT_GT(part_count_, kMaxLaggingHeartbeats);
}

TEST_F(LargeConfigureTest, PartsAndReportsMayBeLost) {
  is_dropped_ = [count = 0](const proto::NodeMessage& message) mutable {
    return (message.configure().has_part() || message.has_report()) && ++count % 3 == 0;
  };
  ExpectSwitchTakesCommands();
}

TEST_F(LargeConfigureTest, PartsMayBeDuplicatedAndReordered) {
  fleet_.draw_link_delays = [](const auto&, const auto&) {
    return std::vector<Duration>{milliseconds(0), milliseconds(1), milliseconds(250)};
  };
  ExpectSwitchTakesCommands();
}

TEST_F(LargeConfigureTest, AChangeWaitsForTheLastPart) {
  WaitForPartCount(2);
  EXPECT_TRUE(fleet_.Increment(allocations_.back()).has_value());
  EXPECT_EQ(fleet_.Increment(fleet_.Create(1)), 1);
  ExpectSwitchTakesCommands();
}

TEST_F(LargeConfigureTest, TheNextLeaderStartsAgain) {
  WaitForPartCount(3);
  RestartLeader();
  ExpectSwitchTakesCommands();
}

}  // namespace
}  // namespace capsule::allocator
