// What a Channel does when a switch answers that it has not executed a request.
#include <algorithm>

#include "client/allocation_tracker.h"
#include "client/channel_impl.h"
#include "client_limits/limits.h"

namespace capsule {
namespace {

// Passes on what a refusal from `source` says about the allocation.
void UpdateTracker(client::Route& route, uint32_t route_generation, const wire::ReplyView& reply,
                   Address source) {
  const auto update_tracker = [&](auto update) {
    // Only the first of a batch of refusals takes the tracker's lock.
    const client::RouteState state = route.Load();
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

bool Channel::Impl::HandleRefusalOrEarlierReply(uint32_t slot_index, const wire::ReplyView& reply,
                                                Word source, TimePoint now) {
  const wire::ReplyHeader& header = *reply.header;
  CapsuleSlot& slot = slots_[slot_index];
  if (WasExecuted(header.status)) {
    late_reply_time_ = now;
    // A reply of a lost epoch is not delivered, so the capsule waits for that to its bypass.
    if (slot.datagram_index == CapsuleSlot::kBypassing && (header.flags & wire::kBypassFlag) == 0 &&
        !slot.route->IsCurrent(slot.route_generation, slot.epoch)) {
      return false;
    }
    // The latest attempt could otherwise overwrite what the caller writes after the completion.
    if (slot.datagram_index < CapsuleSlot::kBypassing && sent_[slot.datagram_index].is_in_flight &&
        slot.WritesMemory())
      return false;
    AbandonAttempt(slot);
    return true;
  }
  // Only the switch that got the latest attempt can say that it was not executed.
  if (!slot.IsLatestAttempt(header.request_id ^ request_id_mask_) ||
      source != sent_[slot.datagram_index].destination->packed_address) {
    if (header.status != ReplyStatus::kUnknownSender) ++counters_.duplicate_replies;
    return false;
  }
  if (header.status < ReplyStatus::kDuplicate) {
    EndAnsweredAttempt(slot, header.flags, now);
    HandleRefusal(slot_index, reply, wire::UnpackAddress(source));
    return false;
  }
  SentDatagram& datagram = sent_[slot.datagram_index];
  RecordAnswer(datagram, header.flags, now);
  if (header.status == ReplyStatus::kUnknownSender) {
    HandleUnknownSender(slot.datagram_index, reply, now);
  } else if (datagram.is_in_flight) {
    // An endpoint that is slow or dead must not hold up the capsules that the switch answers.
    datagram.destination->window.RecordDelivery(datagram.destination->is_blocked);
    EndFlight(datagram);
  }
  return false;
}

void Channel::Impl::HandleOneWayRefusal(const wire::ReplyView& reply, Word source) {
  const uint64_t request_id = reply.header->request_id ^ request_id_mask_;
  if (const auto* sample = one_way_samples_->FindSample(request_id)) {
    UpdateTracker(*sample->route, sample->route_generation, reply, wire::UnpackAddress(source));
  }
  // With a result, it answers a request for a sender ID.
  if (reply.header->status != ReplyStatus::kUnknownSender || !reply.results.empty()) return;
  Destination* destination = destinations_.FindDestination(source);
  const uint32_t generation = request_id >> client::kGenerationShift;
  if (destination != nullptr &&
      last_generation_ - generation < last_generation_ - destination->sender_id_generation) {
    destination->sender_id = 0;
  }
}

void Channel::Impl::HandleUnknownSender(uint32_t datagram_index, const wire::ReplyView& reply,
                                        TimePoint now) {
  const SentDatagram& datagram = sent_[datagram_index];
  Destination& destination = *datagram.destination;
  if (datagram.sender_id == 0) {
    if (reply.results.empty() || reply.results[0] == 0) return;
    // The answer has waited in the socket, and the switch may have forgotten the ID.
    if (now - datagram.last_send_time >= kSenderIdIdleTimeout) return;
    if ((reply.header->flags & wire::kResentFlag) == 0) {
      destination.timer.RecordRoundTrip(std::max(now - datagram.first_send_time, Duration::zero()));
    }
    return AdoptSenderId(destination, reply.results[0]);
  }
  const bool is_current_id = datagram.sender_id == destination.sender_id;
  if (is_current_id) destination.sender_id = 0;
  if (is_current_id || datagram.is_in_flight) {
    for (uint32_t index = destination.oldest; index != client::kNoDatagram;
         index = sent_[index].next) {
      if (sent_[index].sender_id == datagram.sender_id) EndFlight(sent_[index]);
    }
  }
  // If the switch forgot the sender before the first copy left, no copy was executed. Otherwise the
  // capsules wait for a late reply or for their timeout. `now` may precede the answer.
  const std::chrono::microseconds history_duration(reply.header->version);
  if (Clock::now() - datagram.first_send_time >= ShortenByClockDrift(history_duration)) return;
  for (const uint32_t slot_index : ListWaitingSlots(datagram_index)) {
    AbandonAttempt(slots_[slot_index]);
    Dispatch(slot_index);
  }
}

void Channel::Impl::AdoptSenderId(Destination& destination, uint64_t sender_id) {
  destination.sender_id = sender_id;
  destination.send_time = Clock::now();
  destination.sender_id_generation = last_generation_;
  destination.has_requested_sender_id = false;
  std::vector<client::Batch::Entry> entries;
  for (uint32_t next = destination.oldest; next != client::kNoDatagram;) {
    const uint32_t index = std::exchange(next, sent_[next].next);
    if (sent_[index].sender_id != 0) continue;
    for (const uint32_t slot_index : ListWaitingSlots(index)) {
      AbandonAttempt(slots_[slot_index]);
      entries.push_back(client::Batch::MakeEntry(slot_index, slots_[slot_index].program));
    }
  }
  destination.batch.PushFront(entries);
  SetBatchDeadline(destination, TimePoint());
}

void Channel::Impl::HandleRefusal(uint32_t slot_index, const wire::ReplyView& reply,
                                  Address source) {
  const wire::ReplyHeader& header = *reply.header;
  CapsuleSlot& slot = slots_[slot_index];
  const ReplyStatus previous_status = slot.progress.GetStatus();
  slot.progress.status = static_cast<uint8_t>(header.status);
  UpdateTracker(*slot.route, slot.route_generation, reply, source);
  switch (header.status) {
    case ReplyStatus::kMoved:
      ++counters_.redirects;
      [[fallthrough]];
    case ReplyStatus::kWrongEpoch:
      return Park(slot_index, /*may_resend_at_once=*/true);
    case ReplyStatus::kUnknownAllocation:
    case ReplyStatus::kBusy:
    case ReplyStatus::kNoLease:
      return Park(slot_index);
    case ReplyStatus::kAccessDenied:
      return Park(slot_index, /*may_resend_at_once=*/false, previous_status != header.status);
    default:
      parked_.Release(*slot.route);
      ScheduleTimers(parked_.GetNextDeadline());
      return CompleteWithoutReply(slot_index, header.status == ReplyStatus::kThrottled
                                                  ? Outcome::kThrottled
                                                  : Outcome::kInvalid);
  }
}

void Channel::Impl::Park(uint32_t slot_index, bool may_resend_at_once, bool is_first_denial) {
  CapsuleSlot& slot = slots_[slot_index];
  const TimePoint now = Clock::now();
  slot.RecordStartTime(now);
  slot.datagram_index = CapsuleSlot::kParked;
  // Two switches may redirect to each other for a while.
  may_resend_at_once &= slot.progress.redirect_count < CapsuleSlot::kMaxSmallCount;
  slot.progress.redirect_count += may_resend_at_once ? 1 : 0;
  const TimePoint start_time = slot.start_time.Expand(now);
  TimePoint deadline = start_time + options_.timeout;
  if (slot.progress.GetStatus() == ReplyStatus::kAccessDenied) {
    deadline = std::min(deadline, (is_first_denial ? now : start_time) + kDeniedTimeout);
  }
  parked_.Add(*slot.route, {start_time, deadline, slot_index, slot.generation}, may_resend_at_once,
              now);
  ScheduleTimers(parked_.GetNextDeadline());
}

size_t Channel::Impl::ResendParked(TimePoint now) {
  parked_.TakeDue(now, due_entries_);
  for (const client::ParkedCapsules::Entry& entry : due_entries_) {
    CapsuleSlot& slot = slots_[entry.slot_index];
    // The reply to an earlier attempt may have completed it.
    if (slot.generation != entry.slot_generation || slot.datagram_index != CapsuleSlot::kParked) {
      continue;
    }
    slot.datagram_index = CapsuleSlot::kNotWaiting;
    if (now < entry.deadline) {
      Dispatch(entry.slot_index);
    } else {
      const bool is_denied = slot.progress.GetStatus() == ReplyStatus::kAccessDenied;
      CompleteWithoutReply(entry.slot_index,
                           is_denied ? Outcome::kRejected : Outcome::kUnavailable);
    }
  }
  return due_entries_.size();
}

}  // namespace capsule
