#include "services/pin_history.h"

#include <gtest/gtest.h>

#include "services/hash.h"
#include "services/known_pins.h"
#include "services/load_balancer_layout.h"
#include "services/pool_assignment.h"

namespace capsule::services {
namespace {

constexpr std::chrono::seconds kIdleTimeout{10};

TEST(PinHistoryTest, MissedPoolsMatterOnlyIfTheEpochHasHadASwitch) {
  for (const AllocationState state : {AllocationState::kServing, AllocationState::kLost}) {
    PinHistory history;
    history.ApplyRecord(
        {.spec = {.metadata = "pool1;1,1;", .metadata_version = 5}, .state = state});
    EXPECT_EQ(history
                  .FindBackend(HashKey(1), GetHashedBackend(AssignPoolSlots(std::array{1U, 1U}), 1),
                               BackendSet(0b11), kIdleTimeout)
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
  EXPECT_EQ(history.FindBackend(HashKey(0), 1, BackendSet(0b111), kIdleTimeout), 0);
  EXPECT_EQ(history.FindBackend(HashKey(2), 1, BackendSet(0b111), kIdleTimeout), 1);
}

}  // namespace
}  // namespace capsule::services
