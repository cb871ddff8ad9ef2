// Prefetching of the rows that a group computes at ingress. Part of the interpreter.
//
// A word is two dependent cache misses away: its block map entry, then the word itself.
#pragma once

#include <cstdint>

#include "pipeline/capsule_group.h"
#include "pipeline/memory.h"

namespace capsule::pipeline {

// Executes the `row` instruction at `index`, records its rows and prefetches their block map
// entries.
void ExecuteRowAtIngress(CapsuleGroup& group, isa::Instruction instruction, uint32_t index,
                         LaneMask lanes);

// Prefetches the words of the recorded rows and of the first accesses. It only affects speed, and
// is best called once after ingress, when the block map entries have had time to arrive.
void PrefetchRows(const CapsuleGroup& group, const Memory& memory);

}  // namespace capsule::pipeline
