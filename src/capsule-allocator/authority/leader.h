// One term of leadership: loads the ledger, then routes each event to the part that handles it.
// Everything in it is discarded when the term ends.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "authority/administration.h"
#include "authority/switch_jobs.h"
#include "authority/verifier.h"
#include "ledger/follower.h"
#include "liveness/policy_barrier.h"
#include "request_handling/usage_meter.h"
#include "scheduling/consolidator.h"
#include "scheduling/elastic_sizer.h"
#include "scheduling/maintenance.h"
#include "scheduling/move_coordinator.h"
#include "scheduling/relocator.h"
#include "scheduling/scheduler.h"
#include "scheduling/switch_filler.h"

namespace capsule::allocator {

class Leader {
 public:
  struct Resignation {
    std::string reason;
    // How long this replica must not campaign.
    Duration campaign_backoff{};
  };

  // `follower` has begun the term, and `results` has followed it.
  Leader(Context& context, std::unique_ptr<Follower> follower, ResultStore results);

  void Tick();
  // Requires IsReady().
  void HandleRequest(RequestHandle handle, proto::LedgerRequest request);
  void HandleNodeMessage(const proto::NodeMessage& message);
  void HandleStoreResult(const StoreResult& result);

  // Continues a long list, starts the next transaction and sends what the switches are owed.
  void Flush();

  // The ledger is loaded and the switches have been asked for their state.
  bool IsReady() const { return is_ready_; }
  bool IsIsolated() const { return monitor_.IsIsolated() || detector_.IsIsolated(); }
  bool IsSaturated() const {
    // An inactive leader runs no tick of the Relocator, which alone ends that placement.
    return ledger_.IsSaturated() || (IsActive() && relocator_.IsPlacingInBulk());
  }
  // When set, the term is over.
  const std::optional<Resignation>& resignation() const { return resignation_; }
  Ledger& ledger() { return ledger_; }
  LedgerState& state() { return state_; }

 private:
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  // Through the RollbackDetector while it waits, and through the SwitchMonitor from then on.
  void ProbeSwitches();
  // Does nothing until the follower has every earlier transaction.
  void FinishLoad();
  JobQueue::Step ContinueUsageLoad();
  bool IsActive() const { return is_ready_ && !state_.IsHalted() && !detector_.IsWaiting(); }
  // Runs a slice of the jobs, advances every woken allocation, and starts the changes that this
  // unblocks.
  void RunWorkList();
  // Freed memory goes first to lost allocations, then to the queue, then to new requests.
  void GrantFreedMemory();
  void AdvanceAllocation(AllocationId id);
  void AdvanceAllocationInSlice(AllocationId id);
  // Absent for a request that is answered later.
  std::optional<proto::LedgerResponse> Dispatch(RequestHandle handle, proto::LedgerRequest request);
  std::optional<proto::LedgerResponse> DispatchChange(RequestHandle handle,
                                                      proto::LedgerRequest request);
  void ForwardTenantLogEntry(const proto::LedgerRequest& request);
  void ApplyTenantPolicy(RequestHandle handle, const proto::LedgerRequest& request);
  void StartChange(RequestIdentity identity, proto::LedgerRequest request);
  // The leader is active, but could not acknowledge a change.
  bool LacksQuorum() const { return IsActive() && !barrier_.CanReachQuorum(); }
  // An error if `request` must not begin for that reason. UNAVAILABLE while the loss may be brief,
  // or until the request's queue timeout, which this starts.
  absl::Status CheckQuorum(const RequestIdentity& identity, const proto::LedgerRequest& request);
  // Applies CheckQuorum to the changes that arrived before the loss, and wait for another change.
  void RefuseWaitingChanges();
  proto::LedgerResponse DescribeFleet();

  Context& context_;
  const std::unique_ptr<Follower> follower_;
  Ledger& ledger_ = follower_->ledger();
  Publisher& publisher_ = follower_->publisher();
  LedgerState& state_ = follower_->state();
  JobQueue jobs_{context_, ledger_};
  SwitchMonitor monitor_;
  ReportBarrier barrier_;
  VoterSet voters_{context_, ledger_, state_, monitor_, barrier_};
  RequestLog requests_;
  RollbackDetector detector_;
  Lifecycle lifecycle_;
  UsageMeter usage_;
  MoveCoordinator moves_;
  Scheduler scheduler_;
  Relocator relocator_;
  Maintenance maintenance_;
  Consolidator consolidator_;
  SwitchFiller filler_;
  ElasticSizer elastic_sizer_{context_, state_, jobs_};
  Administration administration_;
  Verifier verifier_;
  PolicyBarrier policy_barrier_{context_, ledger_, publisher_, state_, jobs_};
  SwitchJobs switch_jobs_{state_, jobs_, [this](AllocationId id) { AdvanceAllocationInSlice(id); }};
  // Since the last RunWorkList() that has started the changes which waited for them.
  std::vector<AllocationId> advanced_ids_;
  // FinishLoad() leaves it to Flush(), so that its own duration is not taken for silence.
  bool is_first_probe_due_ = false;
  bool is_ready_ = false;
  bool has_started_clock_ = false;
  uint64_t seen_release_count_ = 0;
  TimePoint next_refusal_time_;
  std::optional<Resignation> resignation_;
};

}  // namespace capsule::allocator
