#include "udp_proxy/pool_view.h"

#include "base/host_addresses.h"
#include "cli_limits/limits.h"

namespace capsule::udp_proxy {

PoolView::PoolView(Allocation allocation, Address listen_address)
    : allocation_(std::move(allocation)), listen_address_(listen_address) {
  ReadRecord();
}

void PoolView::ReadRecord() {
  if (revision_ == allocation_.GetRevision()) return;
  AllocationInfo info = allocation_.GetInfo();
  revision_ = info.revision;
  spec_ = std::move(info.spec);
  const services::StoredPool old_pool = std::exchange(pool_, services::ParseStoredPool(spec_));
  if (pool_.version != old_pool.version) generation_time_ = Clock::now();
  if (pool_.idle_timeout != old_pool.idle_timeout) idle_timeout_change_time_ = Clock::now();
  backends_ = services::ListStoredBackends(spec_);
  const auto old_servers = std::exchange(servers_, {});
  for (const auto& [index, address, weight, is_down] : backends_) {
    own_backends_[index] =
        address.port == listen_address_.port &&
        (listen_address_.ip == 0 ? IsLocalIp(address.ip) : address.ip == listen_address_.ip);
    if (is_down) continue;
    Server server = {address, pool_.removal_counts[index], GetGeneration()};
    if (const std::optional<Server>& old_server = old_servers[index];
        old_server && old_server->address == address &&
        old_server->removal_count == server.removal_count) {
      // A recovery from a backup can lower the generation.
      server.first_generation = std::min(server.first_generation, old_server->first_generation);
    }
    servers_[index] = server;
  }
}

std::optional<Address> PoolView::FindServer(Word backend, Word generation) const {
  if (backend >= kMaxEndpoints || own_backends_[backend]) return std::nullopt;
  const std::optional<Server>& server = servers_[backend];
  if (!server || generation < server->first_generation) return std::nullopt;
  return server->address;
}

Duration PoolView::GetIdleTimeout() const {
  return pool_.idle_timeout.value_or(kDefaultProxyIdleTimeout);
}

}  // namespace capsule::udp_proxy
