// The part of the Relocator that gives freed memory to the lost allocations, and orders them.
#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "placement/stage_fit.h"
#include "scheduling/group_moves.h"
#include "scheduling/relocator.h"

namespace capsule::allocator {
namespace {

// In units of about 0.1 us. A failed attempt also costs one for each switch.
constexpr size_t kLookupCost = 8;
constexpr size_t kFailureCost = 64;
constexpr size_t kPlacementCost = 512;
// For each unit of the WorkMeter that the plan for a whole affinity group takes.
constexpr size_t kGroupWorkCost = 8;
constexpr size_t kMaxPlacementCostPerTick = 256 * kPlacementCost;
// The largest allocations are placed within this time. For the others, requests wait only if
// less than a switch of memory would be left.
constexpr Duration kMinBulkPlacementHold = std::chrono::milliseconds(400);

// Whether the lost allocations of `former_id` should stay together on `switch_id`: it is empty, or
// it has room for all of them and they fill most of a switch. Spreading those would leave every
// other switch too little for the allocations of a further failure.
bool CanReplace(const placement::FleetMemory& memory, SwitchId former_id, SwitchId switch_id) {
  const placement::SwitchMemory& host = memory.switches().at(switch_id);
  const placement::StageCounts lost_counts = memory.GetLostCounts(former_id);
  return host.residents.empty() ||
         (placement::SumCounts(lost_counts) > kBlocksPerSwitch / 2 &&
          placement::HasAtLeast(host.free_blocks.stage_counts(), lost_counts));
}

uint64_t CountMaxFreeWords(const placement::FleetMemory& memory) {
  return uint64_t{memory.FindMaxFreeCount()} * kBlockWords;
}

// Its rack groups may exclude more switches.
bool MayFitAnyOf(const placement::FleetMemory& memory, const absl::btree_set<SwitchId>& switch_ids,
                 const Record& record) {
  const auto& allowed_racks = record.spec().racks().allowed_racks();
  const placement::Demand demand{
      CountArrayBlocks(record.spec().tables()),
      {{allowed_racks.begin(), allowed_racks.end()}, {}, GetShardSetId(record)}};
  return std::ranges::any_of(switch_ids, [&](SwitchId id) {
    const placement::SwitchMemory* host = memory.switches().Find(id);
    return host != nullptr && placement::CanReceive(id, *host, demand);
  });
}

}  // namespace

void Relocator::PlaceLostAllocations() {
  if (state_.fleet().recovering()) {
    pass_.reset();
    return bulk_start_time_.reset();
  }
  const AllocationIdSet& unplaced_ids = state_.allocations().unplaced_ids();
  if (const absl::btree_set<SwitchId> gained_ids = state_.TakeGainedSwitchIds();
      !pass_ || !gained_ids.empty()) {
    if (!pass_) pass_ = {.cursor = lost_cursor_};
    const auto& sizes = state_.allocations().unplaced_sizes();
    const bool may_fit =
        !sizes.empty() && sizes.begin()->first <= CountMaxFreeWords(state_.memory());
    pass_->remaining_count = may_fit ? unplaced_ids.size() : 0;
    pass_->switch_ids.insert(gained_ids.begin(), gained_ids.end());
  }
  while ((pass_->remaining_count > 0 || !priority_ids_.empty()) && !unplaced_ids.empty()) {
    if (tick_work_.cost >= kMaxPlacementCostPerTick || (bulk_start_time_ && IsLedgerBehind())) {
      tick_work_.is_interrupted = true;
      break;
    }
    tick_work_.cost += kLookupCost;
    const bool is_prioritized = !priority_ids_.empty();
    const AllocationId id = TakeLostId(pass_->cursor);
    // The order by size may have begun before the pass.
    if (!is_prioritized && size_cursor_.second != id) --pass_->remaining_count;
    if (!IsWorthTrying(id)) continue;
    Relocate(id);
    if (unplaced_ids.contains(id)) {
      tick_work_.cost += kFailureCost + state_.switches().size();
    } else {
      ++tick_work_.placed_count;
      tick_work_.cost += kPlacementCost;
    }
  }
  if (pass_->remaining_count == 0 || unplaced_ids.empty()) pass_.reset();
  if (pass_) {
    if (context_.now - long_pass_time_ > kMinBulkPlacementHold)
      pass_hold_deadline_ = context_.now + kMinBulkPlacementHold;
    long_pass_time_ = context_.now;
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
  blocked_groups_.Clear();
  MoveGroupsToReservedRacks(state_);
}

void Relocator::RetryLostAllocations() {
  const AllocationIdSet& unplaced_ids = state_.allocations().unplaced_ids();
  const size_t max_cost = tick_work_.cost + kMaxPlacementCostPerTick / 2;
  for (size_t count = std::min(unplaced_ids.size(), kMaxPlacementsPerTick);
       count > 0 && !unplaced_ids.empty() && !IsLedgerBehind() && tick_work_.cost < max_cost;
       --count) {
    Relocate(TakeLostId(lost_cursor_));
  }
}

bool Relocator::MoveWholeGroup(const Record& record) {
  // Each member of a large group would otherwise plan for all of them.
  if (blocked_groups_.Contains(record)) return false;
  const AllocationIdSet& unplaced_ids = state_.allocations().unplaced_ids();
  const size_t unplaced_count = unplaced_ids.size();
  const uint64_t start_count = context_.work.count();
  std::optional<DeferredPlans> plans = MoveAffinityGroup(state_, record);
  tick_work_.cost += kGroupWorkCost * (context_.work.count() - start_count);
  if (!plans) {
    blocked_groups_.Insert(record);
    return false;
  }
  // PlaceLostAllocations counts `record`.
  tick_work_.placed_count += std::max<size_t>(unplaced_count - unplaced_ids.size(), 1) - 1;
  for (auto& [id, plan] : *plans) {
    priority_ids_.insert(id);
    deferred_plans_.insert_or_assign(id, std::move(plan));
    // So they are placed in bulk, for which requests wait.
    tick_work_.is_interrupted = true;
  }
  return true;
}

bool Relocator::ApplyDeferredPlan(const Record& record, const placement::Demand& demand) {
  const auto deferred = deferred_plans_.extract(record.id());
  if (!deferred) return false;
  const placement::Plan& plan = deferred.mapped();
  const placement::SwitchMemory* host = state_.memory().switches().Find(plan.switch_id);
  if (host == nullptr || !placement::CanReceive(plan.switch_id, *host, demand) ||
      placement::CountByArray(plan.layout) != demand.block_counts) {
    return false;
  }
  std::optional<placement::BlockLayout> layout =
      placement::FitSameStages(host->free_blocks, plan.layout);
  if (!layout) return false;
  searches_.erase(record.id());
  plans_.Erase(record.id());
  Record next = record;
  AssignPrimary(state_, next, {plan.switch_id, *std::move(layout)});
  state_.StoreAllocation(std::move(next));
  return true;
}

bool Relocator::IsWorthTrying(AllocationId id) {
  const placement::FleetMemory& memory = state_.memory();
  const RecordPointer record = state_.allocations().Find(id);
  if (!record || CountGrantedWords(record->spec().tables()) > CountMaxFreeWords(memory))
    return false;
  if (deferred_plans_.contains(id)) return true;
  const auto search = searches_.find(id);
  if (search != searches_.end() && search->second.awaits_move_of_member) return true;
  // No request can take its room, so it waits for its turn in a tick.
  if (FindReservedRack(memory, *record)) return false;
  if (search == searches_.end()) return true;
  pass_->has_failed_allocation = true;
  tick_work_.cost += pass_->switch_ids.size() / 2;
  return MayFitAnyOf(memory, pass_->switch_ids, *record);
}

bool Relocator::IsPlacingInBulk() const {
  if (state_.HasUnrecordedLosses()) return false;
  if (pass_ && pass_->has_failed_allocation && context_.now < pass_hold_deadline_) return true;
  if (!bulk_start_time_) return false;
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
    if (state_.memory().IsAvoided(switch_id)) {
      auto plan = placement::PlanCreate(state_.memory(), demand);
      if (plan.ok() && !state_.memory().IsAvoided(plan->switch_id)) return plan;
    }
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

}  // namespace capsule::allocator
