// Conversions between the public types and the messages of the control API.
#pragma once

#include <vector>

#include "capsule/client.h"
#include "capsule/control.pb.h"

namespace capsule::client {

proto::Table ToProto(const TableSpec& table);
proto::AllocationSpec ToProto(const AllocationSpec& spec);
proto::Tenant ToProto(const TenantInfo& tenant);
proto::TenantLimits ToProto(const TenantLimits& limits);
proto::SwitchSpec ToProto(const SwitchRegistration& spec);

AllocationInfo FromProto(const proto::Allocation& allocation);
std::vector<AllocationInfo> FromProto(const proto::AllocationList& list);
// Leaves AllocationChange::allocation null.
AllocationChange FromProto(const proto::ChangeResult& result);
MemorySnapshot FromProto(const proto::AccessMemoryResult& result);
TenantInfo FromProto(const proto::Tenant& tenant);
TenantCredential FromProto(const proto::TenantCredential& credential);
std::vector<TenantInfo> FromProto(const proto::TenantList& list);
SwitchInfo FromProto(const proto::SwitchStatus& status);
FleetInfo FromProto(const proto::FleetStatus& status);
VerifyReport FromProto(const proto::VerifyResult& result);

}  // namespace capsule::client
