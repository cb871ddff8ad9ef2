#include "allocator/move_protocol.h"

#include <algorithm>
#include <utility>

namespace capsule::allocator {

MessageKind ObserveDestination(CellState& state, const Record& record) {
  const proto::MoveRecord& move = record.move();
  if (!state.IsLive(move.destination())) {
    return state.IsFenced(move.destination()) ? proto::CellMessage::KIND_FENCED
                                              : proto::CellMessage::KIND_DOWN;
  }
  if (move.has_no_contents()) return proto::CellMessage::KIND_ACTIVATED;
  const proto::PlacementStatus* status = state.FindStatus(record.id(), move.destination());
  if (status == nullptr) return proto::CellMessage::KIND_RECEIVING;
  if (status->phase() == proto::PlacementStatus::PHASE_SERVING &&
      status->version() == move.version()) {
    return proto::CellMessage::KIND_ACTIVATED;
  }
  const bool has_stopped = status->phase() == proto::PlacementStatus::PHASE_CANCELLED ||
                           status->phase() == proto::PlacementStatus::PHASE_REJECTED;
  return has_stopped && move.cancel_at_destination() ? proto::CellMessage::KIND_CANCELLED
                                                     : proto::CellMessage::KIND_RECEIVING;
}

uint64_t GetNextExportSequence(const CellState& state, const Ledger& ledger, const Record& record) {
  const AllocationIndex::Usage& usage = state.allocations().GetTenantUsage(record.tenant().id());
  return std::max(ledger.head().sequence(), usage.max_export_sequence) + 1;
}

proto::CellMessage MakeCellMessage(MessageKind kind, uint32_t to_cell, AllocationId id,
                                   uint32_t move_version) {
  proto::CellMessage message;
  message.set_kind(kind);
  message.set_to_cell(to_cell);
  message.set_allocation_id(id);
  message.set_move_version(move_version);
  return message;
}

proto::CellMessage MakeReply(MessageKind kind, const proto::CellMessage& message) {
  return MakeCellMessage(kind, message.from_cell(), message.allocation_id(),
                         message.move_version());
}

void SendAfterCommit(Context& context, Ledger& ledger, proto::CellMessage message) {
  message.set_from_cell(context.options.cell);
  message.set_sequence(ledger.head().sequence());
  ledger.RunAfterCommit([&context, &ledger, message = std::move(message)]() mutable {
    if (message.kind() != proto::CellMessage::KIND_OFFER) {
      message.set_sequence(ledger.head().sequence());
    }
    context.effects.cell_messages.push_back(std::move(message));
  });
}

}  // namespace capsule::allocator
