// The sizes of an elastic allocation. Pure functions of its spec.
#pragma once

#include "ledger/records.h"

namespace capsule::allocator {

inline bool IsElastic(const proto::AllocationSpec& spec) { return spec.max_word_count() != 0; }

// Checks the fields of elasticity in the valid `spec` of a create, and sets its minimum.
absl::Status InitializeElasticSpec(proto::AllocationSpec& spec);

// Applies UpdateAllocationRequest.desired_word_count, if it is present.
absl::Status ApplyElasticUpdate(const proto::UpdateAllocationRequest& update,
                                proto::AllocationSpec& spec);

// The largest tables within `word_count`, but at least the minimum and at most the maximum.
// Requires IsElastic(spec).
Tables MakeElasticTables(const proto::AllocationSpec& spec, uint64_t word_count);

// The tables that count toward the tenant's quota.
inline Tables MakeLargestTables(const proto::AllocationSpec& spec) {
  return IsElastic(spec) ? MakeElasticTables(spec, spec.max_word_count()) : spec.tables();
}

// Above the minimum. 0 unless IsElastic(spec).
uint64_t CountSurplusWords(const proto::AllocationSpec& spec);

}  // namespace capsule::allocator
