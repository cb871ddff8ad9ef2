// Runs the clients of a workload against a fleet and collects the history.
#pragma once

#include <filesystem>

#include "history/scenarios.h"
#include "launcher/local_cluster.h"

namespace capsule::history {

struct RecorderOptions {
  Scenario scenario;
  uint64_t seed = 1;
  // The workload runs for at least this long.
  Micros min_duration = 3000 * kMillisecond;
  // Where the origin of the caches listens. Switches must reach it.
  Address origin_address{};
  // Receives a scratch file that measures disk stalls.
  std::filesystem::path scratch_directory{};
};

// With a null `cluster` no fault is injected. Deletes its allocations and tenants at the end.
// kUnimplemented means that the machine refuses a fault of the scenario.
absl::StatusOr<History> RecordHistory(const RecorderOptions& options,
                                      const ClientOptions& operator_options, LocalCluster* cluster);

}  // namespace capsule::history
