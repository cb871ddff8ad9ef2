// The JSON form of a switch's status.
#pragma once

#include "cli/context.h"

namespace capsule::cli {

inline Json ToJson(const SwitchInfo& info) {
  constexpr const char* kStateNames[] = {"joining", "up", "down"};
  return {{"id", info.spec.id},
          {"cell", info.spec.cell},
          {"rack", info.spec.rack},
          {"data_address", info.spec.data_address},
          {"node_address", info.spec.node_address},
          {"state", kStateNames[static_cast<int>(info.state)]},
          {"draining", info.draining},
          {"allocation_count", info.allocation_count},
          {"requested_words", info.requested_words},
          {"used_blocks", info.used_blocks},
          {"packets_per_s", info.packets_per_s}};
}

}  // namespace capsule::cli
