// A tenant that makes the most expensive requests that its credential allows. Its own operations
// are not recorded: the checks ask what they cost the other tenants.
#pragma once

#include "history/recording.h"

namespace capsule::history {

// Makes Workload::expensive_requests with the tenant's `options`.
void RunExpensiveTenant(const std::stop_token& stop, Recording& recording,
                        const ClientOptions& options);

}  // namespace capsule::history
