#include "udp_proxy/health_checker.h"

#include <asio/io_context.hpp>

namespace capsule::udp_proxy {

HealthChecker::HealthChecker(asio::io_context& context, std::optional<std::string> request)
    : request_(std::move(request)),
      socket_(context,
              {[this](const Path& path, std::string_view) { RecordResult(path.peer, true); },
               [this](Address server) { RecordUnreachable(server); }}) {}

std::vector<Address> HealthChecker::StartChecks(std::span<const Address> servers) {
  std::vector<Address> changed_servers;
  auto previous_servers = std::exchange(servers_, {});
  for (const Address server : servers) {
    Health& health = servers_[server] = previous_servers[server];
    if (health.passes_check == health.is_up) {
      health.contrary_check_count = 0;
    } else if (++health.contrary_check_count == kCheckCountPerChange) {
      health = {.is_up = health.passes_check};
      changed_servers.push_back(server);
    }
    health.passes_check = !request_;
    socket_.Send({server}, request_.value_or(""));
  }
  return changed_servers;
}

void HealthChecker::RecordUnreachable(Address server) { RecordResult(server, false); }

bool HealthChecker::IsUp(Address server) const {
  const auto entry = servers_.find(server);
  return entry == servers_.end() || entry->second.is_up;
}

void HealthChecker::RecordResult(Address server, bool passes_check) {
  const auto entry = servers_.find(server);
  if (entry != servers_.end()) entry->second.passes_check = passes_check;
}

}  // namespace capsule::udp_proxy
