// A server of the memcached text protocol that answers reads from a switch cache and passes
// everything else to a memcached origin. See docs/memcached.md.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "base/file.h"
#include "capsule/address.h"
#include "capsule/allocation.h"
#include "memcached/item_cache.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

struct FrontEndOptions {
  // Port 0 selects a free port.
  Address listen_address{};
  // memcached 1.6 or later. Its items must change only through this front end.
  Address origin_address{};
  services::CacheOptions cache{};
  // An item is read again from the origin after this long, which also keeps it in the origin's LRU.
  std::chrono::seconds max_age{60};
  // Each connection has a thread and three descriptors.
  uint32_t max_connection_count = 1024;
};

// Thread-safe.
class FrontEnd {
 public:
  // Fails unless memcached 1.6 or later answers at `address`.
  static absl::Status CheckOrigin(Address address);

  // `allocation` must be an empty cache that nothing else uses. The caller adopts its new epochs;
  // until then every request goes to the origin.
  static absl::StatusOr<std::unique_ptr<FrontEnd>> Start(const Allocation& allocation,
                                                         const FrontEndOptions& options);
  // Closes every connection.
  ~FrontEnd();

  Address address() const { return address_; }

 private:
  struct Connection {
    explicit Connection(FileDescriptor socket) : client(std::move(socket)) {}

    TcpStream client;
    // Guarded by mutex_. Set while the session runs.
    TcpStream* origin = nullptr;
    std::jthread thread;
  };
  using ConnectionList = std::list<Connection>;

  FrontEnd(FileDescriptor listener, Address address, std::unique_ptr<SharedCache> shared,
           const FrontEndOptions& options);

  void AcceptConnections();
  void ServeConnection(ConnectionList::iterator connection);
  absl::Status RunSession(Connection& connection);

  const FileDescriptor listener_;
  const Address address_;
  const std::unique_ptr<SharedCache> shared_;
  const FrontEndOptions options_;

  std::mutex mutex_;
  std::condition_variable connection_finished_;
  bool stopping_ = false;
  ConnectionList connections_;
  // The connection that finished last. The next one to finish joins its thread.
  ConnectionList finished_;
  std::jthread accept_thread_;
};

}  // namespace capsule::memcached
