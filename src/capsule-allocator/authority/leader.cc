#include "authority/leader.h"

#include <utility>
#include <vector>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "request_handling/queries.h"
#include "scheduling/shard_sets.h"

namespace capsule::allocator {
namespace {

constexpr size_t kLookupsPerAdvancedId = 6;

}  // namespace

Leader::Leader(Context& context, std::unique_ptr<Follower> follower, ResultStore results)
    : context_(context),
      follower_(std::move(follower)),
      monitor_(context, ledger_, publisher_, state_),
      barrier_(context, ledger_, publisher_, state_, monitor_),
      requests_(context, ledger_, barrier_, std::move(results)),
      detector_(context, ledger_, state_),
      lifecycle_(context, state_, requests_),
      usage_(context, ledger_, state_),
      moves_(context, ledger_, state_, requests_, lifecycle_),
      scheduler_(context, ledger_, state_, requests_),
      relocator_(context, state_, requests_, scheduler_),
      maintenance_(context, state_, scheduler_, jobs_),
      consolidator_(context, state_, relocator_, scheduler_.room_maker().pacer()),
      filler_(context, state_),
      administration_(context, ledger_, state_, requests_, monitor_, detector_, voters_, lifecycle_,
                      jobs_),
      verifier_(context, ledger_, state_, administration_) {
  FinishLoad();
}

void Leader::Tick() {
  if (context_.now - ledger_.last_commit_time() >= kCommitTimeout) {
    resignation_ = {"the store has confirmed no write for 2 s"};
    return;
  }
  ledger_.Tick();
  if (!ledger_.is_loaded()) return follower_->Tick();
  ProbeSwitches();
  requests_.Tick();
  barrier_.Tick();
  voters_.Tick();
  verifier_.Tick();
  lifecycle_.Tick();
  // The losses of a switch that was just declared down come before any other change.
  RunWorkList();
  scheduler_.Tick();
  if (!IsActive()) return;
  RefuseWaitingChanges();
  scheduler_.committed_plans().Tick();
  // The changes that CheckQuorum holds back wait in their replicas, unknown to the Scheduler.
  if (LacksQuorum()) maintenance_.RestartIdleTimes();
  administration_.Tick();
  relocator_.Tick();
  maintenance_.Tick();
  consolidator_.Tick();
  filler_.Tick();
  elastic_sizer_.Tick();
  usage_.Tick();
  moves_.Tick();
  RunWorkList();
}

void Leader::HandleRequest(RequestHandle handle, proto::LedgerRequest request) {
  if (auto response = Dispatch(handle, std::move(request))) {
    ledger_.RespondAfterCommit(handle, *std::move(response));
  }
  RunWorkList();
}

void Leader::HandleNodeMessage(const proto::NodeMessage& message) {
  // An answer from before a recovery may be from a switch whose ID has another address now.
  if (!ledger_.is_loaded() || ledger_.IsRaisePending()) return;
  if (administration_.retired_switches().HandleMessage(message)) return;
  if (!monitor_.CheckSender(message)) return;
  if (message.heartbeat().probe().sequence() != 0) {
    return barrier_.HandleHeartbeat(message.heartbeat());
  }
  if (message.has_report()) detector_.HandleReport(message.report());
  if (message.has_heartbeat()) {
    HandleHeartbeat(message.heartbeat());
  } else if (message.has_probe_request()) {
    monitor_.HandleProbeRequest(message.probe_request());
  } else if (message.has_exit_report()) {
    monitor_.HandleExitReport(message.exit_report());
  } else if (message.has_inspection()) {
    verifier_.HandleInspection(message.inspection());
  } else if (const proto::Report& report = message.report();
             message.has_report() && monitor_.HandleReport(report) && IsActive()) {
    usage_.HandleReport(report);
    if (report.has_counters()) {
      state_.RecordTraffic(report);
      maintenance_.HandleTrafficReport(report.switch_id());
    }
  }
  RunWorkList();
}

void Leader::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  if (heartbeat.has_steady_time_ms()) {
    context_.options.steady_clock->ObserveSwitchTime(context_.now, heartbeat.steady_time_ms());
  }
  const bool was_waiting = detector_.IsWaiting();
  detector_.HandleHeartbeat(heartbeat);
  // Switches keep serving while the leader waits or is halted, and its status must say so.
  if (SwitchSession* session = publisher_.FindSession(heartbeat.switch_id());
      session != nullptr && !IsActive()) {
    session->set_holds_lease(heartbeat.holds_lease());
  }
  if (was_waiting) {
    ProbeSwitches();
  } else {
    monitor_.HandleHeartbeat(heartbeat);
    moves_.HandleHeartbeat(heartbeat);
  }
}

void Leader::ProbeSwitches() {
  if (detector_.IsWaiting()) detector_.Tick();
  // That tick may have ended the wait.
  if (!detector_.IsWaiting()) monitor_.Tick();
}

void Leader::HandleStoreResult(const StoreResult& result) {
  if (follower_->HandleStoreResult(result)) {
    FinishLoad();
  } else {
    const Ledger::Progress progress = ledger_.HandleStoreResult(result);
    if (progress == Ledger::Progress::kDeposed) {
      resignation_ = {ledger_.head().has_successor_id() ? "the leadership was transferred"
                                                        : "another replica has taken over"};
    } else if (progress == Ledger::Progress::kCommitted && ledger_.is_loaded()) {
      publisher_.FinishTransaction();
    }
  }
  if (!resignation_) RunWorkList();
}

void Leader::Flush() {
  if (ledger_.is_loaded() && context_.work.was_turn_requested()) RunWorkList();
  if (std::exchange(is_first_probe_due_, false)) ProbeSwitches();
  if (ledger_.is_loaded()) ledger_.SetConfirmation(detector_.GetConfirmation());
  if (IsActive()) {
    usage_.StoreChanges();
    voters_.Flush();
  }
  ledger_.Flush();
  if (!IsActive() || !ledger_.is_checked()) return;
  publisher_.Flush();
  barrier_.Flush();
}

void Leader::FinishLoad() {
  if (follower_->status().ok() && !follower_->IsCurrent()) return;
  absl::StatusOr<LedgerSnapshot> snapshot =
      follower_->status().ok() ? follower_->Finish() : follower_->status();
  if (const absl::Status status =
          snapshot.ok() ? requests_.Load(*snapshot, *follower_) : snapshot.status();
      !status.ok()) {
    resignation_ = {GetMessage(status), kDamagedLedgerBackoff};
    return;
  }
  context_.RecordEvent("leader_elected", "allocator {} leads in term {}, with {} allocations",
                       context_.options.replica_id, ledger_.head().term(),
                       state_.allocations().ids().size());
  publisher_.ApplyFleet(snapshot->fleet);
  follower_->AnnounceRecentChanges();
  state_.BeginTerm(*snapshot);
  TakeoverIndex& index = state_.takeover_index();
  switch_jobs_.RepeatLossNotices(index.TakeLostIds());
  const auto shards = state_.allocations().FindAll(index.ListIncompleteShardIds());
  scheduler_.room_maker().ExpectRepeatedCreates(WakeIncompleteShardSets(state_, shards));
  usage_.BeginLoad();
  jobs_.StartWithoutWrites([this] { return ContinueUsageLoad(); });
  ledger_.SetLoaded();
  scheduler_.committed_plans().Load(*snapshot, requests_);
  administration_.Bootstrap();
  is_first_probe_due_ = true;
}

JobQueue::Step Leader::ContinueUsageLoad() {
  // The first probes and their answers go first.
  if (!is_ready_) return JobQueue::Step::kWait;
  const absl::StatusOr<bool> is_done = usage_.ContinueLoad(*follower_);
  if (!is_done.ok()) resignation_ = {GetMessage(is_done.status()), kDamagedLedgerBackoff};
  return is_done.value_or(true) ? JobQueue::Step::kDone : JobQueue::Step::kContinue;
}

void Leader::RunWorkList() {
  is_ready_ =
      ledger_.is_loaded() && (detector_.IsWaiting() ? detector_.HasFinishedFirstProbeRound()
                                                    : monitor_.HasFinishedFirstProbeRound());
  if (!IsActive()) return jobs_.Run();
  if (!std::exchange(has_started_clock_, true)) {
    context_.options.steady_clock->Start(context_.now, context_.GetSteadyTimeMs());
  }
  detector_.FinishElectionCheck();
  switch_jobs_.StartJobs();
  jobs_.Run();
  while (const std::optional<AllocationId> id = state_.TakeWokenId()) AdvanceAllocation(*id);
  const std::vector<AllocationId> advanced_ids = std::exchange(advanced_ids_, {});
  const auto is_busy = [this](AllocationId id) {
    const RecordPointer record = state_.allocations().Find(id);
    return record && IsBusy(*record);
  };
  for (const AllocationId id : advanced_ids) {
    if (!is_busy(id)) scheduler_.FinishMergedResizes(id);
  }
  for (const AllocationId id : advanced_ids) {
    if (!is_busy(id)) relocator_.Resume(id);
    if (!is_busy(id)) filler_.Resume(id);
    if (!is_busy(id)) elastic_sizer_.Resume(id);
  }
  GrantFreedMemory();
  for (const AllocationId id : advanced_ids) {
    if (!is_busy(id)) scheduler_.Resume(id);
  }
  scheduler_.ContinueResumes();
  GrantFreedMemory();
}

void Leader::GrantFreedMemory() {
  if (state_.HasUnrecordedLosses()) return;
  if (std::exchange(seen_release_count_, state_.release_count()) != state_.release_count()) {
    relocator_.PlaceLostAllocations();
  }
  if (!relocator_.IsPlacingInBulk()) scheduler_.ServeQueue();
}

void Leader::AdvanceAllocationInSlice(AllocationId id) {
  // RunWorkList() looks each up again after the slice, which must leave room for that.
  context_.work.AddLookups(kLookupsPerAdvancedId);
  AdvanceAllocation(id);
}

void Leader::AdvanceAllocation(AllocationId id) {
  advanced_ids_.push_back(id);
  const RecordPointer record = state_.allocations().Find(id);
  if (record && !record->primary().rejection().empty()) {
    lifecycle_.AdvanceRejection(*record);
  } else if (record && record->has_move()) {
    moves_.AdvanceMove(*record);
  } else if (record) {
    lifecycle_.AdvanceAllocation(*record);
  }
  if (record) AdvanceShardSet(state_, *record);
}

}  // namespace capsule::allocator
