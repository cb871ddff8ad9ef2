#include "placement/trace.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace capsule::placement {
namespace {

// `large_array_count` arrays scale with the tenant's size. The others have 256 rows.
struct Tenant {
  AllocationId id = 0;
  uint32_t large_array_count = 0;
  uint32_t small_array_count = 0;
  uint32_t row_count = 0;

  std::vector<uint32_t> ListRowCounts() const {
    std::vector<uint32_t> row_counts(large_array_count, row_count);
    row_counts.insert(row_counts.end(), small_array_count, 256);
    return row_counts;
  }
};

class Generator {
 public:
  explicit Generator(const TraceOptions& options)
      : options_(options),
        random_(options.seed),
        target_words_(options.target_utilization * options.switch_count * kStageCount *
                      kStageWords) {}

  std::vector<TraceRequest> Run() {
    while (static_cast<double>(live_words_) < target_words_) Join();
    while (trace_.size() < options_.request_count) {
      // 40% joins and leaves, 60% resizes; the direction steers toward the target.
      const bool adds = static_cast<double>(live_words_) < target_words_;
      if (DrawUniform(0, 1) < 0.6) {
        const double factor = DrawUniform(1.1, 2.0);
        Resize(DrawUniform(0, 1) < 0.45 ? factor : 1 / factor);
      } else if (adds) {
        Join();
      } else {
        Leave();
      }
    }
    return std::move(trace_);
  }

 private:
  double DrawUniform(double low, double high) {
    return std::uniform_real_distribution(low, high)(random_);
  }

  // A size with mean 1: lognormal with sigma 1, Pareto with alpha 1.5, or 10% at 20 times the rest.
  double DrawRelativeSize() {
    if (options_.distribution == SizeDistribution::kLognormal) {
      return std::lognormal_distribution(-0.5, 1.0)(random_);
    }
    if (options_.distribution == SizeDistribution::kPareto) {
      return std::pow(1 - DrawUniform(0, 1), -1 / 1.5) / 3;
    }
    return (DrawUniform(0, 1) < 0.1 ? 20 : 1) / 2.9;
  }

  void SetRows(Tenant& tenant, double row_count, bool is_join) {
    if (!is_join) live_words_ -= SumRows(tenant.ListRowCounts());
    tenant.row_count =
        static_cast<uint32_t>(std::clamp<double>(row_count, 1, options_.max_row_count));
    trace_.push_back({tenant.id, is_join, tenant.ListRowCounts()});
    live_words_ += SumRows(trace_.back().row_counts);
  }

  // Half caches with 16 to 128 byte values, a quarter load balancers, a quarter heavy hitters.
  void Join() {
    constexpr std::pair<uint32_t, uint32_t> kShapes[] = {{6, 0}, {8, 0}, {12, 0}, {20, 0},
                                                         {6, 1}, {6, 1}, {4, 3},  {4, 3}};
    const auto [large_count, small_count] = kShapes[random_() % std::size(kShapes)];
    Tenant& tenant = tenants_.emplace_back(Tenant{++last_id_, large_count, small_count, 0});
    const double words = DrawRelativeSize() * options_.mean_words;
    SetRows(tenant, words / large_count, true);
  }

  void Resize(double factor) {
    Tenant& tenant = tenants_[random_() % tenants_.size()];
    SetRows(tenant, tenant.row_count * factor, false);
  }

  void Leave() {
    std::swap(tenants_[random_() % tenants_.size()], tenants_.back());
    live_words_ -= SumRows(tenants_.back().ListRowCounts());
    trace_.push_back({tenants_.back().id, false, {}});
    tenants_.pop_back();
  }

  const TraceOptions options_;
  std::mt19937_64 random_;
  const double target_words_;
  uint64_t live_words_ = 0;
  AllocationId last_id_ = 0;
  std::vector<Tenant> tenants_;
  std::vector<TraceRequest> trace_;
};

}  // namespace

std::vector<TraceRequest> GenerateTrace(const TraceOptions& options) {
  return Generator(options).Run();
}

uint64_t SumRows(const std::vector<uint32_t>& row_counts) {
  return std::accumulate(row_counts.begin(), row_counts.end(), uint64_t{0});
}

}  // namespace capsule::placement
