#include "services/stored_pool.h"

#include <gmock/gmock.h>

namespace capsule::services {
namespace {

StoredPool StoreInSpec(AllocationSpec& spec, const StoredPool& pool) {
  spec.metadata = MakePoolUpdate(spec, pool).value().metadata.value_or("");
  ++spec.metadata_version;
  return ParseStoredPool(spec);
}

TEST(StoredPoolTest, ParsesTheFirstFormatWithAndWithoutATrailingComma) {
  for (const char* metadata : {"pool1;1,0,3;1", "pool1;1,0,3;1,"}) {
    const StoredPool pool = ParseStoredPool({.metadata = metadata, .metadata_version = 7});
    EXPECT_THAT(pool.weights, testing::ElementsAre(1, 0, 3));
    EXPECT_THAT(pool.removed_backends, testing::ElementsAre(1));
    EXPECT_EQ(pool.version, 7);
    EXPECT_FALSE(pool.idle_timeout);
  }
}

TEST(StoredPoolTest, MalformedMetadataIsNoPool) {
  for (const char* metadata :
       {"", "pool1;1", "pool2;1;", "pool2;1;;0;1;;;", "pool2;1;64;0;0;;;", "pool2;1;;0;0;xyz;;"}) {
    EXPECT_THAT(ParseStoredPool({.metadata = metadata}).weights, testing::IsEmpty()) << metadata;
  }
}

TEST(StoredPoolTest, LargestPoolFitsTheMetadata) {
  StoredPool pool;
  pool.weights.assign(kMaxEndpoints, UINT32_MAX);
  pool.idle_timeout = std::chrono::hours(24);
  pool.down_backends = UINT64_MAX - 1;
  pool.removal_counts.fill(4095);
  pool.version = UINT64_MAX;
  pool.health_request.assign(100, ';');
  const std::string metadata = EncodePool(pool, 0);
  EXPECT_LE(metadata.size(), kMaxMetadataBytes);
  EXPECT_EQ(EncodePool(ParseStoredPool({.metadata = metadata}), 0), metadata);
}

TEST(StoredPoolTest, BackendThatIsDownCountsAsRemovedAndRaisesTheVersion) {
  AllocationSpec spec = {.metadata = "pool1;2,3;", .metadata_version = 7};
  StoredPool pool = ParseStoredPool(spec);
  pool.idle_timeout = std::chrono::seconds(5);
  pool = StoreInSpec(spec, pool);
  EXPECT_EQ(pool.version, 7);
  pool.down_backends.set(0);
  pool = StoreInSpec(spec, pool);
  EXPECT_EQ(pool.version, 9);
  EXPECT_THAT(pool.GetEffectivePool().weights, testing::ElementsAre(0, 3));
  EXPECT_THAT(pool.GetEffectivePool().removed_backends, testing::ElementsAre(0));
  pool.MarkUp(0);
  pool = StoreInSpec(spec, pool);
  EXPECT_THAT(pool.GetEffectivePool().weights, testing::ElementsAre(2, 3));
  EXPECT_EQ(pool.removal_counts[0], 1);
  EXPECT_EQ(pool.removal_counts[1], 0);
}

TEST(StoredPoolTest, DrainingTheLastBackendThatIsUpDoesNotEmptyThePool) {
  AllocationSpec spec = {.metadata = "pool2;2,3;;0;1;001;;"};
  StoredPool pool = ParseStoredPool(spec);
  pool.weights.at(1) = 0;
  EXPECT_THAT(StoreInSpec(spec, pool).GetEffectivePool().weights, testing::ElementsAre(2, 0));
}

}  // namespace
}  // namespace capsule::services
