// The calls of the control API that need the operator's credential.
#pragma once

#include "allocator_limits/limits.h"
#include "replica/allocation_mirror.h"
#include "replica/caller.h"
#include "replica/switch_directory.h"

namespace capsule::replica {

// Front-end thread only. control.proto documents the calls.
class OperatorApi {
 public:
  OperatorApi(CellRouter& router, TenantDirectory& tenants, SwitchDirectory& switches,
              AllocationMirror& mirror, const AllocatorSecrets& secrets)
      : router_(router),
        tenants_(tenants),
        switches_(switches),
        mirror_(mirror),
        secrets_(secrets) {}

  ResultTask<proto::TenantCredential> CreateTenant(Caller caller,
                                                   proto::CreateTenantRequest request);
  ResultTask<proto::TenantCredential> UpdateTenant(Caller caller,
                                                   proto::UpdateTenantRequest request);
  ResultTask<proto::TenantCredential> PutTenant(Caller caller, proto::PutTenantRequest request);
  ResultTask<proto::Empty> DeleteTenant(Caller caller, proto::DeleteTenantRequest request);
  ResultTask<proto::Tenant> GetTenant(Caller caller, proto::GetTenantRequest request);
  ResultTask<proto::TenantList> ListTenants(Caller caller, proto::Empty request);
  ResultTask<proto::SwitchStatus> ChangeSwitch(Caller caller, proto::ChangeSwitchRequest request);
  ResultTask<proto::VerifyResult> VerifyFleet(Caller caller, proto::Empty request);
  ResultTask<proto::RecoverResult> RecoverFleet(Caller caller, proto::RecoverFleetRequest request);

 private:
  ResultTask<proto::TenantCredential> ChangeTenant(Caller caller, TenantChange change);
  // Sets `checked_tenant_id` and `check_status`.
  Task<absl::Status> CheckDeletion(TenantChange& change, TimePoint deadline);
  ResultTask<uint32_t> ChooseCellForSwitch(const proto::ChangeSwitchRequest& request,
                                           TimePoint deadline);

  CellRouter& router_;
  TenantDirectory& tenants_;
  SwitchDirectory& switches_;
  AllocationMirror& mirror_;
  const AllocatorSecrets& secrets_;
};

}  // namespace capsule::replica
