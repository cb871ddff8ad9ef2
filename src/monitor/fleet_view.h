// What metrics and the dashboard know about the fleet.
#pragma once

#include <absl/status/statusor.h>

#include <functional>

#include "capsule/control.pb.h"

namespace capsule::monitor {

// The control API of this replica, as the operator. Called on HTTP threads; the calls may block.
struct FleetSource {
  std::function<proto::FleetStatus(const proto::GetFleetStatusRequest&)> get_fleet_status;
  std::function<absl::StatusOr<proto::AllocationList>(const proto::ListAllocationsRequest&)>
      list_allocations;
  std::function<absl::StatusOr<proto::Allocation>(const proto::GetAllocationRequest&)>
      get_allocation;
  std::function<absl::StatusOr<proto::TenantList>()> list_tenants;
  // False while this replica's etcd member is held back or down. True with an external etcd.
  std::function<bool()> is_store_member_serving;
};

struct FleetView {
  proto::FleetStatus status;
  // Without tokens. Empty, with `complete` false, when a cell has no leader.
  proto::AllocationList allocations;
  // Empty when a cell has no leader.
  proto::TenantList tenants;
  bool is_store_member_serving = false;
};

}  // namespace capsule::monitor
