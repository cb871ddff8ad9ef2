// The grace periods of replaced tokens.
#include <vector>

#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"
#include "base/forwarding_lease.h"
#include "ledger/records.h"

namespace capsule::allocator {
namespace {

class TokenTest : public testing::Test {
 protected:
  proto::LedgerRequest MakeRotation(milliseconds grace_period) const {
    proto::LedgerRequest request = MakeUpdate(first_);
    request.mutable_update()->set_rotate_token(true);
    request.mutable_update()->set_previous_token_ttl_ms(grace_period.count());
    return request;
  }

  proto::Allocation RunRotation(milliseconds grace_period) {
    return fleet_.RunChange(MakeRotation(grace_period)).allocation();
  }

  void KillAllocators() {
    for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet_.KillReplica(id);
  }

  void ExpectFirstTokenExpiresWithoutAllocators(const proto::Allocation& current, TimePoint time) {
    KillAllocators();
    proto::Allocation replaced = current;
    replaced.set_token(first_.token());
    fleet_.RunFor(time - milliseconds(50) - fleet_.now());
    EXPECT_EQ(fleet_.Increment(replaced), 1);
    fleet_.RunFor(milliseconds(50));
    EXPECT_EQ(fleet_.Increment(replaced), std::nullopt);
    EXPECT_EQ(fleet_.Increment(current), 2);
  }

  RunningFleet fleet_{{.switches_per_cell = 3}};
  const proto::Allocation first_ = fleet_.CreateOn(1, 100);
};

TEST_F(TokenTest, TheSwitchHasTheDeadlineWhenTheRotationIsAnswered) {
  const proto::Allocation second = RunRotation(seconds(1));
  ExpectFirstTokenExpiresWithoutAllocators(second, fleet_.now() + seconds(1));
}

TEST_F(TokenTest, ARotationThatALossInterruptsIsAnsweredOnlyOnceTheOldTokenIsRefused) {
  // The switch keeps its leases, but hears no allocator.
  fleet_.node_message_filter = [&](const proto::NodeMessage& message) {
    const uint64_t incarnation = fleet_.GetSwitch(1).process->peer().incarnation();
    return message.configure().incarnation() != incarnation &&
           message.heartbeat().incarnation() != incarnation;
  };
  const proto::Allocation second = RunRotation(seconds(0));
  EXPECT_EQ(second.epoch(), 2);
  EXPECT_NE(second.token(), first_.token());
  EXPECT_EQ(fleet_.Increment(first_), std::nullopt);
  EXPECT_EQ(fleet_.WaitUntilServing(first_, 2).token(), second.token());
}

TEST_F(TokenTest, ARotationThatACrashInterruptsWaitsForTheForwardingLeasesAcrossAFailover) {
  fleet_.GetSwitch(1).is_paused = true;
  const auto rotation = fleet_.Submit(MakeRotation(seconds(0)));
  fleet_.RunFor(milliseconds(50));
  fleet_.GetSwitch(1).is_paused = false;
  fleet_.KillSupervisedSwitch(1);
  const TimePoint crash_time = fleet_.now();
  ASSERT_TRUE(
      fleet_.RunUntil([&] { return fleet_.watched_allocations[first_.id()].epoch() == 2; }));
  fleet_.KillReplica(*fleet_.FindLeader());
  EXPECT_OK(GetStatus(fleet_.Wait(rotation)));
  EXPECT_GE(fleet_.now() - crash_time, kForwardingFenceDelay);
  EXPECT_EQ(fleet_.Increment(fleet_.WaitUntilServing(first_, 2)), 1);
}

TEST_F(TokenTest, ARotationIsNotConfirmedWhileItsSwitchCannotBeFenced) {
  fleet_.KillSwitch(1);
  const auto rotation = fleet_.Submit(MakeRotation(seconds(0)));
  // Switch 2 never hears that it must stop granting leases.
  fleet_.node_message_filter = [incarnation = fleet_.GetSwitch(2).process->peer().incarnation()](
                                   const proto::NodeMessage& message) {
    return message.configure().incarnation() != incarnation;
  };
  fleet_.RunFor(seconds(4));
  EXPECT_FALSE(rotation->response);
  fleet_.node_message_filter = nullptr;
  EXPECT_OK(GetStatus(fleet_.Wait(rotation)));
  EXPECT_NE(fleet_.WaitUntilServing(first_, 2).token(), first_.token());
}

TEST_F(TokenTest, MovesAndANewEpochKeepTheDeadline) {
  RunRotation(seconds(4));
  const TimePoint expiry = fleet_.now() + seconds(4);
  for (const SwitchId switch_id : {2, 3}) {
    proto::LedgerRequest move = MakeMove(first_, switch_id);
    fleet_.RunChange(move);
    fleet_.RunFor(seconds(1));
  }
  fleet_.KillSupervisedSwitch(3);
  ExpectFirstTokenExpiresWithoutAllocators(fleet_.WaitUntilServing(first_, 2), expiry);
}

TEST_F(TokenTest, ATokenWhoseSuccessorWasNeverAnnouncedDoesNotExpire) {
  fleet_.node_message_filter = [](const auto& message) { return !message.has_report(); };
  fleet_.Submit(MakeRotation(seconds(1)));
  fleet_.RunFor(milliseconds(100));
  KillAllocators();
  fleet_.RunFor(seconds(3));
  EXPECT_EQ(fleet_.Increment(first_), 1);
}

TEST_F(TokenTest, EachReplacedTokenHasItsOwnGracePeriod) {
  const proto::Allocation second = RunRotation(seconds(3));
  const proto::Allocation third = RunRotation(seconds(5));
  RunRotation(seconds(1));
  fleet_.KillReplica(*fleet_.FindLeader());
  std::vector<proto::Allocation> valid = {second, first_, third};
  for (; !valid.empty(); valid.pop_back()) {
    for (const proto::Allocation& allocation : valid) EXPECT_TRUE(fleet_.Increment(allocation));
    fleet_.RunFor(seconds(2));
    EXPECT_EQ(fleet_.Increment(valid.back()), std::nullopt);
  }
}

TEST_F(TokenTest, AcceptsFiveSecondsOfRotationsAtTheChangeRateOfAFleet) {
  for (int count = 0; count < 5 * 40; ++count) {
    ASSERT_OK(GetStatus(fleet_.Run(MakeRotation(seconds(60)))));
  }
  EXPECT_TRUE(fleet_.Increment(first_));
}

TEST_F(TokenTest, AtTheLimitOnlyARotationWithoutGracePeriodSucceedsAndRevokesEveryToken) {
  std::vector<proto::Allocation> versions = {first_};
  while (versions.size() <= kMaxReplacedTokens) versions.push_back(RunRotation(seconds(60)));
  EXPECT_THAT(fleet_.Run(MakeRotation(seconds(60))),
              FailsWith(StatusCode::kFailedPrecondition, "which is the limit"));
  for (const proto::Allocation& version : versions) EXPECT_TRUE(fleet_.Increment(version));
  EXPECT_TRUE(fleet_.Increment(RunRotation(seconds(0))));
  for (const proto::Allocation& version : versions) EXPECT_FALSE(fleet_.Increment(version));
}

TEST(ReplacedTokensTest, ARotationByTheEarlierReleaseRevivesNoToken) {
  Record record;
  record.set_token("first");
  ASSERT_OK(RotateToken(record, "second", 1000));
  ASSERT_OK(RotateToken(record, "third", 1000));
  ASSERT_EQ(ListReplacedTokens(record).size(), 2);
  // Release 0.2.0 has revoked these three and rotated again. It keeps the fields that it lacks.
  record.set_previous_token("fourth");
  record.set_token("fifth");
  EXPECT_EQ(ListReplacedTokens(record).size(), 1);
}

}  // namespace
}  // namespace capsule::allocator
