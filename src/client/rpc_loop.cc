#include "client/rpc_loop.h"

#include <fmt/format.h>
#include <grpcpp/alarm.h>

#include <algorithm>
#include <random>

#include "base/control_metadata.h"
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
// The list of a fleet's allocations has no fixed size.
constexpr int kUnlimitedMessageBytes = -1;

gpr_timespec MakeDeadline(Duration delay) {
  if (delay <= Duration::zero()) return gpr_inf_past(GPR_CLOCK_MONOTONIC);
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(std::chrono::nanoseconds(delay).count(), GPR_TIMESPAN));
}

std::shared_ptr<grpc::Channel> MakeChannel(const std::string& address,
                                           const std::string& ca_certificate_pem) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kUnlimitedMessageBytes);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  // Despite its name, this is the connect timeout.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 3000);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetSslTargetNameOverride(kAllocatorServerName);
  const auto credentials = grpc::SslCredentials({ca_certificate_pem, "", ""});
  return grpc::CreateCustomChannel(address, credentials, arguments);
}

bool IsUnknownOutcome(grpc::StatusCode code) {
  return code == grpc::StatusCode::UNAVAILABLE || code == grpc::StatusCode::DEADLINE_EXCEEDED;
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

RpcLoop::RpcLoop(const ClientOptions& options)
    : addresses_(options.allocator_addresses),
      authorization_("Bearer " + options.credential),
      timeout_(options.timeout),
      on_slow_call_(options.on_slow_call),
      current_replica_(std::random_device()() % addresses_.size()),
      chooser_(addresses_.size()),
      success_times_(addresses_.size()),
      attempt_counts_(addresses_.size()) {
  for (const std::string& address : addresses_) {
    channels_.push_back(MakeChannel(address, options.ca_certificate_pem));
    stubs_.push_back(proto::Control::NewStub(channels_.back()));
  }
  thread_ = std::thread([this] { Run(); });
  pthread_setname_np(thread_.native_handle(), "capsule-rpc");
  thread_id_ = thread_.get_id();
}

void RpcLoop::Stop() {
  if (!thread_.joinable()) return;
  grpc::Alarm alarm;
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
    alarm.Set(&queue_, MakeDeadline({}), nullptr);
  }
  thread_.join();
}

void RpcLoop::Run() {
  void* tag = nullptr;
  bool ok = false;
  bool is_cancelled = false;
  while (queue_.Next(&tag, &ok)) {
    const std::unique_ptr<Operation> operation(static_cast<Operation*>(tag));
    if (operation) {
      {
        const std::scoped_lock lock(mutex_);
        operations_.erase(operation.get());
      }
      operation->on_completion(ok);
    } else {
      is_cancelled = true;
    }
    if (!is_cancelled) continue;
    const std::scoped_lock lock(mutex_);
    if (!operation) {
      for (Operation* pending : operations_) pending->cancel();
    }
    if (operations_.empty()) queue_.Shutdown();
  }
}

bool RpcLoop::RunAfter(Duration delay, std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  if (stopping_) return false;
  auto alarm = std::make_shared<grpc::Alarm>();
  auto* operation =
      new Operation{[task = std::move(task)](bool) { task(); }, [alarm] { alarm->Cancel(); }};
  operations_.insert(operation);
  alarm->Set(&queue_, MakeDeadline(delay), operation);
  return true;
}

void* RpcLoop::MakeTag(grpc::ClientContext& context, std::function<void(bool)> on_completion) {
  const std::scoped_lock lock(mutex_);
  if (stopping_) context.TryCancel();
  auto* operation = new Operation{std::move(on_completion), [&context] { context.TryCancel(); }};
  operations_.insert(operation);
  return operation;
}

std::unique_ptr<grpc::ClientContext> RpcLoop::MakeContext() const {
  auto context = std::make_unique<grpc::ClientContext>();
  context->AddMetadata("authorization", authorization_);
  return context;
}

Duration RpcLoop::ReportFailure(size_t replica, uint32_t failure_count) {
  if (current_replica_ == replica) current_replica_ = (replica + 1) % stubs_.size();
  const auto round_count = static_cast<int64_t>(failure_count / stubs_.size());
  return std::min(kMaxRetryDelay, kRetryDelayStep * round_count);
}

void RpcLoop::StartCall(const std::shared_ptr<RetriedCall>& call, Duration extra_timeout) {
  call->deadline = Clock::now() + timeout_ + extra_timeout;
  call->slow_report_time = Clock::now() + kSlowCallThreshold;
  call->attempts.resize(stubs_.size());
  ScheduleAttempt(call, {});
}

void RpcLoop::ScheduleAttempt(const std::shared_ptr<RetriedCall>& call, Duration delay) {
  const auto on_timer = [this, call, timer_number = ++call->timer_count] {
    if (call->finish && call->timer_count == timer_number) StartAttempt(call);
  };
  if (!RunAfter(delay, on_timer)) FinishCall(*call, MakeStoppedError());
}

void RpcLoop::ScheduleHedge(const std::shared_ptr<RetriedCall>& call) {
  if (hedge_timers_.empty()) RunAfter(kHedgeDelay, [this] { RunHedgeTimers(); });
  hedge_timers_.push_back({Clock::now() + kHedgeDelay, call, ++call->timer_count});
}

void RpcLoop::RunHedgeTimers() {
  for (; !hedge_timers_.empty(); hedge_timers_.pop_front()) {
    const HedgeTimer timer = hedge_timers_.front();
    const std::shared_ptr<RetriedCall> call = timer.call.lock();
    if (!call || !call->finish || call->timer_count != timer.timer_number) continue;
    // After Stop the calls end when their attempts are cancelled.
    if (const Duration delay = timer.due_time - Clock::now();
        delay > Duration::zero() || stopping_) {
      RunAfter(delay, [this] { RunHedgeTimers(); });
      return;
    }
    StartAttempt(call);
  }
}

Duration RpcLoop::GetRemainingHedgeDelay(const RetriedCall& call) const {
  if (stopping_ || !call.last_replica || !call.attempts[*call.last_replica]) return {};
  return std::min(success_times_[*call.last_replica] + kHedgeDelay,
                  call.last_attempt_time + kBusyHedgeDelay) -
         Clock::now();
}

void RpcLoop::RecordLeader(uint32_t cell, const Attempt& attempt) {
  const auto& trailers = attempt.context->GetServerTrailingMetadata();
  const auto trailer = trailers.find(kLeaderMetadataKey);
  if (trailer == trailers.end()) return chooser_.RecordLeader(cell, attempt.replica);
  const auto address = std::ranges::find(
      addresses_, std::string_view(trailer->second.data(), trailer->second.size()));
  if (address != addresses_.end()) chooser_.RecordLeader(cell, address - addresses_.begin());
}

size_t RpcLoop::ChooseFirstReplica(const RetriedCall& call) const {
  const std::optional<size_t> leader =
      call.prefers_leader ? chooser_.FindLeader(call.cell, Clock::now()) : std::nullopt;
  // Forwarding is quicker than a handshake, which then runs in the background.
  if (leader && channels_[*leader]->GetState(/*try_to_connect=*/true) == GRPC_CHANNEL_READY) {
    return *leader;
  }
  if (attempt_counts_[current_replica_] < kMinSpreadAttemptCount) return current_replica_;
  return std::ranges::min_element(attempt_counts_) - attempt_counts_.begin();
}

void RpcLoop::StartAttempt(const std::shared_ptr<RetriedCall>& call) {
  if (const Duration delay = GetRemainingHedgeDelay(*call); delay > Duration::zero()) {
    return ScheduleAttempt(call, delay);
  }
  call->last_attempt_time = Clock::now();
  if (std::ranges::none_of(call->attempts, std::logical_not<>())) return;
  size_t replica =
      call->last_replica ? (*call->last_replica + 1) % stubs_.size() : ChooseFirstReplica(*call);
  while (call->attempts[replica]) replica = (replica + 1) % stubs_.size();
  const bool is_first = !std::exchange(call->last_replica, replica);
  if (is_first) call->first_replica = replica;
  std::unique_ptr<grpc::ClientContext> context = MakeContext();
  context->set_deadline(MakeDeadline(call->deadline - Clock::now()));
  void* tag = MakeTag(*context, [this, call, replica, is_first](bool) {
    const bool has_answered = !IsUnknownOutcome(call->attempts[replica]->status.error_code());
    if (!is_first && has_answered && call->finish) {
      current_replica_ = replica;
      // A first replica that is still silent may be unreachable, though its connection is open.
      if (call->attempts[call->first_replica] && call->first_replica != replica) {
        chooser_.RecordFailure(call->first_replica, Clock::now());
      }
    }
    FinishAttempt(call, replica);
  });
  ++attempt_counts_[replica];
  call->attempts[replica] = call->start(*stubs_[replica], std::move(context), tag);
  call->attempts[replica]->replica = replica;
  ScheduleHedge(call);
}

void RpcLoop::FinishAttempt(const std::shared_ptr<RetriedCall>& call, size_t replica) {
  const std::unique_ptr<Attempt> attempt = std::move(call->attempts[replica]);
  --attempt_counts_[replica];
  if (attempt->status.ok() && call->needs_quorum) success_times_[replica] = Clock::now();
  if (!call->finish) return;
  const grpc::StatusCode code = attempt->status.error_code();
  const std::string message = attempt->status.error_message();
  if (code == grpc::StatusCode::CANCELLED && stopping_)
    return FinishCall(*call, MakeStoppedError());
  if (!IsUnknownOutcome(code)) {
    return FinishCall(*call, {static_cast<absl::StatusCode>(code), message}, attempt.get());
  }
  if (code == grpc::StatusCode::UNAVAILABLE && on_slow_call_ &&
      Clock::now() > call->slow_report_time) {
    call->slow_report_time = TimePoint::max();
    on_slow_call_(message);
  }
  const Duration delay = ReportFailure(replica, ++call->failure_count);
  if (Clock::now() + delay + kRetryDelayStep < call->deadline) return ScheduleAttempt(call, delay);
  FinishCall(*call, MakeTimeoutError(addresses_, call->is_change, message));
}

void RpcLoop::FinishCall(RetriedCall& call, const absl::Status& status, Attempt* attempt) {
  for (const std::unique_ptr<Attempt>& other : call.attempts) {
    if (other) other->context->TryCancel();
  }
  call.start = nullptr;
  std::exchange(call.finish, nullptr)(status, attempt);
}

}  // namespace capsule::client
