// A path that is slow, and not interrupted, starts no fallback and gets fewer packets.
#include <deque>

#include "client/destination.h"
#include "client/dispatcher.h"
#include "client/prober.h"
#include "client/scripted_lanes.h"
#include "client/switch_paths.h"

namespace capsule::client {
namespace {

using namespace std::chrono_literals;

// From a range that is reserved for documentation. Nothing is sent to them.
constexpr Address kRemoteSwitch{0xcb00714d, 1};
constexpr Address kOtherRemoteSwitch{0xcb00714e, 1};

PathDelay RunProbeRounds(SwitchPaths& paths, int round_count, Duration round_trip,
                         Address address = kRemoteSwitch) {
  for (int count = 0; count < round_count; ++count) {
    paths.RecordRoundTrip(address, round_trip);
    paths.FinishRound();
  }
  return paths.GetDelay(address);
}

TEST(SwitchPathsTest, TimeoutFollowsTheRoundTripAndItsTailWithinACap) {
  SwitchPaths paths;
  EXPECT_EQ(RunProbeRounds(paths, 8, 3ms).ExtendTimeout(100ms), 100ms);
  EXPECT_EQ(RunProbeRounds(paths, 8, 10ms).ExtendTimeout(100ms), 160ms);
  RunProbeRounds(paths, 1, 200ms);
  EXPECT_EQ(RunProbeRounds(paths, 100, 3ms).ExtendTimeout(100ms), 400ms);
  EXPECT_EQ(RunProbeRounds(paths, 600, 3ms).ExtendTimeout(100ms), 100ms);
  const PathDelay delay = RunProbeRounds(paths, 8, 1h);
  EXPECT_EQ(delay.ExtendTimeout(100ms), kMaxPathTimeout);
  EXPECT_EQ(delay.ExtendTimeout(100ms, /*capsule_timeout=*/300ms), 150ms);
}

TEST(SwitchPathsTest, PauseOnAFastNetworkDelaysNoDetection) {
  SwitchPaths paths;
  RunProbeRounds(paths, 8, 200us);
  EXPECT_EQ(RunProbeRounds(paths, 2, 700ms).ExtendTimeout(100ms), 100ms);
}

TEST(SwitchPathsTest, SwitchOnThisHostHasNoDelay) {
  SwitchPaths paths;
  EXPECT_EQ(RunProbeRounds(paths, 8, 50ms, {kLoopback.ip, 1}), PathDelay());
}

TEST(SwitchPathsTest, OnlyAQueueSpacesSendsAndADeadSwitchFollowsTheOthers) {
  SwitchPaths paths;
  EXPECT_EQ(RunProbeRounds(paths, 8, 30ms).GetSendInterval(), 0ms);
  RunProbeRounds(paths, 8, 40ms, kOtherRemoteSwitch);
  EXPECT_EQ(paths.GetDelay(kRemoteSwitch).GetSendInterval(), 10ms);
}

TEST(SwitchPathsTest, LostProbesCountAsAQueue) {
  SwitchPaths paths;
  RunProbeRounds(paths, 8, 1ms);
  for (int count = 0; count < 8; ++count) {
    paths.RecordRoundTrip(kRemoteSwitch, 1ms, /*wait=*/41ms);
    paths.FinishRound();
  }
  EXPECT_EQ(paths.GetDelay(kRemoteSwitch).GetSendInterval(), 40ms);
}

// B1042
TEST(SwitchPathsTest, LongerRouteIsNoQueueUntilItsRoundTripVaries) {
  for (const Duration round_trip : {15ms, 150ms}) {
    SwitchPaths paths;
    RunProbeRounds(paths, 8, 1ms);
    EXPECT_TRUE(RunProbeRounds(paths, 8, round_trip).HasQueue());
    EXPECT_EQ(RunProbeRounds(paths, 20, round_trip).GetQueueDelay(), 0ms);
    EXPECT_GT(RunProbeRounds(paths, 3, round_trip + 20ms).GetQueueDelay(), 20ms);
  }
}

TEST(SwitchPathsTest, SteadyQueueThatDropsProbesIsNoLongerRoute) {
  SwitchPaths paths;
  RunProbeRounds(paths, 8, 1ms);
  RunProbeRounds(paths, 3, 51ms);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(RunProbeRounds(paths, 7, 51ms).GetQueueDelay(), 50ms);
    paths.RecordRoundTrip(kRemoteSwitch, 51ms, /*wait=*/101ms);
    paths.FinishRound();
  }
}

// B964
TEST(AttemptTest, SilentLinkRestartsTheTimeoutWithinTwiceItsDuration) {
  constexpr TimePoint kStart{1h};
  Attempt attempt{};
  attempt.send_time = kStart;
  for (const auto& [overdue_age, deadline] :
       {std::pair(-500ms, 1000ms), {800ms, 1800ms}, {1700ms, 2000ms}}) {
    attempt.link_overdue_time = kStart + overdue_age;
    EXPECT_EQ(attempt.GetDeadline(kStart, /*follows_unanswered_attempt=*/false, 1s),
              kStart + deadline);
  }
}

class SetUpWindowTest : public testing::Test {
 protected:
  SetUpWindowTest() {
    destination_.sender_id = 1;
    destination_.LimitWindowForSetUp(kStart);
  }

  uint32_t GetWindow(Duration elapsed, bool has_lane) {
    destination_.UpdateSetUpWindow(has_lane, kStart + elapsed);
    return destination_.GetFreeWindow();
  }

  static constexpr TimePoint kStart{1h};
  Destination destination_{/*packed_address=*/1};
};

TEST_F(SetUpWindowTest, EndsWithTheLaneOnAPathWithoutAQueue) {
  EXPECT_EQ(GetWindow(10ms, /*has_lane=*/false), 2);
  EXPECT_EQ(GetWindow(20ms, /*has_lane=*/true), CongestionWindow::kInitialSize);
}

TEST_F(SetUpWindowTest, EndsSoonIfNoLaneComes) {
  EXPECT_EQ(GetWindow(399ms, /*has_lane=*/false), 2);
  EXPECT_EQ(GetWindow(400ms, /*has_lane=*/false), CongestionWindow::kInitialSize);
}

TEST_F(SetUpWindowTest, LastsAndPausesBehindAQueue) {
  destination_.path_delay.queue_delay_us = 20'000;
  EXPECT_EQ(GetWindow(4s, /*has_lane=*/true), 2);
  destination_.StartSetUpPause(/*capsule_timeout=*/1s, kStart + 4s);
  EXPECT_TRUE(destination_.IsPausing(kStart + 4159ms));
  EXPECT_FALSE(destination_.IsPausing(kStart + 4160ms));
  EXPECT_EQ(GetWindow(5s, /*has_lane=*/true), CongestionWindow::kInitialSize);
}

class SlowPathTest : public testing::Test {
 protected:
  // Polls the channel for `duration`, and calls `step` about once in each millisecond.
  void RunChannel(Duration duration, const std::function<void()>& step) {
    for (const TimePoint end = Clock::now() + duration; Clock::now() < end; channel_->Poll(1ms))
      step();
  }
  size_t CountBypassDatagrams() {
    size_t count = 0;
    do {
      count += endpoint_->Receive(buffer_).size();
    } while (buffer_.IsFull());
    return count;
  }
  AllocationInfo MakeInfo() const {
    AllocationInfo info = node_.MakeInfo();
    info.spec.endpoints = {endpoint_->local_address().ToString()};
    return info;
  }
  void SetPathDelay(Duration timeout, Duration queue_delay) {
    tracker_->GetRoute()->SetPathDelay(
        {static_cast<uint32_t>(timeout / 1us), static_cast<uint32_t>(queue_delay / 1us)});
  }

  const Request read_ = {.idempotent = true, .bypass = Bypass::kIfUnavailable};
  const Program program_;
  ScriptedSwitch node_;
  ScriptedLane lane_;
  const std::unique_ptr<wire::UdpSocket> endpoint_ = wire::UdpSocket::Bind(kLoopback).value();
  wire::ReceiveBuffer buffer_;
  AllocationRegistry registry_{[](const Notice&) {}};
  const std::shared_ptr<AllocationTracker> tracker_ = registry_.Open(MakeInfo());
  const Allocation allocation_{tracker_};
  std::unique_ptr<Channel> channel_ = Channel::Open({.timeout = 60s}).value();
};

TEST_F(SlowPathTest, QueueOfALaneThatAnswersIsNotBypassedUntilItStops) {
  ASSERT_TRUE(ConnectChannel(lane_, node_, *channel_, allocation_));
  for (int count = 0; count < 200; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, program_, read_));
  for (int count = 0; count < 60; ++count) {
    std::this_thread::sleep_for(5ms);
    lane_.Reply(lane_.ReadCapsules(1).at(0), ReplyStatus::kOk);
    EXPECT_EQ(channel_->Poll().size(), 1);
  }
  EXPECT_EQ(CountBypassDatagrams(), 0);
  EXPECT_TRUE(WaitUntil([&] { return channel_->Poll(1ms).empty() && CountBypassDatagrams() > 0; }));
}

TEST_F(SlowPathTest, BypassAndRepetitionWaitForThePathsTimeout) {
  ASSERT_TRUE(ConnectChannel(lane_, node_, *channel_, allocation_));
  SetPathDelay(400ms, {});
  TimePoint start = Clock::now();
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {.idempotent = true}));
  ASSERT_EQ(lane_.ReadCapsules().size(), 1);
  EXPECT_TRUE(
      WaitUntil([&] { return channel_->Poll(1ms).empty() && !lane_.ReadCapsules().empty(); }));
  EXPECT_GT(Clock::now() - start, 390ms);
  start = Clock::now();
  ASSERT_TRUE(channel_->Submit(allocation_, program_, read_));
  EXPECT_TRUE(WaitUntil([&] { return channel_->Poll(1ms).empty() && CountBypassDatagrams() > 0; }));
  EXPECT_GT(Clock::now() - start, 390ms);
}

// B900
TEST_F(SlowPathTest, BehindAQueueOnlyASilentSwitchIsBypassed) {
  channel_ = Channel::Open({.timeout = 60s}).value();
  ASSERT_TRUE(ConnectChannel(lane_, node_, *channel_, allocation_));
  SetPathDelay(100ms, 50ms);
  ASSERT_TRUE(channel_->Submit(allocation_, program_, read_));
  RunChannel(300ms, [] {});
  EXPECT_EQ(CountBypassDatagrams(), 0);
  tracker_->MarkSilent(node_.address(), /*epoch=*/1);
  EXPECT_TRUE(WaitUntil([&] { return channel_->Poll(1ms).empty() && CountBypassDatagrams() > 0; }));
}

TEST_F(SlowPathTest, LaneThatStaysUnreadRefusesNewWork) {
  ASSERT_TRUE(ConnectChannel(lane_, node_, *channel_, allocation_));
  SetPathDelay(100ms, {});
  for (uint32_t count = 0; count <= kMaxUncongestedCount; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, program_, {}));
  RunChannel(200ms, [] {});
  EXPECT_TRUE(WaitUntil([&] {
    channel_->Poll(20ms);
    return !channel_->Submit(allocation_, program_, {});
  }));
  EXPECT_TRUE(channel_->Submit(allocation_, program_, {.is_follow_up = true}));
}

// B964
TEST_F(SlowPathTest, CapsuleOnASilentLinkGetsTwoTimeoutsWhileItsSwitchAnswersProbes) {
  channel_ = Channel::Open({.timeout = 500ms}).value();
  ASSERT_TRUE(ConnectChannel(lane_, node_, *channel_, allocation_));
  const TimePoint start_time = Clock::now();
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {}));
  lane_.MarkLinkOverdue();
  EXPECT_EQ(AwaitCompletion(*channel_).outcome, Outcome::kTimeout);
  EXPECT_GT(Clock::now() - start_time, 900ms);
}

// B881
TEST_F(SlowPathTest, SmallBacklogIsRefusedOnceItTimesOutBehindLateReplies) {
  channel_ = Channel::Open({.timeout = 1s}).value();
  ASSERT_TRUE(ConnectChannel(lane_, node_, *channel_, allocation_));
  std::deque<std::pair<TimePoint, LaneRequest>> queue;
  int capsule_count = 0;
  // A few capsules show the base delay. Half of the others get a late reply, and half none.
  ASSERT_TRUE(WaitUntil(
      [&] {
        if (!channel_->Submit(allocation_, program_, {})) return true;
        channel_->Poll();
        for (const LaneRequest& request : lane_.ReadCapsules()) {
          if (capsule_count % 150 == 0) lane_.Reply(request, ReplyStatus::kOk);
          if (capsule_count++ % 2 == 1) queue.emplace_back(Clock::now() + 700ms, request);
        }
        for (; !queue.empty() && queue.front().first <= Clock::now(); queue.pop_front())
          lane_.Reply(queue.front().second, ReplyStatus::kOk);
        channel_->Poll();
        std::this_thread::sleep_for(10ms);
        return false;
      },
      /*timeout=*/40s));
  EXPECT_LT(channel_->GetPendingCount(), kMaxUncongestedCount);
  EXPECT_TRUE(channel_->Submit(allocation_, program_, {.is_follow_up = true}));
}

TEST_F(SlowPathTest, QueueDelayMergesDatagramsButFlushSendsAtOnce) {
  node_.Connect(*channel_);
  SetPathDelay(500ms, 50ms);
  const TimePoint start = Clock::now();
  RunChannel(200ms, [&] { ASSERT_TRUE(channel_->Submit(allocation_, program_, {})); });
  EXPECT_LE(channel_->GetCounters().batches, 3 + (Clock::now() - start) / 50ms);
  channel_->Flush();
  EXPECT_EQ(channel_->GetCounters().sent, channel_->GetCounters().submitted);
}

TEST_F(SlowPathTest, QueueDelayMergesBypasses) {
  SetPathDelay(500ms, 50ms);
  const TimePoint start = Clock::now();
  size_t send_count = 0;
  RunChannel(200ms, [&] {
    ASSERT_TRUE(channel_->Submit(allocation_, program_, {.bypass = Bypass::kAlways}));
    send_count += CountBypassDatagrams() > 0 ? 1 : 0;
  });
  EXPECT_GT(send_count, 0);
  // With one retransmission for each 200 ms.
  EXPECT_LE(send_count, 3 + (Clock::now() - start) / 40ms);
}

TEST_F(SlowPathTest, FlushSendsAPacedBypass) {
  SetPathDelay(500ms, 100ms);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(channel_->Submit(allocation_, program_, {.bypass = Bypass::kAlways}));
    channel_->Flush();
    EXPECT_EQ(CountBypassDatagrams(), 1);
  }
}

TEST_F(SlowPathTest, ReadsBypassInAWindow) {
  SetPathDelay(500ms, {});
  tracker_->MarkSilent(node_.address(), /*epoch=*/1);
  for (int count = 0; count < 1000; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, program_, read_));
  channel_->Flush();
  const size_t count = CountBypassDatagrams();
  EXPECT_GT(count, 0);
  EXPECT_LT(count, 10);
}

TEST_F(SlowPathTest, SilentEndpointHoldsUpNoBypassForAnother) {
  SetPathDelay(500ms, {});
  tracker_->MarkSilent(node_.address(), /*epoch=*/1);
  for (int count = 0; count < 1000; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, program_, read_));
  const auto other_endpoint = wire::UdpSocket::Bind(kLoopback).value();
  AllocationInfo info = MakeInfo();
  ++info.id;
  info.spec.endpoints = {other_endpoint->local_address().ToString()};
  const std::shared_ptr<AllocationTracker> other_tracker = registry_.Open(info);
  other_tracker->GetRoute()->SetPathDelay(tracker_->GetRoute()->GetPathDelay());
  other_tracker->MarkSilent(node_.address(), /*epoch=*/1);
  ASSERT_TRUE(channel_->Submit(Allocation(other_tracker), program_, read_));
  channel_->Flush();
  EXPECT_TRUE(WaitUntil([&] { return !other_endpoint->Receive(buffer_).empty(); }));
}

TEST_F(SlowPathTest, CapsulesBehindAFullWindowChangeToANewLane) {
  channel_ = Channel::Open({.max_batch = 1, .timeout = 60s}).value();
  const auto secret = AwaitLaneRequest(node_, *channel_, allocation_);
  SetPathDelay(500ms, {});
  for (int count = 0; count < 100; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, program_, {}));
  const std::vector<ReceivedRequest> requests = node_.Receive();
  ASSERT_EQ(requests.size(), CongestionWindow::kInitialSize);
  ASSERT_TRUE(lane_.Connect(node_, {kLoopback.ip, channel_->GetLocalAddress().port},
                            lane::Role::kChannel, lane::MakeChannelKey(secret),
                            [&] { channel_->Poll(); }));
  ASSERT_TRUE(channel_->Submit(allocation_, program_, {}));
  node_.Reply(requests[0], ReplyStatus::kOk);
  size_t count = requests.size();
  EXPECT_TRUE(WaitUntil([&] {
    channel_->Poll();
    return (count += lane_.ReadCapsules().size()) == 101;
  }));
}

TEST_F(SlowPathTest, HeldCapsulesExpireWhileOthersTimeOut) {
  channel_ = Channel::Open({.timeout = 200ms}).value();
  ASSERT_TRUE(ConnectChannel(lane_, node_, *channel_, allocation_));
  const Program forward = Program::Assemble("forward 0").value();
  for (int count = 0; count < 20'000; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, forward, {}));
  // The endpoint answers so steadily that it never counts as dead, but only one of each batch.
  const TimePoint start = Clock::now();
  while (channel_->GetPendingCount() > 0 && Clock::now() < start + 10s) {
    const std::vector<capsule::LaneRequest> requests = lane_.ReadCapsules();
    if (!requests.empty()) lane_.Reply(requests[0], ReplyStatus::kOk, {}, wire::kEndpointFlag);
    channel_->Poll();
    std::this_thread::sleep_for(5ms);
  }
  EXPECT_LT(Clock::now() - start, 3s);
}

TEST_F(SlowPathTest, SilentEndpointGetsOneRetransmissionAtATime) {
  for (int count = 0; count < 1000; ++count)
    ASSERT_TRUE(channel_->Submit(allocation_, program_, {.bypass = Bypass::kAlways}));
  const TimePoint start = Clock::now();
  channel_->Flush();
  ASSERT_GT(CountBypassDatagrams(), 20);
  size_t count = 0;
  RunChannel(300ms, [&] { count += CountBypassDatagrams(); });
  EXPECT_LE(count, (Clock::now() - start) / 50ms);
}

TEST_F(SlowPathTest, SwitchThatAnswersEachProbeInALaterRoundIsAvailable) {
  const auto prober = Prober::Start(registry_, 100ms, [](AllocationId) {}).value();
  std::deque<std::pair<TimePoint, ReceivedRequest>> probes;
  const TimePoint start = Clock::now();
  EXPECT_TRUE(WaitUntil([&] {
    for (const ReceivedRequest& probe : node_.Receive()) probes.emplace_back(Clock::now(), probe);
    for (; !probes.empty() && Clock::now() > probes[0].first + 250ms; probes.pop_front())
      node_.Reply(probes[0].second, ReplyStatus::kOk);
    return Clock::now() > start + 1s && allocation_.IsSwitchAvailable();
  }));
  EXPECT_TRUE(WaitUntil([&] { return !allocation_.IsSwitchAvailable(); }));
}

TEST_F(SlowPathTest, LostProbesAreNoSilenceWhileALaneIsAnswered) {
  const auto prober = Prober::Start(registry_, 100ms, [](AllocationId) {}).value();
  ASSERT_TRUE(WaitUntil([&] { return !allocation_.IsSwitchAvailable(); }));
  EXPECT_TRUE(WaitUntil([&] {
    tracker_->GetRoute()->RecordLaneAnswer(Clock::now());
    return allocation_.IsSwitchAvailable();
  }));
  EXPECT_TRUE(WaitUntil([&] { return !allocation_.IsSwitchAvailable(); }));
}

}  // namespace
}  // namespace capsule::client
