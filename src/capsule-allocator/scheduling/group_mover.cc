#include "scheduling/group_mover.h"

#include "allocator_limits/limits.h"
#include "scheduling/group_moves.h"
#include "scheduling/member_holds.h"

namespace capsule::allocator {
namespace {

// Exceeds a failed move and the longest delay before the next attempt.
constexpr Duration kGroupStateLifetime = kCopyTimeout + 2 * kMaxRelocationRetryDelay;
// The Relocator asks more often for a group that still has to move.
constexpr Duration kUnusedPlanLifetime = std::chrono::seconds(1);

}  // namespace

void GroupMover::Tick() {
  for (auto& [key, group] : groups_) {
    if (!group.held_ids.empty() && context_.now >= group.hold_deadline) Postpone(group);
    if (context_.now - group.use_time > kUnusedPlanLifetime) group.plan.reset();
  }
  std::erase_if(groups_, [&](const auto& entry) {
    return context_.now - entry.second.use_time > kGroupStateLifetime;
  });
}

absl::Status GroupMover::MoveGroup(const Record& record) {
  Group& group = groups_[{record.tenant().id(), record.spec().racks().affinity_group()}];
  group.use_time = context_.now;
  if (context_.now < group.retry_time) return group.error;
  if (AdvancePlan(group, record)) return absl::OkStatus();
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
    if (StartPlan(group, record)) return absl::OkStatus();
  } else if (absl::IsAborted(group.error)) {
    group.tried_switch_ids.clear();
    Postpone(group);
  }
  return group.error;
}

bool GroupMover::AdvancePlan(Group& group, const Record& record) {
  if (!group.plan) return false;
  const std::optional<placement::Goal> goal = MakeGroupGoal(state_, record);
  if (!goal || group.plan->Advance(*goal).state != PlanProgress::State::kWaiting)
    group.plan.reset();
  return group.plan != nullptr;
}

bool GroupMover::StartPlan(Group& group, const Record& record) {
  const std::optional<placement::Goal> goal = MakeGroupGoal(state_, record);
  std::optional<placement::RoomPlan> plan =
      goal ? DecideRoom(context_, state_, *goal).plan : std::nullopt;
  if (!plan || plan->moves.empty()) return false;
  group.plan = std::make_unique<ActivePlan>(context_, state_, *goal, *std::move(plan));
  return AdvancePlan(group, record);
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
