// The receive path of a Channel: datagrams, replies and completions.
#include <algorithm>

#include "client/channel_impl.h"

namespace capsule {
namespace {

// Bounds one Poll when the socket is flooded.
constexpr uint32_t kMaxReceiveCallCount = 256;

}  // namespace

inline void Channel::Impl::ReserveCompletions(size_t added_count) {
  const size_t count = completed_count_ + added_count;
  if (completions_.size() < count) completions_.resize(count);
  if (completed_slots_.size() < count) completed_slots_.resize(count);
}

inline Completion& Channel::Impl::AddCompletion(uint32_t slot_index, const CapsuleSlot& slot) {
  completed_slots_[completed_count_] = slot_index;
  Completion& completion = completions_[completed_count_++];
  completion.tag = slot.tag;
  completion.attempt_count = std::min<uint32_t>(slot.progress.attempt_count, UINT8_MAX);
  completion.epoch = slot.epoch;
  return completion;
}

void Channel::Impl::Fail(uint32_t slot_index, Outcome outcome) {
  const CapsuleSlot& slot = slots_[slot_index];
  // "Not executed" would be false if an earlier attempt, which got no answer, was executed.
  const bool is_unknown = slot.progress.unanswered_count > 0 && outcome >= Outcome::kThrottled;
  ReserveCompletions(1);
  Completion& completion = AddCompletion(slot_index, slot);
  completion.outcome = is_unknown ? Outcome::kTimeout : outcome;
  completion.status = slot.progress.status;
  completion.instruction_index = 0;
  completion.version = 0;
  completion.results = {};
  completion.payload = {};
  completion.trace = {};
}

[[gnu::always_inline]] inline void Channel::Impl::HandleReply(const wire::ReplyView& reply,
                                                              Word source) {
  // A copy, which the stores below cannot alias.
  const wire::ReplyHeader header = *reply.header;
  const uint32_t slot_index = header.request_id & client::kSlotIndexMask;
  if (slot_index >= slots_.size() ||
      !slots_[slot_index].IsAwaiting(header.request_id ^ request_id_mask_)) [[unlikely]] {
    ++counters_.duplicate_replies;
    return;
  }
  CapsuleSlot& slot = slots_[slot_index];
  bool is_from_switch = false;
  if (WasExecuted(header.status) && slot.progress.attempt_count == 1 &&
      slot.timer_group != CapsuleSlot::kParked) [[likely]] {
    const client::SendRecord send = timers_.GetGroup(slot.timer_group).send;
    is_from_switch = source == send.destination->packed_address;
    send.destination->resend_limiter.RecordAnswer(send.time);
    timers_.Remove(std::exchange(slot.timer_group, CapsuleSlot::kNotWaiting));
  } else if (HandleUnusualReply(slot_index, *reply.header, reply.GetMovedAddress(), source)) {
    // An earlier attempt may have gone to a switch that the allocation has left.
    is_from_switch = destinations_.Contains(source);
  } else {
    return;
  }
  if (!parked_.IsEmpty()) [[unlikely]] {
    parked_.Release(*slot.route);
  }
  Completion& completion = AddCompletion(slot_index, slot);
  completion.outcome = header.status >= ReplyStatus::kIndexOutOfRange ? Outcome::kFaulted
                       : is_from_switch                               ? Outcome::kReplied
                                                                      : Outcome::kEndpointReplied;
  completion.status = header.status;
  completion.instruction_index = header.instruction_index;
  completion.version = header.version;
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
    if (slot_index < slots_.size()) __builtin_prefetch(&slots_[slot_index]);
  }
  if (!reader.IsComplete()) ++counters_.malformed_datagrams;
}

void Channel::Impl::HandleDatagram(const wire::Datagram& datagram) {
  if (datagram.bytes.empty() || datagram.bytes.size() > kMaxDatagramBytes) return;
  const client::ReplyArena::Position arena_end = arena_.end();
  const size_t earlier_count = completed_count_;
  const Word source = wire::PackAddress(datagram.peer);
  ReserveCompletions(datagram.bytes.size() / sizeof(wire::ReplyHeader));
  // One copy of the datagram costs less than a copy of variable length for each reply.
  wire::RecordReader reader(arena_.Add(datagram.bytes));
  while (const auto reply = reader.ReadReply()) HandleReply(*reply, source);
  if (completed_count_ == earlier_count) return arena_.Truncate(arena_end);
  socket_->ConfirmPeer(datagram.peer);
}

void Channel::Impl::ReceiveReplies(TimePoint now) {
  thread_local wire::ReceiveBuffer buffer;
  for (uint32_t call_count = 0; call_count < kMaxReceiveCallCount; ++call_count) {
    const std::span<const wire::Datagram> datagrams = socket_->Receive(buffer, now);
    for (const wire::Datagram& datagram : datagrams) PrefetchSlots(datagram);
    for (const wire::Datagram& datagram : datagrams) HandleDatagram(datagram);
    if (!buffer.IsFull()) break;
  }
}

}  // namespace capsule
