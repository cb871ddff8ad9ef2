// Replacements of an origin that is slow, dead or cut off.
#include <absl/synchronization/notification.h>
#include <gmock/gmock.h>

#include "base/status.h"
#include "services/cache_control.h"
#include "services/cache_fixture.h"
#include "services/cache_value_digests.h"

namespace capsule::services {
namespace {

using testing::HasSubstr;

// Its write returns when the test says so. The test applies the write itself, at any time.
class BlockingStore : public MemoryStore {
 public:
  absl::Status Write(std::string_view /*key*/, std::optional<std::string_view> /*value*/) override {
    entered.Notify();
    released.WaitForNotification();
    return absl::OkStatus();
  }

  absl::Notification entered;
  absl::Notification released;
};

// Its write times out. The test applies the write later.
class TimeoutStore : public HistoryStore {
 public:
  absl::Status Write(std::string_view /*key*/, std::optional<std::string_view> /*value*/) override {
    return absl::DeadlineExceededError("the database did not answer");
  }
};

class FencingStore : public HistoryStore {
 public:
  bool FenceEarlierOrigins() override { return is_fenced; }

  std::atomic<bool> is_fenced = false;
};

class CacheTakeoverTest : public CacheTest {
 protected:
  void TearDown() override {
    if (!blocking_store_->released.HasBeenNotified()) blocking_store_->released.Notify();
  }

  // Leaves server_ inside the store write of "k".
  void StartBlockedWrite() {
    ASSERT_OK(server_->Serve(switch_.allocation(), blocking_store_));
    ASSERT_OK(cache_.SubmitWrite(*write_channel_, "k", "new", 0));
    ASSERT_TRUE(WaitUntil([&] {
      write_channel_->Poll();
      return blocking_store_->entered.HasBeenNotified();
    }));
  }

  void ReplaceOrigin(CacheServer& server, std::shared_ptr<CacheStore> store) {
    switch_.SetEndpoints({server.GetAddress()});
    ASSERT_OK(server.Serve(switch_.allocation(), std::move(store)));
  }

  void StartNextEpoch() {
    switch_.LoseContents();
    switch_.allocation().AdoptEpoch(switch_.allocation().GetEpoch() + 1);
  }

  void ExpectMisses(const std::string& key, const std::optional<std::string>& expected) {
    for (int iteration = 0; iteration < 20; ++iteration) EXPECT_FALSE(Read(key, expected));
  }

  std::optional<std::string> ReadDirectly(const Allocation& allocation, std::string_view key) {
    const CachePrograms& programs = CachePrograms::Get({GetParam()});
    CacheCapsule read =
        programs.MakeRead(programs.EncodeKey(key, 0), "", ReadMode::kHead, Admission::kNone);
    read.bypass = Bypass::kAlways;
    return std::optional<std::string>(
        Cache::ParseRead(read.Call(*channel_, allocation)).value().value);
  }

  // Gives the origin writes of the keys "0", "1" and so on, and counts the switch's
  // acknowledgements, none of which the origin has seen.
  size_t RegisterWrites(ManualOrigin& manual, size_t write_count) {
    size_t acknowledgement_count = 0;
    for (size_t index = 0; index < write_count; ++index) {
      EXPECT_OK(manual.cache.SubmitWrite(*write_channel_, std::to_string(index), "new", 0));
    }
    size_t forward_count = 0;
    EXPECT_TRUE(WaitUntil([&] {
      write_channel_->Poll();
      for (const Forward& forward : manual.endpoint->Poll()) {
        manual.origin->HandleForward(forward, *manual.endpoint, *manual.channel);
        ++forward_count;
      }
      acknowledgement_count += std::ranges::count_if(manual.channel->Poll(), &Completion::IsOk);
      return forward_count == write_count && manual.channel->GetPendingCount() == 0;
    }));
    return acknowledgement_count;
  }

  Word GetControlWord(uint32_t index) { return switch_.TakeSnapshot().arrays[0][index]; }

  const std::shared_ptr<BlockingStore> blocking_store_ = std::make_shared<BlockingStore>();
  const std::unique_ptr<CacheServer> successor_ = CacheServer::Start(kAnyLoopbackPort).value();
  const std::unique_ptr<Channel> write_channel_ =
      Channel::Open({.timeout = std::chrono::seconds(30)}).value();
};

INSTANTIATE_TEST_SUITE_P(DefaultShape, CacheTakeoverTest, testing::Values(CacheShape{}),
                         [](const auto& info) { return std::to_string(info.param.value_bytes); });

TEST_P(CacheTakeoverTest, ReplacedOriginAnswersNothingUntilItServesAgain) {
  MemoryStore other_store;
  ASSERT_OK(CacheOrigin::Open(switch_.allocation(), other_store, 0));
  for (uint32_t epoch = 2; epoch <= 3; ++epoch) {
    EXPECT_THAT(GetMessage(cache_.Get(*channel_, "k").status()), HasSubstr("has replaced"));
    EXPECT_THAT(GetMessage(cache_.Put(*channel_, "k", "v")), HasSubstr("has replaced"));
    switch_.LoseContents();
    switch_.allocation().AdoptEpoch(epoch);
  }
  EXPECT_EQ(store_->GetVersion("k"), 0);
  ASSERT_OK(server_->Serve(switch_.allocation(), store_));
  EXPECT_OK(cache_.Put(*channel_, "k", "v"));
}

TEST_P(CacheTakeoverTest, ReplacedOriginAnswersOnlyDelayedReadsOfItsOwnGeneration) {
  for (const bool is_own_generation : {true, false}) {
    ManualOrigin manual(GetParam(), *store_);
    ASSERT_OK(manual.cache.SubmitRead(*write_channel_, "k", 0));
    const Forward forward = manual.ReceiveForward(*write_channel_);
    if (!is_own_generation) manual.origin = manual.Open(*store_);
    manual.origin->Close(*manual.channel);
    manual.origin->HandleForward(forward, *manual.endpoint, *manual.channel);
    EXPECT_EQ(manual.origin->GetCounters().reads, 1);
    EXPECT_EQ(manual.origin->GetCounters().failed_reads, is_own_generation ? 0 : 1);
  }
}

TEST_P(CacheTakeoverTest, KeyIsNotCachedUntilTheEarlierOriginsWriteEnds) {
  StartBlockedWrite();
  ReplaceOrigin(*successor_, store_);
  ExpectMisses("k", std::nullopt);
  ReadUntilHit("other", std::nullopt);

  // The registration survives a new epoch and a further origin.
  StartNextEpoch();
  ASSERT_TRUE(WaitUntil([&] { return GetControlWord(kCompletenessIndex) != 0; }));
  ASSERT_OK(successor_->Serve(switch_.allocation(), store_));
  ExpectMisses("k", std::nullopt);
  ASSERT_OK(store_->Write("k", "new"));
  ExpectMisses("k", "new");
  blocking_store_->released.Notify();
  ReadUntilHit("k", "new");
}

TEST_P(CacheTakeoverTest, WriteWhoseRegistrationIsLostStaysLinearizable) {
  StartBlockedWrite();
  StartNextEpoch();
  ReplaceOrigin(*successor_, store_);
  ReadUntilHit("k", std::nullopt);
  ReadUntilHit("other", std::nullopt);
  ASSERT_OK(store_->Write("k", "new"));
  ASSERT_OK(store_->Write("other", "new"));

  // Once one read has returned a late write's value, every read does.
  EXPECT_EQ(ReadDirectly(switch_.allocation(), "other"), "new");
  Read("other", "new");

  blocking_store_->released.Notify();
  EXPECT_TRUE(WaitUntil([&] { return cache_.Get(*channel_, "k").value() == "new"; }));
}

TEST_P(CacheTakeoverTest, EarlierOriginWithAnotherStoreAnswersNoDirectRead) {
  ASSERT_OK(store_->Write("k", "old"));
  ManualOrigin manual(GetParam(), *store_);
  // This client never hears of the new endpoint.
  AllocationInfo info = manual.simulated.allocation().GetInfo();
  info.switch_address = {};
  Cache cache = Cache::Open(Allocation(info)).value();
  const auto read_directly = [&] {
    EXPECT_OK(cache.SubmitRead(*channel_, "k", 0));
    manual.origin->HandleForward(manual.ReceiveForward(*channel_), *manual.endpoint,
                                 *manual.channel);
    manual.endpoint->Flush();
    return Cache::ParseRead(channel_->Poll(std::chrono::seconds(5))[0]);
  };
  EXPECT_EQ(read_directly().value().value, "old");
  manual.simulated.SetEndpoints({successor_->GetAddress()});
  ASSERT_OK(successor_->Serve(manual.simulated.allocation(), std::make_shared<MemoryStore>()));
  manual.simulated.LoseContents();
  // Hides the successor, so that only the end of its lease can stop the earlier origin.
  manual.simulated.ForgetOrigin();
  EXPECT_THAT(GetMessage(read_directly().status()), HasSubstr("cannot tell"));
}

TEST_P(CacheTakeoverTest, AllocatorRenewsTheLeaseWhileThereIsNoSwitch) {
  switch_.LoseContents();
  const TimePoint end_time = Clock::now() + kOriginLeaseDuration;
  ASSERT_TRUE(WaitUntil([&] {
    const bool has_ended = Clock::now() > end_time;
    Read("k", std::nullopt);
    return has_ended;
  }));
}

TEST_P(CacheTakeoverTest, StoreReleasesTheKeysOfAKilledOrigin) {
  ManualOrigin manual(GetParam(), *store_);
  manual.origin->HandleForward(manual.ReceiveWrite(*write_channel_, "v"), *manual.endpoint,
                               *manual.channel);
  ASSERT_EQ(manual.channel->Poll(std::chrono::seconds(5))[0].outcome, Outcome::kReplied);
  const Address address = manual.endpoint->GetAddress();
  // Its write could otherwise still reach the store. The destructor sends nothing.
  manual.origin.reset();
  manual.endpoint.reset();

  const auto store = std::make_shared<FencingStore>();
  const auto server = CacheServer::Start(address).value();
  ASSERT_OK(server->Serve(manual.simulated.allocation(), store));
  cache_ = Cache::Open(manual.simulated.allocation(), {.admission_probability = 1}).value();
  ExpectMisses("k", std::nullopt);
  EXPECT_GE(server->GetCounters(manual.simulated.allocation().GetId()).takeover_reads, 20);
  store->is_fenced = true;
  ReadUntilHit("k", std::nullopt);
}

// Of 50 writes each has a slot of its own, and of 200 most share one.
TEST_P(CacheTakeoverTest, KeysOfKilledOriginsAreCachedAgainAndStayLinearizable) {
  for (const size_t write_count : {50, 200}) {
    HistoryStore store;
    ManualOrigin manual(GetParam(), store);
    const Allocation& allocation = manual.simulated.allocation();
    for (int round = 0; round < 2; ++round) {
      manual.origin = manual.Open(store);
      ASSERT_EQ(RegisterWrites(manual, write_count >> round), write_count >> round);
    }
    const Address address = manual.endpoint->GetAddress();
    manual.endpoint.reset();

    const auto successor_store = std::make_shared<HistoryStore>();
    const auto server = CacheServer::Start(address).value();
    ASSERT_OK(server->Serve(allocation, successor_store));
    cache_ = Cache::Open(allocation, {.admission_probability = 1}).value();
    const std::string key = std::to_string(write_count - 1);
    ExpectMisses(key, std::nullopt);
    manual.simulated.AdvanceTime(std::chrono::seconds(6));
    ReadUntilHit(key, std::nullopt);
    ASSERT_OK(successor_store->Write(key, "new"));
    EXPECT_EQ(ReadDirectly(allocation, key), "new");
    Read(key, "new");

    // A key that was never filled needs no invalidation, so it needs no switch.
    manual.simulated.LoseContents();
    EXPECT_EQ(ReadDirectly(allocation, "0"), std::nullopt);
  }
}

TEST_P(CacheTakeoverTest, WriteThatTakesEffectAfterItsErrorStaysLinearizable) {
  const auto store = std::make_shared<TimeoutStore>();
  ASSERT_OK(server_->Serve(switch_.allocation(), store));
  EXPECT_FALSE(cache_.Put(*channel_, "k", "new").ok());
  ReadUntilHit("k", std::nullopt);
  ASSERT_OK(store->HistoryStore::Write("k", "new"));
  EXPECT_EQ(ReadDirectly(switch_.allocation(), "k"), "new");
  Read("k", "new");
}

TEST_P(CacheTakeoverTest, WriteThatTakesEffectAfterItsErrorAndATakeoverStaysLinearizable) {
  TimeoutStore failing_store;
  // Each step is one round trip of the origin between the failure and its end.
  for (const int step_count : {0, 1, 2, 3, 4}) {
    ManualOrigin manual(GetParam(), failing_store);
    const Allocation& allocation = manual.simulated.allocation();
    manual.origin->HandleForward(manual.ReceiveWrite(*write_channel_, "new"), *manual.endpoint,
                                 *manual.channel);
    manual.HandleInvalidation();
    std::this_thread::sleep_for(CacheOrigin::kMaintenanceInterval);
    manual.origin->Maintain(*manual.channel);
    for (int step = 0; step < step_count && manual.channel->GetPendingCount() > 0; ++step) {
      manual.HandleInvalidation();
    }
    manual.origin->Close(*manual.channel);
    while (manual.channel->GetPendingCount() > 0) manual.HandleInvalidation();

    const auto store = std::make_shared<HistoryStore>();
    const auto server = CacheServer::Start(kAnyLoopbackPort).value();
    manual.simulated.SetEndpoints({server->GetAddress()});
    ASSERT_OK(server->Serve(allocation, store));
    cache_ = Cache::Open(allocation, {.admission_probability = 1}).value();
    Read("k", std::nullopt);
    manual.simulated.AdvanceTime(std::chrono::seconds(6));
    ReadUntilHit("k", std::nullopt);
    ASSERT_OK(store->Write("k", "new"));
    EXPECT_EQ(ReadDirectly(allocation, "k"), "new");
    Read("k", "new");
  }
}

TEST_P(CacheTakeoverTest, SuccessorFencesASlotThatWritesShare) {
  ManualOrigin manual(GetParam(), *store_);
  ASSERT_EQ(RegisterWrites(manual, 200), 200);
  manual.origin->HandleForward(manual.ReceiveWrite(*channel_, "applied"), *manual.endpoint,
                               *manual.channel);
  const Completion acknowledgement = manual.channel->Poll(std::chrono::seconds(5))[0];
  // The origin's owner checks stay in this channel, so only the slot can reveal the successor.
  const auto unused_channel = Channel::Open().value();
  manual.origin->HandleCompletion(acknowledgement, *manual.endpoint, *unused_channel);
  EXPECT_EQ(store_->GetVersion("k"), 1);

  const Forward forward = manual.ReceiveWrite(*channel_, "fenced");
  const std::unique_ptr<CacheOrigin> successor = manual.Open(*store_);
  manual.origin->HandleForward(forward, *manual.endpoint, *manual.channel);
  ASSERT_EQ(manual.channel->GetPendingCount(), 1);
  manual.HandleInvalidation();
  EXPECT_EQ(store_->GetVersion("k"), 1);
}

TEST_P(CacheTakeoverTest, WritesWaitWhileTheChannelOfTheOriginIsFull) {
  constexpr size_t kWriteCount = 100;
  ManualOrigin manual(GetParam(), *store_);
  const auto channel = Channel::Open({.max_pending = 8}).value();
  for (size_t index = 0; index < kWriteCount; ++index) {
    manual.origin->HandleForward(manual.ReceiveWrite(*write_channel_, "v"), *manual.endpoint,
                                 *channel);
  }
  while (channel->GetPendingCount() > 0) {
    for (const Completion& completion : channel->Poll(std::chrono::seconds(5))) {
      manual.origin->HandleCompletion(completion, *manual.endpoint, *channel);
    }
  }
  EXPECT_EQ(store_->GetVersion("k"), kWriteCount);
}

TEST(ValueDigestsTest, OnlyAnAcknowledgedInvalidationEvictsADigest) {
  const auto make_key = [](size_t index) { return CacheKey{.hash = index}; };
  ValueDigests digests;
  for (size_t index = 0; index < ValueDigests::kMaxDigestCount; ++index)
    ASSERT_TRUE(digests.Insert(make_key(index), "old", TimePoint()));
  for (const auto& [is_acknowledged, is_refilled] :
       {std::pair(false, false), std::pair(true, true), std::pair(true, false)}) {
    CacheKey evicted_key;
    size_t eviction_index = 0;
    digests.StartEviction([&](const CacheKey& key, size_t index) {
      evicted_key = key;
      eviction_index = index;
      return true;
    });
    if (is_refilled) digests.Insert(evicted_key, "old", TimePoint());
    digests.FinishEviction(eviction_index, is_acknowledged);

    const bool is_evicted = is_acknowledged && !is_refilled;
    EXPECT_EQ(digests.MayDiffer(evicted_key, "new", TimePoint()), !is_evicted);
    EXPECT_FALSE(digests.MayDiffer(evicted_key, "old", TimePoint()));
    EXPECT_EQ(digests.Insert(make_key(ValueDigests::kMaxDigestCount), "old", TimePoint()),
              is_evicted);
  }
}

TEST_P(CacheTakeoverTest, WritesSucceedAfterDeadOriginsHaveTakenEverySlot) {
  for (uint32_t index = kFirstSlotIndex; index < kCacheControlWordCount; ++index) {
    const CacheCapsule swap = MakeControlSwap({index, 0, MakeSlotWord(index, index)});
    ASSERT_TRUE(swap.Call(*channel_, switch_.allocation()).IsOk());
  }
  ASSERT_OK(server_->Serve(switch_.allocation(), store_));
  EXPECT_NE(GetControlWord(kCompletenessIndex), kAllWritesRegistered);
  switch_.SetFaults({.loss = 0.005, .duplication = 0.05, .delay = 0.1});
  CacheWorkload workload(switch_.allocation(), *store_, 20);
  workload.WaitForProgress(5000);
  EXPECT_GT(GetCounters().applied_writes, 100);
  EXPECT_GT(workload.hit_count(), 100);
}

TEST_P(CacheTakeoverTest, SharedSlotStaysLinearizableAcrossOriginsEpochsAndNetworkFaults) {
  // Leaves each origin 9 slots.
  for (uint32_t index = kFirstSlotIndex + 18; index < kCacheControlWordCount; ++index) {
    const CacheCapsule swap = MakeControlSwap({index, 0, MakeSlotWord(index, index)});
    ASSERT_TRUE(swap.Call(*channel_, switch_.allocation()).IsOk());
  }
  const auto has_shared_slot = [&] {
    return std::ranges::any_of(switch_.TakeSnapshot().arrays[0], [](Word word) {
      return (word & (kInheritedBit | kFingerprintMask)) == kWildcardFingerprint;
    });
  };
  std::vector<std::unique_ptr<CacheServer>> servers;
  switch_.SetFaults({.loss = 0.005, .duplication = 0.05, .delay = 0.1});
  CacheWorkload workload(switch_.allocation(), *store_, 20);
  // An origin with inherited writes answers no read once it has been replaced.
  workload.AllowFencedReads();
  // Bursts of writes take every slot, so that the workload's writes share the last.
  const std::jthread burst_writer([&](const std::stop_token& stop) {
    const auto channel = Channel::Open({.timeout = std::chrono::milliseconds(100)}).value();
    while (!stop.stop_requested()) {
      for (int index = 0; index < 100; ++index) {
        cache_.SubmitWrite(*channel, "burst", std::nullopt, 0).IgnoreError();
      }
      while (channel->GetPendingCount() > 0) channel->Poll(std::chrono::milliseconds(100));
    }
  });
  for (int round = 0; round < 3; ++round) {
    ReplaceOrigin(*servers.emplace_back(CacheServer::Start(kAnyLoopbackPort).value()), store_);
    // A later origin may inherit too many slots, and then frees all.
    ASSERT_TRUE(round > 0 || WaitUntil(has_shared_slot));
    workload.WaitForProgress(2000);
    StartNextEpoch();
    workload.WaitForProgress(2000);
  }
  EXPECT_GT(workload.hit_count(), 200);
}

TEST_P(CacheTakeoverTest, StaysLinearizableWhileOriginsAreReplacedUnderNetworkFaults) {
  std::vector<std::unique_ptr<CacheServer>> servers;
  switch_.SetFaults({.loss = 0.005, .duplication = 0.05, .delay = 0.1});
  {
    CacheWorkload workload(switch_.allocation(), *store_, 20, /*options=*/{});
    for (int round = 0; round < 6; ++round) {
      ReplaceOrigin(*servers.emplace_back(CacheServer::Start(kAnyLoopbackPort).value()), store_);
      const TimePoint serve_time = Clock::now();
      workload.WaitForProgress(1500);
      // Only a read that spans the whole term of this origin may fail in the next takeover.
      if (round < 5) workload.AllowFencedReads(serve_time);
    }
    EXPECT_GT(workload.hit_count(), 200);
  }
  for (uint32_t index = kFirstSlotIndex; index < kCacheControlWordCount; ++index) {
    ASSERT_TRUE(WaitUntil([&] { return (GetControlWord(index) & kFingerprintMask) == 0; }));
  }
}

}  // namespace
}  // namespace capsule::services
