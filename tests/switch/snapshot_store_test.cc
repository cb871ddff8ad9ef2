#include "switch/snapshot_store.h"

#include <gtest/gtest.h>

namespace capsule::control {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{};

proto::StoredSnapshot MakeSnapshot(uint64_t id_digest, int mib_count) {
  proto::StoredSnapshot snapshot;
  snapshot.set_id_digest(id_digest);
  snapshot.set_lifetime_ms(1000);
  snapshot.mutable_result()->add_arrays()->mutable_words()->Resize(mib_count << 17, 0);
  return snapshot;
}

TEST(SnapshotStoreTest, AnAllocationKeepsItsNewestSnapshots) {
  SnapshotStore store;
  for (const uint64_t id_digest : {1, 2, 3})
    store.Add(1, 7, MakeSnapshot(id_digest, 5), kStartTime);
  EXPECT_FALSE(store.Find(7, 1));
  EXPECT_TRUE(store.Find(7, 2));
  EXPECT_TRUE(store.Find(7, 3));
  EXPECT_FALSE(store.Find(8, 3));
  store.Remove(7);
  EXPECT_FALSE(store.Find(7, 3));
}

TEST(SnapshotStoreTest, OnlyTheLargestTenantLosesSnapshotsAtTheLimit) {
  SnapshotStore store;
  store.Add(1, 1, MakeSnapshot(1, 10), kStartTime);
  for (AllocationId id = 2; id < 20; ++id) store.Add(2, id, MakeSnapshot(1, 10), kStartTime);
  EXPECT_TRUE(store.Find(1, 1));
  size_t mib_count = 0;
  for (AllocationId id = 1; id < 20; ++id) mib_count += store.Find(id, 1) == nullptr ? 0 : 10;
  EXPECT_LE(mib_count << 20, kMaxStoredSnapshotBytes);
}

TEST(SnapshotStoreTest, AMoveDoesNotExtendALifetime) {
  SnapshotStore store;
  store.Add(1, 7, MakeSnapshot(1, 0), kStartTime);
  EXPECT_EQ(store.Export(7, kStartTime + 400ms).at(0).lifetime_ms(), 600);
  EXPECT_TRUE(store.Export(7, kStartTime + 1s).empty());
}

}  // namespace
}  // namespace capsule::control
