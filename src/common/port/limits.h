// The timeouts of sockets.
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

// ---- Socket ----

// A switch that has not granted a lane by then is asked again.
inline constexpr Duration kLaneSetUpTimeout = std::chrono::seconds(2);
// The same for a switch on another host, because TCP repeats a lost handshake only after 1 s. It
// doubles up to kLaneSetUpTimeout.
inline constexpr Duration kFirstLaneSetUpTimeout = std::chrono::milliseconds(250);
// A process without descriptors for a lane starts no set-up for this long.
inline constexpr Duration kDescriptorRecountInterval = std::chrono::milliseconds(100);
// A caller that does not wait reads the kernel's sockets in each Receive, until this time has
// passed without a UDP datagram or a wait.
inline constexpr Duration kSilenceBeforeWatch = std::chrono::microseconds(200);

}  // namespace capsule::port
