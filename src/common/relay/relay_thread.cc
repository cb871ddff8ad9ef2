#include "relay/relay_thread.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <csignal>

#include "relay/limits.h"
#include "wire/udp_socket.h"

namespace capsule::relay {

RelayThread::RelayThread(Relay::Kind kind, Duration busy_poll_duration)
    : wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  sigset_t signals;
  sigset_t previous_signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, &previous_signals);
  thread_ = std::thread([=, this] { Run(kind, busy_poll_duration); });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

RelayThread::~RelayThread() {
  is_stopping_ = true;
  eventfd_write(wakeup_.get(), 1);
  thread_.join();
}

void RelayThread::AddClient(LaneClient client) {
  const std::scoped_lock lock(mutex_);
  clients_.push_back(std::move(client));
  has_clients_ = true;
  eventfd_write(wakeup_.get(), 1);
}

void RelayThread::TakeClients(Relay& relay, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  has_clients_ = false;
  for (LaneClient& client : std::exchange(clients_, {})) relay.AddClient(std::move(client), now);
}

void RelayThread::Run(Relay::Kind kind, Duration busy_poll_duration) {
  pthread_setname_np(pthread_self(), "capsule-relay");
  Relay relay(kind);
  TimePoint interval_end;
  TimePoint frame_time;
  size_t interval_frame_count = 0;
  bool has_load = false;
  while (!is_stopping_.load(std::memory_order_relaxed)) {
    const TimePoint now = Clock::now();
    if (has_clients_.load(std::memory_order_relaxed)) TakeClients(relay, now);
    if (now >= interval_end) {
      interval_end = now + kPollingRateInterval;
      has_load = std::exchange(interval_frame_count, 0) >= kMinPollingFrameCount;
    }
    if (const size_t frame_count = relay.ServeTurn(now); frame_count > 0) {
      interval_frame_count += frame_count;
      frame_time = now;
    } else if (has_load && now < frame_time + busy_poll_duration) {
      std::this_thread::yield();
    } else {
      std::array<pollfd, 2> requests = {
          {{relay.descriptor(), POLLIN, 0}, {wakeup_.get(), POLLIN, 0}}};
      wire::WaitForEvents(requests, relay.PrepareToSleep() - now);
      eventfd_t count = 0;
      if (requests[1].revents != 0) eventfd_read(wakeup_.get(), &count);
    }
  }
}

}  // namespace capsule::relay
