#include "relay/relay_thread.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <thread>

#include "base/status.h"
#include "relay/limits.h"
#include "wire/udp_socket.h"

namespace capsule::relay {

RelayThread::RelayThread() : wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

absl::StatusOr<std::unique_ptr<RelayThread>> RelayThread::Start(
    Relay::Kind kind, Duration busy_poll_duration, Relay::LinkEndHandler handle_link_end) {
  std::unique_ptr<RelayThread> result(new RelayThread());
  auto relay = std::make_unique<Relay>(kind, std::move(handle_link_end));
  if (!result->wakeup_.is_open() || !relay->has_descriptors())
    return MakeError(absl::StatusCode::kResourceExhausted, "a relay thread lacks descriptors");
  absl::StatusOr<Thread> thread = Thread::Start(
      "capsule-relay", [self = result.get(), relay = std::move(relay), busy_poll_duration] {
        self->Run(*relay, busy_poll_duration);
      });
  if (!thread.ok()) return thread.status();
  result->thread_ = *std::move(thread);
  return result;
}

RelayThread::~RelayThread() {
  is_stopping_ = true;
  eventfd_write(wakeup_.get(), 1);
  thread_.Join();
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

void RelayThread::Run(Relay& relay, Duration busy_poll_duration) {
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
