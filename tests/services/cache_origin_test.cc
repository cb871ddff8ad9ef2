// Restarts and replacements of the origin, expiry and invalidation.
#include <gmock/gmock.h>

#include "base/status.h"
#include "services/cache_control.h"
#include "services/cache_fixture.h"

namespace capsule::services {
namespace {

using std::chrono::seconds;

TEST_P(CacheTest, NewOriginDiscardsEveryValueOfItsPredecessor) {
  const std::string value(GetParam().value_bytes, 'v');
  for (const std::string key : {"a", "b", "12345678"}) {
    ASSERT_OK(cache_.Put(*channel_, key, value));
    ReadUntilHit(key, value);
  }
  ASSERT_OK(server_->Serve(switch_.allocation(), std::make_shared<MemoryStore>()));
  switch_.AdvanceTime(-std::chrono::days(7));
  for (const std::string key : {"a", "b", "12345678"}) EXPECT_FALSE(Read(key, std::nullopt));
}

TEST_P(CacheTest, ExceptionOfAStoreFailsOneRequest) {
  struct ThrowingStore : MemoryStore {
    absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override {
      if (key == "a") throw std::runtime_error("no connection");
      return MemoryStore::Read(key);
    }
  };
  ASSERT_OK(server_->Serve(switch_.allocation(), std::make_shared<ThrowingStore>()));
  EXPECT_THAT(GetMessage(cache_.Get(*channel_, "a").status()), testing::HasSubstr("no connection"));
  EXPECT_OK(cache_.Get(*channel_, "b").status());
}

TEST_P(CacheTest, RestartedOriginRefusesADuplicateOfAnEarlierWrite) {
  ManualOrigin manual(GetParam(), *store_);
  const Forward forward = manual.ReceiveWrite(*channel_, "first");
  manual.origin->HandleForward(forward, *manual.endpoint, *manual.channel);
  while (store_->GetVersion("k") == 0) manual.HandleInvalidation();

  manual.origin = manual.Open(*store_);
  manual.origin->HandleForward(forward, *manual.endpoint, *manual.channel);
  EXPECT_EQ(manual.origin->GetCounters().fenced_writes, 1);
  EXPECT_EQ(manual.channel->GetPendingCount(), 0);
}

TEST_P(CacheTest, ReplacedOriginAbortsAWriteThatItHadReceived) {
  ManualOrigin manual(GetParam(), *store_);
  const Forward forward = manual.ReceiveWrite(*channel_, "v");
  const std::unique_ptr<CacheOrigin> successor = manual.Open(*store_);
  manual.origin->HandleForward(forward, *manual.endpoint, *manual.channel);
  while (manual.channel->GetPendingCount() > 0) manual.HandleInvalidation();
  EXPECT_TRUE(absl::IsAborted(Cache::ParseWrite(channel_->Poll(seconds(5))[0])));
  EXPECT_EQ(store_->GetVersion("k"), 0);
}

TEST_P(CacheTest, HandleWithoutAClientIsRefusedAndFencesNobody) {
  const Allocation handle(switch_.allocation().GetInfo());
  const absl::Status status = CacheOrigin::Open(handle, *store_, 0).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(GetMessage(status), testing::HasSubstr("has no Client"));
  EXPECT_OK(cache_.Put(*channel_, "k", "v"));
}

TEST_P(CacheTest, GenerationExceedsOneThatOnlyTheSwitchKnows) {
  const Allocation& allocation = switch_.allocation();
  const Word generation = allocation.GetInfo().spec.origin_generation;
  const Word unrecorded_generation = 7 * generation + 12345;
  const CacheCapsule swap = MakeControlSwap({kOwnerIndex, generation, unrecorded_generation});
  ASSERT_TRUE(swap.Call(*channel_, allocation).IsOk());

  ASSERT_OK(server_->Serve(allocation, store_));

  const AllocationSpec spec = allocation.GetInfo().spec;
  EXPECT_TRUE(spec.is_managed);
  EXPECT_GT(spec.origin_generation,
            unrecorded_generation + std::chrono::microseconds(kMaxCacheAge).count());
  EXPECT_EQ(switch_.TakeSnapshot().arrays[0][kGenerationIndex], spec.origin_generation);
}

TEST_P(CacheTest, OriginKeepsItsCacheInANewEpoch) {
  switch_.LoseContents();
  switch_.allocation().AdoptEpoch(2);
  ASSERT_OK(cache_.Put(*channel_, "k", "v"));
  switch_.LoseContents();
  switch_.allocation().AdoptEpoch(3);
  ReadUntilHit("k", "v");
}

TEST_P(CacheTest, OriginWhoseLeaseOutlastsARecoveryRecordsItselfAgain) {
  const Allocation& allocation = switch_.allocation();
  const Word generation = allocation.GetInfo().spec.origin_generation;
  switch_.LoseContents();
  switch_.ForgetOrigin();
  allocation.AdoptEpoch(2);
  EXPECT_TRUE(WaitUntil([&] { return allocation.GetInfo().spec.origin_generation == generation; }));
  EXPECT_OK(cache_.Put(*channel_, "k", "v"));
}

TEST(CacheLeaseTest, GenerationIsNotReusedAfterARecovery) {
  MemoryStore store;
  ManualOrigin manual({}, store);
  const Allocation& allocation = manual.simulated.allocation();
  const Word generation = allocation.GetInfo().spec.origin_generation;
  manual.simulated.LoseContents();
  manual.simulated.ForgetOrigin();
  allocation.AdoptEpoch(2);
  manual.origin = manual.Open(store);
  EXPECT_GT(allocation.GetInfo().spec.origin_generation, generation);
}

TEST_P(CacheTest, SwitchStopsServingAValueAtItsTtlOrMaxAge) {
  const auto server = CacheServer::Start(kAnyLoopbackPort).value();
  SimulatedSwitch simulated(Cache::MakeTables(CountWords(999), GetParam()).value(),
                            {server->GetAddress()});
  ASSERT_OK(server->Serve(simulated.allocation(), std::make_shared<MemoryStore>(),
                          {.max_age = seconds(2000)}));
  cache_ = Cache::Open(simulated.allocation(), {.admission_probability = 1}).value();
  const std::string value(GetParam().value_bytes, 'v');
  ASSERT_OK(cache_.Put(*channel_, "expiring", value, seconds(1000)));
  ASSERT_OK(cache_.Put(*channel_, "plain", value));
  ReadUntilHit("expiring", value);
  ReadUntilHit("plain", value);

  simulated.AdvanceTime(seconds(900));
  EXPECT_TRUE(Read("expiring", value));
  simulated.AdvanceTime(seconds(100));
  EXPECT_FALSE(Read("expiring", value));
  EXPECT_TRUE(Read("plain", value));
  simulated.AdvanceTime(seconds(1000) + std::chrono::microseconds(1));
  EXPECT_FALSE(Read("plain", value));
  ReadUntilHit("plain", value);
}

TEST_P(CacheTest, ForwardsCarryTheTimeoutOfTheirClient) {
  ManualOrigin manual(GetParam(), *store_);
  const CachePrograms& programs = CachePrograms::Get({manual.cache.GetShape()});
  for (const std::chrono::milliseconds timeout : {seconds(1), seconds(8)}) {
    // No read is repeated.
    const auto channel = Channel::Open({.timeout = timeout, .retry_interval = timeout}).value();
    for (const std::string key : {"k", "12345678"}) {
      ASSERT_OK(manual.cache.SubmitRead(*channel, key, 0));
      EXPECT_EQ(programs.GetClientTimeout(manual.ReceiveForward(*channel)), timeout);
    }
    EXPECT_EQ(programs.GetClientTimeout(manual.ReceiveWrite(*channel, "v")), timeout);
  }
}

TEST(CacheStoreTest, StoreMustImplementGetTtl) {
  struct StoreWithoutTtl : CacheStore {
    absl::StatusOr<std::optional<std::string_view>> Read(std::string_view /*key*/) override {
      return std::nullopt;
    }
    absl::Status Write(std::string_view /*key*/,
                       std::optional<std::string_view> /*value*/) override {
      return absl::OkStatus();
    }
  };
  EXPECT_TRUE(std::is_abstract_v<StoreWithoutTtl>);
}

TEST_P(CacheTest, LaterOriginCachesAWriteOnlyForItsTtl) {
  const auto store = std::make_shared<MemoryStore>();
  ASSERT_OK(server_->Serve(switch_.allocation(), store));
  ASSERT_OK(cache_.Put(*channel_, "k", "v", seconds(1000)));
  ASSERT_OK(server_->Serve(switch_.allocation(), store));
  ReadUntilHit("k", "v");
  switch_.AdvanceTime(seconds(1001));
  EXPECT_FALSE(Read("k", "v"));
}

TEST_P(CacheTest, ReadsButNoWritesSucceedWhileTheSwitchIsSilentOrLost) {
  const std::string key(GetParam().key_bytes, 'k');
  const std::string value(GetParam().value_bytes, 'v');
  ASSERT_OK(cache_.Put(*channel_, key, value));
  ReadUntilHit(key, value);
  // The switch fails between the two steps of a wide read.
  CacheReadOperation interrupted = cache_.PrepareRead(key).value();
  ASSERT_OK(interrupted.SubmitCapsule(*channel_, 0, 0));
  interrupted.HandleCompletion(channel_->Poll(seconds(5))[0]);
  switch_.SetFaults({.loss = 1});
  interrupted.Run(*channel_);
  EXPECT_EQ(interrupted.GetResult().value().value, value);

  const auto write_channel = Channel::Open({.timeout = std::chrono::milliseconds(150)}).value();
  for (const bool is_lost : {false, true}) {
    if (is_lost) switch_.LoseContents();
    const uint64_t direct_count = GetCounters().direct_reads;
    EXPECT_FALSE(Read(key, value));
    EXPECT_GT(GetCounters().direct_reads, direct_count);
    EXPECT_FALSE(cache_.Put(*write_channel, key, "new").ok());
    EXPECT_FALSE(cache_.Invalidate(*write_channel, key).ok());
  }
  EXPECT_EQ(store_->GetVersion(key), 1);
  EXPECT_EQ(GetCounters().malformed_forwards, 0);
}

TEST(CacheLeaseTest, SuccessorWaitsForALeaseFromTheAllocator) {
  MemoryStore store;
  ManualOrigin manual({}, store);
  // This client never hears of the new endpoint.
  AllocationInfo info = manual.simulated.allocation().GetInfo();
  info.switch_address = {};
  Cache cache = Cache::Open(Allocation(info)).value();
  const auto successor = CacheServer::Start(kAnyLoopbackPort).value();
  // The earlier origin gets no completions, so it renews its lease at the allocator.
  ASSERT_TRUE(WaitUntil([&] {
    manual.origin->Maintain(*manual.channel);
    return manual.simulated.GetRecordReadCount() > 0;
  }));
  // The next maintenance applies the result of the read.
  std::this_thread::sleep_for(CacheOrigin::kMaintenanceInterval);
  manual.origin->Maintain(*manual.channel);
  manual.simulated.SetEndpoints({successor->GetAddress()});
  ASSERT_OK(successor->Serve(manual.simulated.allocation(), std::make_shared<MemoryStore>()));

  manual.simulated.LoseContents();
  // Hides the successor, so that only the end of its lease can stop the earlier origin.
  manual.simulated.ForgetOrigin();
  const auto channel = Channel::Open({.timeout = seconds(5)}).value();
  ASSERT_OK(cache.SubmitRead(*channel, "k", 0));
  manual.origin->HandleForward(manual.ReceiveForward(*channel), *manual.endpoint, *manual.channel);
  manual.endpoint->Flush();
  EXPECT_THAT(GetMessage(Cache::ParseRead(channel->Poll(seconds(5))[0]).status()),
              testing::HasSubstr("cannot tell"));
}

TEST(MemoryStoreTest, KeyExpiresUnlessItIsWrittenAgain) {
  MemoryStore store;
  ASSERT_OK(store.WriteWithTtl("rewritten", "old", std::chrono::milliseconds(1)));
  ASSERT_OK(store.Write("rewritten", "new"));
  ASSERT_OK(store.WriteWithTtl("expiring", "v", std::chrono::milliseconds(1)));
  EXPECT_TRUE(WaitUntil([&] { return !store.Read("expiring").value(); }));
  EXPECT_EQ(store.Read("rewritten").value(), "new");
}

}  // namespace
}  // namespace capsule::services
