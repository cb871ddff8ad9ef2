// Reads the live pins of a load balancer from its switch, with one capsule for each row. A snapshot
// would pause the allocation.
//
// The scan's position is a 32-bit hash with its bits reversed. Under linear hashing each row is an
// interval of positions at any row count, so no resize moves a pin behind the scan.
#pragma once

#include "capsule/channel.h"
#include "services/pin_history.h"

namespace capsule::services {

// Not thread-safe.
class PinScanner {
 public:
  // Discards the progress unless it is for the same arguments, which are those of a PinHistory.
  void SetTarget(uint32_t epoch, uint64_t pool_version, uint64_t scan_number = 0);
  // Blocks while it reads the next rows. Returns every pin once it has read the last one. `channel`
  // must have no pending capsule.
  std::optional<ScannedPins> ReadRows(const Allocation& allocation, Channel& channel);
  // When ReadRows is due.
  TimePoint next_read_time() const { return next_read_time_; }
  // Whether the switch has lacked the target pool version in several consecutive reads.
  bool IsPoolOverdue() const;

 private:
  struct Progress {
    uint64_t next_position = 0;
    // Of the larger way, in the latest reply.
    uint32_t row_count = 1;
    ScannedPins pins;
  };

  // Returns the position after the rows of `completion`, or nothing if they must be read again.
  std::optional<uint64_t> RecordReply(const Completion& completion, TimePoint send_time);

  bool lacks_pool_ = false;
  uint32_t epoch_ = 0;
  uint64_t pool_version_ = 0;
  uint64_t scan_number_ = 0;
  Progress progress_;
  TimePoint next_read_time_;
  // Between reads. Grows when the tenant's whole burst is used, to leave the rate to the traffic.
  Duration throttling_delay_{};
  // Doubles with each consecutive failure.
  Duration retry_delay_{};
};

}  // namespace capsule::services
