// Keeps a second front end away from an origin, because neither would see the other's writes.
#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/notification.h>

#include <atomic>
#include <memory>
#include <thread>

#include "memcached/origin_monitor.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// The lock is a connection to the origin, because an item would change the origin's counters and
// cas values, and clients could overwrite, flush or evict it. The holder marks its connection by
// leaving it in the data block of an invalid command, which `stats conns` shows as conn_swallow,
// and renews the mark continually.
//
// The origin may close the connection at any time. So the lock is valid only for a short lease
// after each renewal, and a new holder must see no other recent mark for that long. Thread-safe.
class OriginLock {
 public:
  // Waits for the mark of a holder that is paused or cut off to age. `monitor` must outlive the
  // lock.
  static absl::StatusOr<std::unique_ptr<OriginLock>> Acquire(Address origin_address,
                                                             OriginMonitor& monitor);
  // Releases the lock.
  ~OriginLock();

  // While this is false, no item may be served from the cache and no command sent to the origin.
  bool IsHeld(TimePoint now) const { return now < lease_deadline_.load(); }
  // For how long the lock has been held without interruption. 0 if it is not held.
  Duration GetHeldTime(TimePoint now) const {
    return IsHeld(now) ? now - lease_start_time_.load() : Duration();
  }
  // An error once another front end has taken the lock. That is final.
  absl::Status GetStatus() const { return is_lost_ ? loss_status_ : absl::OkStatus(); }

 private:
  OriginLock(Address origin_address, OriginMonitor& monitor)
      : origin_address_(origin_address), monitor_(monitor) {}

  // kAlreadyExists: another front end holds the lock.
  absl::Status Renew();
  absl::Status RenewMark();
  // Returns whether every other holder's lease has ended.
  absl::StatusOr<bool> CheckOtherMarks();
  void RenewUntilStopped();

  const Address origin_address_;
  OriginMonitor& monitor_;

  std::unique_ptr<TcpStream> marked_stream_;
  bool is_acquiring_ = true;
  // When the last renewal of the mark started.
  TimePoint mark_time_;
  // While the lock is being acquired: since when the origin has shown another mark, or none.
  std::optional<TimePoint> conflict_start_time_;
  std::optional<TimePoint> vacancy_start_time_;
  std::atomic<TimePoint> lease_start_time_;
  std::atomic<TimePoint> lease_deadline_;
  // Written once, before is_lost_.
  absl::Status loss_status_;
  std::atomic<bool> is_lost_ = false;
  absl::Notification stop_;
  std::thread thread_;
};

}  // namespace capsule::memcached
