// Divides the spare memory of one switch among its elastic allocations. Pure functions. See
// journal/elastic-allocations.md.
#pragma once

#include <span>
#include <vector>

#include "ledger/elastic_tables.h"

namespace capsule::allocator {

struct ElasticClaim {
  // Elastic.
  const proto::AllocationSpec* spec = nullptr;
  uint32_t tenant_id = 0;
  uint64_t desired_word_count = 0;
  const placement::BlockLayout* layout = nullptr;
};

// A word count for each claim. The tenants' words above their minimums are max-min fair: a tenant
// has less than another only if it desires no more, or the stages of its arrays are full. So a
// tenant that overstates its desire takes nothing from one that has less. `free_blocks` are those
// beside the claims' layouts.
std::vector<uint64_t> ComputeElasticShares(placement::FreeBlocks free_blocks,
                                           std::span<const ElasticClaim> claims);

}  // namespace capsule::allocator
