// The public methods of a Channel and its send path.
#include "capsule/channel.h"

#include <algorithm>

#include "base/check.h"
#include "base/status.h"
#include "client/channel_impl.h"

namespace capsule {
namespace {

using client::CapsuleSlot;
using client::SlotState;

// Delivered slots are in use too, so the pool may hold twice this many.
constexpr uint32_t kMaxPendingLimit = 1U << (client::kSlotIndexBits - 2);
// Keeps deadline arithmetic from overflowing.
constexpr std::chrono::hours kMaxDuration{24};

absl::Status ValidateOptions(const ChannelOptions& options) {
  if (options.max_batch == 0) return MakeInvalidArgument("max_batch must be at least 1");
  if (options.max_pending == 0 || options.max_pending > kMaxPendingLimit) {
    return MakeInvalidArgument("max_pending is {}; it must be from 1 to {}", options.max_pending,
                               kMaxPendingLimit);
  }
  if (std::min(options.timeout, options.retry_interval).count() <= 0 ||
      std::max(options.timeout, options.retry_interval) > kMaxDuration) {
    return MakeInvalidArgument(
        "timeout ({} ms) and retry_interval ({} ms) must be from 1 ms to 24 h",
        options.timeout.count(), options.retry_interval.count());
  }
  if (options.max_fill_delay.count() < 0 || options.max_fill_delay > kMaxDuration) {
    return MakeInvalidArgument("max_fill_delay is {} us; it must be from 0 to 24 h",
                               options.max_fill_delay.count());
  }
  return absl::OkStatus();
}

bool FitsDatagram(const Program& program, const Request& request) {
  return request.arguments.size() <= kMaxArgumentWords &&
         (request.payload.empty() || request.payload.size() <= wire::GetMaxPayloadBytes(program));
}

}  // namespace

CapsuleSlot& Channel::Impl::Submit(client::Route& route, const Program& program,
                                   const Request& request) {
  const client::RouteState state = route.Load();
  CapsuleSlot& slot = slots_.Acquire();
  ++pending_count_;
  ++counters_.submitted;
  slot.attempt_count = slot.unanswered_count = slot.backoff_count = 0;
  slot.wire_flags = request.trace ? wire::kTraceFlag : 0;
  slot.status = ReplyStatus::kOk;
  slot.idempotent = request.idempotent;
  slot.expect_reply = request.expect_reply;
  slot.target.allocation_id = state.allocation_id;
  slot.target.tenant_id = state.tenant_id;
  slot.target.epoch = state.adopted_epoch;
  slot.route = &route;
  slot.program = &program;
  slot.tag = request.tag;
  slot.resend_deadline = TimePoint::max();
  if (FitsDatagram(program, request)) [[likely]] {
    slot.SetContents(request.arguments, std::as_bytes(std::span(request.payload)));
    Dispatch(slot, state, /*is_urgent=*/false);
  } else {
    Fail(slot, Outcome::kInvalid);
  }
  return slot;
}

void Channel::Impl::Dispatch(CapsuleSlot& slot, const client::RouteState& route, bool is_urgent) {
  if (route.allocation_id != slot.target.allocation_id) [[unlikely]] {
    Fail(slot, Outcome::kCancelled);
  } else if (slot.target.epoch < route.latest_epoch) [[unlikely]] {
    Fail(slot, Outcome::kLost);
  } else if (route.deleted) [[unlikely]] {
    Fail(slot, Outcome::kRejected);
  } else if (route.switch_port == 0) [[unlikely]] {
    BackOff(slot);
  } else {
    std::memcpy(slot.target.token.data(), &route.token_low, sizeof(Word));
    std::memcpy(slot.target.token.data() + sizeof(Word), &route.token_high, sizeof(Word));
    slot.destination = route.GetSwitchAddress();
    slot.state = SlotState::kQueued;
    AddToBatch(slot, route.GetSwitchAddress(), is_urgent);
  }
}

void Channel::Impl::AddToBatch(CapsuleSlot& slot, Address destination, bool is_urgent) {
  if (options_.max_batch == 1) {
    slot.next = nullptr;
    client::StagedSend send(*socket_);
    SendList(&slot, send, Clock::now());
    return;
  }
  std::unique_ptr<client::Batch>& entry = batches_[wire::PackAddress(destination)];
  if (!entry) [[unlikely]] {
    entry = std::make_unique<client::Batch>();
  }
  client::Batch& batch = *entry;
  batch.Add(slot);
  if (batch.size() >= options_.max_batch) {
    client::StagedSend send(*socket_);
    SendList(batch.TakeAll(), send, Clock::now());
  } else if (batch.size() == 1 || is_urgent) {
    const bool is_due = is_urgent || options_.max_fill_delay.count() == 0;
    batch.deadline = is_due ? TimePoint() : Clock::now() + options_.max_fill_delay;
    next_batch_deadline_ = std::min(next_batch_deadline_, batch.deadline);
    if (!std::exchange(batch.is_listed, true)) open_batches_.push_back(&batch);
  }
}

void Channel::Impl::SendBatches(TimePoint limit) {
  if (open_batches_.empty() || next_batch_deadline_ > limit) return;
  const TimePoint now = Clock::now();
  client::StagedSend send(*socket_);
  next_batch_deadline_ = TimePoint::max();
  std::erase_if(open_batches_, [&](client::Batch* batch) {
    if (batch->size() > 0 && batch->deadline <= limit) SendList(batch->TakeAll(), send, now);
    batch->is_listed = batch->size() > 0;
    if (batch->is_listed) next_batch_deadline_ = std::min(next_batch_deadline_, batch->deadline);
    return !batch->is_listed;
  });
}

void Channel::Impl::SendList(CapsuleSlot* first, client::StagedSend& send, TimePoint now) {
  wire::SendBuffer* buffer = &send.OpenBuffer(first->destination);
  ++counters_.batches;
  for (CapsuleSlot* next = first; next != nullptr;) {
    CapsuleSlot& slot = *std::exchange(next, next->next);
    ++slot.attempt_count;
    while (!buffer->AppendCapsule(slot.target, slot.GetRequestId(), *slot.program, slot.GetWords(),
                                  slot.GetPayload(), slot.wire_flags)) {
      buffer = &send.OpenBuffer(slot.destination);
      ++counters_.batches;
    }
    ++counters_.sent;
    if (slot.expect_reply) {
      StartReplyTimer(slot, now);
    } else {
      Fail(slot, Outcome::kSent);
    }
  }
}

void Channel::Impl::StartReplyTimer(CapsuleSlot& slot, TimePoint now) {
  slot.state = SlotState::kSent;
  const TimePoint timeout_deadline = now + options_.timeout;
  slot.resend_deadline = std::min(slot.resend_deadline, timeout_deadline);
  if (slot.idempotent && options_.retry_interval < options_.timeout) {
    const uint32_t doubling_count = std::min<uint32_t>(slot.unanswered_count, kRetryTimerCount - 1);
    timers_.Add(slot, kFirstRetryTimer + doubling_count,
                now + options_.retry_interval * (1 << doubling_count));
  } else {
    timers_.Add(slot, kTimeoutTimer, timeout_deadline);
  }
}

void Channel::Impl::WaitUntilReadable(Duration timeout) const {
  constexpr Duration kInboxInterval = std::chrono::microseconds(200);
  socket_->WaitUntilReadable(shared_->has_sibling ? std::min(timeout, kInboxInterval) : timeout);
}

Channel::TimePoint Channel::Impl::GetNextDeadline() const {
  if (!shared_->inboxes[index_].IsEmpty()) return {};
  const CapsuleSlot* earliest = timers_.FindEarliest();
  return std::min(next_batch_deadline_, earliest ? earliest->timer_deadline : TimePoint::max());
}

void Channel::Impl::Advance(TimePoint now) {
  SendBatches(now);
  // Before the timers, so that a stalled caller does not time out replies that are in the socket.
  ReceiveReplies();
  RunTimers(now);
  SendBatches(now);
}

std::span<const Completion> Channel::Impl::Poll(Duration timeout) {
  ReleaseDelivered();
  TimePoint now = Clock::now();
  const TimePoint end = now + std::min<Duration>(timeout, kMaxDuration);
  for (Advance(now); completed_.empty() && now < end; Advance(now)) {
    WaitUntilReadable(std::min(end, GetNextDeadline()) - now);
    now = Clock::now();
  }
  delivered_.swap(completed_);
  pending_count_ -= delivered_.size();
  if (completions_.size() < delivered_.size()) completions_.resize(delivered_.size());
  for (size_t i = 0; i < delivered_.size(); ++i) FillCompletion(*delivered_[i], completions_[i]);
  return std::span(completions_).first(delivered_.size());
}

Completion Channel::Impl::Call(client::Route& route, const Program& program,
                               const Request& request) {
  // In this order, because `request` may point into a delivered completion.
  CapsuleSlot& slot = Submit(route, program, request);
  ReleaseDelivered();
  SendBatches(TimePoint::max());
  while (slot.state != SlotState::kIdle) {
    WaitUntilReadable(GetNextDeadline() - Clock::now());
    Advance(Clock::now());
  }
  completed_.erase(std::find(completed_.rbegin(), completed_.rend(), &slot).base() - 1);
  delivered_.push_back(&slot);
  --pending_count_;
  Completion completion;
  FillCompletion(slot, completion);
  return completion;
}

void Channel::Impl::ReleaseDelivered() {
  slots_.Release(delivered_);
  delivered_.clear();
}

absl::StatusOr<std::unique_ptr<Channel>> Channel::Open(const ChannelOptions& options) {
  CAPSULE_RETURN_IF_ERROR(ValidateOptions(options));
  CAPSULE_ASSIGN_OR_RETURN(auto socket, wire::UdpSocket::Bind(options.local_address));
  auto shared = std::make_shared<client::SharedSocket>(std::move(socket));
  return std::unique_ptr<Channel>(
      new Channel(std::make_unique<Impl>(options, std::move(shared), 0)));
}

absl::StatusOr<std::unique_ptr<Channel>> Channel::OpenSibling() {
  std::unique_ptr<Impl> sibling = impl_->MakeSibling();
  if (!sibling) return absl::FailedPreconditionError("the socket already has two channels");
  return std::unique_ptr<Channel>(new Channel(std::move(sibling)));
}

Channel::Channel(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Channel::~Channel() = default;

bool Channel::Submit(const Allocation& allocation, const Program& program, const Request& request) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  if (impl_->IsFull()) return false;
  impl_->Submit(*allocation.route_, program, request);
  return true;
}

void Channel::Flush() { impl_->SendBatches(TimePoint::max()); }

std::span<const Completion> Channel::Poll(std::chrono::nanoseconds timeout) {
  return impl_->Poll(timeout);
}

Completion Channel::Call(const Allocation& allocation, const Program& program,
                         const Request& request) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  return impl_->Call(*allocation.route_, program, request);
}

int Channel::GetFileDescriptor() const { return impl_->socket().descriptor(); }

std::optional<Channel::TimePoint> Channel::GetNextDeadline() const {
  if (impl_->pending_count() == 0) return std::nullopt;
  return impl_->HasCompletions() ? TimePoint() : impl_->GetNextDeadline();
}

size_t Channel::GetPendingCount() const { return impl_->pending_count(); }

const ChannelCounters& Channel::GetCounters() const { return impl_->counters(); }

Address Channel::GetLocalAddress() const { return impl_->socket().local_address(); }

}  // namespace capsule
