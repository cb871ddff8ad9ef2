#include "placement/shrinks.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace capsule::placement {
namespace {

constexpr size_t kMaxDonorCount = 64;

struct Donor {
  uint32_t surplus_count = 0;
  AllocationId id = 0;
  const Resident* resident = nullptr;

  // Keeps at most `level` blocks above its minimum.
  std::vector<uint32_t> CountKeptBlocks(uint32_t level) const {
    return ScaleSurplus(CountByArray(resident->layout), resident->min_block_counts,
                        std::min(level, surplus_count), surplus_count);
  }
};

bool FreesMissingBlock(const Resident& resident, std::span<const uint32_t> kept_counts,
                       const StageCounts& missing_counts) {
  return SubtractCounts(missing_counts, resident.CountBlocksBeyond(kept_counts)) != missing_counts;
}

// Those with surplus in a stage that lacks blocks, largest first.
std::vector<Donor> ListDonors(const FleetMemory& memory, SwitchId switch_id,
                              const StageCounts& missing_counts) {
  std::vector<Donor> donors;
  for (const auto& [id, resident] : memory.switches().at(switch_id).residents) {
    const uint32_t surplus_count = resident.CountSurplusBlocks();
    if (surplus_count > 0 && !memory.IsDeparting(switch_id, id) &&
        FreesMissingBlock(resident, resident.min_block_counts, missing_counts)) {
      donors.push_back({surplus_count, id, &resident});
    }
  }
  std::ranges::sort(donors, std::greater(),
                    [](const Donor& donor) { return std::tie(donor.surplus_count, donor.id); });
  donors.resize(std::min(donors.size(), kMaxDonorCount));
  return donors;
}

// The most surplus that each of `donors` can keep. 0 if they cannot free `missing_counts`.
uint32_t FindHighestLevel(std::span<const Donor> donors, const StageCounts& missing_counts) {
  const auto is_sufficient = [&](uint32_t level) {
    StageCounts counts{};
    for (const Donor& donor : donors)
      counts = AddCounts(counts, donor.resident->CountBlocksBeyond(donor.CountKeptBlocks(level)));
    return HasAtLeast(counts, missing_counts);
  };
  const auto levels = std::views::iota(1U, donors.front().surplus_count + 1);
  return std::ranges::partition_point(levels, is_sufficient) - levels.begin();
}

}  // namespace

std::vector<Shrink> PlanShrinks(const FleetMemory& memory, SwitchId switch_id,
                                StageCounts missing_counts) {
  const std::vector<Donor> donors = ListDonors(memory, switch_id, missing_counts);
  if (donors.empty()) return {};
  const uint32_t level = FindHighestLevel(donors, missing_counts);
  std::vector<Shrink> shrinks;
  for (const Donor& donor : donors) {
    // The last one may keep more.
    std::vector<uint32_t> kept_counts =
        donor.CountKeptBlocks(std::max(level, FindHighestLevel({&donor, 1}, missing_counts)));
    if (!FreesMissingBlock(*donor.resident, kept_counts, missing_counts)) continue;
    missing_counts = SubtractCounts(missing_counts, donor.resident->CountBlocksBeyond(kept_counts));
    shrinks.push_back({donor.id, std::move(kept_counts)});
  }
  return shrinks;
}

}  // namespace capsule::placement
