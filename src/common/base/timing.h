// The clock type and the timing constants that the safety of leases depends on.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace capsule {

// I/O-free code receives a TimePoint as a parameter and never reads the clock.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// Between probes from a leader, and between lease requests from a switch.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);

// A switch that is paused or cut off for less than this keeps its state. allocator_limits/limits.h
// and switch_limits/limits.h derive their timeouts from it.
inline constexpr Duration kMaxPauseDuration = std::chrono::seconds(1);

// A switch may serve for this long after a request that a leader or its grantors granted.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(1200);

// kLeaseDuration on any clock is less than this on any other, for rates within 5% of real time.
inline constexpr Duration kFenceDelay = kLeaseDuration * 112 / 100;

// Rounds down, and to at most kFenceDelay, from which on a grant has expired.
constexpr uint32_t EncodeGrantAgeMs(Duration age) {
  return static_cast<uint32_t>(std::min(age, kFenceDelay) / std::chrono::milliseconds(1));
}

// Returns a duration that has certainly passed on one clock while `duration` passed on another, if
// their rates differ by at most 0.1%, as those of clocks that NTP disciplines do.
constexpr Duration ShortenByClockDrift(Duration duration) { return duration - duration / 1000; }

}  // namespace capsule
