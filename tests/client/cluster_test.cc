// The client library against real allocators and switches.
#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <future>

#include "capsule/channel.h"
#include "support/cluster_fixture.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

// Promise P5.
constexpr auto kNoticeTimeout = 2000ms;
constexpr uint32_t kCounterCount = 64;

class ClientClusterTest : public ClusterTest {
 protected:
  Allocation Create(uint32_t row_count = 1024, const CallOptions& options = {}) {
    return client().CreateAllocation({.tables = {{.row_count = row_count}}}, options).value();
  }

  Completion Add(const Allocation& allocation, Word amount) {
    return channel->Call(allocation, program, {.arguments = std::vector<Word>{0, amount}});
  }

  std::vector<NodeId> InjectSwitchFault(FaultKind kind, const Allocation& allocation) {
    return InjectFault(kind, fmt::format("switch:{}", allocation.GetInfo().switch_id));
  }

  // Skips notices of other kinds.
  std::optional<Notice> AwaitNotice(NoticeKind kind, TimePoint deadline) {
    while (const auto notice = client().WaitForNotice(
               std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()))) {
      if (notice->kind == kind) return notice;
    }
    return std::nullopt;
  }

  // Increments counters until `stop`. Returns how many increments each counter acknowledged.
  std::vector<Word> WriteUntilStopped(const Allocation& allocation, const std::atomic<bool>& stop) {
    const auto own_channel = Channel::Open({.timeout = 10s, .max_pending = 64}).value();
    std::vector<Word> counts(kCounterCount);
    for (Word next = 0; !stop || own_channel->GetPendingCount() > 0;) {
      while (!stop &&
             own_channel->Submit(allocation, program,
                                 {.arguments = std::array<Word, 2>{next, 1}, .tag = next})) {
        next = (next + 1) % kCounterCount;
      }
      for (const Completion& completion : own_channel->Poll(1ms)) {
        // A throttled capsule was not executed.
        if (completion.outcome == Outcome::kThrottled) continue;
        EXPECT_OK(ToStatus(completion));
        ++counts[completion.tag];
      }
    }
    return counts;
  }

  const Program program = Program::Assemble(R"(
      .array counts
      .argument index, amount
      .result total
      add_fetch total, counts[index], amount)")
                              .value();
  std::unique_ptr<Channel> channel = Channel::Open({.timeout = 10s}).value();
};

TEST_F(ClientClusterTest, EveryWriteIsAppliedOnceAcrossResizesMovesAndRotations) {
  const Allocation allocation = Create();
  std::atomic<bool> stop = false;
  auto writer = std::async(std::launch::async, [&] { return WriteUntilStopped(allocation, stop); });
  for (uint32_t round = 0; round < 20; ++round) {
    const AllocationId id = allocation.GetId();
    EXPECT_OK(client().ResizeAllocation(id, {round % 2 == 0 ? 100000U : kCounterCount}));
    EXPECT_OK(client().MoveAllocation(id));
    EXPECT_OK(client().UpdateAllocation(id, {.rotate_token = true}));
  }
  stop = true;
  const std::vector<Word> counts = writer.get();
  ASSERT_OK_AND_ASSIGN(const MemorySnapshot snapshot,
                       client().AccessMemory(allocation.GetId(), {.epoch = 1, .snapshot = true}));
  EXPECT_GT(counts[0], 0);
  EXPECT_EQ(snapshot.arrays.at(0), counts);
  EXPECT_FALSE(AwaitNotice(NoticeKind::kLost, Clock::now()));
}

TEST_F(ClientClusterTest, HandleFollowsChangesOfAnotherClient) {
  const Allocation allocation = Create();
  ASSERT_OK_AND_ASSIGN(const auto other, Client::Connect(cluster().GetClientOptions()));
  ASSERT_OK_AND_ASSIGN(const AllocationChange moved, other->MoveAllocation(allocation.GetId()));
  EXPECT_TRUE(WaitUntil([&] { return allocation.GetInfo().switch_id == moved.info.switch_id; }));
  ASSERT_OK(other->UpdateAllocation(allocation.GetId(),
                                    {.rotate_token = true, .previous_token_ttl = 0ms}));
  EXPECT_TRUE(WaitUntil([&] { return allocation.GetInfo().token != moved.info.token; }));
  EXPECT_OK(ToStatus(Add(allocation, 1)));
  ASSERT_OK(other->DeleteAllocation(allocation.GetId()));
  EXPECT_TRUE(AwaitNotice(NoticeKind::kDeleted, Clock::now() + 15s));
  EXPECT_EQ(Add(allocation, 1).outcome, Outcome::kRejected);
}

TEST_F(ClientClusterTest, IdleClientIsToldOfASwitchCrash) {
  const Allocation allocation = Create();
  ASSERT_OK(ToStatus(Add(allocation, 5)));
  const TimePoint deadline = Clock::now() + kNoticeTimeout;
  InjectSwitchFault(FaultKind::kPowerOff, allocation);
  const std::optional<Notice> notice = AwaitNotice(NoticeKind::kLost, deadline);
  ASSERT_TRUE(notice);
  EXPECT_EQ(notice->allocation_id, allocation.GetId());
  EXPECT_EQ(Add(allocation, 1).outcome, Outcome::kLost);

  allocation.AdoptEpoch(notice->epoch);
  const Completion completion = Add(allocation, 1);
  ASSERT_OK(ToStatus(completion));
  EXPECT_EQ(completion.epoch, 2);
  EXPECT_EQ(completion.results[0], 1);
}

TEST_F(ClientClusterTest, CrashWithoutAllocatorsIsUnreachableAndThenLost) {
  const Allocation allocation = Create();
  const std::vector<NodeId> allocators = InjectFault(FaultKind::kKill, "allocator:all");
  EXPECT_FALSE(client().WaitForNotice(2s));
  EXPECT_OK(ToStatus(Add(allocation, 1)));

  const TimePoint deadline = Clock::now() + kNoticeTimeout;
  InjectSwitchFault(FaultKind::kPowerOff, allocation);
  EXPECT_TRUE(AwaitNotice(NoticeKind::kUnreachable, deadline));
  EXPECT_FALSE(allocation.IsLost());
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, allocators));
  EXPECT_TRUE(AwaitNotice(NoticeKind::kLost, Clock::now() + 30s));
}

TEST_F(ClientClusterTest, ShortPauseCausesNoNotice) {
  const Allocation allocation = Create();
  ASSERT_OK(ToStatus(Add(allocation, 5)));
  const std::vector<NodeId> nodes = InjectSwitchFault(FaultKind::kPause, allocation);
  std::this_thread::sleep_for(200ms);
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPause, nodes));
  EXPECT_FALSE(client().WaitForNotice(1500ms));
  EXPECT_EQ(Add(allocation, 1).results[0], 6);
}

TEST_F(ClientClusterTest, CallsAndTheWatchSurviveAPauseOfEachReplica) {
  const Allocation allocation = Create();
  ASSERT_OK_AND_ASSIGN(const auto other, Client::Connect(cluster().GetClientOptions()));
  for (uint32_t id = 1; id <= 3; ++id) {
    const auto nodes = InjectFault(FaultKind::kPause, fmt::format("allocator:{}", id));
    ASSERT_OK(other->ResizeAllocation(allocation.GetId(), {id}));
    EXPECT_TRUE(WaitUntil([&] { return allocation.GetInfo().spec.tables[0].row_count == id; }));
    ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPause, nodes));
    ASSERT_OK(cluster().WaitUntilReady(30s));
  }
}

TEST_F(ClientClusterTest, EachCreateIsAppliedOnceThroughALeaderCrash) {
  constexpr size_t kCreateCount = 300;
  std::atomic<size_t> success_count = 0;
  std::atomic<size_t> completed_count = 0;
  ASSERT_OK_AND_ASSIGN(const auto creator, Client::Connect(cluster().GetClientOptions()));
  ASSERT_OK_AND_ASSIGN(const auto leader, cluster().ResolveTarget("allocator:leader"));
  for (size_t i = 0; i < kCreateCount; ++i) {
    creator->CreateAllocationAsync({.tables = {{.row_count = 1}}}, {}, [&](const auto& change) {
      EXPECT_OK(change);
      success_count += change.ok();
      ++completed_count;
    });
    if (i == kCreateCount / 2) {
      ASSERT_TRUE(WaitUntil([&] { return completed_count > 0; }));
    }
  }
  ASSERT_OK(cluster().InjectFault(FaultKind::kKill, leader));
  ASSERT_TRUE(WaitUntil([&] { return completed_count == kCreateCount; }));
  EXPECT_EQ(client().ListAllocations().value().size(), success_count);
}

TEST_F(ClientClusterTest, RepeatedRequestIdReturnsTheFirstResult) {
  const CallOptions options{.request_id = GenerateRequestId()};
  EXPECT_EQ(Create(1, options).GetId(), Create(1, options).GetId());
}

TEST_F(ClientClusterTest, NoQuorumAndDestructionAreUnknownOutcomes) {
  InjectFault(FaultKind::kKill, "allocator:1");
  InjectFault(FaultKind::kKill, "allocator:2");
  ClientOptions options = cluster().GetClientOptions();
  options.timeout = 500ms;
  ASSERT_OK_AND_ASSIGN(auto short_lived, Client::Connect(options));
  const AllocationSpec spec{.tables = {{.row_count = 1}}};
  EXPECT_TRUE(absl::IsUnavailable(short_lived->CreateAllocation(spec).status()));

  absl::Status status;
  short_lived->CreateAllocationAsync(spec, {.queue_timeout = 60s},
                                     [&status](const auto& change) { status = change.status(); });
  short_lived.reset();
  EXPECT_TRUE(absl::IsUnknown(status)) << status;
}

TEST_F(ClientClusterTest, SynchronousCallFromACallbackFailsInsteadOfDeadlocking) {
  std::promise<absl::Status> status;
  client().DeleteAllocationAsync(
      1, {}, [&](const auto&) { status.set_value(client().ListAllocations().status()); });
  EXPECT_TRUE(absl::IsFailedPrecondition(status.get_future().get()));
}

TEST_F(ClientClusterTest, CallbacksOnTheRpcThreadHaveTheSignalMaskOfTheProgram) {
  const auto is_term_blocked = [] {
    sigset_t signals;
    pthread_sigmask(SIG_BLOCK, nullptr, &signals);
    return sigismember(&signals, SIGTERM) == 1;
  };
  ASSERT_FALSE(is_term_blocked());
  std::array<std::promise<bool>, 2> results;
  client().DeleteAllocationAsync(1, {},
                                 [&](const auto&) { results[0].set_value(is_term_blocked()); });
  Create().RequestUpdate({.metadata = "a"},
                         [&](const auto&) { results[1].set_value(is_term_blocked()); });
  for (std::promise<bool>& result : results) EXPECT_FALSE(result.get_future().get());
}

class ClientTimeoutTest : public ClusterTest {};

TEST_F(ClientTimeoutTest, LargestTimeoutAndProbeIntervalWork) {
  ClientOptions options = cluster().GetClientOptions();
  options.timeout = options.probe_interval = std::chrono::milliseconds::max();
  ASSERT_OK_AND_ASSIGN(const auto own_client, Client::Connect(options));
  EXPECT_OK(own_client->ListAllocations());
  EXPECT_OK(own_client->CreateAllocation({.tables = {{.row_count = 1}}},
                                         {.queue_timeout = std::chrono::milliseconds::max()}));
}

}  // namespace
}  // namespace capsule
