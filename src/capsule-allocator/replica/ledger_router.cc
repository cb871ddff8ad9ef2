#include "replica/ledger_router.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "ledger/context.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

using Result = absl::StatusOr<proto::LedgerResponse>;

constexpr char kRefusalPayloadUrl[] = "capsule/stored-refusal";

absl::Status MakeStatus(const proto::LedgerRequest& request,
                        const proto::LedgerResponse& response) {
  const proto::LedgerResponse& answer = response.has_refusal() ? response.refusal() : response;
  absl::Status status(static_cast<absl::StatusCode>(answer.status_code()), answer.status_message());
  if (request.has_create() || request.has_resize() || request.has_move() || request.has_update() ||
      request.has_remove() || request.has_change_switch()) {
    status.SetPayload(kRefusalPayloadUrl, absl::Cord());
  }
  return status;
}

}  // namespace

bool IsStoredRefusal(const absl::Status& error) {
  return error.GetPayload(kRefusalPayloadUrl).has_value();
}

LedgerRouter::LedgerRouter(asio::io_context& io_context, const Fleet& fleet, LedgerHost& host,
                           const ReplicaBus& bus)
    : io_context_(io_context),
      fleet_(fleet),
      host_(host),
      bus_(bus),
      last_call_id_(GenerateRandomUint64() / 2) {
  SpawnTask(io_context,
            RepeatForever(allocator::kTickInterval, [this] { ResendAndExpireCalls(); }));
}

std::optional<Address> LedgerRouter::FindRemoteLeader() const {
  const std::optional<uint32_t> leader_id = host_.GetLeader().replica_id;
  if (!leader_id || *leader_id == bus_.own_id()) return std::nullopt;
  const absl::StatusOr<AllocatorConfig> leader = fleet_.FindAllocator(*leader_id);
  return leader.ok() ? std::optional(leader->api_address) : std::nullopt;
}

ResultTask<proto::LedgerResponse> LedgerRouter::Call(proto::LedgerRequest request,
                                                     TimePoint deadline) {
  return AwaitCallback<Result>(
      [this, request = std::move(request), deadline](const auto& callback) mutable {
        StartCall(std::move(request), deadline, callback);
      });
}

ResultTask<proto::ChangeResult> LedgerRouter::SendChange(proto::LedgerRequest request,
                                                         TimePoint deadline) {
  CAPSULE_CO_ASSIGN_OR_RETURN(auto response, co_await Call(std::move(request), deadline));
  co_return std::move(*response.mutable_change());
}

void LedgerRouter::StartCall(proto::LedgerRequest request, TimePoint deadline,
                             ResultCallback callback) {
  PendingCall& call = calls_[++last_call_id_];
  call.request = std::move(request);
  call.deadline = deadline;
  call.callback = std::move(callback);
  SendRequest(last_call_id_, call);
}

void LedgerRouter::SendRequest(uint64_t call_id, PendingCall& call) {
  call.leader = host_.GetLeader();
  call.resend_time = TimePoint::max();
  if (!call.leader.replica_id) return;
  call.request.set_timeout_ms(
      1 + std::max<int64_t>(0, (call.deadline - Clock::now()) / std::chrono::milliseconds(1)));
  if (*call.leader.replica_id == bus_.own_id()) {
    return host_.runner().HandleRequest(call.request,
                                        [this, call_id](proto::LedgerResponse response) {
                                          HandleResponse(call_id, std::move(response));
                                        });
  }
  call.resend_interval = std::clamp(2 * call.resend_interval, kMinForwardingResendInterval,
                                    kMaxForwardingResendInterval);
  call.resend_time = Clock::now() + call.resend_interval;
  proto::ReplicaMessage message;
  message.set_call_id(call_id);
  *message.mutable_request() = call.request;
  bus_.SendToReplica(*call.leader.replica_id, std::move(message));
}

void LedgerRouter::HandleResponse(uint64_t call_id, proto::LedgerResponse response) {
  asio::post(io_context_, [this, call_id, response = std::move(response)]() mutable {
    ApplyResponse(call_id, std::move(response));
  });
}

void LedgerRouter::ApplyResponse(uint64_t call_id, proto::LedgerResponse response) {
  const auto found = calls_.find(call_id);
  if (found == calls_.end()) return;
  PendingCall& call = found->second;
  const auto code = static_cast<absl::StatusCode>(response.status_code());
  if (code != absl::StatusCode::kUnavailable) {
    retry_budget_.RecordAnswer(Clock::now());
    const ResultCallback callback = std::move(call.callback);
    const absl::Status status = MakeStatus(call.request, response);
    calls_.erase(found);
    return callback(status.ok() ? Result(std::move(response)) : status);
  }
  call.last_error = response.status_message();
  call.resend_interval = {};
  call.resend_time = Clock::now() + ApplyJitter(call.retry_delay);
  call.retry_delay =
      std::min(2 * call.retry_delay + allocator::kTickInterval, kMaxRoutingRetryDelay);
}

void LedgerRouter::ResendAndExpireCalls() {
  const TimePoint now = Clock::now();
  for (auto iterator = calls_.begin(); iterator != calls_.end();) {
    auto& [call_id, call] = *iterator;
    if (now >= call.deadline) {
      call.callback(
          MakeError(absl::StatusCode::kUnavailable,
                    "the leader did not answer in time ({}); check that a majority of the "
                    "allocators is up, then repeat the call",
                    call.last_error));
      iterator = calls_.erase(iterator);
      continue;
    }
    if (host_.GetLeader() != call.leader ||
        (now >= call.resend_time && retry_budget_.TryWithdraw(now))) {
      SendRequest(call_id, call);
    }
    ++iterator;
  }
}

}  // namespace capsule::replica
