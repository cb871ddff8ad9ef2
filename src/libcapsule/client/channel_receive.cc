// The receive path of a Channel: datagrams, replies and completions.
#include <algorithm>

#include "base/thread_instance.h"
#include "client/channel_impl.h"

namespace capsule {
namespace {

// Bounds one Poll when the socket is flooded.
constexpr uint32_t kMaxReceiveCallCount = 256;
// A round trip that exceeds the shortest by this fraction of ChannelOptions::timeout shows a queue.
constexpr int kQueueingTimeoutDivisor = 10;

// Fewer slots are in the processor's cache.
constexpr size_t kMinPendingCountToPrefetch = 16;

}  // namespace

inline Completion& Channel::Impl::AddCompletion(uint32_t slot_index, const CapsuleSlot& slot) {
  if (completed_count_ == completions_.size()) [[unlikely]] {
    completions_.emplace_back();
    completed_slots_.resize(std::max(completed_slots_.size(), completions_.size()));
  }
  completed_slots_[completed_count_] = slot_index;
  Completion& completion = completions_[completed_count_++];
  completion.tag = slot.tag;
  completion.attempt_count = std::min<uint32_t>(slot.progress.attempt_count, UINT8_MAX);
  completion.epoch = slot.epoch;
  return completion;
}

void Channel::Impl::CompleteWithoutReply(uint32_t slot_index, Outcome outcome) {
  const CapsuleSlot& slot = slots_[slot_index];
  // "Not executed" would be false if an earlier attempt, which got no answer, was executed.
  const bool is_unknown = slot.progress.unanswered_count > 0 && outcome >= Outcome::kThrottled;
  Completion& completion = AddCompletion(slot_index, slot);
  completion.outcome = is_unknown ? Outcome::kTimeout : outcome;
  completion.status = slot.progress.GetStatus();
  completion.instruction_index = 0;
  completion.bypassed = false;
  completion.version = 0;
  completion.results = {};
  completion.payload = {};
  completion.trace = {};
}

void Channel::Impl::EndFlight(SentDatagram& datagram) {
  if (!std::exchange(datagram.is_in_flight, false)) return;
  Destination& destination = *datagram.destination;
  --destination.in_flight_count;
  if (destination.is_blocked) SetBatchDeadline(destination, TimePoint());
}

void Channel::Impl::RemoveDatagram(uint32_t index) {
  if (sent_[index].sender_id == 0) --sender_id_request_count_;
  EndFlight(sent_[index]);
  sent_.Remove(index);
  if (sent_.empty())
    next_timer_deadline_ = std::min(parked_.GetNextDeadline(), GetBypassDeadline());
}

void Channel::Impl::AbandonAttempt(CapsuleSlot& slot) {
  const uint32_t index = std::exchange(slot.datagram_index, CapsuleSlot::kNotWaiting);
  if (index < CapsuleSlot::kBypassing && --sent_[index].waiting_count == 0) RemoveDatagram(index);
}

[[gnu::flatten]] void Channel::Impl::RemoveAnsweredDatagram(uint32_t index, TimePoint now) {
  const SentDatagram& datagram = sent_[index];
  Destination& destination = *datagram.destination;
  if ((datagram.reply_flags & wire::kResentFlag) != 0) [[unlikely]] {
    ++counters_.recovered_datagrams;
    destination.timer.RecordLoss();
    destination.RecordLoss(datagram.sequence);
    // The timeout of the other datagrams may have become shorter.
    ScheduleTimers(now);
    return RemoveDatagram(index);
  }
  const Duration round_trip = std::max(now - datagram.first_send_time, Duration::zero());
  destination.timer.RecordRoundTrip(round_trip);
  if (datagram.retransmission_count > 0) [[unlikely]] {
    late_reply_time_ = now;
    destination.timer.RecordNeedlessRetransmission(datagram.last_send_time -
                                                   datagram.first_send_time);
  }
  const Duration queueing_delay = round_trip - destination.timer.min_round_trip();
  if (queueing_delay > Duration(options_.timeout) / kQueueingTimeoutDivisor &&
      (datagram.reply_flags & wire::kDeferredFlag) == 0) [[unlikely]] {
    destination.window.RecordDelay();
  } else if (datagram.is_in_flight) {
    destination.window.RecordDelivery(destination.is_blocked, queueing_delay);
  }
  RemoveDatagram(index);
}

[[gnu::always_inline]] inline void Channel::Impl::HandleReply(const wire::ReplyView& reply,
                                                              Word source, TimePoint now) {
  // A copy, which the stores below cannot alias.
  const wire::ReplyHeader header = *reply.header;
  const uint32_t slot_index = header.request_id & client::kSlotIndexMask;
  const uint64_t request_id = header.request_id ^ request_id_mask_;
  if (slot_index >= slots_.size() || !slots_[slot_index].IsAwaiting(request_id)) [[unlikely]] {
    // The channel asks for two copies of an endpoint's first replies, and for several sender IDs.
    if ((header.flags & wire::kRelayFlag) == 0 && header.status != ReplyStatus::kUnknownSender) {
      ++counters_.duplicate_replies;
    }
    if (one_way_samples_ != nullptr && !WasExecuted(header.status))
      HandleOneWayRefusal(reply, source);
    if (header.request_id == suspected_loss_.request_id && now < suspected_loss_.expiry_time &&
        (header.flags & wire::kResentFlag) == 0) {
      suspected_loss_.destination->window = suspected_loss_.earlier_window;
      suspected_loss_ = {};
    }
    // The direct copy of a reply may arrive after the relayed one.
    if (Destination* destination = relay_destination_; destination != nullptr &&
                                                       header.request_id == relayed_request_id_ &&
                                                       source != destination->packed_address) {
      destination->RecordEndpointReply(/*was_relayed=*/false);
    }
    return;
  }
  CapsuleSlot& slot = slots_[slot_index];
  const bool is_from_endpoint = (header.flags & wire::kEndpointFlag) != 0;
  if (slot.progress.retry_on_reply && !is_from_endpoint && header.status == ReplyStatus::kOk)
      [[unlikely]] {
    wire::ReplyHeader refusal = header;
    refusal.status = ReplyStatus::kBusy;
    HandleRefusalOrEarlierReply(slot_index, {&refusal, {}, {}}, source, now);
    return;
  }
  if (WasExecuted(header.status) && slot.IsLatestAttempt(request_id)) [[likely]] {
    if ((header.flags & (wire::kRelayFlag | wire::kRelayOnlyFlag)) == wire::kRelayFlag)
        [[unlikely]] {
      Destination& destination = *sent_[slot.datagram_index].destination;
      destination.RecordEndpointReply(source == destination.packed_address);
      relay_destination_ = &destination;
      relayed_request_id_ = header.request_id;
      if ((header.flags & wire::kResentFlag) != 0 && now >= suspected_loss_.expiry_time) {
        suspected_loss_ = {&destination, header.request_id, destination.window,
                           now + options_.timeout / 2};
      }
    }
    EndAnsweredAttempt(slot, header.flags, now);
  } else if (!HandleRefusalOrEarlierReply(slot_index, reply, source, now)) {
    return;
  }
  if (!parked_.IsEmpty()) [[unlikely]] {
    parked_.Release(*slot.route);
    ScheduleTimers(parked_.GetNextDeadline());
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

void Channel::Impl::PrefetchSlots(const wire::Datagram& datagram) {
  wire::RecordReader reader(datagram.bytes);
  while (const auto reply = reader.ReadReply()) {
    const uint32_t slot_index = reply->header->request_id & client::kSlotIndexMask;
    if (slot_index < slots_.size()) Prefetch(&slots_[slot_index]);
  }
}

[[gnu::always_inline]] inline void Channel::Impl::HandleDatagram(const wire::Datagram& datagram,
                                                                 TimePoint now) {
  std::span<const std::byte> bytes = datagram.bytes;
  if (wire::IsFragment(bytes)) [[unlikely]] {
    if (reassembler_ == nullptr) reassembler_ = std::make_unique<wire::Reassembler>();
    bytes = reassembler_->AddFragment(datagram);
    if (bytes.empty()) return;
  }
  const wire::DatagramHeader* header = wire::FindDatagramHeader(bytes);
  if (header == nullptr) [[unlikely]] {
    ++counters_.malformed_datagrams;
    return;
  }
  const client::ReplyArena::Position arena_end = arena_.end();
  const size_t earlier_count = completed_count_;
  const Word source = wire::PackAddress(datagram.peer);
  // One copy of the datagram costs less than a copy of variable length for each reply.
  wire::RecordReader reader(arena_.Add(bytes.first(header->size)));
  do {
    while (const auto reply = reader.ReadReply()) HandleReply(*reply, source, now);
  } while (!reader.IsComplete() && AnswerClockQuery(reader, datagram.peer));
  if (!reader.IsComplete()) ++counters_.malformed_datagrams;
  if (completed_count_ == earlier_count) return arena_.Truncate(arena_end);
  socket_->ConfirmPeer(datagram.peer);
}

void Channel::Impl::ReceiveReplies(TimePoint now) {
  wire::ReceiveBuffer& buffer = ThreadInstance<wire::ReceiveBuffer>::GetObject();
  for (uint32_t call_count = 0; call_count < kMaxReceiveCallCount; ++call_count) {
    const std::span<const wire::Datagram> datagrams = socket_->Receive(buffer, now);
    if (slots_.used_count() >= kMinPendingCountToPrefetch) {
      for (const wire::Datagram& datagram : datagrams) PrefetchSlots(datagram);
    }
    for (const wire::Datagram& datagram : datagrams) HandleDatagram(datagram, now);
    if (!buffer.IsFull()) break;
  }
}

}  // namespace capsule
