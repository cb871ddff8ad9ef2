#include "services/pin_history.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "services/hash.h"
#include "services/known_pins.h"
#include "services/load_balancer_layout.h"
#include "services/pool_assignment.h"

namespace capsule::services {
namespace {

constexpr std::chrono::seconds kHistoryIdleTimeout{10};

TEST(PoolAssignmentTest, SharesAreExactAndChangesAreSmall) {
  const auto before = AssignPoolSlots(std::vector<uint32_t>{1, 0, 3, 4});
  EXPECT_EQ(std::ranges::count(before, 0), 128);
  EXPECT_EQ(std::ranges::count(before, 2), 384);
  EXPECT_EQ(std::ranges::count(before, 3), 512);
  const auto after = AssignPoolSlots(std::vector<uint32_t>{1, 1, 3, 4});
  size_t changed_count = 0;
  for (uint32_t slot = 0; slot < kPoolSlotCount; ++slot) {
    changed_count += before[slot] != after[slot] ? 1 : 0;
  }
  // The new backend's share is 114 slots.
  EXPECT_LT(changed_count, 150);
  const auto equal = AssignPoolSlots(std::vector<uint32_t>(kMaxEndpoints, UINT32_MAX));
  EXPECT_EQ(std::ranges::count(equal, kMaxEndpoints - 1), kPoolSlotCount / kMaxEndpoints);
}

TEST(PinHistoryTest, MissedPoolsMatterOnlyIfTheEpochHasHadASwitch) {
  for (const AllocationState state : {AllocationState::kServing, AllocationState::kLost}) {
    PinHistory history;
    history.ApplyRecord(
        {.spec = {.metadata = "pool1;1,1;", .metadata_version = 5}, .state = state});
    EXPECT_EQ(history
                  .FindBackend(HashKey(1), GetHashedBackend(AssignPoolSlots(std::array{1U, 1U}), 1),
                               BackendSet(0b11), kHistoryIdleTimeout)
                  .has_value(),
              state == AllocationState::kLost);
  }
}

TEST(PinHistoryTest, ScanAfterARemovalKeepsTheKnownPinsOfOtherBackends) {
  PinHistory history;
  AllocationInfo info = {
      .spec = {.metadata = "pool1;1,1,1;"}, .state = AllocationState::kServing, .epoch = 77};
  history.ApplyRecord(info);
  for (const uint32_t backend : {0, 2}) {
    RecordPin({/*allocation_hash=*/0, info.epoch, HashKey(backend)}, backend);
  }
  info.spec = {.metadata = "pool1;0,1,0;2", .metadata_version = 1};
  history.ApplyRecord(info);
  history.ApplyScan({});
  EXPECT_EQ(history.FindBackend(HashKey(0), 1, BackendSet(0b111), kHistoryIdleTimeout), 0);
  EXPECT_EQ(history.FindBackend(HashKey(2), 1, BackendSet(0b111), kHistoryIdleTimeout), 1);
}

TEST(PinHistoryTest, PinThatWasReadBeforeAShrinkIsUncertainUntilTheNextScan) {
  PinHistory history;
  AllocationInfo info = {.spec = {.tables = {{.row_count = 200}}, .metadata = "pool1;0,1;"},
                         .state = AllocationState::kServing,
                         .epoch = 78};
  history.ApplyRecord(info);
  ScannedPin pin = {0, Clock::now() + std::chrono::hours(1), Clock::now() - kHistoryIdleTimeout};
  info.spec.tables[0].row_count = 100;
  ++info.revision;
  history.ApplyRecord(info);
  history.ApplyScan({{HashKey(0), pin}});
  EXPECT_EQ(history.FindBackend(HashKey(0), 1, BackendSet(0b11), kHistoryIdleTimeout),
            std::nullopt);
  EXPECT_EQ(history.FindBackend(HashKey(1), 1, BackendSet(0b11), kHistoryIdleTimeout), 1);
  EXPECT_TRUE(history.NeedsScan());

  pin.read_time = Clock::now();
  history.ApplyScan({{HashKey(0), pin}});
  EXPECT_EQ(history.FindBackend(HashKey(0), 1, BackendSet(0b11), kHistoryIdleTimeout), 0);
  EXPECT_FALSE(history.NeedsScan());
}

}  // namespace
}  // namespace capsule::services
