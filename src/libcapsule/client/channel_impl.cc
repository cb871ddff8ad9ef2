#include "client/channel_impl.h"

#include <algorithm>

#include "base/check.h"
#include "base/polling_clock.h"
#include "base/thread_instance.h"
#include "client_limits/limits.h"

namespace capsule {
namespace {

// Bounds one Poll when the socket is flooded.
constexpr uint32_t kMaxReceiveCallCount = 256;
// Fewer slots are in the processor's cache.
constexpr size_t kMinPendingCountToPrefetch = 16;
constexpr size_t kMinOverdueCapsulesPerPoll = 48;

}  // namespace

// ---- New capsules ----

inline client::Flow& Channel::Impl::GetFlow(const Allocation& allocation) {
  client::Flow& flow = flows_.GetFlow(*allocation.route_);
  if (flow.epoch() <= std::min(allocation.min_epoch_, epoch_limit_)) [[likely]] {
    return flow;
  }
  return SelectFlow(allocation, flow);
}

[[gnu::noinline]] client::Flow& Channel::Impl::SelectFlow(const Allocation& allocation,
                                                          client::Flow& latest_flow) {
  const uint32_t epoch = std::min(allocation.GetEpoch(), epoch_limit_);
  return epoch < latest_flow.epoch() ? lost_flows_.GetFlow(latest_flow.route, epoch) : latest_flow;
}

bool Channel::Impl::Submit(const Allocation& allocation, const Program& program,
                           const Request& request) {
  using Verdict = client::Admission::Verdict;
  client::Flow& flow = GetFlow(allocation);
  const Verdict verdict = admission_.CheckCapsule(flow, program, request);
  if (verdict == Verdict::kRefuse ||
      (flow.lane == nullptr && datagrams_.IsBatchFull(flow) && !request.is_follow_up))
    return false;
  AddCapsule(flow, program, request, verdict == Verdict::kHold);
  return true;
}

[[gnu::flatten]] bool Channel::Submit(const Allocation& allocation, const Program& program,
                                      const Request& request) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  if (impl_->IsInherited()) [[unlikely]] {
    return impl_->SubmitInChild(request);
  }
  return impl_->Submit(allocation, program, request);
}

[[gnu::noinline]] bool Channel::Impl::SubmitInChild(const Request& request) {
  if (inherited_.pending.size() == capsules_.options().max_pending) return false;
  inherited_.pending.push_back({.tag = request.tag, .outcome = Outcome::kInherited});
  return true;
}

uint32_t Channel::Impl::AddCapsule(client::Flow& flow, const Program& program,
                                   const Request& request, bool is_held) {
  MarkChanged();
  const uint32_t slot_index = capsules_.Add(flow, program, request);
  const bool goes_to_switch = request.bypass == Bypass::kNever ||
                              (request.bypass == Bypass::kIfUnavailable && request.idempotent &&
                               !request.bypass_revision && !flow.is_switch_silent);
  if (!capsules_.StoreContents(capsules_[slot_index], request)) [[unlikely]] {
    capsules_.CompleteWithoutReply(slot_index, Outcome::kInvalid);
  } else if (is_held || !goes_to_switch ||
             !lanes_.WriteNewCapsule(
                 slot_index, {request.arguments, std::as_bytes(std::span(request.payload))})) {
    RouteCapsule(slot_index, request, is_held);
  }
  return slot_index;
}

[[gnu::noinline]] void Channel::Impl::RouteCapsule(uint32_t slot_index, const Request& request,
                                                   bool is_held) {
  const client::Flow& flow = *capsules_[slot_index].flow;
  capsules_[slot_index].start_time = client::CompactTime(ReadCoarseClock());
  if (flow.route.owner().IsInherited()) [[unlikely]] {
    capsules_.CompleteWithoutReply(slot_index, Outcome::kInherited);
  } else if (request.bypass != Bypass::kNever && RouteBypassCapsule(slot_index, request)) {
    return;
  } else if (is_held) [[unlikely]] {
    admission_.Hold(slot_index);
  } else if (flow.switch_address == 0) [[unlikely]] {
    // Records the use of an allocation that has no switch.
    flow.route.GetUsableAddress();
    dispatcher_.Dispatch(slot_index);
  } else if (!lanes_.SendAttempt(slot_index)) {
    auto* const destination = datagrams_.QueueNewCapsule(slot_index, flow.switch_address);
    if (destination == nullptr) return;
    const TimePoint now = ReadPollingClock();
    ReceiveOneWayAnswers(now);
    datagrams_.SendFullBatch(*destination, now);
  }
}

bool Channel::Impl::RouteBypassCapsule(uint32_t slot_index, const Request& request) {
  if (request.bypass == (request.idempotent ? Bypass::kIfLost : Bypass::kIfUnavailable) ||
      (request.idempotent && request.bypass_revision)) {
    capsules_.CompleteWithoutReply(slot_index, Outcome::kInvalid);
  } else if (request.bypass == Bypass::kIfLost || request.bypass_revision) {
    bypass_gate_.Add(slot_index, request.bypass);
  } else if (request.bypass == Bypass::kAlways || !capsules_[slot_index].flow->IsCurrent() ||
             !capsules_[slot_index].flow->route.IsSwitchAvailable()) {
    bypass_.StartBypass(slot_index);
  } else {
    return false;
  }
  return true;
}

// ---- Polling ----

inline void Channel::Impl::RunDueWork(TimePoint now) {
  lanes_.Flush(now);
  // Before the timers, so that a stalled caller does not time out replies that have arrived.
  if (now < capsules_.work_time() || !SendDueBatches(now)) ReceiveReplies(now);
  if (GetWorkTime() <= now) [[unlikely]] {
    RunTimers(now);
  }
  lanes_.Flush(now);
  capsules_.set_last_poll_time(now);
}

[[gnu::noinline]] bool Channel::Impl::SendDueBatches(TimePoint now) {
  if (now < datagrams_.next_batch_deadline()) return false;
  ReceiveOneWayAnswers(now);
  const bool was_idle = !AwaitsReply() && !datagrams_.HasSentDatagrams();
  datagrams_.SendBatches(now, now);
  // Asking the kernel costs a system call.
  return was_idle && datagrams_.HasSentDatagrams() && socket_->PrepareToSkipReceive();
}

[[gnu::noinline]] void Channel::Impl::RunTimers(TimePoint now) {
  const size_t max_count = std::max<int64_t>(
      kMinOverdueCapsulesPerPoll, (now - capsules_.last_poll_time()) / kOverdueCapsuleInterval);
  capsules_.set_last_poll_time(now);
  lanes_.RunTimers(max_count, now);
  datagrams_.RunTimers(max_count, now);
  dispatcher_.RunTimers(max_count, now);
  if (admission_.GetNextDeadline() <= now) admission_.ReleaseHeldCapsules(now);
  bypass_gate_.RunTimers(now);
  bypass_.RunTimers(now);
  datagrams_.SendBatches(now, now);
  capsules_.set_work_time(std::min({lanes_.GetNextDeadline(), datagrams_.GetNextDeadline(),
                                    dispatcher_.GetNextDeadline(), admission_.GetNextDeadline(),
                                    bypass_gate_.GetNextDeadline(), bypass_.GetNextDeadline()}));
}

[[gnu::flatten]] TimePoint Channel::Impl::FlushForPoller(TimePoint now) {
  if (lanes_.NeedsFlush()) lanes_.FlushAfterFence(now);
  return socket_->lanes().has_changes() ? TimePoint() : GetNextDeadline();
}

void Channel::Impl::RunUntil(auto get_deadline) {
  for (TimePoint now = Clock::now(); now < get_deadline();) {
    socket_->WaitUntilReadable(std::min(get_deadline(), GetWorkTime()) - now);
    now = Clock::now();
    RunDueWork(now);
    capsules_.RetainReplies();
  }
}

void Channel::Impl::Flush() {
  if (capsules_.pending_count() == 0) return;
  MarkChanged();
  const TimePoint now = ReadPollingClock();
  lanes_.Flush(now);
  ReceiveOneWayAnswers(now);
  const bool has_bypasses =
      bypass_.HasUnsentCapsules() || bypass_gate_.flush_deadline() != TimePoint();
  if (has_bypasses) bypass_.Flush(Clock::now());
  datagrams_.SendBatches(TimePoint::max(), now);
  // Nobody need poll a channel that awaits no reply, but its switch may have offered it a lane, or
  // the relay of a lane may have failed.
  if (!datagrams_.HasSentDatagrams() &&
      (socket_->udp_send_time() == now ||
       (socket_->lanes().has_relayed_lanes() && !lanes_.HasAttempts())) &&
      now >= capsules_.last_poll_time() + kOfferCheckInterval) {
    RunDueWork(now);
    capsules_.RetainReplies();
  }
  const auto get_deadline = [&] {
    return std::max({datagrams_.GetFlushDeadline(),
                     lanes_.HasStrandedCapsules() ? now + kMaxSenderIdWait : TimePoint(),
                     has_bypasses ? bypass_.GetFlushDeadline() : TimePoint(),
                     has_bypasses ? bypass_gate_.flush_deadline() : TimePoint()});
  };
  if (now < get_deadline()) RunUntil(get_deadline);
}

[[gnu::noinline]] void Channel::Impl::ResumeAfterIdleness(TimePoint start_time) {
  const bool has_lost_sender_ids = start_time - capsules_.last_poll_time() >= kSenderIdIdleTimeout;
  RunDueWork(start_time);
  RunUntil([&] {
    const bool awaits_sender_id =
        has_lost_sender_ids && datagrams_.AwaitsOneWaySenderId(start_time);
    return awaits_sender_id ? start_time + kMaxSenderIdWait : bypass_gate_.flush_deadline();
  });
}

[[gnu::noinline, gnu::flatten]] TimePoint Channel::Impl::RunUntilCompletion(Duration timeout) {
  TimePoint now = ReadPollingClock();
  const TimePoint end = now + std::min<Duration>(timeout, kMaxChannelDuration);
  port::EventLoopPolicy& event_loop = socket_->event_loop();
  if (event_loop.is_enabled()) {
    event_loop.StartPoll(
        now, {.uses_rings = socket_->WasLastSendByRing(),
              .has_pending_capsules = capsules_.pending_count() > 0,
              .has_due_batch = lanes_.NeedsFlush() || datagrams_.next_batch_deadline() <= now});
  }
  if (now - capsules_.last_poll_time() >= kBypassDelay) [[unlikely]] {
    ResumeAfterIdleness(now);
  } else {
    RunDueWork(now);
  }
  while (capsules_.completed_count() == 0 && now < end) {
    socket_->WaitUntilReadable(std::min(end, GetWorkTime()) - now);
    now = Clock::now();
    RunDueWork(now);
  }
  if (event_loop.is_enabled()) event_loop.EndPoll(now, capsules_.completed_count() > 0);
  return now;
}

inline std::span<const Completion> Channel::Impl::Poll(Duration timeout) {
  const std::optional<TimePoint> scan_time = FindQuietScanTime();
  MarkChanged();
  capsules_.FreeDeliveredReplies();
  TimePoint now = scan_time.value_or(TimePoint::max());
  const bool is_quiet = now < capsules_.work_time() && timeout <= Duration::zero();
  if (is_quiet) ReceiveLanes(now);
  if (is_quiet && lanes_.PassCheck(now)) {
    capsules_.set_last_poll_time(now);
  } else {
    now = RunUntilCompletion(timeout);
  }
  if (capsules_.completed_count() == 0) return {};
  std::vector<uint32_t> bypassing_slots;
  const std::span completions =
      capsules_.TakeCompletions([&](uint32_t slot_index, Completion& completion) {
        if (Deliver(slot_index, completion)) [[likely]] {
          return true;
        }
        bypassing_slots.push_back(slot_index);
        return false;
      });
  for (; !bypassing_slots.empty(); bypassing_slots.pop_back())
    bypass_.StartBypass(bypassing_slots.back());
  UseReturnedCredits(now);
  return completions;
}

Completion Channel::Impl::Call(const Allocation& allocation, const Program& program,
                               const Request& request) {
  const size_t earlier_count = capsules_.completed_count();
  // The caller waits, so it cannot add to a queue and needs no credit.
  const uint32_t slot_index = AddCapsule(GetFlow(allocation), program, request, /*is_held=*/false);
  capsules_.FreeDeliveredReplies();
  TimePoint now = Clock::now();
  lanes_.Flush(now);
  ReceiveOneWayAnswers(now);
  datagrams_.SendBatches(TimePoint::max(), now);
  for (size_t position = earlier_count;;) {
    std::optional<Completion> completion = capsules_.TakeCompletion(slot_index, position);
    if (!completion) {
      socket_->WaitUntilReadable(GetWorkTime() - now);
      now = Clock::now();
      RunDueWork(now);
    } else if (Deliver(slot_index, *completion)) {
      if (capsules_.completed_count() > earlier_count) capsules_.RetainReplies();
      UseReturnedCredits(now);
      return *completion;
    } else {
      bypass_.StartBypass(slot_index);
    }
  }
}

inline bool Channel::Impl::Deliver(uint32_t slot_index, Completion& completion) {
  CapsuleSlot& slot = capsules_[slot_index];
  // Checked as late as possible: a loss may have been reported since the reply was received.
  if (!slot.flow->IsCurrent() && !completion.bypassed) [[unlikely]] {
    const bool is_reused = slot.flow->route.Load().generation != slot.flow->generation;
    if (!is_reused && slot.options.may_bypass && slot.options.expect_reply &&
        completion.outcome < Outcome::kInvalid) {
      slot.options.may_bypass = false;
      return false;
    }
    completion.outcome = is_reused ? Outcome::kCancelled : Outcome::kLost;
    completion.version = 0;
    completion.results = {};
    completion.payload = {};
    completion.trace = {};
  }
  capsules_.Release(slot_index);
  return true;
}

inline void Channel::Impl::UseReturnedCredits(TimePoint now) {
  if (admission_.HasHeldCapsules()) [[unlikely]] {
    admission_.ReleaseHeldCapsules(now);
    lanes_.Flush(now);
  }
}

[[gnu::flatten]] std::span<const Completion> Channel::Poll(std::chrono::nanoseconds timeout) {
  if (impl_->IsInherited()) [[unlikely]] {
    return impl_->inherited().delivered = std::exchange(impl_->inherited().pending, {});
  }
  return impl_->Poll(timeout);
}

// ---- Replies ----

void Channel::Impl::ReceiveOneWayAnswers(TimePoint now) {
  if (!dispatcher_.HasSentOneWay() || now < one_way_check_time_) return;
  one_way_check_time_ = now + kOneWayCheckInterval;
  // The caller then polls anyway, and its event loop must find the replies in the socket.
  if (AwaitsReply()) return;
  const uint32_t earlier_count = capsules_.completed_count();
  ReceiveReplies(now);
  if (capsules_.completed_count() > earlier_count) capsules_.RetainReplies();
}

inline void Channel::Impl::ReceiveReplies(TimePoint now) {
  if (socket_->NeedsReceive(now)) ReceiveDatagrams(now);
  ReceiveLanes(now);
  socket_->FinishReceive();
}

inline void Channel::Impl::ReceiveLanes(TimePoint now) {
  lanes_.Receive([&](const wire::ReplyView& reply, const client::ChannelLane& lane) {
    HandleReply(reply, {lane.key.switch_address, &lane}, now);
  });
}

[[gnu::noinline, gnu::flatten]] void Channel::Impl::ReceiveDatagrams(TimePoint now) {
  wire::ReceiveBuffer& buffer = ThreadInstance<wire::ReceiveBuffer>::GetObject();
  for (uint32_t call_count = 0; call_count < kMaxReceiveCallCount; ++call_count) {
    const std::span<const wire::Datagram> datagrams = socket_->Receive(buffer, now);
    if (capsules_.pending_count() >= kMinPendingCountToPrefetch) {
      for (const wire::Datagram& datagram : datagrams) PrefetchSlots(datagram);
    }
    for (const wire::Datagram& datagram : datagrams) HandleDatagram(datagram, now);
    lanes_.HandleOffers(now);
    if (!buffer.IsFull()) break;
  }
}

void Channel::Impl::PrefetchSlots(const wire::Datagram& datagram) {
  wire::RecordReader reader(datagram.bytes);
  while (const auto reply = reader.ReadReply()) capsules_.PrefetchSlot(reply->header->request_id);
}

inline void Channel::Impl::HandleDatagram(const wire::Datagram& datagram, TimePoint now) {
  std::span<const std::byte> bytes = datagram.bytes;
  if (wire::IsFragment(bytes)) [[unlikely]] {
    if (reassembler_ == nullptr) reassembler_ = std::make_unique<wire::Reassembler>();
    bytes = reassembler_->AddFragment(datagram);
    if (bytes.empty()) return;
  }
  const wire::DatagramHeader* header = wire::FindDatagramHeader(bytes);
  if (header == nullptr) [[unlikely]] {
    ++capsules_.counters().malformed_datagrams;
    return;
  }
  client::ReplyArena& arena = capsules_.arena();
  const client::ReplyArena::Position arena_end = arena.end();
  const size_t earlier_count = capsules_.completed_count();
  const Word source = wire::PackAddress(datagram.peer);
  // One copy of the datagram costs less than a copy of variable length for each reply.
  wire::RecordReader reader(arena.Add(bytes.first(header->size)));
  do {
    while (const auto reply = reader.ReadReply()) HandleReply(*reply, {source, nullptr}, now);
  } while (!reader.IsComplete() && bypass_.AnswerClockQuery(reader, datagram.peer));
  if (!reader.IsComplete()) ++capsules_.counters().malformed_datagrams;
  if (capsules_.completed_count() == earlier_count) arena.Truncate(arena_end);
}

inline void Channel::Impl::HandleReply(const wire::ReplyView& reply, ReplySource source,
                                       TimePoint now) {
  const wire::ReplyHeader& header = *reply.header;
  const uint32_t slot_index = header.request_id & client::kSlotIndexMask;
  const uint64_t request_id = capsules_.MaskRequestId(header.request_id);
  if (slot_index >= capsules_.slot_count() || !capsules_[slot_index].IsAwaiting(request_id))
      [[unlikely]] {
    return HandleUnawaitedReply(reply, source.address, now);
  }
  CapsuleSlot& slot = capsules_[slot_index];
  if (!WasExecuted(header.status)) [[unlikely]] {
    return HandleRefusal(slot_index, reply, source, now);
  }
  if (slot.options.retry_on_reply && header.status == ReplyStatus::kOk &&
      (header.flags & wire::kEndpointFlag) == 0) [[unlikely]] {
    wire::ReplyHeader refusal = header;
    refusal.status = ReplyStatus::kBusy;
    return HandleRefusal(slot_index, {&refusal, {}, {}}, source, now);
  }
  if (!slot.IsLatestAttempt(request_id)) [[unlikely]] {
    if (!AcceptEarlierReply(slot, header, now)) return;
  } else if (slot.progress.stage == CapsuleSlot::Stage::kInDatagram) {
    datagrams_.EndAnsweredAttempt(slot, header, source.address, now);
  } else if (slot.options.expect_reply) [[likely]] {
    lanes_.EndAttempt(slot);
  } else {
    return;
  }
  dispatcher_.RecordService(*slot.flow);
  capsules_.CompleteWithReply(slot_index, reply, now);
}

}  // namespace capsule
