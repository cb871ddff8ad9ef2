#include "scheduling/relocator.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "ledger/elastic_tables.h"
#include "placement/assignment.h"
#include "scheduling/elastic_shrinks.h"
#include "scheduling/group_moves.h"
#include "scheduling/lifecycle.h"
#include "scheduling/relocation_choice.h"

namespace capsule::allocator {
namespace {

bool IsChangingInPlace(const Record& record) {
  return record.has_primary() && IsBusy(record) && record.state() != proto::ALLOCATION_STATE_MOVING;
}

bool IsFormerSwitchUnheard(const LedgerState& state, const Record& record) {
  const proto::SwitchRecord* host = state.FindSwitch(record.former_switch_id());
  return !record.has_primary() && host != nullptr && host->state() == proto::SWITCH_STATE_UP &&
         !state.IsHealthy(record.former_switch_id());
}

// `refusal` is that of a move of `record` alone. `error` is OK if every other step has failed for
// lack of room.
std::string DescribeBlockage(const Record& record, const absl::Status& refusal,
                             const absl::Status& error) {
  if (!error.ok()) {
    return fmt::format("allocation {:016x} needs another rack, but {}", record.id(),
                       GetMessage(error));
  }
  const bool has_affinity = !record.spec().racks().affinity_group().empty();
  return fmt::format(
      "allocation {:016x} fits nowhere: {}; moving other allocations makes no room{}", record.id(),
      GetMessage(refusal), has_affinity ? "; it must share the rack of its affinity group" : "");
}

}  // namespace

void Relocator::Tick() {
  heartbeat_deadline_ = std::min(heartbeat_deadline_, context_.now + kSuspicionTimeout);
  step_budget_ = kMaxRelocationStepsPerTick;
  group_mover_.Tick();
  const std::vector<AllocationId> holder_ids = member_holds_.PollHolds(state_.allocations());
  if (state_.HasUnrecordedLosses()) return;
  for (const AllocationId id : holder_ids) Relocate(id);
  for (const AllocationId id : plans_.TakeDueIds()) Relocate(id);
  RetryLostAllocations();
  if (std::exchange(tick_work_, {}).is_interrupted) PlaceLostAllocations();
  std::erase_if(drains_, [&](const auto& entry) {
    return !state_.draining_switch_ids().contains(entry.first);
  });
  std::vector<SwitchId> switch_ids(state_.draining_switch_ids().begin(),
                                   state_.draining_switch_ids().end());
  std::ranges::rotate(switch_ids, std::ranges::upper_bound(switch_ids, last_drained_switch_id_));
  for (const SwitchId switch_id : switch_ids) DrainSwitch(switch_id);
  EraseEndedSearches();
  if (context_.now < cleanup_time_) return;
  cleanup_time_ = context_.now + kSearchCleanupInterval;
  state_.switch_failures().UpdateMarks(context_.GetSteadyTimeMs());
  blocked_groups_.Clear();
  if (state_.allocations().unplaced_ids().empty()) replacement_switch_ids_.clear();
  if (priority_ids_.empty() || state_.allocations().unplaced_ids().empty()) deferred_plans_.clear();
}

void Relocator::EraseEndedSearches() {
  auto search = searches_.lower_bound(search_cursor_);
  for (size_t count = 0; count < kMaxPlacementsPerTick && search != searches_.end(); ++count) {
    const RecordPointer record = state_.allocations().Find(search->first);
    search = record && NeedsRelocation(*record) ? std::next(search) : searches_.erase(search);
  }
  search_cursor_ = search == searches_.end() ? 0 : search->first;
}

void Relocator::Resume(AllocationId id) {
  if (const auto skipped = skipped_switch_ids_.extract(id);
      skipped && CanStartDrainMove(skipped.mapped())) {
    Relocate(id);
  }
  for (const AllocationId waiting_id : plans_.ListWaitingIds(id)) Relocate(waiting_id);
}

bool Relocator::HasUnblockedWork() const {
  const auto is_unblocked = [&](AllocationId id) {
    const auto search = searches_.find(id);
    return search == searches_.end() || search->second.blocked_reason.empty();
  };
  const AllocationIndex& index = state_.allocations();
  return std::ranges::any_of(index.unplaced_ids(), is_unblocked) ||
         std::ranges::any_of(state_.draining_switch_ids(), [&](SwitchId switch_id) {
           return std::ranges::any_of(index.GetSwitchUsage(switch_id).ids, is_unblocked);
         });
}

std::string Relocator::DescribeBlockedDrain(SwitchId switch_id) const {
  if (!state_.draining_switch_ids().contains(switch_id)) return "";
  for (const AllocationId id : state_.allocations().GetSwitchUsage(switch_id).ids) {
    const auto search = searches_.find(id);
    if (search != searches_.end() && !search->second.blocked_reason.empty()) {
      return search->second.blocked_reason;
    }
  }
  const auto drain = drains_.find(switch_id);
  const bool is_empty = state_.allocations().GetSwitchUsage(switch_id).allocation_count == 0;
  return is_empty || drain == drains_.end() ? "" : drain->second.blocked_reason;
}

bool Relocator::NeedsRelocation(const Record& record) const {
  return IsVisible(record) && (!record.has_primary() || state_.draining_switch_ids().contains(
                                                            record.primary().host().switch_id()));
}

bool Relocator::CanStartDrainMove(SwitchId switch_id) const {
  const AllocationIndex& index = state_.allocations();
  const auto is_leaving = [&](AllocationId id) { return !IsChangingInPlace(*index.Find(id)); };
  return std::cmp_less(
      std::ranges::count_if(index.GetSwitchUsage(switch_id).waiting_ids, is_leaving),
      kMaxConcurrentDrainMoves);
}

void Relocator::DrainSwitch(SwitchId switch_id) {
  const AllocationIndex& index = state_.allocations();
  AllocationId cursor = drains_[switch_id].cursor;
  for (const AllocationId id :
       TakeNextIds(index.GetSwitchUsage(switch_id).ids, cursor, kMaxConcurrentDrainMoves)) {
    if (!CanStartDrainMove(switch_id) || drain_slice_.IsOver()) return;
    // The next tick continues after the last allocation and switch that were tried.
    drains_[switch_id].cursor = id;
    last_drained_switch_id_ = switch_id;
    const RecordPointer record = index.Find(id);
    if (record && IsChangingInPlace(*record)) skipped_switch_ids_[id] = switch_id;
    Relocate(id);
  }
}

void Relocator::Relocate(AllocationId id) {
  const RecordPointer record = state_.allocations().Find(id);
  if (!record || !NeedsRelocation(*record)) {
    member_holds_.ReleaseMember(id);
    return plans_.Erase(id);
  }
  // A plan needs every lost allocation and its reservation, and may move the members of a group.
  if (state_.HasUnrecordedLosses() ||
      (record->has_primary() ? IsBusy(*record)
                             : !AwaitsPlacement(*record) || state_.fleet().recovering())) {
    return;
  }
  if (!record->has_primary() && state_.IsEpochTooEarly(*record, record->epoch())) return;
  if (context_.now < heartbeat_deadline_ && IsFormerSwitchUnheard(state_, *record)) return;
  const auto demand = MakeDemand(state_, *record, record->spec().tables());
  if (absl::IsUnavailable(demand.status())) return;
  const bool awaits_move_of_member = AwaitsMoveOfMember(state_, *record);
  if (AcceptsPlacements(state_, record->former_switch_id()) && !awaits_move_of_member)
    state_.ReleaseLostBlocks(id);
  // The first member to be placed decides the rack of all.
  if (!record->has_primary() && IsAffinityGroupLost(state_, *record) && MoveWholeGroup(*record))
    return;
  const absl::Status refusal =
      demand.ok() ? RelocateToFreeMemory(*record, *demand) : demand.status();
  if (refusal.ok()) return;
  if (!record->has_primary() && GetAffinityGroup(state_, *record).size() == 1)
    blocked_groups_.InsertAsLost(*record);
  if (!demand.ok()) plans_.Erase(id);
  if (demand.ok() && AdvancePlan(*record, *demand)) return;
  if (record->has_operation()) {
    Search search;
    if (demand.ok() && MakeRoom(*record, *demand, search)) return;
    return FinishCreate(*record, refusal);
  }

  const auto [entry, is_new] = searches_.try_emplace(id);
  Search& search = entry->second;
  if (is_new && !record->has_primary()) search.retry_time = context_.now + kLostAllocationDelay;
  if (!std::exchange(search.awaits_move_of_member, awaits_move_of_member) && awaits_move_of_member)
    search.retry_time = context_.now;
  if (!IsSearchDue(search)) return;
  if (demand.ok() && MakeRoom(*record, *demand, search)) return;
  --step_budget_;
  if (MoveGroupMembers(*record, search)) return;
  if (search.error.ok() && CountSurplusWords(record->spec()) > 0 &&
      CanMoveMembersAtMinimum(state_, *record) && StartElasticShrink(state_, *record, 0)) {
    return;
  }
  RecordBlockage(*record, refusal, search);
  // No returning switch will make room for that member.
  if (awaits_move_of_member && !IsAnySwitchDown(state_)) state_.ReleaseLostBlocks(id);
}

absl::Status Relocator::RelocateToFreeMemory(const Record& record,
                                             const placement::Demand& demand) {
  if (record.has_primary()) {
    CAPSULE_ASSIGN_OR_RETURN(
        const placement::Move move,
        placement::PlanMove(state_.memory(), record.primary().host().switch_id(), record.id(),
                            demand.racks, std::nullopt));
    TakeSwitch(record, ReviseChoice(context_, state_, record, demand,
                                    {move.destination, move.layout}, /*may_search=*/true));
    return absl::OkStatus();
  }
  CAPSULE_RETURN_IF_ERROR(CheckLostMembersAllowRack(state_, record));
  if (ApplyDeferredPlan(record, demand)) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(const auto plan, PlanNewEpoch(record, demand));
  const bool has_time =
      state_.allocations().unplaced_ids().size() <= placement::kMaxAssignedCount ||
      !slice_.IsOver();
  TakeSwitch(record, ReviseChoice(context_, state_, record, demand, plan, has_time));
  return absl::OkStatus();
}

void Relocator::TakeSwitch(const Record& record, const placement::Plan& plan) {
  searches_.erase(record.id());
  plans_.Erase(record.id());
  member_holds_.ReleaseMember(record.id());
  if (!record.has_primary()) {
    RecordReplacement(record, plan.switch_id);
    Record next = record;
    AssignPrimary(state_, next, plan);
    return state_.StoreAllocation(std::move(next));
  }
  const SwitchId source = record.primary().host().switch_id();
  if (state_.memory().HasMoveFailed(source, plan.switch_id)) {
    drains_[source].blocked_reason = fmt::format(
        "moves have failed to reach every switch that has room for allocation {:016x}, such as "
        "switch {}",
        record.id(), plan.switch_id);
  }
  StartMove(state_, record, plan.switch_id, record.spec().tables(), plan.layout);
}

void Relocator::FinishCreate(Record record, const absl::Status& refusal) {
  if (!state_.IsUnansweredCreate(record.operation())) {
    // An earlier leader may have answered, so the create succeeds with a lost allocation.
    return FinishInLedger(context_, state_, requests_, std::move(record));
  }
  FailOperation(record, refusal);
  BeginDeletion(record);
  state_.StoreAllocation(std::move(record));
}

bool Relocator::IsSearchDue(const Search& search) {
  return step_budget_ > 0 && context_.now >= search.retry_time && !slice_.IsOver();
}

bool Relocator::AdvancePlan(const Record& record, const placement::Demand& demand) {
  const PlanProgress progress = plans_.Advance(record, demand);
  if (progress.state == PlanProgress::State::kReady &&
      (!record.has_primary() || CanStartDrainMove(record.primary().host().switch_id()))) {
    TakeSwitch(record, FitRoom(progress.rooms.front(), record.spec().tables()));
  }
  return progress.state != PlanProgress::State::kBroken;
}

bool Relocator::MakeRoom(const Record& record, const placement::Demand& demand, Search& search) {
  if (!record.has_primary()) {
    // It has no keys to drop.
    if (IsElastic(record.spec()) && StartElasticShrink(state_, record, 0)) return true;
    if (!CheckLostMembersAllowRack(state_, record).ok()) return false;
  }
  if (!search.release_deadline) search.release_deadline = context_.now + kPendingReleaseTimeout;
  const bool may_wait = !record.has_operation() && context_.now < *search.release_deadline;
  switch (plans_.Start(record, demand, may_wait)) {
    case RelocationPlans::Result::kStarted:
      return AdvancePlan(record, demand);
    case RelocationPlans::Result::kPostponed:
      return true;
    case RelocationPlans::Result::kNoRoom:
      break;
  }
  return false;
}

bool Relocator::MoveGroupMembers(const Record& record, Search& search) {
  // The one that the step moves.
  RecordPointer member = FindOnlyPlacedMember(state_, record);
  const bool moves_group = MoveWholeGroup(record);
  if (!moves_group) member = VacateRack(state_, record);
  if (member && IsBusy(*member)) {
    member_holds_.HoldMember(record.id(), member->id());
  } else {
    member_holds_.ReleaseMember(record.id());
  }
  if (moves_group || member) return true;
  if (record.spec().racks().affinity_group().empty()) return false;
  // The return of its switch may spare the serving members a move.
  if (!record.has_primary() && IsSwitchDown(state_, record.former_switch_id())) return false;
  const absl::Status status = group_mover_.MoveGroup(record);
  if (!absl::IsResourceExhausted(status)) search.error = status;
  return status.ok();
}

void Relocator::RecordBlockage(const Record& record, const absl::Status& refusal, Search& search) {
  step_budget_ = 0;
  search.retry_delay =
      std::clamp(2 * search.retry_delay, kMinRelocationRetryDelay, kMaxRelocationRetryDelay);
  search.retry_time = context_.now + search.retry_delay;
  search.release_deadline.reset();

  const std::string& reason = search.blocked_reason =
      DescribeBlockage(record, refusal, std::exchange(search.error, {}));
  if (record.has_primary()) {
    RecordBlockageEvent("drain_blocked",
                        fmt::format("switch {}: {}", record.primary().host().switch_id(), reason));
  } else {
    RecordBlockageEvent("placement_blocked", "the lost " + reason);
  }
}

void Relocator::RecordBlockageEvent(std::string_view kind, std::string description) {
  if (context_.now < next_event_time_) return;
  next_event_time_ = context_.now + kBlockageEventInterval;
  context_.AppendEvent(kind, std::move(description));
}

}  // namespace capsule::allocator
