// The directory with the Unix sockets of a host's agent and switches. A container that has it
// mounted gets lanes although it has a network namespace of its own.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "capsule/address.h"

namespace capsule::lane {

inline constexpr const char* kDefaultSocketDirectory = "/run/capsule-lanes";

inline std::filesystem::path GetSocketDirectory() {
  const char* directory = std::getenv("CAPSULE_SOCKET_DIRECTORY");
  return directory == nullptr || *directory == '\0' ? kDefaultSocketDirectory : directory;
}

inline std::filesystem::path GetAgentSocketPath() { return GetSocketDirectory() / "agent"; }

inline std::filesystem::path GetSwitchSocketPath(Address data_address) {
  return GetSocketDirectory() / ("switch-" + data_address.ToString());
}

}  // namespace capsule::lane
