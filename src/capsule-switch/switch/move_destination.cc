#include "switch/move_destination.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "memory/delta.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

int64_t GetNanoseconds(TimePoint time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

}  // namespace

MoveDestination::MoveDestination(SwitchContext& context, const ValidPlacement& placement,
                                 std::shared_ptr<const pipeline::BlockTable> blocks)
    : context_(context),
      tenant_id_(placement.message.tenant_id()),
      source_(placement.peer_node_address),
      source_id_(placement.message.peer().switch_id()),
      tables_(placement.message.layout().tables()),
      blocks_(std::move(blocks)),
      seal_barrier_(context.seal_barriers, placement.message.move_group()),
      activation_barrier_(context.activation_barriers, placement.message.move_group()) {
  ack_.set_allocation_id(placement.message.allocation_id());
  ack_.set_epoch(placement.message.epoch());
  ack_.set_move_version(placement.message.move_version());
  ack_.set_handover_key(ComputeMac(context_.secret, ack_.SerializeAsString()));
  placement.message.cancel_move() ? Cancel() : SendAck(/*chunks_missing=*/true);
}

MoveDestination::State MoveDestination::state() const {
  if (AwaitsGroup()) return State::kReceiving;
  return state_ == State::kReceiving && gate_ && gate_->HasAccepted() ? State::kActivating : state_;
}

bool MoveDestination::HasContents() const {
  const State current_state = state();
  return current_state == State::kActivating || current_state == State::kActivated;
}

void MoveDestination::PrepareBounds(pipeline::Bounds& bounds) const {
  bounds.state = pipeline::ServingState::kBusy;
  bounds.activation = activation_;
  bounds.handover_receiver = gate_;
  bounds.time_offset_us = time_offset_us_;
  for (int table = 0; table < tables_.size(); ++table) {
    if (tables_[table].policy() != proto::RESIZE_POLICY_DIRECT && source_row_counts_[table] != 0) {
      bounds.row_counts[table] = source_row_counts_[table];
    }
  }
}

void MoveDestination::TransferFormerSwitches(FormerSwitches& former_switches) {
  former_switches.Import(std::exchange(earlier_switches_, {}), first_chunk_time_);
  former_switches.Import(std::exchange(source_switches_, {}), context_.now);
}

void MoveDestination::HandleTransfer(const proto::Transfer& chunk) {
  if (chunk.incarnation() != context_.incarnation || chunk.epoch() != ack_.epoch() ||
      chunk.move_version() != ack_.move_version()) {
    return;
  }
  if (!chunk.query() && chunk.chunk_index() == ack_.next_chunk_index() && CloseGate()) {
    AcceptChunk(chunk);
  }
  if (state() == State::kReceiving || state_ == State::kActivated) {
    SendAck(chunk.query() && !is_source_waiting_ && ack_.next_chunk_index() < chunk.chunk_index());
  }
}

void MoveDestination::ReleaseSource() {
  if (state_ != State::kReceiving || !is_source_waiting_ || !seal_barrier_.IsOpen()) return;
  is_source_waiting_ = false;
  AwaitNextChunk();
  SendAck(/*chunks_missing=*/false);
}

void MoveDestination::Cancel() {
  if (AwaitsGroup() || CloseGate()) state_ = State::kCancelled;
  seal_barrier_.Withdraw();
  activation_barrier_.Withdraw();
}

void MoveDestination::Activate() {
  *activation_ = true;
  state_ = State::kActivated;
  const TimePoint time = gate_->HasAccepted() ? gate_->activation_time() : context_.now;
  // Without this field the source counts the pause until the acknowledgement.
  if (time != TimePoint::max()) ack_.set_activated_at_ns(GetNanoseconds(time));
  ack_.set_next_chunk_index(ack_.next_chunk_index() + 1);
  SendAck(/*chunks_missing=*/false);
}

bool MoveDestination::CloseGate() {
  return state_ == State::kReceiving && (gate_ == nullptr || gate_->Close());
}

void MoveDestination::AcceptChunk(const proto::Transfer& chunk) {
  error_ = ApplyChunk(chunk);
  if (!error_.ok()) {
    state_ = State::kCancelled;
  } else if (chunk.last()) {
    state_ = State::kActivating;
    activation_barrier_.Arrive();
  } else if (chunk.awaits_group()) {
    is_source_waiting_ = true;
    seal_barrier_.Arrive();
  } else {
    AwaitNextChunk();
  }
}

void MoveDestination::AwaitNextChunk() {
  ack_.set_next_chunk_index(ack_.next_chunk_index() + 1);
  gate_->Open(ack_.next_chunk_index());
}

absl::Status MoveDestination::ApplySnapshotPart(const proto::Transfer& chunk) {
  snapshot_bytes_ += chunk.snapshot_part();
  if (snapshot_bytes_.size() > kMaxStoredSnapshotBytes)
    return MakeInvalidArgument("the source's snapshots exceed {} bytes", kMaxStoredSnapshotBytes);
  if (!chunk.ends_snapshots()) return absl::OkStatus();
  proto::Transfer whole;
  if (!whole.ParseFromString(std::exchange(snapshot_bytes_, {})))
    return MakeInvalidArgument("the source's snapshots cannot be parsed");
  return context_.snapshots.Import(tenant_id_, chunk.allocation_id(), whole.snapshots(),
                                   context_.now);
}

absl::Status MoveDestination::ApplyChunk(const proto::Transfer& chunk) {
  if (chunk.chunk_index() == 0) {
    const auto fits = [](uint32_t row_count, const proto::Table& table) {
      return row_count > 0 && row_count <= table.row_count();
    };
    if (!std::ranges::equal(chunk.row_counts(), tables_, fits)) {
      return MakeInvalidArgument("the source's {} row counts do not fit the {} tables here",
                                 chunk.row_counts_size(), tables_.size());
    }
    std::ranges::copy(chunk.row_counts(), source_row_counts_.begin());
    command_history_ = chunk.memory_commands();
    earlier_switches_ = chunk.former_switches();
    first_chunk_time_ = context_.now;
    proto::FormerSwitch& source = *source_switches_.Add();
    source.set_switch_id(source_id_);
    source.set_node_address(source_.ToString());
    source.set_lifetime_ms(kRedirectUpdateDuration / std::chrono::milliseconds(1));
    source.set_access_digest(chunk.access_digest());
    CAPSULE_RETURN_IF_ERROR(context_.snapshots.Import(tenant_id_, chunk.allocation_id(),
                                                      chunk.snapshots(), context_.now));
  }
  CAPSULE_RETURN_IF_ERROR(ApplySnapshotPart(chunk));
  // A new gate is published together with the offset, so no handover precedes that.
  if (UpdateTimeOffset(chunk)) {
    gate_ = std::make_shared<memory::HandoverGate>(ParseCipherKey(ack_.handover_key()).value(),
                                                   blocks_, source_row_counts_, activation_,
                                                   context_.read_clock);
  }
  const std::span<const Word> delta(chunk.delta().data(), chunk.delta().size());
  return memory::ApplyDelta(delta, *blocks_, source_row_counts_, context_.memory);
}

bool MoveDestination::UpdateTimeOffset(const proto::Transfer& chunk) {
  if (chunk.has_max_time_offset_us() && chunk.max_time_offset_us() != INT64_MAX) {
    if (std::exchange(has_time_bound_, true) &&
        std::chrono::microseconds(time_offset_us_ - chunk.max_time_offset_us()) <
            kMinMoveTimeCorrection)
      return false;
    time_offset_us_ = chunk.max_time_offset_us();
    return true;
  }
  if (chunk.chunk_index() > 0) return false;
  time_offset_us_ =
      chunk.time_us() - context_.now.time_since_epoch() / std::chrono::microseconds(1);
  return true;
}

void MoveDestination::SendAck(bool chunks_missing) {
  ack_.set_chunks_missing(chunks_missing);
  ack_.set_clock_id(context_.clock_id);
  ack_.set_sent_at_ns(GetNanoseconds(context_.now));
  proto::TransferAck& ack = *context_.effects.AddMessage(source_).mutable_transfer_ack() = ack_;
  // A handover datagram would activate this move alone.
  if (activation_barrier_.HasGroup()) ack.clear_handover_key();
}

}  // namespace capsule::control
