// The `time` instruction while the hosts' wall clocks are stepped.
#include <gtest/gtest.h>

#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

// The pipelines' own time stays 0 in a SimulatedFleet.
TEST(AllocationTimeTest, AClockStepAffectsOnlyLaterEpochsAlsoAcrossAMove) {
  const Program program = Program::Assemble(".result now\ntime now").value();
  SimulatedFleet fleet(2);
  const auto read_time = [&](SimulatedSwitch& node, const proto::Placement& placement) {
    fleet.RunUntilIdle();
    return node.Execute(MakeTarget(placement), program, {}).results.at(0);
  };
  SimulatedSwitch& source = fleet.GetSwitch(1);
  SimulatedSwitch& destination = fleet.GetSwitch(2);
  const proto::Placement placement = MakePlacement(1, MakeLayout({{{.row_count = 1}}}));
  source.StepWallClock(1000);
  source.Configure({{placement}});
  EXPECT_EQ(read_time(source, placement), 1000);
  source.StepWallClock(4000);
  EXPECT_EQ(read_time(source, placement), 1000);

  destination.StepWallClock(5000);
  MovePlacements move =
      MakeMove(placement, source.peer(), destination.peer(), placement.layout(), 2);
  source.Configure({{move.send}});
  destination.Configure({{move.receive}});
  EXPECT_EQ(read_time(destination, move.serve), 1000);
  move.serve.set_epoch(2);
  destination.Configure({{move.serve}});
  EXPECT_EQ(read_time(destination, move.serve), 5000);
}

}  // namespace
}  // namespace capsule::control
