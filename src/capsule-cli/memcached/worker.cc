#include "memcached/worker.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <functional>

#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::memcached {
namespace {

int GetTimeoutMs(TimePoint deadline) {
  if (deadline == TimePoint::max()) return -1;
  const Duration remaining = std::max(deadline - Clock::now(), Duration());
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(remaining).count());
}

}  // namespace

void RefuseConnection(FileDescriptor socket, std::string_view error_line) {
  TcpStream stream(std::move(socket));
  stream.output().append(error_line).append("\r\n");
  stream.SendWithoutWaiting().IgnoreError();
}

absl::StatusOr<std::unique_ptr<Worker>> Worker::Start(SharedCache& shared, const OriginLock& lock,
                                                      uint32_t worker_count,
                                                      Duration busy_poll_time) {
  CAPSULE_ASSIGN_OR_RETURN(auto channel, ItemCache::OpenChannel());
  std::unique_ptr<Worker> worker(
      new Worker(shared, lock, worker_count, std::move(channel), busy_poll_time));
  CAPSULE_RETURN_IF_ERROR(worker->poller_.AddReadable(worker->wakeup_.get(), &worker->wakeup_));
  CAPSULE_RETURN_IF_ERROR(
      worker->poller_.AddReadable(worker->cache_.channel().GetFileDescriptor(), &worker->cache_));
  CAPSULE_RETURN_IF_ERROR(worker->origin_.EnsureConnected());
  worker->thread_ = std::jthread(&Worker::Run, worker.get());
  return worker;
}

Worker::Worker(SharedCache& shared, const OriginLock& lock, uint32_t worker_count,
               std::unique_ptr<Channel> channel, Duration busy_poll_time)
    : busy_poll_time_(busy_poll_time),
      cache_(shared, lock, std::move(channel)),
      context_{shared, lock, cache_, poller_},
      origin_(context_),
      pool_(context_, worker_count),
      wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Worker::~Worker() {
  is_stopping_ = true;
  eventfd_write(wakeup_.get(), 1);
}

void Worker::AddConnection(FileDescriptor socket) {
  ++connection_count_;
  context_.shared.statistics.Add(kOpenConnections, 1);
  context_.shared.statistics.Add(kAcceptedConnections, 1);
  const std::scoped_lock lock(mutex_);
  new_sockets_.push_back(std::move(socket));
  eventfd_write(wakeup_.get(), 1);
}

void Worker::RemoveConnection() {
  --connection_count_;
  context_.shared.statistics.Add(kOpenConnections, -1);
}

void Worker::Run() {
  TimePoint deadline = TimePoint::max();
  while (!is_stopping_) {
    DispatchEvents(GetTimeoutMs(deadline));
    CheckOriginConnections();
    cache_.PublishCounts();
    AdvanceSessions();
    cache_.Flush();
    deadline = cache_.channel().GetNextDeadline().value_or(TimePoint::max());
    absl::erase_if(context_.unflushed_connections, std::mem_fn(&OriginConnection::Flush));
    deadline = std::min(deadline, context_.progress_check_time);
    if (!context_.unflushed_connections.empty()) {
      deadline = std::min(deadline, Clock::now() + kLockPollInterval);
    }
    if (!context_.ready_sessions.empty()) deadline = TimePoint();
  }
}

// A sleep and its wake-up take longer than a round trip to the switch.
std::span<const epoll_event> Worker::WaitForEvents(int timeout_ms) {
  if (timeout_ms == 0) return poller_.Wait(0);
  const bool awaits_reply = cache_.channel().GetPendingCount() > 0 || origin_.HasPendingRequests();
  bool& was_short = was_wait_short_[awaits_reply ? 1 : 0];
  TimePoint now = Clock::now();
  const TimePoint poll_end = now + busy_poll_time_;
  while (was_short && now >= poll_resume_time_ && now < poll_end) {
    if (const auto events = poller_.Wait(0); !events.empty()) return events;
    std::this_thread::yield();
    // A thread that sleeps can preempt a busy process, and one that yields waits for its time
    // slice.
    const TimePoint yield_time = std::exchange(now, Clock::now());
    if (now - yield_time > kMaxYieldTime) poll_resume_time_ = now + kPollSuspensionTime;
  }
  const std::span<const epoll_event> events = poller_.Wait(timeout_ms);
  was_short = Clock::now() < poll_end;
  return events;
}

void Worker::DispatchEvents(int timeout_ms) {
  const std::span<const epoll_event> events = WaitForEvents(timeout_ms);
  cache_.Refresh();
  bool has_capsule_work =
      cache_.channel().GetNextDeadline().value_or(TimePoint::max()) <= Clock::now();
  bool has_new_sockets = false;
  for (const epoll_event& event : events) {
    if (event.data.ptr == &cache_) {
      has_capsule_work = true;
    } else if (event.data.ptr == &wakeup_) {
      has_new_sockets = true;
    } else {
      static_cast<EventHandler*>(event.data.ptr)->HandleEvents(event.events);
    }
  }
  if (has_capsule_work) cache_.Poll();
  if (has_new_sockets) StartSessions();
}

void Worker::StartSessions() {
  eventfd_t wakeup_count = 0;
  eventfd_read(wakeup_.get(), &wakeup_count);
  std::vector<FileDescriptor> sockets;
  {
    const std::scoped_lock lock(mutex_);
    sockets.swap(new_sockets_);
  }
  if (sockets.empty()) return;
  const absl::Status status = origin_.EnsureConnected();
  for (FileDescriptor& socket : sockets) {
    if (status.ok()) {
      const int descriptor = socket.get();
      auto session = std::make_unique<Session>(std::move(socket), context_, origin_, pool_);
      if (Session* owner = session.get();
          poller_.AddStream(descriptor, static_cast<EventHandler*>(owner)).ok()) {
        sessions_.emplace(owner, std::move(session));
        continue;
      }
    } else {
      RefuseConnection(std::move(socket), fmt::format("SERVER_ERROR {}", GetMessage(status)));
    }
    RemoveConnection();
  }
}

void Worker::AdvanceSessions() {
  advancing_sessions_.swap(context_.ready_sessions);
  for (Session* session : advancing_sessions_) {
    if (session->ProcessCommands()) continue;
    RemoveConnection();
    sessions_.erase(session);
  }
  advancing_sessions_.clear();
}

void Worker::CheckOriginConnections() {
  const TimePoint now = cache_.now();
  if (now < context_.progress_check_time) return;
  context_.progress_check_time = TimePoint::max();
  for (OriginConnection* connection : context_.connections) {
    connection->CheckProgress(now);
    if (connection->NeedsProgressCheck()) {
      context_.progress_check_time = now + kProgressCheckInterval;
    }
  }
}

}  // namespace capsule::memcached
