#include "allocator/importer.h"

#include <algorithm>
#include <utility>

#include "allocator/placer.h"
#include "allocator/spec_limits.h"
#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using Message = proto::CellMessage;

// A refusal must reach the source cell before that aborts the move, which would end the request.
constexpr Duration kMaxAnswerDelay = kOfferTimeout * 3 / 4;

}  // namespace

void Importer::AdvanceImport(const Record& record) {
  MessageKind kind = ObserveDestination(state_, record);
  const proto::MoveRecord& move = record.move();
  const SwitchId switch_id = move.destination().host().switch_id();
  if (kind == Message::KIND_RECEIVING) {
    // The switch is never declared down while most of this cell is silent, and a source that has
    // been told to send depends on it.
    if (!state_.IsHealthy(switch_id)) {
      kind = Message::KIND_REFUSED;
    } else if (state_.FindStatus(record.id(), move.destination()) == nullptr) {
      return;
    }
  }
  LastReport& last = last_reports_[record.id()];
  if (kind == last.kind && context_.now - last.time < kCellResendInterval) return;
  last = {kind, context_.now};
  Message message = MakeCellMessage(kind, move.peer_cell(), record.id(), move.version());
  *message.mutable_peer() = move.destination().host();
  if (kind == Message::KIND_REFUSED) {
    message.set_reason(fmt::format("cell {}: the destination switch {} does not answer",
                                   context_.options.cell, switch_id));
  }
  SendAfterCommit(context_, ledger_, std::move(message));
}

void Importer::HandleMessage(const Message& message) {
  if (message.kind() == Message::KIND_OFFER) {
    make_room_deadline_ = context_.now + 2 * kCellResendInterval;
    HandleOffer(message);
    return;
  }
  const RecordPointer record = state_.allocations().Find(message.allocation_id());
  if (record && record->ownership() == Record::OWNERSHIP_IMPORTING &&
      record->move().version() == message.move_version()) {
    if (message.kind() == Message::KIND_ABORT ||
        (message.kind() == Message::KIND_COMMIT && message.has_record())) {
      EndImport(*record, message);
    } else if (message.kind() == Message::KIND_CANCEL && !record->move().cancel_at_destination()) {
      Record next = *record;
      next.mutable_move()->set_cancel_at_destination(true);
      state_.StoreAllocation(std::move(next));
    }
  }
  if (message.kind() == Message::KIND_COMMIT) ConfirmOwnership(message);
}

void Importer::HandleOffer(const Message& offer) {
  const auto& min_sequences = state_.cell().min_offer_sequences();
  const auto min_sequence = min_sequences.find(offer.from_cell());
  if (min_sequence != min_sequences.end() && offer.sequence() < min_sequence->second) return;
  // Only a settled forwarding record may be replaced. Otherwise the source cell offers again.
  const RecordPointer previous = state_.allocations().Find(offer.allocation_id());
  if (previous && (IsOwned(*previous) || previous->has_move() || !previous->revoked().empty())) {
    return;
  }
  auto destination = PlanDestination(offer);
  if (!destination.ok()) {
    Message refusal = MakeReply(Message::KIND_REFUSED, offer);
    refusal.set_reason(
        fmt::format("cell {}: {}", context_.options.cell, GetMessage(destination.status())));
    SendAfterCommit(context_, ledger_, std::move(refusal));
    return;
  }
  if (!*destination) return;
  Record record = offer.record();
  record.set_ownership(Record::OWNERSHIP_IMPORTING);
  record.clear_primary();
  record.set_export_sequence(previous ? previous->export_sequence() : 0);
  record.clear_operation();
  *record.mutable_spec()->mutable_tables() = offer.record().move().tables();
  proto::MoveRecord& move = *record.mutable_move();
  move.set_peer_cell(offer.from_cell());
  *move.mutable_peer() = offer.record().primary().host();
  *move.mutable_destination() = **std::move(destination);
  if (previous && previous->has_forwarding_cell()) {
    record.set_forwarding_cell(previous->forwarding_cell());
  }
  state_.StoreAllocation(std::move(record));
}

absl::StatusOr<std::optional<proto::Residency>> Importer::PlanDestination(const Message& offer) {
  Record offered = offer.record();
  state_.ApplyNewestPolicy(offered);
  if (state_.cell().recovering()) return absl::UnavailableError("a recovery is in progress");
  // Drains and lost allocations have no operation.
  if (offered.has_operation()) CAPSULE_RETURN_IF_ERROR(CheckSpecBytes(state_, offered));
  const proto::MoveRecord& move = offered.move();
  if (!HasFleetWideQuota(offered.tenant())) {
    const absl::Status status = CheckQuota(state_, offered.tenant(), 0, {}, move.tables());
    if (absl::IsUnavailable(status) && MayDelayAnswer(offer)) return std::nullopt;
    CAPSULE_RETURN_IF_ERROR(status);
  } else if (HasMoreRows(move.tables(), offered.spec().tables())) {
    return absl::ResourceExhaustedError("a tenant with a quota grows only within its home cell");
  }
  CAPSULE_ASSIGN_OR_RETURN(placement::Demand demand, MakeDemand(state_, offered, move.tables()));
  demand.may_move_neighbor = false;
  if (move.has_requested_switch_id()) demand.switch_id = move.requested_switch_id();
  const auto plan = placement::PlanCreate(state_.memory(), demand);
  if (plan.ok()) {
    return state_.MakeResidency(plan->switch_id, move.version(),
                                EncodeLayout(move.tables(), plan->layout));
  }
  if (offered.has_operation() && WaitsForRelease(offer, demand)) return std::nullopt;
  // The deadline ends the series if the source cell has given up and sends the offer no more.
  const auto handle_again = [this, offer] {
    if (context_.now < make_room_deadline_) HandleOffer(offer);
  };
  if (move.may_make_room() && relocator_.MakeRoom(demand, handle_again)) return std::nullopt;
  return plan.status();
}

bool Importer::WaitsForRelease(const Message& offer, const placement::Demand& demand) {
  const auto settled_plan = placement::PlanCreate(state_.memory().CopySettled(), demand);
  if (!settled_plan.ok()) return false;
  const auto blocker_id = placement::FindBlockingChange(state_.memory(), *settled_plan);
  if (!blocker_id) return false;
  // An offer of this cell may in turn be waiting for the memory that `offer` frees.
  const proto::MoveRecord& move = state_.allocations().Find(*blocker_id)->move();
  return (!move.has_peer_cell() || move.has_peer()) && MayDelayAnswer(offer);
}

bool Importer::MayDelayAnswer(const Message& offer) {
  std::erase_if(delay_start_times_, [this](const auto& entry) {
    return context_.now - entry.second > 2 * kOfferTimeout;
  });
  const auto entry =
      delay_start_times_.try_emplace({offer.allocation_id(), offer.move_version()}, context_.now);
  return context_.now - entry.first->second < kMaxAnswerDelay;
}

void Importer::EndImport(Record record, const Message& message) {
  last_reports_.erase(record.id());
  // A delayed copy of the offer must not start the same move again.
  proto::CellRecord cell = state_.cell();
  uint64_t& min_sequence = (*cell.mutable_min_offer_sequences())[message.from_cell()];
  min_sequence = std::max(min_sequence, message.sequence());
  state_.StoreCell(std::move(cell));

  if (message.kind() == Message::KIND_COMMIT) {
    TakeOwnership(record.move().destination(), message);
    return;
  }
  RevokeDestination(record, false);
  record.clear_move();
  record.set_ownership(Record::OWNERSHIP_EXPORTED);
  state_.StoreAllocation(std::move(record));
}

void Importer::TakeOwnership(const proto::Residency& destination, const Message& commit) {
  requests_.ImportResults(commit);
  Record record = commit.record();
  record.set_ownership(Record::OWNERSHIP_OWNED);
  if (!record.move().has_no_contents()) record.set_state(proto::ALLOCATION_STATE_SERVING);
  record.set_revision(CellState::GetNextRevision(record));
  *record.mutable_primary() = destination;
  record.clear_move();
  record.clear_revoked();
  record.clear_former_layout();
  record.clear_forwarding_cell();
  record.set_export_sequence(GetNextExportSequence(state_, ledger_, record));
  record.set_results_complete_since_unix_ms(
      std::max(record.results_complete_since_unix_ms(), commit.results_complete_since_unix_ms()));
  requests_.ImportPendingRequests(record, commit);
  state_.ApplyNewestPolicy(record);
  context_.RecordEvent("allocation_imported", "allocation {:016x} moved from cell {} to switch {}",
                       record.id(), commit.from_cell(), destination.host().switch_id());

  proto::Operation& operation = *record.mutable_operation();
  Mutation mutation;
  requests_.ImportResult(EncodeResult(IdentifyOperation(record), DescribeResult(operation, record)),
                         mutation);
  // An empty operation keeps the allocation busy until the switch has seen the commit.
  operation.Clear();
  state_.StoreRevision(std::move(record), std::move(mutation));
}

void Importer::ConfirmOwnership(const Message& message) {
  const RecordPointer record = state_.allocations().Find(message.allocation_id());
  const bool exists = record && (IsOwned(*record) || record->has_forwarding_cell());
  if (!exists) {
    // Without the forwarding record, a retry ends at the other cell. That record therefore stays
    // while a result that the reply omits is within the retry window.
    Message deletion = MakeReply(Message::KIND_DELETED, message);
    requests_.ExportResults(record.get(), deletion);
    if (std::cmp_less(deletion.results_size(), kMaxExportedResults) ||
        deletion.results_complete_since_unix_ms() + kRetryWindow.count() <=
            context_.options.get_unix_time_ms()) {
      return SendAfterCommit(context_, ledger_, std::move(deletion));
    }
  }
  Message reply = MakeReply(Message::KIND_OWNED, message);
  if (const auto result = requests_.FindResult(message.record().operation().request_key())) {
    *reply.add_results() = *result;
  }
  SendAfterCommit(context_, ledger_, std::move(reply));
}

}  // namespace capsule::allocator
