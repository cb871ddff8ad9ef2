// What the kernel's routing table says about this host's addresses. Nothing is sent.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/file.h"
#include "capsule/address.h"

namespace capsule {

inline bool IsLoopbackIp(uint32_t ip) { return ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

// Returns whether `ip` is a unicast address of this host. `bind` alone accepts any address under
// net.ipv4.ip_nonlocal_bind, but no route starts at a foreign one.
inline bool IsLocalIp(uint32_t ip) {
  const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = Address{ip, 0}.ToSockaddr();
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  return !IN_MULTICAST(ip) && bind(probe.get(), name, sizeof(address)) == 0 &&
         connect(probe.get(), name, sizeof(address)) == 0;
}

// Returns the source IP of datagrams to `destination` from a socket that is bound to `bound_ip`, or
// 0 if there is no route.
inline uint32_t FindSourceIp(uint32_t bound_ip, Address destination) {
  if (bound_ip != 0) return bound_ip;
  const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address = destination.ToSockaddr();
  socklen_t size = sizeof(address);
  const bool has_route =
      connect(probe.get(), reinterpret_cast<sockaddr*>(&address), size) == 0 &&
      getsockname(probe.get(), reinterpret_cast<sockaddr*>(&address), &size) == 0;
  return has_route ? Address::FromSockaddr(address).ip : 0;
}

}  // namespace capsule
