// How long the transfer of a large request or response postpones the call's next attempt.
#pragma once

#include <algorithm>

#include "client_limits/limits.h"
#include "rpc/channel.h"

namespace capsule::client {

// A second copy would share the client's path with the first. It is sent only if the transfer
// stops, or is too slow to end well before `deadline`, because then the replica may be the cause.
inline TimePoint ComputeHedgeTime(const rpc::TransferProgress& progress, TimePoint deadline) {
  // The rest of the timeout is for another replica.
  constexpr double kMaxTimeoutShare = 0.75;
  const auto allowed_duration = std::chrono::duration_cast<Duration>(
      (deadline - progress.start_time) * (kMaxTimeoutShare * progress.fraction));
  return std::min(progress.update_time, progress.start_time + allowed_duration) + kHedgeDelay;
}

}  // namespace capsule::client
