// The subcommands of `capsule alloc` that are defined outside alloc_command.cc.
#pragma once

#include "cli/context.h"

namespace capsule::cli {

// create, resize, move, update and delete.
void AddAllocChangeCommands(CLI::App& alloc, Context& context);
// snapshot, load and clear.
void AddAllocMemoryCommands(CLI::App& alloc, Context& context);

}  // namespace capsule::cli
