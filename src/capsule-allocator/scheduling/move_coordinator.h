// Runs the moves. The switches hand over by themselves, and the coordinator records how that ended:
//
//   destination   source                 outcome
//   activated     any                    commit
//   receiving     down, or timed out     cancel at the destination
//   receiving     down for 500 ms        loss
//   cancelled     live / down            resume at the source / loss
//   down          live                   cancel at the source, then:
//   down          never sealed           resume at the source
//   down          sealed, or down        loss
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "scheduling/lifecycle.h"

namespace capsule::allocator {

// kCancelled: it has never served and never will. kDown: it may have served.
enum class DestinationState { kReceiving, kActivated, kCancelled, kDown };

class MoveCoordinator {
 public:
  MoveCoordinator(Context& context, Ledger& ledger, LedgerState& state, RequestLog& requests,
                  Lifecycle& lifecycle);

  // Wakes the moves in progress.
  void Tick();

  // Takes at most one step. `record` is current and has a move.
  void AdvanceMove(const Record& record);

  // Takes the answers to MoveCancellations.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);

  // See CellStatus.recent_moves.
  const std::deque<proto::CompletedMove>& recent_moves() const { return recent_moves_; }

 private:
  // In memory only. A new leader restarts the timers .
  struct Progress {
    uint32_t move_version = 0;
    TimePoint deadline;
    std::optional<TimePoint> activation_time;
    TimePoint resend_time;
    // From an answer to a MoveCancellation.
    DestinationState reported_state = DestinationState::kReceiving;
  };

  Progress& GetProgress(const Record& record);
  void ResendCancellation(const Record& record, Progress& progress);
  void HandleDestinationDown(const Record& record, const proto::PlacementStatus* source);
  void Commit(Record record, uint32_t pause_us);
  void RecordCompletedMoves(std::vector<proto::CompletedMove> moves);
  void Resume(Record record, const absl::Status& status);

  Context& context_;
  Ledger& ledger_;
  LedgerState& state_;
  RequestLog& requests_;
  Lifecycle& lifecycle_;
  std::map<AllocationId, Progress> progress_;
  std::deque<proto::CompletedMove> recent_moves_;
};

}  // namespace capsule::allocator
