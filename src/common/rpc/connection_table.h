// Shares a server's connections, buffers and read time fairly among its clients. This file does no
// I/O.
//
// A new connection is never refused. At a limit on all clients together, the one that holds the
// most loses a connection, so no client can lock another out.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/pacer.h"
#include "rpc/limits.h"
#include "rpc/server_limits.h"

namespace capsule::rpc {

using ConnectionId = uint64_t;

struct ClientIdentity {
  std::string name;
  // It has no limit of its own, and loses no connection to make room for others.
  bool is_privileged = false;

  auto operator<=>(const ClientIdentity&) const = default;
};

// Every method but Add requires an `id` that has been added and not removed.
class ConnectionTable {
 public:
  struct Eviction {
    ConnectionId id;
    // Names the limit.
    std::string reason;
  };

  // Beyond a burst, reading one client's input may take 1 / kReadTimeDivisor of the thread.
  static constexpr int kReadTimeDivisor = 4;

  explicit ConnectionTable(const ServerLimits& limits) : limits_(limits) {}

  void Add(ConnectionId id, const ClientIdentity& client);
  void Remove(ConnectionId id);
  void SetClient(ConnectionId id, const ClientIdentity& client);
  // Makes it the last of its client's connections to be evicted for their number.
  void MarkUsed(ConnectionId id);
  void AddBytes(ConnectionId id, int64_t byte_count);

  bool HasRoomForRequest(ConnectionId id, size_t byte_count) const;
  // Returns how long the connection must wait before its next read.
  Duration ChargeReadTime(ConnectionId id, TimePoint now, Duration cpu_time);

  // Call it after `id` or its bytes were added, and remove the result, until there is none.
  std::optional<Eviction> FindEviction(ConnectionId id) const;

 private:
  struct Client {
    // The least recently used is first. Never empty.
    std::list<ConnectionId> connection_ids;
    size_t byte_count = 0;
    Pacer read_pacer;
  };
  using Clients = std::map<ClientIdentity, Client>;

  struct Connection {
    Clients::iterator client;
    std::list<ConnectionId>::iterator position;
    size_t byte_count = 0;
  };

  // Null if every client is privileged.
  const Client* FindLargestClient(size_t (*get_size)(const Client&)) const;
  ConnectionId FindLargestConnection(const Client& client) const;

  const ServerLimits limits_;
  Clients clients_;
  absl::flat_hash_map<ConnectionId, Connection> connections_;
  // Without that of privileged clients.
  size_t byte_count_ = 0;
};

}  // namespace capsule::rpc
