// The process that starts and supervises the tenant processes of a benchmark.
//
// It leads a session of its own, because Linux divides the CPU time among sessions first, and
// `capsule up` too keeps a fleet out of its tenants' session. See journal/sleeping-tenants.md.
#pragma once

#include "loadgen/benchmark.h"

namespace capsule::loadgen {

// The command of the session's leader. That of a tenant process also has --process-index.
std::vector<std::string> MakeTenantSessionCommand(const BenchmarkOptions& options,
                                                  const std::string& profile_path,
                                                  const std::string& exchange_directory);

// Returns after an interruption or the failure of a tenant process, once the others have deleted
// their tenants.
absl::Status RunTenantSession(const Workload& workload, const BenchmarkOptions& options,
                              const Environment& environment);

}  // namespace capsule::loadgen
