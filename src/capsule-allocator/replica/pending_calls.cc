#include "replica/pending_calls.h"

#include <absl/strings/cord.h>

#include <algorithm>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "base/status.h"
#include "requests/request_id.h"
#include "rpc/grpc_format.h"

namespace capsule::replica {
namespace {

constexpr char kRefusalPayloadUrl[] = "capsule/stored-refusal";

absl::Status MakeStatus(const proto::LedgerRequest& request, const proto::LedgerResponse& response,
                        uint32_t send_count) {
  const proto::LedgerResponse& answer = response.has_refusal() ? response.refusal() : response;
  absl::Status status(static_cast<absl::StatusCode>(answer.status_code()), answer.status_message());
  const bool is_change = request.has_create() || request.has_resize() || request.has_move() ||
                         request.has_update() || request.has_remove() ||
                         request.has_change_switch();
  if (response.is_discarded()) {
    return is_change && send_count > 1 ? requests::MakeAmbiguousRefusalError(status)
                                       : rpc::MarkDiscarded(status);
  }
  if (is_change) status.SetPayload(kRefusalPayloadUrl, absl::Cord());
  return status;
}

}  // namespace

bool IsStoredRefusal(const absl::Status& error) {
  return error.GetPayload(kRefusalPayloadUrl).has_value();
}

void PendingCalls::StartCall(TimePoint now, LeaderHint leader, LedgerCall call) {
  Entry& entry = entries_.emplace(++last_call_id_, Entry{std::move(call)}).first->second;
  SendRequest(now, leader, last_call_id_, entry);
}

void PendingCalls::SendRequest(TimePoint now, LeaderHint leader, uint64_t call_id, Entry& entry) {
  entry.leader = leader;
  entry.resend_time = TimePoint::max();
  entry.is_outstanding = leader.replica_id.has_value();
  if (!leader.replica_id) return;
  entry.call.request.set_timeout_ms(
      1 + std::max<int64_t>(0, (entry.call.deadline - now) / std::chrono::milliseconds(1)));
  if (*leader.replica_id != own_id_) {
    entry.resend_interval = std::clamp(2 * entry.resend_interval, kMinForwardingResendInterval,
                                       kMaxForwardingResendInterval);
    entry.resend_time = now + entry.resend_interval;
  }
  ++entry.send_count;
  send_(*leader.replica_id, call_id, entry.call.request);
}

void PendingCalls::HandleResponse(TimePoint now, uint64_t call_id, proto::LedgerResponse response) {
  const auto found = entries_.find(call_id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (response.status_code() != static_cast<int32_t>(absl::StatusCode::kUnavailable)) {
    retry_budget_.RecordAnswer(now);
    const auto callback = std::move(entry.call.callback);
    const absl::Status status = MakeStatus(entry.call.request, response, entry.send_count);
    entries_.erase(found);
    return status.ok() ? callback(std::move(response)) : callback(status);
  }
  entry.is_outstanding = false;
  entry.last_error = response.status_message();
  entry.resend_interval = {};
  entry.resend_time = now + ApplyJitter(entry.retry_delay);
  entry.retry_delay =
      std::min(2 * entry.retry_delay + allocator::kTickInterval, kMaxRoutingRetryDelay);
}

absl::Status PendingCalls::CheckWaiting(TimePoint now, LeaderHint leader, const Entry& entry) {
  if (now >= entry.call.deadline) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "the leader did not answer in time ({}); check that a majority of the "
                     "allocators is up, then repeat the call",
                     entry.last_error);
  }
  // The answer to work that the leader has is awaited: the audit log needs its outcome, and it
  // counts toward its tenant's limits.
  const bool is_at_leader = entry.is_outstanding && leader == entry.leader;
  if (!is_at_leader && entry.call.has_caller_left && entry.call.has_caller_left()) {
    return absl::UnavailableError("the caller ended the call before the leader answered");
  }
  return absl::OkStatus();
}

void PendingCalls::Tick(TimePoint now, LeaderHint leader) {
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    auto& [call_id, entry] = *iterator;
    if (const absl::Status status = CheckWaiting(now, leader, entry); !status.ok()) {
      entry.call.callback(status);
      iterator = entries_.erase(iterator);
      continue;
    }
    if (leader != entry.leader || (now >= entry.resend_time && retry_budget_.TryWithdraw(now))) {
      SendRequest(now, leader, call_id, entry);
    }
    ++iterator;
  }
}

}  // namespace capsule::replica
