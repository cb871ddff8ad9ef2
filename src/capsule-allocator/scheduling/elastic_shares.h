// Divides the spare memory of one switch among its elastic allocations, a step at a time. See
// journal/elastic-allocations.md.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "ledger/elastic_tables.h"

namespace capsule::allocator {

struct ElasticClaim {
  // Elastic.
  const proto::AllocationSpec* spec = nullptr;
  uint32_t tenant_id = 0;
  uint64_t desired_word_count = 0;
};

// The tenants' words above their minimums are max-min fair: a tenant has less than another only if
// it desires no more, or the stages of its arrays are full. So a tenant that overstates its desire
// takes nothing from one that has less.
class ElasticShares {
 public:
  // `free_blocks` are those beside the claims' blocks.
  explicit ElasticShares(const placement::FreeBlocks& free_blocks) : free_blocks_(free_blocks) {}

  // All claims precede the first step. `residency` has the blocks that the claim holds now.
  void AddClaim(const ElasticClaim& claim, const proto::Residency& residency);
  // Tries to grow one claim. Returns false once the shares are final.
  bool TakeStep();
  // In the order of the claims.
  uint64_t GetWordCount(size_t index) const { return sizes_[index].word_count; }

 private:
  struct TrialSize {
    ElasticClaim claim;
    uint64_t word_count = 0;
    placement::BlockLayout layout;
  };
  struct TenantShare {
    uint64_t surplus_count = 0;
    // The claims that may grow, by their words above the minimum, with their indexes.
    std::set<std::pair<uint64_t, size_t>> open_claims;
  };

  // Returns false, and changes nothing, unless `word_count` fits.
  bool Grow(TrialSize& size, uint64_t word_count);

  placement::FreeBlocks free_blocks_;
  std::vector<TrialSize> sizes_;
  std::map<uint32_t, TenantShare> tenants_;
  // The tenants with an open claim, by their `surplus_count`.
  std::set<std::pair<uint64_t, uint32_t>> queue_;
};

}  // namespace capsule::allocator
