#include "dataplane/route_watcher.h"

#include <arpa/inet.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace capsule::dataplane {
namespace {

constexpr int kMaxMessagesPerCall = 64;

// The kernel sends each notification in a datagram of its own.
struct Notification {
  // Returns 0 if it is absent.
  template <typename Value>
  Value FindAttribute(uint16_t type, int byte_count) const {
    Value value = 0;
    byte_count -= offsetof(Notification, attributes);
    for (const rtattr* entry = attributes.data(); RTA_OK(entry, byte_count);
         entry = RTA_NEXT(entry, byte_count)) {
      if (entry->rta_type == type)
        std::memcpy(&value, RTA_DATA(entry), std::min<size_t>(sizeof(value), RTA_PAYLOAD(entry)));
    }
    return value;
  }

  nlmsghdr header;
  union {
    rtmsg route;
    ndmsg neighbor;
  };
  std::array<rtattr, 256> attributes;
};
static_assert(sizeof(rtmsg) == sizeof(ndmsg));

}  // namespace

RouteWatcher::RouteWatcher()
    : netlink_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl name{AF_NETLINK, 0, 0, RTMGRP_IPV4_ROUTE | RTMGRP_NEIGH};
  if (bind(netlink_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0)
    netlink_ = FileDescriptor();
}

void RouteWatcher::ReadChanges(absl::FunctionRef<void(Network)> handle_change) {
  for (int count = 0; count < kMaxMessagesPerCall; ++count) {
    Notification message{};
    const auto size = static_cast<int>(recv(netlink_.get(), &message, sizeof(message), 0));
    const uint16_t type = message.header.nlmsg_type;
    if (size < 0) {
      if (errno != ENOBUFS) return;
      link_addresses_.clear();
      handle_change({});
    } else if (type == RTM_NEWROUTE || type == RTM_DELROUTE) {
      const auto mask = static_cast<uint32_t>(~(uint64_t{UINT32_MAX} >> message.route.rtm_dst_len));
      handle_change({ntohl(message.FindAttribute<uint32_t>(RTA_DST, size)), mask});
    } else if (message.neighbor.ndm_family == AF_INET) {
      const uint32_t ip = ntohl(message.FindAttribute<uint32_t>(NDA_DST, size));
      const uint64_t address =
          type == RTM_NEWNEIGH ? message.FindAttribute<uint64_t>(NDA_LLADDR, size) : 0;
      if (std::exchange(link_addresses_[ip], address) != address || address == 0)
        handle_change({ip, UINT32_MAX});
      if (address == 0) link_addresses_.erase(ip);
    }
  }
}

}  // namespace capsule::dataplane
