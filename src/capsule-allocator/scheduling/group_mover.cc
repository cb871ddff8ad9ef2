#include "scheduling/group_mover.h"

#include "allocator_limits/limits.h"
#include "scheduling/group_moves.h"

namespace capsule::allocator {
namespace {

// The longest that the change of a member waits for the changes of the others.
constexpr Duration kMemberHoldTimeout = std::chrono::milliseconds(500);
// Exceeds a failed move and the longest delay before the next attempt.
constexpr Duration kGroupStateLifetime = kCopyTimeout + 2 * kMaxRelocationRetryDelay;

}  // namespace

void GroupMover::Tick() {
  for (auto& [key, group] : groups_) {
    if (!group.held_ids.empty() && context_.now >= group.hold_deadline) Postpone(group);
  }
  std::erase_if(groups_, [&](const auto& entry) {
    return context_.now - entry.second.use_time > kGroupStateLifetime;
  });
}

absl::Status GroupMover::MoveGroup(const Record& record) {
  Group& group = groups_[{record.tenant().id(), record.spec().racks().affinity_group()}];
  group.use_time = context_.now;
  if (context_.now < group.retry_time) return group.error;
  const absl::StatusOr<SwitchId> destination_id =
      StartMoveGroup(state_, record, group.tried_switch_ids);
  group.error = destination_id.status();
  if (absl::IsUnavailable(group.error)) {
    if (!group.held_ids.empty()) return absl::OkStatus();
    const AllocationIdSet& ids = GetAffinityGroup(state_, record);
    group.held_ids.assign(ids.begin(), ids.end());
    for (const AllocationId id : ids) scheduler_.Hold(id);
    group.hold_deadline = context_.now + kMemberHoldTimeout;
    return absl::OkStatus();
  }
  ReleaseMembers(group);
  if (destination_id.ok()) {
    group.tried_switch_ids.insert(*destination_id);
  } else if (absl::IsResourceExhausted(group.error)) {
    const auto move = group.neighbor_move_count < kMaxNeighborMoves
                          ? PlanEvictionForGroup(state_, record)
                          : std::nullopt;
    group.neighbor_move_count = move ? group.neighbor_move_count + 1 : 0;
    if (!move) return group.error;
    StartEviction(state_, *move);
    return absl::OkStatus();
  } else if (absl::IsAborted(group.error)) {
    group.tried_switch_ids.clear();
    Postpone(group);
  }
  return group.error;
}

void GroupMover::ReleaseMembers(Group& group) {
  for (const AllocationId id : std::exchange(group.held_ids, {})) scheduler_.Release(id);
}

void GroupMover::Postpone(Group& group) {
  ReleaseMembers(group);
  // As long as a move takes to fail, so that the members' own changes get their turn.
  group.retry_time = context_.now + kCopyTimeout;
}

}  // namespace capsule::allocator
