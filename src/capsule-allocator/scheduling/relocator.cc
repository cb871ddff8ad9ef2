#include "scheduling/relocator.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "ledger/elastic_tables.h"
#include "placement/stage_fit.h"
#include "scheduling/elastic_shrinks.h"
#include "scheduling/group_moves.h"
#include "scheduling/lifecycle.h"

namespace capsule::allocator {
namespace {

// For lost allocations, in units of about 0.1 us. A failed attempt costs one for each switch.
constexpr size_t kLookupCost = 8;
constexpr size_t kPlacementCost = 512;
constexpr size_t kMaxPlacementCostPerTick = 256 * kPlacementCost;
// The largest allocations are placed within this time. For the others, requests wait only if
// less than a switch of memory would be left.
constexpr Duration kMinBulkPlacementHold = std::chrono::milliseconds(400);

bool IsChangingInPlace(const Record& record) {
  return record.has_primary() && IsBusy(record) && record.state() != proto::ALLOCATION_STATE_MOVING;
}

bool IsFormerSwitchUnheard(const LedgerState& state, const Record& record) {
  const proto::SwitchRecord* host = state.FindSwitch(record.former_switch_id());
  return !record.has_primary() && host != nullptr && host->state() == proto::SWITCH_STATE_UP &&
         !state.IsHealthy(record.former_switch_id());
}

// A recovery takes its epoch from the wall clock in seconds, so epochs must not outrun that clock.
bool IsNewEpochTooEarly(const Record& record, int64_t unix_time_ms) {
  return !record.has_primary() && record.epoch() > unix_time_ms / 1000 &&
         std::abs(unix_time_ms - record.loss_unix_ms()) < 1000;
}

// Whether the lost allocations of `former_id` should stay together on `switch_id`: it is empty, or
// it has room for all of them and they fill most of a switch. Spreading those would leave every
// other switch too little for the allocations of a further failure.
bool CanReplace(const placement::FleetMemory& memory, SwitchId former_id, SwitchId switch_id) {
  const placement::SwitchMemory& host = memory.switches().at(switch_id);
  const placement::StageCounts lost_counts = memory.GetLostCounts(former_id);
  return host.residents.empty() ||
         (std::reduce(lost_counts.begin(), lost_counts.end()) > kBlocksPerSwitch / 2 &&
          std::ranges::equal(lost_counts, host.free_blocks.stage_counts(), std::less_equal()));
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
  if (state_.HasUnrecordedLosses()) return;
  for (const AllocationId id : plans_.TakeDueIds()) Relocate(id);
  const AllocationIdSet& unplaced_ids = state_.allocations().unplaced_ids();
  for (size_t count = std::min(unplaced_ids.size(), kMaxPlacementsPerTick);
       count > 0 && !unplaced_ids.empty() && !IsLedgerBehind(); --count) {
    Relocate(TakeLostId(lost_cursor_));
  }
  if (std::exchange(tick_work_, {}).is_interrupted) PlaceLostAllocations();
  std::erase_if(drains_, [&](const auto& entry) {
    return !state_.draining_switch_ids().contains(entry.first);
  });
  for (const SwitchId switch_id : state_.draining_switch_ids()) DrainSwitch(switch_id);
  EraseEndedSearches();
  if (context_.now < cleanup_time_) return;
  cleanup_time_ = context_.now + kSearchCleanupInterval;
  blocked_affinity_groups_.clear();
  if (state_.allocations().unplaced_ids().empty()) replacement_switch_ids_.clear();
}

void Relocator::EraseEndedSearches() {
  auto search = searches_.lower_bound(search_cursor_);
  for (size_t count = 0; count < kMaxPlacementsPerTick && search != searches_.end(); ++count) {
    const RecordPointer record = state_.allocations().Find(search->first);
    search = record && NeedsRelocation(*record) ? std::next(search) : searches_.erase(search);
  }
  search_cursor_ = search == searches_.end() ? 0 : search->first;
}

void Relocator::PlaceLostAllocations() {
  if (state_.fleet().recovering()) return bulk_start_time_.reset();
  const AllocationIdSet& unplaced_ids = state_.allocations().unplaced_ids();
  AllocationId cursor = lost_cursor_;
  size_t failure_count = 0;
  for (size_t count = unplaced_ids.size(); (count > 0 || !priority_ids_.empty()) &&
                                           !unplaced_ids.empty() &&
                                           failure_count < kMaxPlacementsPerTick;) {
    if (tick_work_.cost >= kMaxPlacementCostPerTick || (bulk_start_time_ && IsLedgerBehind())) {
      tick_work_.is_interrupted = true;
      break;
    }
    tick_work_.cost += kLookupCost;
    if (priority_ids_.empty()) --count;
    const AllocationId id = TakeLostId(cursor);
    const RecordPointer record = state_.allocations().Find(id);
    const uint64_t max_free_words = uint64_t{state_.memory().FindMaxFreeCount()} * kBlockWords;
    if (!record || CountGrantedWords(record->spec().tables()) > max_free_words) continue;
    // No request can take its room, so it waits for its turn in a tick.
    const auto search = searches_.find(id);
    if (FindReservedRack(state_.memory(), *record) &&
        (search == searches_.end() || !search->second.awaits_move_of_member)) {
      continue;
    }
    Relocate(id);
    if (unplaced_ids.contains(id)) {
      ++failure_count;
      tick_work_.cost += state_.switches().size();
    } else {
      ++tick_work_.placed_count;
      tick_work_.cost += kPlacementCost;
    }
  }
  const bool has_placed_many = tick_work_.placed_count >= kMaxPlacementsPerTick;
  if (tick_work_.is_interrupted && (has_placed_many || (bulk_start_time_ && IsLedgerBehind()))) {
    bulk_start_time_ = bulk_start_time_.value_or(context_.now);
  } else {
    bulk_start_time_.reset();
  }
  if (std::exchange(seen_admission_count_, state_.admission_count()) == state_.admission_count())
    return;
  // The serving member of an affinity group has no reservation in the rack that its lost members
  // wait for, so it moves before a request can take the room of a returning switch.
  blocked_affinity_groups_.clear();
  MoveGroupsToReservedRacks(state_);
}

bool Relocator::IsPlacingInBulk() const {
  if (!bulk_start_time_ || state_.HasUnrecordedLosses()) return false;
  if (context_.now - *bulk_start_time_ < kMinBulkPlacementHold) return true;
  uint64_t free_count = 0;
  for (const auto& [used_count, switch_id] : state_.memory().accepting_switches())
    free_count += kBlocksPerSwitch - used_count;
  return free_count < state_.allocations().unplaced_word_count() / kBlockWords + kBlocksPerSwitch;
}

bool Relocator::IsLedgerBehind() const {
  return state_.allocations().unplaced_ids().size() > kMaxPlacementsPerTick &&
         state_.CountUncommittedAllocations() >= kMaxTransactionKeys / 2;
}

void Relocator::DetectMassLoss() {
  const size_t count = state_.allocations().unplaced_ids().size();
  min_unplaced_count_ = std::min(min_unplaced_count_, count);
  // The number must double, so that those which fit nowhere are not tried again for each loss.
  if (count < 2 * min_unplaced_count_ + kMaxPlacementsPerTick) return;
  min_unplaced_count_ = count;
  size_cursor_ = {UINT64_MAX, 0};
}

AllocationId Relocator::TakeLostId(AllocationId& cursor) {
  DetectMassLoss();
  if (!priority_ids_.empty()) return priority_ids_.extract(priority_ids_.begin()).value();
  const auto& sizes = state_.allocations().unplaced_sizes();
  if (const auto tried = sizes.lower_bound(size_cursor_); tried != sizes.begin()) {
    size_cursor_ = *std::prev(tried);
    return size_cursor_.second;
  }
  size_cursor_ = {};
  return TakeNextIds(state_.allocations().unplaced_ids(), cursor, 1).front();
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
  for (const AllocationId id : TakeNextIds(index.GetSwitchUsage(switch_id).ids,
                                           drains_[switch_id].cursor, kMaxConcurrentDrainMoves)) {
    if (!CanStartDrainMove(switch_id)) return;
    const RecordPointer record = index.Find(id);
    if (record && IsChangingInPlace(*record)) skipped_switch_ids_[id] = switch_id;
    Relocate(id);
  }
}

void Relocator::Relocate(AllocationId id) {
  const RecordPointer record = state_.allocations().Find(id);
  if (!record || !NeedsRelocation(*record)) return plans_.Erase(id);
  // A plan needs every lost allocation and its reservation, and may move the members of a group.
  if (state_.HasUnrecordedLosses() ||
      (record->has_primary() ? IsBusy(*record)
                             : !AwaitsPlacement(*record) || state_.fleet().recovering())) {
    return;
  }
  if (IsNewEpochTooEarly(*record, context_.options.get_unix_time_ms())) return;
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
    TakeSwitch(record, {move.destination, move.layout});
    return absl::OkStatus();
  }
  CAPSULE_RETURN_IF_ERROR(CheckLostMembersAllowRack(state_, record));
  CAPSULE_ASSIGN_OR_RETURN(const auto plan, PlanNewEpoch(record, demand));
  TakeSwitch(record, plan);
  return absl::OkStatus();
}

void Relocator::TakeSwitch(const Record& record, const placement::Plan& plan) {
  searches_.erase(record.id());
  plans_.Erase(record.id());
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

absl::StatusOr<placement::Plan> Relocator::PlanNewEpoch(const Record& record,
                                                        const placement::Demand& demand) const {
  std::vector<SwitchId> preferred_ids = {record.former_switch_id()};
  if (const auto replacement = replacement_switch_ids_.find(record.former_switch_id());
      replacement != replacement_switch_ids_.end()) {
    preferred_ids.push_back(replacement->second);
  }
  placement::Demand preferred = demand;
  for (const SwitchId switch_id : preferred_ids) {
    if (!AcceptsPlacements(state_, switch_id)) continue;
    const placement::SwitchMemory& host = state_.memory().switches().at(switch_id);
    if (const auto former = FindFormerBlocks(record); former && host.Accepts(demand.racks)) {
      if (auto layout = placement::FitSameStages(host.free_blocks, *former))
        return placement::Plan{switch_id, *std::move(layout)};
    }
    preferred.switch_id = switch_id;
    if (auto plan = placement::PlanCreate(state_.memory(), preferred); plan.ok()) return plan;
  }
  return placement::PlanCreate(state_.memory(), demand);
}

void Relocator::RecordReplacement(const Record& record, SwitchId switch_id) {
  const SwitchId former_id = record.former_switch_id();
  if (former_id == 0 || !CanReplace(state_.memory(), former_id, switch_id) ||
      !replacement_switch_ids_.try_emplace(former_id, switch_id).second) {
    return;
  }
  const AllocationIdSet& ids = state_.allocations().GetSwitchUsage(former_id).unplaced_ids;
  priority_ids_.insert(ids.begin(), ids.end());
  priority_ids_.erase(record.id());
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

bool Relocator::MoveWholeGroup(const Record& record) {
  const std::pair group(record.tenant().id(), record.spec().racks().affinity_group());
  // Each member of a large group would otherwise plan for all of them.
  if (!blocked_affinity_groups_.contains(group) && MoveAffinityGroup(state_, record)) return true;
  blocked_affinity_groups_.insert(group);
  return false;
}

bool Relocator::MoveGroupMembers(const Record& record, Search& search) {
  if (MoveWholeGroup(record) || VacateRack(state_, record)) return true;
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
