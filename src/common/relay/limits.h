// The timeouts of lanes between hosts.
#pragma once

#include <chrono>

#include "base/timing.h"

namespace capsule::relay {

// ---- Links ----

// For the greeting, and for the acknowledgement of any byte.
inline constexpr Duration kLinkTimeout = std::chrono::seconds(2);
// TCP repeats a lost handshake only after 1 s. A relay connects again after this time without a
// greeting, and doubles it.
inline constexpr Duration kFirstConnectTimeout = std::chrono::milliseconds(25);
// A relay closes a link that has had no lane for this long.
inline constexpr Duration kLinkIdleTimeout = std::chrono::seconds(2);
// A relay sends heartbeats on a link that has been silent for one check, and ends a link whose
// bytes stay unacknowledged. So its lanes continue well within a channel's default timeout.
inline constexpr Duration kLinkCheckInterval = std::chrono::milliseconds(50);
inline constexpr Duration kLinkHeartbeatInterval = 2 * kLinkCheckInterval;
inline constexpr Duration kLinkStallTimeout = 3 * kLinkCheckInterval;
// Up to kMaxSendBurst sends, and then this mean interval, no frame waits for its link.
inline constexpr Duration kSendInterval = std::chrono::microseconds(50);
inline constexpr int kMaxSendBurst = 4;
// A link with a backlog gets a full send for each such time since its last, up to kMaxSendBurst.
inline constexpr Duration kFullSendInterval = std::chrono::microseconds(500);
// The readers' released counts join other output after the first time, and go alone after the
// second.
inline constexpr Duration kMinReleaseInterval = std::chrono::milliseconds(1);
inline constexpr Duration kMaxReleaseInterval = std::chrono::milliseconds(4);

// ---- Tunnels ----

// It doubles up to this many times.
inline constexpr Duration kTunnelRetransmissionTimeout = std::chrono::milliseconds(10);
inline constexpr int kMaxTunnelBackoffCount = 4;
// The relay repeats its request meanwhile, so a new attempt would only lose a slow answer.
inline constexpr Duration kTunnelConnectTimeout = std::chrono::milliseconds(500);
// A relay that ends waits this long for the switch to acknowledge its last bytes.
inline constexpr Duration kTunnelLingerTimeout = std::chrono::milliseconds(200);

// ---- Relay ----

// The agent restarts each watchdog this often, with kWatchdogTimeout.
inline constexpr Duration kWatchdogInterval = std::chrono::milliseconds(20);
inline constexpr Duration kWatchdogTimeout = std::chrono::milliseconds(60);
// A lane that its own process relays looks for the agent this often.
inline constexpr Duration kAgentSearchInterval = std::chrono::seconds(1);
// A secret of the agent is valid for one to two of these.
inline constexpr Duration kReachSecretInterval = kLinkTimeout;
// A lane ends after this many failed requests to its own process's relay in a row. Each takes up to
// kLinkTimeout.
inline constexpr int kMaxThreadRequestCount = 5;
// A relay polls only after an interval with this many frames.
inline constexpr Duration kPollingRateInterval = std::chrono::milliseconds(10);
inline constexpr size_t kMinPollingFrameCount = 1000;

}  // namespace capsule::relay
