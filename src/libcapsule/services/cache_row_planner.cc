#include "services/cache_row_planner.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "services/cache_chunks.h"

namespace capsule::services {
namespace {

// Every count halves once in this many misses for each row, so that keys which were hot make room.
constexpr uint64_t kMissesPerHalving = 16;
// Bounds the time for which a key that was hot keeps its rows.
constexpr uint32_t kMaxReadCount = 1023;
constexpr float kMinMissRatio = 1.0F / 64;
constexpr float kSampleWeight = 1.0F / 1024;
// They are consecutive, so their rows are adjacent in memory.
constexpr uint32_t kCandidateSeedCount = 16;
// The misses of a key that loses its row to a new seed, until it has another.
constexpr float kRefillWeight = 2;

uint16_t MakeFingerprint(Word key_hash) { return key_hash >> 47; }

}  // namespace

void RowPlanner::SetRowCount(uint32_t row_count) {
  if (row_count == rows_.size()) return;
  const std::vector<Row> old_rows = std::exchange(rows_, std::vector<Row>(row_count));
  if (old_rows.empty()) return;
  const uint32_t common_count = std::min<size_t>(row_count, old_rows.size());
  for (uint32_t index = 0; index < common_count; ++index) {
    rows_[index].bucket = {old_rows[index].bucket.counters, old_rows[index].bucket.seed};
  }
  // As the switch splits and merges seeds. A counter does not tell which half of a split it is in.
  for (uint32_t index = common_count; index < row_count; ++index) {
    Bucket& parent = rows_[GetLinearHashRow(index, common_count)].bucket;
    parent.counters = {};
    rows_[index].bucket.seed = parent.seed;
  }
  for (uint32_t index = common_count; index < old_rows.size(); ++index) {
    Word& seed = rows_[GetLinearHashRow(index, common_count)].bucket.seed;
    seed = std::max(seed, old_rows[index].bucket.seed);
  }
  for (uint32_t index = 0; index < old_rows.size(); ++index) {
    const Item& item = old_rows[index].item;
    if (item.row_count == 0 ||
        GetLinearHashRow(item.key_hash + item.seed, old_rows.size()) != index)
      continue;
    if (GetReadCount(item.key_hash) == 0) {
      AddReads(item.key_hash, std::lround(item.weight * static_cast<float>(item.row_count)));
    }
    // Under another seed no read finds the item, so its rows are free.
    if (item.seed != static_cast<uint32_t>(GetSeed(item.key_hash))) continue;
    InsertItem(item);
    AddMember(item.key_hash);
  }
}

uint32_t RowPlanner::GetRowIndex(const Item& item, uint32_t position) const {
  const Word hash = position == 0 ? item.key_hash + item.seed
                                  : MakeChunkKey(item.key_hash, item.placement, position - 1).hash;
  return GetLinearHashRow(hash, rows_.size());
}

uint32_t RowPlanner::GetBucketIndex(Word key_hash) const {
  return GetLinearHashRow(key_hash >> kBucketShift, rows_.size());
}

uint32_t RowPlanner::GetHeadIndex(Word key_hash) const {
  return GetLinearHashRow(key_hash + GetSeed(key_hash), rows_.size());
}

const RowPlanner::Item* RowPlanner::FindMember(const Bucket& bucket, uint32_t member) const {
  const Item& item = rows_[GetLinearHashRow(member + bucket.seed, rows_.size())].item;
  return item.row_count > 0 && static_cast<uint32_t>(item.key_hash) == member ? &item : nullptr;
}

void RowPlanner::RaiseSeed(Word key_hash, Word seed) {
  Bucket& bucket = GetBucket(key_hash);
  if (seed <= bucket.seed) return;
  for (const uint32_t member : bucket.members) {
    if (const Item* const item = FindMember(bucket, member)) EvictItem(GetRowIndex(*item, 0));
  }
  bucket.seed = seed;
}

bool RowPlanner::ImproveSeed(Word key_hash, size_t value_size, Word step) {
  const Bucket& bucket = GetBucket(key_hash);
  const Word first_seed = bucket.seed + step;
  const auto read_count = static_cast<float>(GetReadCount(key_hash));
  const float head_weight = rows_[GetHeadIndex(key_hash)].item.weight;
  if (head_weight == 0 || read_count <= 1 || first_seed + kCandidateSeedCount < bucket.seed) {
    return false;
  }
  // What the seeds cost in the first rows of the bucket's keys.
  std::array<float, kCandidateSeedCount> weights{};
  const auto add_weights = [&](Word hash, float refill_weight) {
    for (uint32_t index = 0; index < kCandidateSeedCount; ++index) {
      weights[index] +=
          refill_weight +
          rows_[GetLinearHashRow(hash + first_seed + index, rows_.size())].item.weight;
    }
  };
  add_weights(key_hash, 0);
  for (const uint32_t member : bucket.members) {
    if (const Item* const item = FindMember(bucket, member)) {
      add_weights(member, kRefillWeight * static_cast<float>(item->row_count));
    }
  }
  const auto* const best = std::ranges::min_element(weights);
  const Word seed = first_seed + (best - weights.begin());
  if (*best >= std::min(head_weight, read_count)) return false;
  const float members_weight =
      *best - rows_[GetLinearHashRow(key_hash + seed, rows_.size())].item.weight;
  if (members_weight + FindPlacement(key_hash, value_size, seed).weight >= read_count) return false;
  RaiseSeed(key_hash, seed);
  return true;
}

void RowPlanner::RecordMiss(Word key_hash, bool has_lease) {
  const uint32_t row_index = GetHeadIndex(key_hash);
  if (rows_[row_index].item.key_hash == key_hash && !has_lease) EvictItem(row_index);
  AddReads(key_hash, 1);
  if (++miss_count_ % kMissesPerHalving != 0) return;
  Row& aged_row = rows_[miss_count_ / kMissesPerHalving % rows_.size()];
  aged_row.item.weight /= 2;
  for (ReadCounter& aged_counter : aged_row.bucket.counters) aged_counter.count /= 2;
}

void RowPlanner::RecordSample(Word key_hash) {
  const bool is_hit = RecordHits(key_hash, std::lround(1 / std::max(miss_ratio_, kMinMissRatio)));
  miss_ratio_ = std::lerp(miss_ratio_, is_hit ? 0.0F : 1.0F, kSampleWeight);
}

bool RowPlanner::RecordHits(Word key_hash, uint32_t hit_count) {
  const Item item = rows_[GetHeadIndex(key_hash)].item;
  if (item.row_count == 0 || (item.key_hash ^ key_hash) << 1 != 0) return false;
  AddReads(key_hash, hit_count);
  InsertItem(item);
  return true;
}

void RowPlanner::AddReads(Word key_hash, uint32_t read_count) {
  auto& counters = GetBucket(key_hash).counters;
  auto* counter = std::ranges::find(counters, MakeFingerprint(key_hash), &ReadCounter::fingerprint);
  if (counter == counters.end()) {
    counter = std::ranges::min_element(counters, {}, &ReadCounter::count);
    *counter = {MakeFingerprint(key_hash)};
  }
  counter->count = std::min<uint32_t>(counter->count + read_count, kMaxReadCount);
}

uint32_t RowPlanner::GetReadCount(Word key_hash) const {
  for (const ReadCounter& counter : GetBucket(key_hash).counters) {
    if (counter.fingerprint == MakeFingerprint(key_hash)) return counter.count;
  }
  return 0;
}

uint32_t RowPlanner::CountPlacedRows(Word key_hash) const {
  const Item& item = rows_[GetHeadIndex(key_hash)].item;
  return item.key_hash == key_hash ? item.row_count : 0;
}

RowPlanner::Item RowPlanner::FindPlacement(Word key_hash, size_t value_size, Word seed) const {
  Item best = {key_hash, static_cast<uint32_t>(seed), CountItemRows(value_size, row_bytes_), 0,
               std::numeric_limits<float>::infinity()};
  const uint32_t head_index = GetRowIndex(best, 0);
  const float head_weight = rows_[head_index].item.weight;
  for (Item item = best; item.placement < kPlacementCount && best.weight > head_weight;
       ++item.placement) {
    item.weight = head_weight;
    for (uint32_t position = 1; position < item.row_count && item.weight < best.weight;
         ++position) {
      const uint32_t row_index = GetRowIndex(item, position);
      item.weight =
          row_index == head_index ? best.weight : item.weight + rows_[row_index].item.weight;
    }
    if (item.weight < best.weight) best = item;
  }
  return best;
}

bool RowPlanner::ShouldAdmit(Word key_hash, size_t value_size) const {
  const auto read_count = static_cast<float>(GetReadCount(key_hash));
  return read_count > rows_[GetHeadIndex(key_hash)].item.weight &&
         read_count > FindPlacement(key_hash, value_size, GetSeed(key_hash)).weight;
}

uint32_t RowPlanner::PlaceItem(Word key_hash, size_t value_size) {
  const uint32_t head_index = GetHeadIndex(key_hash);
  Item item = rows_[head_index].item;
  // Fills that share a lease must agree on their chunks.
  if (item.key_hash != key_hash || item.row_count != CountItemRows(value_size, row_bytes_)) {
    EvictItem(head_index);
    item = FindPlacement(key_hash, value_size, GetSeed(key_hash));
  }
  InsertItem(item);
  AddMember(key_hash);
  return item.placement;
}

void RowPlanner::AddMember(Word key_hash) {
  Bucket& bucket = GetBucket(key_hash);
  auto& members = bucket.members;
  auto* member = std::ranges::find(members, static_cast<uint32_t>(key_hash));
  if (member == members.end()) {
    member = std::ranges::find_if(
        members, [&](uint32_t other) { return FindMember(bucket, other) == nullptr; });
  }
  if (member != members.end()) *member = key_hash;
}

void RowPlanner::InsertItem(Item item) {
  if (item.row_count == 0) return;
  item.weight =
      static_cast<float>(GetReadCount(item.key_hash)) / static_cast<float>(item.row_count);
  for (uint32_t position = 0; position < item.row_count; ++position) {
    EvictItem(GetRowIndex(item, position));
  }
  for (uint32_t position = 0; position < item.row_count; ++position) {
    rows_[GetRowIndex(item, position)].item = item;
  }
}

void RowPlanner::EvictItem(uint32_t row_index) {
  const Item item = rows_[row_index].item;
  for (uint32_t position = 0; position < item.row_count; ++position) {
    rows_[GetRowIndex(item, position)].item = {};
  }
}

}  // namespace capsule::services
