#include "client/rpc_loop.h"

#include <fmt/format.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <random>

#include "base/status.h"
#include "security/secrets.h"

namespace capsule::client {
namespace {

using std::chrono::milliseconds;

// A paused or partitioned replica never answers. After this long the next one gets the call too.
constexpr Duration kHedgeDelay = milliseconds(400);
// A replica that answers other calls is only busy, and hedging would multiply its load.
constexpr Duration kBusyHedgeDelay = milliseconds(4000);
// With this many attempts outstanding on the current replica, calls go to the least busy one.
constexpr uint32_t kMinSpreadAttemptCount = 16;
constexpr Duration kSlowCallThreshold = milliseconds(1000);
constexpr Duration kRetryDelayStep = milliseconds(10);
constexpr Duration kMaxRetryDelay = milliseconds(100);

bool IsUnknownOutcome(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

absl::Status MakeStoppedError() {
  return absl::CancelledError("the client was destroyed; the outcome of the call is unknown");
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
    : addresses_(options.allocator_addresses),
      timeout_(options.timeout),
      on_slow_call_(options.on_slow_call),
      current_replica_(std::random_device()() % addresses_.size()),
      chooser_(addresses_.size()),
      success_times_(addresses_.size()),
      attempt_counts_(addresses_.size()) {
  for (const std::string& address : addresses_) {
    rpc::ChannelOptions channel;
    channel.address = Address::Parse(address).value();
    channel.tls_context = tls_context;
    channel.server_name = kAllocatorServerName;
    channel.metadata = {{rpc::kAuthorizationKey, "Bearer " + options.credential}};
    channels_.emplace_back(io_context_, std::move(channel));
  }
  thread_ = std::thread([this] { Run(); });
  thread_id_ = thread_.get_id();
}

void RpcLoop::Stop() {
  if (!thread_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  io_context_.stop();
  thread_.join();
}

bool RpcLoop::IsStopping() const {
  const std::scoped_lock lock(mutex_);
  return is_stopping_;
}

void RpcLoop::Run() {
  pthread_setname_np(pthread_self(), "capsule-rpc");
  const auto work_guard = asio::make_work_guard(io_context_);
  io_context_.run();
  std::unique_lock lock(mutex_);
  const auto calls = std::exchange(unfinished_calls_, {});
  lock.unlock();
  for (const CallPointer& call : calls) FinishCall(call, {MakeStoppedError()});
}

void RpcLoop::RunAfter(Duration delay, std::function<void()> task) {
  if (delay <= Duration::zero()) return asio::post(io_context_, std::move(task));
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
  timer->async_wait([timer, task = std::move(task)](const asio::error_code&) { task(); });
}

Duration RpcLoop::ReportFailure(size_t replica, uint32_t failure_count) {
  if (current_replica_ == replica) current_replica_ = (replica + 1) % channels_.size();
  const auto round_count = static_cast<int64_t>(failure_count / channels_.size());
  return std::min(kMaxRetryDelay, kRetryDelayStep * round_count);
}

void RpcLoop::StartCall(const CallPointer& call, Duration extra_timeout) {
  call->start_time = Clock::now();
  call->deadline = call->start_time + timeout_ + extra_timeout;
  call->slow_report_time = call->start_time + kSlowCallThreshold;
  call->attempts.resize(addresses_.size());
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
  return std::min(success_times_[*call.last_replica] + kHedgeDelay,
                  call.last_attempt_time + kBusyHedgeDelay) -
         Clock::now();
}

std::optional<size_t> RpcLoop::FindLeader(size_t replica, const rpc::Metadata& trailers) const {
  const std::optional<std::string_view> leader = rpc::FindMetadata(trailers, rpc::kLeaderKey);
  if (!leader) return replica;
  const auto address = std::ranges::find(addresses_, *leader);
  if (address == addresses_.end()) return std::nullopt;
  return address - addresses_.begin();
}

size_t RpcLoop::ChooseFirstReplica(const RetriedCall& call) {
  const std::optional<size_t> leader =
      call.prefers_leader ? chooser_.FindLeader(call.cell, Clock::now()) : std::nullopt;
  if (leader) {
    if (channels_[*leader].IsConnected()) return *leader;
    // Forwarding is quicker than a handshake, which runs meanwhile.
    channels_[*leader].Connect();
  }
  if (attempt_counts_[current_replica_] < kMinSpreadAttemptCount) return current_replica_;
  for (rpc::Channel& channel : channels_) channel.Connect();
  return chooser_.FindLeastBusy(
      current_replica_, attempt_counts_,
      [this](size_t replica) { return channels_[replica].IsConnected(); }, Clock::now());
}

void RpcLoop::StartAttempt(const CallPointer& call) {
  if (const Duration delay = GetRemainingHedgeDelay(*call); delay > Duration::zero()) {
    return ScheduleAttempt(call, delay);
  }
  const TimePoint now = call->last_attempt_time = Clock::now();
  if (std::ranges::count(call->attempts, false, &std::optional<rpc::CallHandle>::has_value) == 0) {
    return;
  }
  const bool is_first = !call->last_replica;
  size_t replica =
      is_first ? ChooseFirstReplica(*call) : (*call->last_replica + 1) % channels_.size();
  while (call->attempts[replica]) replica = (replica + 1) % channels_.size();
  call->last_replica = replica;
  if (is_first) call->first_replica = replica;

  rpc::EncodedCall attempt;
  attempt.path = call->path;
  attempt.body = call->body;
  attempt.timeout = call->deadline - now;
  if (!is_first && call->is_change) {
    const auto age = std::chrono::ceil<milliseconds>(now - call->start_time);
    attempt.metadata = {{rpc::kRequestAgeKey, std::to_string(age.count())}};
  }
  attempt.on_finish = [this, call, replica](const absl::Status& status, std::string_view message,
                                            const rpc::Metadata& trailers) {
    FinishAttempt(call, replica, {status, message, FindLeader(replica, trailers)});
  };
  ++attempt_counts_[replica];
  call->attempts[replica] = channels_[replica].StartEncodedCall(std::move(attempt));
  ScheduleAttempt(call, kHedgeDelay);
}

void RpcLoop::FinishAttempt(const CallPointer& call, size_t replica, const Answer& answer) {
  call->attempts[replica].reset();
  --attempt_counts_[replica];
  if (answer.status.ok() && call->needs_quorum) success_times_[replica] = Clock::now();
  if (!call->finish) return;
  if (!IsUnknownOutcome(answer.status)) {
    if (replica != call->first_replica) current_replica_ = replica;
    // A first replica that is still silent may be unreachable, though its connection is open.
    if (call->attempts[call->first_replica]) {
      chooser_.RecordFailure(call->first_replica, Clock::now());
    }
    return FinishCall(call, answer);
  }
  const std::string message = GetMessage(answer.status);
  if (absl::IsUnavailable(answer.status) && on_slow_call_ &&
      Clock::now() > call->slow_report_time) {
    call->slow_report_time = TimePoint::max();
    on_slow_call_(message);
  }
  const Duration delay = ReportFailure(replica, ++call->failure_count);
  if (Clock::now() + delay + kRetryDelayStep < call->deadline) return ScheduleAttempt(call, delay);
  FinishCall(call, {MakeTimeoutError(addresses_, call->is_change, message)});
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
  std::exchange(call->finish, nullptr)(answer);
}

}  // namespace capsule::client
