#include "memcached/tunnel.h"

#include <sys/socket.h>

#include <functional>

#include "base/status.h"
#include "memcached/worker.h"

namespace capsule::memcached {
namespace {

constexpr int kStopCheckIntervalMs = 100;

// Copies bytes until either stream would block. An error means that one has ended.
absl::Status CopyBytes(TcpStream& source, TcpStream& destination) {
  while (true) {
    CAPSULE_RETURN_IF_ERROR(destination.SendWithoutWaiting());
    if (destination.GetUnsentByteCount() > 0 || !source.is_readable()) return absl::OkStatus();
    CAPSULE_RETURN_IF_ERROR(source.ReceiveWithoutWaiting());
    destination.output().append(source.GetInput());
    source.Consume(source.GetInput().size());
  }
}

}  // namespace

TunnelServer::TunnelServer(Address origin_address, Statistics& statistics)
    : origin_address_(origin_address),
      statistics_(statistics),
      thread_(std::bind_front(&TunnelServer::Run, this)) {}

void TunnelServer::AddConnection(FileDescriptor client) {
  const auto origin = TcpStream::Connect(origin_address_);
  if (!origin.ok()) {
    return RefuseConnection(std::move(client),
                            fmt::format("SERVER_ERROR {}", GetMessage(origin.status())));
  }
  const auto tunnel =
      std::make_shared<Tunnel>(Tunnel{{TcpStream(std::move(client)), std::move(**origin)}});
  const std::scoped_lock lock(mutex_);
  for (TcpStream& stream : tunnel->streams) {
    if (!poller_.AddStream(stream.socket().get(), &stream).ok()) return;
  }
  for (const TcpStream& stream : tunnel->streams) tunnels_[&stream] = tunnel;
  statistics_.Add(kOpenConnections, 1);
}

void TunnelServer::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const std::span<const epoll_event> events = poller_.Wait(kStopCheckIntervalMs);
    const std::scoped_lock lock(mutex_);
    for (const epoll_event& event : events) {
      auto* stream = static_cast<TcpStream*>(event.data.ptr);
      const auto entry = tunnels_.find(stream);
      if (entry == tunnels_.end()) continue;
      stream->RecordEvents(event.events);
      const std::shared_ptr<Tunnel> tunnel = entry->second;
      auto& [client, origin] = tunnel->streams;
      // The origin still answers what it has received, and then closes its side.
      if (!tunnel->has_client_ended && !CopyBytes(client, origin).ok()) {
        tunnel->has_client_ended = true;
        shutdown(origin.socket().get(), SHUT_WR);
      }
      if (CopyBytes(origin, client).ok()) continue;
      tunnels_.erase(&client);
      tunnels_.erase(&origin);
      statistics_.Add(kOpenConnections, -1);
    }
  }
}

}  // namespace capsule::memcached
