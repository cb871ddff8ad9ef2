#include "rpc/connection_table.h"

#include <fmt/format.h>

#include <algorithm>

namespace capsule::rpc {

void ConnectionTable::Add(ConnectionId id, const ClientIdentity& client) {
  const auto entry = clients_.try_emplace(client).first;
  std::list<ConnectionId>& ids = entry->second.connection_ids;
  connections_[id] = {entry, ids.insert(ids.end(), id)};
}

void ConnectionTable::Remove(ConnectionId id) {
  const Connection connection = connections_.at(id);
  AddBytes(id, -static_cast<int64_t>(connection.byte_count));
  connections_.erase(id);
  std::list<ConnectionId>& ids = connection.client->second.connection_ids;
  ids.erase(connection.position);
  if (ids.empty()) clients_.erase(connection.client);
}

void ConnectionTable::SetClient(ConnectionId id, const ClientIdentity& client) {
  const auto byte_count = static_cast<int64_t>(connections_.at(id).byte_count);
  Remove(id);
  Add(id, client);
  AddBytes(id, byte_count);
}

void ConnectionTable::MarkUsed(ConnectionId id) {
  const Connection& connection = connections_.at(id);
  std::list<ConnectionId>& ids = connection.client->second.connection_ids;
  ids.splice(ids.end(), ids, connection.position);
}

void ConnectionTable::AddBytes(ConnectionId id, int64_t byte_count) {
  Connection& connection = connections_.at(id);
  auto& [identity, client] = *connection.client;
  connection.byte_count += byte_count;
  client.byte_count += byte_count;
  if (!identity.is_privileged) byte_count_ += byte_count;
}

bool ConnectionTable::HasRoomForRequest(ConnectionId id, size_t byte_count) const {
  const auto& [identity, client] = *connections_.at(id).client;
  return identity.is_privileged ||
         client.byte_count + byte_count <= limits_.max_client_request_bytes;
}

Duration ConnectionTable::ChargeReadTime(ConnectionId id, TimePoint now, Duration cpu_time) {
  auto& [identity, client] = *connections_.at(id).client;
  if (identity.is_privileged) return Duration::zero();
  return client.read_pacer.Charge(now, cpu_time * kReadTimeDivisor,
                                  kReadTimeBurst * kReadTimeDivisor);
}

std::optional<ConnectionTable::Eviction> ConnectionTable::FindEviction(ConnectionId id) const {
  const auto& [identity, own] = *connections_.at(id).client;
  if (!identity.is_privileged && own.connection_ids.size() > limits_.max_client_connection_count) {
    return Eviction{own.connection_ids.front(),
                    fmt::format("the client exceeds its limit of {} connections",
                                limits_.max_client_connection_count)};
  }
  if (!identity.is_privileged && own.byte_count > limits_.max_client_bytes) {
    return Eviction{FindLargestConnection(own),
                    fmt::format("the client's requests and unread responses exceed {} bytes",
                                limits_.max_client_bytes)};
  }
  if (byte_count_ > limits_.max_bytes) {
    const Client* largest =
        FindLargestClient([](const Client& client) { return client.byte_count; });
    return Eviction{FindLargestConnection(*largest),
                    fmt::format("the server's buffers exceed {} bytes", limits_.max_bytes)};
  }
  if (connections_.size() <= limits_.max_connection_count) return std::nullopt;
  const Client* largest =
      FindLargestClient([](const Client& client) { return client.connection_ids.size(); });
  // On a tie, a client that has just connected must not be the one to lose.
  for (const auto& [other_identity, other] : clients_) {
    if (largest != &own) break;
    if (!other_identity.is_privileged && other.connection_ids.size() == own.connection_ids.size()) {
      largest = &other;
    }
  }
  if (largest == nullptr || largest->connection_ids.front() == id) return std::nullopt;
  return Eviction{
      largest->connection_ids.front(),
      fmt::format("the server exceeds its limit of {} connections", limits_.max_connection_count)};
}

const ConnectionTable::Client* ConnectionTable::FindLargestClient(
    size_t (*get_size)(const Client&)) const {
  const Client* largest = nullptr;
  for (const auto& [identity, client] : clients_) {
    if (identity.is_privileged) continue;
    if (largest == nullptr || get_size(client) > get_size(*largest)) largest = &client;
  }
  return largest;
}

ConnectionId ConnectionTable::FindLargestConnection(const Client& client) const {
  return std::ranges::max(client.connection_ids, {},
                          [this](ConnectionId id) { return connections_.at(id).byte_count; });
}

}  // namespace capsule::rpc
