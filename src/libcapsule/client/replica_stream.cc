#include "client/replica_stream.h"

#include "rpc/limits.h"

namespace capsule::client {

void ReplicaStream::Restart() {
  call_.Cancel();
  state_ = State::kOpen;
  const uint64_t attempt_number = ++attempt_number_;
  const auto on_message = [this, attempt_number](const proto::AllocationList& list) {
    if (attempt_number != attempt_number_) return;
    backoff_.Reset();
    if (list.has_allocators()) loop_.HandleHeartbeat(list.allocators());
    callbacks_.on_list(list);
    silence_deadline_ = Clock::now() + kStreamSilenceTimeout;
  };
  const auto on_finish = [this, attempt_number](const absl::Status& status) {
    if (attempt_number == attempt_number_) HandleEnd(status);
  };
  call_ = loop_.GetChannel(replica_).StartStream(rpc::kWatchAllocations, callbacks_.make_request(),
                                                 on_message, on_finish);
  silence_deadline_ = Clock::now() + kStreamSilenceTimeout;
  StartTimer(silence_deadline_);
}

void ReplicaStream::HandleEnd(const absl::Status& status) {
  state_ = State::kWaitingForRetry;
  const bool is_permanent = absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status);
  if (!is_permanent) loop_.ReportFailure(replica_, 0);
  Duration delay = is_permanent ? ApplyJitter(kMaxWatchRetryDelay) : backoff_.TakeDelay();
  if (loop_.GetChannel(replica_).IsEvicted()) delay = ApplyJitter(rpc::kEvictedWatchRetryDelay);
  StartTimer(Clock::now() + delay);
  callbacks_.on_end(status);
}

void ReplicaStream::StartTimer(TimePoint expiry) {
  timer_.expires_at(expiry);
  timer_.async_wait([this](const asio::error_code& error) {
    // A timer that was set again after it had expired still completes without an error.
    if (!error && timer_.expiry() <= Clock::now()) HandleTimer();
  });
}

void ReplicaStream::HandleTimer() {
  if (state_ == State::kWaitingForRetry) {
    state_ = State::kStopped;
    if (loop_.IsMember(replica_)) Restart();
    return;
  }
  const TimePoint now = Clock::now();
  const rpc::Channel& channel = loop_.GetChannel(replica_);
  // A handshake has its own timeout.
  if (channel.IsConnecting() || channel.HasConnectedSince(now - kStreamSilenceTimeout)) {
    silence_deadline_ = std::max(silence_deadline_, now + kMaxWatchRetryDelay);
  }
  // If the replica's host is gone, the unacknowledged cancellation ends the connection too.
  now < silence_deadline_ ? StartTimer(silence_deadline_) : call_.Cancel();
}

}  // namespace capsule::client
