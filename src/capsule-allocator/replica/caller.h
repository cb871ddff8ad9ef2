// An authenticated call of the control API.
#pragma once

#include "capsule/ledger.pb.h"
#include "replica/call_slots.h"
#include "replica/tenant_directory.h"

namespace capsule::replica {

struct Caller {
  bool is_operator = false;
  // The caller's own record. For an operator, that of the tenant that the call concerns, or null.
  TenantRecordPointer tenant;
  TimePoint deadline;
  // See LedgerRequest.
  int64_t request_time_ms = 0;
  // The credential has been rotated. Such a caller may only watch and get by token.
  bool is_revoked = false;
  // See LedgerCall. The follow-up of a change that has run must not use it.
  std::function<bool()> has_left{};
  // Of a unary call, until its handler returns.
  CallSlot* slot = nullptr;
  // See LedgerRequest.
  std::string overload_refusal{};
};

// For the calls that a replica makes to its own control API.
inline Caller MakeOperatorCaller() {
  return {true, nullptr, Clock::now() + std::chrono::seconds(2)};
}

// A request without  a body, on behalf of `caller`.
inline proto::LedgerRequest MakeLedgerRequest(const Caller& caller) {
  proto::LedgerRequest request;
  request.set_is_operator(caller.is_operator);
  request.set_request_time_ms(caller.request_time_ms);
  if (!caller.overload_refusal.empty()) request.set_overload_refusal(caller.overload_refusal);
  if (caller.tenant && caller.tenant->has_tenant()) {
    *request.mutable_tenant() = caller.tenant->tenant();
    request.set_tenant_revision(caller.tenant->revision());
    request.set_credential_nonce(caller.tenant->credential_nonce());
  }
  return request;
}

inline proto::LedgerRequest MakeStatusRequest() {
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.mutable_status();
  return request;
}

}  // namespace capsule::replica
