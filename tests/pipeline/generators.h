// RapidCheck generators of programs and layouts. Call them inside a property.
#pragma once

#include <cstdint>

#include "pipeline/bounds.h"
#include "pipeline/reference_model.h"

namespace capsule::model {

// Uniform in [minimum, maximum].
int GenerateInteger(int minimum, int maximum);
// Mostly small or extreme, so that comparisons hold and indexes are in range.
uint64_t GenerateWord();

// Every mnemonic but `nonce` occurs. With `may_break_rules`, IsLegal may be false.
Code GenerateCode(int array_count, bool may_break_rules);
// Legal code whose last two arguments select one of three branches. The branches access the same
// arrays, mostly at the rows that the first two arguments give, and then join.
Code GenerateBranchingCode(int array_count);

struct GeneratedAllocation {
  Allocation model;
  pipeline::Bounds bounds;
};
// Arrays span stages and have scattered blocks. Allocations 0 and 1 use neighboring blocks.
GeneratedAllocation GenerateAllocation(AllocationId allocation_id);

}  // namespace capsule::model
