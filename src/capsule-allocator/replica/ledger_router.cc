#include "replica/ledger_router.h"

#include "allocator_limits/limits.h"
#include "security/crypto.h"

namespace capsule::replica {

LedgerRouter::LedgerRouter(asio::io_context& io_context, const Fleet& fleet, LedgerHost& host,
                           const ReplicaBus& bus)
    : io_context_(io_context),
      fleet_(fleet),
      host_(host),
      bus_(bus),
      calls_(bus.own_id(), GenerateRandomUint64() / 2,
             std::bind_front(&LedgerRouter::SendRequest, this)) {
  SpawnTask(io_context, RepeatForever(allocator::kTickInterval,
                                      [this] { calls_.Tick(Clock::now(), host_.GetLeader()); }));
}

std::optional<Address> LedgerRouter::FindRemoteLeader() const {
  const std::optional<uint32_t> leader_id = host_.GetLeader().replica_id;
  if (!leader_id || *leader_id == bus_.own_id()) return std::nullopt;
  const absl::StatusOr<AllocatorConfig> leader = fleet_.FindAllocator(*leader_id);
  return leader.ok() ? std::optional(leader->api_address) : std::nullopt;
}

ResultTask<proto::LedgerResponse> LedgerRouter::Call(proto::LedgerRequest request,
                                                     TimePoint deadline,
                                                     std::function<bool()> has_caller_left) {
  LedgerCall call{std::move(request), deadline, std::move(has_caller_left), nullptr};
  return AwaitCallback<absl::StatusOr<proto::LedgerResponse>>(
      [this, call = std::move(call)](const auto& callback) mutable {
        call.callback = callback;
        calls_.StartCall(Clock::now(), host_.GetLeader(), std::move(call));
      });
}

ResultTask<proto::ChangeResult> LedgerRouter::SendChange(proto::LedgerRequest request,
                                                         TimePoint deadline,
                                                         std::function<bool()> has_caller_left) {
  CAPSULE_CO_ASSIGN_OR_RETURN(
      auto response, co_await Call(std::move(request), deadline, std::move(has_caller_left)));
  co_return std::move(*response.mutable_change());
}

void LedgerRouter::SendRequest(uint32_t replica_id, uint64_t call_id,
                               const proto::LedgerRequest& request) {
  if (replica_id == bus_.own_id()) {
    return host_.runner().HandleRequest(request, [this, call_id](proto::LedgerResponse response) {
      HandleResponse(call_id, std::move(response));
    });
  }
  proto::ReplicaMessage message;
  message.set_call_id(call_id);
  *message.mutable_request() = request;
  bus_.SendToReplica(replica_id, std::move(message));
}

void LedgerRouter::HandleResponse(uint64_t call_id, proto::LedgerResponse response) {
  asio::post(io_context_, [this, call_id, response = std::move(response)]() mutable {
    calls_.HandleResponse(Clock::now(), call_id, std::move(response));
  });
}

}  // namespace capsule::replica
