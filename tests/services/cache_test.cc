#include <gmock/gmock.h>

#include <set>

#include "capsule/services/sizing.h"
#include "services/cache_fixture.h"
#include "services/cache_protocol.h"
#include "services/cache_row_planner.h"

namespace capsule::services {
namespace {

using testing::HasSubstr;

TEST(CacheKeyTest, EncodingIsInvertible) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const size_t word_count = 1 + iteration % 2;
    std::string key(random() % (word_count * sizeof(Word) + 1), '\0');
    for (char& byte : key) byte = static_cast<char>(random() % 2 == 0 ? 0 : random());
    CacheKey::Bytes buffer;
    ASSERT_EQ(CacheKey::Encode(key, word_count, 0).Decode(word_count, buffer), key);
  }
}

TEST(CacheKeyTest, DigestDependsOnEveryByteAndOnTheSalt) {
  const std::string key(kMaxCacheKeyBytes, 'k');
  std::set<Word> words = {CacheKey::Encode(key, 2, 1).hash, CacheKey::Encode(key, 2, 2).hash};
  for (size_t index = 0; index < key.size(); ++index) {
    std::string changed_key = key;
    changed_key[index] = 'x';
    const CacheKey encoded = CacheKey::Encode(changed_key, 2, 1);
    words.insert({encoded.hash, encoded.tail});
  }
  EXPECT_EQ(words.size(), 2 + 2 * key.size());
}

TEST(CacheProgramsTest, ReadOfASmallItemHasThirteenWordsOfCodeAndArguments) {
  const CachePrograms& programs = CachePrograms::Get({8, 64});
  const CacheCapsule read = programs.MakeRead(programs.EncodeKey("12345678", 0), "",
                                              ReadMode::kSingleRow, Admission::kNone);
  EXPECT_EQ(read.program->bytes().size() / sizeof(Word) - 1 + read.argument_count, 13);
}

TEST(CacheTablesTest, RowCountsFollowTheBudgetAndShape) {
  ASSERT_OK_AND_ASSIGN(const auto tables, Cache::MakeTables(728, {8, 30}));
  EXPECT_EQ(tables[1].array_count, 6);
  EXPECT_EQ(tables[1].row_count, 100);
  EXPECT_THAT(GetRowCounts(tables, 1332).value(), testing::ElementsAre(128, 200));
  EXPECT_THAT(GetRowCounts(tables, 0).value(), testing::ElementsAre(128, 1));
  EXPECT_FALSE(GetRowCounts({{"other", TablePolicy::kKeyed, 1, 6}}, 100).ok());
  EXPECT_THAT(GetMessage(Cache::MakeTables(600, {251, 8}).status()), HasSubstr("key_bytes is 251"));
  EXPECT_THAT(GetMessage(Cache::MakeTables(600, {8, 1025}).status()), HasSubstr("value_bytes"));
  EXPECT_THAT(GetMessage(Cache::MakeTables(UINT64_MAX).status()), HasSubstr("word_count"));
}

TEST(CacheSamplingTest, SingleCapsuleReadsAreSampledWithoutAFurtherCompletion) {
  const auto server = CacheServer::Start(kAnyLoopbackPort).value();
  SimulatedSwitch simulated(Cache::MakeTables(5000).value(), {server->GetAddress()});
  ASSERT_OK(server->Serve(simulated.allocation(), std::make_shared<MemoryStore>()));
  Cache cache = Cache::Open(simulated.allocation(), {.sample_reads = true}).value();
  const auto channel = Channel::Open({.timeout = std::chrono::seconds(30)}).value();
  EXPECT_THAT(GetMessage(cache.EstimateHitRatios(*channel).status()), HasSubstr("no samples"));
  EXPECT_FALSE(cache.SubmitRead(*channel, std::string(251, 'k'), 1).ok());
  EXPECT_TRUE(WaitUntil([&] {
    for (int index = 0; index < 64; ++index) EXPECT_OK(cache.SubmitRead(*channel, "key", 1));
    size_t completion_count = 0;
    while (channel->GetPendingCount() > 0) {
      completion_count += channel->Poll(std::chrono::seconds(1)).size();
    }
    EXPECT_EQ(completion_count, 64);
    const auto estimates = cache.EstimateHitRatios(*channel);
    return estimates.ok() && estimates->front().hit_ratio > 0.9;
  }));
}

TEST(RowPlannerTest, AdmitsOnlyAKeyThatIsReadMoreOftenAlsoAfterGrowth) {
  constexpr Word kResidentHash = Word{1} << 50;
  constexpr Word kOtherHash = Word{2} << 50;
  RowPlanner planner;
  planner.SetRowCount(64);
  planner.RecordMiss(kResidentHash, false);
  planner.PlaceItem(kResidentHash, 8);
  planner.RecordSample(kResidentHash);
  planner.SetRowCount(100);
  for (const bool expected : {false, false, true}) {
    planner.RecordMiss(kOtherHash, false);
    EXPECT_EQ(planner.ShouldAdmit(kOtherHash, 8), expected);
  }
}

TEST(RowPlannerTest, AResizeKeepsTheRecordOfExactlyTheItemsThatReadsStillFind) {
  // In buckets 0 and 32, which are one in 32 rows.
  constexpr Word kParentHash = Word{1} << 50 | 1;
  constexpr Word kChildHash = Word{2} << 50 | Word{32} << kBucketShift | 2;
  RowPlanner planner;
  planner.SetRowCount(64);
  planner.RaiseSeed(kChildHash, 5);
  for (const Word hash : {kParentHash, kChildHash}) {
    for (int count = 0; count < 9; ++count) planner.RecordMiss(hash, false);
    planner.PlaceItem(hash, 8);
  }
  planner.SetRowCount(32);
  EXPECT_EQ(planner.GetSeed(kParentHash), 5);
  EXPECT_EQ(planner.CountPlacedRows(kChildHash), 1);
  EXPECT_EQ(planner.GetReadCount(kChildHash), 9);
  // Its row is the one that the parent's key had.
  constexpr Word kColdHash = Word{3} << kBucketShift | 1;
  planner.RecordMiss(kColdHash, false);
  EXPECT_TRUE(planner.ShouldAdmit(kColdHash, 8));

  planner.SetRowCount(64);
  planner.RaiseSeed(kParentHash, 6);
  EXPECT_EQ(planner.CountPlacedRows(kChildHash), 1);
}

TEST(RowPlannerTest, ChunksAvoidTheRowsOfOtherItems) {
  constexpr Word kWideHash = Word{20} << 24;
  RowPlanner planner;
  planner.SetRowCount(64);
  planner.RecordMiss(3, false);
  planner.PlaceItem(3, 8);
  planner.RecordMiss(kWideHash, false);
  EXPECT_TRUE(planner.ShouldAdmit(kWideHash, 1024));
  EXPECT_EQ(planner.PlaceItem(kWideHash, 1024), 1);
  EXPECT_TRUE(planner.RecordHits(3, 1));
  planner.RecordMiss(3, false);
  EXPECT_EQ(planner.PlaceItem(kWideHash, 1024), 1);
}

INSTANTIATE_TEST_SUITE_P(Shapes, CacheTest,
                         testing::Values(CacheShape{8, 16}, CacheShape{.value_bytes = 128},
                                         CacheShape{}),
                         [](const auto& info) { return std::to_string(info.param.value_bytes); });

TEST_P(CacheTest, SwitchServesEveryValueLengthAndAbsence) {
  const std::string key(GetParam().key_bytes, 'k');
  ReadUntilHit(key, std::nullopt);
  for (size_t length = 0; length <= GetParam().value_bytes; ++length) {
    const std::string value(length, static_cast<char>(255 - length));
    ASSERT_OK(cache_.Put(*channel_, key, value));
    ReadUntilHit(key, value);
  }
  ASSERT_OK(cache_.Delete(*channel_, key));
  EXPECT_EQ(cache_.Get(*channel_, key).value(), std::nullopt);
}

TEST_P(CacheTest, SwitchServesEveryKeyLength) {
  for (size_t length = 0; length <= GetParam().key_bytes; ++length) {
    ASSERT_OK(cache_.Put(*channel_, std::string(length, '\0'), std::to_string(length)));
    ReadUntilHit(std::string(length, '\0'), std::to_string(length));
  }
}

TEST_P(CacheTest, KeysWithTheSameWordsOrAZeroHashStayApart) {
  const size_t word_count = GetParam().key_bytes == 8 ? 1 : 2;
  const CacheKey short_key = CacheKey::Encode("k", word_count, 0);
  ASSERT_OK(cache_.Put(*channel_, "k", "short"));
  for (const CacheKey full_key : {CacheKey{short_key.hash, short_key.tail}, CacheKey{}}) {
    CacheKey::Bytes buffer;
    const std::string text(full_key.Decode(word_count, buffer).value());
    ReadUntilHit("k", "short");
    Read(text, std::nullopt);
    ASSERT_OK(cache_.Put(*channel_, text, "full"));
    ReadUntilHit(text, "full");
    Read("k", "short");
  }
}

TEST_P(CacheTest, OriginServesWideValues) {
  const std::string value(kMaxCapsuleValueBytes, 'v');
  ASSERT_OK(cache_.Put(*channel_, "", value));
  const bool has_chunks = GetParam().value_bytes == kMaxCacheValueBytes;
  if (has_chunks) ReadUntilHit("", value);
  for (int iteration = 0; iteration < 3; ++iteration) {
    ASSERT_OK(cache_.SubmitRead(*channel_, "", 0));
    const CacheRead read = Cache::ParseRead(channel_->Poll(std::chrono::seconds(5))[0]).value();
    EXPECT_EQ(read.value, value);
    EXPECT_FALSE(read.hit);
  }
  EXPECT_EQ(GetCounters().fills > 0, has_chunks);
  EXPECT_GE(has_chunks ? GetCounters().single_capsule_reads : GetCounters().oversized_reads, 3);
  ASSERT_OK(store_->Write("", std::string(kMaxOriginValueBytes + 1, 'v')));
  ASSERT_OK(cache_.Invalidate(*channel_, ""));
  EXPECT_THAT(GetMessage(cache_.Get(*channel_, "").status()), HasSubstr("the limit is 1048576"));
}

TEST_P(CacheTest, LargeValuesPassThroughTheOrigin) {
  switch_.SetFaults({.loss = 0.005, .duplication = 0.05});
  for (const size_t size : {1025U, 2048U, 65'537U, kMaxOriginValueBytes}) {
    std::string value;
    while (value.size() < size) value += std::to_string(value.size() + size);
    value.resize(size);
    ASSERT_OK(cache_.Put(*channel_, "k", value));
    EXPECT_TRUE(cache_.Get(*channel_, "k").value() == value) << size;
  }
  ASSERT_OK(cache_.SubmitRead(*channel_, "k", 0));
  EXPECT_THAT(GetMessage(Cache::ParseRead(channel_->Poll(std::chrono::seconds(5))[0]).status()),
              HasSubstr("use Get"));
  ASSERT_OK(cache_.Put(*channel_, "k", std::string(3000, 'v')));
  switch_.SetFaults({.loss = 1});
  EXPECT_EQ(cache_.Get(*channel_, "k").value(), std::string(3000, 'v'));
}

TEST_P(CacheTest, RefusesBadInput) {
  const std::string long_key(GetParam().key_bytes + 1, 'k');
  EXPECT_TRUE(absl::IsInvalidArgument(cache_.Get(*channel_, long_key).status()));
  const std::string long_value(kMaxOriginValueBytes + 1, 'v');
  EXPECT_TRUE(absl::IsInvalidArgument(cache_.Put(*channel_, "k", long_value)));
  EXPECT_TRUE(
      absl::IsInvalidArgument(cache_.SubmitWrite(*channel_, "k", long_value.substr(0, 1025), 0)));
  EXPECT_FALSE(Cache::Open(switch_.allocation(), {.admission_probability = 1.5}).ok());
  EXPECT_FALSE(Cache::Open(Allocation(AllocationInfo{})).ok());
  EXPECT_FALSE(CacheOrigin::Open(switch_.allocation(), *store_, 1).ok());
  EXPECT_THAT(GetMessage(cache_.Put(*channel_, "k", "v", std::chrono::milliseconds(-1))),
              HasSubstr("ttl is -1"));
  EXPECT_THAT(GetMessage(server_->Serve(switch_.allocation(), store_, {.max_age = {}})),
              HasSubstr("max_age is 0"));
}

TEST_P(CacheTest, ReadsWithoutAdmissionNeverFill) {
  cache_ = Cache::Open(switch_.allocation(), {.repeat_window = 0}).value();
  for (int iteration = 0; iteration < 20; ++iteration) EXPECT_FALSE(Read("k", std::nullopt));
  EXPECT_EQ(GetCounters().fills, 0);
  EXPECT_EQ(GetCounters().unadmitted_reads, GetCounters().reads);
}

TEST_P(CacheTest, DefaultPolicyAdmitsAKeyOnItsSecondRead) {
  cache_ = Cache::Open(switch_.allocation()).value();
  EXPECT_FALSE(Read("k", std::nullopt));
  EXPECT_EQ(GetCounters().fills, 0);
  EXPECT_FALSE(Read("k", std::nullopt));
  EXPECT_EQ(GetCounters().fills, 1);
}

TEST_P(CacheTest, DefaultPolicyCachesEachKeyThatBecomesHot) {
  cache_ = Cache::Open(switch_.allocation()).value();
  for (uint32_t index = 0; index < 30; ++index) {
    const std::string key = std::to_string(index).append(index % (GetParam().key_bytes - 1), 'k');
    const std::string value(GetParam().value_bytes, static_cast<char>(index));
    ASSERT_OK(cache_.Put(*channel_, key, value));
    ReadUntilHit(key, value);
  }
}

TEST_P(CacheTest, FillWithAnInvalidatedLeaseHasNoEffect) {
  const CachePrograms& programs =
      CachePrograms::Get(FindCacheLayout(switch_.allocation().GetInfo().spec.tables).value());
  const CacheKey key = programs.EncodeKey("k", 0);
  ReadUntilHit("k", std::nullopt);
  const auto words = programs.MakeInvalidation(key).Call(*channel_, switch_.allocation()).results;
  const Word lease = words[kMissState];
  const Word deadline = words[kMissGeneration] + words[kMissTime] + 1'000'000;
  ASSERT_TRUE(IsLease(lease));
  ASSERT_OK(store_->Write("k", "new"));
  ASSERT_OK(cache_.Invalidate(*channel_, "k"));
  ChannelSink sink(*channel_, switch_.allocation());
  ASSERT_TRUE(programs.SubmitFill(sink, key, lease, deadline, "old", 0, 0));
  ASSERT_EQ(channel_->Poll(std::chrono::seconds(5))[0].outcome, Outcome::kSent);
  EXPECT_FALSE(Read("k", "new"));
}

TEST_P(CacheTest, ValueIsCachedAgainAfterAnyOfItsRowsWasTaken) {
  const std::string value(GetParam().value_bytes, 'v');
  ASSERT_OK(cache_.Put(*channel_, "k", value));
  for (int index = 0; index < 200; ++index) {
    ReadUntilHit("k", value);
    ReadUntilHit(std::to_string(index), std::nullopt);
  }
}

TEST_P(CacheTest, GetKeepsTheCompletionsOfOtherCapsules) {
  const std::string value(GetParam().value_bytes, 'v');
  ASSERT_OK(cache_.Put(*channel_, "k", value));
  ReadUntilHit("k", value);
  ASSERT_OK(cache_.SubmitInvalidation(*channel_, "other", 7));
  EXPECT_EQ(cache_.Get(*channel_, "k").value(), value);
  ASSERT_EQ(channel_->GetPendingCount(), 1);
  EXPECT_EQ(channel_->Poll(std::chrono::seconds(5))[0].tag, 7);
}

TEST(CacheOperationTest, SendsNoPartAfterOneHasFailed) {
  const auto silent_origin = Endpoint::Open(kAnyLoopbackPort).value();
  SimulatedSwitch simulated(Cache::MakeTables(1000).value(), {silent_origin->GetAddress()});
  Cache cache = Cache::Open(simulated.allocation()).value();
  const auto channel = Channel::Open({.timeout = std::chrono::milliseconds(10)}).value();
  // With a capsule of the caller on the channel, the parts are sent one at a time.
  ASSERT_OK(cache.SubmitInvalidation(*channel, "other", 1));
  EXPECT_FALSE(cache.Put(*channel, "key", std::string(size_t{64} * 1024, 'v')).ok());
  EXPECT_EQ(channel->GetCounters().submitted, 2);
}

TEST_P(CacheTest, GrowthKeepsEveryCachedKey) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(cache_.Put(*channel_, std::to_string(index), std::to_string(-index)));
    ReadUntilHit(std::to_string(index), std::to_string(-index));
  }
  cache_ = Cache::Open(switch_.allocation(), {.repeat_window = 0}).value();
  const auto list_hits = [&] {
    std::vector<int> hits;
    for (int index = 0; index < 100; ++index) {
      if (Read(std::to_string(index), std::to_string(-index))) hits.push_back(index);
    }
    return hits;
  };
  const std::vector<int> hits = list_hits();
  EXPECT_GT(hits.size(), 40);
  switch_.StartResize(CountWords(150));
  while (switch_.StepResize()) ASSERT_EQ(list_hits(), hits);
  EXPECT_EQ(list_hits(), hits);
  const size_t evicted_count = switch_.Resize(CountWords(20)).size();
  EXPECT_EQ(list_hits().size(), hits.size() - evicted_count);
}

TEST_P(CacheTest, WriteAbortsWhileTheOriginsEpochIsLost) {
  const auto origin_endpoint = Endpoint::Open(kAnyLoopbackPort).value();
  SimulatedSwitch other(Cache::MakeTables(100, GetParam()).value(),
                        {origin_endpoint->GetAddress()});
  EXPECT_TRUE(origin_endpoint->Accept(other.allocation()).ok());
  const auto origin = CacheOrigin::Open(other.allocation(), *store_, 0).value();
  const auto origin_channel = Channel::Open().value();
  ASSERT_OK(Cache::Open(other.allocation())->SubmitWrite(*channel_, "k", "v", 0));
  channel_->Flush();
  const Forward forward = origin_endpoint->Poll(std::chrono::seconds(5))[0];
  other.LoseContents();
  origin->HandleForward(forward, *origin_endpoint, *origin_channel);
  origin->HandleCompletion(origin_channel->Poll(std::chrono::seconds(5))[0], *origin_endpoint,
                           *origin_channel);
  EXPECT_EQ(origin->GetCounters().aborted_writes, 1);
  EXPECT_EQ(store_->GetVersion("k"), 0);
}

TEST_P(CacheTest, StaysLinearizableUnderNetworkFaultsResizesAndLosses) {
  switch_.SetFaults({.loss = 0.005, .duplication = 0.05, .delay = 0.1});
  CacheWorkload workload(switch_.allocation(), *store_, 300);
  std::mt19937_64 random(1);
  for (int round = 1; round <= 30; ++round) {
    workload.WaitForProgress(1000);
    switch_.Resize(CountWords(1 + random() % 300));
    if (round % 10 != 0) continue;
    switch_.LoseContents();
    switch_.allocation().AdoptEpoch(switch_.allocation().GetEpoch() + 1);
  }
  // Progress counts capsules, and a wide hit takes several.
  const bool has_chunks = GetParam().value_bytes > kMaxCacheRowBytes;
  EXPECT_GT(has_chunks ? workload.wide_hit_count() : workload.hit_count(), has_chunks ? 500 : 3000);
}

}  // namespace
}  // namespace capsule::services
