#include "scheduling/elastic_shares.h"

#include <algorithm>

#include "placement/stage_fit.h"

namespace capsule::allocator {
namespace {

// A claim's words above its minimum grow by this fraction in a step, which bounds the unfairness.
constexpr uint64_t kStepDivisor = 32;
// A block in each stage, so a switch is full after about 512 steps.
constexpr uint64_t kMinStepWords = uint64_t{kBlockWords} * kStageCount;

void ReplaceLayout(placement::FreeBlocks& free_blocks, const placement::BlockLayout& before,
                   const placement::BlockLayout& after) {
  for (const placement::BlockId block : before.blocks()) free_blocks.Release(block);
  for (const placement::BlockId block : after.blocks()) free_blocks.Grant(block);
}

}  // namespace

void ElasticShares::AddClaim(const ElasticClaim& claim, const proto::Residency& residency) {
  const Tables tables = MakeElasticTables(*claim.spec, 0);
  if (claim.desired_word_count > CountWords(tables)) {
    tenants_[claim.tenant_id].open_claims.emplace(0, sizes_.size());
    queue_.emplace(0, claim.tenant_id);
  }
  const placement::BlockLayout layout = DecodeBlocks(residency.layout());
  sizes_.push_back(
      {claim, CountWords(tables), placement::TruncateLayout(layout, CountArrayBlocks(tables))});
  ReplaceLayout(free_blocks_, layout, sizes_.back().layout);
  for (const placement::BlockId block : residency.retired_blocks()) free_blocks_.Release(block);
}

// Progressive filling, with real layouts because each stage fills by itself.
bool ElasticShares::TakeStep() {
  if (queue_.empty()) return false;
  const uint32_t tenant_id = queue_.extract(queue_.begin()).value().second;
  TenantShare& tenant = tenants_.at(tenant_id);
  const auto [surplus_count, index] =
      tenant.open_claims.extract(tenant.open_claims.begin()).value();
  TrialSize& size = sizes_[index];
  const uint64_t step = std::min(size.claim.desired_word_count - size.word_count,
                                 std::max(kMinStepWords, surplus_count / kStepDivisor));
  if (Grow(size, size.word_count + step)) {
    tenant.surplus_count += step;
    if (size.word_count < size.claim.desired_word_count) {
      tenant.open_claims.emplace(surplus_count + step, index);
    }
  }
  if (!tenant.open_claims.empty()) queue_.emplace(tenant.surplus_count, tenant_id);
  return true;
}

bool ElasticShares::Grow(TrialSize& size, uint64_t word_count) {
  auto layout = placement::FitLayout(
      free_blocks_, CountArrayBlocks(MakeElasticTables(*size.claim.spec, word_count)), size.layout);
  if (!layout) return false;
  ReplaceLayout(free_blocks_, size.layout, *layout);
  size.word_count = word_count;
  size.layout = *std::move(layout);
  return true;
}

}  // namespace capsule::allocator
