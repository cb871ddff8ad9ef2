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
  proto::AccessMemoryResult result;
  result.add_arrays()->mutable_words()->Resize(mib_count << 17, 0);
  snapshot.set_result(result.SerializeAsString());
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
  for (AllocationId id = 1; id < 20; ++id) mib_count += store.Find(id, 1) ? 10 : 0;
  EXPECT_LE(mib_count << 20, kMaxStoredSnapshotBytes);
}

TEST(SnapshotStoreTest, AMoveDoesNotExtendALifetime) {
  SnapshotStore store;
  store.Add(1, 7, MakeSnapshot(1, 0), kStartTime);
  EXPECT_EQ(store.Export(7, kStartTime + 400ms).at(0).lifetime_ms(), 600);
  EXPECT_TRUE(store.Export(7, kStartTime + 1s).empty());
}

TEST(SnapshotStoreTest, AFullSwitchDropsHeldSnapshotsLast) {
  SnapshotStore store;
  proto::StoredSnapshot held = MakeSnapshot(1, 10);
  held.set_hold_id(1);
  store.Add(1, 1, held, kStartTime);
  for (uint32_t id = 2; id < 40; ++id) store.Add(id, id, MakeSnapshot(1, 4), kStartTime);
  EXPECT_TRUE(store.Find(1, 1));
}

TEST(SnapshotStoreTest, AMoveCarriesNoMoreSnapshotsThanTheHistoryHasEntries) {
  SnapshotStore store;
  for (uint64_t id_digest = 1; id_digest <= 3000; ++id_digest) {
    store.Add(1, 7, MakeSnapshot(id_digest, 0), kStartTime);
  }
  EXPECT_EQ(store.Export(7, kStartTime).size(), 1024);
}

TEST(SnapshotStoreTest, HeldSnapshotsAreBoundedAndLeaveSpaceForOtherTenants) {
  SnapshotStore store;
  SnapshotStore::Snapshots snapshots;
  *snapshots.Add() = MakeSnapshot(1, 10);
  snapshots[0].set_hold_id(1);
  const size_t result_bytes = snapshots[0].result().size();
  AllocationId next_id = 1;
  for (uint32_t tenant_id = 1; tenant_id <= 8; ++tenant_id) {
    while (store.CheckCapacity(tenant_id, next_id, result_bytes, kStartTime).ok()) {
      store.Add(tenant_id, next_id++, snapshots[0], kStartTime);
    }
  }
  EXPECT_TRUE(store.CheckCapacity(9, next_id, result_bytes, kStartTime).ok());
  EXPECT_TRUE(store.Import(1, next_id++, snapshots, kStartTime + 1h).ok());
  EXPECT_TRUE(store.Import(1, next_id++, snapshots, kStartTime + 1h).ok());
  EXPECT_FALSE(store.Import(1, next_id, snapshots, kStartTime + 1h).ok());
  for (AllocationId id = 1; id < next_id; ++id) EXPECT_TRUE(store.Find(id, 1)) << id;
}

TEST(SnapshotStoreTest, OnlyAHeldSnapshotIsFoundWithoutItsRequestTime) {
  SnapshotStore store;
  proto::StoredSnapshot snapshot;
  snapshot.set_id_digest(1);
  snapshot.set_request_time_ms(1000);
  snapshot.set_hold_id(5);
  store.Add(1, 7, snapshot, TimePoint());
  EXPECT_TRUE(store.Find(7, 1));
  EXPECT_FALSE(store.Find(7, 1, 999));
  store.ReleaseHold(7, 5);
  EXPECT_FALSE(store.Find(7, 1));
}

}  // namespace
}  // namespace capsule::control
