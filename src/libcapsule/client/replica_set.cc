#include "client/replica_set.h"

#include <algorithm>

#include "client_limits/limits.h"
#include "security/secrets.h"

namespace capsule::client {

ReplicaSet::ReplicaSet(asio::io_context& io_context, const ClientOptions& options,
                       const rpc::TlsContext& tls_context)
    : io_context_(io_context) {
  channel_options_.tls_context = tls_context;
  channel_options_.server_name = kAllocatorServerName;
  channel_options_.max_reconnect_delay = rpc::kMaxTenantReconnectDelay;
  channel_options_.metadata = {{rpc::kAuthorizationKey, "Bearer " + options.credential}};
  for (const std::string& address : options.allocator_addresses) {
    FindOrAdd(Address::Parse(address).value());
  }
}

std::optional<size_t> ReplicaSet::FindIndex(std::string_view address) const {
  const auto found = std::ranges::find(replicas_, address, &Replica::address);
  if (found == replicas_.end()) return std::nullopt;
  return found - replicas_.begin();
}

size_t ReplicaSet::GetNextIndex(size_t index) const {
  do {
    index = (index + 1) % replicas_.size();
  } while (replicas_[index].is_removed);
  return index;
}

std::vector<std::string> ReplicaSet::ListAddresses() const {
  std::vector<std::string> addresses;
  for (const Replica& replica : replicas_) {
    if (!replica.is_removed) addresses.push_back(replica.address);
  }
  return addresses;
}

size_t ReplicaSet::CountMembers() const {
  return std::ranges::count(replicas_, false, &Replica::is_removed);
}

bool ReplicaSet::IsAwaitingConnection() const {
  return std::ranges::none_of(replicas_, &rpc::Channel::IsConnected, &Replica::channel) &&
         std::ranges::any_of(replicas_, &rpc::Channel::IsConnecting, &Replica::channel);
}

void ReplicaSet::ApplyList(const proto::AllocatorList& list) {
  std::vector<Address> addresses;
  for (const std::string& text : list.addresses()) {
    if (const auto address = Address::Parse(text); address.ok()) addresses.push_back(*address);
  }
  if (addresses.empty()) return;
  for (Replica& replica : replicas_) replica.is_removed = replica.was_listed;
  for (const Address address : addresses) {
    Replica& replica = FindOrAdd(address);
    replica.was_listed = true;
    replica.is_removed = false;
  }
}

ReplicaSet::Replica& ReplicaSet::FindOrAdd(Address address) {
  if (const std::optional<size_t> index = FindIndex(address.ToString())) return replicas_[*index];
  channel_options_.address = address;
  return replicas_.emplace_back(io_context_, channel_options_);
}

}  // namespace capsule::client
