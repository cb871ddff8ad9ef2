// The calls of the control API that need the operator's credential.
#pragma once

#include "allocator_limits/limits.h"
#include "replica/allocation_mirror.h"
#include "replica/caller.h"
#include "replica/evidence_collector.h"
#include "replica/fleet_clock.h"
#include "replica/tenant_directory.h"

namespace capsule::replica {

// Main thread only. control.proto documents the calls.
class OperatorApi {
 public:
  OperatorApi(LedgerRouter& router, TenantDirectory& tenants, EvidenceCollector& collector,
              AllocationMirror& mirror, const AllocatorSecrets& secrets, FleetClock& clock)
      : router_(router),
        tenants_(tenants),
        collector_(collector),
        mirror_(mirror),
        secrets_(secrets),
        clock_(clock) {}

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
  // Asks the leader, because the mirror may lack an allocation or keep a deleted one. Sets
  // `last_allocation_id`.
  ResultTask<size_t> CountAllocations(TenantChange& change, TimePoint deadline);
  // Sets `check_status`.
  Task<absl::Status> CheckNoAllocationExists(TenantChange& change, TimePoint deadline);
  // Also sets `checked_tenant_id` and `deletion_sequence`.
  Task<absl::Status> CheckDeletion(TenantChange& change, TimePoint deadline);
  // Collects the evidence, completes `step`, and repairs the tenant records. `status` shows the
  // halt.
  Task<absl::Status> PrepareRecovery(Caller caller, const proto::RecoverFleetRequest& recovery,
                                     const proto::LedgerResponse& status, proto::RecoveryStep& step,
                                     HaltFence& fence);
  // Brings the tenant records, and their allocations, up to date with the switches' copies.
  Task<absl::Status> ReplayTenantChanges(Caller caller, RecoveryEvidence evidence,
                                         bool keep_credentials, HaltFence& fence);
  Task<absl::Status> ReplayTenant(Caller caller, std::string name, proto::TenantRecord copy,
                                  bool is_id_unused, HaltFence& fence);
  // Applies the networks, rate limit and suspension of `record` to the tenant's allocations.
  Task<absl::Status> ApplyTenantPolicy(Caller caller, proto::TenantRecord record);

  LedgerRouter& router_;
  TenantDirectory& tenants_;
  EvidenceCollector& collector_;
  AllocationMirror& mirror_;
  const AllocatorSecrets& secrets_;
  FleetClock& clock_;
  // The factor of the default quota, as the leader has last reported it with the usage.
  uint32_t cell_count_ = router_.fleet().cell_count;
};

}  // namespace capsule::replica
