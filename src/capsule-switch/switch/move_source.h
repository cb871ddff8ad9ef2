// The sending side of one move.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "memory/delta.h"
#include "switch/conversions.h"
#include "switch/effects.h"
#include "switch/former_switches.h"
#include "switch/move_clock.h"

namespace capsule::control {

// Sends chunks with a go-back-N window. A pass, and so the seal, begins only when every earlier
// chunk is acknowledged: both connections are then open, and the last delta queues behind nothing.
// Empty chunks precede the seal until the destination has an accurate time offset, the allocation
// has stayed long enough for its gain, and the destination has the first pass of every move of the
// group. Stored snapshots precede the first pass.
class MoveSource {
 public:
  // `placement` has the role SEND. Sends chunk 0 unless the move is already cancelled.
  // `arrival_time` is that of the move that brought the allocation here, or TimePoint::min().
  MoveSource(SwitchContext& context, const ValidPlacement& placement,
             const proto::RequestHistory& command_history, const FormerSwitches& former_switches,
             int64_t time_offset_us, TimePoint arrival_time, bool was_used);

  uint32_t move_version() const { return header_.move_version(); }
  // WORKING, SEALED, HANDED_OVER or CANCELLED.
  proto::PlacementStatus::Phase phase() const { return phase_; }
  bool IsSealed() const {
    return phase_ == proto::PlacementStatus::PHASE_SEALED ||
           phase_ == proto::PlacementStatus::PHASE_HANDED_OVER;
  }
  // Requires IsSealed().
  TimePoint redirect_expiry() const { return redirect_expiry_; }
  // From the seal to the activation, or an upper bound if the clocks differ. Zero until the last
  // chunk is acknowledged.
  Duration pause() const { return pause_; }

  // Does nothing once sealed. Requires that no job is outstanding, because that job might seal.
  void Cancel();

  // Sends what the window allows of the first pass. Returns the job to run next, or null if there
  // is nothing to collect now. `bounds` are the published bounds, with track_writes set.
  std::unique_ptr<memory::CollectJob> TakeJob(pipeline::Bounds bounds);
  void HandleFinishedJob(std::unique_ptr<memory::CollectJob> job);

  void HandleAck(const proto::TransferAck& ack);

  // After a timeout, asks the destination whether chunks are missing. Resending at once would put
  // duplicates ahead of the last delta on a link that is only slow. Returns when to call again.
  TimePoint QueryIfDue();

 private:
  // A time of the destination's clock, and a time of this switch's clock that is not earlier.
  struct ClockSample {
    Duration remote_time;
    TimePoint local_time;

    // Returns a local time that is not before the remote `time`.
    TimePoint ConvertTime(Duration time) const;
  };

  struct SentChunk {
    proto::Transfer message;
    // Both as of its first copy.
    TimePoint send_time;
    Duration max_clock_offset;
  };

  int64_t GetAllocationTimeUs() const;
  void UpdateClockSample(const proto::TransferAck& ack);
  void FinishMove(const proto::TransferAck& ack);
  void SendSnapshotPart();
  // Returns true if the seal must wait for the acknowledgement of a chunk that it has sent.
  bool SendChunkBeforeSeal();
  void SendChunk(proto::Transfer chunk);

  SwitchContext& context_;
  const Address destination_;
  const int64_t time_offset_us_;
  const TimePoint arrival_time_;
  // The move has a group, and has not yet sent Transfer.awaits_group.
  bool must_await_group_;
  // Until the first pass ends.
  std::optional<TransferShare> share_;
  // See Transfer.snapshot_part. Empty once `sent_snapshot_bytes_` has reached the end.
  std::string snapshot_bytes_;
  size_t sent_snapshot_bytes_ = 0;
  // The fields that every chunk has.
  proto::Transfer header_;
  proto::PlacementStatus::Phase phase_ = proto::PlacementStatus::PHASE_WORKING;
  // Null while it runs, and once cancelled.
  std::unique_ptr<memory::CollectJob> job_;
  std::deque<SentChunk> unacknowledged_chunks_;
  MoveClock clock_;
  uint32_t next_chunk_index_ = 0;
  Duration query_timeout_;
  TimePoint last_activity_time_;
  std::optional<CipherKey> handover_key_;
  // Of the acknowledgement that arrived fastest.
  std::optional<ClockSample> clock_sample_;
  TimePoint seal_time_;
  TimePoint redirect_expiry_;
  Duration pause_ = {};
};

}  // namespace capsule::control
