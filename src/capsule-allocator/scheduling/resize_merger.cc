#include "scheduling/resize_merger.h"

#include <algorithm>

namespace capsule::allocator {

size_t ResizeMerger::FindLastMergeTarget(std::span<PendingChange* const> changes,
                                         const Tables& tables) const {
  // For each table, over the changes before `index`.
  std::vector<uint32_t> min_row_counts(tables.size(), UINT32_MAX);
  size_t target_index = 0;
  for (size_t index = 0; index < changes.size() && handler_.CanResizeInPlace(*changes[index]);
       ++index) {
    const RowCounts& row_counts = changes[index]->request.resize().row_counts();
    bool covers_earlier_changes = true;
    for (int table = 0; table < tables.size(); ++table) {
      // Each shrink of a keyed table reports its own evictions.
      const bool reports_evictions = tables[table].policy() == proto::RESIZE_POLICY_KEYED;
      covers_earlier_changes &= min_row_counts[table] >= tables[table].row_count() ||
                                (!reports_evictions && min_row_counts[table] >= row_counts[table]);
      min_row_counts[table] = std::min(min_row_counts[table], row_counts[table]);
    }
    if (covers_earlier_changes) target_index = index;
  }
  return target_index;
}

size_t ResizeMerger::MergeResizes(std::span<PendingChange* const> changes) {
  if (changes.size() < 2) return 0;
  const RecordPointer record = state_.allocations().Find(changes.front()->identity.allocation_id);
  if (!record) return 0;
  const Tables& tables = record->spec().tables();
  const size_t target_index = FindLastMergeTarget(changes, tables);
  for (size_t index = 0; index < target_index; ++index) {
    proto::LedgerResponse response = DescribeResult({}, *record);
    response.mutable_change()->set_moved_neighbor_count(changes[index]->moved_neighbor_count);
    proto::Allocation& allocation = *response.mutable_change()->mutable_allocation();
    *allocation.mutable_spec()->mutable_tables() =
        ReplaceRowCounts(tables, changes[index]->request.resize().row_counts());
    allocation.set_version(record->last_version() + index + 1);
    allocation.set_revision(record->revision() + index + 1);
    results_[record->id()].emplace_back(changes[index]->identity.key, std::move(response));
  }
  changes[target_index]->merged_resize_count = target_index;
  return target_index;
}

void ResizeMerger::FinishMergedResizes(AllocationId id) {
  auto node = results_.extract(id);
  if (!node) return;
  const RecordPointer record = state_.allocations().Find(id);
  size_t remaining_count = node.mapped().size();
  for (auto& [key, response] : node.mapped()) {
    proto::Allocation& allocation = *response.mutable_change()->mutable_allocation();
    if (record && record->epoch() > allocation.epoch()) {
      proto::Allocation lost = DescribeAllocation(*record);
      *lost.mutable_spec() = allocation.spec();
      // It keeps the version of `record`, which a read may have shown at a lower revision.
      lost.set_revision(record->revision() - remaining_count--);
      allocation = std::move(lost);
    }
    Mutation mutation;
    requests_.Finish(key, std::move(response), mutation);
    ledger_.Append(std::move(mutation));
  }
}

}  // namespace capsule::allocator
