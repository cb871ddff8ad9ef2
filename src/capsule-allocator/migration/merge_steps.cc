#include "migration/merge_steps.h"

#include <optional>

#include "capsule/store.pb.h"
#include "ledger/ledger_format.h"
#include "migration/store_format.h"

namespace capsule::migration {
namespace {

using Format = proto::StoreFormat;

// Holds the records of cell 0 while the merged ledger replaces them.
constexpr char kSavedCellPrefix[] = "capsule/saved-cell/";
// Within the default limits of an external etcd.
constexpr size_t kMaxBatchWriteCount = 120;
constexpr size_t kMaxBatchByteCount = size_t{512} << 10;

struct Write {
  std::string key;
  // Absent: delete the key.
  std::optional<std::string> value;
  // Absent: any value.
  std::optional<std::string> expected_value{};
};

std::string GetCellHeadKey(uint32_t cell) { return GetCellPrefix(cell) + "head"; }

// The entries below `prefix`, with that replaced by `new_prefix`.
StoreContents CopyRange(const StoreContents& contents, const std::string& prefix,
                        const std::string& new_prefix) {
  StoreContents copy;
  for (auto entry = contents.lower_bound(prefix);
       entry != contents.end() && entry->first.starts_with(prefix); ++entry) {
    copy.emplace_hint(copy.end(), new_prefix + entry->first.substr(prefix.size()), entry->second);
  }
  return copy;
}

// Adds the writes that make the range of `prefix` equal to `target`.
void ReplaceRange(const StoreContents& contents, const std::string& prefix,
                  const StoreContents& target, std::vector<Write>& writes) {
  for (const auto& [key, value] : CopyRange(contents, prefix, prefix)) {
    if (!target.contains(key)) writes.push_back({key, std::nullopt});
  }
  for (const auto& [key, value] : target) {
    const auto current = contents.find(key);
    if (current == contents.end() || current->second != value) writes.push_back({key, value});
  }
}

// A leader of an earlier release that was only paused then fails its next write, and no allocator
// of that release campaigns for such a head.
absl::StatusOr<std::vector<Write>> FenceHeads(const StoreContents& contents, uint32_t cell_count) {
  // While the operator can still return to that release.
  CAPSULE_RETURN_IF_ERROR(MergeCells(contents, cell_count).status());
  std::vector<Write> writes;
  for (uint32_t cell = 0; cell < cell_count; ++cell) {
    const auto entry = contents.find(GetCellHeadKey(cell));
    if (entry == contents.end()) continue;
    CAPSULE_ASSIGN_OR_RETURN(proto::LedgerHead head, allocator::ParseHead(entry->second));
    head.set_format_version(allocator::kLedgerFormatVersion);
    writes.push_back({entry->first, head.SerializeAsString(), entry->second});
  }
  return writes;
}

absl::StatusOr<std::vector<Write>> ListWrites(const StoreContents& contents, const Format& format) {
  const std::string ledger_prefix = GetCellPrefix(0);
  std::vector<Write> writes;
  switch (format.merge_step()) {
    case Format::MERGE_STEP_FENCE:
      return FenceHeads(contents, format.cell_count());
    case Format::MERGE_STEP_SAVE:
      ReplaceRange(contents, kSavedCellPrefix, CopyRange(contents, ledger_prefix, kSavedCellPrefix),
                   writes);
      return writes;
    case Format::MERGE_STEP_WRITE: {
      StoreContents cells = CopyRange(contents, kSavedCellPrefix, ledger_prefix);
      for (uint32_t cell = 1; cell < format.cell_count(); ++cell) {
        cells.merge(CopyRange(contents, GetCellPrefix(cell), GetCellPrefix(cell)));
      }
      CAPSULE_ASSIGN_OR_RETURN(const StoreContents merged, MergeCells(cells, format.cell_count()));
      ReplaceRange(contents, ledger_prefix, merged, writes);
      return writes;
    }
    case Format::MERGE_STEP_DELETE:
      ReplaceRange(contents, kSavedCellPrefix, {}, writes);
      for (uint32_t cell = 1; cell < format.cell_count(); ++cell) {
        // Without the head, an allocator of an earlier release would create the cell again.
        const std::string head_key = GetCellHeadKey(cell);
        ReplaceRange(contents, GetCellPrefix(cell), CopyRange(contents, head_key, head_key),
                     writes);
      }
      return writes;
    default:
      return MakeError(absl::StatusCode::kDataLoss, "the store has the unknown merge_step {}",
                       static_cast<int>(format.merge_step()));
  }
}

void FinishStep(Format& format) {
  if (format.merge_step() != Format::MERGE_STEP_DELETE) {
    return format.set_merge_step(static_cast<Format::MergeStep>(format.merge_step() + 1));
  }
  format.clear_merge_step();
  format.set_cell_count(1);
}

}  // namespace

absl::StatusOr<std::vector<store::Transaction>> PlanMergeStep(const StoreContents& contents) {
  std::string format_value = contents.at(kFormatKey);
  Format format;
  if (!format.ParseFromString(format_value)) {
    return absl::DataLossError("the format record is damaged; restore the store from a backup");
  }
  CAPSULE_ASSIGN_OR_RETURN(std::vector<Write> writes, ListWrites(contents, format));
  format.set_version(kFormatVersion);

  std::vector<store::Transaction> transactions;
  for (auto write = writes.begin(); transactions.empty() || write != writes.end();) {
    store::Transaction& transaction = transactions.emplace_back();
    for (size_t write_count = 0, byte_count = 0;
         write != writes.end() && write_count < kMaxBatchWriteCount &&
         byte_count < kMaxBatchByteCount;
         ++write, ++write_count) {
      if (write->expected_value) {
        transaction.preconditions.push_back({write->key, *std::move(write->expected_value)});
      }
      if (write->value) {
        byte_count += write->value->size();
        transaction.puts.push_back({std::move(write->key), *std::move(write->value)});
      } else {
        transaction.deletes.push_back(std::move(write->key));
      }
    }
    format.set_merge_transaction_count(format.merge_transaction_count() + 1);
    if (write == writes.end()) FinishStep(format);
    transaction.guard_key = kFormatKey;
    transaction.expected_value = std::exchange(format_value, format.SerializeAsString());
    transaction.puts.push_back({kFormatKey, format_value});
  }
  return transactions;
}

}  // namespace capsule::migration
