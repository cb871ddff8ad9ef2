#include "ledger/elastic_tables.h"

#include <algorithm>

#include "base/status.h"
#include "ledger/validation.h"

namespace capsule::allocator {
namespace {

// A shrink would drop the last rows of a direct table, which programs address by number.
bool IsScalable(const proto::Table& table) { return table.policy() != proto::RESIZE_POLICY_DIRECT; }

}  // namespace

absl::Status InitializeElasticSpec(proto::AllocationSpec& spec) {
  if (!spec.min_row_counts().empty() || spec.desired_word_count() != 0) {
    return MakeInvalidArgument("a new allocation has no min_row_counts or desired_word_count");
  }
  if (!IsElastic(spec)) return absl::OkStatus();
  constexpr uint64_t kSwitchWordCount = uint64_t{kStageCount} * kStageWords;
  const uint64_t min_word_count = CountWords(spec.tables());
  if (spec.max_word_count() < min_word_count || spec.max_word_count() > kSwitchWordCount) {
    return MakeInvalidArgument(
        "max_word_count is {}, but must be from {}, the size of the tables, to {}, that of a "
        "switch",
        spec.max_word_count(), min_word_count, kSwitchWordCount);
  }
  if (std::ranges::none_of(spec.tables(), IsScalable)) {
    return MakeInvalidArgument("max_word_count needs a table whose policy is not direct");
  }
  for (const proto::Table& table : spec.tables()) spec.add_min_row_counts(table.row_count());
  const absl::Status status = ValidateTables(MakeLargestTables(spec));
  if (status.ok()) return absl::OkStatus();
  return MakeInvalidArgument("at max_word_count {}, {}", spec.max_word_count(), GetMessage(status));
}

absl::Status ApplyElasticUpdate(const proto::UpdateAllocationRequest& update,
                                proto::AllocationSpec& spec) {
  if (!update.has_desired_word_count()) return absl::OkStatus();
  if (!IsElastic(spec)) {
    return MakeInvalidArgument("desired_word_count needs an allocation with a max_word_count");
  }
  if (update.desired_word_count() > spec.max_word_count()) {
    return MakeInvalidArgument("desired_word_count is {}, but max_word_count is {}",
                               update.desired_word_count(), spec.max_word_count());
  }
  spec.set_desired_word_count(update.desired_word_count());
  return absl::OkStatus();
}

Tables MakeElasticTables(const proto::AllocationSpec& spec, uint64_t word_count) {
  Tables tables = ReplaceRowCounts(spec.tables(), spec.min_row_counts());
  const uint64_t min_word_count = CountWords(tables);
  const uint64_t surplus_count =
      std::clamp(word_count, min_word_count, spec.max_word_count()) - min_word_count;
  uint64_t scalable_count = 0;
  for (const proto::Table& table : tables) {
    if (IsScalable(table)) scalable_count += uint64_t{table.row_count()} * table.array_count();
  }
  for (proto::Table& table : tables) {
    if (!IsScalable(table)) continue;
    table.set_row_count(table.row_count() + table.row_count() * surplus_count / scalable_count);
  }
  return tables;
}

uint64_t CountSurplusWords(const proto::AllocationSpec& spec) {
  if (!IsElastic(spec)) return 0;
  uint64_t word_count = 0;
  for (int index = 0; index < spec.tables_size(); ++index) {
    const proto::Table& table = spec.tables(index);
    word_count += uint64_t{table.row_count() - spec.min_row_counts(index)} * table.array_count();
  }
  return word_count;
}

}  // namespace capsule::allocator
