// Decides whether a mirror has every change of the ledger, and when it must list the allocations.
// This file does no I/O.
//
// A batch continues the feed only if it starts in the same term, exactly where the last one ended.
// After any other batch the mirror is incomplete until its digest equals that of a batch, or a list
// that started later has been applied.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "base/timing.h"
#include "capsule/ledger.pb.h"

namespace capsule::replica {

// A mirror that has missed no batch lists again once its digest has differed for this long.
inline constexpr Duration kMaxMirrorMismatchTime = std::chrono::seconds(2);

class ChangeFeed {
 public:
  // The allocations of `batch` have been applied, and the mirror now has `mirror_digest`.
  void HandleBatch(TimePoint now, const proto::EncodedChangeBatch& batch, uint64_t mirror_digest) {
    if (position_ != Position(batch.term(), batch.base_sequence(), batch.base_offset())) {
      is_complete_ = false;
      has_gap_since_list_start_ = true;
    }
    position_ = {batch.term(), batch.sequence(), batch.offset()};
    if (!batch.has_digest()) return;
    if (batch.digest() == mirror_digest) {
      is_complete_ = true;
      mismatch_time_.reset();
    } else if (!mismatch_time_) {
      mismatch_time_ = now;
    }
  }

  // A list can be ahead of the batches, so a complete mirror may differ from them for a moment.
  bool NeedsList(TimePoint now) const {
    return !is_complete_ || (mismatch_time_ && now - *mismatch_time_ >= kMaxMirrorMismatchTime);
  }

  void StartList() { has_gap_since_list_start_ = false; }
  // Every page of that list has been applied.
  void FinishList() {
    if (!has_gap_since_list_start_) is_complete_ = true;
    mismatch_time_.reset();
  }

  // The mirror has every change up to this sequence. Absent while it is incomplete.
  std::optional<uint64_t> GetCompleteSequence() const {
    return is_complete_ ? std::optional(std::get<1>(position_)) : std::nullopt;
  }

 private:
  // The term, sequence and offset at the end of a batch.
  using Position = std::tuple<uint64_t, uint64_t, uint32_t>;

  Position position_;
  bool is_complete_ = false;
  bool has_gap_since_list_start_ = false;
  // Since when the digests have differed.
  std::optional<TimePoint> mismatch_time_;
};

}  // namespace capsule::replica
