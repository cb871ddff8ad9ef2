#include "scheduling/room_maker.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "scheduling/placer.h"

namespace capsule::allocator {
namespace {

// The leader cancels a move that takes longer.
constexpr Duration kPendingMoveTimeout = kCopyTimeout + kSealTimeout;
// A wait ends within this time once the switch that it is for is silent.
constexpr Duration kWaitCheckInterval = std::chrono::milliseconds(800);
// It covers the restart of a crashed switch, and ends before elastic allocations grow again.
constexpr Duration kReplanTimeout = std::chrono::seconds(4);
// A spare with 100 allocations is emptied in this time.
constexpr Duration kSpareWaitTimeout = std::chrono::seconds(2);
// These two bound the searches of the requests that wait for the spares.
constexpr Duration kSpareCheckInterval = std::chrono::milliseconds(100);
constexpr int64_t kMaxSpareWaitCount = 16;
// A move takes 20 ms at least, and took up to 56 ms on a busy host.
constexpr Duration kAdvisedTimePerMove = std::chrono::milliseconds(100);
// For each unit of work of a search for a series. Searches then take a tenth of the leader's time.
constexpr Duration kSearchDelayPerWork = std::chrono::nanoseconds(2500);

// A move holds more memory than the allocation does before or after it, and a failover can leave
// some shards of a create that is then repeated.
bool HoldsTransientMemory(const Record& record) {
  return record.has_primary() ? record.has_move() || !record.revoked().empty()
                              : !IsVisible(record) && record.spec().shard_count() > 0;
}

bool MayQueue(const PendingChange& change) { return change.queue_time > Duration::zero(); }

TimePoint GetReleaseDeadline(const PendingChange& change) {
  return *change.first_shortage_time +
         (change.awaits_slow_release ? kPendingMoveTimeout : kPendingReleaseTimeout);
}

AttemptResult MakeShortage(const absl::Status& refusal) {
  AttemptResult result = refusal;
  result.is_out_of_memory = true;
  return result;
}

}  // namespace

RoomMaker::Outcome RoomMaker::MakeRoom(PendingChange& change, const Record& record,
                                       placement::Goal goal, const absl::Status& refusal,
                                       uint64_t added_word_count) {
  const uint32_t tenant_id = record.tenant().id();
  if (!change.first_shortage_time) change.first_shortage_time = context_.now;
  PlanProgress progress{PlanProgress::State::kBroken};
  if (change.plan) progress = AdvancePlan(change, goal, tenant_id);
  if (progress.state == PlanProgress::State::kBroken) {
    if (change.commitment && !change.replan_deadline)
      change.replan_deadline = context_.now + kReplanTimeout;
    committed_plans_.Erase(change);
    if (auto result = StartPlan(change, record, goal, refusal))
      return PostponeRefusal(change, *std::move(result));
    committed_plans_.StoreOnCommit(change, record, added_word_count);
    progress = AdvancePlan(change, goal, tenant_id);
  }
  if (progress.state == PlanProgress::State::kReady) return std::move(progress.rooms);
  if (progress.state == PlanProgress::State::kBroken) {
    committed_plans_.Erase(change);
    return MakeShortage(refusal);
  }
  // The wait for a series is long, so it must end at the queue timeout.
  const bool is_series = change.charged_move_count > 0 || !progress.blocker_id;
  AttemptResult result =
      is_series && MayQueue(change) && !change.commitment ? MakeShortage(refusal) : AttemptResult();
  result.blocker_id = progress.blocker_id.value_or(kAnyReleaseId);
  result.retry_time = context_.now + (progress.blocker_id ? kWaitCheckInterval : kTickInterval);
  return result;
}

AttemptResult RoomMaker::PostponeRefusal(const PendingChange& change, AttemptResult result) const {
  const TimePoint queue_deadline = context_.now + change.queue_time;
  if (!result.is_out_of_memory || !(queue_deadline < change.replan_deadline)) return result;
  result = WaitFor(kAnyReleaseId);
  result.retry_time = std::min(*change.replan_deadline, context_.now + kWaitCheckInterval);
  return result;
}

void RoomMaker::ExpectRepeatedCreates(std::set<uint32_t> tenant_ids) {
  repeating_tenant_ids_ = std::move(tenant_ids);
  repeat_deadline_ = context_.now + kPendingMoveTimeout;
}

bool RoomMaker::MayAwaitSpares(const PendingChange& change, const placement::Goal& goal) const {
  const TimePoint start_time = *change.first_shortage_time;
  return !change.request.has_move() && !MayQueue(change) &&
         context_.now < start_time + kSpareWaitTimeout && pacer_.idle_time() <= start_time &&
         (change.spare_wait || spare_wait_.use_count() <= kMaxSpareWaitCount) &&
         placement::FitsEmptySpares(
             state_.memory(), goal,
             // A burst may have filled the fleet since the Consolidator last chose them.
             placement::ChooseSpareCount(state_.memory(), pacer_.GetPolicy()));
}

std::optional<TimePoint> RoomMaker::GetSeriesTime(const PendingChange& change) const {
  if (change.request.has_move()) return std::nullopt;
  if (!MayQueue(change)) return series_search_time_;
  return change.is_queue_head ? std::optional(change.series_search_time) : std::nullopt;
}

std::optional<AttemptResult> RoomMaker::StartPlan(PendingChange& change, const Record& record,
                                                  placement::Goal& goal,
                                                  const absl::Status& refusal) {
  const uint32_t tenant_id = record.tenant().id();
  const uint32_t own_move_count = change.request.has_move() ? 0 : 1 - change.moved_neighbor_count;
  const std::optional<TimePoint> series_time = GetSeriesTime(change);
  const bool awaits_spares = MayAwaitSpares(change, goal);
  const bool searches_series = !awaits_spares && series_time && context_.now >= *series_time;
  // No series starts that must outlast the queue timeout.
  const uint64_t allowed_move_count = own_move_count + change.queue_time / kConsolidationInterval;
  goal.max_move_count = searches_series ? UINT32_MAX : own_move_count;
  goal.may_await_changes = context_.now < GetReleaseDeadline(change);
  goal.may_await_reservations =
      !MayQueue(change) && context_.now < *change.first_shortage_time + kPendingMoveTimeout;
  placement::RoomDecision decision = DecideRoom(context_, state_, goal);
  const size_t move_count = decision.plan ? decision.plan->moves.size() : 0;
  const bool is_series = move_count > own_move_count;
  // A series that has begun may go on.
  const TimePoint budget_time = is_series && change.charged_move_count == 0
                                    ? budget_.GetAvailableTime(tenant_id, move_count)
                                    : TimePoint();
  if (decision.plan && move_count <= allowed_move_count && context_.now >= budget_time) {
    change.plan =
        std::make_unique<ActivePlan>(context_, state_, goal, *std::move(decision.plan), is_series);
    return std::nullopt;
  }
  if (decision.blocker_id) return WaitForChange(change, *decision.blocker_id);
  if (const auto member_id = FindMemberInTwoRacks(state_, record);
      member_id && goal.may_await_changes)
    return WaitForChange(change, *member_id);
  if (searches_series) {
    TimePoint& time = MayQueue(change) ? search_backlog_time_ : series_search_time_;
    time = std::max(time, context_.now) +
           static_cast<int64_t>(decision.work_count) * kSearchDelayPerWork;
    change.series_search_time = time;
  }
  const bool may_be_repeat = record.id() == 0 && record.spec().shard_count() > 0 &&
                             !MayQueue(change) && context_.now < repeat_deadline_ &&
                             repeating_tenant_ids_.contains(tenant_id);
  if (decision.awaits_reservations || may_be_repeat) {
    AttemptResult result = WaitFor(kAnyReleaseId);
    result.retry_time = context_.now + kWaitCheckInterval;
    return result;
  }
  if (awaits_spares) {
    change.spare_wait = spare_wait_;
    AttemptResult result = WaitFor(kRetryTimeOnlyId);
    result.retry_time = context_.now + kSpareCheckInterval;
    return result;
  }
  if (decision.plan) return RefuseSeries(change, *decision.plan, tenant_id, budget_time, refusal);
  AttemptResult result = MakeShortage(refusal);
  if (!searches_series && MayQueue(change)) result.retry_time = series_time;
  return result;
}

AttemptResult RoomMaker::RefuseSeries(const PendingChange& change, const placement::RoomPlan& plan,
                                      uint32_t tenant_id, TimePoint budget_time,
                                      const absl::Status& refusal) {
  const bool has_budget = context_.now >= budget_time;
  if (has_budget && !MayQueue(change)) StartFirstMove(plan, tenant_id);
  const Duration timeout = std::ssize(plan.moves) * kAdvisedTimePerMove +
                           std::max(budget_time, context_.now) - context_.now;
  AttemptResult result = MakeShortage(MakeError(
      refusal.code(),
      "{}; moving {} other allocations would make room, which needs a queue timeout of about {} "
      "ms{}",
      GetMessage(refusal), plan.moves.size(), timeout / std::chrono::milliseconds(1),
      has_budget ? "" : ", because the tenant's refused requests have used up its moves for now"));
  if (!has_budget && MayQueue(change)) result.retry_time = budget_time;
  return result;
}

AttemptResult RoomMaker::WaitForChange(PendingChange& change, AllocationId blocker_id) const {
  if (!MayQueue(change) && HoldsTransientMemory(*state_.allocations().Find(blocker_id)))
    change.awaits_slow_release = true;
  AttemptResult result = WaitFor(blocker_id);
  result.retry_time = std::min(GetReleaseDeadline(change), context_.now + kWaitCheckInterval);
  return result;
}

void RoomMaker::StartFirstMove(const placement::RoomPlan& plan, uint32_t tenant_id) {
  if (!pacer_.CanStartMove()) return;
  const placement::Step& step = plan.moves.front();
  const placement::Resident& resident =
      state_.memory().switches().at(step.source).residents.at(step.allocation_id);
  if (!resident.movable) return;
  const auto move = placement::PlanMove(state_.memory(), step.source, step.allocation_id,
                                        resident.racks, step.switch_id);
  if (!move.ok()) return;
  pacer_.StartMove(*move);
  budget_.ChargeMove(tenant_id, plan.moves.size() - 1, context_.now);
}

PlanProgress RoomMaker::AdvancePlan(PendingChange& change, const placement::Goal& goal,
                                    uint32_t tenant_id) {
  return change.plan->Advance(goal, [&](const placement::Move& move, size_t remaining_count) {
    if (remaining_count == 0 && change.moved_neighbor_count == 0) {
      ++change.moved_neighbor_count;
      StartPlannedMove(state_, move);
      return true;
    }
    if (!pacer_.CanStartMove()) return false;
    pacer_.StartMove(move);
    budget_.ChargeMove(tenant_id, remaining_count, context_.now);
    ++change.charged_move_count;
    return true;
  });
}

}  // namespace capsule::allocator
