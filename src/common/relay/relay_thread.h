// Runs a Relay on a thread of its own.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "relay/relay.h"

namespace capsule::relay {

// Thread-safe.
class RelayThread {
 public:
  // Under load the thread polls for `busy_poll_duration` after each frame, yielding its core. It
  // handles no signal.
  RelayThread(Relay::Kind kind, Duration busy_poll_duration);
  ~RelayThread();

  void AddClient(LaneClient client);

 private:
  void Run(Relay::Kind kind, Duration busy_poll_duration);
  void TakeClients(Relay& relay, TimePoint now);

  const FileDescriptor wakeup_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_clients_ = false;
  std::mutex mutex_;
  // `mutex_` guards it.
  std::vector<LaneClient> clients_;
  std::thread thread_;
};

}  // namespace capsule::relay
