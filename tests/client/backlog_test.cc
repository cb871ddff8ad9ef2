// A Channel with many capsules for a switch that refuses them or does not answer.
#include <set>

#include "client/scripted_switch.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

constexpr size_t kCapsuleCount = 1000;

class BacklogTest : public testing::Test {
 protected:
  std::vector<ReceivedRequest> SendAll(const ChannelOptions& options, bool idempotent) {
    channel = Channel::Open(options).value();
    source.Connect(*channel);
    for (Word tag = 0; tag < kCapsuleCount; ++tag) {
      EXPECT_TRUE(channel->Submit(allocation, program,
                                  {.arguments = {&tag, 1}, .tag = tag, .idempotent = idempotent}));
    }
    channel->Flush();
    return source.Receive();
  }

  void ReplyToAll(ScriptedSwitch& server, const std::vector<ReceivedRequest>& requests,
                  ReplyStatus status) {
    wire::SendBuffer replies({kLoopback.ip, channel->GetLocalAddress().port});
    for (const ReceivedRequest& request : requests) {
      EXPECT_TRUE(replies.AppendReply(
          {.flags = static_cast<uint8_t>(request.header.flags & wire::kResentFlag),
           .status = status,
           .request_id = request.header.request_id},
          {}));
    }
    server.Send(replies);
  }

  // Answers every request with `status` until each capsule has completed, with `expected_outcome`.
  void ServeUntilComplete(ScriptedSwitch& server, ReplyStatus status, Outcome expected_outcome) {
    std::set<uint64_t> tags;
    while (channel->GetPendingCount() > 0) {
      for (const Completion& completion : channel->Poll(100us)) {
        ASSERT_EQ(completion.outcome, expected_outcome);
        ASSERT_TRUE(tags.insert(completion.tag).second);
      }
      ReplyToAll(server, server.Receive(), status);
    }
    EXPECT_EQ(tags.size(), kCapsuleCount);
  }

  ScriptedSwitch source;
  const Allocation allocation{source.MakeInfo()};
  const Program program = Program::Assemble(".argument key\nreply").value();
  std::unique_ptr<Channel> channel;
};

TEST_F(BacklogTest, RefusingAllocationGetsOnlyProbes) {
  ReplyToAll(source, SendAll({.timeout = 200ms}, false), ReplyStatus::kNoLease);
  ServeUntilComplete(source, ReplyStatus::kNoLease, Outcome::kUnavailable);
  EXPECT_LT(channel->GetCounters().sent, 2 * kCapsuleCount);
}

TEST_F(BacklogTest, AnsweredProbeReleasesEveryCapsuleOnce) {
  ReplyToAll(source, SendAll({.timeout = 60s}, false), ReplyStatus::kBusy);
  ServeUntilComplete(source, ReplyStatus::kOk, Outcome::kReplied);
  // Connect has sent one.
  EXPECT_EQ(channel->GetCounters().sent, 1 + 2 * kCapsuleCount);
}

TEST_F(BacklogTest, NewRouteReleasesRefusedCapsules) {
  ReplyToAll(source, SendAll({.timeout = 60s}, false), ReplyStatus::kBusy);
  EXPECT_TRUE(channel->Poll().empty());
  ScriptedSwitch destination;
  AllocationInfo moved = destination.MakeInfo();
  moved.revision = 2;
  allocation.Update(moved);
  size_t request_count = 0;
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(channel->Poll().empty());
    request_count += destination.Receive().size();
    return request_count == kCapsuleCount;
  }));
}

TEST_F(BacklogTest, DeniedCapsulesAreRejectedBeforeTheTimeout) {
  ReplyToAll(source, SendAll({.timeout = 1h}, false), ReplyStatus::kAccessDenied);
  ServeUntilComplete(source, ReplyStatus::kAccessDenied, Outcome::kRejected);
}

TEST_F(BacklogTest, LateReplyCompletesARefusedCapsuleOnce) {
  const std::vector<ReceivedRequest> requests = SendAll({.timeout = 60s}, true);
  ReplyToAll(source, requests, ReplyStatus::kBusy);
  ReplyToAll(source, requests, ReplyStatus::kOk);
  ServeUntilComplete(source, ReplyStatus::kBusy, Outcome::kReplied);
  EXPECT_TRUE(channel->Poll(20ms).empty());
}

TEST_F(BacklogTest, SilentSwitchGetsFewResends) {
  SendAll({.timeout = 300ms, .retry_interval = 50ms}, true);
  while (channel->GetPendingCount() > 0) {
    for (const Completion& completion : channel->Poll(1s)) {
      ASSERT_EQ(completion.outcome, Outcome::kTimeout);
    }
  }
  source.reports_retransmissions = true;
  EXPECT_LT(source.Receive().size(), kCapsuleCount / 2);
}

// B972
TEST_F(BacklogTest, CapsulesThatWaitForASenderIdExpireWhileTheSwitchRefusesOthers) {
  channel = Channel::Open({.max_batch = 1, .timeout = 200ms}).value();
  source.issues_sender_ids = false;
  for (size_t count = 0; count < kCapsuleCount; ++count)
    ASSERT_TRUE(channel->Submit(allocation, program, {}));
  // Each round takes at least 5 ms, and lets two capsules through.
  for (int round = 0; round < 200 && channel->GetPendingCount() > 0; ++round) {
    ReplyToAll(source, source.Receive(), ReplyStatus::kUnknownAllocation);
    for (const TimePoint end = Clock::now() + 5ms; Clock::now() < end;) {
      for (const Completion& completion : channel->Poll(1ms))
        ASSERT_EQ(completion.outcome, Outcome::kUnavailable);
    }
  }
  EXPECT_EQ(channel->GetPendingCount(), 0);
}

TEST_F(BacklogTest, DroppedBurstIsResentOnceTheSwitchAnswers) {
  SendAll({.timeout = 60s, .retry_interval = 5ms}, false);
  source.reports_retransmissions = true;
  ServeUntilComplete(source, ReplyStatus::kOk, Outcome::kReplied);
}

}  // namespace
}  // namespace capsule
