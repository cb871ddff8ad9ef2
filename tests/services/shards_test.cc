// The routing of keys to shards.
#include "capsule/services/shards.h"

#include <gmock/gmock.h>

#include "capsule/services/cache.h"
#include "hashing/key_hash.h"
#include "support/test_helpers.h"

namespace capsule::services {
namespace {

// The reference vectors of SipHash-2-4 for 0 and 8 bytes.
TEST(ShardsTest, TheHashIsFixed) {
  EXPECT_EQ(GetShardIndex("", 64), 0x726fdb47dd0e0e31U >> 58);
  EXPECT_EQ(GetShardIndex(uint64_t{0x0706050403020100}, 64), 0x93f5f5799a932462U >> 58);
  EXPECT_EQ(GetShardIndex("key", 0), 0);
}

TEST(ShardsTest, KeysSpreadEvenlyOverShardsAndTheirRows) {
  constexpr uint32_t kShardCount = 16;
  constexpr uint32_t kRowCount = 16;
  std::vector<int> counts(size_t{kShardCount} * kRowCount);
  for (uint64_t key = 0; key < 1000 * counts.size(); ++key) {
    ++counts[size_t{GetShardIndex(key, kShardCount)} * kRowCount + HashKey(key) % kRowCount];
  }
  EXPECT_THAT(counts, testing::Each(testing::AllOf(testing::Gt(850), testing::Lt(1150))));
}

TEST(ShardsTest, ACacheRefusesTheKeysOfOtherShards) {
  std::vector<Allocation> allocations;
  for (uint32_t index = 0; index < 4; ++index) {
    const AllocationSpec spec = {
        .tables = Cache::MakeTables(10'000).value(), .shard_count = 4, .shard_index = index};
    allocations.emplace_back(AllocationInfo{.id = 1 + index, .spec = spec});
  }
  ASSERT_OK_AND_ASSIGN(auto caches, Sharded<Cache>::Open(Sharded(allocations)));
  for (const std::string key : {"a", "b", "c", "d", "e"}) {
    for (const Cache& cache : caches.GetShards()) {
      EXPECT_EQ(cache.PrepareWrite(key, "value").status().code(),
                &cache == &caches.GetShard(key) ? absl::StatusCode::kOk
                                                : absl::StatusCode::kInvalidArgument);
    }
  }
}

}  // namespace
}  // namespace capsule::services
