// The last check of a control call. A call can wait for long, so what held when it started may not
// hold when its answer is ready.
#pragma once

#include "allocator/policy_table.h"
#include "base/allocation_id.h"
#include "replica/caller.h"

namespace capsule::replica {

inline Task<absl::Status> CheckCredential(TenantDirectory& tenants, const Caller& caller) {
  if (caller.is_operator) co_return absl::OkStatus();
  const auto record = co_await tenants.Find(caller.tenant->tenant().name(), caller.deadline);
  const bool is_revoked = record.ok()
                              ? (*record)->credential_nonce() != caller.tenant->credential_nonce()
                              : absl::IsNotFound(record.status());
  co_return is_revoked ? allocator::MakeRevokedCredentialError() : record.status();
}

// The change has run, so the error must not say that nothing changed.
inline absl::Status MakeWithheldResultError(const absl::Status& cause) {
  const bool is_final = absl::IsUnauthenticated(cause) || absl::IsNotFound(cause);
  return MakeError(is_final ? absl::StatusCode::kUnknown : absl::StatusCode::kUnavailable,
                   "the change has run, but is not acknowledged: {}", GetMessage(cause));
}

// Whether a replica that knows only `cell_count` of the fleet's cells can carry out `request`.
template <typename Request>
bool NeedsOnlyKnownCells(const Caller& caller, const Request& request, uint32_t cell_count) {
  constexpr bool kIsCreate = std::is_same_v<Request, proto::CreateAllocationRequest>;
  if (kIsCreate || std::is_same_v<Request, proto::ResizeAllocationRequest>) {
    // A quota counts the words in every cell, and the operator may act for any tenant.
    if (caller.is_operator || allocator::HasFleetWideQuota(caller.tenant->tenant())) return false;
  }
  if constexpr (requires { request.allocation_id(); }) {
    return !std::is_same_v<Request, proto::MoveAllocationRequest> &&
           GetCreatingCell(request.allocation_id()) < cell_count;
  }
  return kIsCreate;
}

// Returns the error that replaces `response`, if any.
template <typename Request, typename Response>
Task<absl::Status> CheckAnswer(TenantDirectory& tenants, const Caller& caller,
                               const absl::StatusOr<Response>& response, bool needs_every_cell) {
  // The status is answered without a quorum.
  if (std::is_same_v<Response, proto::FleetStatus> || absl::IsUnavailable(response.status())) {
    co_return absl::OkStatus();
  }
  absl::Status status;
  // An unknown cell might have granted what the others have refused.
  if (needs_every_cell || !response.ok()) status = co_await tenants.CheckCellCount();
  if (!status.ok() || !response.ok()) co_return status;
  // These answers have tokens.
  if constexpr (std::is_same_v<Response, proto::ChangeResult>) {
    status = co_await CheckCredential(tenants, caller);
    if (status.ok() && std::is_same_v<Request, proto::CreateAllocationRequest>) {
      status = co_await tenants.AbortDeletion(response->allocation(), caller.deadline);
    }
    if (!status.ok()) status = MakeWithheldResultError(status);
  } else if (std::is_same_v<Response, proto::Allocation> ||
             std::is_same_v<Response, proto::AllocationList>) {
    status = co_await CheckCredential(tenants, caller);
  }
  co_return status;
}

}  // namespace capsule::replica
