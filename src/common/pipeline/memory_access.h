// The memory instructions, for some lanes of a group. Part of the interpreter.
#pragma once

#include <cstdint>

#include "pipeline/capsule_group.h"
#include "pipeline/memory.h"

namespace capsule::pipeline {

// The lanes in neither mask have faulted, which the group records.
struct AccessResult {
  LaneMask continuing_lanes;
  // Their next word is in a stage that is not open.
  LaneMask suspended_lanes = 0;
};

// Executes `access` lane by lane from the oldest, because lanes may share a word. `block_limit` is
// the first block of the first stage that is not open.
AccessResult ExecuteAccess(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                           const PendingAccess& access);

}  // namespace capsule::pipeline
