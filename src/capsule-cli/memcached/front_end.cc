#include "memcached/front_end.h"

#include <sys/socket.h>

#include <algorithm>
#include <functional>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "services/tables.h"

namespace capsule::memcached {
namespace {

// Sets the port of `address`.
absl::StatusOr<FileDescriptor> Listen(Address& address) {
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  sockaddr_in local = address.ToSockaddr();
  socklen_t length = sizeof(local);
  auto* generic = reinterpret_cast<sockaddr*>(&local);
  if (bind(listener.get(), generic, length) != 0 || listen(listener.get(), SOMAXCONN) != 0 ||
      getsockname(listener.get(), generic, &length) != 0) {
    return MakeErrnoError("cannot listen on {}", address.ToString());
  }
  address = Address::FromSockaddr(local);
  return listener;
}

}  // namespace

absl::StatusOr<std::unique_ptr<FrontEnd>> FrontEnd::Start(const FrontEndOptions& options) {
  const std::optional<services::CacheLayout> shape = services::FindCacheLayout(options.tables);
  if (!shape || shape->key_bytes < kMaxKeyBytes) {
    return MakeInvalidArgument("tables must be those of a cache with key_bytes {}", kMaxKeyBytes);
  }
  if (options.max_age.count() < 1 || options.max_age > kMaxAgeLimit) {
    return MakeInvalidArgument("max_age is {} s, but must be from 1 s to {} hours",
                               options.max_age.count(), kMaxAgeLimit.count());
  }
  if (options.thread_count < 1 || options.thread_count > kMaxThreadCount) {
    return MakeInvalidArgument("thread_count is {}, but must be from 1 to {}", options.thread_count,
                               kMaxThreadCount);
  }
  std::unique_ptr<FrontEnd> server(new FrontEnd);
  server->address_ = options.listen_address;
  CAPSULE_ASSIGN_OR_RETURN(server->listener_, Listen(server->address_));
  server->shared_.reset(new SharedCache{services::CachePrograms::Get(*shape), options.cache,
                                        options.max_age, server->address_, options.origin_address});
  server->shared_->statistics.Add(kMaxConnections, options.max_connection_count);
  CAPSULE_ASSIGN_OR_RETURN(server->origin_settings_, ProbeOrigin(options.origin_address));
  if (server->GetTunnelReason().empty()) {
    CAPSULE_RETURN_IF_ERROR(server->StartWorkers(options));
  } else {
    server->tunnel_server_ =
        std::make_unique<TunnelServer>(options.origin_address, server->shared_->statistics);
  }
  server->accept_thread_ = std::jthread(std::bind_front(&FrontEnd::AcceptConnections, server.get()),
                                        options.max_connection_count);
  return server;
}

absl::Status FrontEnd::StartWorkers(const FrontEndOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(lock_, OriginLock::Acquire(options.origin_address, shared_->monitor));
  while (workers_.size() < options.thread_count) {
    CAPSULE_ASSIGN_OR_RETURN(workers_.emplace_back(),
                             Worker::Start(*shared_, *lock_, options.thread_count,
                                           std::chrono::microseconds(options.busy_poll_us)));
  }
  return absl::OkStatus();
}

void FrontEnd::CloseIdleClients() const {
  if (origin_settings_.idle_timeout.count() == 0) return;
  shared_->statistics.Add(
      kIdleKicks, shared_->clients.CloseIdleClients(Clock::now() - origin_settings_.idle_timeout));
}

FrontEnd::~FrontEnd() {
  accept_thread_.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);
}

void FrontEnd::AcceptConnections(const std::stop_token& stop, uint32_t max_connection_count) {
  while (!stop.stop_requested()) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_open()) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
      continue;
    }
    if (shared_->statistics.Get(kOpenConnections) >= max_connection_count) {
      shared_->statistics.Add(kRejectedConnections, 1);
      RefuseConnection(std::move(socket), "ERROR Too many open connections");
    } else if (tunnel_server_ != nullptr) {
      tunnel_server_->AddConnection(std::move(socket));
    } else {
      const auto worker = std::ranges::min_element(workers_, {}, &Worker::GetConnectionCount);
      (*worker)->AddConnection(std::move(socket));
    }
  }
}

}  // namespace capsule::memcached
