// One function for each command group. Each adds its subcommands to `app` and gives them an action
// with Context::SetAction.
#pragma once

#include "cli/context.h"

namespace capsule::cli {

// Cluster life cycle.

// Allocations and programs.

// Operator calls.

// Services.

// Load generation.

}  // namespace capsule::cli
