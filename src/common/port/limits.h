// The timeouts of sockets, links and tunnels.
#pragma once

#include "base/timing.h"

namespace capsule::port {

// ---- Event loop policy ----

// A thread is busy once its polls have returned completions more often than this for a while.
inline constexpr Duration kMaxCompletionInterval = std::chrono::microseconds(20);
inline constexpr Duration kBusyCredit = std::chrono::microseconds(500);
inline constexpr Duration kMaxCredit = std::chrono::milliseconds(10);

// ---- Kernel watch ----

inline constexpr Duration kKernelCheckInterval = std::chrono::microseconds(100);

// ---- Link table ----

// A reader that consumes none of its frames from one check to the next stalls its link, unless it
// is known to be alive. The agent stops polling a link that was idle for as long.
inline constexpr Duration kLinkCheckInterval = std::chrono::milliseconds(50);
// For a reader that is alive.
inline constexpr Duration kStallTimeout = std::chrono::seconds(1);
// This also removes the links of a killed peer.
inline constexpr Duration kLinkIdleTimeout = std::chrono::seconds(10);
// A closed link counts against the limits for this long after its creation.
inline constexpr Duration kMinLinkLifetime = std::chrono::seconds(1);

// ---- Socket ----

// A switch that has not granted a lane by then is asked again.
inline constexpr Duration kLaneSetUpTimeout = std::chrono::seconds(2);
// A caller that does not wait reads the kernel's sockets in each Receive, until this time has
// passed without a UDP datagram or a wait.
inline constexpr Duration kSilenceBeforeWatch = std::chrono::microseconds(200);

// ---- Tunnel ----

// Up to this mean rate of sends no message waits. Above it the peers take turns, and messages
// merge while they wait.
inline constexpr Duration kTunnelSendInterval = std::chrono::microseconds(40);
inline constexpr Duration kTunnelIdleTimeout = std::chrono::seconds(10);
// An agent defines its programs again this often, in case a switch has missed or forgotten them.
inline constexpr Duration kProgramDefinitionLifetime = std::chrono::milliseconds(25);

// A send that merged many messages shows that waiting pays. So a round over a few peers takes
// longer than their send intervals.
inline constexpr Duration kRoundDurationPerMessage = std::chrono::microseconds(20);
inline constexpr Duration kMaxRoundDuration = std::chrono::microseconds(250);

// ---- Tunnel routes ----

inline constexpr Duration kQueryInterval = std::chrono::milliseconds(25);
// A route in use closes this long after a query is due, unless one is confirmed.
inline constexpr Duration kConfirmationTimeout = std::chrono::milliseconds(100);
// A sender that was descheduled has a backlog, which plain UDP would make far more costly.
inline constexpr Duration kMaxPauseDuration = std::chrono::seconds(1);
// A route with longer gaps between its datagrams has nothing to gain, and closes.
inline constexpr Duration kMaxMeanGap = std::chrono::milliseconds(31);
inline constexpr Duration kRouteIdleTimeout = std::chrono::seconds(10);

}  // namespace capsule::port
