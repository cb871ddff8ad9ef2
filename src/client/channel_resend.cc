// The slow paths of a Channel: refusals, resends and timeouts.
#include <algorithm>

#include "client/allocation_tracker.h"
#include "client/channel_impl.h"

namespace capsule {
namespace {

// A denied capsule waits this long, in case the watch is bringing a rotated token.
constexpr std::chrono::milliseconds kDeniedTimeout{100};
// A backlog of one switch must not delay the capsules of the others. One Poll therefore completes
// or resends one overdue capsule for each interval since the last Poll, and at least the minimum.
constexpr std::chrono::microseconds kOverdueCapsuleInterval{4};
constexpr size_t kMinOverdueCapsulesPerPoll = 48;
// Restarting this many timers costs about as much as one completion.
constexpr size_t kTimerRestartsPerCapsule = 8;

}  // namespace

bool Channel::Impl::HandleUnusualReply(uint32_t slot_index, const wire::ReplyHeader& header,
                                       Address moved_address, Word source) {
  CapsuleSlot& slot = slots_[slot_index];
  const bool is_parked = slot.timer_group == CapsuleSlot::kParked;
  const bool is_latest_attempt =
      (header.request_id ^ request_id_mask_) == slot.GetRequestId(slot_index);
  const client::SendRecord send =
      is_parked ? client::SendRecord() : timers_.GetGroup(slot.timer_group).send;
  // Only the switch that got the latest attempt can say that it was not executed.
  if (!WasExecuted(header.status) &&
      (is_parked || !is_latest_attempt || source != send.destination->packed_address)) {
    ++counters_.duplicate_replies;
    return false;
  }
  if (!is_parked) {
    if (is_latest_attempt) send.destination->resend_limiter.RecordAnswer(send.time);
    timers_.Remove(slot.timer_group);
  }
  slot.timer_group = CapsuleSlot::kNotWaiting;
  if (WasExecuted(header.status)) return true;
  HandleRefusal(slot_index, header, moved_address, wire::UnpackAddress(source));
  return false;
}

void Channel::Impl::HandleRefusal(uint32_t slot_index, const wire::ReplyHeader& header,
                                  Address moved_address, Address source) {
  CapsuleSlot& slot = slots_[slot_index];
  const ReplyStatus previous_status = std::exchange(slot.progress.status, header.status);
  const auto update_tracker = [&](auto update) {
    // Only the first of a batch of refusals takes the tracker's lock.
    const client::RouteState route = slot.route->Load();
    if (route.generation != slot.route_generation || route.GetSwitchAddress() != source) return;
    if (const auto tracker = slot.route->FindTracker(route.allocation_id)) update(*tracker);
  };
  switch (header.status) {
    case ReplyStatus::kMoved:
      ++counters_.redirects;
      update_tracker([&](auto& tracker) { tracker.Redirect(source, moved_address); });
      return Park(slot_index, /*may_resend_at_once=*/true);
    case ReplyStatus::kUnknownAllocation:
      update_tracker([&](auto& tracker) { tracker.RevertRedirect(source); });
      return Park(slot_index);
    case ReplyStatus::kWrongEpoch:
      update_tracker([&](auto& tracker) { tracker.ObserveEpoch(header.epoch); });
      return Park(slot_index, /*may_resend_at_once=*/true);
    case ReplyStatus::kBusy:
    case ReplyStatus::kNoLease:
      return Park(slot_index);
    case ReplyStatus::kAccessDenied:
      return Park(slot_index, /*may_resend_at_once=*/false, previous_status != header.status);
    default:
      parked_.Release(*slot.route);
      return Fail(slot_index, header.status == ReplyStatus::kThrottled ? Outcome::kThrottled
                                                                       : Outcome::kInvalid);
  }
}

void Channel::Impl::Park(uint32_t slot_index, bool may_resend_at_once, bool is_first_denial) {
  CapsuleSlot& slot = slots_[slot_index];
  const TimePoint now = Clock::now();
  slot.RecordStartTime(now);
  slot.timer_group = CapsuleSlot::kParked;
  // Two switches may redirect to each other for a while.
  may_resend_at_once &= slot.progress.redirect_count < CapsuleSlot::kMaxSmallCount;
  slot.progress.redirect_count += may_resend_at_once ? 1 : 0;
  const TimePoint start_time = slot.start_time.Expand(now);
  TimePoint deadline = start_time + options_.timeout;
  if (slot.progress.status == ReplyStatus::kAccessDenied) {
    deadline = std::min(deadline, (is_first_denial ? now : start_time) + kDeniedTimeout);
  }
  parked_.Add(*slot.route, {start_time, deadline, slot_index, slot.generation}, may_resend_at_once,
              now);
}

void Channel::Impl::RunTimers(TimePoint now) {
  const size_t limit =
      std::max<size_t>(kMinOverdueCapsulesPerPoll,
                       (now - std::exchange(last_timer_run_, now)) / kOverdueCapsuleInterval);
  for (size_t count = 0; count < limit;) {
    const uint32_t group_index = timers_.FindEarliest();
    if (timers_.GetDeadline(group_index) > now) break;
    count += ExpireGroup(group_index, now);
  }
  for (size_t count = 0; count < limit && parked_.GetNextDeadline() <= now;)
    count += ResendParked(now);
}

size_t Channel::Impl::ExpireGroup(uint32_t group_index, TimePoint now) {
  const client::TimerGroup& group = timers_.GetGroup(group_index);
  // A copy, because the group is freed with its last slot, and may be reused by a resend.
  client::TimerGroup expired = group;
  for (const uint32_t slot_index : group.GetSlotIndexes()) __builtin_prefetch(&slots_[slot_index]);
  expired.size = 0;
  for (const uint32_t slot_index : group.GetSlotIndexes()) {
    CapsuleSlot& slot = slots_[slot_index];
    if (slot.timer_group != group_index) continue;
    slot.timer_group = CapsuleSlot::kNotWaiting;
    expired.slot_indexes[expired.size++] = slot_index;
    timers_.Remove(group_index);
  }
  // In two steps, because a resend may begin a send of its own.
  timers_.BeginSend(expired.send, Clock::now());
  const size_t earlier_completed_count = completed_count_;
  size_t resend_count = 0;
  for (const uint32_t slot_index : expired.GetSlotIndexes()) {
    if (HandleMissingReply(slot_index, expired.send, now))
      expired.slot_indexes[resend_count++] = slot_index;
  }
  for (const uint32_t slot_index : std::span(expired.slot_indexes).first(resend_count)) {
    Dispatch(slot_index, /*is_urgent=*/true);
  }
  return resend_count + (completed_count_ - earlier_completed_count) +
         expired.size / kTimerRestartsPerCapsule;
}

bool Channel::Impl::HandleMissingReply(uint32_t slot_index, client::SendRecord send,
                                       TimePoint now) {
  CapsuleSlot& slot = slots_[slot_index];
  slot.progress.unanswered_count += slot.progress.unanswered_count < CapsuleSlot::kMaxSmallCount;
  if (!slot.progress.idempotent || now >= slot.start_time.Expand(now) + options_.timeout) {
    Fail(slot_index, Outcome::kTimeout);
    return false;
  }
  if (!slot.route->IsCurrent(slot.route_generation, slot.epoch) ||
      slot.route->GetUsableAddress() != send.destination->packed_address ||
      send.destination->resend_limiter.AdmitResend(send.time, now, options_.retry_interval)) {
    return true;
  }
  StartReplyTimer(slot_index, slot);
  return false;
}

size_t Channel::Impl::ResendParked(TimePoint now) {
  parked_.TakeDue(now, due_entries_);
  for (const client::ParkedCapsules::Entry& entry : due_entries_) {
    CapsuleSlot& slot = slots_[entry.slot_index];
    // The reply to an earlier attempt may have completed it.
    if (slot.generation != entry.slot_generation || slot.timer_group != CapsuleSlot::kParked) {
      continue;
    }
    slot.timer_group = CapsuleSlot::kNotWaiting;
    if (now < entry.deadline) {
      Dispatch(entry.slot_index, /*is_urgent=*/true);
    } else {
      const bool is_denied = slot.progress.status == ReplyStatus::kAccessDenied;
      Fail(entry.slot_index, is_denied ? Outcome::kRejected : Outcome::kUnavailable);
    }
  }
  return due_entries_.size();
}

}  // namespace capsule
