#include "client/replica_chooser.h"

#include <gtest/gtest.h>

namespace capsule::client {
namespace {

constexpr TimePoint kNow{std::chrono::hours(1)};

TEST(ReplicaChooserTest, FindsTheLastReportedLeader) {
  ReplicaChooser chooser(3);
  EXPECT_EQ(chooser.FindLeader(kNow), std::nullopt);
  chooser.RecordLeader(0);
  chooser.RecordLeader(1);
  EXPECT_EQ(chooser.FindLeader(kNow), 1);
}

TEST(ReplicaChooserTest, AvoidsASilentLeaderThoughOtherReplicasStillReportIt) {
  ReplicaChooser chooser(3);
  chooser.RecordFailure(1, kNow);
  chooser.RecordLeader(1);
  EXPECT_EQ(chooser.FindLeader(kNow), std::nullopt);
  EXPECT_EQ(chooser.FindLeader(kNow + kLeaderAvoidanceTime), 1);
}

TEST(ReplicaChooserTest, DoesNotTakeASilentReplicaForTheLeastBusy) {
  ReplicaChooser chooser(3);
  const auto is_connected = [](size_t /*replica*/) { return true; };
  EXPECT_EQ(chooser.FindLeastBusy(0, {20, 0, 10}, is_connected, kNow), 1);
  chooser.RecordFailure(1, kNow);
  EXPECT_EQ(chooser.FindLeastBusy(0, {20, 0, 10}, is_connected, kNow), 2);
}

}  // namespace
}  // namespace capsule::client
