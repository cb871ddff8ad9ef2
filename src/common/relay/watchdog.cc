#include "relay/watchdog.h"

#include <sys/timerfd.h>

#include "relay/limits.h"

namespace capsule::relay {
namespace {

// The kernel limits the paths from one file through nested epoll instances, to as few as 50.
constexpr int kMaxLanesPerWatchdog = 16;
// Each takes about 2 us.
constexpr int kMaxRestartsPerCall = 8;
constexpr Duration kMaxRestartDelay = kWatchdogInterval / 4;

}  // namespace

Watchdog StartWatchdog(Duration timeout) {
  auto watchdog =
      std::make_shared<FileDescriptor>(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  RestartWatchdog(*watchdog, timeout);
  return watchdog;
}

void RestartWatchdog(const FileDescriptor& watchdog, Duration timeout) {
  const int64_t timeout_ns = timeout / std::chrono::nanoseconds(1);
  const itimerspec setting{{}, {timeout_ns / 1'000'000'000, timeout_ns % 1'000'000'000}};
  timerfd_settime(watchdog.get(), 0, &setting, nullptr);
}

Watchdog WatchdogSet::GetWatchdog(const void* owner, uint32_t tenant_id, TimePoint now) {
  const Key key(owner, tenant_id);
  auto& [newest, lane_count] = newest_watchdogs_[key];
  if (!newest.expired() && ++lane_count <= kMaxLanesPerWatchdog) return newest.lock();
  lane_count = 1;
  entries_.push_back({key, StartWatchdog(kWatchdogTimeout), now + kWatchdogInterval});
  newest = entries_.back().watchdog;
  return entries_.back().watchdog;
}

void WatchdogSet::RestartDueWatchdogs(TimePoint now) {
  for (int count = 0;
       (count < kMaxRestartsPerCall ? now : now - kMaxRestartDelay) >= GetNextRestartTime();
       ++count) {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    if (entry.watchdog.use_count() == 1) {
      newest_watchdogs_.erase(entry.key);
      release_queue_.Add(std::move(entry.watchdog));
      continue;
    }
    RestartWatchdog(*entry.watchdog, kWatchdogTimeout);
    entry.restart_time = now + kWatchdogInterval;
    entries_.push_back(std::move(entry));
  }
}

}  // namespace capsule::relay
