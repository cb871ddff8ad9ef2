// Expected failures for the known issues that need thousands of allocations. Each test first runs
// its scenario with fewer, which must pass.
#include <gtest/gtest-spi.h>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

// Each has one array. Without `rack`, any rack is allowed.
void CreateInBurst(RunningFleet& fleet, uint32_t allocation_count, uint32_t row_count,
                   std::optional<uint32_t> rack = std::nullopt) {
  std::vector<std::shared_ptr<Call>> calls;
  while (calls.size() < allocation_count) {
    proto::LedgerRequest request = MakeCreate(row_count);
    if (rack) request.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(*rack);
    calls.push_back(fleet.Submit(std::move(request)));
    if (calls.size() % 100 == 0) fleet.Step();
  }
  for (const auto& call : calls) ASSERT_OK(GetStatus(fleet.Wait(call)));
}

// The burst takes 60% of each switch.
absl::Status RequestWholeSwitchAfterBurst(uint32_t allocations_per_switch) {
  RunningFleet fleet({.switches_per_cell = 18, .idle_switch_step_count = 4});
  CreateInBurst(fleet, fleet.switch_count() * allocations_per_switch,
                12 * kStageWords / allocations_per_switch);
  const absl::Status status = GetStatus(fleet.Run(MakeCreate(kStageWords, kStageCount)));
  // The fleet has had room all the time.
  fleet.RunFor(seconds(5));
  if (!status.ok()) fleet.Create(kStageWords, kStageCount);
  return status;
}

// J26.
TEST(ScaleKnownIssueTest, ALargeRequestWaitsForASpareSwitchWithManySmallAllocations) {
  EXPECT_OK(RequestWholeSwitchAfterBurst(48));
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(RequestWholeSwitchAfterBurst(192)), "no room");
}

// Two switches have that many allocations of one block each, and the third fails. Returns whether
// the allocation that filled it gets one of the two.
bool ReplacesWholeSwitch(uint32_t allocations_per_switch) {
  RunningFleet fleet({.switches_per_cell = 3, .idle_switch_step_count = 4});
  const AllocationId id = fleet.CreateOn(3, kStageWords, kStageCount).id();
  CreateInBurst(fleet, 2 * allocations_per_switch, 1);
  fleet.KillSupervisedSwitch(3);
  const auto has_new_switch = [&] {
    const proto::Allocation& allocation = fleet.watched_allocations.at(id);
    return allocation.epoch() > 1 && allocation.switch_id() != 0;
  };
  // It has time for each move.
  return fleet.RunUntil(has_new_switch, allocations_per_switch * milliseconds(30));
}

// B846.
TEST(ScaleKnownIssueTest, ALostAllocationGetsASwitchThatThousandsOfSmallOnesMustLeave) {
  EXPECT_TRUE(ReplacesWholeSwitch(500));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ReplacesWholeSwitch(2000)), "ReplacesWholeSwitch");
}

// Under steady churn, regions are freed for as many lost allocations, beside `confined_count` lost
// ones that fit nowhere. Returns whether a queued create takes a region.
bool RequestOvertakesLostAllocation(uint32_t confined_count) {
  constexpr uint32_t kRegionCount = 5;
  constexpr uint32_t kRegionRows = 8 * kBlockWords;
  RunningFleet fleet({.switches_per_cell = 9, .switches_per_rack = 3, .idle_switch_step_count = 4});
  // Rack 1 keeps only switch 4. The others remain as voters.
  for (SwitchId id = 5; id <= fleet.switch_count(); ++id)
    EXPECT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, id))));
  // One block of each stage is left for the churn.
  fleet.CreateInRack(1, kStageWords - kRegionCount * kRegionRows - kBlockWords, kStageCount);
  std::vector<proto::Allocation> regions(kRegionCount);
  for (proto::Allocation& region : regions)
    region = fleet.CreateInRack(1, kRegionRows, kStageCount);
  for (uint32_t index = 0; index < kRegionCount; ++index) {
    CreateInBurst(fleet, confined_count / kRegionCount, 1, /*rack=*/0);
    fleet.Create(kRegionRows, kStageCount);
  }
  for (const SwitchId id : {1, 2, 3}) fleet.KillSupervisedSwitch(id);
  fleet.RunFor(seconds(2));
  proto::LedgerRequest create = MakeCreate(kRegionRows, kStageCount, 2);
  create.mutable_create()->set_queue_timeout_ms(60'000);
  const auto call = fleet.Submit(create);

  const auto run_churn = [&](Duration duration) {
    for (const TimePoint end_time = fleet.now() + duration; fleet.now() < end_time;)
      fleet.RunChange(MakeDelete(fleet.CreateInRack(1, 1)));
  };
  run_churn(milliseconds(500));
  for (const proto::Allocation& region : regions) {
    fleet.RunChange(MakeDelete(region));
    run_churn(milliseconds(50));
  }
  if (call->response) EXPECT_OK(GetStatus(*call->response));
  return call->response.has_value();
}

// B713.
TEST(ScaleKnownIssueTest, ARequestOvertakesNoLostAllocationAmongManyThatFitNowhere) {
  EXPECT_FALSE(RequestOvertakesLostAllocation(1000));
  const bool has_overtaken = RequestOvertakesLostAllocation(20'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_overtaken), "has_overtaken");
}

}  // namespace
}  // namespace capsule::allocator
