// A timer that tenants share with their relay. It wakes them if the relay stalls.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "base/file.h"
#include "base/timing.h"
#include "relay/release_queue.h"

namespace capsule::relay {

using Watchdog = std::shared_ptr<FileDescriptor>;

Watchdog StartWatchdog(Duration timeout);
// Also clears an expiry.
void RestartWatchdog(const FileDescriptor& watchdog, Duration timeout);

// The watchdogs that a thread of the agent keeps from expiring. Not thread-safe.
class WatchdogSet {
 public:
  // `release_queue` must outlive the set.
  explicit WatchdogSet(ReleaseQueue& release_queue) : release_queue_(release_queue) {}

  // Lanes with the same `owner` and tenant share a watchdog, because any holder can change it.
  Watchdog GetWatchdog(const void* owner, uint32_t tenant_id, TimePoint now);

  // Restarts a few of those that are due, so that no frame waits for all of them, and any that
  // could not wait for the next call.
  void RestartDueWatchdogs(TimePoint now);
  TimePoint GetNextRestartTime() const {
    return entries_.empty() ? TimePoint::max() : entries_.front().restart_time;
  }

 private:
  using Key = std::pair<const void*, uint32_t>;

  struct Entry {
    Key key;
    Watchdog watchdog;
    TimePoint restart_time;
  };

  ReleaseQueue& release_queue_;
  // In the order of their times.
  std::deque<Entry> entries_;
  // With the number of lanes that have got it.
  absl::flat_hash_map<Key, std::pair<std::weak_ptr<FileDescriptor>, int>> newest_watchdogs_;
};

}  // namespace capsule::relay
