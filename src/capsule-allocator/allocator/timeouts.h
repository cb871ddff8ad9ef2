// The durations by which a leader detects that a switch has failed. They share the 2 s within which
// tenants must hear of a loss with one allocator failover; see journal/crash-and-silence.md.
#pragma once

#include "base/timing.h"

namespace capsule::allocator {

// A switch that has been silent this long gets no new allocations, and counts toward a majority of
// silent switches.
inline constexpr Duration kSuspicionTimeout = std::chrono::milliseconds(375);
// The same, for a switch that has never answered this leader.
inline constexpr Duration kFirstAnswerTimeout = 2 * kHeartbeatInterval;

// A witness that has been silent this long is replaced, before its subjects' leases end.
inline constexpr Duration kWitnessReplacementTimeout = std::chrono::milliseconds(750);
static_assert(kWitnessReplacementTimeout + 4 * kHeartbeatInterval < kLeaseDuration);

// A switch is declared down after this long without a heartbeat, if a witness reports the silence
// too. The last heartbeat can precede a pause by one interval, and the next one can be delayed.
inline constexpr Duration kSilenceTimeout =
    kMaxPauseDuration + kHeartbeatInterval + std::chrono::milliseconds(50);
// The same without such a report: when no witness answers either, and when some hear the switch.
inline constexpr Duration kUnwitnessedTimeout = std::chrono::milliseconds(1500);
inline constexpr Duration kUnreachableTimeout = std::chrono::seconds(5);

// A leader that has suspected most of its switches for kIsolationTimeout steps down, and lets the
// other replicas try for kIsolationBackoff. The switches may really be down, so it does this at
// most once in kMinIsolationInterval.
inline constexpr Duration kIsolationTimeout = std::chrono::seconds(1);
inline constexpr Duration kIsolationBackoff = std::chrono::milliseconds(700);
inline constexpr Duration kMinIsolationInterval = std::chrono::seconds(30);

}  // namespace capsule::allocator
