// An origin's share of the control table (cache_control.h) after its takeover: it renews the lease,
// registers writes, restores the table in a new epoch, and hands over to a successor.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <vector>

#include "services/cache_control.h"
#include "services/cache_origin_io.h"
#include "services/cache_ownership_state.h"

namespace capsule::services {

absl::Status MakeReplacedError();

// Not thread-safe. No method blocks. `io` must outlive it.
class CacheOwnership {
 public:
  // The low bits of the tags of its capsules are in this range.
  static constexpr uint64_t kFirstTag = 0xff00;
  static constexpr uint64_t kLastTag = 0xff9f;

  CacheOwnership(OriginIo& io, Allocation allocation, Takeover takeover, uint64_t tag_prefix);

  const Allocation& allocation() const { return allocation_; }
  Word generation() const { return generation_; }
  Word secret() const { return takeover_.secret; }
  // Final.
  bool is_replaced() const { return state_.phase() == Phase::kReplaced; }
  bool HoldsLease(TimePoint now) const { return state_.HoldsLease(now); }

  // Records that a forward carried the generation `found` in `epoch`. Returns whether that makes it
  // this origin's: it is its own, or 0 in an epoch that began after the takeover.
  bool Observe(Word found, uint32_t epoch) {
    if (found != generation_) [[unlikely]] {
      return ObserveOtherGeneration(found, epoch);
    }
    return !is_replaced();
  }

  // Whether a write of an earlier origin, or a failed one, may still reach the store.
  bool has_earlier_writes() const { return has_earlier_writes_; }
  // Whether the key must not be filled yet, because such a write is registered for it.
  bool IsAwaitingEarlierWrite(Word key_hash) const;
  // Whether the key may be filled despite such a write, which ValueDigests must then detect.
  bool NeedsValueDigest(Word key_hash) const;
  // Ends the wait for registered writes kLeaseExpiryDelay after the first call. A killed origin
  // never clears its registrations.
  void ObserveSwitchTime(std::chrono::microseconds switch_time);
  // Whether the store may have changed outside the lease of the origin that wrote to it. Every
  // read then needs the lease, because a successor may have cached the earlier value.
  bool may_overlap_writes() const {
    return has_earlier_writes_ || has_late_write_ || store_write_count_ > 0;
  }
  // After a successful FinishSwap.
  void BeginStoreWrite() { ++store_write_count_; }
  // Releases the slot. A write is late if it may have reached the store after the lease had ended.
  void EndStoreWrite(uint32_t slot_index, bool is_late);
  // The key's row is invalid, and the store has returned an error for a write of it. Its slot
  // keeps the registration until the control table shows that writes are unregistered.
  void RecordFailedWrite(Word key_hash);
  // Call when the store has ruled out the writes of earlier origins. If `has_filled`, rows may
  // predate an unregistered write, so only the next origin can forget those.
  void ForgetEarlierWrites(bool has_filled);

  // Returns a slot for ProposeSwap. If there is none, one becomes free with a later completion, or
  // HandleCompletion returns the reason why it cannot. The last free slot is shared by all further
  // callers until they have released it.
  absl::StatusOr<std::optional<uint32_t>> AcquireSlot();
  // The swap that registers `fingerprint` in an acquired slot, or kWildcardFingerprint in the
  // shared one. 0 registers nothing.
  ControlSwap ProposeSwap(uint32_t slot_index, Word fingerprint, TimePoint now);
  // Returns whether the swap succeeded, which also renews the lease. Otherwise releases the slot.
  bool FinishSwap(uint32_t slot_index, Word found, uint32_t epoch);
  // The registration stays until the slot's next use or the next maintenance, which saves a capsule
  // for each write.
  void ReleaseSlot(uint32_t slot_index);
  // Whether the completion of a proposed swap is outstanding.
  bool HasPendingSwap() const {
    return free_slot_indexes_.size() + failed_slot_indexes_.size() < slots_.size();
  }

  TimePoint next_maintenance_time() const { return next_maintenance_time_; }
  void Maintain(TimePoint now);
  // An error means that no slot can be acquired now.
  absl::Status HandleCompletion(const Completion& completion);
  // Gives up the cache and the lease at once, and the registrations once no write is in the store.
  void Close();
  const void* GetLastHotField() const { return &next_maintenance_time_; }

 private:
  using Phase = OwnershipState::Phase;

  // How far the control table shows that a store write has failed.
  enum class FailureState : uint8_t {
    kNone,
    kUnwritten,
    kWritten,
    // A later check found this origin the owner, so every successor will see it.
    kPublished,
  };

  struct Slot {
    uint32_t index = 0;
    // Never a value that a successor wrote, so a swap succeeds only before the successor's.
    Word expected = 0;
    // Of the latest swap. The users of a shared slot all send the same one.
    Word proposed = 0;
    TimePoint proposal_time{};
    // After a failed swap. It becomes `expected` once a later check finds this origin the owner.
    std::optional<Word> found{};
    uint32_t user_count = 0;
    // A current user's swap has succeeded.
    bool is_confirmed = false;
  };

  bool ObserveOtherGeneration(Word found, uint32_t epoch);
  // Close for an origin that has found a successor. That waits for the lease, so the writes that
  // are in the store end first.
  void Resign();
  bool SubmitSwap(const ControlSwap& swap, uint64_t tag);
  // Does nothing while a check or a restoration is in progress.
  void StartOwnerCheck();
  absl::Status HandleEmptyTable(uint32_t epoch);
  absl::Status FinishOwnerCheck(Word owner, uint32_t epoch);
  void StartRestoration();
  void ContinueRestoration(Word found, uint32_t epoch);
  void SubmitRestoration();
  void ClearFreeSlots(TimePoint now);
  void PollInheritedSlots(TimePoint now);
  bool SubmitFailureMark(Word expected);
  void FinishFailureMark(Word found);
  bool HasUnpublishedFailure() const {
    return failure_state_ == FailureState::kUnwritten || failure_state_ == FailureState::kWritten;
  }
  void HandleResignationResult(bool is_repeat, Outcome outcome);
  // Resigns if the allocation's record names a successor. Otherwise renews the lease from it, if
  // the switch does not.
  void CheckRecord(TimePoint now);
  void RecordGenerationAfterRecovery();
  void UpdateHasEarlierWrites();

  // A read uses only these six.
  const Word generation_;
  OwnershipState state_;
  bool has_earlier_writes_ = false;
  bool has_late_write_ = false;
  uint32_t store_write_count_ = 0;
  TimePoint next_maintenance_time_;

  bool is_check_pending_ = false;
  // The pending check makes this origin the owner of an empty table.
  bool check_restores_ = false;
  bool must_resign_again_ = false;
  // Resign waits for store_write_count_ to reach 0.
  bool is_resigning_ = false;
  FailureState failure_state_ = FailureState::kNone;
  Word slot_sequence_;
  std::vector<Slot> slots_;
  // A stack, so that few slots are in use.
  std::vector<uint8_t> free_slot_indexes_;
  std::optional<uint8_t> shared_slot_index_;
  OriginIo& io_;
  const Allocation allocation_;
  const uint64_t tag_prefix_;

  // Slots whose swap failed. The pending check started after the first `checked_slot_count_` did.
  std::vector<uint8_t> failed_slot_indexes_;
  size_t checked_slot_count_ = 0;
  TimePoint check_time_;
  // The words that remain to be restored, last first.
  std::vector<ControlWord> unrestored_words_;
  // The swaps of the last Resign, which are repeated one at a time, last first, if any is
  // throttled.
  std::vector<ControlSwap> unconfirmed_resignations_;
  // 0 unless a repeat is pending.
  uint32_t resignation_repeat_count_ = 0;
  Takeover takeover_;
  // Shared with the callback of RecordGenerationAfterRecovery.
  const std::shared_ptr<std::atomic<bool>> is_update_pending_ =
      std::make_shared<std::atomic<bool>>();
  // The start of a pending read of the record, from which that renews the lease.
  std::optional<TimePoint> record_read_time_;
  std::optional<std::chrono::microseconds> first_switch_time_;
  bool has_wait_ended_ = false;
  // Of failed writes, and of the slots that were still inherited when the wait ended. Rows may
  // predate those writes, so nothing is removed.
  absl::flat_hash_set<Word> overdue_fingerprints_;
};

}  // namespace capsule::services
