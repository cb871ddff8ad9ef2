// Gathers free memory on the spare switches, so that large requests find room. Pure functions.
// journal/consolidation.md compares the values of the policy.
#pragma once

#include <optional>

#include "placement/planner.h"

namespace capsule::placement {

struct ConsolidationPolicy {
  // A smaller or emptier fleet has no spares: it needs the packet rate of every switch.
  uint32_t min_switch_count = 16;
  double min_utilization = 0.5;
  // The number of spares, if the free memory allows it.
  uint32_t max_spare_count = 2;
  // The emptiest switches, whose residents may move while no spare is empty. Otherwise only the
  // residents of spares do.
  uint32_t source_count = 8;
  // No move takes its destination above these loads. There are no spares if the mean load of the
  // other switches would exceed them.
  double max_packets_per_s = 0;
  double max_core_share = 0;
  // A switch with delays receives nothing, unless it stays below this rate: the delays of a nearly
  // idle switch are the time that it takes to wake.
  double idle_packets_per_s = 0;
};

// For FleetMemory::SetSpareCount. Takes time linear in the number of switches.
uint32_t ChooseSpareCount(const FleetMemory& memory, const ConsolidationPolicy& policy);

// One move from one of the emptiest switches to a fuller one. Absent if every spare is empty. Each
// move raises the sum of the squares of the switches' used blocks, so repeated plans end.
std::optional<Move> PlanConsolidation(const FleetMemory& memory, const ConsolidationPolicy& policy);

}  // namespace capsule::placement
