#include "switch/allocation_driver.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "memory/layout.h"
#include "memory/resize_job.h"
#include "memory/simple_jobs.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

using Placement = proto::Placement;
using Status = proto::PlacementStatus;
using pipeline::ServingState;

// With one entry for each block, this fills the match table.
constexpr uint32_t kMaxRedirects = pipeline::kMaxAllocations - kBlocksPerSwitch;

template <typename... Arguments>
absl::Status MakeRejection(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(absl::StatusCode::kFailedPrecondition, format,
                   std::forward<Arguments>(arguments)...);
}

}  // namespace

AllocationDriver::AllocationDriver(SwitchContext& context, AllocationId allocation_id)
    : context_(context), former_switches_(context, allocation_id), memory_commands_(context) {
  status_.set_allocation_id(allocation_id);
}

template <typename JobType, typename Callback>
void AllocationDriver::StartJob(std::unique_ptr<JobType> job, const Callback& on_finished) {
  is_job_running_ = true;
  job->set_tenant_id(bounds_.tenant_id);
  context_.effects.AddJob(std::move(job), [this, on_finished](std::unique_ptr<JobType> finished) {
    is_job_running_ = false;
    on_finished(std::move(finished));
  });
}

void AllocationDriver::SetPlacement(const Placement& placement, TimePoint unix_origin) {
  absl::StatusOr<ValidPlacement> desired = ValidatePlacement(placement, unix_origin);
  if (desired.ok() && desired_.ok() &&
      placement.access().SerializeAsString() == desired_->message.access().SerializeAsString()) {
    // UpdateBounds compares the pointers.
    desired->access = desired_->access;
  }
  if (is_installed_ && placement.epoch() > bounds_.epoch) Remove();
  if (desired.ok()) former_switches_.SetPlacement(placement, desired->GetVersion(), unix_origin);
  is_desired_ = true;
  desired_ = std::move(desired);
  has_desired_layout_ = desired_.ok() && memory::AreLayoutsEqual(placement.layout(), layout_);
  memory_commands_.set_is_managed(placement.is_managed());
  if (memory_commands_.SetTenantRevision(placement.tenant_revision()) && is_installed_) {
    status_.set_is_access_pending(true);
  }
  status_.set_epoch(placement.epoch());
  status_.set_version(desired_.ok() ? desired_->GetVersion() : placement.version());
  status_.set_move_version(placement.move_version());
  status_.set_phase(Status::PHASE_WORKING);
}

void AllocationDriver::Remove() {
  is_desired_ = false;
  status_.set_phase(Status::PHASE_REMOVING);
  if (!is_installed_) return;
  is_revoked_ = true;
  status_.set_is_access_pending(true);
  if (destination_ && destination_->HasContents())
    destination_->TransferFormerSwitches(former_switches_);
  if (bounds_.state == ServingState::kMoved) former_switches_.SuspendUpdates();
  former_switches_.SetRemoved();
  destination_.reset();
  context_.block_owners.Retire(status_.allocation_id(), memory::ListBlocks(layout_));
}

void AllocationDriver::CancelIncomingMove(uint32_t move_version) {
  cancelled_move_version_ = std::max(cancelled_move_version_, move_version);
}

std::optional<bool> AllocationDriver::HasActivatedMove(uint32_t move_version) const {
  if (!destination_ || destination_->move_version() != move_version) return false;
  if (destination_->state() == MoveDestination::State::kCancelled) return false;
  if (destination_->state() == MoveDestination::State::kActivated) return true;
  return std::nullopt;
}

void AllocationDriver::HandleTransfer(const proto::Transfer& chunk) {
  if (chunk.move_version() <= cancelled_move_version_) return;
  if (chunk.was_used()) used_epoch_ = std::max(used_epoch_, chunk.epoch());
  if (destination_) destination_->HandleTransfer(chunk);
}

void AllocationDriver::HandleTransferAck(Address sender, const proto::TransferAck& ack) {
  if (ack.confirms_redirect_update()) {
    const bool may_be_sealed = source_ && (is_job_running_ || source_->IsSealed());
    former_switches_.HandleConfirmation(sender, ack, !may_be_sealed && context_.HoldsLease());
  } else if (ack.has_redirect_update()) {
    HandleRedirectUpdate(sender, ack);
  } else if (source_) {
    source_->HandleAck(ack);
  }
}

void AllocationDriver::AwaitFormerSwitches() {
  if (!former_switches_.IsUpdatePending()) return;
  status_.set_is_access_pending(true);
  if (status_.phase() == Status::PHASE_SERVING &&
      desired_->message.role() == Placement::ROLE_SERVE) {
    status_.set_phase(Status::PHASE_WORKING);
  }
}

void AllocationDriver::HandleMemoryCommand(Address sender, proto::MemoryCommand command) {
  idle_meter_.RecordActivity();
  memory_commands_.Enqueue(sender, std::move(command));
}

TimePoint AllocationDriver::Poll() {
  former_switches_.RemoveExpired();
  if (!is_job_running_) {
    if (IsDesiredAccessInForce()) status_.clear_is_access_pending();
    const absl::StatusOr<Phase> phase = Reconcile();
    status_.set_phase(phase.value_or(Status::PHASE_REJECTED));
    status_.set_error(GetMessage(phase.status()));
    const Duration pause = source_ ? source_->pause() : Duration::zero();
    status_.set_move_pause_us(std::chrono::ceil<std::chrono::microseconds>(pause).count());
  }
  if (!is_job_running_) RunMemoryCommand();
  if (!is_job_running_) ApplyRedirectUpdate();
  const TimePoint update_time = former_switches_.Poll();
  AwaitFormerSwitches();
  if (source_) return std::min(update_time, source_->QueryIfDue());
  return is_job_running_ ? update_time
                         : std::min(update_time, redirect_expiry_.value_or(update_time));
}

bool AllocationDriver::IsListed() const {
  if (!is_desired_) return is_installed_ || former_switches_.IsUpdatePending();
  return status_.phase() != Status::PHASE_SERVING ||
         desired_->message.role() != Placement::ROLE_SERVE || desired_->message.report_result();
}

bool AllocationDriver::TakeStatusChange() {
  const std::optional<Phase> phase = IsListed() ? std::optional(status_.phase()) : std::nullopt;
  const bool is_pending = status_.is_access_pending();
  const bool has_applied_access = std::exchange(was_access_pending_, is_pending) && !is_pending;
  return std::exchange(listed_phase_, phase) != phase || has_applied_access;
}

void AllocationDriver::CompleteDescription(Placement& placement) const {
  auto& tables = *placement.mutable_layout()->mutable_tables();
  for (int table = 0; table < std::min(tables.size(), layout_.tables_size()); ++table) {
    tables[table].set_name(layout_.tables(table).name());
    tables[table].set_policy(layout_.tables(table).policy());
  }
  if (!is_desired_ || !desired_.ok()) return;
  placement.set_role(desired_->message.role());
  placement.set_move_version(desired_->message.move_version());
}

absl::StatusOr<Status::Phase> AllocationDriver::Reconcile() {
  status_.clear_evictions();
  if (is_installed_ && !is_revoked_ && IsReplacedByDesired()) {
    Remove();
    is_desired_ = true;
  }
  if (is_revoked_ || !is_desired_ || (redirect_expiry_ && context_.now >= *redirect_expiry_)) {
    return ReconcileRemoval();
  }
  CAPSULE_RETURN_IF_ERROR(desired_.status());
  if (!is_installed_) return Install();
  CAPSULE_RETURN_IF_ERROR(CheckTransition());

  const Placement& desired = desired_->message;
  const bool is_sending = desired.role() == Placement::ROLE_SEND;
  if (source_ && (!is_sending || source_->move_version() != desired.move_version()))
    source_.reset();
  if (source_ && desired.cancel_move()) source_->Cancel();
  if (destination_ &&
      (desired.cancel_move() || destination_->move_version() <= cancelled_move_version_)) {
    destination_->Cancel();
  }
  if (UpdateBounds()) return Status::PHASE_WORKING;

  if (bounds_.state == ServingState::kBusy) return ReconcileReceive();
  CAPSULE_ASSIGN_OR_RETURN(const Phase phase, ReconcileLayout());
  return phase == Status::PHASE_SERVING && is_sending ? ReconcileSend() : phase;
}

// The allocator can skip the removal between two moves of an allocation to the same switch.
bool AllocationDriver::IsReplacedByDesired() const {
  if (!desired_.ok() || desired_->message.role() != Placement::ROLE_RECEIVE) return false;
  const uint32_t move_version = desired_->message.move_version();
  if (source_) return source_->IsSealed() && source_->move_version() < move_version;
  return destination_ && !destination_->HasContents() &&
         destination_->move_version() < move_version;
}

// Requires that no job is outstanding.
bool AllocationDriver::IsDesiredAccessInForce() const {
  return !is_installed_ || (!is_revoked_ && desired_.ok() && bounds_.access == desired_->access);
}

Status::Phase AllocationDriver::ReconcileRemoval() {
  if (is_installed_) {
    StartRemoval();
  } else if (redirect_expiry_ && context_.now >= *redirect_expiry_) {
    StartJob(std::make_unique<memory::RemoveJob>(status_.allocation_id(), std::nullopt),
             [this](auto /*job*/) {
               redirect_expiry_.reset();
               --context_.redirect_count;
             });
  }
  return is_desired_ ? Status::PHASE_WORKING : Status::PHASE_REMOVING;
}

void AllocationDriver::StartRemoval() {
  std::optional<pipeline::Bounds> redirect;
  if (bounds_.state == ServingState::kMoved && source_ &&
      context_.now < source_->redirect_expiry() && context_.redirect_count < kMaxRedirects) {
    redirect = bounds_;
    redirect->blocks = nullptr;
    redirect_expiry_ = source_->redirect_expiry();
    ++context_.redirect_count;
  }
  source_.reset();
  StartJob(
      std::make_unique<memory::RemoveJob>(status_.allocation_id(), redirect), [this](auto job) {
        const std::vector<uint32_t> blocks = memory::ListBlocks(layout_);
        if (!std::exchange(are_blocks_zeroed_, false))
          memory::ZeroBlocks(context_.memory, blocks, context_.yield);
        context_.tenant_counters.AddRemovedAllocation(bounds_.tenant_id, job->executed_count());
        context_.block_owners.Release(status_.allocation_id(), blocks);
        is_installed_ = false;
        is_revoked_ = false;
        bounds_.blocks = nullptr;
        evictions_.Clear();
        memory_commands_.HandleRemoval(bounds_, layout_);
      });
}

absl::StatusOr<Status::Phase> AllocationDriver::Install() {
  const Placement& desired = desired_->message;
  if (desired.role() == Placement::ROLE_SEND) {
    return MakeRejection("the switch does not hold epoch {}, so it cannot send it",
                         desired.epoch());
  }
  const absl::Status claim =
      context_.block_owners.Claim(desired.allocation_id(), memory::ListBlocks(desired.layout()));
  if (absl::IsUnavailable(claim)) return Status::PHASE_WORKING;
  CAPSULE_RETURN_IF_ERROR(claim);

  if (std::exchange(redirect_expiry_, std::nullopt)) --context_.redirect_count;
  redirect_access_ = nullptr;
  redirect_request_.reset();
  context_.removed_histories.Remove(desired.allocation_id());
  is_installed_ = true;
  layout_ = desired.layout();
  has_desired_layout_ = true;
  pipeline::Bounds bounds = {
      .allocation_id = desired.allocation_id(),
      .tenant_id = desired.tenant_id(),
      .epoch = desired.epoch(),
      .version = desired_->GetVersion(),
      .access = desired_->access,
      .blocks = memory::MakeBlockTable(layout_, memory::GetBlockMaps(layout_)),
      .row_counts = memory::GetRowCounts(layout_),
      .time_offset_us = context_.read_wall_offset_us()};
  if (desired.role() == Placement::ROLE_RECEIVE) {
    destination_ = std::make_unique<MoveDestination>(context_, *desired_, bounds.blocks);
    destination_->PrepareBounds(bounds);
  } else if (desired.epoch() > 1) {
    former_switches_.AddUnknownSwitches();
  }
  StartPublication(std::move(bounds));
  return Status::PHASE_WORKING;
}

absl::Status AllocationDriver::CheckTransition() const {
  const Placement& desired = desired_->message;
  if (desired.tenant_id() != bounds_.tenant_id || desired.epoch() < bounds_.epoch ||
      desired_->GetVersion() < bounds_.version) {
    return MakeRejection("the switch holds tenant {}, epoch {}, version {}", bounds_.tenant_id,
                         bounds_.epoch, bounds_.version);
  }
  if (desired_->GetVersion() == bounds_.version && !has_desired_layout_) {
    return MakeRejection("version {} is installed with another layout", bounds_.version);
  }
  if (desired.role() == Placement::ROLE_RECEIVE) {
    if (destination_ && destination_->move_version() == desired.move_version()) {
      return absl::OkStatus();
    }
    return MakeRejection("the switch holds version {}, which move {} would overwrite",
                         bounds_.version, desired.move_version());
  }
  if (destination_ && !destination_->HasContents()) {
    return MakeRejection("move {} never delivered the contents", destination_->move_version());
  }
  if (!source_) return absl::OkStatus();
  const bool is_same_move =
      desired.role() == Placement::ROLE_SEND && desired.move_version() == source_->move_version();
  if (is_same_move ? desired.version() != bounds_.version
                   : source_->phase() == Status::PHASE_HANDED_OVER) {
    return MakeRejection("move {} has taken version {} away", source_->move_version(),
                         bounds_.version);
  }
  return absl::OkStatus();
}

bool AllocationDriver::UpdateBounds() {
  pipeline::Bounds bounds = bounds_;
  // Clients get a new token only once its rotation is complete, so the old one stays until then.
  const bool is_rotation_waiting = desired_->access->token != bounds.access->token &&
                                   desired_->message.role() == Placement::ROLE_SERVE &&
                                   former_switches_.IsUpdatePending();
  if (!is_rotation_waiting) bounds.access = desired_->access;
  bounds.track_writes = source_ && source_->phase() != Status::PHASE_CANCELLED;
  bounds.state = source_ && source_->IsSealed() ? ServingState::kMoved : ServingState::kServing;
  bounds.activation = nullptr;
  bounds.handover_receiver = nullptr;
  if (destination_ && destination_->state() != MoveDestination::State::kActivated) {
    destination_->PrepareBounds(bounds);
  }
  if (bounds.access == bounds_.access && bounds.track_writes == bounds_.track_writes &&
      bounds.state == bounds_.state && bounds.row_counts == bounds_.row_counts &&
      bounds.handover_receiver == bounds_.handover_receiver) {
    return false;
  }
  StartPublication(std::move(bounds));
  return true;
}

void AllocationDriver::StartPublication(pipeline::Bounds bounds) {
  // The callback keeps the replaced bounds alive, so that the packet thread frees nothing.
  const pipeline::Bounds replaced = std::exchange(bounds_, std::move(bounds));
  StartJob(std::make_unique<memory::PublishJob>(bounds_), [replaced](auto /*job*/) {});
}

absl::StatusOr<Status::Phase> AllocationDriver::ReconcileLayout() {
  if (bounds_.row_counts != memory::GetRowCounts(layout_)) {
    // A move has arrived with fewer rows than the layout has.
    StartResize(layout_, bounds_.version);
    return Status::PHASE_WORKING;
  }
  const Placement& desired = desired_->message;
  if (desired_->GetVersion() == bounds_.version) {
    if (!desired.report_result()) evictions_ = {};
    if (evictions_.row_count() > 0) *status_.mutable_evictions() = evictions_;
    return Status::PHASE_SERVING;
  }
  CAPSULE_RETURN_IF_ERROR(memory::ValidateResize(layout_, desired.layout()));
  const absl::Status claim = context_.block_owners.Claim(
      desired.allocation_id(), memory::ListBlocks(desired.layout(), layout_));
  if (absl::IsUnavailable(claim)) return Status::PHASE_WORKING;
  CAPSULE_RETURN_IF_ERROR(claim);
  StartResize(desired.layout(), desired_->GetVersion());
  has_desired_layout_ = true;
  return Status::PHASE_WORKING;
}

void AllocationDriver::StartResize(const proto::Layout& layout, uint32_t version) {
  const std::vector<uint32_t> retired_blocks = memory::ListBlocks(layout_, layout);
  context_.block_owners.Retire(status_.allocation_id(), retired_blocks);
  StartJob(std::make_unique<memory::ResizeJob>(bounds_, layout_, layout, version),
           [this, retired_blocks](std::unique_ptr<memory::ResizeJob> job) {
             job->ZeroReleasedWords(context_.memory, context_.yield);
             context_.block_owners.Release(status_.allocation_id(), retired_blocks);
             bounds_ = job->bounds();
             evictions_ = job->GetEvictions();
           });
  layout_ = layout;
}

absl::StatusOr<Status::Phase> AllocationDriver::ReconcileReceive() {
  CAPSULE_RETURN_IF_ERROR(destination_->error());
  if (destination_->state() == MoveDestination::State::kCancelled) return Status::PHASE_CANCELLED;
  destination_->ReleaseSource();
  if (destination_->HasContents()) {
    memory_commands_.ResetHistory(destination_->command_history());
    destination_->TransferFormerSwitches(former_switches_);
    destination_->Activate();
    arrival_time_ = context_.now;
    UpdateBounds();
  }
  return Status::PHASE_WORKING;
}

Status::Phase AllocationDriver::ReconcileSend() {
  if (!source_) {
    destination_.reset();
    successor_id_ = desired_->message.peer().switch_id();
    source_ = std::make_unique<MoveSource>(context_, *desired_, memory_commands_.history(),
                                           former_switches_, bounds_.time_offset_us, arrival_time_,
                                           was_used_before_move());
    if (UpdateBounds()) return Status::PHASE_WORKING;
  }
  if (std::unique_ptr<memory::CollectJob> job = source_->TakeJob(bounds_)) {
    StartJob(std::move(job), [this](std::unique_ptr<memory::CollectJob> finished) {
      bounds_ = finished->bounds();
      source_->HandleFinishedJob(std::move(finished));
    });
  } else if (source_->phase() == Status::PHASE_HANDED_OVER && !are_blocks_zeroed_) {
    // Only a removal can follow, so the zeroing overlaps the allocator's commit of the move.
    // The job changes nothing. It lets the Report of the handover leave first.
    StartJob(std::make_unique<memory::PublishJob>(bounds_), [this](auto /*job*/) {
      memory::ZeroBlocks(context_.memory, memory::ListBlocks(layout_), context_.yield);
      are_blocks_zeroed_ = true;
    });
  }
  return source_->phase();
}

void AllocationDriver::RunMemoryCommand() {
  if (!is_installed_ || bounds_.state != ServingState::kServing || bounds_.track_writes ||
      bounds_.row_counts != memory::GetRowCounts(layout_)) {
    memory_commands_.FailQueuedCommands("the allocation is moving, or is not on this switch");
  } else if (std::unique_ptr<memory::AccessJob> job = memory_commands_.TakeJob(bounds_, layout_)) {
    StartJob(std::move(job), [this](std::unique_ptr<memory::AccessJob> finished) {
      memory_commands_.HandleFinishedJob(*finished, bounds_.tenant_id);
    });
  }
}

}  // namespace capsule::control
