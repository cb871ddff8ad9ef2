// The durations by which a switch shows that it is alive, and detects that a peer is not.
#pragma once

#include "base/timing.h"

namespace capsule::control {

// A probe triggers a renewal that is nearly due, which saves both threads a wake-up. The timer is a
// little slower than the probes, and takes over when no allocator is up.
inline constexpr Duration kRenewalAdvance = kHeartbeatInterval * 7 / 10;
inline constexpr Duration kRenewalInterval = kHeartbeatInterval * 6 / 5;
// Between requests while the switch has no lease, and so answers no capsule.
inline constexpr Duration kLeaseRetryInterval = kHeartbeatInterval / 4;

// A witness reports a subject as silent after this long without a request, so that a leader has
// this evidence when its own timeout ends.
inline constexpr Duration kSubjectSilenceTimeout = std::chrono::milliseconds(500);
// After this long, no pause within the limit explains the silence. Requests can be kRenewalInterval
// and one skipped probe apart.
inline constexpr Duration kSubjectFailureTimeout =
    kMaxPauseDuration + kRenewalInterval + kHeartbeatInterval + std::chrono::milliseconds(30);

// While a message is due and a thread has shown no progress.
inline constexpr Duration kProgressPollInterval = std::chrono::milliseconds(2);
// A control thread counts as hung when a ping has waited for kControlThreadTimeout. The limits on
// requests keep its backlog far shorter.
inline constexpr Duration kControlThreadPingInterval = std::chrono::seconds(1);
inline constexpr Duration kControlThreadTimeout = std::chrono::seconds(5);

}  // namespace capsule::control
