#include "simulation/simulation.h"

#include "simulation/fault_injector.h"
#include "simulation/ledger_checker.h"
#include "simulation/workload.h"

namespace capsule::simulation {
namespace {

constexpr Duration kFaultPhaseDuration = seconds(20);
// Exceeds the longest message delay plus the slowest failure detection.
constexpr Duration kSettleDuration = seconds(8);
constexpr int kStepsPerLedgerCheck = 200;

FaultProfile GetProfile(uint64_t seed) {
  if (seed % 4 == 0) return FaultProfile::kHarmless;
  return seed % 4 == 1 ? FaultProfile::kCrashes : FaultProfile::kEverything;
}

// Each group of four seeds has every fault profile.
bool IsUpgrade(uint64_t seed) { return seed >= kFirstUpgradeSeed && seed / 4 % 2 == 0; }

allocator::FleetShape DrawShape(Random& random, uint64_t seed) {
  const FaultProfile profile = GetProfile(seed);
  allocator::FleetShape shape;
  shape.has_replica_heartbeats = seed >= kFirstUpgradeSeed && seed / 8 % 4 != 3;
  if (IsUpgrade(seed)) {
    shape.cell_count = random.DrawBetween(2, 3);
    shape.switches_per_cell = random.DrawBetween(3, 4);
    return shape;
  }
  shape.cell_count = random.DrawChance(0.6) ? 1 : random.DrawBetween(2, 3);
  // With fewer than three, one crash silences half of a cell and only the client library notices.
  const uint32_t min_switch_count = profile == FaultProfile::kCrashes ? 3 : 1;
  shape.switches_per_cell = random.DrawBetween(min_switch_count, shape.cell_count == 1 ? 8 : 4);
  shape.switches_per_rack = random.DrawBetween(1, 2);
  return shape;
}

void RunClosingPhase(World& world, FaultInjector& faults, Workload& workload) {
  faults.EndAllFaults();
  if (!workload.WaitForResponses()) return;
  const auto send_capsules = [&] {
    workload.Step();
    return !world.violations.empty();
  };
  if (world.fleet.RunUntil(send_capsules, kSettleDuration)) return;
  workload.CheckRelocations();
  workload.CheckAcknowledgedState();
  workload.DeleteAllocations();
  if (!workload.WaitForResponses()) return;
  world.fleet.RunFor(seconds(1));
  if (const size_t block_count = CheckGrantedBlocks(world); block_count > 0) {
    world.ReportViolation("liveness: {} blocks stay granted after every deletion", block_count);
  }
  for (SwitchId switch_id = 1; switch_id <= world.fleet.switch_count(); ++switch_id) {
    if (const size_t count = world.fleet.GetSwitch(switch_id).process->CountStrayWords({});
        count > 0) {
      world.ReportViolation("P1: {} free words of switch {} are not zero", count, switch_id);
    }
  }
}

}  // namespace

SimulationResult RunSimulation(uint64_t seed) {
  Random random(seed);
  const allocator::FleetShape shape = DrawShape(random, seed);
  World world{random,
              TestFleet(shape),
              GetProfile(seed),
              IsUpgrade(seed),
              seed >= kFirstExitReportSeed,
              seed >= kFirstRetrySeed,
              seed >= kFirstShardSeed};
  world.Log("seed {}: profile {}, {} cells of {} switches", seed, static_cast<int>(world.profile),
            shape.cell_count, shape.switches_per_cell);
  FaultInjector faults(world);
  Workload workload(world);
  const TimePoint end_time = world.fleet.now() + kFaultPhaseDuration;
  for (int step = 0; world.fleet.now() < end_time && world.violations.empty(); ++step) {
    faults.Step();
    workload.SubmitRandomRequest();
    world.fleet.Step();
    workload.Step();
    if (step % kStepsPerLedgerCheck == 0) CheckGrantedBlocks(world);
  }
  if (world.violations.empty()) RunClosingPhase(world, faults, workload);

  SimulationResult result{std::move(world.violations), std::move(world.log),
                          workload.change_count(), workload.answer_count()};
  for (const auto& [id, allocation] : world.fleet.watched_allocations)
    result.loss_count += allocation.epoch() - 1;
  return result;
}

}  // namespace capsule::simulation
