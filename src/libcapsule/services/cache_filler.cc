#include "services/cache_filler.h"

namespace capsule::services {
namespace {

// Lower tags are those of the invalidations that evict digests.
constexpr uint64_t kFillTag = CacheOrigin::kTagMask;
static_assert(CacheFiller::kFirstTag > CacheOwnership::kLastTag);
// A bucket can get about 131,000 seeds in one epoch.
constexpr Word kMaxSeedStep = Word{1} << 48;

Word ComputeStateLimit(const CacheMiss& miss) {
  return miss.key.tag + miss.words[kMissGeneration] + miss.words[kMissTime];
}

}  // namespace

bool CacheFiller::HoldsValidRow(const CacheMiss& miss) const {
  return miss.words[kMissState] - ComputeStateLimit(miss) <= miss.words[kMissTime];
}

Word CacheFiller::FindLease(const CacheMiss& miss) const {
  if (miss.words[kMissGeneration] != ownership_.generation()) return 0;
  const bool is_replaced =
      IsLease(miss.words[kMissNewLease]) && miss.words[kMissState] < ComputeStateLimit(miss);
  const Word state = miss.words[is_replaced ? kMissNewLease : kMissState];
  return IsLease(state) ? state : 0;
}

ReadCounter CacheFiller::RecordMiss(const CacheMiss& miss, std::optional<std::string_view> value) {
  RecordValueSize(miss.key.hash, value.value_or("").size());
  if (miss.source == CacheMiss::Source::kBypass) return &CacheOriginCounters::direct_reads;
  if (miss.words[kMissGeneration] != ownership_.generation()) {
    return &CacheOriginCounters::takeover_reads;
  }
  if (!FitsShape(value)) return &CacheOriginCounters::oversized_reads;
  if (HoldsValidRow(miss)) return &CacheOriginCounters::single_capsule_reads;
  if (miss.HasWord(kMissNewLease) && !IsLease(miss.words[kMissNewLease])) {
    PlanAdmission(miss, value.value_or("").size());
  }
  return FindLease(miss) == 0 ? &CacheOriginCounters::unadmitted_reads : nullptr;
}

std::optional<size_t> CacheFiller::EstimateValueSize(Word key_hash) const {
  if (const std::optional<size_t> size = miss_sizes_->FindSize(key_hash)) return size;
  const uint32_t row_count = planned_revision_ ? row_planner_.CountPlacedRows(key_hash) : 0;
  if (row_count == 0) return std::nullopt;
  // The smallest value with that many rows.
  return row_count == 1 ? 0 : (row_count - 1) * programs_.GetShape().GetRowBytes() + 1;
}

// Two keys could be mistaken for each other only if both of their words differed by the difference
// of two seeds, so seeds are secret.
void CacheFiller::DrawSeedStep() {
  const Word counter = ++seed_step_count_;
  seed_step_ = ComputeDigest({reinterpret_cast<const char*>(&counter), sizeof(counter)},
                             ownership_.secret())[0] %
                   kMaxSeedStep +
               1;
}

// Filling needs a lease from before the store was read, so an admitted key is filled on its next
// miss.
[[gnu::noinline]] void CacheFiller::PlanAdmission(const CacheMiss& miss, size_t value_size) {
  const Allocation& allocation = ownership_.allocation();
  if (const uint64_t revision = allocation.GetRevision(); revision != planned_revision_) {
    planned_revision_ = revision;
    row_planner_.SetRowCount(allocation.GetInfo().spec.tables.back().row_count);
  }
  const bool has_lease = IsLease(miss.words[kMissState]);
  row_planner_.RaiseSeed(miss.key.hash, miss.words[kMissSeed]);
  row_planner_.RecordSample(miss.words[kMissNewLease]);
  row_planner_.RecordMiss(miss.key.hash, has_lease);
  if (has_lease) return;
  if (miss.HasWord(kMissSeed) && row_planner_.ImproveSeed(miss.key.hash, value_size, seed_step_)) {
    DrawSeedStep();
  }
  if (row_planner_.ShouldAdmit(miss.key.hash, value_size) &&
      programs_.SubmitAdmission(io_, miss.key, row_planner_.GetSeed(miss.key.hash),
                                tag_prefix_ | kFillTag)) {
    row_planner_.PlaceItem(miss.key.hash, value_size);
  }
}

// The switch's time is from before the store was read, so the row expires no later than the
// store's item, however long the fill takes.
[[gnu::noinline]] ReadCounter CacheFiller::Fill(const CacheMiss& miss, const StoreResult& result) {
  const CacheKey& key = miss.key;
  const std::chrono::microseconds lifetime = GetLifetime(result);
  if (lifetime.count() <= int64_t{kStateCodeMask}) return &CacheOriginCounters::expiring_reads;
  if (ownership_.NeedsValueDigest(key.hash)) {
    const uint32_t epoch = std::max(ownership_.allocation().GetEpoch(), miss.target.epoch);
    if (epoch > digest_epoch_) {
      value_digests_.Clear();
      digest_epoch_ = epoch;
    }
    value_digests_.StartEviction([&](const CacheKey& evicted_key, size_t index) {
      return programs_.MakeInvalidation(evicted_key).Submit(io_, tag_prefix_ | (kFirstTag + index));
    });
    if (!value_digests_.Insert(key, result.value, io_.GetTime(), lifetime)) {
      return &CacheOriginCounters::takeover_reads;
    }
  }
  const Word deadline = ownership_.generation() + miss.words[kMissTime] + lifetime.count();
  const uint32_t placement =
      planned_revision_ ? row_planner_.PlaceItem(key.hash, result.value.value_or("").size()) : 0;
  return programs_.SubmitFill(io_, key, FindLease(miss), deadline, result.value, placement,
                              tag_prefix_ | kFillTag)
             ? &CacheOriginCounters::filled_reads
             : &CacheOriginCounters::failed_reads;
}

void CacheFiller::HandleCompletion(const Completion& completion) {
  const uint64_t tag = completion.tag & CacheOrigin::kTagMask;
  if (tag != kFillTag) value_digests_.FinishEviction(tag - kFirstTag, completion.IsOk());
}

}  // namespace capsule::services
