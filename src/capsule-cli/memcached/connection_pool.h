// The origin connections that one worker lends to batches which cannot share a connection.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "memcached/origin_connection.h"

namespace capsule::memcached {

// All pools together use at most half of the connections that the origin accepts, so that the lock
// can always connect. Not thread-safe.
class ConnectionPool {
 public:
  // `context` must outlive the pool.
  ConnectionPool(WorkerContext& context, uint32_t pool_count)
      : context_(context), pool_count_(pool_count) {}

  // Calls Session::SendOnConnection, now or from a later ReleaseConnection.
  void RequestConnection(Session& session);
  // Takes back the connection of `session`, which has no request on it.
  void ReleaseConnection(const Session& session, std::unique_ptr<OriginConnection> connection);

 private:
  void ServeWaitingSessions();

  WorkerContext& context_;
  const uint32_t pool_count_;
  // Of the text protocol and of the binary protocol.
  std::array<std::vector<std::unique_ptr<OriginConnection>>, 2> idle_connections_;
  size_t lent_count_ = 0;
  std::deque<Session*> waiting_sessions_;
};

}  // namespace capsule::memcached
