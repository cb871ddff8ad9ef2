// The capsules of a channel from Submit until the caller gets their completions.
#pragma once

#include <span>
#include <vector>

#include "base/indexed_pool.h"
#include "capsule/channel.h"
#include "client/capsule_slot.h"
#include "client/reply_arena.h"
#include "wire/reader.h"

namespace capsule::client {

struct CapsuleContents {
  std::span<const Word> arguments;
  std::span<const std::byte> payload{};
};

// Owns the slots, their request IDs and their completions. Every transport uses it, and it knows
// none of them.
class PendingCapsules {
 public:
  explicit PendingCapsules(const ChannelOptions& options);

  const ChannelOptions& options() const { return options_; }
  ChannelCounters& counters() { return counters_; }
  const ChannelCounters& counters() const { return counters_; }

  // ---- Slots ----

  // Returns the index of the slot. StoreContents must follow. Invalidates references to slots.
  uint32_t Add(Flow& flow, const Program& program, const Request& request) {
    const uint32_t slot_index = slots_.Acquire();
    slots_.PrefetchNext();
    CapsuleSlot& slot = slots_[slot_index];
    ++counters_.submitted;
    ++flow.pending_count;
    slot.generation = ++last_generation_;
    slot.progress = {};
    slot.options = CapsuleSlot::Options{.idempotent = request.idempotent,
                                        .expect_reply = request.expect_reply,
                                        .trace = request.trace,
                                        .is_background = request.is_background,
                                        .retry_on_reply = request.retry_on_reply,
                                        .retry_on_throttle = request.retry_on_throttle,
                                        .may_bypass = request.bypass == Bypass::kIfUnavailable};
    slot.tag = request.tag;
    slot.flow = &flow;
    slot.program = &program;
    return slot_index;
  }
  // Returns false if the arguments or the payload exceed their limits.
  bool StoreContents(CapsuleSlot& slot, const Request& request) {
    slot.argument_count = request.arguments.size();
    if (request.arguments.size() > slot.arguments.size() || !request.payload.empty() ||
        request.bypass_endpoint_index != 0 || !request.bypass_words.empty() ||
        request.bypass_revision) {
      return ExtendSlot(slot, request);
    }
    had_extension_ = false;
    // Word by word: a wider load of what the caller has just stored stalls on store forwarding.
    if (!request.arguments.empty()) {
      slot.arguments[0] = request.arguments.front();
      slot.arguments[1] = request.arguments.back();
    }
    return true;
  }
  void Release(uint32_t slot_index) {
    const CapsuleSlot& slot = slots_[slot_index];
    if (--slot.flow->pending_count == 0) slot.flow->credits.RecordEmptyPath();
    if (slot.options.has_extension) extensions_.Release(slot.arguments[0]);
    slots_.Release(slot_index);
  }

  CapsuleSlot& operator[](uint32_t slot_index) { return slots_[slot_index]; }
  // With the free slots.
  size_t slot_count() const { return slots_.size(); }
  size_t pending_count() const { return slots_.used_count(); }

  // Null without one.
  const SlotExtension* FindExtension(const CapsuleSlot& slot) const {
    return slot.options.has_extension ? &extensions_[slot.arguments[0]] : nullptr;
  }
  CapsuleContents GetContents(const CapsuleSlot& slot) const {
    if (!slot.options.has_extension) return {{slot.arguments.data(), slot.argument_count}};
    const SlotExtension& extension = extensions_[slot.arguments[0]];
    return {{extension.arguments.data(), slot.argument_count},
            std::as_bytes(std::span(extension.payload))};
  }

  // ---- Request IDs ----

  // Converts between a slot's request ID and the one on the wire, in both directions. Replies to an
  // earlier socket on the same port then do not match.
  uint64_t MaskRequestId(uint64_t request_id) const { return request_id ^ request_id_mask_; }
  uint32_t last_generation() const { return last_generation_; }
  // Precedes each attempt but the first. Returns false if the capsule has completed instead.
  bool PrepareRepeatedAttempt(uint32_t slot_index, TimePoint now);

  // ---- Completions ----

  // `reply` must be in arena().
  void CompleteWithReply(uint32_t slot_index, const wire::ReplyView& reply, TimePoint now);
  Completion& CompleteWithoutReply(uint32_t slot_index, Outcome outcome);
  // For a capsule in a queue of the channel. A burst may wait there for a slow path, but not for
  // longer than its timeout while others of its flow time out. Returns whether it has completed.
  bool ExpireQueuedCapsule(uint32_t slot_index, TimePoint now);

  // Of those that the caller has not got.
  uint32_t completed_count() const { return completed_count_; }
  ReplyArena& arena() { return arena_; }
  // Keeps the replies that a Call or a Flush has received for the next Poll.
  void RetainReplies() {
    has_retained_replies_ = completed_count_ > 0;
    retained_arena_end_ = arena_.end();
  }
  // Ends the life of the completions that the caller has got.
  void FreeDeliveredReplies() {
    has_retained_replies_ ? arena_.Truncate(retained_arena_end_) : arena_.Clear();
    has_delivered_ = false;
  }
  // Returns the completions for which `deliver(slot_index, completion)` is true. They stay valid
  // until FreeDeliveredReplies. `deliver` must not complete a capsule.
  template <typename Function>
  std::span<const Completion> TakeCompletions(Function deliver) {
    const size_t count = std::exchange(completed_count_, 0);
    size_t delivered_count = 0;
    for (size_t index = 0; index < count; ++index) {
      if (!deliver(completed_slots_[index], completions_[index])) continue;
      if (delivered_count++ != index) [[unlikely]] {
        completions_[delivered_count - 1] = completions_[index];
      }
    }
    has_delivered_ = true;
    has_retained_replies_ = false;
    return std::span(completions_).first(delivered_count);
  }
  // Removes the completion of a slot, if that is at `position` or later. Advances `position`.
  std::optional<Completion> TakeCompletion(uint32_t slot_index, size_t& position);

  // ---- Prefetching ----

  // These two read nothing.
  void PrefetchSubmitFields() const { PrefetchRange(this, &completed_slots_); }
  void PrefetchPollFields() const { PrefetchRange(this, arena_.first_bytes() + kCacheLineBytes); }
  void PrefetchFreeSlot() const {
    slots_.PrefetchNext();
    if (had_extension_) extensions_.PrefetchNext(2 * kCacheLineBytes);
  }
  void PrefetchSlot(uint64_t request_id) const {
    const uint32_t slot_index = request_id & kSlotIndexMask;
    if (slot_index < slots_.size()) Prefetch(&slots_[slot_index]);
  }
  void PrefetchCompletions() const {
    Prefetch(completed_slots_.data());
    PrefetchBytes(completions_.data(), 2 * kCacheLineBytes);
  }

  // ---- Time ----

  // No part of the channel has a timer or a send before this time, apart from
  // LaneTransport::check_time. TimePoint::max() without any.
  TimePoint work_time() const { return work_time_; }
  void set_work_time(TimePoint time) { work_time_ = time; }
  void ScheduleWork(TimePoint time) { work_time_ = std::min(work_time_, time); }
  // `min_timeout`, or more on a slow path.
  Duration ExtendTimeout(const Flow& flow, Duration min_timeout) const {
    return flow.route.GetPathDelay().ExtendTimeout(min_timeout, options_.timeout);
  }
  // When the channel last read its input.
  TimePoint last_poll_time() const { return last_poll_time_; }
  void set_last_poll_time(TimePoint time) { last_poll_time_ = time; }

 private:
  bool ExtendSlot(CapsuleSlot& slot, const Request& request);
  void MakeRoomForCompletion();
  // The caller sets the outcome and the fields that come from the reply.
  Completion& AddCompletion(uint32_t slot_index, const CapsuleSlot& slot);

  TimePoint work_time_ = TimePoint::max();
  TimePoint last_poll_time_ = Clock::now();
  // The first completed_count_ entries of completed_slots_ and completions_ have not been returned
  // to the caller. Entries are reused, because zeroing a new one costs as much as filling it.
  uint32_t completed_count_ = 0;
  uint32_t last_generation_ = 0;
  const uint64_t request_id_mask_;
  // The size of completions_.
  uint32_t completion_capacity_ = 0;
  // The caller has views of completions_.
  bool has_delivered_ = false;
  bool has_retained_replies_ = false;
  // Of the last capsule.
  bool had_extension_ = false;
  ChannelCounters counters_;
  const ChannelOptions options_;
  IndexedPool<CapsuleSlot> slots_;
  HotVector<uint32_t> completed_slots_;
  HotVector<Completion> completions_;
  ReplyArena arena_;
  // With has_retained_replies_, the completions that wait for the next Poll point below it.
  ReplyArena::Position retained_arena_end_;
  IndexedPool<SlotExtension> extensions_;
  // Keeps the completions of the last Poll intact if another is added before the next.
  HotVector<Completion> delivered_completions_;
};

inline Completion& PendingCapsules::AddCompletion(uint32_t slot_index, const CapsuleSlot& slot) {
  if (has_delivered_ || completed_count_ == completion_capacity_) [[unlikely]] {
    MakeRoomForCompletion();
  }
  completed_slots_[completed_count_] = slot_index;
  Completion& completion = completions_[completed_count_++];
  completion.tag = slot.tag;
  completion.attempt_count = std::min<uint32_t>(slot.progress.attempt_count, UINT8_MAX);
  completion.epoch = slot.flow->epoch();
  return completion;
}

inline void PendingCapsules::CompleteWithReply(uint32_t slot_index, const wire::ReplyView& reply,
                                               TimePoint now) {
  // A copy, which the stores below cannot alias.
  const wire::ReplyHeader header = *reply.header;
  const CapsuleSlot& slot = slots_[slot_index];
  const bool is_from_endpoint = (header.flags & wire::kEndpointFlag) != 0;
  const bool is_delayed = (header.flags & (wire::kDeferredFlag | wire::kResentFlag)) != 0 ||
                          (slot.progress.attempt_count > 1 &&
                           (MaskRequestId(header.request_id) & kAttemptMask) != 1 << kAttemptShift);
  Flow& flow = *slot.flow;
  flow.credits.RecordReply(is_delayed         ? Credits::Source::kDelayed
                           : is_from_endpoint ? Credits::Source::kEndpoint
                                              : Credits::Source::kSwitch,
                           now - slot.start_time.Expand(now), now - last_poll_time_);
  if (now >= flow.credits.GetIntervalEnd()) [[unlikely]] {
    flow.credits.Update(flow.GetUsage(options_.timeout), now);
  }
  Completion& completion = AddCompletion(slot_index, slot);
  completion.outcome = header.status >= ReplyStatus::kIndexOutOfRange ? Outcome::kFaulted
                       : is_from_endpoint                             ? Outcome::kEndpointReplied
                                                                      : Outcome::kReplied;
  completion.status = header.status;
  completion.instruction_index = header.instruction_index;
  completion.version = header.version;
  completion.bypassed = (header.flags & wire::kBypassFlag) != 0;
  completion.results = reply.results;
  completion.payload = {reinterpret_cast<const char*>(reply.payload.data()), reply.payload.size()};
  completion.trace = {};
  if ((header.flags & wire::kTraceFlag) != 0) [[unlikely]] {
    completion.payload = {};
    completion.trace = reply.GetTrace();
  }
}

}  // namespace capsule::client
