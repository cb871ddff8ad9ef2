#include "loadgen/sizing.h"

#include <numeric>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/status.h"
#include "capsule/services/cache.h"
#include "capsule/services/heavy_hitters.h"
#include "capsule/services/load_balancer.h"

namespace capsule::loadgen {
namespace {

constexpr uint32_t kSwitchWords = kStageCount * kStageWords;

}  // namespace

uint64_t CountWords(const std::vector<TableSpec>& tables) {
  uint64_t word_count = 0;
  for (const TableSpec& table : tables) word_count += uint64_t{table.row_count} * table.array_count;
  return word_count;
}

TenantSizer::TenantSizer(const Workload& workload, uint32_t tenant_count, uint32_t switch_count,
                         Random& random)
    : workload_(workload), services_(workload.tenants.mix) {
  for (size_t service = 0; service < word_ranges_.size(); ++service) {
    word_ranges_[service][0] = FindWordRange({static_cast<ServiceKind>(service), 8});
  }
  for (const uint32_t value_bytes : workload.tenants.value_bytes) {
    word_ranges_[static_cast<size_t>(ServiceKind::kCache)][value_bytes] =
        FindWordRange({ServiceKind::kCache, value_bytes});
  }
  for (uint32_t rank = 0; rank < tenant_count; ++rank) {
    initial_shapes_.push_back(DrawUnscaledShape(random));
  }

  // Bisection on the logarithm of the scale. The cap makes the total nonlinear.
  const double target_words = workload.tenants.target_utilization * switch_count * kSwitchWords;
  double log_scale = 0;
  for (int step_exponent = 5; step_exponent > -20; --step_exponent) {
    double word_count = 0;
    for (TenantShape shape : initial_shapes_) {
      shape.size *= std::exp(log_scale);
      word_count += GetWordCount(shape);
    }
    log_scale += std::ldexp(word_count < target_words ? 1 : -1, step_exponent);
  }
  scale_ = std::exp(log_scale);
  for (TenantShape& shape : initial_shapes_) shape.size = std::min(shape.size * scale_, 1.0);
}

TenantShape TenantSizer::DrawUnscaledShape(Random& random) const {
  const TenantConfig& config = workload_.tenants;
  TenantShape shape;
  shape.service = static_cast<ServiceKind>(services_.DrawIndex(random));
  if (shape.service == ServiceKind::kCache) {
    shape.value_bytes = config.value_bytes[random.DrawBelow(config.value_bytes.size())];
  }
  shape.size = DrawSize(config.size_distribution, config.size_shape, random);
  return shape;
}

TenantShape TenantSizer::DrawShape(Random& random) const {
  TenantShape shape = DrawUnscaledShape(random);
  shape.size = std::min(shape.size * scale_, 1.0);
  return shape;
}

absl::StatusOr<std::vector<TableSpec>> TenantSizer::MakeTables(const TenantShape& shape,
                                                               uint64_t word_count) const {
  switch (shape.service) {
    case ServiceKind::kCache:
      return services::Cache::MakeTables(word_count,
                                         {workload_.tenants.key_bytes, shape.value_bytes});
    case ServiceKind::kLoadBalancer:
      return services::LoadBalancer::MakeTables(word_count);
    case ServiceKind::kHeavyHitter:
      return services::HeavyHitters::MakeTables(word_count);
    case ServiceKind::kCustom:
      break;
  }
  const uint32_t array_count = std::max(workload_.custom.program.array_count(), 1U);
  const uint32_t row_count = std::max<uint64_t>(word_count / array_count, 1);
  return std::vector<TableSpec>{{"custom", TablePolicy::kDirect, row_count, array_count}};
}

TenantSizer::WordRange TenantSizer::FindWordRange(const TenantShape& shape) const {
  const auto word_counts = std::views::iota(1U, kSwitchWords + 1);
  const auto is_too_small = [&](uint32_t word_count) {
    // The services reject some of the larger counts too.
    return word_count < kStageWords && !MakeTables(shape, word_count).ok();
  };
  const auto is_within_cap = [&](uint32_t word_count) {
    const absl::StatusOr<std::vector<TableSpec>> tables = MakeTables(shape, word_count);
    if (!tables.ok()) return word_count < kStageWords;
    return std::ranges::max(*tables, {}, &TableSpec::row_count).row_count <= kStageWords;
  };
  return {*std::ranges::partition_point(word_counts, is_too_small),
          *(std::ranges::partition_point(word_counts, is_within_cap) - 1)};
}

uint64_t TenantSizer::GetWordCount(const TenantShape& shape) const {
  const WordRange range = word_ranges_[static_cast<size_t>(shape.service)][shape.value_bytes];
  return range.min + static_cast<uint64_t>(std::min(shape.size, 1.0) * (range.max - range.min));
}

std::vector<TableSpec> TenantSizer::MakeTables(const TenantShape& shape) const {
  absl::StatusOr<std::vector<TableSpec>> tables = MakeTables(shape, GetWordCount(shape));
  CAPSULE_CHECK(tables.ok(), "size {}: {}", shape.size, GetMessage(tables.status()));
  return *std::move(tables);
}

absl::StatusOr<std::vector<uint32_t>> TenantSizer::OrderForPlacement(uint32_t switch_count) const {
  std::vector<std::vector<TableSpec>> tables;
  std::vector<double> weights;
  double word_count = 0;
  uint64_t array_count = 0;
  for (const TenantShape& shape : GetInitialShapes()) {
    tables.push_back(MakeTables(shape));
    word_count += CountWords(tables.back());
    for (const TableSpec& table : tables.back()) array_count += table.array_count;
    weights.push_back(GetZipfWeight(weights.size(), workload_.phases[0].traffic.tenant_zipf));
  }
  if (const uint64_t block_count = switch_count * kBlocksPerSwitch; array_count > block_count) {
    return MakeInvalidArgument(
        "{} tenants have {} arrays, but the switches have only {} blocks: lower tenants.count or "
        "add switches",
        tables.size(), array_count, block_count);
  }
  const double total_weight = std::reduce(weights.begin(), weights.end());
  std::vector<uint32_t> ranks(tables.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::sort(ranks, std::greater(), [&](uint32_t rank) {
    return std::max(CountWords(tables[rank]) / word_count, weights[rank] / total_weight);
  });
  return ranks;
}

}  // namespace capsule::loadgen
