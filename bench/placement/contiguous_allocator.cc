// The base-and-limit design that block maps replace. It gets every advantage short of a block map:
// arrays may take any stages in order, a resize may reuse its own range or move to another switch,
// and compaction slides the fewest blocks that open a large enough hole.
#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <optional>
#include <set>

#include "placement/allocators.h"

namespace capsule::placement {
namespace {

struct Range {
  AllocationId owner = 0;
  uint32_t begin = 0;
  uint32_t length = 0;
};

// The granted ranges of one stage, in address order. Hole i precedes range i.
class Stage {
 public:
  uint32_t GetHoleBegin(size_t hole) const {
    return hole == 0 ? 0 : ranges_[hole - 1].begin + ranges_[hole - 1].length;
  }
  uint32_t GetHoleLength(size_t hole) const {
    return (hole == ranges_.size() ? kBlocksPerStage : ranges_[hole].begin) - GetHoleBegin(hole);
  }
  uint32_t free_count() const { return free_count_; }

  // The smallest hole of at least `length` blocks.
  std::optional<size_t> FindHole(uint32_t length) const {
    std::optional<size_t> best;
    for (size_t hole = 0; hole <= ranges_.size(); ++hole) {
      if (GetHoleLength(hole) >= length && (!best || GetHoleLength(hole) < GetHoleLength(*best))) {
        best = hole;
      }
    }
    return best;
  }

  bool IsFree(const Range& range) const {
    return range.begin + range.length <= kBlocksPerStage &&
           std::ranges::none_of(ranges_, [&](const Range& other) {
             return other.begin < range.begin + range.length &&
                    range.begin < other.begin + other.length;
           });
  }

  // Slides ranges until a hole of `length` blocks exists, and returns the ranges that moved.
  std::vector<Range> Compact(uint32_t length) {
    size_t best_first = 0;
    size_t best_last = 0;
    uint32_t best_cost = kBlocksPerStage + 1;
    for (size_t first = 0; first <= ranges_.size(); ++first) {
      uint32_t hole_total = GetHoleLength(first);
      uint32_t cost = 0;
      size_t last = first;
      for (; hole_total < length && last < ranges_.size(); hole_total += GetHoleLength(++last)) {
        cost += ranges_[last].length;
      }
      if (hole_total >= length && cost < best_cost) {
        std::tie(best_first, best_last, best_cost) = std::tie(first, last, cost);
      }
    }
    std::vector<Range> moved;
    for (size_t index = best_first; index < best_last; ++index) {
      if (GetHoleLength(index) > 0) moved.push_back(ranges_[index]);
      ranges_[index].begin = GetHoleBegin(index);
    }
    return moved;
  }

  void Insert(const Range& range) {
    ranges_.insert(std::ranges::upper_bound(ranges_, range.begin, {}, &Range::begin), range);
    free_count_ -= range.length;
  }

  std::optional<Range> Extract(AllocationId owner) {
    const auto found = std::ranges::find(ranges_, owner, &Range::owner);
    if (found == ranges_.end()) return std::nullopt;
    const Range range = *found;
    ranges_.erase(found);
    free_count_ += range.length;
    return range;
  }

 private:
  std::vector<Range> ranges_;
  uint32_t free_count_ = kBlocksPerStage;
};

using Stages = std::array<Stage, kStageCount>;

struct PlacedRange {
  uint32_t stage = 0;
  Range range;
};

// One for each array.
using PlacedRanges = std::vector<PlacedRange>;

// The stage of each array. Prefers an array's previous stage, then the emptiest stages.
std::optional<std::vector<uint32_t>> ChooseStages(const Stages& stages,
                                                  const std::vector<uint32_t>& block_counts,
                                                  const PlacedRanges& previous, bool compacts) {
  struct Choice {
    int64_t score = 0;
    std::vector<uint32_t> stages;
  };
  // best[n] places the first n arrays in the stages seen so far.
  std::vector<std::optional<Choice>> best(block_counts.size() + 1);
  best[0].emplace();
  for (uint32_t stage = 0; stage < kStageCount; ++stage) {
    for (size_t array = block_counts.size(); array-- > 0;) {
      const uint32_t length = block_counts[array];
      if (!best[array] || stages[stage].free_count() < length) continue;
      if (!compacts && !stages[stage].FindHole(length)) continue;
      const bool stays = !previous.empty() && previous[array].stage == stage;
      const int64_t score = best[array]->score +
                            int64_t{length} * (stages[stage].free_count() + (stays ? 10'000 : 0));
      if (best[array + 1] && best[array + 1]->score >= score) continue;
      best[array + 1] = Choice{score, best[array]->stages};
      best[array + 1]->stages.push_back(stage);
    }
  }
  if (!best.back()) return std::nullopt;
  return best.back()->stages;
}

// `previous` is the allocation's old ranges on this switch, already extracted.
Outcome PlaceOnSwitch(Stages& stages, AllocationId id, const std::vector<uint32_t>& block_counts,
                      const PlacedRanges& previous, bool compacts) {
  const auto chosen = ChooseStages(stages, block_counts, previous, compacts);
  Outcome outcome;
  if (!chosen) return outcome;
  std::set<AllocationId> moved_neighbors;
  for (size_t array = 0; array < block_counts.size(); ++array) {
    Stage& stage = stages[(*chosen)[array]];
    Range range{id, previous.empty() ? 0 : previous[array].range.begin, block_counts[array]};
    if (previous.empty() || previous[array].stage != (*chosen)[array] || !stage.IsFree(range)) {
      for (const Range& moved : stage.Compact(range.length)) {
        moved_neighbors.insert(moved.owner);
        outcome.copied_block_count += moved.length;
      }
      range.begin = stage.GetHoleBegin(stage.FindHole(range.length).value());
      if (!previous.empty()) {
        outcome.copied_block_count += std::min(range.length, previous[array].range.length);
      }
    }
    stage.Insert(range);
  }
  outcome.granted = true;
  outcome.moved_neighbor_count = moved_neighbors.size();
  return outcome;
}

class ContiguousAllocator final : public Allocator {
 public:
  ContiguousAllocator(uint32_t switch_count, bool compacts)
      : switches_(switch_count), compacts_(compacts) {}

  Outcome SetSize(AllocationId id, const std::vector<uint32_t>& block_counts) override {
    if (!hosts_.contains(id)) return PlaceOnEmptiestSwitch(id, block_counts);
    Stages& stages = switches_[hosts_.at(id)];
    const PlacedRanges previous = ExtractRanges(id);
    Outcome outcome = PlaceOnSwitch(stages, id, block_counts, previous, false);
    if (!outcome.granted && compacts_) {
      outcome = PlaceOnSwitch(stages, id, block_counts, previous, true);
    }
    if (outcome.granted) return outcome;
    outcome = PlaceOnEmptiestSwitch(id, block_counts);
    outcome.requester_moved = outcome.granted;
    for (const auto& [stage, range] : previous) {
      if (outcome.granted) {
        outcome.copied_block_count += range.length;
      } else {
        stages[stage].Insert(range);
      }
    }
    return outcome;
  }

  void Remove(AllocationId id) override {
    ExtractRanges(id);
    hosts_.erase(id);
  }

 private:
  PlacedRanges ExtractRanges(AllocationId id) {
    PlacedRanges ranges;
    for (uint32_t stage = 0; stage < kStageCount; ++stage) {
      if (const auto range = switches_[hosts_.at(id)][stage].Extract(id)) {
        ranges.push_back({stage, *range});
      }
    }
    return ranges;
  }

  // Compacts only when no switch has the holes.
  Outcome PlaceOnEmptiestSwitch(AllocationId id, const std::vector<uint32_t>& block_counts) {
    std::vector<std::pair<uint32_t, SwitchId>> by_free_count;
    for (SwitchId host = 0; host < switches_.size(); ++host) {
      uint32_t free_count = 0;
      for (const Stage& stage : switches_[host]) free_count += stage.free_count();
      by_free_count.emplace_back(free_count, host);
    }
    std::ranges::sort(by_free_count, std::greater<>());
    for (const bool compacts : {false, true}) {
      if (compacts && !compacts_) break;
      for (const auto& [free_count, host] : by_free_count) {
        const Outcome outcome = PlaceOnSwitch(switches_[host], id, block_counts, {}, compacts);
        if (!outcome.granted) continue;
        hosts_[id] = host;
        return outcome;
      }
    }
    return {};
  }

  std::vector<Stages> switches_;
  const bool compacts_;
  std::map<AllocationId, SwitchId> hosts_;
};

}  // namespace

std::unique_ptr<Allocator> MakeContiguousAllocator(uint32_t switch_count, bool compacts) {
  return std::make_unique<ContiguousAllocator>(switch_count, compacts);
}

}  // namespace capsule::placement
