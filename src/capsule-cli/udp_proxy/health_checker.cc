#include "udp_proxy/health_checker.h"

#include <algorithm>
#include <asio/io_context.hpp>

#include "base/host_addresses.h"

namespace capsule::udp_proxy {

HealthChecker::HealthChecker(asio::io_context& context, std::optional<std::string> request)
    : request_(std::move(request)),
      socket_(context,
              {[this](const Path& path, std::string_view) { RecordResult(path.peer, true); },
               [this](Address server) { RecordUnreachable(server); }}) {}

std::vector<Address> HealthChecker::StartChecks(std::span<const Address> servers) {
  const TimePoint now = Clock::now();
  std::vector<Address> changed_servers;
  for (size_t index = 0; index < check_order_.size(); ++index) {
    const Address server = check_order_[index];
    const std::optional<bool> result = GetResult(index);
    if (result && CountResult(servers_[server], *result, now)) changed_servers.push_back(server);
  }
  auto previous_servers = std::exchange(servers_, {});
  for (const Address server : servers) servers_[server] = previous_servers[server];
  // A host that limits its ICMP rate answers only the first check, so the servers take turns.
  check_order_.assign(servers.begin(), servers.end());
  std::ranges::sort(check_order_, {}, [this](Address server) {
    return std::pair(servers_.at(server).result_time, servers_.at(server).error_time);
  });
  check_time_ = now;
  // A late reply finds the old port closed.
  if (request_) OpenSocket().IgnoreError();
  for (const Address server : check_order_) {
    servers_[server].passes_check.reset();
    if (!socket_.Send({server}, request_.value_or(""))) RecordUnreachable(server);
  }
  return changed_servers;
}

std::optional<bool> HealthChecker::GetResult(size_t index) const {
  const Address server = check_order_[index];
  const Health& health = servers_.at(server);
  if (request_ || health.passes_check.has_value()) return health.passes_check.value_or(false);
  bool may_be_suppressed = false;
  for (size_t other_index = 0; other_index < check_order_.size(); ++other_index) {
    if (check_order_[other_index].ip != server.ip) continue;
    // An error about a later check shows that the host could have sent one for this check.
    const TimePoint error_time = servers_.at(check_order_[other_index]).error_time;
    if (other_index > index && error_time >= check_time_) {
      may_be_suppressed = false;
      break;
    }
    may_be_suppressed |= error_time >= check_time_ - kIcmpInterval;
  }
  const bool may_be_delayed = health.error_time > check_time_ - health.quiet_time;
  // This host's own errors are immediate and unlimited.
  if ((may_be_suppressed || may_be_delayed) && !IsLocalIp(server.ip)) return std::nullopt;
  return true;
}

bool HealthChecker::CountResult(Health& health, bool passes_check, TimePoint now) {
  health.result_time = now;
  health.contrary_check_count = passes_check == health.is_up ? 0 : health.contrary_check_count + 1;
  if (health.contrary_check_count < kCheckCountPerChange) return false;
  health.contrary_check_count = 0;
  health.is_up = passes_check;
  if (health.is_up) {
    health.recovery_time = now;
  } else if (health.recovery_time > now - 2 * kMinQuietTime) {
    // The recovery was false: another sender, such as a second proxy, had received the errors.
    health.quiet_time = std::min<Duration>(2 * health.quiet_time, kMaxQuietTime);
  } else {
    health.quiet_time = kMinQuietTime;
  }
  return true;
}

void HealthChecker::RecordUnreachable(Address server) { RecordResult(server, false); }

void HealthChecker::MarkDown(Address server) {
  Health& health = servers_[server];
  if (!std::exchange(health.is_up, false)) return;
  health.contrary_check_count = 0;
  RecordUnreachable(server);
}

bool HealthChecker::IsUp(Address server) const {
  const auto entry = servers_.find(server);
  return entry == servers_.end() || entry->second.is_up;
}

void HealthChecker::RecordResult(Address server, bool passes_check) {
  const auto entry = servers_.find(server);
  if (entry == servers_.end()) return;
  entry->second.passes_check = passes_check;
  if (!passes_check) entry->second.error_time = Clock::now();
}

}  // namespace capsule::udp_proxy
