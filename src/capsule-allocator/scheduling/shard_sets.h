// A sharded allocation is a set of ordinary records with consecutive IDs. Each has a transaction of
// its own, so a failover or a backup can keep any prefix of a create or delete. One rule makes both
// atomic: a set that lacks a visible shard is deleted, before the leader answers any request.
//
// Shard 0 holds the client's request. It is created last, its deletion begins first, and its answer
// waits for the other shards.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "ledger/ledger_state.h"
#include "placement/room_planner.h"

namespace capsule::allocator {

// The records of the set of `record` that exist, in index order. Empty unless it is a shard.
std::vector<RecordPointer> ListShards(const LedgerState& state, const Record& record);

// A shard of the set of `record` with a change in progress.
std::optional<AllocationId> FindBusyShard(const LedgerState& state, const Record& record);

// Plans the shards of the new `record`, each of which needs `demand`, in the free memory.
absl::StatusOr<std::vector<placement::Plan>> PlanShards(const placement::FleetMemory& memory,
                                                        const Record& record,
                                                        placement::Demand demand);
// The same for placement::PlanRoom.
placement::Goal MakeShardGoal(const Record& record, const placement::Demand& demand);

// Stores one copy of the new `record` for each of `plans`.
void StoreNewShards(Context& context, LedgerState& state, const Record& record,
                    const std::vector<placement::Plan>& plans);

// `record` is shard 0, and its create or delete has not ended on every other shard.
bool AwaitsOtherShards(const LedgerState& state, const Record& record);

// Call it after each step of `record`. Applies the rule above, and wakes shard 0.
void AdvanceShardSet(LedgerState& state, const Record& record);

// For a new leader: wakes a shard of each set to which the rule applies. Returns their tenants.
std::set<uint32_t> WakeIncompleteShardSets(LedgerState& state,
                                           const std::vector<RecordPointer>& records);

// The length of the interval in which the last reports prove every shard of `record` idle, after
// `start_time`. It is not positive if there is none.
Duration GetCommonIdleTime(const LedgerState& state, const Record& record, TimePoint start_time);

}  // namespace capsule::allocator
