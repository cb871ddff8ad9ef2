// Operators that create, update, rotate, delete and recreate tenants, and readers that observe
// them.
#pragma once

#include <thread>

#include "history/recording.h"

namespace capsule::history {

// Starts the threads that Workload::tenant_name_count and operators_per_name describe. The
// `writers` change tenants. The `readers` list them and use their credentials, on each replica.
void StartOperators(Recording& recording, std::vector<std::jthread>& writers,
                    std::vector<std::jthread>& readers);

}  // namespace capsule::history
