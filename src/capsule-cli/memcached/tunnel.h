// Passes connections through unchanged, for an origin whose items the front end cannot cache.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <mutex>
#include <thread>

#include "memcached/poller.h"
#include "memcached/statistics.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// Thread-safe.
class TunnelServer {
 public:
  // `statistics` must outlive the server.
  TunnelServer(Address origin_address, Statistics& statistics);

  // Connects `client` to the origin, and blocks for that.
  void AddConnection(FileDescriptor client);

 private:
  struct Tunnel {
    // To the client and to the origin.
    std::array<TcpStream, 2> streams;
    bool has_client_ended = false;
  };

  void Run(const std::stop_token& stop);

  const Address origin_address_;
  Statistics& statistics_;
  Poller poller_;
  std::mutex mutex_;
  // By the address of each of their two streams. Guarded by mutex_.
  absl::flat_hash_map<const void*, std::shared_ptr<Tunnel>> tunnels_;
  std::jthread thread_;
};

}  // namespace capsule::memcached
