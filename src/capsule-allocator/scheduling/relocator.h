// Finds a switch for each allocation that is lost or on a draining switch. It tries, in order:
//
// 1. A switch that has room.
// 2. Shrinking elastic allocations, or moving others, to make room.
// 3. For a member of a rack group, moving other members.
//
// If all fail, it records the reason and starts again after a delay. Its state is in memory only:
// every step is an ordinary move, so a new leader starts from the first.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "request_handling/request_log.h"
#include "scheduling/group_mover.h"
#include "scheduling/group_moves.h"
#include "scheduling/member_holds.h"
#include "scheduling/placer.h"
#include "scheduling/relocation_plans.h"

namespace capsule::allocator {

class Relocator {
 public:
  Relocator(Context& context, LedgerState& state, RequestLog& requests, Scheduler& scheduler)
      : context_(context),
        state_(state),
        requests_(requests),
        group_mover_(context, state, scheduler),
        member_holds_(context, scheduler),
        blocked_groups_(scheduler.blocked_groups()) {}

  // Starts a bounded number of steps.
  void Tick();

  // Gives freed memory to the lost allocations whose earlier epochs are fenced. Beyond
  // kMaxPlacementCostPerTick it continues in the next tick, so that probes and commits go on.
  void PlaceLostAllocations();
  // Requests must wait, because they would take the room of allocations that have yet to be tried.
  bool IsPlacingInBulk() const;

  // The allocation is idle or gone.
  void Resume(AllocationId id);

  // Whether an allocation is lost or on a draining switch, other than those that fit nowhere.
  bool HasUnblockedWork() const;

  // Why an allocation cannot leave the draining switch. Empty if none is blocked.
  std::string DescribeBlockedDrain(SwitchId switch_id) const;

 private:
  // For an allocation that no switch has room for.
  struct Search {
    TimePoint retry_time;
    Duration retry_delay{};
    // Until then it waits for the memory that changes in progress free. Set anew after each delay.
    std::optional<TimePoint> release_deadline;
    // See AwaitsMoveOfMember. The allocation keeps its reserved blocks meanwhile.
    bool awaits_move_of_member = false;
    // Since the last delay: what has made a step fail, other than a lack of room.
    absl::Status error;
    // Set once every step has failed.
    std::string blocked_reason;
  };
  struct Drain {
    AllocationId cursor = 0;
    // Set once a move has had no destination but one that an earlier move has failed to reach.
    std::string blocked_reason;
  };
  // Of PlaceLostAllocations over all lost allocations, which may take several ticks.
  struct Pass {
    AllocationId cursor = 0;
    size_t remaining_count = 0;
    // It has met one that has failed before, and has no reserved room. Requests then wait for it.
    bool has_failed_allocation = false;
    // Those that have gained room. An allocation that has failed before can fit no other.
    absl::btree_set<SwitchId> switch_ids = {};
  };
  // Of PlaceLostAllocations, since the last tick.
  struct PlacementWork {
    size_t cost = 0;
    size_t placed_count = 0;
    bool is_interrupted = false;
  };

  bool NeedsRelocation(const Record& record) const;
  bool CanStartDrainMove(SwitchId switch_id) const;
  void DrainSwitch(SwitchId switch_id);
  // Gives a bounded number of lost allocations their turn, whether or not memory has been freed.
  void RetryLostAllocations();
  // In the pass, which skips the lost allocations that cannot use the freed memory.
  bool IsWorthTrying(AllocationId id);
  void DetectMassLoss();
  // Many placements wait, and more would delay the commits of other changes.
  bool IsLedgerBehind() const;
  // Checks a bounded number.
  void EraseEndedSearches();
  // Requires that an allocation awaits its placement.
  AllocationId TakeLostId(AllocationId& cursor);
  void Relocate(AllocationId id);
  // Returns the refusal if no switch has room.
  absl::Status RelocateToFreeMemory(const Record& record, const placement::Demand& demand);
  // Tries the former switch and its replacement first: the allocations of one switch are known to
  // fit together, while those of several may fit in no other assignment.
  absl::StatusOr<placement::Plan> PlanNewEpoch(const Record& record,
                                               const placement::Demand& demand) const;
  // Returns false unless the lost `record` has a deferred plan that still fits, which it then gets.
  bool ApplyDeferredPlan(const Record& record, const placement::Demand& demand);
  // The lost `record` is about to get `switch_id`.
  void RecordReplacement(const Record& record, SwitchId switch_id);
  // Gives `record` the switch and the blocks of `plan`.
  void TakeSwitch(const Record& record, const placement::Plan& plan);
  // Returns false if `record` has no plan, or none any longer.
  bool AdvancePlan(const Record& record, const placement::Demand& demand);
  // Step 2. Returns false if there is neither a plan nor anything to wait for.
  bool MakeRoom(const Record& record, const placement::Demand& demand, Search& search);
  void RecordBlockageEvent(std::string_view kind, std::string description);
  void FinishCreate(Record record, const absl::Status& refusal);
  bool IsSearchDue(const Search& search);
  // Charges its work to `tick_work_`.
  bool MoveWholeGroup(const Record& record);
  bool MoveGroupMembers(const Record& record, Search& search);
  void RecordBlockage(const Record& record, const absl::Status& refusal, Search& search);

  Context& context_;
  LedgerState& state_;
  RequestLog& requests_;
  GroupMover group_mover_;
  MemberHolds member_holds_;
  // Since the last cleanup.
  BlockedGroups& blocked_groups_;
  AllocationId lost_cursor_ = 0;
  std::optional<Pass> pass_;
  // When a pass was last interrupted. Requests wait for a run of them only until the deadline.
  TimePoint long_pass_time_;
  TimePoint pass_hold_deadline_;
  PlacementWork tick_work_;
  // Since then each PlaceLostAllocations has left allocations untried that are likely to fit.
  std::optional<TimePoint> bulk_start_time_;
  uint64_t seen_admission_count_ = 0;
  // By failed switch: the first switch that one of its allocations has got and that CanReplace it.
  std::map<SwitchId, SwitchId> replacement_switch_ids_;
  // Its other allocations, and the rest of a large affinity group that has got a rack. They are
  // placed before any that could take their room.
  AllocationIdSet priority_ids_;
  // Of that rest.
  DeferredPlans deferred_plans_;
  // After a loss of many allocations the largest go first, before small ones divide their room.
  // Those of AllocationIndex::unplaced_sizes() below this have not been tried.
  std::pair<uint64_t, AllocationId> size_cursor_;
  // The lowest number of unplaced allocations since that loss.
  size_t min_unplaced_count_ = 0;
  std::map<SwitchId, Drain> drains_;
  SwitchId last_drained_switch_id_ = 0;
  // The draining switch of each allocation that was busy in its turn. It moves before its next
  // change.
  std::map<AllocationId, SwitchId> skipped_switch_ids_;
  absl::btree_map<AllocationId, Search> searches_;
  AllocationId search_cursor_ = 0;
  RelocationPlans plans_{context_, state_};
  WorkSlice slice_{context_.options, context_.work};
  // A drain must not use up `slice_`, or the search for its allocation would never start.
  WorkSlice drain_slice_{context_.options, context_.work};
  // What is left of this tick's work.
  size_t step_budget_ = 0;
  // By then a new leader has heard every healthy switch.
  TimePoint heartbeat_deadline_ = TimePoint::max();
  TimePoint cleanup_time_;
  TimePoint next_event_time_;
};

}  // namespace capsule::allocator
