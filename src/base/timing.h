// The clock type and the timing constants that the safety of leases depends on.
#pragma once

#include <chrono>

namespace capsule {

// I/O-free code receives a TimePoint as a parameter and never reads the clock.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// Between probes from a leader, and between lease requests from a switch.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);

// A leader declares a switch down after this long without a heartbeat.
inline constexpr Duration kSilenceTimeout = std::chrono::milliseconds(750);

// Longer than kSilenceTimeout, so that a switch gets new witnesses before dead ones cost its lease.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(1200);

// kLeaseDuration on any clock is less than this on any other, for rates within 5% of real time.
inline constexpr Duration kFenceDelay = kLeaseDuration * 112 / 100;

// Returns a duration that has certainly passed on one clock while `duration` passed on another, if
// their rates differ by at most 0.1%, as those of clocks that NTP disciplines do.
constexpr Duration ShortenByClockDrift(Duration duration) { return duration - duration / 1000; }

}  // namespace capsule
