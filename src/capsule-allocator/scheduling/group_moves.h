// Moves for a member of a rack group that the other members leave no switch for.
#pragma once

#include <map>
#include <optional>

#include "ledger/ledger_state.h"
#include "placement/room_planner.h"

namespace capsule::allocator {

// For the lost members of a large group that one event leaves unplaced. Nothing reserves their
// room.
using DeferredPlans = std::map<AllocationId, placement::Plan>;

// Gives the affinity group of `record` one rack that has room for all members. Separate moves do
// not end at one instant, so this changes its rack only if at most one member has a switch. Absent
// if no rack will do. Starts nothing while a member is busy.
std::optional<DeferredPlans> MoveAffinityGroup(LedgerState& state, const Record& record);

// If several members of the affinity group of `record` have a switch, moves
// them as a proto::MoveGroup to one switch in another rack that has room for all members. Returns
// that switch, which is not in `excluded_ids`. RESOURCE_EXHAUSTED if no such move would help.
// Any other error names what prevents the move, and is UNAVAILABLE while a member is busy.
absl::StatusOr<SwitchId> StartMoveGroup(LedgerState& state, const Record& record,
                                        const std::set<SwitchId>& excluded_ids);

// For a group that StartMoveGroup has found no room for: the room for its serving members on one
// switch of another rack. Absent if they cannot move together.
std::optional<placement::Goal> MakeGroupGoal(const LedgerState& state, const Record& record);

// The members of the affinity group of `record`. Empty if it has none.
const AllocationIdSet& GetAffinityGroup(const LedgerState& state, const Record& record);

// Null unless exactly one member of the affinity group of `record` has a switch.
RecordPointer FindOnlyPlacedMember(const LedgerState& state, const Record& record);

// Applies MoveAffinityGroup to a bounded number of groups whose only serving member is outside the
// FindReservedRack of another.
void MoveGroupsToReservedRacks(LedgerState& state);

// Whether another member keeps the lost `record` out of FindReservedRack, and could move.
bool AwaitsMoveOfMember(const LedgerState& state, const Record& record);

// Whether the affinity group of `record`, which may be new, has other members, and no member has a
// switch.
bool IsAffinityGroupLost(const LedgerState& state, const Record& record);

// For a lost `record`. A second member with a switch fixes the rack of the group, so this refuses
// it while another lost member excludes the rack of the first.
absl::Status CheckLostMembersAllowRack(const LedgerState& state, const Record& record);

// Takes the first step toward freeing, for `record`, a rack that another member of its
// anti-affinity group holds. Returns the member of that step as it was before, or null if there is
// none. Starts nothing if that member is busy.
RecordPointer VacateRack(LedgerState& state, const Record& record);

// Whether one of the steps above would start for `record` if the elastic members on draining
// switches were at their minimum. Changes nothing.
bool CanMoveMembersAtMinimum(LedgerState& state, const Record& record);

}  // namespace capsule::allocator
