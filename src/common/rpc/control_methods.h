// The methods and the metadata of the Control service. docs/control-api.md describes them.
#pragma once

#include "capsule/control.pb.h"
#include "rpc/channel.h"

namespace capsule::rpc {

inline constexpr char kAuthorizationKey[] = "authorization";
// In the trailers of a change that a replica forwarded: the API address of the replica that leads
// the cell in the allocation's ID.
inline constexpr char kLeaderKey[] = "capsule-leader";
// Present in a later attempt of a call, which overload does not refuse. gRPC's own retries set it.
inline constexpr char kPreviousAttemptsKey[] = "grpc-previous-rpc-attempts";
// See ListAllocationsRequest.redundant.
inline constexpr Duration kRedundantHeartbeatInterval = std::chrono::seconds(2);

#define CAPSULE_CONTROL_METHOD(name, request, response)              \
  inline constexpr Method<proto::request, proto::response> k##name { \
    "/capsule.proto.Control/" #name                                  \
  }

CAPSULE_CONTROL_METHOD(CreateAllocation, CreateAllocationRequest, ChangeResult);
CAPSULE_CONTROL_METHOD(ResizeAllocation, ResizeAllocationRequest, ChangeResult);
CAPSULE_CONTROL_METHOD(MoveAllocation, MoveAllocationRequest, ChangeResult);
CAPSULE_CONTROL_METHOD(UpdateAllocation, UpdateAllocationRequest, ChangeResult);
CAPSULE_CONTROL_METHOD(DeleteAllocation, DeleteAllocationRequest, ChangeResult);
CAPSULE_CONTROL_METHOD(CancelRequest, CancelRequestRequest, Empty);
CAPSULE_CONTROL_METHOD(GetAllocation, GetAllocationRequest, Allocation);
CAPSULE_CONTROL_METHOD(ListAllocations, ListAllocationsRequest, AllocationList);
CAPSULE_CONTROL_METHOD(WatchAllocations, ListAllocationsRequest, AllocationList);
CAPSULE_CONTROL_METHOD(AccessMemory, AccessMemoryRequest, AccessMemoryResult);
CAPSULE_CONTROL_METHOD(GetAllocators, Empty, AllocatorList);
CAPSULE_CONTROL_METHOD(CreateTenant, CreateTenantRequest, TenantCredential);
CAPSULE_CONTROL_METHOD(UpdateTenant, UpdateTenantRequest, TenantCredential);
CAPSULE_CONTROL_METHOD(PutTenant, PutTenantRequest, TenantCredential);
CAPSULE_CONTROL_METHOD(DeleteTenant, DeleteTenantRequest, Empty);
CAPSULE_CONTROL_METHOD(GetTenant, GetTenantRequest, Tenant);
CAPSULE_CONTROL_METHOD(ListTenants, Empty, TenantList);
CAPSULE_CONTROL_METHOD(ChangeSwitch, ChangeSwitchRequest, SwitchStatus);
CAPSULE_CONTROL_METHOD(GetFleetStatus, GetFleetStatusRequest, FleetStatus);
CAPSULE_CONTROL_METHOD(VerifyFleet, Empty, VerifyResult);
CAPSULE_CONTROL_METHOD(RecoverFleet, RecoverFleetRequest, RecoverResult);

#undef CAPSULE_CONTROL_METHOD

}  // namespace capsule::rpc
