// Runs a Relay on a thread of its own.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/thread.h"
#include "relay/relay.h"

namespace capsule::relay {

// Thread-safe.
class RelayThread {
 public:
  // Under load the thread polls for `busy_poll_duration` after each frame, yielding its core. It
  // handles no signal. Fails if the process lacks a thread or descriptors.
  static absl::StatusOr<std::unique_ptr<RelayThread>> Start(
      Relay::Kind kind, Duration busy_poll_duration,
      Relay::LinkEndHandler handle_link_end = nullptr);
  ~RelayThread();

  void AddClient(LaneClient client);

 private:
  RelayThread();

  void Run(Relay& relay, Duration busy_poll_duration);
  void TakeClients(Relay& relay, TimePoint now);

  const FileDescriptor wakeup_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_clients_ = false;
  std::mutex mutex_;
  // `mutex_` guards it.
  std::vector<LaneClient> clients_;
  Thread thread_;
};

}  // namespace capsule::relay
