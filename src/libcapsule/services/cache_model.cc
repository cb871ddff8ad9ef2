#include "services/cache_model.h"

#include <utility>

#include "services/cache_chunks.h"

namespace capsule::services {

bool CacheModel::ReadKey(Word key_hash, std::optional<size_t> known_value_size,
                         Admission admission) {
  const size_t value_size = known_value_size.value_or(0);
  // A sample can precede the miss that tells its size.
  if (known_value_size) UpdateValueSize(key_hash, value_size);
  const Word previous_key_hash = std::exchange(previous_key_hash_, key_hash);
  const Word seeded_hash = AddSeed(key_hash);
  const Row& head = GetRow(seeded_hash);
  const RowState state = head.key_hash == seeded_hash ? head.state : RowState::kEmpty;
  if (state == RowState::kHead && HasChunks(key_hash, head)) return true;
  const bool has_lease = state == RowState::kLeased || admission == Admission::kImmediate;
  if (has_lease) FillRows(key_hash, value_size);
  if (admission == Admission::kByOrigin) {
    PlanAdmission(key_hash, value_size, has_lease, previous_key_hash);
  }
  return false;
}

void CacheModel::UpdateValueSize(Word key_hash, size_t value_size) {
  const Word seeded_hash = AddSeed(key_hash);
  const Row& head = GetRow(seeded_hash);
  if (head.key_hash == seeded_hash && head.state == RowState::kHead &&
      head.chunk_count != CountChunks(value_size)) {
    FillRows(key_hash, value_size);
  }
}

uint8_t CacheModel::CountChunks(size_t value_size) const {
  return CountItemRows(value_size, layout_.GetRowBytes()) - 1;
}

bool CacheModel::HasChunks(Word key_hash, const Row& head) {
  for (uint32_t index = 0; index < head.chunk_count; ++index) {
    const Row& chunk = GetRow(MakeChunkKey(key_hash, head.placement, index).hash);
    if (chunk.key_hash != key_hash || chunk.state != RowState::kChunk) return false;
  }
  return true;
}

void CacheModel::FillRows(Word key_hash, size_t value_size) {
  const uint8_t placement = planner_ ? planner_->PlaceItem(key_hash, value_size) : 0;
  const uint8_t chunk_count = CountChunks(value_size);
  const Word seeded_hash = AddSeed(key_hash);
  GetRow(seeded_hash) = {seeded_hash, RowState::kHead, chunk_count, placement};
  for (uint32_t index = 0; index < chunk_count; ++index) {
    GetRow(MakeChunkKey(key_hash, placement, index).hash) = {key_hash, RowState::kChunk};
  }
}

void CacheModel::PlanAdmission(Word key_hash, size_t value_size, bool has_lease,
                               Word previous_key_hash) {
  if (!planner_) planner_.emplace(layout_.GetRowBytes()).SetRowCount(rows_.size());
  planner_->RecordSample(previous_key_hash);
  planner_->RecordMiss(key_hash, has_lease);
  if (has_lease) return;
  if (layout_.has_seeds) {
    planner_->ImproveSeed(key_hash, value_size, (MixWord(++seed_step_count_) >> 40) + 1);
  }
  if (!planner_->ShouldAdmit(key_hash, value_size)) return;
  planner_->PlaceItem(key_hash, value_size);
  const Word seeded_hash = AddSeed(key_hash);
  GetRow(seeded_hash) = {seeded_hash, RowState::kLeased};
}

}  // namespace capsule::services
