// A fleet for the tests of plans, whose allocations have an array in every stage.
#pragma once

#include "allocator/fleet_fixture.h"
#include "support/room_oracle.h"

namespace capsule::allocator {

inline constexpr uint32_t kUnitRows = kStageWords / oracle::kUnitsPerSwitch;
// Each switch has had its shares revised by then.
inline constexpr Duration kShareSettleTime = seconds(1);

// Sizes are in sixteenths of a switch.
inline proto::LedgerRequest MakeUnitCreate(uint32_t size, Duration queue_timeout = {},
                                           uint32_t tenant_id = 1) {
  proto::LedgerRequest request = MakeCreate(size * kUnitRows, kStageCount, tenant_id);
  request.mutable_create()->set_queue_timeout_ms(queue_timeout / milliseconds(1));
  return request;
}

inline proto::RackConstraints& GetRacks(proto::LedgerRequest& create) {
  return *create.mutable_create()->mutable_spec()->mutable_racks();
}

inline proto::LedgerRequest ConfineToRack(proto::LedgerRequest create, uint32_t rack) {
  GetRacks(create).add_allowed_racks(rack);
  return create;
}

class PlanFleet : public RunningFleet {
 public:
  explicit PlanFleet(uint32_t switch_count, uint32_t switches_per_rack = 1)
      : RunningFleet({.switches_per_cell = switch_count,
                      .switches_per_rack = switches_per_rack,
                      .idle_switch_step_count = 4}) {}

  // The elastic ones have reached their sizes on return.
  std::vector<proto::Allocation> Populate(const std::vector<oracle::Allocation>& models) {
    std::vector<proto::Allocation> allocations;
    for (const oracle::Allocation& model : models) {
      proto::LedgerRequest create = MakeUnitCreate(model.min_size, {}, 100);
      proto::AllocationSpec& spec = *create.mutable_create()->mutable_spec();
      if (model.required_rack) spec.mutable_racks()->add_allowed_racks(*model.required_rack);
      if (model.min_size < model.size) {
        spec.mutable_tables(0)->set_policy(proto::RESIZE_POLICY_KEYED);
        spec.set_max_word_count(uint64_t{model.size} * kUnitRows * kStageCount);
      }
      const proto::Allocation created = RunChange(create).allocation();
      allocations.push_back(RunChange(MakeMove(created, model.switch_index + 1)).allocation());
    }
    for (const proto::Allocation& allocation : allocations) {
      if (allocation.spec().max_word_count() == 0) continue;
      proto::LedgerRequest update = MakeUpdate(allocation);
      update.mutable_update()->set_desired_word_count(allocation.spec().max_word_count());
      RunChange(update);
    }
    RunFor(kShareSettleTime);
    for (proto::Allocation& allocation : allocations) allocation = Get(allocation);
    return allocations;
  }

  void CreateSmallOnes(uint32_t count_per_switch, uint32_t row_count = kUnitRows) {
    for (uint32_t index = 0; index < count_per_switch * switch_count(); ++index)
      CreateOn(1 + index % switch_count(), row_count, kStageCount);
  }

  uint32_t GetRowCount(const proto::Allocation& allocation) {
    return Get(allocation).spec().tables(0).row_count();
  }

  // Switches answer probes, but finish no shrink or move.
  void SetJobsPaused(bool is_paused) { max_slices_per_step = is_paused ? 0 : UINT32_MAX; }

  // Rises with each move and resize.
  uint64_t SumVersions() {
    uint64_t sum = 0;
    for (const proto::AllocationList list = List(); const auto& allocation : list.allocations())
      sum += allocation.version();
    return sum;
  }
};

// One switch that an elastic allocation fills, whose shrinks do not end.
class ShrinkTest : public testing::Test {
 protected:
  ShrinkTest() { fleet.SetJobsPaused(true); }

  void FinishShrinks() {
    fleet.RunFor(milliseconds(500));
    fleet.SetJobsPaused(false);
  }

  PlanFleet fleet{1};
  const proto::Allocation elastic = fleet.Populate({{0, 16, 1}})[0];
};

}  // namespace capsule::allocator
