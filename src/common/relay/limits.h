// The timeouts of lanes between hosts.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/timing.h"

namespace capsule::relay {

// ---- Links ----

// For the greeting, and for the acknowledgement of any byte.
inline constexpr Duration kLinkTimeout = std::chrono::seconds(2);
// TCP repeats a lost handshake only after 1 s. After this time without a greeting the agent
// connects again, and a tenant's own relay probes the switch. It then doubles.
inline constexpr Duration kFirstConnectTimeout = std::chrono::milliseconds(25);
// A relay closes a link that has had no lane for this long.
inline constexpr Duration kLinkIdleTimeout = std::chrono::seconds(2);
// A relay sends a heartbeat on a link that has been silent for this time and two round trips, and
// probes the switch after as long again. So the lanes of a broken link continue well within a
// channel's default timeout.
inline constexpr Duration kLinkCheckInterval = std::chrono::milliseconds(50);
// The timeout of a probe doubles up to this, unless the round trip needs more.
inline constexpr Duration kMaxProbeTimeout = std::chrono::milliseconds(200);
// A silent link is broken once this many probes have had an answer, one after the other.
inline constexpr int kBrokenLinkAnswerCount = 3;
// A link ends after this silence, even if the switch answers no probe.
inline constexpr Duration kMaxLinkSilence = std::chrono::seconds(10);
// A path may drop large packets silently. The agent uses small ones for a switch whose last two
// links have broken, each within this time of the next event.
inline constexpr Duration kBrokenLinkMemory = std::chrono::seconds(60);

// ---- Pacing ----

// The bounds of the mean interval between a link's sends. Up to kMaxSendBurst do not wait for it.
inline constexpr Duration kMinSendInterval = std::chrono::microseconds(50);
inline constexpr Duration kMaxSendInterval = std::chrono::milliseconds(200);
inline constexpr int kMaxSendBurst = 4;
// The rounds of busy threads over their links add up to this to a round trip, even on an idle path.
inline constexpr Duration kIgnoredQueueingDelay = std::chrono::milliseconds(1);
// For a RouteDelayEstimator, unless the round trip is longer.
inline constexpr Duration kMinRouteDelayPeriod = std::chrono::milliseconds(100);
// The size of a full send, unless the window is small.
inline constexpr size_t kMaxFullSendBytes = 64 << 10;
// A link with a backlog gets a full send for each such time since its last, up to kMaxSendBurst.
inline constexpr Duration kFullSendInterval = std::chrono::microseconds(500);
// The window shrinks while a round trip takes this much longer than four times the least one. It
// grows only up to half of that time.
inline constexpr Duration kMaxQueueingDelay = std::chrono::milliseconds(100);
inline constexpr size_t kMinWindowBytes = 4 << 10;
inline constexpr size_t kInitialWindowBytes = 16 << 10;
inline constexpr size_t kMaxWindowBytes = 4 << 20;
// If even the smallest window has too much delay for this long, the least round trip has risen.
inline constexpr Duration kMaxStarvationDuration = std::chrono::milliseconds(500);
// An echo that the peer has held for longer measures no round trip.
inline constexpr Duration kMaxEchoHold = std::chrono::milliseconds(200);
// The readers' released counts join other output after the first time, and go alone after the
// second, or after two intervals if those are longer.
inline constexpr Duration kMinReleaseInterval = std::chrono::milliseconds(1);
inline constexpr Duration kMaxReleaseInterval = std::chrono::milliseconds(4);

// ---- Tunnels ----

// The timeout is this much longer than the round trip, or more if that varies. It doubles up to
// this many times.
inline constexpr Duration kTunnelRetransmissionTimeout = std::chrono::milliseconds(10);
inline constexpr int kMaxTunnelBackoffCount = 4;
// A relay that uses a tunnel tries TCP this often.
inline constexpr Duration kTcpTrialInterval = std::chrono::seconds(2);
// The relay repeats its request meanwhile, so a new attempt would only lose a slow answer.
inline constexpr Duration kTunnelConnectTimeout = std::chrono::milliseconds(500);
// A relay that ends waits this long for the switch to acknowledge its last bytes.
inline constexpr Duration kTunnelLingerTimeout = std::chrono::milliseconds(200);

// ---- Relay ----

// The agent restarts each watchdog this often, with kWatchdogTimeout.
inline constexpr Duration kWatchdogInterval = std::chrono::milliseconds(40);
// A busy hypervisor stops a thread for 100 ms or more, and every lane's move would add to its load.
inline constexpr Duration kWatchdogTimeout = std::chrono::milliseconds(200);
// The tenant then gives the agent this time, because the whole host may have been stopped.
inline constexpr Duration kStallConfirmationTimeout = 3 * kWatchdogInterval;
// A lane that its own process relays looks for the agent this often.
inline constexpr Duration kAgentSearchInterval = std::chrono::seconds(1);
// A secret of the agent is valid for one to two of these.
inline constexpr Duration kReachSecretInterval = kLinkTimeout;
// A lane ends after this many failed requests to its own process's relay in a row. Each takes up to
// kLinkTimeout.
inline constexpr int kMaxThreadRequestCount = 5;
// A lane whose process lacks a thread or descriptors for a relay asks the agent and tries again,
// with the first interval. It ends after the second time, and its owner then uses UDP.
inline constexpr Duration kResourceRetryInterval = std::chrono::milliseconds(50);
inline constexpr Duration kResourceTimeout = std::chrono::seconds(1);
// A relay polls only after an interval with this many frames.
inline constexpr Duration kPollingRateInterval = std::chrono::milliseconds(10);
inline constexpr size_t kMinPollingFrameCount = 1000;

}  // namespace capsule::relay
