// Refusals that come late, that no capsule awaits, or that meet a backlog.
#include "client/destination.h"
#include "client/scripted_switch.h"
#include "wire/replay_cache.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

class RefusalTest : public testing::Test {
 protected:
  RefusalTest() { OpenChannel({.timeout = 60s}); }

  void OpenChannel(const ChannelOptions& options) {
    channel_ = Channel::Open(options).value();
    source_.Connect(*channel_);
    destination_.Connect(*channel_);
  }

  // Never polls.
  std::vector<ReceivedRequest> SendOneWay(ScriptedSwitch& server) {
    EXPECT_TRUE(channel_->Submit(allocation_, program_, {.expect_reply = false}));
    channel_->Flush();
    return server.Receive();
  }

  ReceivedRequest SendCapsule() {
    EXPECT_TRUE(channel_->Submit(allocation_, program_, {.tag = 1}));
    return source_.ReceiveOne(*channel_);
  }

  ScriptedSwitch source_;
  ScriptedSwitch destination_;
  Allocation allocation_{source_.MakeInfo()};
  const Program program_;
  std::unique_ptr<Channel> channel_;
};

TEST_F(RefusalTest, OneWayCapsulesObtainANewSenderId) {
  const ReceivedRequest refused = SendOneWay(source_).at(0);
  source_.next_sender_id = 2;
  source_.Reply(refused, ReplyStatus::kUnknownSender);
  std::this_thread::sleep_for(5ms);
  std::vector<ReceivedRequest> requests;
  ASSERT_TRUE(WaitUntil([&] { return !(requests = SendOneWay(source_)).empty(); }));
  EXPECT_EQ(requests[0].sender.sender_id, 2);

  source_.Reply(refused, ReplyStatus::kUnknownSender);
  std::this_thread::sleep_for(5ms);
  EXPECT_EQ(SendOneWay(source_).size(), 1) << "a copy of the refusal must not end the new ID";
}

TEST_F(RefusalTest, ThrottledCapsuleIsSentAgainOnRequest) {
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {.retry_on_throttle = true}));
  const ReceivedRequest request = source_.ReceiveOne(*channel_);
  EXPECT_EQ(request.header.hints, wire::kPriorityHint);
  source_.Reply(request, ReplyStatus::kThrottled);
  source_.Reply(source_.ReceiveOne(*channel_), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kReplied);
}

TEST_F(RefusalTest, OneWayCapsulesFollowARedirect) {
  source_.Redirect(SendOneWay(source_).at(0), destination_);
  EXPECT_TRUE(WaitUntil([&] { return !SendOneWay(destination_).empty(); }));
}

TEST_F(RefusalTest, OneWayCapsuleLeavesAwaitedRepliesInTheSocket) {
  pollfd request{channel_->GetFileDescriptor(), POLLIN, 0};
  source_.Reply(SendCapsule(), ReplyStatus::kOk);
  std::this_thread::sleep_for(5ms);
  SendOneWay(source_);
  EXPECT_TRUE(wire::WaitForEvents({&request, 1}, 5s));
}

TEST_F(RefusalTest, CopyOfAnOldRefusalStartsNoAttempt) {
  std::vector<ReceivedRequest> attempts = {SendCapsule()};
  while (attempts.size() < 258) {
    source_.Reply(attempts.back(), ReplyStatus::kBusy);
    attempts.push_back(source_.ReceiveOne(*channel_));
  }
  source_.Reply(attempts[1], ReplyStatus::kThrottled);
  source_.Reply(attempts.back(), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kReplied);
}

TEST_F(RefusalTest, RedirectThatIsOlderThanTheRecordIsIgnored) {
  source_.Redirect(SendCapsule(), destination_);
  AllocationInfo info = source_.MakeInfo();
  info.revision = 2;
  info.version = 7;
  allocation_.Update(info);
  source_.Reply(source_.ReceiveOne(*channel_), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kReplied);
}

TEST_F(RefusalTest, RefusedCapsuleDoesNotWaitBehindTheBacklog) {
  OpenChannel({.max_batch = 1, .timeout = 60s});
  const ReceivedRequest refused = SendCapsule();
  const Allocation other(destination_.MakeInfo(8));
  constexpr size_t kBacklogCount = 1000;
  for (size_t count = 0; count < kBacklogCount; ++count) {
    ASSERT_TRUE(channel_->Submit(other, program_, {}));
  }
  source_.Redirect(refused, destination_);
  size_t earlier_count = 0;
  ASSERT_TRUE(WaitUntil([&] {
    for (const ReceivedRequest& request : destination_.Receive()) {
      if (request.target.allocation_id == allocation_.GetId()) return true;
      ++earlier_count;
      destination_.Reply(request, ReplyStatus::kOk);
    }
    channel_->Poll();
    return false;
  }));
  EXPECT_LT(earlier_count, kBacklogCount / 2);
}

TEST_F(RefusalTest, SilentSwitchLeavesSlotsForOtherSwitches) {
  OpenChannel({.max_batch = 1, .timeout = 60s, .max_pending = 1000});
  const auto submit = [&] { return channel_->Submit(allocation_, program_, {}); };
  for (int count = 0; count < 501; ++count) ASSERT_TRUE(submit());
  do {
    EXPECT_TRUE(channel_->Poll(60ms).empty());
  } while (submit());
  EXPECT_TRUE(channel_->Submit(Allocation(destination_.MakeInfo(8)), program_, {}));
}

TEST_F(RefusalTest, BurstLeavesSlotsForOtherSwitchesBeforeASilenceIsNoticed) {
  OpenChannel({.timeout = 60s});
  while (channel_->Submit(allocation_, program_, {})) {
  }
  EXPECT_GT(channel_->GetPendingCount(), ChannelOptions().max_pending / 2);
  EXPECT_TRUE(channel_->Submit(Allocation(destination_.MakeInfo(8)), program_, {}));
}

TEST_F(RefusalTest, BurstLeavesSlotsInASmallChannel) {
  OpenChannel({.timeout = 60s, .max_pending = 64});
  const Allocation neighbor(source_.MakeInfo(9));
  while (channel_->Submit(allocation_, program_, {})) {
  }
  EXPECT_FALSE(channel_->Submit(neighbor, program_, {}));
  EXPECT_TRUE(channel_->Submit(allocation_, program_, {.is_follow_up = true}));
  EXPECT_TRUE(channel_->Submit(Allocation(destination_.MakeInfo(8)), program_, {}));
}

TEST(DestinationTest, DropsItsSenderIdBeforeTheSwitchMay) {
  client::Destination destination(1);
  const TimePoint start = Clock::now();
  destination.PrepareSend(start);
  destination.sender_id = 1;
  destination.PrepareSend(start + 1s);
  EXPECT_EQ(destination.sender_id, 1);
  destination.PrepareSend(start + wire::ReplayCache::Limits().idle_timeout);
  EXPECT_EQ(destination.sender_id, 0);
}

}  // namespace
}  // namespace capsule
