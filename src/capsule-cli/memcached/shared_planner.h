// The RowPlanner of a front end's workers.
#pragma once

#include <mutex>
#include <optional>

#include "services/cache_row_planner.h"

namespace capsule::memcached {

// Thread-safe. A worker that finds another one using the planner skips its turn instead of waiting.
class SharedPlanner {
 public:
  void SetRowCount(uint32_t row_count) {
    const std::scoped_lock lock(mutex_);
    planner_.SetRowCount(row_count);
  }

  void RecordHits(Word key_hash, uint32_t hit_count) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (lock) planner_.RecordHits(key_hash, hit_count);
  }

  // Returns whether the key has been read before, and a small item of it would be admitted.
  bool RecordMiss(Word key_hash) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return false;
    planner_.RecordMiss(key_hash, /*has_lease=*/false);
    return planner_.GetReadCount(key_hash) > 1 && planner_.ShouldAdmit(key_hash, 0);
  }

  // Returns the item's placement if it is admitted.
  std::optional<uint32_t> AdmitItem(Word key_hash, size_t value_size) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || !planner_.ShouldAdmit(key_hash, value_size)) return std::nullopt;
    return planner_.PlaceItem(key_hash, value_size);
  }

 private:
  std::mutex mutex_;
  services::RowPlanner planner_;
};

}  // namespace capsule::memcached
