#include "memory/relocation.h"

#include <algorithm>
#include <utility>

#include "memory/layout.h"
#include "memory/sliced_job.h"
#include "placement/block_layout.h"

namespace capsule::memory {
namespace {

// Half a slice.
constexpr size_t kCopiesPerStep = kSliceWords / (4 * kBlockWords);

struct MapEntry {
  uint32_t array;
  uint32_t index;
};

std::vector<MapEntry> OrderChangedEntries(const BlockMaps& before, const BlockMaps& after) {
  std::vector<MapEntry> to_earlier_stage;
  std::vector<MapEntry> others;
  for (uint32_t array = 0; array < before.size(); ++array) {
    for (uint32_t index = 0; index < before[array].size(); ++index) {
      const uint32_t source = before[array][index];
      const uint32_t destination = after[array][index];
      if (source == destination) continue;
      const bool is_earlier = placement::GetStage(destination) < placement::GetStage(source);
      (is_earlier ? to_earlier_stage : others).push_back({array, index});
    }
  }
  to_earlier_stage.insert(to_earlier_stage.end(), others.rbegin(), others.rend());
  return to_earlier_stage;
}

}  // namespace

std::vector<RelocationStep> PlanRelocation(const proto::Layout& before,
                                           const proto::Layout& after) {
  BlockMaps current_maps = GetBlockMaps(before);
  const BlockMaps final_maps = GetBlockMaps(after);
  for (size_t array = 0; array < current_maps.size(); ++array) {
    current_maps[array].resize(std::min(current_maps[array].size(), final_maps[array].size()));
  }
  const std::vector<MapEntry> entries = OrderChangedEntries(current_maps, final_maps);
  std::vector<RelocationStep> steps;
  std::vector<BlockCopy> copies;
  for (const MapEntry& entry : entries) {
    const pipeline::BlockNumber destination = final_maps[entry.array][entry.index];
    copies.push_back(
        {std::exchange(current_maps[entry.array][entry.index], destination), destination});
    if (copies.size() == kCopiesPerStep || &entry == &entries.back()) {
      steps.push_back({std::exchange(copies, {}), MakeBlockTable(after, current_maps)});
    }
  }
  return steps;
}

}  // namespace capsule::memory
