// Notices from the library's own probes, and concurrent use of a handle.
#include "client/prober.h"

#include <atomic>
#include <set>

#include "capsule/endpoint.h"
#include "client/notice_queue.h"
#include "client/probe_rounds.h"
#include "client/scripted_switch.h"

namespace capsule::client {
namespace {

using namespace std::chrono_literals;

class ProberTest : public testing::Test {
 protected:
  // Answers every probe of `target` with `status`, or not at all, until a notice is emitted.
  Notice AwaitNotice(ScriptedSwitch& target, std::optional<ReplyStatus> status,
                     uint32_t epoch = 0) {
    std::optional<Notice> notice;
    EXPECT_TRUE(WaitUntil([&] {
      for (const ReceivedRequest& probe : target.Receive()) {
        EXPECT_EQ(probe.header.type, wire::RecordType::kProbe);
        if (status) target.Reply(probe, *status, {}, epoch);
      }
      return (notice = notices.Pop(0ms)).has_value();
    }));
    return notice.value_or(Notice());
  }

  ScriptedSwitch source;
  NoticeQueue notices;
  AllocationRegistry registry{[this](Notice notice) { notices.Push(std::move(notice)); }};
  Allocation allocation{registry.Open(source.MakeInfo())};
  std::atomic<uint32_t> refresh_count = 0;
  std::unique_ptr<Prober> prober =
      Prober::Start(registry, 100ms, [this](AllocationId) { ++refresh_count; }).value();
};

TEST_F(ProberTest, SilenceIsUnreachableAndNotLost) {
  EXPECT_EQ(AwaitNotice(source, std::nullopt).kind, NoticeKind::kUnreachable);
  EXPECT_EQ(allocation.GetNotice()->kind, NoticeKind::kUnreachable);
  EXPECT_FALSE(allocation.IsLost());
  EXPECT_FALSE(allocation.IsSwitchAvailable());
  EXPECT_EQ(AwaitNotice(source, ReplyStatus::kOk).kind, NoticeKind::kReachable);
  EXPECT_FALSE(allocation.GetNotice());
  EXPECT_TRUE(allocation.IsSwitchAvailable());
  EXPECT_GT(refresh_count, 0);
}

TEST_F(ProberTest, ProbesTellTheSwitchOfAnEndpoint) {
  const auto receives_probe = [&](uint8_t hints) {
    return std::ranges::any_of(source.Receive(), [&](const ReceivedRequest& request) {
      return request.header.type == wire::RecordType::kProbe && request.header.hints == hints;
    });
  };
  EXPECT_TRUE(WaitUntil([&] { return receives_probe(0); }));
  const auto endpoint = Endpoint::Open(Address::Parse("127.0.0.1:0").value()).value();
  ASSERT_TRUE(endpoint->Accept(allocation).ok());
  EXPECT_TRUE(WaitUntil([&] { return receives_probe(wire::kEndpointHint); }));
}

// B1042
TEST_F(ProberTest, NoQueueDelayOutlivesTheProber) {
  Route& route = *registry.List().at(0)->GetRoute();
  route.SetPathDelay({.timeout_us = 100'000, .queue_delay_us = 50'000});
  prober.reset();
  EXPECT_FALSE(route.GetPathDelay().HasQueue());
}

TEST_F(ProberTest, RestartedSwitchIsUnreachable) {
  const Notice notice = AwaitNotice(source, ReplyStatus::kUnknownAllocation);
  EXPECT_EQ(notice.kind, NoticeKind::kUnreachable);
  EXPECT_TRUE(notice.reason.ends_with("unknown_allocation")) << notice.reason;
}

TEST_F(ProberTest, LaterEpochOnTheSwitchIsALossThatIsReportedOnce) {
  const Notice notice = AwaitNotice(source, ReplyStatus::kWrongEpoch, 2);
  EXPECT_EQ(notice.kind, NoticeKind::kLost);
  EXPECT_EQ(notice.epoch, 2);
  AllocationInfo successor = source.MakeInfo();
  successor.revision = successor.epoch = 2;
  allocation.Update(successor);
  EXPECT_FALSE(notices.Pop(0ms));
  EXPECT_EQ(allocation.GetEpoch(), 1);
}

TEST_F(ProberTest, IdleHandleFollowsARedirect) {
  ScriptedSwitch destination;
  EXPECT_TRUE(WaitUntil([&] {
    for (const ReceivedRequest& probe : source.Receive()) source.Redirect(probe, destination);
    return !destination.Receive().empty();
  }));
}

// B900
TEST_F(ProberTest, NoSwitchIsAlwaysLastInARound) {
  ScriptedSwitch other;
  const Allocation other_allocation{registry.Open(other.MakeInfo(8))};
  std::array<std::set<uint64_t>, 2> request_ids;
  const auto has_been_first = [&](size_t index) {
    return std::ranges::any_of(
        request_ids[index], [&](uint64_t id) { return request_ids[1 - index].contains(id + 1); });
  };
  EXPECT_TRUE(WaitUntil([&] {
    for (const size_t index : {0, 1}) {
      ScriptedSwitch& target = index == 0 ? source : other;
      for (const ReceivedRequest& probe : target.Receive()) {
        request_ids[index].insert(probe.header.request_id);
        target.Reply(probe, ReplyStatus::kOk);
      }
    }
    return has_been_first(0) && has_been_first(1);
  }));
}

// Answers the copy `answered_copy` of one probe after `round_trip`, in each of 30 rounds.
size_t FindSettledSendCount(ProbeRounds& rounds, Duration round_trip, size_t answered_copy) {
  for (uint64_t round = 1; round <= 30; ++round) {
    rounds.StartRound(round << 32, 3);
    TimePoint now = TimePoint() + 100ms * round;
    uint64_t first_id = rounds.RecordSend(now);
    for (size_t copy = 0; copy < answered_copy; ++copy) {
      first_id = rounds.RecordSend(now += rounds.GetSendInterval());
    }
    EXPECT_EQ(rounds.RecordReply(first_id + 2, now + round_trip).value().probe_index, 2);
  }
  return rounds.GetSendCount();
}

TEST(ProbeRoundsTest, DelayReducesTheCopiesAndLossDoesNot) {
  ProbeRounds rounds(100ms);
  EXPECT_EQ(FindSettledSendCount(rounds, 1ms, 3), ProbeRounds::kMaxSendCount);
  EXPECT_EQ(FindSettledSendCount(rounds, 30ms, 0), ProbeRounds::kMinSendCount);
  EXPECT_GT(rounds.GetSendInterval(), 30ms);
  EXPECT_EQ(FindSettledSendCount(rounds, 1ms, 0), ProbeRounds::kMaxSendCount);
}

TEST(ProbeRoundsTest, ReplyAfterItsRoundNamesThatRoundAndReducesTheCopies) {
  ProbeRounds rounds(100ms);
  rounds.StartRound(0, 1);
  for (uint64_t round = 1; round <= 30; ++round) {
    const uint64_t id = rounds.RecordSend({});
    rounds.StartRound(round << 32, 1);
    EXPECT_EQ(rounds.RecordReply(id, {}).value().age, 1);
  }
  EXPECT_EQ(rounds.GetSendCount(), ProbeRounds::kMinSendCount);
}

TEST(RouteTest, ReadersNeverSeeAPartialUpdate) {
  constexpr uint32_t kUpdateCount = 200000;
  const auto tracker =
      AllocationTracker::Create({.id = 1, .token = {1}, .switch_address = {1, 1}}, nullptr);
  const std::jthread writer([&] {
    for (uint32_t i = 2; i <= kUpdateCount; ++i) {
      tracker->Update({.id = 1,
                       .epoch = i,
                       .revision = i,
                       .token = {static_cast<uint8_t>(i)},
                       .switch_address = {i, 1}});
    }
  });
  for (RouteState state; state.latest_epoch < kUpdateCount;) {
    state = tracker->GetRoute()->Load();
    ASSERT_EQ(state.switch_ip, state.latest_epoch);
    ASSERT_EQ(state.GetToken()[0], static_cast<uint8_t>(state.latest_epoch));
  }
}

TEST_F(ProberTest, DeletedAllocationOpensAgainOnlyInALaterEpoch) {
  AllocationInfo info = source.MakeInfo();
  registry.Find(info.id)->MarkDeleted();
  EXPECT_EQ(Allocation(registry.Open(info)).GetInfo().state, AllocationState::kDeleted);
  ++info.epoch;
  EXPECT_NE(Allocation(registry.Open(info)).GetInfo().state, AllocationState::kDeleted);
  EXPECT_EQ(allocation.GetInfo().state, AllocationState::kDeleted);
}

TEST_F(ProberTest, SilenceDoesNotUndoARedirect) {
  ScriptedSwitch destination;
  const auto tracker = registry.Find(allocation.GetId());
  tracker->Redirect(source.address(), destination.address(), /*version=*/5);
  ASSERT_TRUE(WaitUntil([&] { return refresh_count > 0; }));
  EXPECT_EQ(tracker->GetRoute()->Load().GetSwitchAddress(), destination.address());
}

}  // namespace
}  // namespace capsule::client
