// The limits and timeouts of connections between nodes.
#pragma once

#include <cstddef>

#include "base/timing.h"

namespace capsule::net {

// ---- One connection ----

// These two replace TCP's exponential backoff, which would keep a link idle for seconds after a
// partition heals: the connection is abandoned and the next message dials again.
inline constexpr Duration kConnectTimeout = std::chrono::milliseconds(300);
inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);
// From the start of a dial that fails to the next one. Messages are queued meanwhile.
inline constexpr Duration kFirstRedialDelay = std::chrono::milliseconds(10);
inline constexpr Duration kMaxRedialDelay = std::chrono::milliseconds(100);
// Switches exchange frames only during a move, so they do not keep a connection to every peer.
inline constexpr Duration kSwitchIdleTimeout = std::chrono::seconds(30);
// Of a SendProgress.
inline constexpr Duration kProgressUpdateInterval = std::chrono::milliseconds(50);
// What one connection may use of a turn of the event loop.
inline constexpr size_t kMaxBytesPerTurn = size_t{256} << 10;
inline constexpr Duration kMaxDeliveryTimePerTurn = std::chrono::milliseconds(2);

}  // namespace capsule::net

namespace capsule {

// ---- The bus ----

// One datagram in each turn of a busy event loop would not keep up with the heartbeats.
inline constexpr size_t kMaxDatagramsPerTurn = 1024;
// The oldest handshake is abandoned beyond this, which bounds what unauthenticated peers can make a
// node hold.
inline constexpr size_t kMaxInboundHandshakes = 1024;
inline constexpr Duration kBusAcceptRetryDelay = std::chrono::milliseconds(50);
inline constexpr Duration kBusWarningInterval = std::chrono::seconds(5);

}  // namespace capsule
