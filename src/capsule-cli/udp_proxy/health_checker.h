// Decides which servers this proxy reaches, without their cooperation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/timing.h"
#include "cli_limits/limits.h"
#include "udp_proxy/packet_socket.h"

namespace capsule::udp_proxy {

// A server starts as up, and changes state after kCheckCountPerChange contrary checks in a row. Not
// thread-safe.
class HealthChecker {
 public:
  static constexpr uint32_t kCheckCountPerChange = 2;

  // A check sends `request` and passes with a reply before the next check. Without a request it
  // sends an empty datagram, fails if the server is reported as unreachable, and passes if such a
  // report can be neither delayed nor suppressed. Otherwise it does not count.
  HealthChecker(asio::io_context& context, std::optional<std::string> request);

  void set_request(std::optional<std::string> request) { request_ = std::move(request); }
  absl::Status OpenSocket() { return socket_.Bind({}); }
  // Ends the current checks and starts one for each of `servers`. Returns those that changed state.
  std::vector<Address> StartChecks(std::span<const Address> servers);
  // For errors about other datagrams. A host limits its ICMP rate, so a check may get none itself.
  void RecordUnreachable(Address server);
  // For a server that the pool lists as down. It is then up only after checks of its own.
  void MarkDown(Address server);
  bool IsUp(Address server) const;

 private:
  struct Health {
    bool is_up = true;
    uint32_t contrary_check_count = 0;
    // The last reply or error since the current check was sent.
    std::optional<bool> passes_check{};
    TimePoint error_time = TimePoint::min();
    // When a check last counted, and when the server last came up.
    TimePoint result_time = TimePoint::min();
    TimePoint recovery_time = TimePoint::min();
    // After an error, silence is no pass for this long.
    Duration quiet_time = kMinQuietTime;
  };

  // Absent if the current check of check_order_[index] proves nothing.
  std::optional<bool> GetResult(size_t index) const;
  // Returns whether the state has changed.
  static bool CountResult(Health& health, bool passes_check, TimePoint now);
  void RecordResult(Address server, bool passes_check);

  std::optional<std::string> request_;
  PacketSocket socket_;
  absl::flat_hash_map<Address, Health> servers_;
  // Of the current checks.
  std::vector<Address> check_order_;
  TimePoint check_time_;
};

}  // namespace capsule::udp_proxy
