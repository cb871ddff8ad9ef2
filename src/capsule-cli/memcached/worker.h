// One thread of the front end: an event loop over client connections.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "memcached/poller.h"
#include "memcached/session.h"

namespace capsule::memcached {

// Each turn of the loop sends the capsules of all its sessions together, and so their requests to
// the origin. See journal/memcached-front-end.md. Thread-safe.
class Worker {
 public:
  // `shared` and `lock` must outlive the worker.
  static absl::StatusOr<std::unique_ptr<Worker>> Start(SharedCache& shared, const OriginLock& lock,
                                                       uint32_t worker_count,
                                                       Duration busy_poll_time);
  // Closes every connection.
  ~Worker();

  void AddConnection(FileDescriptor socket);
  uint32_t GetConnectionCount() const { return connection_count_; }

 private:
  Worker(SharedCache& shared, const OriginLock& lock, uint32_t worker_count,
         std::unique_ptr<Channel> channel, Duration busy_poll_time);

  void Run();
  std::span<const epoll_event> WaitForEvents(int timeout_ms);
  void DispatchEvents(int timeout_ms);
  void StartSessions();
  void AdvanceSessions();
  void CheckOriginConnections();
  void RemoveConnection();

  const Duration busy_poll_time_;
  // Whether the last wait ended within busy_poll_time_: [0] for a client, and [1] for a reply.
  std::array<bool, 2> was_wait_short_{};
  // Polling is suspended until then, because another process kept the core.
  TimePoint poll_resume_time_;
  Poller poller_;
  ItemCache cache_;
  WorkerContext context_;
  OriginConnection origin_;
  ConnectionPool pool_;
  absl::flat_hash_map<Session*, std::unique_ptr<Session>> sessions_;
  std::vector<Session*> advancing_sessions_;

  // An eventfd that announces new_sockets_ and is_stopping_.
  FileDescriptor wakeup_;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::vector<FileDescriptor> new_sockets_;
  std::atomic<uint32_t> connection_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::jthread thread_;
};

// Sends `error_line` if the socket has room, and closes it.
void RefuseConnection(FileDescriptor socket, std::string_view error_line);

}  // namespace capsule::memcached
