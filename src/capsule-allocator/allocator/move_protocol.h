// What the source cell and the destination cell of a move have in common.
#pragma once

#include "allocator/cell_state.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {

using MessageKind = proto::CellMessage::Kind;

// What is known about `record.move().destination()`, as one of KIND_RECEIVING, KIND_ACTIVATED,
// KIND_CANCELLED, KIND_DOWN and KIND_FENCED.
MessageKind ObserveDestination(CellState& state, const Record& record);

// For a record that leaves or enters the cell. Either outdates a count of the words in other cells.
uint64_t GetNextExportSequence(const CellState& state, const Ledger& ledger, const Record& record);

proto::CellMessage MakeCellMessage(MessageKind kind, uint32_t to_cell, AllocationId id,
                                   uint32_t move_version);
proto::CellMessage MakeReply(MessageKind kind, const proto::CellMessage& message);

// Sends `message` once the state that it was built from is committed. An offer carries the sequence
// from before that state, and any other message the sequence after it.
void SendAfterCommit(Context& context, Ledger& ledger, proto::CellMessage message);

}  // namespace capsule::allocator
