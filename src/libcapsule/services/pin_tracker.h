// Keeps the PinHistory of a load balancer current: it applies every record that the process
// receives, and a background thread scans the switch while the history needs that.
#pragma once

#include <atomic>
#include <memory>

#include "services/pin_history.h"

namespace capsule::services {

// The trackers of handles with the same Allocation::GetHandleHash share a history. Thread-safe.
class PinTracker {
 public:
  explicit PinTracker(Allocation allocation);
  PinTracker(const PinTracker&) = delete;
  PinTracker& operator=(const PinTracker&) = delete;
  ~PinTracker();

  // PinHistory::FindBackend for the latest epoch.
  std::optional<uint32_t> FindBackend(Word flow_hash, uint32_t hashed_backend, BackendSet backends,
                                      std::chrono::milliseconds idle_timeout,
                                      bool ignores_overrides) const;
  bool MayHaveBeenRemoved(uint32_t backend) const;
  // For a record that the handle may have received while the constructor ran.
  static void ApplyRecord(uint32_t handle_hash, const AllocationInfo& info);
  // A bypassed packet does not renew its pin in the switch. TimePoint() once the idle timeout has
  // passed. Shared like the history.
  std::atomic<TimePoint>& last_bypass_time() const { return *last_bypass_time_; }

 private:
  const Allocation allocation_;
  std::shared_ptr<std::atomic<TimePoint>> last_bypass_time_;
};

}  // namespace capsule::services
