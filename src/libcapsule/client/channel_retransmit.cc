// What a Channel does when replies do not arrive: retransmissions and timeouts.
#include <algorithm>

#include "client/capsule_encoder.h"
#include "client/channel_impl.h"
#include "client_limits/limits.h"

namespace capsule {
namespace {

constexpr size_t kMinOverdueCapsulesPerPoll = 48;
// Checking this many capsules costs about as much as one completion.
constexpr size_t kChecksPerCapsule = 8;
// The interval between retransmissions grows to this fraction of ChannelOptions::timeout, and at
// least to kMinBackoffLimit.
constexpr int kBackoffTimeoutDivisor = 8;
// A full queue can drop three in four retransmissions, and this gives about 50 in a second.
constexpr int kLossyBackoffDivisor = 16;
// Long enough for the loss of several retransmissions in a row.
constexpr int kSilentRoundTripCount = 40;

}  // namespace

Channel::TimePoint Channel::Impl::GetSilenceDeadline(const Destination& destination) const {
  return destination.silence_start_time +
         std::max(kMinSilenceDuration,
                  std::min(kSilentRoundTripCount * destination.timer.mean_round_trip(),
                           Duration(options_.timeout) / 2));
}

void Channel::Impl::RunTimers(TimePoint now) {
  const size_t limit = std::max<int64_t>(kMinOverdueCapsulesPerPoll,
                                         (now - last_poll_time_) / kOverdueCapsuleInterval);
  TimePoint deadline = TimePoint::max();
  std::erase_if(timed_destinations_, [&](Destination* destination) {
    size_t count = 0;
    for (uint32_t index = 0; (index = destination->first_on_time) != client::kNoDatagram;) {
      const TimePoint due_time =
          sent_[index].first_send_time + GetRetransmissionTimeout(*destination);
      if (due_time > now || count >= limit) {
        deadline = std::min(deadline, due_time);
        break;
      }
      destination->first_on_time = sent_[index].next;
      count += CheckOverdueDatagram(index, now);
    }
    if (destination->is_blocked && GetSilenceDeadline(*destination) <= now) {
      ParkBlockedCapsules(*destination, limit, now);
    }
    if (destination->is_blocked) deadline = std::min(deadline, GetSilenceDeadline(*destination));
    destination->is_timed =
        destination->is_blocked || destination->first_on_time != client::kNoDatagram;
    return !destination->is_timed;
  });
  for (size_t count = 0; count < limit && sent_.GetNextCheckTime() <= now;) {
    const uint32_t index = sent_.TakeNextCheck();
    if (index != client::kNoDatagram) count += CheckOverdueDatagram(index, now);
  }
  for (size_t count = 0; count < limit && parked_.GetNextDeadline() <= now;) {
    count += ResendParked(now);
  }
  if (GetBypassDeadline() <= now) SendBypasses(now);
  next_timer_deadline_ = std::min(
      {deadline, sent_.GetNextCheckTime(), parked_.GetNextDeadline(), GetBypassDeadline()});
}

// They then follow their allocation to another switch, or complete as not executed.
void Channel::Impl::ParkBlockedCapsules(Destination& destination, size_t max_count, TimePoint now) {
  const size_t count = std::min(destination.batch.size(), max_count);
  for (const auto entry : destination.batch.GetFront(count)) {
    const uint32_t slot_index = client::Batch::GetSlotIndex(entry);
    CapsuleSlot& slot = slots_[slot_index];
    // An earlier silence, which has ended, does not count against a capsule that was never sent.
    if (slot.progress.attempt_count == 0 && slot.progress.GetStatus() == ReplyStatus::kOk &&
        slot.start_time.Expand(now) < destination.latest_answered_send_time) {
      slot.progress.has_start_time = false;
    }
    Park(slot_index);
  }
  destination.batch.PopFront(count);
  destination.max_batch_size = UINT32_MAX;
  if (destination.batch.size() == 0) SetBlocked(destination, /*is_blocked=*/false, now);
}

Channel::Impl::SlotIndexes Channel::Impl::ListWaitingSlots(uint32_t datagram_index) {
  const std::span slot_indexes = sent_[datagram_index].GetSlotIndexes();
  for (const uint32_t slot_index : slot_indexes) Prefetch(&slots_[slot_index]);
  SlotIndexes waiting_indexes;
  for (const uint32_t slot_index : slot_indexes) {
    if (slots_[slot_index].datagram_index == datagram_index) waiting_indexes.push_back(slot_index);
  }
  return waiting_indexes;
}

size_t Channel::Impl::CheckOverdueDatagram(uint32_t index, TimePoint now) {
  const SlotIndexes slot_indexes = ListWaitingSlots(index);
  const size_t waiting_count = std::ranges::count_if(
      slot_indexes, [&](uint32_t slot_index) { return CheckOverdueCapsule(slot_index, now); });
  if (waiting_count == 0) return slot_indexes.size();

  const SentDatagram& datagram = sent_[index];
  Destination& destination = *datagram.destination;
  const std::optional<uint32_t> queued_count =
      socket_->CountQueuedDatagrams(wire::UnpackAddress(destination.packed_address));
  // Rings lose nothing, so the endpoint is probably slow, and copies would slow it further.
  const bool is_local = queued_count && !socket_->has_remote_peer() && !destination.IsRelayed();
  if (is_local) destination.timer.RecordNeedlessRetransmission(client::kMaxRetransmissionFloor);
  const Duration timeout = GetRetransmissionTimeout(destination);
  // Retransmissions follow 1, 2, 3, 6, 18, 66, ... timeouts after `start_time`. On a path that
  // loses datagrams, that leaves too few before the capsule's timeout, so the interval grows
  // slowly.
  const bool is_probably_lost = datagram.is_in_flight && destination.window.has_seen_loss();
  const auto get_backoff = [&](TimePoint start_time) {
    const Duration limit =
        std::max(kMinBackoffLimit, Duration(options_.timeout) / kBackoffTimeoutDivisor);
    const Duration age = now - start_time;
    return std::max(
        timeout,
        std::min(is_probably_lost ? age / kLossyBackoffDivisor : 3 * (age - 2 * timeout), limit));
  };
  const bool is_queued =
      queued_count >= destination.next_sequence - datagram.sequence ||
      (is_local && (now < datagram.first_send_time + timeout || IsQueuedAtEndpoint(datagram, now)));
  // If the switch has answered a datagram that was sent no earlier, this one was probably dropped.
  // If not, the switch is dead, descheduled or has a queue, and one datagram at a time suffices to
  // find out when it answers again.
  bool should_retransmit =
      !is_queued && destination.latest_answered_send_time >= datagram.last_send_time;
  if (!is_queued && !should_retransmit &&
      (now >= destination.next_probe_time ||
       destination.silence_start_time > destination.last_probe_time)) {
    destination.last_probe_time = now;
    should_retransmit = true;
    destination.next_probe_time = now + get_backoff(destination.silence_start_time);
  }
  const Duration interval = get_backoff(datagram.first_send_time);
  TimePoint check_time = std::min<TimePoint>(now < datagram.first_send_time + timeout
                                                 ? datagram.first_send_time + timeout
                                                 : now + interval,
                                             datagram.first_send_time + options_.timeout);
  for (const uint32_t slot_index : ListWaitingSlots(index)) {
    check_time = std::min(check_time, GetBypassTime(slots_[slot_index]));
  }
  sent_.ScheduleCheck(index, check_time);
  if (!should_retransmit) {
    return slot_indexes.size() - waiting_count + waiting_count / kChecksPerCapsule + 1;
  }
  Retransmit(index, now);
  return slot_indexes.size();
}

bool Channel::Impl::IsQueuedAtEndpoint(const SentDatagram& datagram, TimePoint now) const {
  return !datagram.is_in_flight && now < late_reply_time_ + options_.retry_interval;
}

bool Channel::Impl::CheckOverdueCapsule(uint32_t slot_index, TimePoint now) {
  CapsuleSlot& slot = slots_[slot_index];
  CapsuleSlot::Progress& progress = slot.progress;
  const SentDatagram& datagram = sent_[slot.datagram_index];
  const TimePoint start_time =
      progress.unanswered_count > 0 ? slot.start_time.Expand(now) : datagram.first_send_time;
  // Deliver reports a lost epoch or a released allocation.
  const bool has_ended = now >= start_time + options_.timeout ||
                         !slot.route->IsCurrent(slot.route_generation, slot.epoch);
  const bool has_moved = slot.route->GetUsableAddress() != datagram.destination->packed_address;
  const bool may_have_executed = datagram.sender_id != 0;
  const Duration retry_interval =
      options_.retry_interval * (1 << std::min<int>(progress.unanswered_count, 2));
  const bool needs_new_attempt =
      may_have_executed ? progress.idempotent &&
                              (!datagram.is_in_flight || (has_moved && !slot.WritesMemory())) &&
                              now >= datagram.first_send_time + retry_interval &&
                              !IsQueuedAtEndpoint(datagram, now)
                        : has_moved;
  const bool bypasses = ShouldBypass(slot);
  if (!has_ended && !needs_new_attempt && !bypasses) return true;
  AbandonAttempt(slot);
  if (may_have_executed && progress.unanswered_count < CapsuleSlot::kMaxSmallCount) {
    ++progress.unanswered_count;
  }
  if (bypasses) {
    StartBypass(slot_index);
  } else if (has_ended) {
    CompleteWithoutReply(slot_index, Outcome::kTimeout);
  } else {
    Dispatch(slot_index);
  }
  return false;
}

void Channel::Impl::Retransmit(uint32_t index, TimePoint now) {
  SentDatagram& datagram = sent_[index];
  const Destination& destination = *datagram.destination;
  datagram.last_send_time = now;
  if (datagram.retransmission_count < UINT8_MAX) ++datagram.retransmission_count;
  ++counters_.retransmitted_datagrams;
  const wire::SenderRecord sender = wire::MakeSenderRecord(
      datagram.sender_id, datagram.sequence,
      std::min(sent_[destination.oldest].sequence, destination.first_unread_sequence));
  wire::RequestWriter::Storage storage;
  // The capsules that still wait take no more room than all of them did. An endpoint's reply may
  // have been lost at a NAT, so this one is asked for both ways.
  client::CapsuleEncoder encoder(storage, sender, extensions_);
  for (const uint32_t slot_index : ListWaitingSlots(index)) {
    const CapsuleSlot& slot = slots_[slot_index];
    const uint64_t request_id = slot.GetRequestId(slot_index, slot.progress.attempt_count);
    encoder.AppendCapsule(slot, request_id ^ request_id_mask_,
                          wire::kResentFlag | wire::kRelayFlag);
  }
  if (encoder.empty()) return;
  client::StagedSend(*socket_)
      .OpenBuffer(wire::UnpackAddress(destination.packed_address))
      .AppendDatagram(encoder.FinishDatagram());
}

}  // namespace capsule
