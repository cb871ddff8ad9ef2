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
};

// A stable radix sort. std::sort would hold the caller's event loop for 0.3 ms. The bits of a
// positive float are ordered as its value is.
void SortByCost(std::vector<Candidate>& candidates) {
  std::vector<Candidate> sorted(candidates.size());
  for (int shift = 0; shift < 32; shift += 8) {
    const auto get_digit = [shift](const Candidate& candidate) -> uint8_t {
      return std::bit_cast<uint32_t>(std::abs(candidate.cost)) >> shift;
    };
    std::array<uint32_t, 256> positions{};
    for (const Candidate& candidate : candidates) ++positions[get_digit(candidate)];
    std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), 0U);
    for (const Candidate& candidate : candidates)
      sorted[positions[get_digit(candidate)]++] = candidate;
    candidates.swap(sorted);
  }
}

}  // namespace

// Weighted rendezvous hashing with bounded loads: pairs are matched in order of their cost, which
// is exponentially distributed with the backend's weight as the rate.
PoolSlots AssignPoolSlots(std::span<const uint32_t> weights) {
  std::vector<uint32_t> quotas = GetSlotQuotas(weights);
  std::vector<Candidate> candidates;
  for (uint32_t slot = 0; slot < kPoolSlotCount; ++slot) {
    for (size_t backend = 0; backend < weights.size(); ++backend) {
      if (quotas[backend] == 0) continue;
      const double uniform = static_cast<double>(HashWords(slot, backend)) * 0x1p-64;
      candidates.push_back({static_cast<float>(-std::log(uniform) / weights[backend]),
                            static_cast<uint16_t>(slot), static_cast<uint8_t>(backend)});
    }
  }
  SortByCost(candidates);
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
