// The services and table sizes of tenants.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <vector>

#include "capsule/allocation.h"
#include "loadgen/samplers.h"
#include "loadgen/workload.h"

namespace capsule::loadgen {

struct TenantShape {
  ServiceKind service = ServiceKind::kHeavyHitter;
  uint32_t value_bytes = 0;
  // The size of the largest array as a fraction of a stage, in (0, 1].
  double size = 1;
};

inline constexpr uint64_t kSizeStream = 0;

uint64_t CountWords(const std::vector<TableSpec>& tables);

// Thread-safe.
class TenantSizer {
 public:
  // Draws `tenant_count` tenants and scales them to the target utilization of `switch_count`
  // switches. `workload` must outlive the sizer.
  TenantSizer(const Workload& workload, uint32_t tenant_count, uint32_t switch_count,
              Random& random);

  // By traffic rank.
  const std::vector<TenantShape>& GetInitialShapes() const { return initial_shapes_; }
  // The ranks of the first tenants, those with the largest share of the memory or of the traffic
  // first. Fails if they cannot fit.
  absl::StatusOr<std::vector<uint32_t>> OrderForPlacement(uint32_t switch_count) const;
  // From the same distribution, at the same scale.
  TenantShape DrawShape(Random& random) const;
  std::vector<TableSpec> MakeTables(const TenantShape& shape) const;

 private:
  struct WordRange {
    uint64_t min = 0;
    uint64_t max = 0;
  };

  TenantShape DrawUnscaledShape(Random& random) const;
  absl::StatusOr<std::vector<TableSpec>> MakeTables(const TenantShape& shape,
                                                    uint64_t word_count) const;
  WordRange FindWordRange(const TenantShape& shape) const;
  uint64_t GetWordCount(const TenantShape& shape) const;

  const Workload& workload_;
  WeightedSampler services_;
  // By ServiceKind, then by value width.
  std::array<std::array<WordRange, 129>, kServiceNames.size()> word_ranges_{};
  double scale_ = 1;
  std::vector<TenantShape> initial_shapes_;
};

}  // namespace capsule::loadgen
