// The public methods of a Channel.
#include "capsule/channel.h"

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/polling_clock.h"
#include "base/status.h"
#include "client/channel_impl.h"
#include "client_limits/limits.h"

namespace capsule {
namespace {

constexpr uint32_t kMaxPendingLimit = 1U << 20;
static_assert(kMaxPendingLimit < client::kSlotIndexMask);

absl::Status ValidateOptions(const ChannelOptions& options) {
  if (options.max_batch == 0) return MakeInvalidArgument("max_batch must be at least 1");
  if (options.max_pending == 0 || options.max_pending > kMaxPendingLimit) {
    return MakeInvalidArgument("max_pending is {}; it must be from 1 to {}", options.max_pending,
                               kMaxPendingLimit);
  }
  if (std::min(options.timeout, options.retry_interval).count() <= 0 ||
      std::max(options.timeout, options.retry_interval) > kMaxChannelDuration) {
    return MakeInvalidArgument(
        "timeout ({} ms) and retry_interval ({} ms) must be from 1 ms to 24 h",
        options.timeout.count(), options.retry_interval.count());
  }
  if (options.max_fill_delay.count() < 0 || options.max_fill_delay > kMaxChannelDuration) {
    return MakeInvalidArgument("max_fill_delay is {} us; it must be from 0 to 24 h",
                               options.max_fill_delay.count());
  }
  return absl::OkStatus();
}

}  // namespace

Channel::Impl::Impl(const ChannelOptions& options, std::unique_ptr<port::Socket> socket)
    : socket_(std::move(socket)),
      options_(options),
      request_id_mask_(uint64_t{std::random_device("getentropy")()} << client::kGenerationShift) {}

inline void Channel::Impl::RunDueWork(TimePoint now) {
  ReceiveOneWayAnswers(now);
  const bool was_idle = next_timer_deadline_ == TimePoint::max() && sent_.empty();
  SendBatches(now, now);
  // No reply can have arrived yet, and asking the kernel costs a system call.
  if (was_idle && !sent_.empty() && socket_->PrepareToSkipReceive()) {
    last_poll_time_ = now;
    return;
  }
  // Before the timers, so that a stalled caller does not time out replies that are in the socket.
  ReceiveReplies(now);
  if (next_timer_deadline_ <= now) RunTimers(now);
  last_poll_time_ = now;
  SendBatches(now, now);
}

void Channel::Impl::Flush() {
  if (one_way_samples_ != nullptr) ReceiveOneWayAnswers(ReadPollingClock());
  const bool has_bypasses = GetBypassDeadline() == TimePoint();
  if (has_bypasses) SendBypasses(Clock::now());
  if (first_open_ == nullptr && sender_id_request_count_ == 0 && !has_bypasses) return;
  TimePoint now = ReadPollingClock();
  SendBatches(TimePoint::max(), now);
  // Nobody need poll a channel that awaits no reply, but its switch may have offered it a link.
  if (sent_.empty() && socket_->udp_send_time() == now &&
      now >= last_poll_time_ + kOfferCheckInterval) {
    RunDueWork(now);
    RetainReplies();
  }
  const auto get_wait_deadline = [&] {
    return std::max(sender_id_request_count_ > 0 ? sender_id_deadline_ : TimePoint(),
                    has_bypasses ? bypass_->query_deadline : TimePoint());
  };
  while (now < get_wait_deadline()) {
    socket_->WaitUntilReadable(std::min(get_wait_deadline(), GetNextDeadline()) - now);
    now = Clock::now();
    RunDueWork(now);
    RetainReplies();
  }
}

[[gnu::noinline]] void Channel::Impl::ResumeAfterIdleness(TimePoint start_time) {
  RunDueWork(start_time);
  const TimePoint deadline = start_time + kMaxSenderIdWait;
  while (one_way_request_time_ >= start_time && sender_id_request_count_ > 0 &&
         Clock::now() < deadline) {
    socket_->WaitUntilReadable(std::min(deadline, GetNextDeadline()) - Clock::now());
    RunDueWork(Clock::now());
  }
}

std::span<const Completion> Channel::Impl::Poll(Duration timeout) {
  FreeDeliveredReplies();
  // Uses the entries that the last Poll used, which are in the processor's cache.
  if (completed_count_ == 0 && std::exchange(has_delivered_, false))
    delivered_completions_.swap(completions_);
  TimePoint now = ReadPollingClock();
  const TimePoint end = now + std::min<Duration>(timeout, kMaxChannelDuration);
  port::EventLoopPolicy& event_loop = socket_->event_loop();
  if (event_loop.is_enabled()) {
    event_loop.StartPoll(now, {.uses_rings = socket_->WasLastSendByRing(),
                               .has_pending_capsules = pending_count() > 0,
                               .has_due_batch = next_batch_deadline_ <= now});
  }
  if (now - last_poll_time_ >= kSenderIdIdleTimeout) [[unlikely]] {
    ResumeAfterIdleness(now);
    now = Clock::now();
  }
  for (RunDueWork(now); completed_count_ == 0 && now < end; RunDueWork(now)) {
    socket_->WaitUntilReadable(std::min(end, GetNextDeadline()) - now);
    now = Clock::now();
  }
  if (event_loop.is_enabled()) event_loop.EndPoll(now, HasCompletions());
  if (completed_count_ == 0) return {};
  const size_t count = std::exchange(completed_count_, 0);
  std::vector<uint32_t> bypassing_slots;
  for (size_t index = 0; index < count; ++index) {
    if (!Deliver(completed_slots_[index], completions_[index])) [[unlikely]] {
      bypassing_slots.push_back(completed_slots_[index]);
    } else if (!bypassing_slots.empty()) [[unlikely]] {
      completions_[index - bypassing_slots.size()] = completions_[index];
    }
  }
  delivered_completions_.swap(completions_);
  has_delivered_ = true;
  has_retained_replies_ = false;
  for (const uint32_t slot_index : bypassing_slots) StartBypass(slot_index);
  return std::span(delivered_completions_).first(count - bypassing_slots.size());
}

Completion Channel::Impl::Call(client::Route& route, const Program& program,
                               const Request& request) {
  const size_t earlier_count = completed_count_;
  const uint32_t slot_index = Submit(route, program, request);
  FreeDeliveredReplies();
  const TimePoint now = Clock::now();
  ReceiveOneWayAnswers(now);
  SendBatches(TimePoint::max(), now);
  Completion completion = TakeCompletion(slot_index, earlier_count);
  while (!Deliver(slot_index, completion)) {
    StartBypass(slot_index);
    completion = TakeCompletion(slot_index, earlier_count);
  }
  if (completed_count_ > earlier_count) RetainReplies();
  return completion;
}

Completion Channel::Impl::TakeCompletion(uint32_t slot_index, size_t position) {
  while (position == completed_count_ || completed_slots_[position] != slot_index) {
    if (position < completed_count_) {
      ++position;
    } else {
      socket_->WaitUntilReadable(GetNextDeadline() - Clock::now());
      RunDueWork(Clock::now());
    }
  }
  const Completion completion = completions_[position];
  std::shift_left(completions_.begin() + position, completions_.begin() + completed_count_, 1);
  std::shift_left(completed_slots_.begin() + position, completed_slots_.begin() + completed_count_,
                  1);
  --completed_count_;
  return completion;
}

inline bool Channel::Impl::Deliver(uint32_t slot_index, Completion& completion) {
  CapsuleSlot& slot = slots_[slot_index];
  // Checked as late as possible: a loss may have been reported since the reply was received.
  if (!slot.route->IsCurrent(slot.route_generation, slot.epoch) && !completion.bypassed)
      [[unlikely]] {
    const bool is_reused = slot.route->Load().generation != slot.route_generation;
    CapsuleSlot::Progress& progress = slot.progress;
    if (!is_reused && progress.may_bypass && progress.expect_reply &&
        completion.outcome < Outcome::kInvalid) {
      progress.may_bypass = false;
      return false;
    }
    completion.outcome = is_reused ? Outcome::kCancelled : Outcome::kLost;
    completion.version = 0;
    completion.results = {};
    completion.payload = {};
    completion.trace = {};
  }
  if (slot.progress.has_extension) extensions_.Release(slot.arguments[0]);
  slots_.Release(slot_index);
  return true;
}

absl::StatusOr<std::unique_ptr<Channel>> Channel::Open(const ChannelOptions& options) {
  CAPSULE_RETURN_IF_ERROR(ValidateOptions(options));
  CAPSULE_ASSIGN_OR_RETURN(auto socket,
                           port::Socket::Open(options.local_address, port::Role::kClient));
  return std::unique_ptr<Channel>(new Channel(std::make_unique<Impl>(options, std::move(socket))));
}

Channel::Channel(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Channel::~Channel() {
  if (impl_->IsInherited()) LeakObject(std::move(impl_));
}

void Channel::PrefetchPoll() const {
  if (impl_->IsInherited()) return;
  impl_->socket().PrefetchInput();
  if (impl_->HasOpenBatch()) impl_->socket().PrefetchOutput(impl_->EstimateDatagramBytes());
}

bool Channel::NeedsPoll(TimePoint now) {
  return impl_->IsInherited() || impl_->socket().NeedsReceive(now) ||
         impl_->GetNextDeadline() <= now || impl_->HasCompletions();
}

void Channel::Flush() {
  if (impl_->IsInherited()) return;
  impl_->Flush();
}

std::span<const Completion> Channel::Poll(std::chrono::nanoseconds timeout) {
  if (impl_->IsInherited()) [[unlikely]] {
    return impl_->inherited().delivered = std::exchange(impl_->inherited().pending, {});
  }
  return impl_->Poll(timeout);
}

Completion Channel::Call(const Allocation& allocation, const Program& program,
                         const Request& request) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  if (impl_->IsInherited()) return {.tag = request.tag, .outcome = Outcome::kInherited};
  return impl_->Call(*allocation.route_, program, request);
}

int Channel::GetFileDescriptor() const {
  return impl_->IsInherited() ? -1 : impl_->socket().GetDescriptor();
}

std::optional<Channel::TimePoint> Channel::GetNextDeadline() const {
  if (GetPendingCount() == 0) return std::nullopt;
  const bool is_due = impl_->IsInherited() || impl_->socket().event_loop().HandleDeadlineQuery() ||
                      impl_->HasCompletions();
  return is_due ? TimePoint() : impl_->GetNextDeadline();
}

std::chrono::milliseconds Channel::GetTimeout() const { return impl_->timeout(); }

size_t Channel::GetPendingCount() const {
  return impl_->IsInherited() ? impl_->inherited().pending.size() : impl_->pending_count();
}

const ChannelCounters& Channel::GetCounters() const { return impl_->counters(); }

Address Channel::GetLocalAddress() const { return impl_->socket().local_address(); }

}  // namespace capsule
