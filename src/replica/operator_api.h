// The calls of the control API that need the operator's credential.
#pragma once

#include "replica/allocation_mirror.h"
#include "replica/caller.h"
#include "replica/store_problems.h"
#include "replica/switch_directory.h"

namespace capsule::replica {

// Front-end thread only. control.proto documents the calls.
class OperatorApi {
 public:
  OperatorApi(CellRouter& router, TenantDirectory& tenants, SwitchDirectory& switches,
              AllocationMirror& mirror, const StoreProblems& store_problems,
              const AllocatorSecrets& secrets)
      : router_(router),
        tenants_(tenants),
        switches_(switches),
        mirror_(mirror),
        store_problems_(store_problems),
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
  // Never fails. A cell whose leader does not answer promptly has no leader_id.
  ResultTask<proto::FleetStatus> GetFleetStatus(Caller caller,
                                                proto::GetFleetStatusRequest request);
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
  const StoreProblems& store_problems_;
  const AllocatorSecrets& secrets_;
};

}  // namespace capsule::replica
