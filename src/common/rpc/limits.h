// The fixed limits and timeouts of gRPC connections. server_limits.h has those that a server sets.
#pragma once

#include <cstddef>

#include "base/timing.h"

namespace capsule::rpc {

// ---- Both ends ----

// Bounds the frames that wait for a peer that has stopped reading.
inline constexpr Duration kWriteTimeout = std::chrono::seconds(10);
// What one connection may read, and write, in one turn of the event loop.
inline constexpr size_t kMaxBytesPerTurn = size_t{64} << 10;
// Every connection holds a buffer of this size. It fits a handshake message or a usual call.
inline constexpr size_t kFirstReadBytes = 1536;
inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
// Keeps the kernel from buffering megabytes for a peer that does not read, and a TransferProgress
// close to what has been sent.
inline constexpr int kMaxUnsentSocketBytes = 128 << 10;

// ---- Clients ----

inline constexpr Duration kFirstReconnectDelay = std::chrono::milliseconds(100);
// A failover may need a store member that has just restarted, and that has only a few clients.
inline constexpr Duration kMaxNodeReconnectDelay = std::chrono::milliseconds(150);
// Shorter than the time that restarted allocators need to serve.
inline constexpr Duration kMaxTenantReconnectDelay = std::chrono::milliseconds(500);
// A connection that ends sooner, as an evicted one can, does not reset the backoff.
inline constexpr Duration kMinStableConnectionAge = std::chrono::seconds(1);
// For a watch whose connection the server has closed for a limit. Its return can close another.
inline constexpr Duration kEvictedWatchRetryDelay = std::chrono::seconds(8);
// For each step of a connection attempt. After a failed attempt the server may have a backlog, so
// the next one waits kHandshakeTimeout for the server's first bytes.
inline constexpr Duration kConnectTimeout = std::chrono::seconds(3);

// ---- Servers ----

// After an error such as a lack of file descriptors.
inline constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
// For handshakes, in one turn of the event loop.
inline constexpr Duration kMaxHandshakeTimePerTurn = std::chrono::milliseconds(2);
// Of a check or a shutdown of all connections, in one turn of the event loop.
inline constexpr size_t kMaxVisitedConnectionsPerTurn = 256;
// Such a request is accepted even while its client has no room for larger ones.
inline constexpr size_t kMaxSmallRequestBytes = 16384;
// Of one connection. Twice the calls that a tenant may have in progress, and may start in a second.
inline constexpr uint64_t kStreamResetBurstCount = 8192;
inline constexpr uint64_t kStreamResetsPerSecond = 2000;
inline constexpr Duration kReadTimeBurst = std::chrono::milliseconds(50);

}  // namespace capsule::rpc
