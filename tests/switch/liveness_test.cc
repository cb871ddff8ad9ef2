// Heartbeats, leases, traffic reports and inspection, through the control core.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "switch/simulated_fleet.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

using namespace std::chrono_literals;

// Switch 1 serves an allocation, and needs two of the grantors 2, 3 and 4.
class LivenessTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const SwitchId grantor_id : {2, 3, 4, 5, 6}) ConfigureGrantor(grantor_id, true);
    ConfigureSubject({2, 3, 4});
    fleet_.RunUntilIdle();
  }

  void ConfigureSubject(const std::vector<SwitchId>& grantor_ids) {
    proto::Configure configure = subject_.MakeConfigure({{placement_}});
    for (const SwitchId grantor_id : grantor_ids) {
      *configure.mutable_membership()->add_grantors() = fleet_.GetSwitch(grantor_id).peer();
    }
    configure.mutable_membership()->set_quorum(2);
    subject_.Configure(configure);
  }

  void ConfigureGrantor(SwitchId grantor_id, bool has_subject) {
    proto::Configure configure = fleet_.GetSwitch(grantor_id).MakeConfigure({});
    if (has_subject) *configure.mutable_membership()->add_subjects() = subject_.peer();
    fleet_.GetSwitch(grantor_id).Configure(configure);
  }

  TestReply AddToCounter() { return subject_.Execute(MakeTarget(placement_), program_, {}); }

  std::vector<proto::NodeMessage> Ask(const proto::NodeMessage& message) {
    subject_.Deliver(kAllocatorAddress, message);
    fleet_.RunUntilIdle();
    return subject_.TakeAllocatorMessages();
  }

  SimulatedFleet fleet_{6};
  SimulatedSwitch& subject_ = fleet_.GetSwitch(1);
  const proto::Placement placement_ =
      MakePlacement(1, MakeLayout({{{proto::RESIZE_POLICY_SKETCH, 300, 2}}}, 5));
  const Program program_ =
      *Program::Assemble(".array counter\n.result total\nadd_fetch total, counter[0], 1");
};

TEST_F(LivenessTest, ServesWithoutAnAllocatorAndWithoutOneGrantor) {
  EXPECT_TRUE(subject_.report().holds_lease());
  ConfigureGrantor(2, false);
  for (int step = 0; step < 1000; ++step) {
    fleet_.RunFor(10ms);
    ASSERT_EQ(AddToCounter().status, ReplyStatus::kOk);
  }
}

TEST_F(LivenessTest, StopsWithinTheLeaseDurationOnceFencedAndResumesIntact) {
  EXPECT_THAT(AddToCounter().results, testing::ElementsAre(1));
  ConfigureGrantor(2, false);
  ConfigureGrantor(3, false);
  fleet_.RunFor(kLeaseDuration);
  EXPECT_EQ(AddToCounter().status, ReplyStatus::kNoLease);
  fleet_.RunFor(kHeartbeatInterval);
  EXPECT_FALSE(subject_.report().holds_lease());

  ConfigureGrantor(3, true);
  fleet_.RunFor(kLeaseRequestInterval);
  EXPECT_TRUE(subject_.report().holds_lease());
  EXPECT_THAT(AddToCounter().results, testing::ElementsAre(2));
}

TEST_F(LivenessTest, ServesThroughAChangeOfItsGrantors) {
  ConfigureGrantor(2, false);
  ConfigureGrantor(3, false);
  fleet_.RunFor(kLeaseDuration / 3);
  ConfigureSubject({4, 5});
  for (int step = 0; step < 300; ++step) {
    ASSERT_EQ(AddToCounter().status, ReplyStatus::kOk);
    fleet_.RunFor(10ms);
  }
}

TEST_F(LivenessTest, AnswersAProbeOfAnyTermWithItsOwnPosition) {
  proto::NodeMessage message;
  message.mutable_probe()->set_counter(42);
  const std::vector<proto::NodeMessage> answers = Ask(message);
  ASSERT_EQ(answers.size(), 1U);
  const proto::Heartbeat& heartbeat = answers[0].heartbeat();
  EXPECT_EQ(heartbeat.probe().counter(), 42U);
  EXPECT_EQ(heartbeat.incarnation(), subject_.peer().incarnation());
  EXPECT_EQ(heartbeat.term(), 1U);
  EXPECT_EQ(heartbeat.sequence(), 1U);
  EXPECT_EQ(heartbeat.report_number(), subject_.report().report_number());
  EXPECT_TRUE(heartbeat.holds_lease());
}

TEST_F(LivenessTest, FallsSilentWhileThePacketThreadHangs) {
  subject_.set_packet_thread_hangs(true);
  proto::NodeMessage message;
  message.mutable_probe()->set_counter(1);
  EXPECT_TRUE(Ask(message).empty());
  fleet_.RunFor(kLeaseDuration);
  EXPECT_EQ(AddToCounter().status, ReplyStatus::kNoLease);
  message.mutable_probe()->add_suspected_switch_ids(1);
  fleet_.GetSwitch(2).Deliver(kAllocatorAddress, message);
  fleet_.RunUntilIdle();
  EXPECT_THAT(fleet_.GetSwitch(2).TakeAllocatorMessages().at(0).heartbeat().grant_ages_ms(),
              testing::ElementsAre(testing::Ge(kLeaseDuration / 1ms)));

  subject_.set_packet_thread_hangs(false);
  EXPECT_EQ(Ask(message).size(), 1U);
  EXPECT_EQ(AddToCounter().status, ReplyStatus::kOk);
}

TEST_F(LivenessTest, AnswersAProbeWithoutWaitingForAJob) {
  proto::NodeMessage message;
  message.mutable_probe()->set_counter(1);
  subject_.Deliver(kAllocatorAddress, message);
  EXPECT_TRUE(subject_.TakeAllocatorMessages().at(0).heartbeat().holds_lease());
}

TEST_F(LivenessTest, ReportsTrafficEverySecond) {
  for (uint64_t executed_count = 1; executed_count <= 3; ++executed_count) {
    AddToCounter();
    fleet_.RunFor(1s);
    EXPECT_EQ(subject_.report().counters().executed(), executed_count);
    ASSERT_EQ(subject_.report().traffic_size(), 1);
    EXPECT_EQ(subject_.report().traffic(0).counters().executed(), executed_count);
  }
}

TEST_F(LivenessTest, DescribesTheEnforcedBoundsWithoutTokens) {
  proto::NodeMessage message;
  message.mutable_inspect()->set_call_id(9);
  const std::vector<proto::NodeMessage> answers = Ask(message);
  ASSERT_EQ(answers.size(), 1U);
  const proto::Inspection& inspection = answers[0].inspection();
  EXPECT_EQ(inspection.call_id(), 9U);
  proto::Placement expected = placement_;
  expected.clear_access();
  ASSERT_EQ(inspection.placements_size(), 1);
  EXPECT_EQ(inspection.placements(0).DebugString(), expected.DebugString());
  EXPECT_THAT(inspection.used_blocks(),
              testing::ElementsAreArray(memory::ListBlocks(placement_.layout())));
}

}  // namespace
}  // namespace capsule::control
