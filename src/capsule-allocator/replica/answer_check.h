// The last check of a control call. A call can wait for long, so what held when it started may not
// hold when its answer is ready.
#pragma once

#include "ledger/policy_table.h"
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

// Returns the error that replaces `response`, if any.
template <typename Request, typename Response>
Task<absl::Status> CheckAnswer(TenantDirectory& tenants, const Caller& caller,
                               const absl::StatusOr<Response>& response) {
  absl::Status status;
  if (!response.ok()) co_return status;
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
