// Checks of client input. Every error is INVALID_ARGUMENT and names the field and its limit.
#pragma once

#include <absl/status/status.h>

#include <functional>
#include <string>
#include <string_view>

#include "allocator_limits/limits.h"
#include "capsule/address.h"
#include "ledger/records.h"

namespace capsule::allocator {

absl::Status ValidateRequestId(const std::string& request_id);

// Everything but the endpoints.
absl::Status ValidateSpec(const proto::AllocationSpec& spec);

// The tables must fit an empty switch.
absl::Status ValidateTables(const Tables& tables);

absl::Status ValidateEndpoints(const google::protobuf::RepeatedPtrField<std::string>& endpoints,
                               const proto::Tenant& tenant,
                               const std::function<bool(Address)>& is_fleet_address);

// `update` against the `spec` that it changes. An endpoint that stays must keep one of its indexes.
absl::Status ValidateUpdate(const proto::UpdateAllocationRequest& update,
                            const proto::AllocationSpec& spec);

// After `update`, a forward that `spec` permits may be forbidden.
bool RestrictsForwards(const proto::UpdateAllocationRequest& update,
                       const proto::AllocationSpec& spec);

absl::Status ValidateSwitchSpec(const proto::SwitchSpec& spec);

// False when `endpoint` is not an address.
bool IsInAllowedNetworks(std::string_view endpoint, const proto::Tenant& tenant);

}  // namespace capsule::allocator
