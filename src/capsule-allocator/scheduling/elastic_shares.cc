#include "scheduling/elastic_shares.h"

#include <map>
#include <set>

#include "placement/stage_fit.h"

namespace capsule::allocator {
namespace {

// A claim's words above its minimum grow by this fraction in a step, which bounds the unfairness.
constexpr uint64_t kStepDivisor = 32;
// A block in each stage, so a switch is full after about 512 steps.
constexpr uint64_t kMinStepWords = uint64_t{kBlockWords} * kStageCount;

struct TrialSize {
  uint64_t word_count = 0;
  placement::BlockLayout layout;
};

struct TenantShare {
  uint64_t surplus_count = 0;
  // The claims that may grow, by their words above the minimum, with their indexes.
  std::set<std::pair<uint64_t, size_t>> open_claims;
};

void ReplaceLayout(placement::FreeBlocks& free_blocks, const placement::BlockLayout& before,
                   const placement::BlockLayout& after) {
  for (const placement::BlockId block : before.blocks()) free_blocks.Release(block);
  for (const placement::BlockId block : after.blocks()) free_blocks.Grant(block);
}

// Returns false, and changes nothing, unless `word_count` fits.
bool GrowTrialSize(placement::FreeBlocks& free_blocks, const ElasticClaim& claim, TrialSize& size,
                   uint64_t word_count) {
  auto layout = placement::FitLayout(
      free_blocks, CountArrayBlocks(MakeElasticTables(*claim.spec, word_count)), size.layout);
  if (!layout) return false;
  ReplaceLayout(free_blocks, size.layout, *layout);
  size = {word_count, *std::move(layout)};
  return true;
}

}  // namespace

// Progressive filling, with real layouts because each stage fills by itself.
std::vector<uint64_t> ComputeElasticShares(placement::FreeBlocks free_blocks,
                                           std::span<const ElasticClaim> claims) {
  std::vector<TrialSize> sizes;
  std::map<uint32_t, TenantShare> tenants;
  for (const ElasticClaim& claim : claims) {
    const Tables tables = MakeElasticTables(*claim.spec, 0);
    if (claim.desired_word_count > CountWords(tables)) {
      tenants[claim.tenant_id].open_claims.emplace(0, sizes.size());
    }
    sizes.push_back(
        {CountWords(tables), placement::TruncateLayout(*claim.layout, CountArrayBlocks(tables))});
    ReplaceLayout(free_blocks, *claim.layout, sizes.back().layout);
  }
  std::set<std::pair<uint64_t, uint32_t>> queue;
  for (const auto& [tenant_id, tenant] : tenants) queue.emplace(0, tenant_id);
  while (!queue.empty()) {
    const uint32_t tenant_id = queue.extract(queue.begin()).value().second;
    TenantShare& tenant = tenants.at(tenant_id);
    const auto [surplus_count, index] =
        tenant.open_claims.extract(tenant.open_claims.begin()).value();
    const ElasticClaim& claim = claims[index];
    TrialSize& size = sizes[index];
    const uint64_t step = std::min(claim.desired_word_count - size.word_count,
                                   std::max(kMinStepWords, surplus_count / kStepDivisor));
    if (GrowTrialSize(free_blocks, claim, size, size.word_count + step)) {
      tenant.surplus_count += step;
      if (size.word_count < claim.desired_word_count) {
        tenant.open_claims.emplace(surplus_count + step, index);
      }
    }
    if (!tenant.open_claims.empty()) queue.emplace(tenant.surplus_count, tenant_id);
  }
  std::vector<uint64_t> word_counts;
  word_counts.reserve(sizes.size());
  for (const TrialSize& size : sizes) word_counts.push_back(size.word_count);
  return word_counts;
}

}  // namespace capsule::allocator
