// The public methods of a Channel.
#include "capsule/channel.h"

#include <algorithm>

#include "base/check.h"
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

absl::StatusOr<std::unique_ptr<Channel>> Channel::Open(const ChannelOptions& options) {
  CAPSULE_RETURN_IF_ERROR(ValidateOptions(options));
  CAPSULE_ASSIGN_OR_RETURN(auto socket, port::Socket::Open(options.local_address));
  return std::unique_ptr<Channel>(new Channel(std::make_unique<Impl>(options, std::move(socket))));
}

Channel::Channel(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Channel::~Channel() {
  if (impl_->IsInherited()) LeakObject(std::move(impl_));
}

client::EpochLimit::EpochLimit(Channel& channel, uint32_t epoch)
    : limit_(channel.impl_->epoch_limit()), outer_limit_(limit_) {
  limit_ = std::min(limit_, epoch);
}

[[gnu::flatten]] void Channel::PrefetchSubmit(std::span<const Channel* const> channels) {
  for (const Channel* channel : channels) channel->impl_->PrefetchSubmitFields();
  for (const Channel* channel : channels) {
    if (!channel->impl_->IsInherited()) channel->impl_->PrefetchSubmitState();
  }
  for (const Channel* channel : channels) {
    if (!channel->impl_->IsInherited()) channel->impl_->PrefetchOutput();
  }
}

void Channel::PrefetchPoll() const {
  if (!impl_->IsInherited()) impl_->socket().lanes().PrefetchHeaders();
}

bool Channel::NeedsPoll(TimePoint now) {
  return impl_->IsInherited() || impl_->socket().HasInput(now) || impl_->GetNextDeadline() <= now;
}

void Channel::Flush() {
  if (impl_->IsInherited()) return;
  impl_->Flush();
}

Completion Channel::Call(const Allocation& allocation, const Program& program,
                         const Request& request) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  if (impl_->IsInherited()) return {.tag = request.tag, .outcome = Outcome::kInherited};
  return impl_->Call(allocation, program, request);
}

int Channel::GetFileDescriptor() const {
  return impl_->IsInherited() ? -1 : impl_->socket().GetDescriptor();
}

std::optional<Channel::TimePoint> Channel::GetNextDeadline() const {
  if (GetPendingCount() == 0) return std::nullopt;
  const bool is_due = impl_->IsInherited() || impl_->socket().event_loop().HandleDeadlineQuery();
  return is_due ? TimePoint() : impl_->GetNextDeadline();
}

std::chrono::milliseconds Channel::GetTimeout() const {
  return impl_->capsules().options().timeout;
}

size_t Channel::GetPendingCount() const {
  return impl_->IsInherited() ? impl_->inherited().pending.size()
                              : impl_->capsules().pending_count();
}

const ChannelCounters& Channel::GetCounters() const { return impl_->capsules().counters(); }

Address Channel::GetLocalAddress() const { return impl_->socket().local_address(); }

}  // namespace capsule
