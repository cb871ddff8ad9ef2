// Runs a workload from start to end. See docs/benchmark.md.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "loadgen/environment.h"
#include "loadgen/report.h"
#include "loadgen/workload.h"

namespace capsule::loadgen {

struct BenchmarkOptions {
  EnvironmentOptions environment;
  // For the command lines of tenant processes. The profile is that of a running fleet.
  std::string workload_path;
  std::string profile_path;
  // Set in a tenant process. See process_exchange.h.
  std::string exchange_directory;
  // Someone else injects faults, so loss notices are expected.
  bool has_external_faults = false;
  // When the traffic starts, in seconds since 1970. 0: as soon as the tenants exist.
  double start_unix_s = 0;
  // Receives the report before the tenants of a running fleet are deleted, which can take long.
  std::function<void(const Json&)> on_report = [](const Json&) {};
  // Polled from any thread. Once it is true, the run cleans up and ends with kCancelled.
  std::function<bool()> is_cancelled = [] { return false; };
  // Receives lines of progress.
  std::function<void(const std::string&)> on_progress = [](const std::string&) {};
};

// A run that does not pass has a report too. An error means that the run could not be carried out.
// Call it before the process starts a thread.
absl::Status RunBenchmark(const Workload& workload, const BenchmarkOptions& options);

}  // namespace capsule::loadgen
