#include "base/neighbor_table.h"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <optional>

#include "capsule/address.h"

namespace capsule {
namespace {

constexpr uint16_t kDiscardPort = 9;

struct Attribute {
  uint16_t size = RTA_LENGTH(sizeof(uint32_t));
  uint16_t type;
  uint32_t value;
};

template <typename Body, size_t AttributeCount>
struct Request {
  nlmsghdr header;
  Body body;
  std::array<Attribute, AttributeCount> attributes;
};

template <typename Body>
struct Response {
  std::optional<uint32_t> FindAttribute(uint16_t type) const {
    int size = header.nlmsg_len - NLMSG_LENGTH(sizeof(Body));
    for (const rtattr* entry = attributes.data(); RTA_OK(entry, size);
         entry = RTA_NEXT(entry, size)) {
      if (entry->rta_type != type || RTA_PAYLOAD(entry) < sizeof(uint32_t)) continue;
      uint32_t value = 0;
      std::memcpy(&value, RTA_DATA(entry), sizeof(value));
      return value;
    }
    return std::nullopt;
  }

  nlmsghdr header;
  Body body;
  std::array<rtattr, 256> attributes;
};

// Returns 0 or an errno value. The kernel queues its response before `send` returns.
template <typename Body, size_t AttributeCount>
int QueryKernel(int netlink, uint16_t type, const Body& body,
                const std::array<Attribute, AttributeCount>& attributes, Response<Body>& response) {
  const Request<Body, AttributeCount> request{
      {sizeof(request), type, NLM_F_REQUEST, 0, 0}, body, attributes};
  if (send(netlink, &request, sizeof(request), 0) < 0 ||
      recv(netlink, &response, sizeof(response), 0) < 0) {
    return errno;
  }
  int error = 0;
  if (response.header.nlmsg_type == NLMSG_ERROR) std::memcpy(&error, &response.body, sizeof(error));
  return -error;
}

}  // namespace

NeighborTable::NeighborTable()
    : netlink_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {}

NeighborState NeighborTable::GetState(uint32_t source_ip, uint32_t destination_ip) const {
  rtmsg route_query{};
  route_query.rtm_family = AF_INET;
  Response<rtmsg> route{};
  const std::array addresses = {Attribute{.type = RTA_DST, .value = htonl(destination_ip)},
                                Attribute{.type = RTA_SRC, .value = htonl(source_ip)}};
  if (QueryKernel(netlink_.get(), RTM_GETROUTE, route_query, addresses, route) != 0 ||
      route.body.rtm_type != RTN_UNICAST || route.FindAttribute(RTA_VIA)) {
    return NeighborState::kResolved;
  }
  ndmsg neighbor_query{};
  neighbor_query.ndm_family = AF_INET;
  neighbor_query.ndm_ifindex = route.FindAttribute(RTA_OIF).value_or(0);
  // A point-to-point interface has one entry, for the address 0.
  for (const uint32_t next_hop :
       {route.FindAttribute(RTA_GATEWAY).value_or(htonl(destination_ip)), INADDR_ANY}) {
    Response<ndmsg> neighbor{};
    const int error =
        QueryKernel(netlink_.get(), RTM_GETNEIGH, neighbor_query,
                    std::array{Attribute{.type = NDA_DST, .value = next_hop}}, neighbor);
    if (error == ENOENT) continue;
    if (error != 0) return NeighborState::kResolved;
    switch (neighbor.body.ndm_state) {
      case NUD_NONE:
        return NeighborState::kAbsent;
      case NUD_INCOMPLETE:
        return NeighborState::kIncomplete;
      case NUD_FAILED:
        return NeighborState::kFailed;
      default:
        return NeighborState::kResolved;
    }
  }
  return NeighborState::kAbsent;
}

void NeighborTable::StartResolution(uint32_t source_ip, uint32_t destination_ip) {
  const FileDescriptor sender(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in source = Address{source_ip, 0}.ToSockaddr();
  const sockaddr_in destination = Address{destination_ip, kDiscardPort}.ToSockaddr();
  if (bind(sender.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source)) != 0) return;
  sendto(sender.get(), "", 0, 0, reinterpret_cast<const sockaddr*>(&destination),
         sizeof(destination));
}

}  // namespace capsule
