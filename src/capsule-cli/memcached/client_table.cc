#include "memcached/client_table.h"

#include <fmt/core.h>
#include <sys/socket.h>

namespace capsule::memcached {
namespace {

// Keeps the numbers in `stats conns` apart from the origin's descriptors.
constexpr int kFirstConnectionNumber = 1'000'000;

}  // namespace

std::atomic<TimePoint>& ClientTable::Add(int descriptor) {
  sockaddr_in peer{};
  socklen_t length = sizeof(peer);
  getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &length);
  const std::scoped_lock lock(mutex_);
  Client& client = clients_[descriptor];
  client.address = Address::FromSockaddr(peer);
  client.idle_since = Clock::now();
  return client.idle_since;
}

void ClientTable::Remove(int descriptor) {
  const std::scoped_lock lock(mutex_);
  clients_.erase(descriptor);
}

uint32_t ClientTable::CloseIdleClients(TimePoint time) {
  const std::scoped_lock lock(mutex_);
  uint32_t count = 0;
  for (auto& [descriptor, client] : clients_) {
    if (client.idle_since.load() >= time) continue;
    client.idle_since = TimePoint::max();
    shutdown(descriptor, SHUT_RDWR);
    ++count;
  }
  return count;
}

std::string ClientTable::FormatStats(Address listen_address) const {
  const std::string listener = listen_address.ToString();
  std::string lines = fmt::format("STAT {0}:addr tcp:{1}\r\nSTAT {0}:state conn_listening\r\n",
                                  kFirstConnectionNumber, listener);
  const TimePoint now = Clock::now();
  const std::scoped_lock lock(mutex_);
  for (const auto& [descriptor, client] : clients_) {
    const TimePoint idle_since = client.idle_since;
    lines += fmt::format(
        "STAT {0}:addr tcp:{1}\r\nSTAT {0}:listen_addr tcp:{2}\r\nSTAT {0}:state {3}\r\n"
        "STAT {0}:secs_since_last_cmd {4}\r\n",
        kFirstConnectionNumber + 1 + descriptor, client.address.ToString(), listener,
        idle_since == TimePoint::max() ? "conn_parse_cmd" : "conn_waiting",
        (now - std::min(now, idle_since)) / std::chrono::seconds(1));
  }
  return lines;
}

}  // namespace capsule::memcached
