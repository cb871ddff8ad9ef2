// Decides which servers are up, without their cooperation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "udp_proxy/packet_socket.h"

namespace capsule::udp_proxy {

// A server starts as up, and changes state after kCheckCountPerChange contrary checks in a row. Not
// thread-safe.
class HealthChecker {
 public:
  static constexpr uint32_t kCheckCountPerChange = 2;

  // A check sends `request` and passes with any reply. Without a request it sends an empty datagram
  // and passes unless ICMP reports the server as unreachable.
  HealthChecker(asio::io_context& context, std::optional<std::string> request);

  absl::Status OpenSocket() { return socket_.Bind({}); }
  // Ends the current checks and starts one for each of `servers`. Returns those that changed state.
  std::vector<Address> StartChecks(std::span<const Address> servers);
  // For errors about other datagrams. A host limits its ICMP rate, so a check may get none itself.
  void RecordUnreachable(Address server);
  bool IsUp(Address server) const;

 private:
  struct Health {
    bool is_up = true;
    bool passes_check = true;
    uint32_t contrary_check_count = 0;
  };

  void RecordResult(Address server, bool passes_check);

  const std::optional<std::string> request_;
  PacketSocket socket_;
  absl::flat_hash_map<Address, Health> servers_;
};

}  // namespace capsule::udp_proxy
