// Rebalancing by measured saturation, at packet rates far below rebalance_min_packets_per_s.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

// Switch 1 has two allocations of tenant 1 and one of tenant 2, with 1,000 capsules/s each.
class SaturationTest : public testing::Test {
 protected:
  SaturationTest() {
    for (const uint32_t tenant_id : {1, 1, 2}) {
      allocations.push_back(
          fleet.RunChange(MakeMove(fleet.Create(100, 1, tenant_id), 1)).allocation());
    }
    // The control core does not measure delays; its host adds them to the report.
    fleet.node_message_filter = [this](const proto::NodeMessage& message) {
      if (delayed_switch_ids.contains(message.report().switch_id())) {
        const_cast<proto::Report&>(message.report()).set_delayed_fraction(0.5);
      }
      return true;
    };
  }

  // Returns the number of rebalancing moves so far.
  uint64_t RunLoad(Duration duration, int percent_per_allocation) {
    for (const TimePoint end = fleet.now() + duration; fleet.now() < end; fleet.Step()) {
      for (const proto::Allocation& allocation : allocations) {
        const proto::Allocation& current = fleet.watched_allocations[allocation.id()];
        control::SimulatedSwitch& host = *fleet.GetSwitch(current.switch_id()).process;
        host.set_capsule_cost(kStepDuration * percent_per_allocation / 100);
        fleet.Increment(current);
        if (percent_per_allocation > 0) host.SignalLoad();
      }
    }
    return fleet.event_counts["rebalance"];
  }

  std::multiset<SwitchId> ListHosts() {
    std::multiset<SwitchId> ids;
    for (const proto::Allocation& allocation : allocations)
      ids.insert(fleet.Get(allocation).switch_id());
    return ids;
  }

  RunningFleet fleet{{.switches_per_cell = 3}};
  std::vector<proto::Allocation> allocations;
  std::set<SwitchId> delayed_switch_ids;
};

TEST_F(SaturationTest, AFullCoreIsRelievedWithinASecondOfIdlenessAndThenStays) {
  EXPECT_EQ(RunLoad(milliseconds(3100), 0), 0);
  EXPECT_EQ(RunLoad(seconds(1), 32), 2);
  EXPECT_EQ(RunLoad(seconds(3), 32), 2);
  EXPECT_THAT(ListHosts(), testing::ElementsAre(1, 2, 3));
}

TEST_F(SaturationTest, NeitherABurstNorALoadWithoutDelaysMovesAnything) {
  EXPECT_EQ(RunLoad(seconds(3), 20), 0);
  RunLoad(milliseconds(200), 33);
  EXPECT_EQ(RunLoad(seconds(2), 20), 0);
}

TEST_F(SaturationTest, DelaysOnASharedCoreMoveLoadOnlyToASwitchWithoutDelays) {
  delayed_switch_ids = {1, 2, 3};
  // An idle switch reports once a second.
  RunLoad(seconds(1), 0);
  EXPECT_EQ(RunLoad(seconds(3), 12), 0);
  delayed_switch_ids = {1, 2};
  EXPECT_EQ(RunLoad(seconds(1), 12), 1);
  EXPECT_THAT(ListHosts(), testing::ElementsAre(1, 1, 3));
}

}  // namespace
}  // namespace capsule::allocator
