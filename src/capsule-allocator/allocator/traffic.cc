#include "allocator/traffic.h"

#include <algorithm>

namespace capsule::allocator {
namespace {

// The time constant of the moving average.
constexpr double kSmoothingS = 2;
// Reports that were delayed and arrive together would give absurd rates.
constexpr double kMinSampleIntervalS = 0.1;
// A rate that decays below this becomes 0, and then no longer changes.
constexpr double kIdlePacketsPerS = 0.01;

uint64_t CountCapsules(const proto::TrafficCounters& counters) {
  return counters.executed() + counters.faulted() + counters.throttled() + counters.deferred();
}

double SmoothRate(std::optional<double> previous_rate, uint64_t count, double interval_s) {
  const double rate = static_cast<double>(count) / interval_s;
  const double previous = previous_rate.value_or(rate);
  const double smoothed = previous + (rate - previous) * std::min(1.0, interval_s / kSmoothingS);
  return count == 0 && smoothed < kIdlePacketsPerS ? 0 : smoothed;
}

}  // namespace

void Traffic::AddSample(TimePoint now, uint64_t sample_generation,
                        const proto::TrafficCounters& sample) {
  const bool is_comparable = sample_generation == generation &&
                             sample.executed() >= counters.executed() &&
                             sample.throttled() >= counters.throttled();
  if (!is_comparable || CountCapsules(sample) != CountCapsules(counters)) activity_time = now;
  const double interval_s = std::chrono::duration<double>(now - sample_time).count();
  if (is_comparable && interval_s >= kMinSampleIntervalS) {
    const uint64_t executed_count = sample.executed() - counters.executed();
    std::shift_right(recent_rates.begin(), recent_rates.end(), 1);
    recent_rates[0] = static_cast<double>(executed_count) / interval_s;
    // The clamp makes the average follow a lasting change at once.
    const auto [min_rate, max_rate] = std::ranges::minmax(recent_rates);
    packets_per_s =
        std::clamp(SmoothRate(packets_per_s, executed_count, interval_s), min_rate, max_rate);
    throttled_per_s =
        SmoothRate(throttled_per_s, sample.throttled() - counters.throttled(), interval_s);
  }
  counters = sample;
  sample_time = now;
  generation = sample_generation;
}

}  // namespace capsule::allocator
