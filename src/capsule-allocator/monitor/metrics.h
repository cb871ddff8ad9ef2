// The Prometheus exposition of a fleet. docs/monitoring.md lists the metrics.
#pragma once

#include <string>

#include "monitor/fleet_view.h"

namespace capsule::monitor {

std::string FormatMetrics(const FleetView& view);

}  // namespace capsule::monitor
