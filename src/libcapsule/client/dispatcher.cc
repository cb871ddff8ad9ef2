#include "client/dispatcher.h"

#include <algorithm>

#include "client/allocation_tracker.h"
#include "client/bypass_transport.h"
#include "client/datagram_transport.h"
#include "client/lane_transport.h"
#include "client_limits/limits.h"

namespace capsule::client {
namespace {

// Passes on what a refusal from `source` says about the allocation.
void UpdateTracker(Route& route, uint32_t route_generation, const wire::ReplyView& reply,
                   Address source) {
  const auto update_tracker = [&](auto update) {
    // Only the first of a batch of refusals takes the tracker's lock.
    const RouteState state = route.Load();
    if (state.generation != route_generation || state.GetSwitchAddress() != source) return;
    if (const auto tracker = route.FindTracker(state.allocation_id)) update(*tracker);
  };
  const wire::ReplyHeader& header = *reply.header;
  if (header.status == ReplyStatus::kMoved) {
    update_tracker(
        [&](auto& tracker) { tracker.Redirect(source, reply.GetMovedAddress(), header.version); });
  } else if (header.status == ReplyStatus::kUnknownAllocation) {
    update_tracker([&](auto& tracker) { tracker.RevertRedirect(source); });
  } else if (header.status == ReplyStatus::kWrongEpoch) {
    update_tracker([&](auto& tracker) { tracker.ObserveEpoch(header.epoch); });
  }
}

}  // namespace

[[gnu::noinline]] void Dispatcher::Dispatch(uint32_t slot_index) {
  const CapsuleSlot& slot = capsules_[slot_index];
  const Flow& flow = *slot.flow;
  const RouteState route = flow.route.Load();
  if (route.generation != flow.generation) {
    capsules_.CompleteWithoutReply(slot_index, Outcome::kCancelled);
  } else if (slot.options.may_bypass &&
             GetBypassTime(slot, nullptr, Clock::now()) <= Clock::now()) {
    bypass_.StartBypass(slot_index);
  } else if (route.IsUsable(flow.epoch())) {
    const bool is_up_to_date = &flows_.GetFlow(flow.route) == &flow && flow.switch_address != 0;
    if (is_up_to_date && lanes_.SendAttempt(slot_index)) return;
    datagrams_.QueueAttempt(slot_index, wire::PackAddress(route.GetSwitchAddress()));
  } else if (flow.epoch() < route.latest_epoch) {
    capsules_.CompleteWithoutReply(slot_index, Outcome::kLost);
  } else if (route.deleted) {
    capsules_.CompleteWithoutReply(slot_index, Outcome::kRejected);
  } else {
    Park(slot_index);
  }
}

bool Dispatcher::SendInLane(uint32_t slot_index) {
  const Flow& flow = *capsules_[slot_index].flow;
  // A new lane restarts the search, whose first step sends no request.
  const bool may_have_lane =
      flow.lane != nullptr || (flow.lane_request_interval == 0 && flow.switch_address != 0);
  return may_have_lane && flow.route_sequence == flow.route.GetSequence() &&
         lanes_.SendAttempt(slot_index);
}

void Dispatcher::Park(uint32_t slot_index, bool may_resend_at_once, bool is_first_denial) {
  CapsuleSlot& slot = capsules_[slot_index];
  const TimePoint now = Clock::now();
  slot.RecordStartTime(now);
  slot.progress.stage = CapsuleSlot::Stage::kParked;
  // Two switches may redirect to each other for a while.
  may_resend_at_once &= slot.progress.redirect_count < CapsuleSlot::kMaxSmallCount;
  slot.progress.redirect_count += may_resend_at_once ? 1 : 0;
  const TimePoint start_time = slot.start_time.Expand(now);
  TimePoint deadline = start_time + capsules_.options().timeout;
  if (slot.progress.status == ReplyStatus::kAccessDenied) {
    deadline = std::min(deadline, (is_first_denial ? now : start_time) + kDeniedTimeout);
  }
  parked_.Add(slot.flow->route, {start_time, deadline, slot_index, slot.generation},
              may_resend_at_once, now);
  capsules_.ScheduleWork(parked_.GetNextDeadline());
}

[[gnu::noinline]] void Dispatcher::ReleaseParked(const Flow& flow) {
  parked_.Release(flow.route);
  capsules_.ScheduleWork(parked_.GetNextDeadline());
}

void Dispatcher::HandleRefusal(uint32_t slot_index, const wire::ReplyView& reply, Address source) {
  const ReplyStatus status = reply.header->status;
  CapsuleSlot& slot = capsules_[slot_index];
  const ReplyStatus previous_status = std::exchange(slot.progress.status, status);
  UpdateTracker(slot.flow->route, slot.flow->generation, reply, source);
  switch (status) {
    case ReplyStatus::kMoved:
      ++capsules_.counters().redirects;
      [[fallthrough]];
    case ReplyStatus::kWrongEpoch:
      return Park(slot_index, /*may_resend_at_once=*/true);
    case ReplyStatus::kUnknownAllocation:
    case ReplyStatus::kBusy:
    case ReplyStatus::kNoLease:
      return Park(slot_index);
    case ReplyStatus::kAccessDenied:
      return Park(slot_index, /*may_resend_at_once=*/false, previous_status != status);
    case ReplyStatus::kThrottled:
      if (slot.options.retry_on_throttle) return Park(slot_index);
      [[fallthrough]];
    default:
      RecordService(*slot.flow);
      capsules_.CompleteWithoutReply(
          slot_index, status == ReplyStatus::kThrottled ? Outcome::kThrottled : Outcome::kInvalid);
  }
}

Completion& Dispatcher::CompleteOneWay(uint32_t slot_index, TimePoint now) {
  if (one_way_samples_ == nullptr) one_way_samples_ = std::make_unique<OneWaySamples>();
  const CapsuleSlot& slot = capsules_[slot_index];
  one_way_samples_->AddSample(slot.GetRequestId(slot_index, slot.progress.attempt_count),
                              *slot.flow, now);
  return capsules_.CompleteWithoutReply(slot_index, Outcome::kSent);
}

void Dispatcher::HandleOneWayRefusal(const wire::ReplyView& reply, Address source) {
  if (const auto* sample =
          one_way_samples_->FindSample(capsules_.MaskRequestId(reply.header->request_id))) {
    UpdateTracker(*sample->route, sample->route_generation, reply, source);
  }
}

TimePoint Dispatcher::GetBypassTime(const CapsuleSlot& slot, const Attempt* attempt,
                                    TimePoint now) const {
  if (!slot.options.may_bypass) return TimePoint::max();
  if (!slot.flow->route.IsSwitchAvailable() || !slot.flow->IsCurrent()) return {};
  const CapsuleSlot::Progress& progress = slot.progress;
  // The wait for an endpoint does not count, because a bypass would only add to its queue.
  if (attempt != nullptr && !attempt->is_in_flight) return TimePoint::max();
  // Nor does a network's queue, which bypasses would share, while the switch answers its probes.
  if (slot.flow->route.GetPathDelay().HasQueue() &&
      (progress.status == ReplyStatus::kOk || progress.status == ReplyStatus::kBusy)) {
    return TimePoint::max();
  }
  TimePoint start_time = progress.has_start_time ? slot.start_time.Expand(now) : now;
  if (progress.status == ReplyStatus::kOk && attempt != nullptr) {
    // The same holds for the queue of a path that still carries answers.
    start_time = std::max(progress.unanswered_count > 0 ? attempt->send_time : start_time,
                          attempt->answer_time);
  } else if (progress.status == ReplyStatus::kOk && progress.unanswered_count > 0) {
    return TimePoint::max();
  }
  return start_time + capsules_.ExtendTimeout(*slot.flow, kBypassDelay);
}

Dispatcher::Verdict Dispatcher::CheckUnansweredAttempt(const CapsuleSlot& slot,
                                                       const Attempt& attempt, TimePoint now) {
  const ChannelOptions& options = capsules_.options();
  const Credits::Usage usage = slot.flow->GetUsage(options.timeout);
  const bool is_slow_path = usage.path_delay.IsRemote() && usage.is_switch_available;
  const Duration overdue_age =
      attempt.is_in_flight ? capsules_.ExtendTimeout(*slot.flow, kBypassDelay) : options.timeout;
  if (is_slow_path && now >= attempt.send_time + overdue_age)
    slot.flow->credits.RecordOverdueCapsule(usage, now);
  if (GetBypassTime(slot, &attempt, now) <= now) return Verdict::kBypass;
  const uint32_t unanswered_count = slot.progress.unanswered_count;
  const TimePoint deadline =
      attempt.GetDeadline(slot.start_time.Expand(now), unanswered_count > 0, options.timeout);
  // The delivery reports a lost epoch or a released allocation.
  if (now >= deadline || !slot.flow->IsCurrent()) {
    const bool is_queued = attempt.is_in_flight && now < attempt.answer_time + options.timeout / 4;
    slot.flow->credits.RecordTimeout(is_queued, usage, now);
    return Verdict::kTimeOut;
  }
  const bool has_moved = slot.flow->route.GetUsableAddress() != attempt.switch_address;
  if (!attempt.may_execute) return has_moved ? Verdict::kResend : Verdict::kWait;
  const Duration retry_interval = capsules_.ExtendTimeout(
      *slot.flow, options.retry_interval * (1 << std::min(unanswered_count, 2U)));
  const bool needs_new_attempt =
      slot.options.idempotent && now >= attempt.send_time + retry_interval &&
      (!attempt.is_in_flight || (has_moved && !slot.WritesMemory())) &&
      !IsQueuedAtEndpoint(attempt, now) && !(is_slow_path && slot.flow->credits.is_congested());
  return needs_new_attempt ? Verdict::kResend : Verdict::kWait;
}

void Dispatcher::ReplaceAttempt(uint32_t slot_index, const Attempt& attempt, Verdict verdict) {
  CapsuleSlot::Progress& progress = capsules_[slot_index].progress;
  if (attempt.may_execute && progress.unanswered_count < CapsuleSlot::kMaxSmallCount) {
    ++progress.unanswered_count;
  }
  if (verdict == Verdict::kBypass) {
    bypass_.StartBypass(slot_index);
  } else if (verdict == Verdict::kTimeOut) {
    capsules_.CompleteWithoutReply(slot_index, Outcome::kTimeout);
  } else {
    Dispatch(slot_index);
  }
}

void Dispatcher::RunTimers(size_t max_count, TimePoint now) {
  for (size_t count = 0; count < max_count && parked_.GetNextDeadline() <= now;
       count += due_entries_.size()) {
    parked_.TakeDue(now, due_entries_);
    for (const ParkedCapsules::Entry& entry : due_entries_) {
      CapsuleSlot& slot = capsules_[entry.slot_index];
      // The reply to an earlier attempt may have completed it.
      if (slot.generation != entry.slot_generation ||
          slot.progress.stage != CapsuleSlot::Stage::kParked) {
        continue;
      }
      slot.progress.stage = CapsuleSlot::Stage::kNotWaiting;
      if (now < entry.deadline) {
        Dispatch(entry.slot_index);
      } else {
        const bool is_denied = slot.progress.status == ReplyStatus::kAccessDenied;
        capsules_.CompleteWithoutReply(entry.slot_index,
                                       is_denied ? Outcome::kRejected : Outcome::kUnavailable);
      }
    }
  }
}

}  // namespace capsule::client
