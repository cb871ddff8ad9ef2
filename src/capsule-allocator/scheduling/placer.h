// Between allocation records and the planner: builds its input and applies its output.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <span>

#include "ledger/ledger_state.h"
#include "placement/planner.h"

namespace capsule::allocator {

// What `record` needs in order to hold `tables`, with its rack constraints resolved against the
// other members of its groups. UNAVAILABLE while its affinity group is changing rack.
absl::StatusOr<placement::Demand> MakeDemand(const LedgerState& state, const Record& record,
                                             const Tables& tables);

// The same for any rack that its affinity group may move to.
placement::Demand MakeDemandWithoutAffinity(const LedgerState& state, const Record& record,
                                            const Tables& tables);

bool AcceptsPlacements(const LedgerState& state, SwitchId switch_id);

// Whether a move of `record` to another rack is in progress.
bool IsChangingRack(const Record& record);

// Drained switches do not count, because their return makes no room.
bool IsSwitchDown(const LedgerState& state, SwitchId switch_id);
bool IsAnySwitchDown(const LedgerState& state);

// The rack of the former switch of the lost `record`, if that accepts placements and has blocks
// reserved for it.
std::optional<uint32_t> FindReservedRack(const placement::FleetMemory& memory,
                                         const Record& record);

// Another member of the anti-affinity group of `record`, which excludes two racks while it moves.
std::optional<AllocationId> FindMemberInTwoRacks(const LedgerState& state, const Record& record);

// Whether the tenant may replace tables `current` by tables `target`. UNAVAILABLE while that
// depends on the shrink that follows the move of a resize, or on requests that are about to add
// `pending_word_count` words.
absl::Status CheckQuota(const LedgerState& state, const proto::Tenant& tenant,
                        const Tables& current, const Tables& target, uint64_t pending_word_count);

// As after the operator has lowered it.
bool ExceedsQuota(const LedgerState& state, const proto::Tenant& tenant);

// Gives a record without a switch the primary that `plan` names. Unless the record is new, the
// caller has checked LedgerState::IsEpochTooEarly.
void AssignPrimary(const LedgerState& state, Record& record, const placement::Plan& plan);

// Starts a move of an idle record to `blocks` on `destination`, where it will hold `tables`.
void StartMove(LedgerState& state, Record record, SwitchId destination, const Tables& tables,
               const placement::BlockLayout& blocks);
// The same, but the caller stores the record.
proto::MoveRecord& BeginMove(const LedgerState& state, Record& record, SwitchId destination,
                             const Tables& tables, const placement::BlockLayout& blocks);

// Starts a move, at the current size, that the planner chose.
void StartPlannedMove(LedgerState& state, const placement::Move& move);

// Starts a resize in place to `tables`, of which none grows.
void BeginShrink(const LedgerState& state, Record& record, const Tables& tables);

// For a resize to `tables` whose growth needs the memory that its shrink frees: starts the shrink.
// The record holds the blocks of the growth as retired ones meanwhile, so the growth cannot fail.
// Returns false if it would not fit `free_blocks`, which are of its switch, even then.
bool StartResizeInTwoSteps(LedgerState& state, Record record, const Tables& tables,
                           const placement::FreeBlocks& free_blocks);
// A move, at the current size, to a switch where that would succeed.
std::optional<placement::Plan> PlanMoveForResizeInTwoSteps(const placement::FleetMemory& memory,
                                                           const Record& record,
                                                           const placement::RackFilter& racks,
                                                           const Tables& tables);
// The switch has confirmed the shrink, and has zeroed `held_blocks`.
void BeginPendingGrowth(Record& record, const Tables& tables,
                        std::span<const placement::BlockId> held_blocks);

// Plans and starts a move of an idle record, at its current size.
absl::Status PlanAndStartMove(LedgerState& state, Record record,
                              std::optional<SwitchId> destination);

}  // namespace capsule::allocator
