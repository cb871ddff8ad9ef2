#include "services/pool_assignment.h"

#include <algorithm>
#include <bitset>
#include <cmath>
#include <numeric>
#include <vector>

#include "capsule/program.h"

namespace capsule::services {
namespace {

// The largest remainder method.
std::vector<uint32_t> GetSlotQuotas(std::span<const uint32_t> weights) {
  const uint64_t total_weight = std::accumulate(weights.begin(), weights.end(), uint64_t{0});
  std::vector<uint32_t> quotas;
  std::vector<uint64_t> remainders;
  uint32_t spare_count = kPoolSlotCount;
  for (const uint64_t weight : weights) {
    quotas.push_back(weight * kPoolSlotCount / total_weight);
    remainders.push_back(weight * kPoolSlotCount % total_weight);
    spare_count -= quotas.back();
  }
  for (; spare_count > 0; --spare_count) {
    const auto largest = std::ranges::max_element(remainders);
    ++quotas[largest - remainders.begin()];
    *largest = 0;
  }
  return quotas;
}

struct Candidate {
  float cost;
  uint16_t slot;
  uint8_t backend;

  auto operator<=>(const Candidate&) const = default;
};

}  // namespace

// Weighted rendezvous hashing with bounded loads: pairs are matched in order of their cost, which
// is exponentially distributed with the backend's weight as the rate.
PoolSlots AssignPoolSlots(std::span<const uint32_t> weights) {
  std::vector<uint32_t> quotas = GetSlotQuotas(weights);
  std::vector<Candidate> candidates;
  for (size_t backend = 0; backend < weights.size(); ++backend) {
    if (quotas[backend] == 0) continue;
    for (uint32_t slot = 0; slot < kPoolSlotCount; ++slot) {
      const double uniform = static_cast<double>(HashWords(slot, backend)) * 0x1p-64;
      candidates.push_back({static_cast<float>(-std::log(uniform) / weights[backend]),
                            static_cast<uint16_t>(slot), static_cast<uint8_t>(backend)});
    }
  }
  std::sort(candidates.begin(), candidates.end());
  PoolSlots backends{};
  std::bitset<kPoolSlotCount> assigned;
  for (const Candidate& candidate : candidates) {
    if (assigned[candidate.slot] || quotas[candidate.backend] == 0) continue;
    assigned.set(candidate.slot);
    --quotas[candidate.backend];
    backends[candidate.slot] = candidate.backend;
  }
  return backends;
}

}  // namespace capsule::services
