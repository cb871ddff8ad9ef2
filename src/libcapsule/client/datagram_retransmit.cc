// What a DatagramTransport does when replies do not arrive: retransmissions and timeouts.
#include <algorithm>

#include "client/capsule_encoder.h"
#include "client/datagram_transport.h"
#include "client_limits/limits.h"

namespace capsule::client {
namespace {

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

TimePoint DatagramTransport::GetSilenceDeadline(const Destination& destination) const {
  const Duration timeout = capsules_.options().timeout;
  const Duration min_duration = destination.path_delay.ExtendTimeout(kMinSilenceDuration, timeout);
  // Without a sender ID nothing executes, however many refusals arrive.
  if (destination.sender_id == 0) return destination.block_time + min_duration;
  return destination.silence_start_time +
         std::max(
             min_duration,
             std::min(kSilentRoundTripCount * destination.timer.mean_round_trip(), timeout / 2));
}

TimePoint DatagramTransport::GetBlockedDeadline(const Destination& destination) const {
  // A lane may arrive during the pause.
  return destination.is_paused
             ? std::min(destination.pause_end_time, destination.send_time + kLaneCheckInterval)
             : GetSilenceDeadline(destination);
}

void DatagramTransport::RunTimers(size_t max_count, TimePoint now) {
  if (now < next_timer_deadline_) return;
  TimePoint deadline = TimePoint::max();
  std::erase_if(timed_destinations_, [&](Destination* destination) {
    size_t count = 0;
    for (uint32_t index = 0; (index = destination->first_on_time) != kNoDatagram;) {
      const TimePoint due_time =
          sent_[index].first_send_time + GetRetransmissionTimeout(*destination);
      if (due_time > now || count >= max_count) {
        deadline = std::min(deadline, due_time);
        break;
      }
      destination->first_on_time = sent_[index].next;
      count += CheckOverdueDatagram(index, now);
    }
    if (destination->is_blocked && GetBlockedDeadline(*destination) <= now) {
      destination->is_paused ? SetBatchDeadline(*destination, TimePoint())
                             : ParkBlockedCapsules(*destination, max_count, now);
    }
    if (destination->is_blocked) deadline = std::min(deadline, GetBlockedDeadline(*destination));
    destination->is_timed = destination->is_blocked || destination->first_on_time != kNoDatagram;
    return !destination->is_timed;
  });
  for (size_t count = 0; count < max_count && sent_.GetNextCheckTime() <= now;) {
    const uint32_t index = sent_.TakeNextCheck();
    if (index != kNoDatagram) count += CheckOverdueDatagram(index, now);
  }
  next_timer_deadline_ = std::min(deadline, sent_.GetNextCheckTime());
}

// They then follow their allocation to another switch, or complete as not executed.
void DatagramTransport::ParkBlockedCapsules(Destination& destination, size_t max_count,
                                            TimePoint now) {
  const size_t count = std::min(destination.batch.size(), max_count);
  for (const auto entry : destination.batch.GetFront(count)) {
    const uint32_t slot_index = Batch::GetSlotIndex(entry);
    CapsuleSlot& slot = capsules_[slot_index];
    if (destination.sender_id == 0 || slot.flow->timeout_time > slot.start_time.Expand(now)) {
      slot.progress.has_start_time = true;
    } else if (slot.progress.attempt_count == 0 && slot.progress.status == ReplyStatus::kOk &&
               slot.start_time.Expand(now) < destination.latest_answered_send_time) {
      // An earlier silence, which has ended, does not count against a capsule that was never sent.
      slot.progress.has_start_time = false;
    }
    dispatcher_.Park(slot_index);
  }
  destination.batch.PopFront(count);
  destination.max_batch_size = UINT32_MAX;
  if (destination.batch.size() == 0) SetBlocked(destination, /*is_blocked=*/false, now);
}

DatagramTransport::SlotIndexes DatagramTransport::ListWaitingSlots(uint32_t datagram_index) {
  const std::span slot_indexes = sent_[datagram_index].GetSlotIndexes();
  for (const uint32_t slot_index : slot_indexes) Prefetch(&capsules_[slot_index]);
  SlotIndexes waiting_indexes;
  for (const uint32_t slot_index : slot_indexes) {
    const CapsuleSlot& slot = capsules_[slot_index];
    if (slot.progress.stage == CapsuleSlot::Stage::kInDatagram &&
        slot.attempt_index == datagram_index)
      waiting_indexes.push_back(slot_index);
  }
  return waiting_indexes;
}

size_t DatagramTransport::CheckOverdueDatagram(uint32_t index, TimePoint now) {
  const SlotIndexes slot_indexes = ListWaitingSlots(index);
  const size_t waiting_count = std::ranges::count_if(
      slot_indexes, [&](uint32_t slot_index) { return CheckOverdueCapsule(slot_index, now); });
  if (waiting_count == 0) return slot_indexes.size();

  const SentDatagram& datagram = sent_[index];
  const Attempt attempt = MakeAttempt(datagram);
  Destination& destination = *datagram.destination;
  const Duration timeout = GetRetransmissionTimeout(destination);
  // Retransmissions follow 1, 2, 3, 6, 18, 66, ... timeouts after `start_time`. On a path that
  // loses datagrams, that leaves too few before the capsule's timeout, so the interval grows
  // slowly.
  const bool is_probably_lost = datagram.is_in_flight && destination.window.has_seen_loss();
  const auto get_backoff = [&](TimePoint start_time) {
    const Duration limit =
        std::max(kMinBackoffLimit, Duration(capsules_.options().timeout) / kBackoffTimeoutDivisor);
    const Duration age = now - start_time;
    return std::max(
        timeout,
        std::min(is_probably_lost ? age / kLossyBackoffDivisor : 3 * (age - 2 * timeout), limit));
  };
  // If the switch has answered a datagram that was sent no earlier, this one was probably dropped.
  // If not, the switch is dead, descheduled or has a queue, and one datagram at a time suffices to
  // find out when it answers again.
  bool should_retransmit = destination.latest_answered_send_time >= datagram.last_send_time;
  if (!should_retransmit && (now >= destination.next_probe_time ||
                             destination.silence_start_time > destination.last_probe_time)) {
    destination.last_probe_time = now;
    should_retransmit = true;
    destination.next_probe_time = now + get_backoff(destination.silence_start_time);
  }
  const Duration interval = get_backoff(datagram.first_send_time);
  TimePoint check_time = std::min<TimePoint>(
      now < datagram.first_send_time + timeout ? datagram.first_send_time + timeout
                                               : now + interval,
      datagram.first_send_time + capsules_.options().timeout);
  for (const uint32_t slot_index : ListWaitingSlots(index)) {
    check_time =
        std::min(check_time, dispatcher_.GetBypassTime(capsules_[slot_index], &attempt, now));
  }
  sent_.ScheduleCheck(index, check_time);
  if (!should_retransmit) {
    return slot_indexes.size() - waiting_count + waiting_count / kChecksPerCapsule + 1;
  }
  Retransmit(index, now);
  return slot_indexes.size();
}

bool DatagramTransport::CheckOverdueCapsule(uint32_t slot_index, TimePoint now) {
  CapsuleSlot& slot = capsules_[slot_index];
  const Attempt attempt = GetAttempt(slot);
  const Dispatcher::Verdict verdict = dispatcher_.CheckUnansweredAttempt(slot, attempt, now);
  if (verdict == Dispatcher::Verdict::kWait) return true;
  AbandonAttempt(slot);
  dispatcher_.ReplaceAttempt(slot_index, attempt, verdict);
  return false;
}

void DatagramTransport::Retransmit(uint32_t index, TimePoint now) {
  SentDatagram& datagram = sent_[index];
  const Destination& destination = *datagram.destination;
  datagram.last_send_time = now;
  if (datagram.retransmission_count < UINT8_MAX) ++datagram.retransmission_count;
  ++capsules_.counters().retransmitted_datagrams;
  const wire::SenderRecord sender = wire::MakeSenderRecord(datagram.sender_id, datagram.sequence,
                                                           sent_[destination.oldest].sequence);
  wire::RequestWriter::Storage storage;
  // The capsules that still wait take no more room than all of them did. An endpoint's reply may
  // have been lost at a NAT, so this one is asked for both ways.
  CapsuleEncoder encoder(storage, sender, capsules_);
  for (const uint32_t slot_index : ListWaitingSlots(index)) {
    const CapsuleSlot& slot = capsules_[slot_index];
    const uint64_t request_id = slot.GetRequestId(slot_index, slot.progress.attempt_count);
    encoder.AppendCapsule(slot, request_id, wire::kResentFlag | wire::kRelayFlag);
  }
  if (encoder.empty()) return;
  StagedSend(socket_)
      .OpenBuffer(wire::UnpackAddress(destination.packed_address))
      .AppendDatagram(encoder.FinishDatagram());
}

}  // namespace capsule::client
