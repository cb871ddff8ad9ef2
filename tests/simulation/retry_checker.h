// Sends changes as a front end does, with late copies and cancellations at any step. All copies
// must get one result (A4), and a cancellation must say whether that result is CANCELLED (A12).
#pragma once

#include <list>
#include <memory>

#include "simulation/world.h"

namespace capsule::simulation {

class RetryChecker {
 public:
  explicit RetryChecker(World& world) : world_(world) {}

  // The call gets the response of the first copy to be answered.
  std::shared_ptr<allocator::Call> Submit(proto::LedgerRequest request,
                                          const std::string& request_id);

  // Call it once for each step.
  void Step();
  bool IsIdle() const { return copies_.empty() && cancellations_.empty(); }

 private:
  using CallPointer = std::shared_ptr<allocator::Call>;

  // Of a change, or of its cancellation.
  struct Copy {
    CallPointer change;
    TimePoint start_time;
    proto::LedgerRequest request;
    CallPointer call = nullptr;
  };

  TimePoint DrawStartTime();
  // Sends the copy at its start time. Returns whether it has been answered.
  bool Poll(Copy& copy);
  // These return true once the call is answered and checked.
  bool AdvanceCopy(Copy& copy);
  bool AdvanceCancellation(Copy& cancellation);

  World& world_;
  std::list<Copy> copies_;
  std::list<Copy> cancellations_;
};

}  // namespace capsule::simulation
