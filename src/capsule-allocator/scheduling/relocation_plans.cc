#include "scheduling/relocation_plans.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// Plans that wait for one switch share its shrinks.
constexpr size_t kMaxPlanCount = kMaxPlacementsPerTick;
// Each runs one move at a time.
constexpr size_t kMaxMovingPlanCount = 4;
// For the faults that end no change which a plan waits for.
constexpr Duration kPlanCheckInterval = std::chrono::milliseconds(200);

bool SharesGroup(const proto::RackConstraints& racks, const proto::RackConstraints& other) {
  return (!racks.affinity_group().empty() && racks.affinity_group() == other.affinity_group()) ||
         (!racks.anti_affinity_group().empty() &&
          racks.anti_affinity_group() == other.anti_affinity_group());
}

}  // namespace

bool RelocationPlans::MustWait(const Record& record) const {
  size_t drain_count = 0;
  for (const auto& [id, entry] : entries_) {
    // Each member's switch constrains the others.
    if (entry.tenant_id == record.tenant().id() && SharesGroup(entry.racks, record.spec().racks()))
      return true;
    if (record.has_primary() && entry.source == record.primary().host().switch_id()) ++drain_count;
  }
  return entries_.size() >= kMaxPlanCount || drain_count >= kMaxConcurrentDrainMoves;
}

RelocationPlans::Result RelocationPlans::Start(const Record& record,
                                               const placement::Demand& demand, bool may_wait) {
  if (MustWait(record)) return Result::kPostponed;
  placement::Goal goal = MakeRelocationGoal(record, demand);
  const bool may_move =
      std::cmp_less(std::ranges::count_if(
                        entries_, [](const auto& entry) { return entry.second.plan->has_moves(); }),
                    kMaxMovingPlanCount);
  // A create that has lost its switch would otherwise move more than one neighbor.
  goal.max_move_count = may_move && !record.has_operation() ? UINT32_MAX : 0;
  goal.may_await_changes = may_wait;
  goal.may_await_reservations = true;
  goal.may_await_series = true;
  placement::RoomDecision decision = DecideRoom(context_, state_, goal);
  if (decision.awaits_reservations) {
    // It precedes the queued requests.
    state_.PreemptReservations();
    decision = DecideRoom(context_, state_, goal);
  }
  if (!decision.plan) {
    const bool is_postponed = decision.blocker_id || (may_wait && decision.awaits_reservations) ||
                              (!may_move && !record.has_operation());
    return is_postponed ? Result::kPostponed : Result::kNoRoom;
  }
  entries_[record.id()] = {
      std::make_unique<ActivePlan>(context_, state_, goal, *std::move(decision.plan)),
      record.primary().host().switch_id(), record.tenant().id(), record.spec().racks()};
  return Result::kStarted;
}

PlanProgress RelocationPlans::Advance(const Record& record, const placement::Demand& demand) {
  const auto entry = entries_.find(record.id());
  if (entry == entries_.end()) return {PlanProgress::State::kBroken};
  PlanProgress progress = entry->second.plan->Advance(MakeRelocationGoal(record, demand));
  entry->second.blocker_id = progress.blocker_id;
  entry->second.check_time = context_.now + (progress.blocker_id ? kPlanCheckInterval : Duration());
  if (progress.state == PlanProgress::State::kBroken) entries_.erase(entry);
  return progress;
}

std::vector<AllocationId> RelocationPlans::ListWaitingIds(AllocationId blocker_id) const {
  std::vector<AllocationId> ids;
  for (const auto& [id, entry] : entries_) {
    if (entry.blocker_id == blocker_id) ids.push_back(id);
  }
  return ids;
}

std::vector<AllocationId> RelocationPlans::TakeDueIds() {
  std::vector<AllocationId> ids;
  for (auto& [id, entry] : entries_) {
    if (context_.now < entry.check_time) continue;
    ids.push_back(id);
    entry.check_time = context_.now + kPlanCheckInterval;
  }
  return ids;
}

}  // namespace capsule::allocator
