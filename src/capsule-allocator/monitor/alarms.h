// The conditions that an operator must know about. docs/monitoring.md lists them.
#pragma once

#include <vector>

#include "monitor/fleet_view.h"

namespace capsule::monitor {

// Faults first. The number and length of the alarms do not grow with the number of tenants.
std::vector<proto::Alarm> FindAlarms(const FleetView& view);

}  // namespace capsule::monitor
