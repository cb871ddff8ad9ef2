// The log of a node or a host agent.
#pragma once

#include <string>

namespace capsule {

// Sends spdlog's lines and uncaught exceptions to OutputQueue::GetStandardError(), which exit()
// then flushes. Makes a write to a closed pipe or beyond the file size limit fail without a signal.
void StartLogging(const std::string& logger_name);

}  // namespace capsule
