// Decides which values an origin sends to the switch, and sends them.
#pragma once

#include "services/cache_miss.h"
#include "services/cache_miss_sizes.h"
#include "services/cache_origin_io.h"
#include "services/cache_ownership.h"
#include "services/cache_row_planner.h"
#include "services/cache_value_digests.h"

namespace capsule::services {

// Not thread-safe. Its arguments must outlive it.
class CacheFiller {
 public:
  // The low bits of the tags of its capsules are from kFirstTag to CacheOrigin::kTagMask.
  static constexpr uint64_t kFirstTag = CacheOrigin::kTagMask - ValueDigests::kMaxEvictionCount;

  CacheFiller(OriginIo& io, const CachePrograms& programs, const CacheOwnership& ownership,
              uint64_t tag_prefix, std::chrono::milliseconds max_age)
      : io_(io),
        programs_(programs),
        ownership_(ownership),
        tag_prefix_(tag_prefix),
        max_age_(max_age),
        row_planner_(programs.GetShape().GetRowBytes()) {
    DrawSeedStep();
  }

  // The lease under which `miss` may fill its row, or 0.
  Word FindLease(const CacheMiss& miss) const;
  // Admits the key of `miss` if it deserves a row. Returns null if only a fill can tell its class.
  ReadCounter RecordMiss(const CacheMiss& miss, std::optional<std::string_view> value);
  // `miss` has a lease from before the store was read, with no write of its key since.
  ReadCounter Fill(const CacheMiss& miss, const StoreResult& result);
  // How long after the start of its read the switch may return `result`.
  std::chrono::microseconds GetLifetime(const StoreResult& result) const {
    return std::clamp(result.ttl, {}, max_age_);
  }
  bool FitsShape(std::optional<std::string_view> value) const {
    return !value || value->size() <= programs_.GetShape().value_bytes;
  }

  // Whether a write of an earlier origin has replaced the value that the switch may hold.
  bool MayHoldOtherValue(const CacheKey& key, std::optional<std::string_view> value,
                         TimePoint now) const {
    return ownership_.NeedsValueDigest(key.hash) && value_digests_.MayDiffer(key, value, now) &&
           !AreDigestedFillsLost();
  }
  // The key has not been filled since an acknowledged invalidation was sent.
  void RecordInvalidation(const CacheKey& key) {
    if (ownership_.has_earlier_writes()) value_digests_.Erase(key);
  }
  void HandleCompletion(const Completion& completion);

  void StartRecordingSizes() { miss_sizes_ = std::make_unique<MissSizes>(); }
  void RecordValueSize(Word key_hash, size_t value_size) {
    if (miss_sizes_ != nullptr) [[unlikely]] {
      miss_sizes_->RecordSize(key_hash, value_size);
    }
  }
  // From a recent miss or write of the key, or from its rows. Requires StartRecordingSizes.
  std::optional<size_t> EstimateValueSize(Word key_hash) const;

  const void* GetLastHotField() const { return &planned_revision_; }

 private:
  // Whether the epoch of every fill with a digest is lost, so that no switch serves those values.
  bool AreDigestedFillsLost() const {
    const Allocation& allocation = ownership_.allocation();
    const uint32_t epoch = allocation.GetEpoch();
    return epoch > digest_epoch_ || (epoch == digest_epoch_ && allocation.IsLost());
  }
  bool HoldsValidRow(const CacheMiss& miss) const;
  void DrawSeedStep();
  void PlanAdmission(const CacheMiss& miss, size_t value_size);

  OriginIo& io_;
  const CachePrograms& programs_;
  const CacheOwnership& ownership_;
  const uint64_t tag_prefix_;
  const std::chrono::milliseconds max_age_;
  // Null unless a client samples its reads.
  std::unique_ptr<MissSizes> miss_sizes_;
  // Of the allocation, when row_planner_ got its row count. Absent while no client has used it.
  std::optional<uint64_t> planned_revision_;
  RowPlanner row_planner_;
  // For the next seed.
  Word seed_step_ = 0;
  uint64_t seed_step_count_ = 0;
  ValueDigests value_digests_;
  // No fill with a digest has a lease of a later epoch.
  uint32_t digest_epoch_ = 0;
};

}  // namespace capsule::services
