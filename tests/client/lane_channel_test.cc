// A Channel on a lane: what it sends again, and what it must not.
#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <set>

#include "client/scripted_lanes.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class LaneChannelTest : public testing::Test {
 protected:
  void SetUp() override { OpenChannel({.timeout = 60s, .retry_interval = 20ms}); }

  void OpenChannel(const ChannelOptions& options) {
    channel_ = Channel::Open(options).value();
    lane_.emplace();
    ASSERT_TRUE(ConnectChannel(*lane_, node_, *channel_, allocation_));
  }

  void Submit(Word argument, Request request = {}) {
    request.arguments = {&argument, 1};
    request.tag = argument;
    ASSERT_TRUE(channel_->Submit(allocation_, program_, request));
  }

  LaneRequest AwaitCapsule() {
    std::vector<LaneRequest> requests;
    EXPECT_TRUE(WaitUntil([&] {
      EXPECT_TRUE(channel_->Poll().empty());
      return !(requests = lane_->ReadCapsules()).empty();
    }));
    EXPECT_EQ(requests.size(), 1);
    return requests.empty() ? LaneRequest() : requests[0];
  }

  void ExpectNothingIsSent() {
    EXPECT_TRUE(channel_->Poll(100ms).empty());
    EXPECT_TRUE(node_.Receive().empty());
    EXPECT_TRUE(lane_->ReadCapsules().empty());
  }

  bool IsReadable() {
    pollfd request{channel_->GetFileDescriptor(), POLLIN, 0};
    return poll(&request, 1, 0) == 1;
  }

  ScriptedSwitch node_;
  const Allocation allocation_{node_.MakeInfo()};
  Program program_ = Program::Assemble(".argument key\nreply").value();
  std::optional<ScriptedLane> lane_;
  std::unique_ptr<Channel> channel_;
};

TEST_F(LaneChannelTest, CapsuleThatIsRepeatedWhenThrottledHasPriority) {
  Submit(42, {.retry_on_throttle = true});
  EXPECT_EQ(lane_->ReadCapsules().at(0).flags, lane::kPriorityFlag);
}

TEST_F(LaneChannelTest, SubmitWritesTheCapsuleAndItIsNeverRetransmitted) {
  Submit(42, {.payload = "text", .is_background = true});
  const LaneRequest request = lane_->ReadCapsules().at(0);
  EXPECT_THAT(request.arguments, ElementsAre(42));
  EXPECT_EQ(request.payload, "text");
  EXPECT_EQ(request.flags, lane::kBackgroundFlag);
  EXPECT_EQ(request.target, (wire::Target{7, 3, 1, node_.MakeInfo().token}));
  EXPECT_THAT(request.program, testing::ElementsAreArray(program_.bytes()));
  node_.reports_retransmissions = true;
  ExpectNothingIsSent();
  lane_->Reply(request, ReplyStatus::kOk, {1, 2});
  const Completion completion = AwaitCompletion(*channel_);
  EXPECT_EQ(completion.outcome, Outcome::kReplied);
  EXPECT_EQ(completion.tag, 42);
  EXPECT_THAT(std::vector(completion.results.begin(), completion.results.end()), ElementsAre(1, 2));
}

TEST_F(LaneChannelTest, EachCapsuleHasItsOwnProgramAfterTheSegmentsRunOut) {
  for (Word index = 0; index < 400; ++index) {
    program_ = Program::Assemble(fmt::format(".argument key\nmov _, {}", index)).value();
    Submit(index);
    const LaneRequest request = lane_->ReadCapsules().at(0);
    ASSERT_THAT(request.program, testing::ElementsAreArray(program_.bytes()));
    lane_->Reply(request, ReplyStatus::kOk);
    ASSERT_EQ(AwaitCompletion(*channel_).tag, index);
  }
}

TEST_F(LaneChannelTest, IgnoresAnOfferWithoutTheSecretOrFromAnotherAddress) {
  channel_ = Channel::Open().value();
  const uint64_t secret = AwaitLaneRequest(node_, *channel_, allocation_);
  const auto offer_lane = [&](ScriptedSwitch& source, uint64_t offered_secret) {
    return ScriptedLane().Connect(
        source, {kLoopback.ip, channel_->GetLocalAddress().port}, lane::Role::kChannel,
        lane::MakeChannelKey(offered_secret), [&] { channel_->Poll(); }, 50ms);
  };
  ScriptedSwitch stranger;
  EXPECT_FALSE(offer_lane(stranger, secret));
  EXPECT_FALSE(offer_lane(node_, secret + 1));
}

TEST_F(LaneChannelTest, LeavesTheLastDescriptorsToTheProgram) {
  channel_ = Channel::Open().value();
  const uint64_t secret = AwaitLaneRequest(node_, *channel_, allocation_);
  ScriptedLane lane;
  rlimit original = {};
  getrlimit(RLIMIT_NOFILE, &original);
  std::array<FileDescriptor, 64> descriptors;
  for (FileDescriptor& descriptor : descriptors) descriptor = FileDescriptor(dup(STDERR_FILENO));
  const rlimit limit{static_cast<rlim_t>(descriptors.back().get()) + 10, original.rlim_max};
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_FALSE(lane.Connect(
      node_, {kLoopback.ip, channel_->GetLocalAddress().port}, lane::Role::kChannel,
      lane::MakeChannelKey(secret), [&] { channel_->Poll(); }, 50ms));
  setrlimit(RLIMIT_NOFILE, &original);
}

TEST_F(LaneChannelTest, EnvironmentSelectsUdp) {
  setenv("CAPSULE_TRANSPORT", "udp", /*replace=*/1);
  channel_ = Channel::Open().value();
  setenv("CAPSULE_TRANSPORT", "tcp", /*replace=*/1);
  EXPECT_EQ(Channel::Open().status().message(),
            "CAPSULE_TRANSPORT is \"tcp\"; it must be auto, udp or agent");
  unsetenv("CAPSULE_TRANSPORT");
  node_.lane_secret = 0;
  node_.Connect(*channel_);
  for (Word index = 0; index < 100; ++index) Submit(index);
  channel_->Flush();
  EXPECT_EQ(node_.Receive().size(), 100);
  EXPECT_EQ(node_.lane_secret, 0);
}

TEST_F(LaneChannelTest, SecondTenantUsesUdp) {
  AllocationInfo info = node_.MakeInfo(8);
  ++info.tenant_id;
  const Allocation other(info);
  Submit(1);
  ASSERT_TRUE(channel_->Submit(other, program_, {}));
  EXPECT_EQ(node_.ReceiveOne(*channel_).target.allocation_id, 8);
  EXPECT_THAT(AwaitCapsule().arguments, ElementsAre(1));
}

TEST_F(LaneChannelTest, CloseResendsOnlyTheUnreadCapsules) {
  Submit(1);
  Submit(2);
  const LaneRequest first = lane_->ReadCapsules(1).at(0);
  lane_->Close();
  const ReceivedRequest second = node_.ReceiveOne(*channel_);
  EXPECT_THAT(second.arguments, ElementsAre(2));
  node_.Reply(second, ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel_).attempt_count, 1);
  EXPECT_TRUE(channel_->Poll(50ms).empty());
  EXPECT_TRUE(node_.Receive().empty());
  // Its endpoint then replies by UDP.
  ScriptedSwitch endpoint;
  endpoint.Reply({.client = second.client, .header = {.request_id = first.request_id}},
                 ReplyStatus::kOk, {}, 1, wire::kEndpointFlag);
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kEndpointReplied);
}

TEST_F(LaneChannelTest, FlushResendsAOneWayCapsuleThatAClosedLaneHasNotRead) {
  Submit(1, {.expect_reply = false});
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kSent);
  EXPECT_EQ(lane_->ReadCapsules().at(0).flags, lane::kOneWayFlag);
  lane_->Close();
  Submit(2, {.expect_reply = false});
  channel_->Flush();
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kSent);
  EXPECT_THAT(node_.Receive().at(0).arguments, ElementsAre(2));
}

TEST_F(LaneChannelTest, CrashLeavesTheOutcomeUnknownAndLaterCapsulesUseUdp) {
  OpenChannel({.timeout = 200ms});
  Submit(1);
  lane_->Crash();
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kTimeout);
  EXPECT_TRUE(node_.Receive().empty());
  Submit(2);
  channel_->Flush();
  EXPECT_THAT(node_.Receive().at(0).arguments, ElementsAre(2));
}

TEST_F(LaneChannelTest, IdleChannelWritesNothingToTheLaneOfARestartedSwitch) {
  Submit(1, {.expect_reply = false});
  AwaitCompletion(*channel_);
  lane_->Crash();
  AllocationInfo info = node_.MakeInfo();
  info.revision = info.epoch = 2;
  allocation_.Update(info);
  allocation_.AdoptEpoch(2);
  Submit(2);
  EXPECT_EQ(node_.ReceiveOne(*channel_).target.epoch, 2);
}

TEST_F(LaneChannelTest, RefusalByUdpStartsNoAttempt) {
  Submit(1);
  const LaneRequest request = AwaitCapsule();
  node_.Reply({.client = {kLoopback.ip, channel_->GetLocalAddress().port},
               .header = {.request_id = request.request_id}},
              ReplyStatus::kBusy);
  ExpectNothingIsSent();
}

TEST_F(LaneChannelTest, FollowsARefusalAndAMove) {
  Submit(1);
  lane_->Reply(AwaitCapsule(), ReplyStatus::kBusy);
  ScriptedSwitch destination;
  lane_->Reply(AwaitCapsule(), ReplyStatus::kMoved, {wire::PackAddress(destination.address())});
  destination.Reply(destination.ReceiveOne(*channel_), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel_).attempt_count, 3);
}

TEST_F(LaneChannelTest, RotatedTokenReachesARefusedCapsule) {
  Submit(1);
  lane_->Reply(AwaitCapsule(), ReplyStatus::kBusy);
  AllocationInfo info = node_.MakeInfo();
  ++info.revision;
  ++info.token[0];
  allocation_.Update(info);
  EXPECT_EQ(AwaitCapsule().target.token, info.token);
}

TEST_F(LaneChannelTest, CapsuleThatNeedsUdpTakesItAndLaterOnesReturn) {
  program_ = Program::Assemble(".argument key\nforward 0").value();
  Submit(1);
  lane_->Reply(AwaitCapsule(), ReplyStatus::kNeedsUdp);
  node_.Reply(node_.ReceiveOne(*channel_), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel_).attempt_count, 1);
  std::this_thread::sleep_for(50ms);
  Submit(2);
  EXPECT_THAT(AwaitCapsule().arguments, ElementsAre(2));
}

// B1041. The switch refuses the first 4 capsules for at least 1.2 timeouts.
TEST_F(LaneChannelTest, CapsulesWaitForAFullEndpointWhileItAnswersOthers) {
  OpenChannel({.timeout = 2s});
  program_ = Program::Assemble(".argument key\nforward 0").value();
  constexpr Word kRefusedCount = 4;
  for (Word index = 0; index < kRefusedCount; ++index) Submit(index);
  const TimePoint end_time = Clock::now() + 2400ms;
  while (channel_->GetPendingCount() > 0) {
    const bool is_full = Clock::now() < end_time;
    if (is_full) Submit(kRefusedCount);
    for (const LaneRequest& request : lane_->ReadCapsules()) {
      const bool is_refused = is_full && request.arguments[0] < kRefusedCount;
      lane_->Reply(request, is_refused ? ReplyStatus::kBusy : ReplyStatus::kOk, {},
                   wire::kEndpointFlag);
    }
    for (const Completion& completion : channel_->Poll(10ms))
      ASSERT_EQ(completion.outcome, Outcome::kEndpointReplied);
    std::this_thread::sleep_for(10ms);
  }
}

TEST_F(LaneChannelTest, CapsulesForAFullEndpointExpireIfItAnswersNone) {
  OpenChannel({.timeout = 2s});
  program_ = Program::Assemble(".argument key\nforward 0").value();
  for (Word index = 0; index < 200; ++index) Submit(index);
  ASSERT_TRUE(WaitUntil([&] {
    for (const LaneRequest& request : lane_->ReadCapsules())
      lane_->Reply(request, ReplyStatus::kBusy, {}, wire::kEndpointFlag);
    for (const Completion& completion : channel_->Poll(10ms))
      EXPECT_EQ(completion.outcome, Outcome::kUnavailable);
    return channel_->GetPendingCount() == 0;
  }));
}

TEST_F(LaneChannelTest, IdempotentCapsuleIsRepeatedOnlyOnceTheSwitchHasHandledIt) {
  Submit(1, {.idempotent = true});
  EXPECT_TRUE(channel_->Poll(100ms).empty());
  const std::vector<LaneRequest> first = lane_->ReadCapsules();
  ASSERT_EQ(first.size(), 1);
  const LaneRequest second = AwaitCapsule();
  EXPECT_NE(second.request_id, first[0].request_id);
  lane_->Reply(second, ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel_).attempt_count, 2);
}

TEST_F(LaneChannelTest, LossCompletesAnUnansweredCapsule) {
  Submit(1);
  AllocationInfo info = node_.MakeInfo();
  info.revision = info.epoch = 2;
  allocation_.Update(info);
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kLost);
}

TEST_F(LaneChannelTest, BurstBeyondTheRingWaitsForRoomAndNeverUsesUdp) {
  constexpr Word kCount = 20'000;
  for (Word index = 0; index < kCount; ++index) Submit(index);
  std::set<Word> read_arguments;
  std::set<Word> completed_tags;
  while (completed_tags.size() < kCount) {
    for (const LaneRequest& request : lane_->ReadCapsules(1000)) {
      ASSERT_TRUE(read_arguments.insert(request.arguments[0]).second);
      lane_->Reply(request, ReplyStatus::kOk, request.arguments);
    }
    for (const Completion& completion : channel_->Poll()) {
      ASSERT_EQ(completion.outcome, Outcome::kReplied);
      ASSERT_EQ(completion.results[0], completion.tag);
      ASSERT_TRUE(completed_tags.insert(completion.tag).second);
    }
  }
  EXPECT_TRUE(node_.Receive().empty());
}

// B754
TEST_F(LaneChannelTest, FullRingOfRepliesStopsTheTimeoutsOfUnreadCapsules) {
  OpenChannel({.timeout = 200ms});
  constexpr Word kCount = 3000;
  for (Word index = 0; index < kCount; ++index) Submit(index);
  for (size_t count = 0; count < kCount;) {
    for (std::vector<LaneRequest> requests;
         lane_->HasRoom(lane::kChunkCount / 4) && !(requests = lane_->ReadCapsules(1)).empty();) {
      lane_->Reply(requests[0], ReplyStatus::kOk, std::vector<Word>(kMaxResultWords));
    }
    std::this_thread::sleep_for(100ms);
    for (const Completion& completion : channel_->Poll()) {
      ASSERT_EQ(completion.outcome, Outcome::kReplied);
      ++count;
    }
  }
}

TEST_F(LaneChannelTest, StoppedSwitchGivesTruthfulOutcomes) {
  OpenChannel({.timeout = 100ms});
  constexpr Word kCount = 10'000;
  for (Word index = 0; index < kCount; ++index) Submit(index);
  std::vector<Outcome> outcomes(kCount);
  while (channel_->GetPendingCount() > 0) {
    for (const Completion& completion : channel_->Poll(1s))
      outcomes[completion.tag] = completion.outcome;
  }
  const std::vector<LaneRequest> requests = lane_->ReadCapsules();
  for (const LaneRequest& request : requests)
    ASSERT_EQ(outcomes[request.arguments[0]], Outcome::kTimeout);
  EXPECT_LT(requests.size(), kCount);
  EXPECT_EQ(std::ranges::count(outcomes, Outcome::kUnavailable), kCount - requests.size());
}

TEST_F(LaneChannelTest, DescriptorIsReadableFromEachReplyUntilItsPoll) {
  Submit(0);
  lane_->Reply(AwaitCapsule(), ReplyStatus::kOk);
  for (Word index = 1; index < 4; ++index) {
    EXPECT_TRUE(IsReadable());
    EXPECT_TRUE(IsReadable()) << "the descriptor must be level-triggered";
    EXPECT_EQ(channel_->Poll().size(), 1);
    EXPECT_FALSE(IsReadable());
    Submit(index);
    EXPECT_LE(channel_->GetNextDeadline(), Clock::now());
    lane_->Reply(AwaitCapsule(), ReplyStatus::kOk);
  }
}

TEST_F(LaneChannelTest, SleepingChannelMissesNoReplyAndMayChangeThreads) {
  OpenChannel({.timeout = 60s});
  const std::jthread responder([this](const std::stop_token& stop) {
    for (int count = 0; !stop.stop_requested(); std::this_thread::yield()) {
      for (const LaneRequest& request : lane_->ReadCapsules()) {
        std::this_thread::sleep_for(++count % 4 * 50us);
        lane_->Reply(request, ReplyStatus::kOk, request.arguments);
      }
    }
  });
  for (int thread_count = 0; thread_count < 4; ++thread_count) {
    std::jthread([this] {
      for (Word index = 0; index < 100; ++index)
        ASSERT_EQ(channel_->Call(allocation_, program_, {{&index, 1}}).results[0], index);
    }).join();
  }
}

TEST_F(LaneChannelTest, OnlyItsOwnProcessEndsTheLane) {
  const pid_t child = fork();
  if (child == 0) {
    channel_.reset();
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  EXPECT_FALSE(lane_->IsDisconnected());
  channel_.reset();
  EXPECT_TRUE(lane_->IsDisconnected());
}

}  // namespace
}  // namespace capsule
