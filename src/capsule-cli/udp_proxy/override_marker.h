// Keeps the override mark (services/stored_pool.h) in a balancer's metadata while this proxy pins
// flows to other servers than the pool selects. Other proxies then wait for a silent switch.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/timing.h"
#include "capsule/allocation.h"

namespace capsule::udp_proxy {

// Not thread-safe. No method blocks.
class OverrideMarker {
 public:
  explicit OverrideMarker(Allocation allocation) : allocation_(std::move(allocation)) {}

  // Returns whether a flow may be given another server now. If not, Maintain obtains the mark.
  // If the allocators do not confirm the mark within a timeout, returns true until they do.
  bool RequestOverride(TimePoint now);
  // The switch has stored such a pin by `now`. A scan after the mark's removal will find it.
  void RecordOverride(TimePoint now);
  // Sets the mark while it is needed, and otherwise removes it, whichever proxy has set it.
  void Maintain(TimePoint now);

 private:
  // As far as the handle knows.
  bool HasMark();

  const Allocation allocation_;
  TimePoint need_end_time_;
  // Of the latest RecordOverride, until a later read has shown the mark.
  std::optional<TimePoint> unmarked_pin_time_;
  // Of the first RequestOverride since the mark was last confirmed.
  std::optional<TimePoint> first_request_time_;
  uint64_t revision_ = 0;
  bool has_mark_ = false;
  // Another proxy may need the mark, so it is removed at most once in each hold duration.
  TimePoint earliest_removal_time_;
  TimePoint next_update_time_;
  // Shared with the callback of an update, which runs on another thread.
  const std::shared_ptr<std::atomic<bool>> is_update_pending_ =
      std::make_shared<std::atomic<bool>>();
};

}  // namespace capsule::udp_proxy
