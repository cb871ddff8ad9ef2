#include "allocator/move_coordinator.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using Message = proto::CellMessage;
using Status = proto::PlacementStatus;

constexpr size_t kForwardingRecordsPerCheck = 64;

bool HasPhase(const Status* status, Status::Phase phase) {
  return status != nullptr && status->phase() == phase;
}

// A move to another cell stays in the record.
void ApplyCommit(Record& record, uint32_t pause_us) {
  proto::ChangeResult& result = *record.mutable_operation()->mutable_result();
  result.set_moved(true);
  result.set_move_pause_us(pause_us);
  RevokePrimary(record, false);
  record.set_version(record.move().version());
  if (record.move().has_peer_cell()) return;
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

MoveCoordinator::MoveCoordinator(Context& context, Ledger& ledger, CellState& state,
                                 RequestLog& requests, Lifecycle& lifecycle, UsageMeter& usage)
    : context_(context),
      ledger_(ledger),
      state_(state),
      requests_(requests),
      lifecycle_(lifecycle),
      usage_(usage) {}

void MoveCoordinator::Tick() {
  const AllocationIdSet& moving_ids = state_.allocations().moving_ids();
  std::erase_if(progress_, [&](const auto& entry) { return !moving_ids.contains(entry.first); });
  for (const AllocationId id : moving_ids) state_.Wake(id);
  if (context_.now >= forwarding_check_time_) CheckForwardingRecords();
}

void MoveCoordinator::AdvanceMove(const Record& record) {
  Progress& progress = GetProgress(record);
  const proto::MoveRecord& move = record.move();
  if (!move.has_peer_cell()) {
    ResendCancellation(record, progress);
    AdvanceHandover(record, std::max(ObserveDestination(state_, record), progress.remote_state),
                    progress);
    return;
  }
  ResendToPeerCell(record, progress);
  if (!IsOwned(record)) return;
  if (!move.has_peer()) {
    AdvanceOffer(record, progress);
  } else if (record.has_primary()) {
    AdvanceHandover(record, progress.remote_state, progress);
  } else if (progress.remote_state == Message::KIND_CANCELLED ||
             progress.remote_state == Message::KIND_FENCED) {
    Record next = record;
    next.clear_move();
    state_.StoreAllocation(std::move(next));
  } else if (progress.remote_state == Message::KIND_ACTIVATED &&
             state_.AreRevocationsComplete(record)) {
    // The loss has been announced, so the new epoch replaces the old one on the destination.
    Record next = record;
    next.mutable_move()->set_has_no_contents(true);
    progress.resend_time = context_.now;
    Commit(std::move(next), 0);
  }
}

void MoveCoordinator::HandleMessage(const Message& message) {
  const RecordPointer record = state_.allocations().Find(message.allocation_id());
  if (message.kind() == Message::KIND_OWNED || message.kind() == Message::KIND_DELETED) {
    if (record && record->ownership() == Record::OWNERSHIP_EXPORTED &&
        record->has_forwarding_cell() && record->version() == message.move_version()) {
      HandleOwnershipReply(*record, message);
    }
    return;
  }
  if (!record || record->move().version() != message.move_version()) {
    // The move is over. Had it been committed, the other cell would have confirmed that first, and
    // it would ignore this answer.
    SendAfterCommit(context_, ledger_, MakeReply(Message::KIND_ABORT, message));
    return;
  }
  if (!IsOwned(*record)) return;
  if (record->move().has_no_contents() && message.kind() == Message::KIND_ACTIVATED) {
    GetProgress(*record).resend_time = context_.now;
    return Commit(*record, 0);
  }
  if (message.kind() == Message::KIND_REFUSED || record->move().has_no_contents()) {
    return HandleRefusal(*record, message);
  }
  Progress& progress = GetProgress(*record);
  progress.remote_state = std::max(progress.remote_state, message.kind());
  if (!record->move().has_peer()) {
    progress.deadline = context_.now + kCopyTimeout;
    Record next = *record;
    *next.mutable_move()->mutable_peer() = message.peer();
    state_.StoreAllocation(std::move(next));
  }
  state_.Wake(record->id());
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
    GetProgress(*record).remote_state = result.is_activated() ? proto::CellMessage::KIND_ACTIVATED
                                                              : proto::CellMessage::KIND_CANCELLED;
    state_.Wake(record->id());
  }
}

void MoveCoordinator::HandleRefusal(const Record& record, const Message& message) {
  if (record.move().has_peer()) {
    // The source may be sending. A refusal without a peer is that of another copy of the offer.
    if (message.has_peer()) GetProgress(record).deadline = context_.now;
  } else if (message.has_peer() && record.has_operation() &&
             record.operation().row_counts().empty()) {
    Resume(record, absl::AbortedError(message.reason() + "; nothing changed"));
  } else {
    Resume(record, absl::ResourceExhaustedError(message.reason()));
  }
}

MoveCoordinator::Progress& MoveCoordinator::GetProgress(const Record& record) {
  const proto::MoveRecord& move = record.move();
  Progress& progress = progress_[record.id()];
  if (progress.move_version != move.version()) {
    progress = {};
    progress.move_version = move.version();
    const bool is_offer = move.has_peer_cell() && !move.has_peer();
    progress.deadline = context_.now + (is_offer ? kOfferTimeout : kCopyTimeout);
  }
  return progress;
}

void MoveCoordinator::ResendToPeerCell(const Record& record, Progress& progress) {
  const proto::MoveRecord& move = record.move();
  MessageKind kind = Message::KIND_OFFER;
  if (!IsOwned(record)) {
    kind = Message::KIND_COMMIT;
  } else if (move.has_peer()) {
    if (!move.cancel_at_destination()) return;
    kind = Message::KIND_CANCEL;
  }
  if (context_.now < progress.resend_time) return;
  progress.resend_time = context_.now + kCellResendInterval;
  Message message = MakeCellMessage(kind, move.peer_cell(), record.id(), move.version());
  if (kind != Message::KIND_CANCEL) *message.mutable_record() = record;
  if (kind == Message::KIND_COMMIT) {
    requests_.ExportResults(&record, message);
    requests_.ExportPendingRequests(record, message);
  }
  SendAfterCommit(context_, ledger_, std::move(message));
}

void MoveCoordinator::AdvanceOffer(const Record& record, const Progress& progress) {
  // The source has not been told to send, so the other cell cannot be serving.
  if (record.has_primary() && !state_.IsLive(record.primary())) {
    lifecycle_.DeclareLost(record, lifecycle_.DescribeFailure(record.primary()));
  } else if (context_.now >= progress.deadline) {
    Resume(record, MakeError(absl::StatusCode::kAborted, "cell {} did not answer; nothing changed",
                             record.move().peer_cell()));
  }
}

void MoveCoordinator::AdvanceHandover(const Record& record, MessageKind destination,
                                      Progress& progress) {
  const bool is_source_live = state_.IsLive(record.primary());
  const Status* source = state_.FindStatus(record.id(), record.primary());
  // The destination reports only once it has split the rows of a growth. The source knows of the
  // activation earlier, so the commit overlaps that work.
  if (destination == Message::KIND_ACTIVATED ||
      (destination == Message::KIND_RECEIVING && record.move().has_destination() &&
       HasPhase(source, Status::PHASE_HANDED_OVER))) {
    if (!progress.activation_time) progress.activation_time = context_.now;
    if (!is_source_live || HasPhase(source, Status::PHASE_HANDED_OVER) ||
        context_.now - *progress.activation_time >= kSourceReportTimeout) {
      progress.resend_time = context_.now;
      Commit(record, source == nullptr ? 0 : source->move_pause_us());
    }
  } else if (destination == Message::KIND_RECEIVING) {
    // The destination may be serving, so the loss of the source is not announced yet.
    if (HasPhase(source, Status::PHASE_SEALED)) {
      progress.deadline = std::min(progress.deadline, context_.now + kSealTimeout);
    }
    // Another cell may never answer, so a source that has not sealed must not wait for it.
    const proto::MoveRecord& move = record.move();
    const bool is_cancelled =
        move.cancel_at_destination() && (move.cancel_at_source() || !move.has_peer_cell());
    if (move.has_peer_cell() && HasPhase(source, Status::PHASE_CANCELLED)) {
      Resume(record, absl::AbortedError("the copy to the destination timed out; nothing changed"));
    } else if (!is_cancelled && (!is_source_live || context_.now >= progress.deadline)) {
      Record next = record;
      next.mutable_move()->set_cancel_at_destination(true);
      if (move.has_peer_cell()) next.mutable_move()->set_cancel_at_source(true);
      state_.StoreAllocation(std::move(next));
    }
  } else if (!is_source_live) {
    lifecycle_.DeclareLost(record, lifecycle_.DescribeFailure(record.primary()));
  } else if (destination == Message::KIND_CANCELLED) {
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
  // The destination has activated these too.
  std::vector<Record> records = ListOtherMovesOfGroup(state_.allocations(), record);
  std::vector<proto::CompletedMove> moves = {DescribeMove(record)};
  std::ranges::transform(records, std::back_inserter(moves), DescribeMove);
  for (Record& other : records) ApplyCommit(other, pause_us);
  ApplyCommit(record, pause_us);
  if (record.move().has_peer_cell()) {
    const Record owned = record;
    record.set_ownership(Record::OWNERSHIP_EXPORTED);
    record.set_forwarding_cell(record.move().peer_cell());
    record.set_export_sequence(GetNextExportSequence(state_, ledger_, record));
    *record.mutable_spec()->mutable_tables() = record.move().tables();
    state_.StoreAllocation(std::move(record));
    // No cell bills the allocation until the other one has taken it.
    usage_.RecordGap(owned.tenant().id());
    RecordCompletedMoves(std::move(moves));
    // After the record: without that, a later leader could still run those requests.
    return requests_.StorePendingRequests(owned);
  }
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
  // The Relocator asks one cell after another, and reports only if all refuse.
  if (record.has_primary() && (record.has_operation() || !absl::IsResourceExhausted(status))) {
    context_.RecordEvent("move_aborted", "allocation {:016x} stays on switch {}: {}", record.id(),
                         record.primary().host().switch_id(), GetMessage(status));
  }
  state_.RecordMoveError(record.id(), status);
  RevokeDestination(record, false);
  record.clear_move();
  if (record.has_primary()) FailOperation(record, status);
  state_.StoreAllocation(std::move(record));
}

void MoveCoordinator::HandleOwnershipReply(Record record, const Message& message) {
  const bool is_deleted = message.kind() == Message::KIND_DELETED;
  if (!record.has_move() && !is_deleted) return;
  requests_.ImportResults(message);
  const auto result = std::ranges::find(message.results(), record.operation().request_key(),
                                        &proto::RequestResult::request_key);
  proto::CellResponse response = result == message.results().end()
                                     ? DescribeResult(record.operation(), record)
                                     : DecodeResult(*result);
  Mutation mutation;
  requests_.Finish(record.operation().request_key(), std::move(response), mutation);

  Record forwarding;
  forwarding.set_id(record.id());
  forwarding.mutable_tenant()->set_id(record.tenant().id());
  forwarding.set_ownership(Record::OWNERSHIP_EXPORTED);
  forwarding.set_version(record.version());
  forwarding.set_export_sequence(record.export_sequence());
  forwarding.set_exported_word_count(record.has_spec() ? CountGrantedWords(record.spec().tables())
                                                       : record.exported_word_count());
  forwarding.mutable_revoked()->Swap(record.mutable_revoked());
  if (!is_deleted) forwarding.set_forwarding_cell(record.forwarding_cell());
  forwarding.set_results_complete_since_unix_ms(message.results_complete_since_unix_ms());
  state_.StoreAllocation(std::move(forwarding), std::move(mutation));
}

void MoveCoordinator::CheckForwardingRecords() {
  forwarding_check_time_ = context_.now + kForwardingCheckInterval;
  const AllocationIdSet& ids = state_.allocations().forwarded_ids();
  for (const AllocationId id : TakeNextIds(ids, forwarding_cursor_, kForwardingRecordsPerCheck)) {
    const RecordPointer record = state_.allocations().Find(id);
    if (record->has_move()) continue;
    SendAfterCommit(
        context_, ledger_,
        MakeCellMessage(Message::KIND_COMMIT, record->forwarding_cell(), id, record->version()));
  }
}

}  // namespace capsule::allocator
