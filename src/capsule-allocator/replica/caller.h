// An authenticated call of the control API.
#pragma once

#include "capsule/ledger.pb.h"
#include "replica/tenant_directory.h"

namespace capsule::replica {

struct Caller {
  bool is_operator = false;
  // The caller's own record. For an operator, that of the tenant that the call concerns, or null.
  TenantRecordPointer tenant;
  TimePoint deadline;
  // See CellRequest.
  int64_t request_time_ms = 0;
  // The credential has been rotated. Such a caller may only watch and get by token.
  bool is_revoked = false;
  // The call has followed one transfer of the tenant's home cell, and starts no other.
  bool has_transferred_home_cell = false;
};

inline uint32_t GetCurrentHomeCell(const proto::TenantRecord& record) {
  return record.home_generation() == 0 ? record.home_cell() : record.transferred_home_cell();
}

// For the calls that a replica makes to its own control API.
inline Caller MakeOperatorCaller() {
  return {true, nullptr, Clock::now() + std::chrono::seconds(2)};
}

// A request without a cell or a body, on behalf of `caller`.
inline proto::CellRequest MakeCellRequest(const Caller& caller) {
  proto::CellRequest request;
  request.set_is_operator(caller.is_operator);
  request.set_request_time_ms(caller.request_time_ms);
  if (caller.tenant && caller.tenant->has_tenant()) {
    *request.mutable_tenant() = caller.tenant->tenant();
    request.set_tenant_revision(caller.tenant->revision());
    request.set_credential_nonce(caller.tenant->credential_nonce());
  }
  return request;
}

}  // namespace capsule::replica
