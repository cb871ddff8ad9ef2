// The dashboard's JSON document about one tenant.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>

#include "monitor/fleet_view.h"

namespace capsule::monitor {

// Returns an allocation with its layout.
using LayoutFetcher = std::function<absl::StatusOr<proto::Allocation>(uint64_t allocation_id)>;

// Its limits, recent activity and losses, and the stages of its first kPageRowCount allocations.
// NOT_FOUND if the view has no such tenant.
absl::StatusOr<std::string> FormatTenant(const FleetView& view, const std::string& name,
                                         const LayoutFetcher& fetch_layout);

}  // namespace capsule::monitor
