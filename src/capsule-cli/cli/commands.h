// One function for each command group. Each adds its subcommands to `app` and gives them an action
// with Context::SetAction.
#pragma once

#include "cli/context.h"

namespace capsule::cli {

// Cluster life cycle.
void AddClusterCommands(CLI::App& app, Context& context);
void AddStatusCommand(CLI::App& app, Context& context);
void AddFleetCommands(CLI::App& app, Context& context);

// Allocations and programs.
void AddAllocCommands(CLI::App& app, Context& context);
void AddRequestIdCommand(CLI::App& app, Context& context);
void AddAsmCommand(CLI::App& app, Context& context);
void AddRunCommand(CLI::App& app, Context& context);

// Operator calls.
void AddTenantCommands(CLI::App& app, Context& context);
void AddSwitchCommands(CLI::App& app, Context& context);
void AddLedgerCommands(CLI::App& app, Context& context);

// Services.
void AddBalancerCommands(CLI::App& app, Context& context);
void AddCacheCommands(CLI::App& app, Context& context);
void AddMemcachedCommand(CLI::App& app, Context& context);

// Load generation.
void AddBenchCommand(CLI::App& app, Context& context);

}  // namespace capsule::cli
