// Keeps the PinHistory of a load balancer current: it applies every record that the process
// receives, and a background thread scans the switch while the history needs that.
#pragma once

#include "services/pin_history.h"

namespace capsule::services {

// The trackers of one allocation share its history. Thread-safe.
class PinTracker {
 public:
  explicit PinTracker(Allocation allocation);
  PinTracker(const PinTracker&) = delete;
  PinTracker& operator=(const PinTracker&) = delete;
  ~PinTracker();

  // PinHistory::FindBackend for the latest epoch.
  std::optional<uint32_t> FindBackend(Word flow_hash, uint32_t hashed_backend, BackendSet backends,
                                      std::chrono::milliseconds idle_timeout) const;
  bool MayHaveBeenRemoved(uint32_t backend) const;
  // For a record that the handle may have received while the constructor ran.
  static void ApplyRecord(const AllocationInfo& info);

 private:
  const Allocation allocation_;
};

}  // namespace capsule::services
