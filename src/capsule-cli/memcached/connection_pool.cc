#include "memcached/connection_pool.h"

#include "memcached/session.h"

namespace capsule::memcached {

void ConnectionPool::RequestConnection(Session& session) {
  waiting_sessions_.push_back(&session);
  ServeWaitingSessions();
}

void ConnectionPool::ReleaseConnection(const Session& session,
                                       std::unique_ptr<OriginConnection> connection) {
  --lent_count_;
  connection->SetOwner(nullptr);
  if (connection->IsReusable()) {
    idle_connections_[session.IsBinary() ? 1 : 0].push_back(std::move(connection));
  }
  ServeWaitingSessions();
}

void ConnectionPool::ServeWaitingSessions() {
  const size_t limit = std::max(context_.shared.monitor.GetConnectionLimit() / 2 / pool_count_, 1U);
  while (!waiting_sessions_.empty() && lent_count_ < limit) {
    Session& session = *waiting_sessions_.front();
    waiting_sessions_.pop_front();
    ++lent_count_;
    auto& matching = idle_connections_[session.IsBinary() ? 1 : 0];
    auto& others = idle_connections_[session.IsBinary() ? 0 : 1];
    if (matching.empty()) {
      others.resize(std::min(others.size(), limit - lent_count_));
      matching.push_back(std::make_unique<OriginConnection>(context_, &session));
    }
    matching.back()->SetOwner(&session);
    session.SendOnConnection(std::move(matching.back()));
    matching.pop_back();
  }
}

}  // namespace capsule::memcached
