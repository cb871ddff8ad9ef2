// TCP settings for the connections of a fleet.
#pragma once

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

namespace capsule {

// Repeats a lost segment about 20 ms after the round trip instead of 200 ms: a failover is a series
// of some twenty small messages. See journal/store-failover.md. Call it before the socket connects,
// or on a listening socket. It has no effect before Linux 6.15, or on another kind of descriptor.
inline void ShortenRetransmissionTimeout(int descriptor) {
  // TCP_RTO_MIN_US, which glibc 2.36 does not define.
  constexpr int kOptionName = 45;
  constexpr int kMinTimeoutUs = 20'000;
  setsockopt(descriptor, IPPROTO_TCP, kOptionName, &kMinTimeoutUs, sizeof(kMinTimeoutUs));
}

// Whether the peer has closed or reset the connection, even if some of its bytes are unread.
inline bool HasPeerClosed(int descriptor) {
  pollfd event{descriptor, POLLRDHUP, 0};
  return poll(&event, 1, 0) > 0;
}

}  // namespace capsule
