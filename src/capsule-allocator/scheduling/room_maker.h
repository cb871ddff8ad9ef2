// Decides what a client's request that finds no free memory may wait for, and runs its plan.
//
// A request moves at most one neighbor itself. The first of each tenant in the admission queue also
// gets consolidation moves. The others may wait for those that empty the spare switches anyway.
#pragma once

#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "scheduling/committed_plans.h"
#include "scheduling/consolidation_pacer.h"
#include "scheduling/move_budget.h"

namespace capsule::allocator {

class RoomMaker {
 public:
  // The room for each shard, which the request must take at once, or the result of its attempt.
  using Outcome = std::variant<std::vector<Room>, AttemptResult>;

  RoomMaker(Context& context, Ledger& ledger, LedgerState& state)
      : context_(context), state_(state), committed_plans_(context, ledger, state) {}

  // `record` is that of `change`, and `refusal` is why it does not fit the free memory.
  // `added_word_count` is at least what it adds to its tenant's usage.
  Outcome MakeRoom(PendingChange& change, const Record& record, placement::Goal goal,
                   const absl::Status& refusal, uint64_t added_word_count);
  // The change has started.
  void RecordGrant(const PendingChange& change, uint32_t tenant_id) {
    budget_.RefundMoves(tenant_id, change.charged_move_count);
  }
  // The last leader has stored only some shards of these tenants' creates. Their repeats wait for
  // the switches of those shards.
  void ExpectRepeatedCreates(std::set<uint32_t> tenant_ids);

  const Commitments& commitments() const { return committed_plans_.commitments(); }
  CommittedPlans& committed_plans() { return committed_plans_; }
  ConsolidationPacer& pacer() { return pacer_; }

 private:
  // Gives `change` a plan. Returns the result of its attempt if there is none.
  std::optional<AttemptResult> StartPlan(PendingChange& change, const Record& record,
                                         placement::Goal& goal, const absl::Status& refusal);
  // Turns a refusal into a wait until PendingChange::replan_deadline, unless the queue lasts
  // longer.
  AttemptResult PostponeRefusal(const PendingChange& change, AttemptResult result) const;
  // Whether `change` waits for the Consolidator, whose moves it does not cause, if it gets no plan.
  bool MayAwaitSpares(const PendingChange& change, const placement::Goal& goal) const;
  // From when `change` may search for a series of moves. Absent if it may not.
  std::optional<TimePoint> GetSeriesTime(const PendingChange& change) const;
  AttemptResult WaitForChange(PendingChange& change, AllocationId blocker_id) const;
  // For a series that `change` cannot wait for, or that its tenant may not begin until
  // `budget_time`.
  AttemptResult RefuseSeries(const PendingChange& change, const placement::RoomPlan& plan,
                             uint32_t tenant_id, TimePoint budget_time,
                             const absl::Status& refusal);
  // It leaves less for a retry to do.
  void StartFirstMove(const placement::RoomPlan& plan, uint32_t tenant_id);
  PlanProgress AdvancePlan(PendingChange& change, const placement::Goal& goal, uint32_t tenant_id);

  Context& context_;
  LedgerState& state_;
  ConsolidationPacer pacer_{context_, state_};
  MoveBudget budget_;
  CommittedPlans committed_plans_;
  // Each PendingChange::spare_wait is a copy.
  const std::shared_ptr<const void> spare_wait_ = std::make_shared<char>();
  // Of ExpectRepeatedCreates.
  std::set<uint32_t> repeating_tenant_ids_;
  TimePoint repeat_deadline_;
  // Of the next search for a series of moves for a request without a queue timeout.
  TimePoint series_search_time_;
  // The searches for queued requests that have failed so far take their share of the time until
  // then.
  TimePoint search_backlog_time_;
};

}  // namespace capsule::allocator
