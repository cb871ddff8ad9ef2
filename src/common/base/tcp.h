// TCP settings for the connections of a fleet.
#pragma once

#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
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

// Whether bytes wait in the socket while none is in flight, because the peer does not read. The
// kernel of a paused peer still accepts a few segments, up to 300 ms after its window has closed.
inline bool IsPeerWindowClosed(int descriptor) {
  int unsent_bytes = 0;
  int unacknowledged_bytes = 0;
  return ioctl(descriptor, SIOCOUTQNSD, &unsent_bytes) == 0 && unsent_bytes > 0 &&
         ioctl(descriptor, SIOCOUTQ, &unacknowledged_bytes) == 0 &&
         unacknowledged_bytes == unsent_bytes;
}

}  // namespace capsule
