// Keeps a second front end away from an origin, because neither would see the other's writes.
#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/notification.h>

#include <atomic>
#include <memory>
#include <string>
#include <thread>

#include "memcached/coherence.h"
#include "memcached/command.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// The lock is an item in the origin that names its holder and expires unless it is renewed. The
// origin may also drop it at any time. So it is valid only for a short lease after each renewal,
// and a new holder waits for that long before it serves. Thread-safe.
class OriginLock {
 public:
  // Waits for the item of a holder that was killed to expire. `holder_name` is for the error that
  // another front end reports. `coherence` must outlive the lock.
  static absl::StatusOr<std::unique_ptr<OriginLock>> Acquire(Address origin_address,
                                                             std::string_view holder_name,
                                                             Coherence& coherence);
  // Releases the lock.
  ~OriginLock();

  // While this is false, no item may be served from the cache and no command sent to the origin.
  bool IsHeld(TimePoint now) const { return now < lease_deadline_.load(); }
  // An error once another front end has taken the lock. That is final.
  absl::Status GetStatus() const { return is_lost_ ? loss_status_ : absl::OkStatus(); }
  // Must follow a flush_all, which deletes the item.
  Command GetRestoreCommand() const;

 private:
  OriginLock(Address origin_address, std::string_view holder_name, Coherence& coherence);

  // kAlreadyExists: another front end holds the lock.
  absl::Status Renew();
  absl::Status ExchangeRenewal();
  // Absent when the item does not exist.
  absl::StatusOr<std::optional<std::string_view>> ReadItem();
  void RenewUntilStopped();

  const Address origin_address_;
  Coherence& coherence_;
  // The item's data, with its CRLF, and the command line that creates it.
  const std::string data_;
  const std::string add_line_;

  std::unique_ptr<TcpStream> origin_;
  // When the lease of any previous holder has ended.
  TimePoint takeover_time_;
  std::atomic<TimePoint> lease_deadline_;
  // Written once, before is_lost_.
  absl::Status loss_status_;
  std::atomic<bool> is_lost_ = false;
  absl::Notification stop_;
  std::thread thread_;
};

}  // namespace capsule::memcached
