// The receiving side of one move.
#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "memory/handover.h"
#include "memory/layout.h"
#include "switch/conversions.h"
#include "switch/effects.h"
#include "switch/former_switches.h"

namespace capsule::control {

// Decides the outcome of the move: it either accepts the last chunk or is cancelled, never both.
//
// It writes chunks to the blocks on the control thread. The last one usually arrives first as a
// handover datagram, which the packet thread writes. No capsule reaches the blocks before
// activation, and the caller must destroy this object before it submits a job that zeroes them.
class MoveDestination {
 public:
  enum class State : uint8_t {
    kReceiving,
    // The contents are complete. The caller must call Activate.
    kActivating,
    kActivated,
    kCancelled,
  };

  // `placement` has the role RECEIVE, and `blocks` are its zeroed blocks. Tells the source to
  // start.
  MoveDestination(SwitchContext& context, const ValidPlacement& placement,
                  std::shared_ptr<const pipeline::BlockTable> blocks);

  uint32_t move_version() const { return ack_.move_version(); }
  // The packet thread can change it from kReceiving to kActivating at any time.
  State state() const;
  bool HasContents() const;
  // Why the destination cancelled by itself: the source sent something invalid.
  const absl::Status& error() const { return error_; }

  // Makes `bounds` busy until Activate, with the row counts to start from, if those are known: a
  // direct table's full count, and for any other that of the source.
  void PrepareBounds(pipeline::Bounds& bounds) const;
  // Requires HasContents().
  const proto::RequestHistory& command_history() const { return command_history_; }
  // Moves the source and its predecessors to `former_switches`. Requires HasContents().
  void TransferFormerSwitches(FormerSwitches& former_switches);

  void HandleTransfer(const proto::Transfer& chunk);
  // Lets the source seal, if it waits for its group and that is ready. Call it in each poll.
  void ReleaseSource();
  // Does nothing once the contents are complete.
  void Cancel();
  // Starts serving and tells the source. Requires the state kActivating, and that bounds prepared
  // in that state are the published ones.
  void Activate();

 private:
  bool AwaitsGroup() const { return state_ == State::kActivating && !activation_barrier_.IsOpen(); }
  // Returns true if the state is kReceiving, and keeps the packet thread from changing it.
  bool CloseGate();
  void AcceptChunk(const proto::Transfer& chunk);
  void AwaitNextChunk();
  absl::Status ApplyChunk(const proto::Transfer& chunk);
  absl::Status ApplySnapshotPart(const proto::Transfer& chunk);
  // Takes the upper bound of the offset, so that `time` does not run backward. Returns whether it
  // has set an offset.
  bool UpdateTimeOffset(const proto::Transfer& chunk);
  void SendAck(bool chunks_missing);

  SwitchContext& context_;
  const uint32_t tenant_id_;
  const Address source_;
  const SwitchId source_id_;
  const google::protobuf::RepeatedPtrField<proto::Table> tables_;
  const std::shared_ptr<const pipeline::BlockTable> blocks_;
  const std::shared_ptr<std::atomic<bool>> activation_ = std::make_shared<std::atomic<bool>>();
  // Opens when every move of the group has sent Transfer.awaits_group, so that no member pauses
  // while another is still copied.
  MoveBarrier seal_barrier_;
  // That chunk is the next one, and has arrived.
  bool is_source_waiting_ = false;
  // Opens when every move of the group has its last chunk. Until then state() is kReceiving.
  MoveBarrier activation_barrier_;
  // Null until chunk 0 has arrived.
  std::shared_ptr<memory::HandoverGate> gate_;
  // Identifies the move and holds the next chunk index.
  proto::TransferAck ack_;
  State state_ = State::kReceiving;
  absl::Status error_;
  memory::RowCounts source_row_counts_ = {};
  proto::RequestHistory command_history_;
  // The parts that have arrived, until the last has.
  std::string snapshot_bytes_;
  // From chunk 0. The second has the source itself.
  FormerSwitches::List earlier_switches_;
  FormerSwitches::List source_switches_;
  TimePoint first_chunk_time_;
  int64_t time_offset_us_ = 0;
  bool has_time_bound_ = false;
};

}  // namespace capsule::control
