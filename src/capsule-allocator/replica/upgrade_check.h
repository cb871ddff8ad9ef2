// Whether the switches of release 0.2.1 can all be drained after the upgrade of the store. No I/O.
//
// Only upgraded switches receive allocations, and only an empty switch is restarted. So the upgrade
// spreads from the empty switches, and enters a rack only through a switch whose allocations may
// all leave that rack.
#pragma once

#include <map>
#include <set>
#include <span>

#include "capsule/ledger.pb.h"

namespace capsule::replica {

struct UpgradeSwitch {
  uint32_t rack = 0;
  // It runs a current release, or the operator has given up its contents.
  bool has_no_contents_to_drain = false;
};

// `switches` are those that run, by ID. Returns the racks in which none can ever be drained.
std::set<uint32_t> FindUndrainableRacks(const std::map<uint32_t, UpgradeSwitch>& switches,
                                        std::span<const proto::AllocationRecord> allocations);

}  // namespace capsule::replica
