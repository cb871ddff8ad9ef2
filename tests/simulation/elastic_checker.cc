#include "simulation/elastic_checker.h"

#include <algorithm>
#include <ranges>

#include "ledger/records.h"
#include "simulation/placement_checker.h"

namespace capsule::simulation {

void AddElasticTable(Random& random, proto::AllocationSpec& spec) {
  spec.mutable_tables(0)->set_row_count(std::min(spec.tables(0).row_count(), kStageWords / 4));
  proto::Table& table = *spec.add_tables();
  table.set_policy(random.DrawChance(0.5) ? proto::RESIZE_POLICY_KEYED
                                          : proto::RESIZE_POLICY_SKETCH);
  table.set_array_count(random.DrawBetween(1, kStageCount - spec.tables(0).array_count()));
  table.set_row_count(kStageWords);
  spec.set_max_word_count(allocator::CountWords(spec.tables()));
  table.set_row_count(random.DrawBetween(1, 4000));
}

proto::AllocationSpec ResetToMinimum(proto::AllocationSpec spec) {
  if (spec.max_word_count() == 0) return spec;
  *spec.mutable_tables() = allocator::ReplaceRowCounts(spec.tables(), spec.min_row_counts());
  return spec;
}

std::string FindElasticExcess(proto::AllocationList list, proto::CellStatus status) {
  for (proto::Allocation& allocation : *list.mutable_allocations()) {
    if (allocation.spec().max_word_count() == 0) continue;
    const uint64_t word_count = allocator::CountWords(allocation.spec().tables());
    const proto::AllocationSpec& spec = *allocation.mutable_spec() =
        ResetToMinimum(allocation.spec());
    const uint64_t min_count = allocator::CountWords(spec.tables());
    // A blocked drain keeps the size and the keys.
    const bool is_draining = std::ranges::any_of(status.switches(), [&](const auto& host) {
      return host.spec().id() == allocation.switch_id() && host.draining();
    });
    const uint64_t limit =
        is_draining ? UINT64_MAX : std::max(min_count, spec.desired_word_count()) * 105 / 100;
    if (word_count < min_count || word_count > std::min(limit, spec.max_word_count())) {
      return fmt::format("allocation {:x} has {} words: {}", allocation.id(), word_count,
                         spec.ShortDebugString());
    }
    const std::vector<uint32_t> block_counts = allocator::CountArrayBlocks(spec.tables());
    for (proto::SwitchStatus& host : *status.mutable_switches()) {
      if (host.spec().id() != allocation.switch_id()) continue;
      for (size_t index = 0; const proto::BlockMap& array : allocation.layout().arrays()) {
        for (const uint32_t block : array.blocks() | std::views::drop(block_counts[index++])) {
          --host.mutable_used_blocks()->at(static_cast<int>(block / kBlocksPerStage));
        }
      }
    }
  }
  return FindPendingRelocation(list, status);
}

}  // namespace capsule::simulation
