// Finds the links of this process in its address space.
#pragma once

#include <fstream>
#include <string>
#include <vector>

#include "port/link.h"

namespace capsule::port {

inline std::vector<LinkMemory*> ListLinkMappings() {
  std::vector<LinkMemory*> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("memfd:capsule-link") == std::string::npos) continue;
    mappings.push_back(std::bit_cast<LinkMemory*>(std::stoull(line, nullptr, 16)));
  }
  return mappings;
}

}  // namespace capsule::port
