// The local sockets that an agent speaks for. The kernel says who owns each (sock_diag), so a
// tenant can neither name another's address nor keep one that it has released.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "agent/limits.h"
#include "port/link_table.h"

namespace capsule::agent {

struct SocketOwner {
  uint32_t user_id = 0;
  // Never reused by the kernel.
  uint64_t socket_cookie = 0;

  bool operator==(const SocketOwner&) const = default;
};

// Not thread-safe.
class SocketRegistry {
 public:
  // `links` must outlive the registry.
  explicit SocketRegistry(port::LinkTable& links);

  // Asks the kernel which UDP socket receives at `address`.
  std::optional<SocketOwner> QueryOwner(Address address) const;

  // Takes a link request, an acceptance or a doorbell from this host.
  void HandleMessage(Address source, port::LinkMessage message, TimePoint now);
  // Returns null unless the socket at `address` has a link.
  port::Link* FindLink(Address address) const;
  // Revokes the links of sockets that were closed. Checks a few in each call.
  void CheckOwners(TimePoint now);
  TimePoint GetNextCheckTime() const {
    return checks_.empty() ? TimePoint::max() : checks_.front().time;
  }

 private:
  struct Check {
    Address address;
    TimePoint time;
  };

  // Records the current owner, and revokes the links of an earlier one.
  std::optional<SocketOwner> UpdateOwner(Address address, TimePoint now);

  port::LinkTable& links_;
  const FileDescriptor netlink_;
  // By wire::PackAddress. Each has one entry in `checks_`.
  absl::flat_hash_map<Word, SocketOwner> owners_;
  std::deque<Check> checks_;
};

}  // namespace capsule::agent
