// A host agent for the recorder's own channels and endpoints.
#pragma once

#include <filesystem>
#include <thread>

namespace capsule::history {

// Runs an agent until the returned thread stops. With `has_faults` it kills and pauses the agent
// in turn, for longer than the watchdogs of its lanes allow.
std::jthread StartHostAgent(const std::filesystem::path& log_path, bool has_faults);

}  // namespace capsule::history
