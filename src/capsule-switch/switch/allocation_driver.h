// Brings one allocation on one switch to the state that the allocator last asked for.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>

#include "switch/conversions.h"
#include "switch/effects.h"
#include "switch/former_switches.h"
#include "switch/idle_meter.h"
#include "switch/memory_commands.h"
#include "switch/move_destination.h"
#include "switch/move_source.h"

namespace capsule::control {

// Answers `request`, which has a RedirectUpdate.
void ConfirmRedirectUpdate(SwitchContext& context, Address recipient, proto::TransferAck request);

// Level-triggered: whenever no job is outstanding, it compares the desired placement with the
// installed one and starts the one job that comes next. So desired states can be repeated or
// skipped. A desired state that would lose contents without a new epoch, or make a second copy
// serve, is rejected and changes nothing.
class AllocationDriver {
 public:
  AllocationDriver(SwitchContext& context, AllocationId allocation_id);
  AllocationDriver(const AllocationDriver&) = delete;
  AllocationDriver& operator=(const AllocationDriver&) = delete;

  // Poll must follow each of these. See ValidatePlacement for `unix_origin`.
  void SetPlacement(const proto::Placement& placement, TimePoint unix_origin);
  void Remove();
  void CancelIncomingMove(uint32_t move_version);
  void HandleTransfer(const proto::Transfer& chunk);
  void HandleTransferAck(Address sender, const proto::TransferAck& ack);
  // Ends a redirect to `switch_id`, because no change of the access would reach it.
  void HandlePeerFailure(SwitchId switch_id);
  void HandleMemoryCommand(Address sender, proto::MemoryCommand command);

  // Starts whatever can start. Returns the time of the next timeout.
  TimePoint Poll();

  // These describe the state after the latest Poll.
  const proto::PlacementStatus& status() const { return status_; }
  // Whether status() belongs in a Report.
  bool IsListed() const;
  // Whether the phase, is_access_pending or IsListed() has changed since the last call.
  bool TakeStatusChange();
  // Whether Poll must follow every event of the switch, and not only the calls above and the time
  // that it has returned.
  bool IsActive() const { return IsListed() || is_job_running_; }
  // It is installed, but must be removed.
  bool is_revoked() const { return is_revoked_; }
  // Nothing of the allocation remains, and this object may be destroyed.
  bool IsGone() const {
    return !is_desired_ && !IsActive() && !redirect_expiry_ && !former_switches_.IsActive();
  }

  // Present while this switch is the sealed source of a move.
  std::optional<uint32_t> GetSealedMoveVersion() const {
    return source_ && source_->IsSealed() ? std::optional(source_->move_version()) : std::nullopt;
  }

  // Whether a move has activated despite CancelIncomingMove. Absent while that is undecided.
  std::optional<bool> HasActivatedMove(uint32_t move_version) const;

  IdleMeter& idle_meter() { return idle_meter_; }
  // See proto::AllocationTraffic. Requires installed bounds.
  bool was_used_before_move() const { return used_epoch_ == bounds_.epoch; }

  // Adds what the bounds do not hold: table names and policies, and the role.
  void CompleteDescription(proto::Placement& placement) const;

 private:
  using Phase = proto::PlacementStatus::Phase;

  // These require that no job is outstanding, and return the phase to report.
  absl::StatusOr<Phase> Reconcile();
  Phase ReconcileRemoval();
  absl::StatusOr<Phase> Install();
  absl::Status CheckTransition() const;
  absl::StatusOr<Phase> ReconcileLayout();
  absl::StatusOr<Phase> ReconcileReceive();
  Phase ReconcileSend();

  bool IsReplacedByDesired() const;
  bool IsDesiredAccessInForce() const;
  void StartRemoval();
  void HandleRedirectUpdate(Address sender, const proto::TransferAck& request);
  // Publishes and then confirms redirect_request_. Requires that no job is outstanding.
  void ApplyRedirectUpdate();
  // Holds back the completion of a change until the former switches follow it.
  void AwaitFormerSwitches();
  // Starts a job, and returns true, unless the published access and state are the right ones.
  bool UpdateBounds();
  void StartPublication(pipeline::Bounds bounds);
  void StartResize(const proto::Layout& layout, uint32_t version);
  void RunMemoryCommand();

  template <typename JobType, typename Callback>
  void StartJob(std::unique_ptr<JobType> job, const Callback& on_finished);

  SwitchContext& context_;

  bool is_desired_ = false;
  // Meaningful while is_desired_.
  absl::StatusOr<ValidPlacement> desired_;
  proto::PlacementStatus status_;
  // At the last TakeStatusChange. Absent if the status was not listed.
  std::optional<Phase> listed_phase_;
  bool was_access_pending_ = false;

  // The highest argument of CancelIncomingMove.
  uint32_t cancelled_move_version_ = 0;

  bool is_job_running_ = false;
  // The allocation holds the blocks of layout_. Both change when a job starts.
  bool is_installed_ = false;
  proto::Layout layout_;
  // Spares each Poll a comparison of the block maps.
  bool has_desired_layout_ = false;
  // The installed contents must go, whatever is desired by the time that no job is outstanding.
  bool is_revoked_ = false;
  // A move has handed the contents over, and the blocks await their removal.
  bool are_blocks_zeroed_ = false;
  // The published bounds, whenever no job is outstanding.
  pipeline::Bounds bounds_;
  // Of the resize to bounds_.version.
  proto::Evictions evictions_;
  // Present while the match table only redirects the allocation's clients.
  std::optional<TimePoint> redirect_expiry_;
  // The destination of the latest move.
  SwitchId successor_id_ = 0;
  // From the latest RedirectUpdate. Null if that ends the redirect.
  std::shared_ptr<const pipeline::Access> redirect_access_;
  // Its epoch, version and number.
  std::tuple<uint32_t, uint32_t, uint64_t> redirect_update_order_;
  // Its sender and message, until it is confirmed.
  std::optional<std::pair<Address, proto::TransferAck>> redirect_request_;
  FormerSwitches former_switches_;

  // At most one of the two. The destination outlives its move, to answer a source that resends.
  std::unique_ptr<MoveSource> source_;
  std::unique_ptr<MoveDestination> destination_;
  MemoryCommands memory_commands_;
  IdleMeter idle_meter_;
  // The highest epoch of a Transfer with `was_used`.
  uint32_t used_epoch_ = 0;
  // Of the last move to this switch.
  TimePoint arrival_time_ = TimePoint::min();
};

}  // namespace capsule::control
