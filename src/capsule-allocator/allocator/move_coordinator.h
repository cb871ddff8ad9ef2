// Runs the moves of the allocations that this cell owns, to a switch here or in another cell. The
// switches hand over by themselves, and the coordinator records how that ended:
//
//   destination   source                 outcome
//   activated     any                    commit
//   receiving     down, or timed out     cancel at the destination
//   receiving     down for 500 ms        loss (within a cell only)
//   receiving     never sealed           resume (between cells, both sides are cancelled)
//   cancelled     live / down            resume at the source / loss
//   down          live                   cancel at the source, then:
//   down          never sealed           resume at the source
//   down          sealed, or down        loss
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "allocator/lifecycle.h"
#include "allocator/move_protocol.h"
#include "allocator/usage_meter.h"

namespace capsule::allocator {

class MoveCoordinator {
 public:
  MoveCoordinator(Context& context, Ledger& ledger, CellState& state, RequestLog& requests,
                  Lifecycle& lifecycle, UsageMeter& usage);

  // Wakes the moves in progress, and checks a few forwarding records for deleted allocations.
  void Tick();

  // Takes at most one step. `record` is current, has a move and is not being imported.
  void AdvanceMove(const Record& record);

  // Takes a message from a destination cell.
  void HandleMessage(const proto::CellMessage& message);
  // Takes the answers to MoveCancellations.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);

  // See CellStatus.recent_moves.
  const std::deque<proto::CompletedMove>& recent_moves() const { return recent_moves_; }

 private:
  // In memory only. A new leader restarts the timers and hears from the other cell again.
  struct Progress {
    uint32_t move_version = 0;
    TimePoint deadline;
    std::optional<TimePoint> activation_time;
    TimePoint resend_time;
    // The most advanced state that the other cell, or a heartbeat, has reported.
    MessageKind remote_state = proto::CellMessage::KIND_RECEIVING;
  };

  Progress& GetProgress(const Record& record);
  void ResendToPeerCell(const Record& record, Progress& progress);
  void ResendCancellation(const Record& record, Progress& progress);
  void AdvanceOffer(const Record& record, const Progress& progress);
  void AdvanceHandover(const Record& record, MessageKind destination, Progress& progress);
  void HandleRefusal(const Record& record, const proto::CellMessage& message);
  void HandleDestinationDown(const Record& record, const proto::PlacementStatus* source);
  void Commit(Record record, uint32_t pause_us);
  void RecordCompletedMoves(std::vector<proto::CompletedMove> moves);
  void Resume(Record record, const absl::Status& status);
  void HandleOwnershipReply(Record record, const proto::CellMessage& message);
  void CheckForwardingRecords();

  Context& context_;
  Ledger& ledger_;
  CellState& state_;
  RequestLog& requests_;
  Lifecycle& lifecycle_;
  UsageMeter& usage_;
  std::map<AllocationId, Progress> progress_;
  std::deque<proto::CompletedMove> recent_moves_;
  TimePoint forwarding_check_time_;
  AllocationId forwarding_cursor_ = 0;
};

}  // namespace capsule::allocator
