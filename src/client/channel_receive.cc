// The receive path of a Channel: replies, resends and timeouts.
#include <algorithm>
#include <array>

#include "client/allocation_tracker.h"
#include "client/channel_impl.h"

namespace capsule {
namespace {

using client::CapsuleSlot;
using client::SlotState;

// The delays before successive resends of a capsule that was not executed. A move pauses an
// allocation for a few hundred microseconds. The last delay repeats.
constexpr std::array kBackoffDelaysUs = {0, 50, 100, 100, 200, 400, 800, 2000, 5000, 20000};
// A denied capsule is resent for about 100 ms, in case the watch is bringing a rotated token.
constexpr uint32_t kMaxDeniedBackoffCount = 14;
// Bounds one Poll when the socket is flooded.
constexpr uint32_t kMaxReceiveCallCount = 256;

void IncrementSaturating(uint8_t& count) { count += count < UINT8_MAX; }

}  // namespace

void Channel::Impl::ReceiveReplies() {
  thread_local wire::ReceiveBuffer buffer;
  for (uint32_t call_count = 0; call_count < kMaxReceiveCallCount; ++call_count) {
    for (const wire::Datagram& datagram : socket_->Receive(buffer)) {
      if (HandleDatagram(datagram)) shared_->inboxes[1 - index_].Add(datagram);
    }
    if (!buffer.IsFull()) break;
  }
  if (client::Inbox& inbox = shared_->inboxes[index_]; !inbox.IsEmpty()) {
    inbox.TakeAll(inbox_entries_);
    for (const client::Inbox::Entry& entry : inbox_entries_) HandleDatagram(entry.GetDatagram());
  }
}

bool Channel::Impl::HandleDatagram(const wire::Datagram& datagram) {
  const bool has_sibling = shared_->has_sibling.load(std::memory_order_relaxed);
  const auto is_own = [&](const wire::ReplyView& reply) {
    return !has_sibling || client::GetChannelIndex(reply.header->request_id) == index_;
  };
  bool has_own_reply = false;
  bool has_other_reply = false;
  // A first pass overlaps the cache misses of the datagram's slots.
  wire::RecordReader reader(datagram.bytes);
  while (const auto reply = reader.ReadReply()) {
    if (is_own(*reply)) slots_.Prefetch(reply->header->request_id);
    (is_own(*reply) ? has_own_reply : has_other_reply) = true;
  }
  if (!reader.IsComplete()) ++counters_.malformed_datagrams;
  if (!has_own_reply) return has_other_reply;
  reader = wire::RecordReader(datagram.bytes);
  while (const auto reply = reader.ReadReply()) {
    if (is_own(*reply)) HandleReply(*reply, datagram.peer);
  }
  return has_other_reply;
}

void Channel::Impl::HandleReply(const wire::ReplyView& reply, Address source) {
  const wire::ReplyHeader& header = *reply.header;
  CapsuleSlot* slot = slots_.Find(header.request_id);
  if (slot == nullptr || slot->state < SlotState::kSent) [[unlikely]] {
    ++counters_.duplicate_replies;
    return;
  }
  if (!WasExecuted(header.status)) [[unlikely]] {
    // Only the switch that got the latest attempt can say that it was not executed.
    if (slot->state == SlotState::kSent && header.request_id == slot->GetRequestId() &&
        source == slot->destination) {
      HandleRefusal(*slot, reply);
    } else {
      ++counters_.duplicate_replies;
    }
    return;
  }
  timers_.Remove(*slot);
  slot->state = SlotState::kIdle;
  slot->status = header.status;
  slot->version = header.version;
  slot->instruction_index = header.instruction_index;
  if (header.status >= ReplyStatus::kIndexOutOfRange) {
    slot->outcome = Outcome::kFaulted;
  } else {
    slot->outcome = source == slot->destination ? Outcome::kReplied : Outcome::kEndpointReplied;
  }
  slot->wire_flags = header.flags;
  slot->SetContents(reply.results, reply.payload);
  completed_.push_back(slot);
}

void Channel::Impl::HandleRefusal(CapsuleSlot& slot, const wire::ReplyView& reply) {
  timers_.Remove(slot);
  slot.status = reply.header->status;
  const auto update_tracker = [&slot](auto update) {
    // Only the first of a batch of refusals takes the tracker's lock.
    const client::RouteState route = slot.route->Load();
    if (route.GetSwitchAddress() != slot.destination) return;
    if (const auto tracker = slot.route->FindTracker(slot.target.allocation_id)) update(*tracker);
  };
  switch (slot.status) {
    case ReplyStatus::kMoved:
      ++counters_.redirects;
      update_tracker(
          [&](auto& tracker) { tracker.Redirect(slot.destination, reply.GetMovedAddress()); });
      return BackOff(slot, /*may_resend_at_once=*/true);
    case ReplyStatus::kUnknownAllocation:
      update_tracker([&](auto& tracker) { tracker.RevertRedirect(slot.destination); });
      return BackOff(slot);
    case ReplyStatus::kWrongEpoch:
      update_tracker([&](auto& tracker) { tracker.ObserveEpoch(reply.header->epoch); });
      return BackOff(slot, /*may_resend_at_once=*/true);
    case ReplyStatus::kBusy:
    case ReplyStatus::kNoLease:
      return BackOff(slot);
    case ReplyStatus::kAccessDenied:
      return slot.backoff_count < kMaxDeniedBackoffCount ? BackOff(slot)
                                                         : Fail(slot, Outcome::kRejected);
    case ReplyStatus::kThrottled:
      return Fail(slot, Outcome::kThrottled);
    default:
      return Fail(slot, Outcome::kInvalid);
  }
}

void Channel::Impl::BackOff(CapsuleSlot& slot, bool may_resend_at_once) {
  static_assert(kFirstBackoffTimer + kBackoffDelaysUs.size() <= client::TimerLists::kListCount);
  const TimePoint now = Clock::now();
  slot.resend_deadline = std::min(slot.resend_deadline, now + options_.timeout);
  if (now >= slot.resend_deadline) {
    Fail(slot,
         slot.status == ReplyStatus::kAccessDenied ? Outcome::kRejected : Outcome::kUnavailable);
    return;
  }
  const size_t level = std::clamp<size_t>(slot.backoff_count, may_resend_at_once ? 0 : 1,
                                          kBackoffDelaysUs.size() - 1);
  IncrementSaturating(slot.backoff_count);
  slot.state = SlotState::kBackoff;
  // A deadline in the past makes the current Poll send it.
  timers_.Add(slot, kFirstBackoffTimer + level,
              level == 0 ? TimePoint() : now + std::chrono::microseconds(kBackoffDelaysUs[level]));
}

void Channel::Impl::RunTimers(TimePoint now) {
  for (CapsuleSlot* slot = timers_.FindEarliest(); slot != nullptr && slot->timer_deadline <= now;
       slot = timers_.FindEarliest()) {
    timers_.Remove(*slot);
    if (slot->state == SlotState::kSent) {
      IncrementSaturating(slot->unanswered_count);
      if (!slot->idempotent || now >= slot->resend_deadline) {
        Fail(*slot, Outcome::kTimeout);
        continue;
      }
    }
    Dispatch(*slot, slot->route->Load(), /*is_urgent=*/true);
  }
}

void Channel::Impl::Fail(CapsuleSlot& slot, Outcome outcome) {
  // "Not executed" would be false if an earlier attempt, which got no answer, was executed.
  const bool is_unknown = slot.unanswered_count > 0 && outcome >= Outcome::kThrottled;
  slot.outcome = is_unknown ? Outcome::kTimeout : outcome;
  slot.state = SlotState::kIdle;
  slot.version = slot.instruction_index = 0;
  slot.SetContents({}, {});
  completed_.push_back(&slot);
}

void Channel::Impl::FillCompletion(const CapsuleSlot& slot, Completion& completion) {
  completion.tag = slot.tag;
  completion.outcome = slot.outcome;
  completion.attempt_count = std::min<uint32_t>(slot.attempt_count, UINT8_MAX);
  completion.status = slot.status;
  completion.instruction_index = slot.instruction_index;
  completion.epoch = slot.target.epoch;
  completion.version = 0;
  completion.results = {};
  completion.payload = {};
  completion.trace = {};
  // Checked as late as possible: a loss may have been reported since the reply was received.
  const client::RouteState route = slot.route->Load();
  if (route.allocation_id != slot.target.allocation_id) [[unlikely]] {
    completion.outcome = Outcome::kCancelled;
    return;
  }
  if (slot.target.epoch < route.latest_epoch) [[unlikely]] {
    completion.outcome = Outcome::kLost;
    return;
  }
  completion.version = slot.version;
  completion.results = slot.GetWords();
  if ((slot.wire_flags & wire::kTraceFlag) != 0) [[unlikely]] {
    completion.trace = {reinterpret_cast<const TraceStep*>(slot.payload.data()),
                        slot.payload_size / sizeof(TraceStep)};
  } else if (slot.payload_size > 0) {
    completion.payload = {reinterpret_cast<const char*>(slot.payload.data()), slot.payload_size};
  }
}

}  // namespace capsule
