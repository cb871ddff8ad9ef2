#include "scheduling/move_coordinator.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using Status = proto::PlacementStatus;

bool HasPhase(const Status* status, Status::Phase phase) {
  return status != nullptr && status->phase() == phase;
}

DestinationState ObserveDestination(LedgerState& state, const Record& record) {
  const proto::MoveRecord& move = record.move();
  if (!state.IsLive(move.destination())) return DestinationState::kDown;
  const Status* status = state.FindStatus(record.id(), move.destination());
  if (HasPhase(status, Status::PHASE_SERVING) && status->version() == move.version()) {
    return DestinationState::kActivated;
  }
  const bool has_stopped =
      HasPhase(status, Status::PHASE_CANCELLED) || HasPhase(status, Status::PHASE_REJECTED);
  return has_stopped && move.cancel_at_destination() ? DestinationState::kCancelled
                                                     : DestinationState::kReceiving;
}

void ApplyCommit(Record& record, uint32_t pause_us) {
  proto::ChangeResult& result = *record.mutable_operation()->mutable_result();
  result.set_moved(true);
  result.set_move_pause_us(pause_us);
  RevokePrimary(record, false);
  record.set_version(record.move().version());
  *record.mutable_primary() = record.move().destination();
  *record.mutable_spec()->mutable_tables() = DecodeLayout(record.primary().layout()).tables();
  record.clear_move();
}

proto::CompletedMove DescribeMove(const Record& record) {
  const proto::Allocation allocation = DescribeAllocation(record);
  proto::CompletedMove move;
  move.set_allocation_id(record.id());
  move.set_version(record.move().version());
  move.set_tenant(allocation.tenant());
  move.set_name(record.spec().name());
  move.set_source_switch_id(record.primary().host().switch_id());
  move.set_destination_switch_id(allocation.move_destination_switch_id());
  return move;
}

std::vector<Record> ListOtherMovesOfGroup(const AllocationIndex& index, const Record& record) {
  std::vector<Record> records;
  if (!record.move().has_group()) return records;
  const proto::MoveGroup& group = record.move().group();
  for (const AllocationId id : index.moving_ids()) {
    const RecordPointer other = index.Find(id);
    if (id != record.id() && other->move().group().allocation_id() == group.allocation_id() &&
        other->move().group().move_version() == group.move_version()) {
      records.push_back(*other);
    }
  }
  return records;
}

}  // namespace

MoveCoordinator::MoveCoordinator(Context& context, Ledger& ledger, LedgerState& state,
                                 RequestLog& requests, Lifecycle& lifecycle)
    : context_(context),
      ledger_(ledger),
      state_(state),
      requests_(requests),
      lifecycle_(lifecycle) {}

void MoveCoordinator::Tick() {
  const AllocationIdSet& moving_ids = state_.allocations().moving_ids();
  std::erase_if(progress_, [&](const auto& entry) { return !moving_ids.contains(entry.first); });
  for (const AllocationId id : moving_ids) state_.Wake(id);
  state_.failed_moves().ForgetExpired(context_.now);
}

void MoveCoordinator::ResendCancellation(const Record& record, Progress& progress) {
  if (!record.move().cancel_at_destination() || state_.IsLive(record.primary()) ||
      !state_.IsCommitted(record.id()) || context_.now < progress.resend_time) {
    return;
  }
  progress.resend_time = context_.now + kHeartbeatInterval;
  const proto::Peer& destination = record.move().destination().host();
  proto::NodeMessage message;
  proto::MoveCancellation& cancellation = *message.mutable_move_cancellation();
  cancellation.set_incarnation(destination.incarnation());
  cancellation.set_allocation_id(record.id());
  cancellation.set_move_version(record.move().version());
  cancellation.set_sequence(ledger_.head().sequence());
  context_.Send(destination.node_address(), std::move(message));
}

void MoveCoordinator::HandleHeartbeat(const proto::Heartbeat& heartbeat) {
  for (const proto::Heartbeat::CancellationResult& result : heartbeat.cancellation_results()) {
    const RecordPointer record = state_.allocations().Find(result.allocation_id());
    if (!record || record->move().version() != result.move_version() ||
        record->move().destination().host().incarnation() != heartbeat.incarnation()) {
      continue;
    }
    GetProgress(*record).reported_state =
        result.is_activated() ? DestinationState::kActivated : DestinationState::kCancelled;
    state_.Wake(record->id());
  }
}

MoveCoordinator::Progress& MoveCoordinator::GetProgress(const Record& record) {
  const proto::MoveRecord& move = record.move();
  Progress& progress = progress_[record.id()];
  if (progress.move_version != move.version()) {
    progress = {};
    progress.move_version = move.version();
    progress.deadline = context_.now + kCopyTimeout;
  }
  return progress;
}

void MoveCoordinator::AdvanceMove(const Record& record) {
  Progress& progress = GetProgress(record);
  ResendCancellation(record, progress);
  const DestinationState destination =
      std::max(ObserveDestination(state_, record), progress.reported_state);
  const bool is_source_live = state_.IsLive(record.primary());
  const Status* source = state_.FindStatus(record.id(), record.primary());
  // The destination reports only once it has split the rows of a growth. The source knows of the
  // activation earlier, so the commit overlaps that work.
  if (destination == DestinationState::kActivated ||
      (destination == DestinationState::kReceiving &&
       HasPhase(source, Status::PHASE_HANDED_OVER))) {
    if (!progress.activation_time) progress.activation_time = context_.now;
    if (!is_source_live || HasPhase(source, Status::PHASE_HANDED_OVER) ||
        context_.now - *progress.activation_time >= kSourceReportTimeout) {
      Commit(record, source == nullptr ? 0 : source->move_pause_us());
    }
  } else if (destination == DestinationState::kReceiving) {
    // The destination may be serving, so the loss of the source is not announced yet.
    if (HasPhase(source, Status::PHASE_SEALED)) {
      progress.deadline = std::min(progress.deadline, context_.now + kSealTimeout);
    }
    if (!record.move().cancel_at_destination() &&
        (!is_source_live || context_.now >= progress.deadline)) {
      // The other moves of its group can no longer succeed.
      std::vector<Record> records = ListOtherMovesOfGroup(state_.allocations(), record);
      records.push_back(record);
      for (Record& next : records) next.mutable_move()->set_cancel_at_destination(true);
      state_.StoreAllocations(std::move(records));
    }
  } else if (!is_source_live) {
    lifecycle_.DeclareLost(record, state_.DescribeFailure(record.primary()));
  } else if (destination == DestinationState::kCancelled) {
    state_.failed_moves().RecordFailure(record.primary().host().switch_id(),
                                        record.move().destination().host().switch_id(),
                                        context_.now);
    Resume(record, absl::AbortedError("the copy to the destination timed out; nothing changed"));
  } else {
    HandleDestinationDown(record, source);
  }
}

void MoveCoordinator::HandleDestinationDown(const Record& record, const Status* source) {
  const SwitchSession* session = state_.FindCommittedSession(record.primary().host().switch_id());
  if (!record.move().cancel_at_source()) {
    Record next = record;
    next.mutable_move()->set_cancel_at_source(true);
    state_.StoreAllocation(std::move(next));
  } else if (HasPhase(source, Status::PHASE_CANCELLED)) {
    Resume(record, absl::AbortedError("the destination switch failed; nothing changed"));
  } else if (HasPhase(source, Status::PHASE_REJECTED)) {
    lifecycle_.BeginRejection(
        record, fmt::format("switch {} rejected the move: {}", record.primary().host().switch_id(),
                            source->error()));
  } else if (HasPhase(source, Status::PHASE_SEALED) ||
             HasPhase(source, Status::PHASE_HANDED_OVER) ||
             (session != nullptr && session->HasSealedMove(record.id(), record.move().version()))) {
    lifecycle_.DeclareLost(record,
                           fmt::format("switch {} failed while taking over the allocation",
                                       DescribeAllocation(record).move_destination_switch_id()));
  }
}

void MoveCoordinator::Commit(Record record, uint32_t pause_us) {
  state_.failed_moves().Forget(record.primary().host().switch_id(),
                               record.move().destination().host().switch_id());
  // The destination has activated these too.
  std::vector<Record> records = ListOtherMovesOfGroup(state_.allocations(), record);
  std::vector<proto::CompletedMove> moves = {DescribeMove(record)};
  std::ranges::transform(records, std::back_inserter(moves), DescribeMove);
  for (Record& other : records) ApplyCommit(other, pause_us);
  ApplyCommit(record, pause_us);
  records.push_back(std::move(record));
  state_.StoreAllocations(std::move(records));
  RecordCompletedMoves(std::move(moves));
}

void MoveCoordinator::RecordCompletedMoves(std::vector<proto::CompletedMove> moves) {
  ledger_.RunAfterCommit([this, moves = std::move(moves)] {
    for (const proto::CompletedMove& move : moves) {
      recent_moves_.emplace_back(move).set_unix_time_ms(context_.options.get_unix_time_ms());
      if (recent_moves_.size() > monitor::kMaxCompletedMoveCount) recent_moves_.pop_front();
    }
  });
}

void MoveCoordinator::Resume(Record record, const absl::Status& status) {
  context_.RecordEvent("move_aborted", "allocation {:016x} stays on switch {}: {}", record.id(),
                       record.primary().host().switch_id(), GetMessage(status));
  RevokeDestination(record, false);
  record.clear_move();
  FailOperation(record, status);
  state_.StoreAllocation(std::move(record));
}

}  // namespace capsule::allocator
