// Sends changes as a front end does, with late copies and cancellations at any step. All copies
// must get one result (A4), and a cancellation must say whether that result is CANCELLED (A12).
#pragma once

#include <list>
#include <memory>

#include "allocator/attempt_sequence.h"
#include "simulation/world.h"

namespace capsule::simulation {

class RetryChecker {
 public:
  explicit RetryChecker(World& world) : world_(world) {}

  // The call gets the response of the first copy to be answered.
  std::shared_ptr<allocator::Call> Submit(proto::CellRequest request,
                                          const std::string& request_id);

  // Call it once for each step.
  void Step();
  bool IsIdle() const { return copies_.empty() && cancellations_.empty(); }

 private:
  using CallPointer = std::shared_ptr<allocator::Call>;

  struct Copy {
    CallPointer change;
    TimePoint start_time;
    allocator::AttemptSequence attempts;
    CallPointer attempt = nullptr;
  };
  struct Cancellation {
    CallPointer change;
    TimePoint start_time;
    allocator::CancellationSequence sequence;
    // By cell. Null until it is sent.
    std::vector<CallPointer> calls = {};
    std::optional<absl::Status> status = std::nullopt;
  };

  TimePoint DrawStartTime();
  // These return true once the call is answered and checked.
  bool AdvanceCopy(Copy& copy);
  bool AdvanceCancellation(Cancellation& cancellation);
  void PollCells(Cancellation& cancellation);

  World& world_;
  std::list<Copy> copies_;
  std::list<Cancellation> cancellations_;
};

}  // namespace capsule::simulation
