// Runs a workload with its tenants in processes of their own, and merges their results.
#pragma once

#include "loadgen/benchmark.h"

namespace capsule::loadgen {

// As RunBenchmark, for a workload with GeneratorConfig::process_count.
absl::Status RunTenantProcesses(const Workload& workload, const BenchmarkOptions& options,
                                const Environment& environment);

}  // namespace capsule::loadgen
