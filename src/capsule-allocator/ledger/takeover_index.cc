#include "ledger/takeover_index.h"

namespace capsule::allocator {
namespace {

void UpdateResidencyCount(TakeoverIndex::ResidencyCounts& counts, const proto::Residency& residency,
                          bool is_added) {
  const auto entry =
      counts.try_emplace({residency.host().switch_id(), residency.generation()}).first;
  entry->second += is_added ? 1 : -1;
  if (entry->second == 0) counts.erase(entry);
}

}  // namespace

void TakeoverIndex::Replace(const Record* previous, const Record* record) {
  if (previous == nullptr && record == nullptr) return;
  if (previous != nullptr) Update(*previous, false);
  if (record != nullptr) Update(*record, true);
  const AllocationId id = (record != nullptr ? record : previous)->id();
  const bool is_busy = record != nullptr && IsBusy(*record);
  UpdateSet(ids_, id, record != nullptr);
  UpdateSet(busy_ids_, id, is_busy);
  UpdateSet(lost_ids_, id, record != nullptr && !is_busy && !record->has_primary());
}

std::vector<AllocationId> TakeoverIndex::ListIncompleteShardIds() const {
  std::vector<AllocationId> ids;
  for (const auto& [set_id, shard_count] : incomplete_shard_counts_) {
    for (uint32_t index = 0; index < shard_count; ++index) ids.push_back(set_id + index);
  }
  return ids;
}

void TakeoverIndex::Update(const Record& record, bool is_added) {
  const auto [policy, is_new] =
      policies_.try_emplace({record.tenant().id(), record.tenant_revision()});
  if (is_new) policy->second.tenant = record.tenant();
  policy->second.record_count += is_added ? 1 : -1;
  if (policy->second.record_count == 0) policies_.erase(policy);
  const auto words = billed_word_counts_.try_emplace(record.tenant().id()).first;
  words->second += is_added ? CountBilledWords(record) : -CountBilledWords(record);
  if (words->second == 0) billed_word_counts_.erase(words);
  if (record.has_primary()) UpdateResidencyCount(primary_counts_, record.primary(), is_added);
  if (!IsBusy(record)) {
    for (const proto::Residency& residency : record.revoked()) {
      UpdateResidencyCount(revoked_counts_, residency, is_added);
    }
  }
  if (record.spec().shard_count() != 0) UpdateShardSet(record, is_added);
}

void TakeoverIndex::UpdateShardSet(const Record& record, bool is_added) {
  const AllocationId set_id = GetShardSetId(record);
  ShardSet& set = shard_sets_[set_id];
  set.record_count += is_added ? 1 : -1;
  if (IsVisible(record)) set.visible_count += is_added ? 1 : -1;
  if (set.record_count > 0 && set.visible_count < record.spec().shard_count()) {
    incomplete_shard_counts_[set_id] = record.spec().shard_count();
  } else {
    incomplete_shard_counts_.erase(set_id);
  }
  if (set.record_count == 0) shard_sets_.erase(set_id);
}

}  // namespace capsule::allocator
