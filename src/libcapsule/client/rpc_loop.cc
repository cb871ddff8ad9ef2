#include "client/rpc_loop.h"

#include <fmt/format.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <charconv>
#include <random>

#include "base/backoff.h"
#include "base/release.h"
#include "base/status.h"
#include "client/hedge_time.h"
#include "client_limits/limits.h"

namespace capsule::client {
namespace {

using std::chrono::milliseconds;

bool IsUnknownOutcome(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

bool IsDenial(const absl::Status& status) {
  return absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status);
}

// See rpc::kDiscardedKey. FinishCall knows whether another copy may run.
absl::Status RestoreRefusal(const absl::Status& status, const rpc::Metadata& trailers) {
  const std::string_view text = rpc::FindMetadata(trailers, rpc::kDiscardedKey).value_or("");
  int code = 0;
  std::from_chars(text.data(), text.data() + text.size(), code);
  if (code == 0 || !absl::IsUnavailable(status)) return status;
  return {static_cast<absl::StatusCode>(code), status.message()};
}

absl::Status MakeStoppedError() {
  return absl::UnknownError("the client was destroyed; the outcome of the call is unknown");
}

absl::StatusOr<proto::AllocatorList> CheckRelease(
    const absl::StatusOr<proto::AllocatorList>& list) {
  if (!list.ok() || list->protocol_version() >= kProtocolVersion) return list;
  return MakeError(
      absl::StatusCode::kFailedPrecondition,
      "the allocators run an earlier release than this program; upgrade them first. See {}",
      kUpgradeDocument);
}

absl::Status MakeTimeoutError(const std::vector<std::string>& addresses, bool is_change,
                              const std::string& cause) {
  const bool is_untrusted = cause.find("certificate verify failed") != std::string::npos;
  return MakeError(absl::StatusCode::kUnavailable,
                   "no allocator of {} answered within the timeout{}; {} (last error: {})",
                   fmt::join(addresses, ", "),
                   is_change ? ", so the change may or may not have been applied" : "",
                   is_untrusted ? "the profile's CA is not this fleet's, so get a current profile"
                                : "check that a majority of the allocators runs and is reachable",
                   cause);
}

}  // namespace

RpcLoop::RpcLoop(const ClientOptions& options, const rpc::TlsContext& tls_context)
    : timeout_(options.timeout),
      discovers_allocators_(options.discover_allocators),
      on_slow_call_(options.on_slow_call),
      replicas_(io_context_, options, tls_context),
      current_replica_(std::random_device()() % replicas_.size()),
      chooser_(replicas_.size()) {}

absl::Status RpcLoop::Start() {
  try {
    // Asio opens the descriptors of its reactor for the first timer or socket.
    const asio::steady_timer timer(io_context_);
  } catch (const std::system_error& error) {
    return absl::ErrnoToStatus(error.code().value(), "cannot open the client's descriptors");
  }
  cleanup_guard_.emplace([this] { RequestStop(); });
  CAPSULE_ASSIGN_OR_RETURN(
      thread_, Thread::Start("capsule-rpc", [this] { Run(); }, Thread::Stack::kDefault));
  return absl::OkStatus();
}

void RpcLoop::Stop() {
  if (!thread_.is_joinable()) return;
  RequestStop();
  thread_.Join();
}

void RpcLoop::RequestStop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  io_context_.stop();
}

bool RpcLoop::IsStopping() const {
  const std::scoped_lock lock(mutex_);
  return is_stopping_;
}

void RpcLoop::Run() {
  thread_id_ = std::this_thread::get_id();
  const auto work_guard = asio::make_work_guard(io_context_);
  io_context_.run();
  std::unique_lock lock(mutex_);
  const auto calls = std::exchange(unfinished_calls_, {});
  lock.unlock();
  for (const CallPointer& call : calls) FinishCall(call, {MakeStoppedError()});
  // The exit of the thread would take OpenSSL's locks without the guard.
  const ForkGuard fork_guard;
  OPENSSL_thread_stop();
  cleanup_guard_.reset();
}

void RpcLoop::RunAfter(Duration delay, std::function<void()> task) {
  if (delay <= Duration::zero()) return asio::post(io_context_, std::move(task));
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
  timer->async_wait([timer, task = std::move(task)](const asio::error_code&) { task(); });
}

rpc::Channel& RpcLoop::GetChannel(size_t replica) {
  if (!discovery_timer_) StartDiscovery(timeout_);
  return replicas_[replica].channel;
}

Duration RpcLoop::ReportFailure(size_t replica, uint32_t failure_count) {
  if (current_replica_ == replica) current_replica_ = replicas_.GetNextIndex(replica);
  const auto round_count = static_cast<int64_t>(failure_count / replicas_.CountMembers());
  return ApplyJitter(std::min(kMaxCallRetryDelay, kCallRetryDelayStep * round_count));
}

void RpcLoop::HandleHeartbeat(const proto::AllocatorList& list) {
  if (is_discovering_ || !discovered_addresses_) return;
  const TimePoint now = Clock::now();
  const Duration clock_error = now - *fleet_clock_origin_ - milliseconds(list.time_ms());
  if (std::chrono::abs(clock_error) <= kMaxFleetClockError &&
      std::ranges::equal(list.addresses(), *discovered_addresses_)) {
    return ScheduleDiscovery(now + kStreamSilenceTimeout);
  }
  discovered_addresses_.reset();
  ScheduleDiscovery(discovery_time_ + kDiscoveryInterval);
}

void RpcLoop::ScheduleDiscovery(TimePoint time) {
  discovery_timer_.emplace(io_context_, time);
  discovery_timer_->async_wait([this](const asio::error_code& cancellation) {
    if (!cancellation) StartDiscovery(timeout_);
  });
}

void RpcLoop::StartDiscovery(Duration timeout) {
  if (std::exchange(is_discovering_, true)) return;
  const CallPointer call =
      MakeCall(rpc::kGetAllocators, {}, std::bind_front(&RpcLoop::FinishDiscovery, this));
  call->reports_slowness = !calls_awaiting_clock_.empty();
  call->is_periodic = fleet_clock_origin_ && calls_awaiting_clock_.empty();
  StartCall(call, timeout);
}

void RpcLoop::FinishDiscovery(const absl::StatusOr<proto::AllocatorList>& answer) {
  if (IsStopping()) return;
  const absl::StatusOr<proto::AllocatorList> list = CheckRelease(answer);
  is_discovering_ = false;
  discovery_time_ = Clock::now();
  ScheduleDiscovery(discovery_time_ + kDiscoveryInterval);
  discovered_addresses_.reset();
  if (list.ok()) {
    discovered_addresses_.emplace(list->addresses().begin(), list->addresses().end());
    fleet_clock_origin_ =
        std::chrono::ceil<milliseconds>(Clock::now()) - milliseconds(list->time_ms());
    if (discovers_allocators_) replicas_.ApplyList(*list);
    chooser_.SetReplicaCount(replicas_.size());
    if (replicas_[current_replica_].is_removed) ReportFailure(current_replica_, 0);
    if (on_discovery_) on_discovery_();
  }
  for (const CallPointer& call : std::exchange(calls_awaiting_clock_, {})) {
    const bool can_retry = IsUnknownOutcome(list.status()) &&
                           Clock::now() + kMaxCallRetryDelay + kCallRetryDelayStep < call->deadline;
    const Answer failure{.status = list.status(), .is_discarded = !IsUnknownOutcome(list.status())};
    list.ok() || can_retry ? StartAttempt(call) : FinishCall(call, failure);
  }
}

void RpcLoop::StartCall(const CallPointer& call, Duration timeout) {
  if (owner_.IsInherited()) return call->finish({MakeInheritedError("Client")});
  call->deadline = Clock::now() + timeout;
  call->slow_report_time = Clock::now() + kSlowCallThreshold;
  std::unique_lock lock(mutex_);
  if (is_stopping_) {
    lock.unlock();
    return call->finish({MakeStoppedError()});
  }
  unfinished_calls_.insert(call);
  lock.unlock();
  asio::post(io_context_, [this, call] { StartAttempt(call); });
}

void RpcLoop::ScheduleAttempt(const CallPointer& call, Duration delay) {
  call->timer.emplace(io_context_, delay);
  call->timer->async_wait(
      [this, call, timer_number = ++call->timer_count](const asio::error_code&) {
        if (call->finish && call->timer_count == timer_number) StartAttempt(call);
      });
}

Duration RpcLoop::GetRemainingHedgeDelay(const RetriedCall& call) const {
  if (!call.last_replica || !call.attempts[*call.last_replica]) return {};
  if (call.is_periodic) return call.last_attempt_time + kBusyHedgeDelay - Clock::now();
  TimePoint hedge_time = std::min(replicas_[*call.last_replica].success_time + kHedgeDelay,
                                  call.last_attempt_time + kBusyHedgeDelay);
  for (const std::optional<rpc::CallHandle>& attempt : call.attempts) {
    if (const auto progress = attempt ? attempt->GetProgress() : std::nullopt) {
      hedge_time = std::max(hedge_time, ComputeHedgeTime(*progress, call.deadline));
    }
  }
  return hedge_time - Clock::now();
}

std::optional<size_t> RpcLoop::FindLeader(size_t replica, const rpc::Metadata& trailers) const {
  const std::optional<std::string_view> leader = rpc::FindMetadata(trailers, rpc::kLeaderKey);
  return leader ? replicas_.FindIndex(*leader) : replica;
}

size_t RpcLoop::ChooseFirstReplica(const RetriedCall& call) {
  const std::optional<size_t> leader =
      call.prefers_leader ? chooser_.FindLeader(Clock::now()) : std::nullopt;
  if (leader && !replicas_[*leader].is_removed) {
    if (replicas_[*leader].channel.IsConnected()) return *leader;
    // Forwarding is quicker than a handshake, which runs meanwhile.
    replicas_[*leader].channel.Connect();
  }
  if (replicas_[current_replica_].attempt_count < kMinSpreadAttemptCount) return current_replica_;
  std::vector<uint32_t> attempt_counts;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (!replicas_[index].is_removed) replicas_[index].channel.Connect();
    attempt_counts.push_back(replicas_[index].attempt_count);
  }
  const auto is_connected = [this](size_t index) {
    return !replicas_[index].is_removed && replicas_[index].channel.IsConnected();
  };
  return chooser_.FindLeastBusy(current_replica_, attempt_counts, is_connected, Clock::now());
}

void RpcLoop::StartAttempt(const CallPointer& call) {
  if (!call->unknown_status.ok()) return;
  const TimePoint now = Clock::now();
  // Also with the caller's own request ID, because the discovery checks the allocators' release.
  if (call->is_change && !fleet_clock_origin_) {
    calls_awaiting_clock_.push_back(call);
    return StartDiscovery(std::min(timeout_, call->deadline - now));
  }
  if (call->encode_with_new_id) {
    const milliseconds fleet_time = std::chrono::floor<milliseconds>(now) - *fleet_clock_origin_;
    call->body = std::exchange(call->encode_with_new_id, nullptr)(fleet_time.count());
  }
  if (const Duration delay = GetRemainingHedgeDelay(*call); delay > Duration::zero()) {
    return ScheduleAttempt(call, delay);
  }
  if (call->is_periodic &&
      (replicas_.IsAwaitingConnection() || call->failure_count >= replicas_.CountMembers())) {
    return FinishCall(call, {absl::UnavailableError("no allocator is connected")});
  }
  call->attempts.resize(replicas_.size());
  if (!call->last_replica) {
    call->first_replica = ChooseFirstReplica(*call);
    return SendAttempt(call, call->first_replica);
  }
  size_t replica = replicas_.GetNextIndex(*call->last_replica);
  for (size_t count = replicas_.size(); count > 0 && call->attempts[replica]; --count) {
    replica = replicas_.GetNextIndex(replica);
  }
  if (call->attempts[replica]) return;
  // One attempt for each replica is free, so that every call of a crashed replica moves at once.
  if (call->attempt_count < replicas_.CountMembers() || retry_budget_.TryWithdraw(now)) {
    return SendAttempt(call, replica);
  }
  if (now + kMaxCallRetryDelay < call->deadline) {
    return ScheduleAttempt(call, ApplyJitter(kMaxCallRetryDelay));
  }
  FinishCall(call,
             {MakeTimeoutError(replicas_.ListAddresses(), call->is_change, call->last_error)});
}

void RpcLoop::SendAttempt(const CallPointer& call, size_t replica) {
  call->last_replica = replica;
  call->last_attempt_time = Clock::now();
  rpc::EncodedCall attempt;
  attempt.path = call->path;
  attempt.body = call->body;
  attempt.timeout = call->deadline - call->last_attempt_time;
  // With 0, an overloaded replica looks the request ID up before it refuses the call.
  if (call->attempt_count > 0 || call->may_be_repeat) {
    attempt.metadata = {{rpc::kPreviousAttemptsKey, std::to_string(call->attempt_count)}};
  }
  attempt.on_finish = [this, call, replica](const absl::Status& status, std::string_view message,
                                            const rpc::Metadata& trailers) {
    const bool is_discarded = IsDenial(status) || status.GetPayload(rpc::kDiscardedKey) ||
                              rpc::FindMetadata(trailers, rpc::kDiscardedKey);
    FinishAttempt(
        call, replica,
        {RestoreRefusal(status, trailers), message, FindLeader(replica, trailers), is_discarded});
  };
  ++call->attempt_count;
  ++replicas_[replica].attempt_count;
  call->attempts[replica] = GetChannel(replica).StartEncodedCall(std::move(attempt));
  ScheduleAttempt(call, kHedgeDelay);
}

void RpcLoop::FinishAttempt(const CallPointer& call, size_t replica, const Answer& answer) {
  call->attempts[replica].reset();
  --replicas_[replica].attempt_count;
  if (answer.status.ok() && call->needs_quorum) replicas_[replica].success_time = Clock::now();
  if (!call->finish) return;
  if (answer.is_discarded) ++call->discarded_attempt_count;
  if (absl::IsUnknown(answer.status)) call->unknown_status = answer.status;
  if (!call->unknown_status.ok() && !answer.status.ok()) {
    if (std::ranges::any_of(call->attempts, &std::optional<rpc::CallHandle>::has_value)) return;
    return FinishCall(call, {call->unknown_status});
  }
  if (!IsUnknownOutcome(answer.status)) {
    if (call->needs_quorum) retry_budget_.RecordAnswer(Clock::now());
    if (replica != call->first_replica) current_replica_ = replica;
    // A first replica that is still silent may be unreachable, though its connection is open.
    if (call->attempts[call->first_replica]) {
      chooser_.RecordFailure(call->first_replica, Clock::now());
    }
    return FinishCall(call, answer);
  }
  // A bare timeout must not replace the explanation of another replica.
  if (call->failure_count == 0 || !absl::IsDeadlineExceeded(answer.status)) {
    call->last_error = GetMessage(answer.status);
  }
  if (absl::IsUnavailable(answer.status) && on_slow_call_ &&
      Clock::now() > call->slow_report_time && std::exchange(call->reports_slowness, false)) {
    on_slow_call_(call->last_error);
  }
  const Duration delay = ReportFailure(replica, ++call->failure_count);
  if (Clock::now() + delay + kCallRetryDelayStep < call->deadline)
    return ScheduleAttempt(call, delay);
  FinishCall(call,
             {MakeTimeoutError(replicas_.ListAddresses(), call->is_change, call->last_error)});
}

void RpcLoop::FinishCall(const CallPointer& call, const Answer& answer) {
  for (const std::optional<rpc::CallHandle>& other : call->attempts) {
    if (other) other->Cancel();
  }
  call->timer.reset();
  {
    const std::scoped_lock lock(mutex_);
    unfinished_calls_.erase(call);
  }
  // Other refusals are stored, so they hold for every copy of the request.
  const bool is_ambiguous =
      call->is_change && answer.is_discarded &&
      (call->may_be_repeat || call->discarded_attempt_count < call->attempt_count);
  std::exchange(call->finish, nullptr)(
      is_ambiguous ? Answer{requests::MakeAmbiguousRefusalError(answer.status)} : answer);
}

}  // namespace capsule::client
