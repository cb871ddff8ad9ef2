#include <gmock/gmock.h>

#include <set>

#include "capsule/services/sizing.h"
#include "services/cache_protocol.h"
#include "services/cache_workload.h"
#include "services/duplicate_filter.h"
#include "services/simulated_switch.h"

namespace capsule::services {
namespace {

using testing::HasSubstr;

TEST(CacheKeyTest, EncodingIsInvertible) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 10000; ++iteration) {
    std::string key(random() % (kMaxCacheKeyBytes + 1), '\0');
    for (char& byte : key) byte = static_cast<char>(random() % 2 == 0 ? 0 : random());
    CacheKey::Bytes buffer;
    ASSERT_EQ(CacheKey::Encode(key).Decode(buffer), key);
  }
}

TEST(CacheKeyTest, KeyWithZeroHashIsStoredUnderAnotherHash) {
  // The key of eight bytes that decodes from hash 1, and the one that hash 1 also stands for.
  const Word tag = CacheKey::Encode("12345678").tag();
  CacheKey::Bytes first_buffer;
  CacheKey::Bytes second_buffer;
  const auto first = CacheKey{{1, tag, 0}}.Decode(first_buffer);
  const auto second = CacheKey{{1, tag | 0x8000, 0}}.Decode(second_buffer);
  ASSERT_TRUE(first && second);
  EXPECT_NE(first, second);
  EXPECT_FALSE((CacheKey{{0, tag, 0}}.Decode(first_buffer)));
  EXPECT_FALSE((CacheKey{{1, 0, 0}}.Decode(first_buffer)));
}

TEST(DuplicateFilterTest, AcceptsEachSequenceNumberOnceWithinTheWindow) {
  DuplicateFilter filter;
  std::mt19937_64 random(1);
  std::set<uint64_t> seen;
  uint64_t highest = 10000;
  ASSERT_TRUE(filter.Accept(1, highest));
  seen.insert(highest);
  for (int iteration = 0; iteration < 50000; ++iteration) {
    const uint64_t sequence =
        iteration % 5000 == 4999 ? highest + 9000 : highest + 20 - random() % 4200;
    highest = std::max(highest, sequence);
    const bool expected =
        seen.insert(sequence).second && highest - sequence < DuplicateFilter::kWindowSize;
    ASSERT_EQ(filter.Accept(1, sequence), expected) << sequence;
  }
}

TEST(DuplicateFilterTest, RemembersTheMostRecentWriters) {
  DuplicateFilter filter;
  constexpr uint64_t kCount = DuplicateFilter::kWriterCount;
  for (uint64_t writer = 0; writer < kCount * 3 / 2; ++writer)
    ASSERT_TRUE(filter.Accept(writer, 1));
  EXPECT_FALSE(filter.Accept(kCount / 2, 1));
}

TEST(CacheTablesTest, RowCountsFollowTheBudgetAndShape) {
  ASSERT_OK_AND_ASSIGN(const auto tables, Cache::MakeTables(600, {8, 30}));
  EXPECT_EQ(tables[0].array_count, 6);
  EXPECT_EQ(tables[0].row_count, 100);
  EXPECT_THAT(GetRowCounts(tables, 1205).value(), testing::ElementsAre(200));
  EXPECT_THAT(GetRowCounts(tables, 0).value(), testing::ElementsAre(1));
  EXPECT_FALSE(GetRowCounts({{"other", TablePolicy::kKeyed, 1, 6}}, 100).ok());
  EXPECT_THAT(GetMessage(Cache::MakeTables(600, {17, 8}).status()), HasSubstr("key_bytes is 17"));
  EXPECT_THAT(GetMessage(Cache::MakeTables(600, {8, 129}).status()), HasSubstr("value_bytes"));
  EXPECT_THAT(GetMessage(Cache::MakeTables(UINT64_MAX).status()), HasSubstr("word_count"));
}

class CacheTest : public testing::TestWithParam<CacheShape> {
 protected:
  void SetUp() override { ASSERT_OK(server_->Serve(switch_.allocation(), store_)); }

  static uint64_t CountWords(uint32_t row_count) {
    return uint64_t{row_count} * (1 + (GetParam().key_bytes + GetParam().value_bytes) / 8);
  }

  // Expects `expected`, and returns whether the switch answered.
  bool Read(const std::string& key, const std::optional<std::string>& expected) {
    EXPECT_OK(cache_.SubmitRead(*channel_, key, 0));
    const CacheRead read = Cache::ParseRead(channel_->Poll(std::chrono::seconds(5))[0]).value();
    EXPECT_EQ(read.value, expected);
    return read.hit;
  }

  void ReadUntilHit(const std::string& key, const std::optional<std::string>& expected) {
    ASSERT_TRUE(WaitUntil([&] { return Read(key, expected); }));
  }

  CacheOriginCounters GetCounters() { return server_->GetCounters(switch_.allocation().GetId()); }

  const std::shared_ptr<HistoryStore> store_ = std::make_shared<HistoryStore>();
  const std::unique_ptr<CacheServer> server_ = CacheServer::Start(kAnyLoopbackPort).value();
  SimulatedSwitch switch_{Cache::MakeTables(CountWords(64), GetParam()).value(),
                          {server_->GetAddress()}};
  const std::unique_ptr<Channel> channel_ =
      Channel::Open({.timeout = std::chrono::seconds(4)}).value();
  Cache cache_ = Cache::Open(switch_.allocation(), {.admission_probability = 1}).value();
};

INSTANTIATE_TEST_SUITE_P(Shapes, CacheTest, testing::Values(CacheShape{8, 16}, CacheShape{16, 128}),
                         [](const auto& info) { return std::to_string(info.param.key_bytes); });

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

TEST_P(CacheTest, OriginServesWideValues) {
  const std::string value(kMaxOriginValueBytes, 'v');
  ASSERT_OK(cache_.Put(*channel_, "", value));
  for (int iteration = 0; iteration < 3; ++iteration) EXPECT_FALSE(Read("", value));
  EXPECT_EQ(GetCounters().fills, 0);
  ASSERT_OK(store_->Write("", value + "v"));
  EXPECT_THAT(GetMessage(cache_.Get(*channel_, "").status()), HasSubstr("the limit is 1024"));
}

TEST_P(CacheTest, RefusesBadInput) {
  const std::string long_key(GetParam().key_bytes + 1, 'k');
  EXPECT_TRUE(absl::IsInvalidArgument(cache_.Get(*channel_, long_key).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(cache_.Put(*channel_, "k", std::string(1025, 'v'))));
  EXPECT_FALSE(Cache::Open(switch_.allocation(), {.admission_probability = 1.5}).ok());
  EXPECT_FALSE(Cache::Open(Allocation(AllocationInfo{})).ok());
  EXPECT_FALSE(CacheOrigin::Open(switch_.allocation(), *store_, 1).ok());
  EXPECT_TRUE(absl::IsAlreadyExists(server_->Serve(switch_.allocation(), store_)));
}

TEST_P(CacheTest, ReadsWithoutAdmissionNeverFill) {
  cache_ = Cache::Open(switch_.allocation(), {.repeat_window = 0}).value();
  for (int iteration = 0; iteration < 20; ++iteration) EXPECT_FALSE(Read("k", std::nullopt));
  EXPECT_EQ(GetCounters().fills, 0);
}

TEST_P(CacheTest, DefaultPolicyAdmitsAKeyOnItsSecondRead) {
  cache_ = Cache::Open(switch_.allocation()).value();
  EXPECT_FALSE(Read("k", std::nullopt));
  EXPECT_EQ(GetCounters().fills, 0);
  EXPECT_FALSE(Read("k", std::nullopt));
  EXPECT_EQ(GetCounters().fills, 1);
}

TEST_P(CacheTest, FillWithAnInvalidatedLeaseHasNoEffect) {
  const CachePrograms& programs = CachePrograms::Get(GetParam());
  const CacheKey key = CacheKey::Encode("k");
  ASSERT_TRUE(programs.SubmitStore(*channel_, switch_.allocation(), key, "", 0));
  ASSERT_EQ(channel_->Poll(std::chrono::seconds(5))[0].outcome, Outcome::kSent);
  ASSERT_TRUE(programs.SubmitInvalidation(*channel_, switch_.allocation(), key, 0));
  const Word lease = channel_->Poll(std::chrono::seconds(5))[0].results[0];
  ASSERT_TRUE(IsLease(lease));
  ASSERT_OK(cache_.Put(*channel_, "k", std::string(200, 'n')));
  ASSERT_TRUE(programs.SubmitFill(*channel_, switch_.allocation(), key, lease, "old", 0));
  ASSERT_EQ(channel_->Poll(std::chrono::seconds(5))[0].outcome, Outcome::kSent);
  EXPECT_FALSE(Read("k", std::string(200, 'n')));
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
  origin_endpoint->Accept(other.allocation());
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
  EXPECT_GT(workload.hit_count(), 3000);
  EXPECT_GT(GetCounters().duplicate_writes, 0);
}

}  // namespace
}  // namespace capsule::services
