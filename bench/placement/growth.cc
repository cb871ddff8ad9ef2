#include "placement/growth.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "placement/allocators.h"

namespace capsule::placement {
namespace {

class GrowthSimulation {
 public:
  explicit GrowthSimulation(const TraceOptions& options)
      : options_(options),
        random_(options.seed),
        allocator_(
            MakeBlockMapAllocator(options.switch_count, Demand().spread_min_free_blocks, true)) {
    TraceOptions joins = options;
    joins.target_utilization = std::min(0.6, options.target_utilization);
    joins.request_count = 0;
    templates_ = GenerateTrace(joins);
  }

  GrowthResult Run(const ConsolidationPolicy& policy, uint32_t requests_per_move) {
    for (uint32_t index = 0; index < options_.request_count; ++index) {
      if (index == options_.request_count / 4) result_ = {};
      SendRequest();
      if (index % requests_per_move == 0) {
        result_.background_copied_block_count += allocator_->Consolidate(policy);
      }
    }
    while (allocator_->Consolidate(policy) > 0) ++result_.settling_move_count;
    return result_;
  }

 private:
  struct GrowingTenant {
    AllocationId id = 0;
    std::vector<uint32_t> block_counts;
  };

  void SendRequest() {
    const bool is_below_target =
        static_cast<double>(used_block_count_) <
        options_.target_utilization * options_.switch_count * kBlocksPerSwitch;
    if (is_below_target && tenants_.size() < templates_.size()) return AddTenant();
    GrowingTenant& tenant = tenants_[random_() % tenants_.size()];
    if (!is_below_target && random_() % 4 == 0) return RemoveTenant(tenant);
    const double factor = std::uniform_real_distribution(1.1, 2.0)(random_);
    std::vector<uint32_t> block_counts = tenant.block_counts;
    for (uint32_t& count : block_counts) {
      const double scaled = std::ceil(is_below_target ? count * factor : count / factor);
      count = std::min(static_cast<uint32_t>(scaled), kBlocksPerStage);
    }
    ResizeTenant(tenant, std::move(block_counts));
  }

  void AddTenant() {
    std::vector<uint32_t> block_counts = templates_[random_() % templates_.size()].row_counts;
    for (uint32_t& count : block_counts) count = CountBlocks(count);
    GrowingTenant tenant{++last_id_, {}};
    if (ResizeTenant(tenant, std::move(block_counts))) tenants_.push_back(std::move(tenant));
  }

  void RemoveTenant(GrowingTenant& tenant) {
    allocator_->Remove(tenant.id);
    used_block_count_ -= SumRows(tenant.block_counts);
    std::swap(tenant, tenants_.back());
    tenants_.pop_back();
  }

  // Returns false if the request is refused.
  bool ResizeTenant(GrowingTenant& tenant, std::vector<uint32_t> block_counts) {
    const uint64_t old_count = SumRows(tenant.block_counts);
    const uint64_t new_count = SumRows(block_counts);
    const Outcome outcome = allocator_->SetSize(tenant.id, block_counts);
    if (new_count > old_count) {
      ++result_.request_count;
      result_.refusal_count += outcome.granted ? 0 : 1;
      result_.added_block_count += outcome.granted ? new_count - old_count : 0;
      result_.foreground_copied_block_count += outcome.copied_block_count;
    }
    if (!outcome.granted) return false;
    used_block_count_ += new_count - old_count;
    tenant.block_counts = std::move(block_counts);
    return true;
  }

  const TraceOptions options_;
  std::mt19937_64 random_;
  std::unique_ptr<Allocator> allocator_;
  // The sizes that joining tenants draw from.
  std::vector<TraceRequest> templates_;
  std::vector<GrowingTenant> tenants_;
  AllocationId last_id_ = 0;
  uint64_t used_block_count_ = 0;
  GrowthResult result_;
};

}  // namespace

GrowthResult SimulateGrowth(const TraceOptions& options, const ConsolidationPolicy& policy,
                            uint32_t requests_per_move) {
  return GrowthSimulation(options).Run(policy, requests_per_move);
}

}  // namespace capsule::placement
