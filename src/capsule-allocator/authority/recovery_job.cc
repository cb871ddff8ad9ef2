#include "authority/recovery_job.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/origin_generation.h"

namespace capsule::allocator {
namespace {

// Recovery assumes that the fleet creates fewer than 2^16 allocations a second.
constexpr int kAllocationsPerSecondBits = 16;
// Versions matter only within an epoch. The jump keeps them rising in all but extreme cases.
constexpr uint32_t kRecoveryVersionJump = 1 << 20;
// Exceeds the revisions that an interrupted recovery has added to its time.
constexpr uint64_t kRecoveryRevisionGap = 10'000;
constexpr char kRecoveryLossReason[] = "the store was restored from a backup";
constexpr char kRecoveryHaltReason[] =
    "a recovery has begun; if no `capsule recover` is running, run it again";

absl::Status MakeRecoveredError() {
  return absl::CancelledError("another call has recovered the ledger");
}

}  // namespace

void RecoveryJob::Start(const std::string& key, const proto::RecoveryStep& request) {
  proto::FleetRecord fleet = state_.fleet();
  if (!state_.IsHalted() || (request.has_observed_sequence() &&
                             request.observed_sequence() < fleet.recovery_sequence())) {
    return requests_.Fail(key, MakeRecoveredError());
  }
  if (progress_) return progress_->other_keys.push_back(key);
  proto::PendingRecovery& pending = *fleet.mutable_pending_recovery();
  // A switch has a sequence above the time only if the recovery with that time has ended.
  const bool is_resumed =
      pending.request_key() == key && detector_.max_seen().sequence <= pending.unix_us();
  if (!is_resumed) {
    const absl::StatusOr<uint64_t> time_us = GetRecoveryTimeUs(request.min_unix_time_ms());
    if (!time_us.ok()) return requests_.Fail(key, time_us.status());
    pending.set_request_key(key);
    pending.set_unix_us(std::max(*time_us, pending.unix_us() + kRecoveryRevisionGap));
  }
  progress_ = {
      key, pending.unix_us(), is_resumed, {request.switches().rbegin(), request.switches().rend()}};
  fleet.set_halt_reason(kRecoveryHaltReason);
  state_.StoreFleet(std::move(fleet));
  retired_.RetireUnlisted(request.switches());
  std::set<SwitchId> listed_ids;
  for (const proto::SwitchSpec& spec : request.switches()) listed_ids.insert(spec.id());
  for (const auto& [switch_id, record] : state_.switches()) {
    if (!listed_ids.contains(switch_id)) progress_->unlisted_switch_ids.push_back(switch_id);
  }
  jobs_.Start([this] { return TakeStep(); });
}

absl::StatusOr<uint64_t> RecoveryJob::GetRecoveryTimeUs(int64_t remembered_time_ms) const {
  // The switches keep the steady clock, which is ahead of a wall clock that has been set back.
  const uint64_t time_us = std::max({context_.options.get_unix_time_ms(),
                                     context_.GetSteadyTimeMs(), remembered_time_ms}) *
                           1000;
  // A sequence is at least the time of the last recovery.
  const uint64_t min_time_us =
      std::max({static_cast<uint64_t>(state_.fleet().backup_unix_ms()) * 1000,
                ledger_.head().sequence(), detector_.max_seen().sequence});
  if (time_us >= min_time_us) return time_us;
  return MakeError(
      absl::StatusCode::kFailedPrecondition,
      "the clock of allocator {} is {:.1f} s behind the backup or an earlier recovery, "
      "so IDs and epochs could be reused; correct it, and run `capsule recover` again",
      context_.options.replica_id, static_cast<double>(min_time_us - time_us) / 1e6);
}

JobQueue::Step RecoveryJob::TakeStep() {
  Progress& progress = *progress_;
  // A halted leader would keep them all for its first active turn. See WakeAllocations().
  while (state_.TakeWokenId()) context_.work.AddLookups(1);
  if (!progress.listed_switches.empty()) {
    RecoverSwitch(progress.listed_switches.back());
    progress.listed_switches.pop_back();
  } else if (!progress.unlisted_switch_ids.empty()) {
    const SwitchId switch_id = progress.unlisted_switch_ids.back();
    if (state_.FindSwitch(switch_id) != nullptr) state_.EraseSwitch(switch_id, {});
    progress.unlisted_switch_ids.pop_back();
  } else if (AdvanceCursor(state_.allocations().ids(), progress.cursor)) {
    const RecordPointer record = state_.allocations().Find(progress.cursor);
    const bool is_done = progress.is_resumed && record->revision() > progress.unix_us;
    if (IsVisible(*record) && !is_done) RecoverAllocation(*record, progress.unix_us);
  } else if (!progress.is_committed.has_value()) {
    progress.is_committed = false;
    ledger_.RunAfterCommit([this] { progress_->is_committed = true; });
  } else if (!*progress.is_committed) {
    return JobQueue::Step::kWait;
  } else {
    Finish(*std::exchange(progress_, std::nullopt));
    return JobQueue::Step::kDone;
  }
  return JobQueue::Step::kContinue;
}

void RecoveryJob::RecoverSwitch(const proto::SwitchSpec& spec) {
  proto::SwitchRecord record;
  if (const proto::SwitchRecord* current = state_.FindSwitch(spec.id());
      current != nullptr && current->spec().node_address() == spec.node_address()) {
    record = *current;
  } else {
    context_.RecordEvent("switch_added", "switch {} of the fleet file was added", spec.id());
  }
  *record.mutable_spec() = spec;
  record.clear_unregistered_data_address();
  record.clear_cold_start_sequence();
  // Its grantors may have changed since the backup, so only its own confirmation fences it.
  if (record.generation() == 0) record.set_generation(state_.IssueGeneration());
  monitor_.DeclareDown(std::move(record));
}

void RecoveryJob::RecoverAllocation(Record record, uint64_t unix_us) {
  record.set_last_version(record.last_version() + kRecoveryVersionJump);
  record.set_revision(std::max(record.revision(), unix_us));
  proto::AllocationSpec& spec = *record.mutable_spec();
  spec.set_metadata_version(std::max(spec.metadata_version(), unix_us));
  // The store may have lost the record of a cache's origin.
  spec.set_origin_generation(kUnknownOriginGeneration);
  spec.clear_origin_socket_id();
  // The store may have lost the revocation of these tokens.
  record.set_token(context_.GenerateToken());
  record.clear_previous_token();
  record.clear_earlier_tokens();
  record.set_awaits_first_use(true);
  const uint32_t epoch = std::max(record.epoch(), static_cast<uint32_t>(unix_us / 1'000'000));
  record.set_skipped_epoch_count(record.skipped_epoch_count() + epoch - record.epoch());
  record.set_epoch(epoch);
  lifecycle_.DeclareLost(std::move(record), kRecoveryLossReason);
}

void RecoveryJob::Finish(const Progress& progress) {
  const uint64_t unix_s = progress.unix_us / 1'000'000;
  const LedgerPosition position = detector_.Recover(
      {.term = unix_s, .sequence = progress.unix_us, .renewal = progress.unix_us});
  context_.RecordEvent("recovery_started", "every allocation has a new epoch");
  on_finish_();
  proto::FleetRecord fleet = state_.fleet();
  fleet.set_last_allocation_number(
      std::max(fleet.last_allocation_number(), unix_s << kAllocationsPerSecondBits));
  fleet.clear_halt_reason();
  fleet.clear_pending_recovery();
  fleet.set_recovering(true);
  fleet.set_recovery_term(position.term);
  fleet.set_recovery_sequence(position.sequence);
  Mutation mutation;
  requests_.RecordLostResults(mutation);
  requests_.Finish(progress.key, {}, mutation);
  state_.StoreFleet(std::move(fleet), std::move(mutation));
  for (const std::string& key : progress.other_keys) requests_.Fail(key, MakeRecoveredError());
  WakeAllocations();
}

void RecoveryJob::WakeAllocations() {
  jobs_.Start([this, cursor = AllocationId{0}]() mutable {
    if (!AdvanceCursor(state_.allocations().ids(), cursor)) return JobQueue::Step::kDone;
    // SwitchJobs advances an idle allocation that has a residency.
    const RecordPointer record = state_.allocations().Find(cursor);
    if (IsBusy(*record) || record->revoked().empty()) {
      context_.work.AddAttempt();
      state_.Wake(cursor);
    }
    return JobQueue::Step::kContinue;
  });
}

}  // namespace capsule::allocator
