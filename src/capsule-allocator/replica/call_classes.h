// Classifies control calls, for their limits and for the audit log.
#pragma once

#include "capsule/control.pb.h"
#include "replica/call_slots.h"
#include "replica/credentials.h"

namespace capsule::replica {

enum class Audit { kDenials, kAllCalls };

// Requires a request of a method with Audit::kAllCalls.
inline bool IsChange(const google::protobuf::Message& /*request*/) { return true; }
inline bool IsChange(const proto::AccessMemoryRequest& request) {
  return request.clear() || !request.load().empty();
}

// Overload refuses only the changes that can lack memory too, so callers expect a refusal.
template <typename Request>
constexpr bool kCanBeShed = std::is_same_v<Request, proto::CreateAllocationRequest> ||
                            std::is_same_v<Request, proto::ResizeAllocationRequest> ||
                            std::is_same_v<Request, proto::MoveAllocationRequest>;

template <typename Request>
std::chrono::milliseconds GetQueueTimeout(const Request& request) {
  if constexpr (requires { request.queue_timeout_ms(); }) {
    return std::chrono::milliseconds(request.queue_timeout_ms());
  }
  return {};
}

template <typename Response>
constexpr bool kCanBeLarge =
    std::is_same_v<Response, proto::AllocationList> ||
    std::is_same_v<Response, proto::TenantList> || std::is_same_v<Response, proto::FleetStatus> ||
    std::is_same_v<Response, proto::AccessMemoryResult>;

template <typename Response>
const SlotLimits& GetSlotLimits() {
  if (std::is_same_v<Response, proto::AccessMemoryResult>) return kMemorySlots;
  return kCanBeLarge<Response> ? kListSlots : kSmallCallSlots;
}

// The holders of revoked credentials must not use up the limits of the tenant's current one.
inline std::optional<uint64_t> GetLimitKey(const Identity& identity) {
  return identity.is_operator ? std::nullopt : std::optional(identity.credential_nonce);
}

}  // namespace capsule::replica
