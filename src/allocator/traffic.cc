#include "allocator/traffic.h"

#include <algorithm>

namespace capsule::allocator {
namespace {

// The time constant of the moving average.
constexpr double kSmoothingS = 2;
// Reports that were delayed and arrive together would give absurd rates.
constexpr double kMinSampleIntervalS = 0.5;
// A rate that decays below this becomes 0, and then no longer changes.
constexpr double kIdlePacketsPerS = 0.01;

uint64_t CountCapsules(const proto::TrafficCounters& counters) {
  return counters.executed() + counters.faulted() + counters.throttled() + counters.deferred();
}

}  // namespace

void Traffic::AddSample(TimePoint now, uint64_t sample_generation,
                        const proto::TrafficCounters& sample) {
  const bool is_comparable =
      sample_generation == generation && sample.executed() >= counters.executed();
  if (!is_comparable || CountCapsules(sample) != CountCapsules(counters)) activity_time = now;
  const double interval_s = std::chrono::duration<double>(now - sample_time).count();
  if (is_comparable && interval_s >= kMinSampleIntervalS) {
    const double rate = static_cast<double>(sample.executed() - counters.executed()) / interval_s;
    const double previous = packets_per_s.value_or(rate);
    packets_per_s = previous + (rate - previous) * std::min(1.0, interval_s / kSmoothingS);
    if (rate == 0 && *packets_per_s < kIdlePacketsPerS) packets_per_s = 0;
  }
  counters = sample;
  sample_time = now;
  generation = sample_generation;
}

}  // namespace capsule::allocator
