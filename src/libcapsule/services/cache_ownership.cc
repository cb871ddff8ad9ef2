#include "services/cache_ownership.h"

#include <algorithm>

#include "base/origin_generation.h"
#include "capsule/client.h"
#include "capsule/services/cache_origin.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// Lower tags, from kFirstTag on, are those of the swaps that clear the origin's slots.
enum Tag : uint16_t {
  kOwnerCheckTag = CacheOwnership::kFirstTag + kCacheControlWordCount,
  kRestorationTag,
  kInheritedSlotTag,
  kResignationTag,
  kRepeatedResignationTag,
  kFailureMarkTag,
  kIgnoredTag = CacheOwnership::kLastTag,
};

// Further failed writes add the wildcard.
constexpr size_t kMaxOverdueFingerprintCount = 4096;

}  // namespace

absl::Status MakeReplacedError() {
  return absl::FailedPreconditionError(
      "another origin has replaced the one at endpoint 0; register the new one, or serve again");
}

CacheOwnership::CacheOwnership(OriginIo& io, Allocation allocation, Takeover takeover,
                               uint64_t tag_prefix)
    : generation_(takeover.generation),
      state_(takeover.epoch, takeover.lease_start_time),
      next_maintenance_time_(takeover.lease_start_time),
      slot_sequence_(takeover.slot_sequence),
      io_(io),
      allocation_(std::move(allocation)),
      tag_prefix_(tag_prefix),
      takeover_(std::move(takeover)) {
  for (const ControlWord& word : std::exchange(takeover_.own_slots, {})) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.push_back({word.index, word.value});
  }
  UpdateHasEarlierWrites();
  if (!has_earlier_writes_) next_maintenance_time_ += CacheOrigin::kMaintenanceInterval;
}

[[gnu::noinline]] bool CacheOwnership::ObserveOtherGeneration(Word found, uint32_t epoch) {
  if (is_replaced() || epoch < takeover_.epoch) return false;
  if (found == 0) {
    state_.ObserveEmptyTable(epoch, io_.GetTime());
    StartOwnerCheck();
    return epoch > takeover_.epoch;
  }
  if (epoch > takeover_.epoch || found > generation_) Resign();
  return false;
}

bool CacheOwnership::IsAwaitingEarlierWrite(Word key_hash) const {
  if (!has_earlier_writes_ || has_wait_ended_) return false;
  return std::ranges::any_of(takeover_.inherited_slots, [&](const ControlWord& slot) {
    const Word fingerprint = slot.value & kFingerprintMask;
    return fingerprint == ComputeFingerprint(key_hash) || fingerprint == kWildcardFingerprint;
  });
}

bool CacheOwnership::NeedsValueDigest(Word key_hash) const {
  return has_earlier_writes_ && (takeover_.has_unregistered_writes ||
                                 overdue_fingerprints_.contains(kWildcardFingerprint) ||
                                 overdue_fingerprints_.contains(ComputeFingerprint(key_hash)));
}

void CacheOwnership::ObserveSwitchTime(std::chrono::microseconds switch_time) {
  if (!first_switch_time_) first_switch_time_ = switch_time;
  // The clock of a new epoch may be behind.
  if (has_wait_ended_ || std::chrono::abs(switch_time - *first_switch_time_) <= kLeaseExpiryDelay) {
    return;
  }
  has_wait_ended_ = true;
  for (const ControlWord& slot : takeover_.inherited_slots) {
    overdue_fingerprints_.insert(slot.value & kFingerprintMask);
  }
}

void CacheOwnership::RecordFailedWrite(Word key_hash) {
  const bool is_full = overdue_fingerprints_.size() >= kMaxOverdueFingerprintCount;
  overdue_fingerprints_.insert(is_full ? kWildcardFingerprint : ComputeFingerprint(key_hash));
  if (failure_state_ == FailureState::kNone) failure_state_ = FailureState::kUnwritten;
  UpdateHasEarlierWrites();
}

void CacheOwnership::ForgetEarlierWrites(bool has_filled) {
  // If one of these is lost, the next origin asks its store again.
  for (const ControlWord& slot : std::exchange(takeover_.inherited_slots, {})) {
    SubmitSwap({slot.index, slot.value, slot.value & ~kFingerprintMask}, kIgnoredTag);
  }
  // It does not match the mark of a failed write.
  SubmitSwap({kCompletenessIndex, generation_, kAllWritesRegistered}, kIgnoredTag);
  takeover_.has_unregistered_writes &= has_filled;
  UpdateHasEarlierWrites();
}

void CacheOwnership::UpdateHasEarlierWrites() {
  has_earlier_writes_ = takeover_.has_unregistered_writes || !takeover_.inherited_slots.empty() ||
                        !overdue_fingerprints_.empty();
}

absl::StatusOr<std::optional<uint32_t>> CacheOwnership::AcquireSlot() {
  if (is_replaced() || is_resigning_) return MakeReplacedError();
  const bool has_table =
      state_.IsInPhase(Phase::kOwner, allocation_.GetEpoch()) && !HasUnpublishedFailure();
  if (has_table && !free_slot_indexes_.empty()) {
    const uint32_t slot_index = free_slot_indexes_.back();
    free_slot_indexes_.pop_back();
    if (free_slot_indexes_.empty() && !shared_slot_index_) shared_slot_index_ = slot_index;
    return slot_index;
  }
  if (has_table && shared_slot_index_) return *shared_slot_index_;
  if (!has_table || !failed_slot_indexes_.empty()) {
    StartOwnerCheck();
    if (!is_check_pending_) return MakeChannelFullError();
  }
  return std::nullopt;
}

ControlSwap CacheOwnership::ProposeSwap(uint32_t slot_index, Word fingerprint, TimePoint now) {
  Slot& slot = slots_[slot_index];
  if (slot.user_count++ == 0) {
    slot.proposed = MakeSlotWord(
        ++slot_sequence_, slot_index == shared_slot_index_ ? kWildcardFingerprint : fingerprint);
    slot.proposal_time = now;
  }
  return {slot.index, slot.expected, slot.proposed};
}

bool CacheOwnership::FinishSwap(uint32_t slot_index, Word found, uint32_t epoch) {
  if (is_replaced()) {
    // The swap may have followed those of Resign.
    must_resign_again_ = true;
    return false;
  }
  Slot& slot = slots_[slot_index];
  const bool is_swapped = found == slot.expected || found == slot.proposed;
  if (is_swapped && state_.IsInPhase(Phase::kOwner, epoch)) {
    slot.is_confirmed = true;
    state_.RenewLease(slot.proposal_time);
    return true;
  }
  slot.found = is_swapped ? slot.proposed : found;
  ReleaseSlot(slot_index);
  StartOwnerCheck();
  return false;
}

void CacheOwnership::ReleaseSlot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  --slot.user_count;
  if (slot_index == shared_slot_index_ && (slot.found || slot.user_count == 0)) {
    shared_slot_index_.reset();
  }
  if (slot.user_count > 0) return;
  if (std::exchange(slot.is_confirmed, false)) slot.expected = slot.proposed;
  (slot.found ? failed_slot_indexes_ : free_slot_indexes_).push_back(slot_index);
}

bool CacheOwnership::SubmitSwap(const ControlSwap& swap, uint64_t tag) {
  const CacheCapsule capsule = MakeControlSwap(swap);
  Request request = capsule.MakeRequest(tag_prefix_ | tag);
  // Writes wait for these, of which one is pending at a time.
  request.retry_on_throttle =
      tag == kOwnerCheckTag || tag == kRestorationTag || tag == kFailureMarkTag;
  return io_.Submit(*capsule.program, request);
}

void CacheOwnership::EndStoreWrite(uint32_t slot_index, bool is_late) {
  has_late_write_ |= is_late;
  ReleaseSlot(slot_index);
  if (--store_write_count_ == 0 && is_resigning_) Resign();
}

void CacheOwnership::Maintain(TimePoint now) {
  next_maintenance_time_ = now + CacheOrigin::kMaintenanceInterval;
  if (is_replaced()) {
    if (must_resign_again_) Resign();
    return;
  }
  CheckRecord(now);
  if (is_replaced()) return;
  StartOwnerCheck();
  if (!state_.IsInPhase(Phase::kOwner, allocation_.GetEpoch())) return;
  if (!HasUnpublishedFailure()) ClearFreeSlots(now);
  PollInheritedSlots(now);
}

void CacheOwnership::PollInheritedSlots(TimePoint now) {
  std::span<ControlWord> slots = takeover_.inherited_slots;
  // The slots of a killed origin stay, and polling all of them would use up a low rate limit.
  if (!slots.empty() && now > takeover_.lease_start_time + kLeaseExpiryDelay) {
    std::ranges::rotate(slots, slots.begin() + 1);
    slots = slots.first(1);
  }
  for (const ControlWord& slot : slots) SubmitSwap({slot.index, 0, 0}, kInheritedSlotTag);
}

void CacheOwnership::ClearFreeSlots(TimePoint now) {
  for (size_t position = free_slot_indexes_.size(); position-- > 0;) {
    const uint32_t slot_index = free_slot_indexes_[position];
    const Slot& slot = slots_[slot_index];
    const bool is_clear = (slot.expected & kFingerprintMask) == 0 &&
                          (slot.proposed == 0 || slot.proposed == slot.expected);
    if (is_clear) continue;
    std::erase(free_slot_indexes_, slot_index);
    if (!SubmitSwap(ProposeSwap(slot_index, 0, now), kFirstTag + slot_index)) {
      ReleaseSlot(slot_index);
    }
  }
}

void CacheOwnership::CheckRecord(TimePoint now) {
  const bool has_read_record = record_read_time_ && io_.ConfirmRecord(*record_read_time_);
  const AllocationInfo info = allocation_.GetInfo();
  if (info.spec.origin_generation == kUnknownOriginGeneration) {
    if (state_.IsInPhase(Phase::kOwner, info.epoch)) RecordGenerationAfterRecovery();
    return;
  }
  if (info.spec.origin_generation != generation_) return Resign();
  if (has_read_record) state_.RenewLease(*std::exchange(record_read_time_, std::nullopt));
  // The lease of an idle origin without a timer ends although its switch answers.
  const bool lacks_switch =
      !allocation_.IsSwitchAvailable() || HoldsLease(now) || state_.phase() == Phase::kUnclaimed;
  if (lacks_switch && !HoldsLease(now + kOriginLeaseDuration / 2) && !record_read_time_) {
    record_read_time_ = now;
    io_.ConfirmRecord(now);
  }
}

// Fails if a successor has raised the generation since the recovery.
void CacheOwnership::RecordGenerationAfterRecovery() {
  if (is_update_pending_->exchange(true)) return;
  io_.RequestUpdate(
      {.marks_managed = true,
       .origin = OriginChange{kUnknownOriginGeneration, generation_, takeover_.socket_id}},
      // After any other error, such as for a revoked credential, the update is not repeated.
      [is_pending = is_update_pending_](const absl::Status& status) {
        if (status.ok() || absl::IsUnavailable(status)) *is_pending = false;
      });
}

bool CacheOwnership::SubmitFailureMark(Word expected) {
  return SubmitSwap({kCompletenessIndex, expected, generation_ + 1}, kFailureMarkTag);
}

// The swap is repeated until it finds its mark, a successor's word or an empty table.
void CacheOwnership::FinishFailureMark(Word found) {
  if (found == kAllWritesRegistered || found == generation_) {
    is_check_pending_ = SubmitFailureMark(found);
    return;
  }
  failure_state_ = FailureState::kWritten;
  StartOwnerCheck();
}

void CacheOwnership::StartOwnerCheck() {
  if (is_check_pending_) return;
  if (failure_state_ == FailureState::kUnwritten) {
    is_check_pending_ = SubmitFailureMark(kAllWritesRegistered);
    return;
  }
  check_time_ = io_.GetTime();
  checked_slot_count_ = failed_slot_indexes_.size();
  check_restores_ = state_.IsInPhase(Phase::kClaiming, allocation_.GetEpoch());
  is_check_pending_ =
      SubmitSwap({kOwnerIndex, 0, check_restores_ ? generation_ : 0}, kOwnerCheckTag);
}

absl::Status CacheOwnership::HandleEmptyTable(uint32_t epoch) {
  const TimePoint now = io_.GetTime();
  state_.ObserveEmptyTable(epoch, now);
  CheckRecord(now);
  if (is_replaced() || is_resigning_) return MakeReplacedError();
  if (state_.IsInPhase(Phase::kClaiming, epoch)) {
    StartOwnerCheck();
    return absl::OkStatus();
  }
  // AcquireSlot checks again.
  if (epoch < state_.epoch() ||
      (record_read_time_ && now < *record_read_time_ + kConfirmationTimeout)) {
    return absl::OkStatus();
  }
  return MakeError(absl::StatusCode::kUnavailable,
                   "epoch {} has no origin until the allocators confirm it; after a recovery, an "
                   "origin whose lease has ended must serve again",
                   epoch);
}

absl::Status CacheOwnership::FinishOwnerCheck(Word owner, uint32_t epoch) {
  if (owner == 0 && !check_restores_) return HandleEmptyTable(epoch);
  if (owner != 0 && owner != generation_) {
    Resign();
    return MakeReplacedError();
  }
  state_.ConfirmClaim(epoch);
  const bool is_restoring = state_.IsInPhase(Phase::kRestoring, epoch);
  // The handle can adopt an epoch just before a claim is submitted, which then proves nothing.
  if (!is_restoring && !state_.IsInPhase(Phase::kOwner, epoch)) return HandleEmptyTable(epoch);
  state_.RenewLease(check_time_);
  if (failure_state_ == FailureState::kWritten) failure_state_ = FailureState::kPublished;
  for (const uint32_t slot_index : std::span(failed_slot_indexes_).first(checked_slot_count_)) {
    Slot& slot = slots_[slot_index];
    slot.expected = *std::exchange(slot.found, std::nullopt);
    free_slot_indexes_.push_back(slot_index);
  }
  failed_slot_indexes_.erase(
      failed_slot_indexes_.begin(),
      failed_slot_indexes_.begin() + static_cast<ptrdiff_t>(checked_slot_count_));
  if (is_restoring) StartRestoration();
  return absl::OkStatus();
}

// The words are written one at a time, and the completeness last. So a successor that interrupts
// the restoration finds every inherited slot or knows that some are missing.
void CacheOwnership::StartRestoration() {
  Word completeness = takeover_.has_unregistered_writes ? generation_ : kAllWritesRegistered;
  // A write that is in the store has lost its registration.
  if (failure_state_ != FailureState::kNone || store_write_count_ > 0)
    completeness = generation_ + 1;
  unrestored_words_ = {{kCompletenessIndex, completeness}, {kHolderIndex, generation_}};
  std::ranges::copy(takeover_.inherited_slots, std::back_inserter(unrestored_words_));
  unrestored_words_.push_back({kGenerationIndex, generation_});
  SubmitRestoration();
}

void CacheOwnership::ContinueRestoration(Word found, uint32_t epoch) {
  if (!state_.IsInPhase(Phase::kRestoring, epoch)) return;
  const bool has_conflict = found != 0 && found != unrestored_words_.back().value;
  unrestored_words_.pop_back();
  if (has_conflict || unrestored_words_.empty()) {
    state_.FinishRestoration();
  } else {
    SubmitRestoration();
  }
}

void CacheOwnership::SubmitRestoration() {
  const ControlWord& word = unrestored_words_.back();
  is_check_pending_ = allocation_.GetEpoch() == state_.epoch() &&
                      SubmitSwap({word.index, 0, word.value}, kRestorationTag);
}

absl::Status CacheOwnership::HandleCompletion(const Completion& completion) {
  const uint64_t tag = completion.tag & CacheOrigin::kTagMask;
  const bool has_reply = completion.outcome == Outcome::kReplied && completion.results.size() == 1;
  const Word found = has_reply ? completion.results[0] : 0;
  if (tag < kOwnerCheckTag) {
    const uint32_t slot_index = tag - kFirstTag;
    if (!has_reply || FinishSwap(slot_index, found, completion.epoch)) {
      ReleaseSlot(slot_index);
    }
  } else if (tag == kInheritedSlotTag) {
    std::erase_if(takeover_.inherited_slots, [&](const ControlWord& slot) {
      return found == (slot.value & ~kFingerprintMask);
    });
    UpdateHasEarlierWrites();
  } else if (tag == kResignationTag || tag == kRepeatedResignationTag) {
    HandleResignationResult(tag == kRepeatedResignationTag, completion.outcome);
  } else if (tag != kIgnoredTag) {
    is_check_pending_ = false;
    if (is_replaced()) return MakeReplacedError();
    // AcquireSlot checks again in the epoch that has been adopted since.
    if (completion.outcome == Outcome::kLost && !allocation_.IsLost()) return absl::OkStatus();
    if (!has_reply) return ToStatus(completion);
    if (tag == kOwnerCheckTag) return FinishOwnerCheck(found, completion.epoch);
    if (tag == kFailureMarkTag) FinishFailureMark(found);
    if (tag == kRestorationTag) ContinueRestoration(found, completion.epoch);
  }
  return absl::OkStatus();
}

void CacheOwnership::Close() {
  state_.MarkReplaced();
  Resign();
}

void CacheOwnership::Resign() {
  is_resigning_ = store_write_count_ > 0;
  if (is_resigning_) return;
  state_.MarkReplaced();
  must_resign_again_ = resignation_repeat_count_ > 0;
  if (must_resign_again_) return;
  unconfirmed_resignations_.clear();
  const auto submit_swap = [&](const ControlSwap& swap) {
    unconfirmed_resignations_.push_back(swap);
    must_resign_again_ |= !SubmitSwap(swap, kResignationTag);
  };
  for (const Slot& slot : slots_) {
    // The slot holds one of two registrations, which a successor may mark at any time.
    for (const Word word : {slot.expected, slot.proposed == slot.expected ? 0 : slot.proposed}) {
      if ((word & kFingerprintMask) == 0 || HasUnpublishedFailure()) continue;
      for (const Word expected : {word, word | kInheritedBit}) {
        submit_swap({slot.index, expected, expected & ~kFingerprintMask});
      }
    }
  }
  submit_swap({kHolderIndex, generation_, generation_ | kReleasedBit});
}

void CacheOwnership::HandleResignationResult(bool is_repeat, Outcome outcome) {
  const bool has_failed = outcome != Outcome::kReplied && outcome != Outcome::kThrottled;
  must_resign_again_ |= has_failed;
  if (!is_repeat && (outcome != Outcome::kThrottled || resignation_repeat_count_ > 0)) return;
  if (outcome == Outcome::kReplied) unconfirmed_resignations_.pop_back();
  if (has_failed || unconfirmed_resignations_.empty() ||
      ++resignation_repeat_count_ > kMaxConsecutiveThrottledCount ||
      !SubmitSwap(unconfirmed_resignations_.back(), kRepeatedResignationTag)) {
    resignation_repeat_count_ = 0;
    must_resign_again_ |= !std::exchange(unconfirmed_resignations_, {}).empty();
  }
}

}  // namespace capsule::services
