// What the copies of one Allocation share, apart from their tracker: the adopted epoch.
#pragma once

#include <atomic>
#include <memory>

#include "capsule/allocation.h"

namespace capsule::client {

// Thread-safe. AllocationTracker makes them.
class HandleState : public std::enable_shared_from_this<HandleState> {
 public:
  HandleState(std::shared_ptr<AllocationTracker> tracker, uint32_t epoch)
      : tracker_(std::move(tracker)), adopted_epoch_(epoch) {}
  HandleState(const HandleState&) = delete;
  HandleState& operator=(const HandleState&) = delete;
  ~HandleState();

  // Null for a null `state`.
  static Allocation MakeHandle(std::shared_ptr<HandleState> state);
  // A new handle in the adopted epoch of `allocation`, which does not follow its later adoptions.
  static Allocation DetachHandle(const Allocation& allocation);
  // Whether one Client opened both for the same allocation.
  static bool HaveSameTracker(const Allocation& first, const Allocation& second) {
    return first.tracker_ == second.tracker_;
  }

  // At most the adopted epoch of the tracker's route.
  uint32_t adopted_epoch() const { return adopted_epoch_; }

 private:
  friend class AllocationTracker;

  const std::shared_ptr<AllocationTracker> tracker_;
  // Changes under the tracker's lock.
  std::atomic<uint32_t> adopted_epoch_;
};

}  // namespace capsule::client
