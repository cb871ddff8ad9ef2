// Finds the lanes of this process in its address space.
#pragma once

#include <fstream>
#include <string>
#include <vector>

#include "lane/mapping.h"

namespace capsule::lane {

inline std::vector<LaneMemory*> ListLaneMappings() {
  std::vector<LaneMemory*> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("memfd:capsule-lane") == std::string::npos) continue;
    for (uint32_t index = 0; index < Mapping::kOffsetCount; ++index) {
      auto* memory =
          std::bit_cast<LaneMemory*>(std::stoull(line, nullptr, 16) + index * alignof(LaneMemory));
      if (memory->to_tenant_control.is_attached == 0) continue;
      mappings.push_back(memory);
      break;
    }
  }
  return mappings;
}

}  // namespace capsule::lane
