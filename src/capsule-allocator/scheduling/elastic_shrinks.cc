#include "scheduling/elastic_shrinks.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "ledger/elastic_tables.h"
#include "scheduling/placer.h"

namespace capsule::allocator {

bool StartElasticShrink(LedgerState& state, Record record, uint64_t word_count) {
  const Tables tables =
      TakeSmallerRowCounts(MakeElasticTables(record.spec(), word_count), record.spec().tables());
  if (!HasMoreRows(record.spec().tables(), tables)) return false;
  if (record.has_primary()) {
    BeginShrink(state, record, tables);
    // No request waits for the evicted keys.
    record.clear_operation();
  } else {
    *record.mutable_spec()->mutable_tables() = tables;
  }
  state.StoreAllocation(std::move(record));
  return true;
}

bool StartShrinkToBlocks(LedgerState& state, const Record& record,
                         std::span<const uint32_t> block_counts) {
  const auto fits = [&](uint64_t word_count) {
    const Tables tables =
        TakeSmallerRowCounts(MakeElasticTables(record.spec(), word_count), record.spec().tables());
    return std::ranges::equal(CountArrayBlocks(tables), block_counts, std::less_equal());
  };
  const auto word_counts = std::views::iota(uint64_t{1}, CountWords(record.spec().tables()) + 1);
  return StartElasticShrink(state, record,
                            std::ranges::partition_point(word_counts, fits) - word_counts.begin());
}

}  // namespace capsule::allocator
