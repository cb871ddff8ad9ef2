// Heartbeats, leases, traffic reports and inspection, through the control core.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "allocator_limits/limits.h"
#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

using namespace std::chrono_literals;

// Switch 1 serves an allocation, with the witnesses 2, 3 and 4.
class LivenessTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const SwitchId witness_id : {2, 3, 4, 5, 6}) ConfigureWitness(witness_id, true);
    ConfigureSubject({2, 3, 4});
    fleet_.RunUntilIdle();
  }

  void ConfigureSubject(const std::vector<SwitchId>& witness_ids) {
    proto::Configure configure = subject_.MakeConfigure({{placement_}});
    for (const SwitchId witness_id : witness_ids) {
      *configure.mutable_membership()->add_witnesses() = fleet_.GetSwitch(witness_id).peer();
    }
    subject_.Configure(configure);
  }

  void ConfigureWitness(SwitchId witness_id, bool has_subject) {
    proto::Configure configure = fleet_.GetSwitch(witness_id).MakeConfigure({});
    if (has_subject) *configure.mutable_membership()->add_subjects() = subject_.peer();
    fleet_.GetSwitch(witness_id).Configure(configure);
  }

  TestReply AddToCounter() { return subject_.Execute(MakeTarget(placement_), program_, {}); }

  std::vector<proto::NodeMessage> Ask(const proto::NodeMessage& message) {
    subject_.Deliver(kAllocatorAddress, message);
    fleet_.RunUntilIdle();
    return subject_.TakeAllocatorMessages();
  }

  // One interval of a leader that probes every switch. The subject is last, so that its requests
  // wait longest.
  void RunProbeInterval() {
    fleet_.RunFor(kHeartbeatInterval);
    proto::NodeMessage message;
    message.mutable_probe()->set_term(1);
    message.mutable_probe()->set_counter(++probe_counter_);
    for (const SwitchId switch_id : {2, 3, 4, 5, 6, 1}) {
      fleet_.GetSwitch(switch_id).Deliver(kAllocatorAddress, message);
      fleet_.RunUntilIdle();
    }
  }

  uint64_t probe_counter_ = 0;
  SimulatedFleet fleet_{6};
  SimulatedSwitch& subject_ = fleet_.GetSwitch(1);
  const proto::Placement placement_ =
      MakePlacement(1, MakeLayout({{{proto::RESIZE_POLICY_SKETCH, 300, 2}}}, 5));
  const Program program_ =
      *Program::Assemble(".array counter\n.result total\nadd_fetch total, counter[0], 1");
};

TEST_F(LivenessTest, ServesWithoutAnAllocatorAndWithoutOneWitness) {
  EXPECT_TRUE(subject_.report().holds_lease());
  ConfigureWitness(2, false);
  for (int step = 0; step < 1000; ++step) {
    fleet_.RunFor(10ms);
    ASSERT_EQ(AddToCounter().status, ReplyStatus::kOk);
  }
}

TEST_F(LivenessTest, StopsWithinTheLeaseDurationOnceFencedAndResumesIntact) {
  EXPECT_THAT(AddToCounter().results, testing::ElementsAre(1));
  ConfigureWitness(2, false);
  ConfigureWitness(3, false);
  fleet_.RunFor(kLeaseDuration);
  EXPECT_EQ(AddToCounter().status, ReplyStatus::kNoLease);
  fleet_.RunFor(kHeartbeatInterval);
  EXPECT_FALSE(subject_.report().holds_lease());

  ConfigureWitness(3, true);
  fleet_.RunFor(kHeartbeatInterval);
  EXPECT_TRUE(subject_.report().holds_lease());
  EXPECT_THAT(AddToCounter().results, testing::ElementsAre(2));
}

TEST_F(LivenessTest, ServesThroughTheReplacementOfDeadWitnesses) {
  ConfigureWitness(2, false);
  ConfigureWitness(3, false);
  fleet_.RunFor(allocator::kWitnessReplacementTimeout + kHeartbeatInterval);
  ConfigureSubject({4, 5});
  for (int step = 0; step < 300; ++step) {
    ASSERT_EQ(AddToCounter().status, ReplyStatus::kOk);
    fleet_.RunFor(10ms);
  }
}

TEST_F(LivenessTest, RenewsHalfAsOftenWithFiveWitnessesUnlessARenewalFails) {
  const auto count_renewals_over_20_probes = [&] {
    int renewal_count = 0;
    fleet_.set_filter([&](const OutgoingMessage& outgoing) {
      renewal_count += outgoing.recipient == fleet_.GetSwitch(2).node_address();
      return true;
    });
    proto::NodeMessage message;
    message.mutable_probe();
    for (int probe_index = 0; probe_index < 20; ++probe_index) {
      fleet_.RunFor(kHeartbeatInterval);
      Ask(message);
    }
    fleet_.set_filter({});
    return renewal_count;
  };
  EXPECT_EQ(count_renewals_over_20_probes(), 20);
  ConfigureSubject({2, 3, 4, 5, 6});
  fleet_.RunUntilIdle();
  EXPECT_EQ(count_renewals_over_20_probes(), 10);

  // The lease that remains outlasts the replacement of a dead quorum.
  for (const SwitchId witness_id : {4, 5, 6}) ConfigureWitness(witness_id, false);
  fleet_.RunFor(allocator::kWitnessReplacementTimeout + 2 * kHeartbeatInterval);
  EXPECT_EQ(AddToCounter().status, ReplyStatus::kOk);
  EXPECT_GT(count_renewals_over_20_probes(), 20);
}

TEST_F(LivenessTest, DefersEveryLeaseMessageWhileProbesArriveAndNoneAfterThat) {
  ConfigureSubject({2, 3, 4, 5, 6});
  RunProbeInterval();
  std::map<bool, int> counts_by_deferral;
  fleet_.set_filter([&](const OutgoingMessage& outgoing) {
    ++counts_by_deferral[outgoing.message.deferred()];
    return true;
  });
  for (int index = 0; index < 20; ++index) RunProbeInterval();
  // Five requests and five grants for every second probe.
  EXPECT_THAT(counts_by_deferral, testing::ElementsAre(std::pair(true, 100)));

  fleet_.RunFor(kLeaseDuration);
  counts_by_deferral.clear();
  for (int step = 0; step < 300; ++step) {
    ASSERT_EQ(AddToCounter().status, ReplyStatus::kOk);
    fleet_.RunFor(10ms);
  }
  EXPECT_FALSE(counts_by_deferral.contains(true));
}

TEST_F(LivenessTest, ServesWhileDeferredMessagesAreBlocked) {
  ConfigureSubject({2, 3, 4, 5, 6});
  fleet_.set_filter([](const OutgoingMessage& outgoing) { return !outgoing.message.deferred(); });
  for (int index = 0; index < 50; ++index) {
    RunProbeInterval();
    ASSERT_EQ(AddToCounter().status, ReplyStatus::kOk);
    ASSERT_THAT(fleet_.GetSwitch(2).TakeAllocatorMessages().back().heartbeat().silent_subject_ids(),
                testing::IsEmpty());
  }
}

TEST_F(LivenessTest, ADeferredLeaseOutlastsTheReplacementOfADeadQuorum) {
  for (const int interval_count : {4, 5}) {
    for (const SwitchId witness_id : {4, 5, 6}) ConfigureWitness(witness_id, true);
    ConfigureSubject({2, 3, 4, 5, 6});
    for (int index = 0; index < interval_count; ++index) RunProbeInterval();
    // The leader last heard the three at this probe.
    fleet_.set_filter([](const OutgoingMessage& outgoing) {
      return outgoing.message.lease_grant().witness_id() < 4;
    });
    for (int index = 0; index < 9; ++index) RunProbeInterval();
    fleet_.RunFor(50ms);
    EXPECT_EQ(AddToCounter().status, ReplyStatus::kOk) << interval_count;
    fleet_.set_filter({});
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
  fleet_.GetSwitch(2).Deliver(kAllocatorAddress, message);
  fleet_.RunUntilIdle();
  EXPECT_THAT(fleet_.GetSwitch(2).TakeAllocatorMessages().at(0).heartbeat().silent_subject_ids(),
              testing::ElementsAre(1));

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

TEST(CellBindingTest, OnlyAnEmptySwitchFollowsALedgerWithAnEarlierTime) {
  CellBinding binding;
  proto::Probe probe;
  probe.set_cell(0);
  probe.set_ledger_time_ms(600'000);
  binding.HandleProbe(TimePoint(), probe, false, false);
  probe.set_cell(1);
  probe.set_ledger_time_ms(1000);
  const TimePoint now = TimePoint() + kMaxPauseDuration;
  EXPECT_EQ(binding.HandleProbe(now, probe, true, false), CellBinding::Result::kOtherCell);
  EXPECT_EQ(binding.HandleProbe(now, probe, false, false), CellBinding::Result::kChangedCell);
}

}  // namespace
}  // namespace capsule::control
