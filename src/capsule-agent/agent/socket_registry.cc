#include "agent/socket_registry.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

namespace capsule::agent {
namespace {

constexpr int kMaxChecksPerCall = 16;

}  // namespace

SocketRegistry::SocketRegistry(port::LinkTable& links)
    : links_(links),
      netlink_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)) {}

std::optional<SocketOwner> SocketRegistry::QueryOwner(Address address) const {
  // The kernel looks the socket up as for a datagram from the agent, and answers within send().
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request = {{sizeof(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0},
               {AF_INET, IPPROTO_UDP, 0, 0, UINT32_MAX,
                inet_diag_sockid{htons(port::kAgentPort),
                                 htons(address.port),
                                 {htonl(address.ip)},
                                 {htonl(address.ip)},
                                 0,
                                 {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response = {};
  if (send(netlink_.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink_.get(), &response, sizeof(response), 0) != sizeof(response) ||
      response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return SocketOwner{response.body.idiag_uid,
                     std::bit_cast<uint64_t>(response.body.id.idiag_cookie)};
}

std::optional<SocketOwner> SocketRegistry::UpdateOwner(Address address, TimePoint now) {
  const std::optional<SocketOwner> owner = QueryOwner(address);
  if (!owner) return std::nullopt;
  const Word key = wire::PackAddress(address);
  const auto [entry, is_new] = owners_.try_emplace(key, *owner);
  if (is_new) checks_.push_back({address, now + kOwnerCheckInterval});
  if (entry->second != *owner) links_.RevokeLinks({key, entry->second.user_id});
  return entry->second = *owner;
}

void SocketRegistry::HandleMessage(Address source, port::LinkMessage message, TimePoint now) {
  using Type = port::LinkMessage::Type;
  if (message.type == Type::kLinkRequest || message.type == Type::kAccept) {
    const std::optional<SocketOwner> owner = UpdateOwner(source, now);
    if (!owner) return;
    message.tenant_id = owner->user_id;
  }
  if (message.type == Type::kLinkRequest) {
    links_.OfferLink({wire::PackAddress(source), message.tenant_id});
  } else {
    links_.HandleMessage(source, message, now);
  }
}

port::Link* SocketRegistry::FindLink(Address address) const {
  const auto entry = owners_.find(wire::PackAddress(address));
  if (entry == owners_.end()) return nullptr;
  return links_.FindWritableLink({entry->first, entry->second.user_id});
}

void SocketRegistry::CheckOwners(TimePoint now) {
  for (int count = 0; count < kMaxChecksPerCall && now >= GetNextCheckTime(); ++count) {
    const Address address = checks_.front().address;
    checks_.pop_front();
    const auto entry = owners_.find(wire::PackAddress(address));
    if (QueryOwner(address) == entry->second) {
      checks_.push_back({address, now + kOwnerCheckInterval});
    } else {
      links_.RevokeLinks({entry->first, entry->second.user_id});
      owners_.erase(entry);
    }
  }
}

}  // namespace capsule::agent
