#include "replica/cell_router.h"

#include <algorithm>

#include "allocator/context.h"
#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

using Result = absl::StatusOr<proto::CellResponse>;

constexpr char kRefusalPayloadUrl[] = "capsule/stored-refusal";

absl::Status MakeStatus(const proto::CellRequest& request, const proto::CellResponse& response) {
  if (request.has_create() || request.has_resize() || request.has_move() || request.has_update() ||
      request.has_remove() || request.has_change_switch() || response.has_released_home_cell()) {
    return MakeStoredRefusal(response);
  }
  return {static_cast<absl::StatusCode>(response.status_code()), response.status_message()};
}

}  // namespace

bool IsStoredRefusal(const absl::Status& error) {
  return error.GetPayload(kRefusalPayloadUrl).has_value();
}

absl::Status MakeStoredRefusal(const proto::CellResponse& response) {
  const proto::CellResponse& answer = response.has_refusal() ? response.refusal() : response;
  absl::Status status(static_cast<absl::StatusCode>(answer.status_code()), answer.status_message());
  if (!status.ok()) status.SetPayload(kRefusalPayloadUrl, absl::Cord(response.SerializeAsString()));
  return status;
}

proto::CellResponse ConvertToResponse(Result result) {
  if (result.ok()) return *std::move(result);
  const auto payload = result.status().GetPayload(kRefusalPayloadUrl);
  if (!payload) return allocator::MakeResponse(result.status());
  proto::CellResponse response;
  response.ParseFromString(std::string(*payload));
  return response;
}

CellRouter::CellRouter(asio::io_context& io_context, const Fleet& fleet, CellHost& host,
                       const ReplicaBus& bus)
    : io_context_(io_context),
      fleet_(fleet),
      host_(host),
      bus_(bus),
      cell_count_(fleet.cell_count),
      last_call_id_(GenerateRandomUint64() / 2),
      retry_budgets_(cell_count_) {
  SpawnTask(io_context,
            RepeatForever(allocator::kTickInterval, [this] { ResendAndExpireCalls(); }));
}

std::optional<Address> CellRouter::FindRemoteLeader(uint32_t cell) const {
  if (cell >= cell_count_) return std::nullopt;
  const std::optional<uint32_t> leader_id = host_.GetLeader(cell).replica_id;
  if (!leader_id || *leader_id == bus_.own_id()) return std::nullopt;
  const absl::StatusOr<AllocatorConfig> leader = fleet_.FindAllocator(*leader_id);
  return leader.ok() ? std::optional(leader->api_address) : std::nullopt;
}

ResultTask<proto::CellResponse> CellRouter::Call(proto::CellRequest request, TimePoint deadline) {
  return AwaitCallback<Result>(
      [this, request = std::move(request), deadline](const auto& callback) mutable {
        StartCall(std::move(request), deadline, callback);
      });
}

Task<std::vector<Result>> CellRouter::CallEveryCell(proto::CellRequest request, TimePoint deadline,
                                                    ResponsePredicate is_decisive) {
  return AwaitCallback<std::vector<Result>>(
      [this, request = std::move(request), deadline, is_decisive](const auto& callback) mutable {
        auto results = std::make_shared<std::vector<Result>>(cell_count_);
        auto remaining_count = std::make_shared<uint32_t>(cell_count_);
        const uint64_t first_call_id = last_call_id_ + 1;
        for (uint32_t cell = 0; cell < cell_count_; ++cell) {
          request.set_cell(cell);
          StartCall(request, deadline, [=, this](Result result) {
            if (is_decisive != nullptr && is_decisive(ConvertToResponse(result))) {
              for (uint32_t index = 0; index < cell_count_; ++index)
                calls_.erase(first_call_id + index);
              *remaining_count = 1;
            }
            (*results)[cell] = std::move(result);
            if (--*remaining_count == 0) callback(std::move(*results));
          });
        }
      });
}

ResultTask<std::vector<proto::CellResponse>> CellRouter::CollectFromEveryCell(
    proto::CellRequest request, TimePoint deadline) {
  std::vector<Result> results = co_await CallEveryCell(std::move(request), deadline);
  std::vector<proto::CellResponse> responses;
  for (Result& result : results) {
    if (!result.ok()) co_return result.status();
    responses.push_back(*std::move(result));
  }
  co_return responses;
}

void CellRouter::StartCall(proto::CellRequest request, TimePoint deadline,
                           ResultCallback callback) {
  PendingCall& call = calls_[++last_call_id_];
  call.first_cell = request.cell();
  call.request = std::move(request);
  call.deadline = deadline;
  call.callback = std::move(callback);
  SendRequest(last_call_id_, call);
}

void CellRouter::SendRequest(uint64_t call_id, PendingCall& call) {
  call.leader = host_.GetLeader(call.request.cell());
  call.resend_time = TimePoint::max();
  if (!call.leader.replica_id) return;
  call.request.set_timeout_ms(
      1 + std::max<int64_t>(0, (call.deadline - Clock::now()) / std::chrono::milliseconds(1)));
  if (*call.leader.replica_id == bus_.own_id()) {
    return host_.GetCell(call.request.cell())
        .HandleRequest(call.request, [this, call_id](proto::CellResponse response) {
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

void CellRouter::HandleResponse(uint64_t call_id, proto::CellResponse response) {
  asio::post(io_context_, [this, call_id, response = std::move(response)]() mutable {
    ApplyResponse(call_id, std::move(response));
  });
}

void CellRouter::ApplyResponse(uint64_t call_id, proto::CellResponse response) {
  const auto found = calls_.find(call_id);
  if (found == calls_.end()) return;
  PendingCall& call = found->second;
  if (response.has_exported_allocation()) {
    call.exported_allocation = response.exported_allocation();
    // A source cell without a quorum sends it unasked.
    call.request.set_accepts_exported(true);
  }
  if (call.exported_allocation &&
      call.exported_allocation->version() == response.importing_version()) {
    // The move is committed, and the destination cell has changed nothing since.
    response.Clear();
    *response.mutable_allocation() = *std::move(call.exported_allocation);
  }
  const auto code = static_cast<absl::StatusCode>(response.status_code());
  if (code != absl::StatusCode::kUnavailable) {
    retry_budgets_[call.request.cell()].RecordAnswer(Clock::now());
    const ResultCallback callback = std::move(call.callback);
    const absl::Status status = MakeStatus(call.request, response);
    calls_.erase(found);
    return callback(status.ok() ? Result(std::move(response)) : status);
  }
  if (response.is_allocation_deleted()) call.request.set_is_allocation_deleted(true);
  call.last_error = response.status_message();
  call.resend_interval = {};
  call.resend_time = Clock::now() + ApplyJitter(call.retry_delay);
  call.retry_delay =
      std::min(2 * call.retry_delay + allocator::kTickInterval, kMaxRoutingRetryDelay);
  if (!response.has_forwarding_cell() || response.forwarding_cell() >= cell_count_) return;
  // A new ID, so that a late answer of the previous cell is not taken for one of the next.
  auto node = calls_.extract(found);
  node.key() = ++last_call_id_;
  PendingCall& forwarded = calls_.insert(std::move(node)).position->second;
  const bool is_in_cycle = !forwarded.visited_cells.insert(forwarded.request.cell()).second;
  const bool starts_again = is_in_cycle && ++forwarded.hop_count % kMaxHopCount == 0;
  if (starts_again) forwarded.visited_cells.clear();
  forwarded.request.set_cell(starts_again ? forwarded.first_cell : response.forwarding_cell());
  if (!starts_again) SendRequest(last_call_id_, forwarded);
}

void CellRouter::ResendAndExpireCalls() {
  const TimePoint now = Clock::now();
  for (auto iterator = calls_.begin(); iterator != calls_.end();) {
    auto& [call_id, call] = *iterator;
    if (now >= call.deadline) {
      call.callback(MakeError(absl::StatusCode::kUnavailable,
                              "cell {} did not answer in time ({}); check that a majority of the "
                              "allocators is up, then repeat the call",
                              call.request.cell(), call.last_error));
      iterator = calls_.erase(iterator);
      continue;
    }
    const uint32_t cell = call.request.cell();
    if (host_.GetLeader(cell) != call.leader ||
        (now >= call.resend_time && retry_budgets_[cell].TryWithdraw(now))) {
      SendRequest(call_id, call);
    }
    ++iterator;
  }
}

}  // namespace capsule::replica
