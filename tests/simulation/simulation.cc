#include "simulation/simulation.h"

#include "simulation/fault_injector.h"
#include "simulation/ledger_checker.h"
#include "simulation/mirror_checker.h"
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
  // Elastic allocations fill a smaller fleet, in which requests must reclaim.
  if (seed >= kFirstElasticSeed) {
    shape.switches_per_cell = random.DrawBetween(3, 6);
    shape.switches_per_rack = random.DrawBetween(1, 2);
    return shape;
  }
  if (seed >= kFirstConsolidationSeed) {
    shape.cell_count = random.DrawBetween(1, 2);
    shape.switches_per_cell = 18 / shape.cell_count;
    shape.switches_per_rack = random.DrawBetween(1, 3);
    shape.idle_switch_step_count = 4;
    return shape;
  }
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

// Returns the store as it was at a random step, if `takes_backup`.
allocator::MemoryStore RunFaultPhase(World& world, FaultInjector& faults, Workload& workload,
                                     Duration duration, bool takes_backup) {
  const int step_count = duration / allocator::kStepDuration;
  const int backup_step = takes_backup ? world.random.DrawBetween(0, step_count - 1) : -1;
  allocator::MemoryStore backup;
  for (int step = 0; step < step_count && world.violations.empty(); ++step) {
    faults.Step();
    workload.SubmitRandomRequest();
    world.fleet.Step();
    workload.Step();
    if (step % kStepsPerLedgerCheck == 0) CheckGrantedBlocks(world);
    if (step == backup_step) backup = world.fleet.store;
  }
  return backup;
}

// Returns false after a violation.
bool RunSettlingPhase(World& world, FaultInjector& faults, Workload& workload) {
  if (!world.violations.empty()) return false;
  faults.EndAllFaults();
  if (!workload.WaitForResponses() || !workload.SendCapsulesFor(kSettleDuration)) return false;
  workload.CheckRelocations();
  if (world.is_consolidating) workload.CheckConsolidationEnds();
  workload.CheckAcknowledgedState();
  return world.violations.empty();
}

void RunClosingPhase(World& world, Workload& workload) {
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
  const bool has_short_slices = seed >= kFirstShortSliceSeed;
  if (has_short_slices) seed -= kFirstShortSliceSeed;
  Random random(seed);
  allocator::FleetShape shape = DrawShape(random, seed);
  if (has_short_slices) shape.max_slice_work = 1;
  World world{random,
              TestFleet(shape),
              GetProfile(seed),
              IsUpgrade(seed),
              seed >= kFirstExitReportSeed,
              seed >= kFirstRetrySeed,
              seed >= kFirstShardSeed,
              seed >= kFirstConsolidationSeed,
              seed >= kFirstElasticSeed,
              seed >= kFirstFencingSeed};
  world.Log("seed {}: profile {}, {} cells of {} switches", seed, static_cast<int>(world.profile),
            shape.cell_count, shape.switches_per_cell);
  FaultInjector faults(world);
  Workload workload(world);
  MirrorChecker mirror(world, seed);
  const bool has_restore = world.is_consolidating && seed / 8 % 2 == 0;
  if (world.is_consolidating) workload.FillFleet();
  const allocator::MemoryStore backup =
      RunFaultPhase(world, faults, workload, kFaultPhaseDuration, has_restore);
  if (has_restore && RunSettlingPhase(world, faults, workload)) {
    workload.RestoreBackup(backup);
    faults.Resume();
    RunFaultPhase(world, faults, workload, kFaultPhaseDuration / 4, /*takes_backup=*/false);
  }
  if (RunSettlingPhase(world, faults, workload)) {
    mirror.CompareWithStore();
    RunClosingPhase(world, workload);
  }

  if (world.fleet.max_event_work > allocator::kMaxEventWork) {
    world.ReportViolation("bounded work: an event of a replica took {} units, over {}",
                          world.fleet.max_event_work, allocator::kMaxEventWork);
  }

  SimulationResult result{std::move(world.violations), std::move(world.log),
                          workload.change_count(), workload.answer_count()};
  for (const auto& [id, allocation] : world.fleet.watched_allocations)
    result.loss_count += allocation.epoch() - allocation.skipped_epoch_count() - 1;
  result.consolidation_count = world.fleet.event_counts["consolidation"];
  return result;
}

}  // namespace capsule::simulation
