// The subcommands of `capsule alloc` that are defined outside alloc_command.cc.
#pragma once

#include "cli/context.h"

namespace capsule::cli {

void AddRequestOptions(CLI::App& command, CallOptions& call, bool may_queue);
// Gives `options` a request ID, unless it has one.
absl::Status AssignRequestId(Client& client, CallOptions& options);
// Adds to a timeout how to repeat the command.
absl::Status AddRetryAdvice(const absl::Status& error, const CallOptions& options);

// create, resize, move, update and delete.
void AddAllocChangeCommands(CLI::App& alloc, Context& context);
// snapshot, load and clear.
void AddAllocMemoryCommands(CLI::App& alloc, Context& context);

}  // namespace capsule::cli
