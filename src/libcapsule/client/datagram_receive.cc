// What a DatagramTransport learns from answers.
#include <algorithm>

#include "client/datagram_transport.h"

namespace capsule::client {
namespace {

// A round trip that exceeds the shortest by this fraction of ChannelOptions::timeout shows a queue.
constexpr int kQueueingTimeoutDivisor = 10;

}  // namespace

void DatagramTransport::EndFlight(SentDatagram& datagram) {
  if (!std::exchange(datagram.is_in_flight, false)) return;
  Destination& destination = *datagram.destination;
  --destination.in_flight_count;
  if (destination.is_blocked) SetBatchDeadline(destination, TimePoint());
}

void DatagramTransport::RemoveDatagram(uint32_t index) {
  if (sent_[index].sender_id == 0) --sender_id_request_count_;
  EndFlight(sent_[index]);
  sent_.Remove(index);
  if (sent_.empty() && blocked_count_ == 0) next_timer_deadline_ = TimePoint::max();
}

void DatagramTransport::AbandonAttempt(CapsuleSlot& slot) {
  slot.progress.stage = CapsuleSlot::Stage::kNotWaiting;
  if (--sent_[slot.attempt_index].waiting_count == 0) RemoveDatagram(slot.attempt_index);
}

void DatagramTransport::EndAnsweredAttempt(CapsuleSlot& slot, const wire::ReplyHeader& header,
                                           Word source, TimePoint now) {
  slot.progress.stage = CapsuleSlot::Stage::kNotWaiting;
  SentDatagram& datagram = sent_[slot.attempt_index];
  if ((header.flags & (wire::kRelayFlag | wire::kRelayOnlyFlag)) == wire::kRelayFlag &&
      WasExecuted(header.status)) [[unlikely]] {
    RecordRelayTrial(*datagram.destination, header, source, now);
  }
  RecordAnswer(datagram, header.flags, now);
  datagram.reply_flags |= header.flags;
  if (--datagram.waiting_count == 0) RemoveAnsweredDatagram(slot.attempt_index, now);
}

[[gnu::noinline]] void DatagramTransport::RecordRelayTrial(Destination& destination,
                                                           const wire::ReplyHeader& header,
                                                           Word source, TimePoint now) {
  destination.RecordEndpointReply(source == destination.packed_address);
  relay_destination_ = &destination;
  relayed_request_id_ = header.request_id;
  if ((header.flags & wire::kResentFlag) != 0 && now >= suspected_loss_.expiry_time) {
    suspected_loss_ = {&destination, header.request_id, destination.window,
                       now + capsules_.options().timeout / 2};
  }
}

[[gnu::flatten]] void DatagramTransport::RemoveAnsweredDatagram(uint32_t index, TimePoint now) {
  const SentDatagram& datagram = sent_[index];
  Destination& destination = *datagram.destination;
  if ((datagram.reply_flags & wire::kResentFlag) != 0) [[unlikely]] {
    ++capsules_.counters().recovered_datagrams;
    destination.timer.RecordLoss();
    destination.RecordLoss(datagram.sequence);
    // The timeout of the other datagrams may have become shorter.
    ScheduleTimers(now);
    return RemoveDatagram(index);
  }
  const Duration round_trip = std::max(now - datagram.first_send_time, Duration::zero());
  destination.timer.RecordRoundTrip(round_trip);
  if (datagram.retransmission_count > 0) [[unlikely]] {
    dispatcher_.RecordLateReply(now);
    destination.timer.RecordNeedlessRetransmission(datagram.last_send_time -
                                                   datagram.first_send_time);
  }
  const Duration queueing_delay = round_trip - destination.timer.min_round_trip();
  if (queueing_delay > Duration(capsules_.options().timeout) / kQueueingTimeoutDivisor &&
      (datagram.reply_flags & wire::kDeferredFlag) == 0) [[unlikely]] {
    destination.window.RecordDelay();
  } else if (datagram.is_in_flight) {
    destination.window.RecordDelivery(destination.is_blocked, queueing_delay);
  }
  RemoveDatagram(index);
}

void DatagramTransport::HandleTransportStatus(const CapsuleSlot& slot, const wire::ReplyView& reply,
                                              TimePoint now) {
  SentDatagram& datagram = sent_[slot.attempt_index];
  RecordAnswer(datagram, reply.header->flags, now);
  if (reply.header->status == ReplyStatus::kUnknownSender) {
    HandleUnknownSender(slot.attempt_index, reply, now);
  } else if (datagram.is_in_flight) {
    // An endpoint that is slow or dead must not hold up the capsules that the switch answers.
    datagram.destination->window.RecordDelivery(datagram.destination->is_blocked);
    EndFlight(datagram);
  }
}

void DatagramTransport::HandleUnawaitedReply(const wire::ReplyView& reply, Word source,
                                             TimePoint now) {
  const wire::ReplyHeader& header = *reply.header;
  if (header.request_id == suspected_loss_.request_id && now < suspected_loss_.expiry_time &&
      (header.flags & wire::kResentFlag) == 0) {
    suspected_loss_.destination->window = suspected_loss_.earlier_window;
    suspected_loss_ = {};
  }
  // The direct copy of a reply may arrive after the relayed one.
  if (relay_destination_ != nullptr && header.request_id == relayed_request_id_ &&
      source != relay_destination_->packed_address) {
    relay_destination_->RecordEndpointReply(/*was_relayed=*/false);
  }
  // With a result, it answers a request for a sender ID.
  if (header.status != ReplyStatus::kUnknownSender || !reply.results.empty() ||
      !dispatcher_.HasSentOneWay()) {
    return;
  }
  Destination* destination = destinations_.FindDestination(source);
  const uint32_t generation = capsules_.MaskRequestId(header.request_id) >> kGenerationShift;
  const uint32_t last_generation = capsules_.last_generation();
  if (destination != nullptr &&
      last_generation - generation < last_generation - destination->sender_id_generation) {
    destination->sender_id = 0;
  }
}

void DatagramTransport::HandleUnknownSender(uint32_t datagram_index, const wire::ReplyView& reply,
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
    for (uint32_t index = destination.oldest; index != kNoDatagram; index = sent_[index].next) {
      if (sent_[index].sender_id == datagram.sender_id) EndFlight(sent_[index]);
    }
  }
  // If the switch forgot the sender before the first copy left, no copy was executed. Otherwise the
  // capsules wait for a late reply or for their timeout. `now` may precede the answer.
  const std::chrono::microseconds history_duration(reply.header->version);
  if (Clock::now() - datagram.first_send_time >= ShortenByClockDrift(history_duration)) return;
  for (const uint32_t slot_index : ListWaitingSlots(datagram_index)) {
    AbandonAttempt(capsules_[slot_index]);
    dispatcher_.Dispatch(slot_index);
  }
}

void DatagramTransport::AdoptSenderId(Destination& destination, uint64_t sender_id) {
  destination.sender_id = sender_id;
  destination.send_time = Clock::now();
  destination.sender_id_generation = capsules_.last_generation();
  destination.has_requested_sender_id = false;
  std::vector<Batch::Entry> entries;
  for (uint32_t next = destination.oldest; next != kNoDatagram;) {
    const uint32_t index = std::exchange(next, sent_[next].next);
    if (sent_[index].sender_id != 0) continue;
    for (const uint32_t slot_index : ListWaitingSlots(index)) {
      AbandonAttempt(capsules_[slot_index]);
      entries.push_back(Batch::MakeEntry(slot_index, capsules_[slot_index].program));
    }
  }
  destination.batch.PushFront(entries);
  SetBatchDeadline(destination, TimePoint());
}

}  // namespace capsule::client
