// A deterministic simulation of a fleet under churn and faults. It runs the production allocator
// cells, switch control cores, memory jobs and pipelines. The seed fixes the fleet's shape, the
// faults and the workload. A closing phase without faults demands convergence and no leaked block.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace capsule::simulation {

// From this seed on, half of the runs are rolling upgrades of nearly full cells, and in three
// quarters the leaders' heartbeats postpone elections.
inline constexpr uint64_t kFirstUpgradeSeed = 200;
// With earlier seeds, every switch crash is silent.
inline constexpr uint64_t kFirstExitReportSeed = 1000;
// With earlier seeds, no change is cancelled, or repeated after its answer.
inline constexpr uint64_t kFirstRetrySeed = 100'000;
// From this seed, some allocations are sharded.
inline constexpr uint64_t kFirstShardSeed = 1'000'000;
// From this seed, the fleet is large and full enough to consolidate, tenants have quotas and rack
// groups, and half of the runs continue after the restore of a backup.
inline constexpr uint64_t kFirstConsolidationSeed = 2'000'000;
// From this seed, half of the allocations are elastic.
inline constexpr uint64_t kFirstElasticSeed = 3'000'000;
// From this seed, managed allocations are cleared, and faults cut only heartbeats or only commands.
inline constexpr uint64_t kFirstFencingSeed = 4'000'000;
// From this seed, each slice of a job has one step, so that faults and requests meet unfinished
// jobs. The rest of the run is that of the seed less this.
inline constexpr uint64_t kFirstShortSliceSeed = 10'000'000;

struct SimulationResult {
  // Empty when every promise held. The run stops at the first.
  std::vector<std::string> violations;
  std::vector<std::string> log;
  uint64_t change_count = 0;
  uint64_t answer_count = 0;
  uint64_t loss_count = 0;
  uint64_t consolidation_count = 0;
};

SimulationResult RunSimulation(uint64_t seed);

}  // namespace capsule::simulation
