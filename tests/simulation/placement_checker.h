// Checks where allocations are: their rack groups, their shards and their tenants' quotas.
#pragma once

#include <string>

#include "ledger/ledger_format.h"
#include "simulation/world.h"

namespace capsule::simulation {

// The ID of shard 0, or its own.
AllocationId GetSetId(const proto::Allocation& allocation);

// An affinity group is in one rack, and the members of an anti-affinity group share none (A13).
void CheckRackGroups(World& world, const allocator::LedgerSnapshot& ledger);
// No tenant has more words than its quota.
void CheckQuotas(World& world, const allocator::LedgerSnapshot& ledger);
// With no request pending: every set has all of its shards.
void CheckShardSets(World& world, const proto::AllocationList& list);

// Describes an allocation that is lost or on a draining switch although a switch that it may use
// has room. Empty if there is none.
std::string FindPendingRelocation(const proto::AllocationList& list,
                                  const proto::CellStatus& status);

}  // namespace capsule::simulation
