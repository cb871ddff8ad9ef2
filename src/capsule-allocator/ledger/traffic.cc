#include "ledger/traffic.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// The time constant of the moving average.
constexpr double kSmoothingS = 2;
// Reports that were delayed and arrive together would give absurd rates.
constexpr double kMinSampleIntervalS = 0.1;
// A value that decays below this becomes 0, and then no longer changes.
constexpr double kIdleValue = 0.01;

double SmoothValue(std::optional<double> previous_value, double value, double interval_s) {
  const double previous = previous_value.value_or(value);
  const double smoothed = previous + (value - previous) * std::min(1.0, interval_s / kSmoothingS);
  return value == 0 && smoothed < kIdleValue ? 0 : smoothed;
}

// The clamp makes the average follow a lasting change at once.
void UpdateEstimate(std::optional<double>& estimate, std::array<double, 3>& recent_values,
                    double value, double interval_s) {
  std::shift_right(recent_values.begin(), recent_values.end(), 1);
  recent_values[0] = value;
  const auto [min_value, max_value] = std::ranges::minmax(recent_values);
  estimate = std::clamp(SmoothValue(estimate, value, interval_s), min_value, max_value);
}

}  // namespace

void Traffic::AddSample(TimePoint now, uint64_t sample_generation,
                        const proto::TrafficCounters& sample, double sample_core_share) {
  const bool is_comparable = sample_generation == generation &&
                             sample.executed() >= counters.executed() &&
                             sample.throttled() >= counters.throttled();
  const double interval_s = std::chrono::duration<double>(now - sample_time).count();
  if (is_comparable && interval_s >= kMinSampleIntervalS) {
    const auto executed_count = static_cast<double>(sample.executed() - counters.executed());
    const auto throttled_count = static_cast<double>(sample.throttled() - counters.throttled());
    UpdateEstimate(packets_per_s, recent_rates, executed_count / interval_s, interval_s);
    UpdateEstimate(core_share, recent_core_shares, sample_core_share, interval_s);
    UpdateEstimate(throttled_per_s, recent_throttled_rates, throttled_count / interval_s,
                   interval_s);
  }
  counters = sample;
  sample_time = now;
  generation = sample_generation;
}

void Traffic::AddAllocationSample(TimePoint now, uint64_t sample_generation,
                                  const proto::AllocationTraffic& sample) {
  const Duration previous_idle_time =
      std::exchange(idle_time, std::chrono::milliseconds(sample.idle_ms()));
  const Duration switch_interval = idle_time - previous_idle_time;
  is_idle_time_current =
      std::chrono::abs(now - sample_time - switch_interval) < switch_interval / 4;
  was_used = sample.counters().executed() > 0 || sample.was_used_before_move();
  AddSample(now, sample_generation, sample.counters(), sample.core_share());
}

void Traffic::AddSwitchSample(TimePoint now, uint64_t sample_generation,
                              const proto::Report& report) {
  double share = 0;
  for (const proto::AllocationTraffic& sample : report.traffic()) share += sample.core_share();
  AddSample(now, sample_generation, report.counters(), share);
  residence_counts = report.residence_counts();
  certificate_expiry_unix_s = report.certificate_expiry_unix_s();
  cpu_seconds = report.cpu_seconds();
  has_delays = report.delayed_fraction() >= kSaturatedDelayedFraction;
  const bool is_saturated = share >= (has_delays ? kMinSaturatedCoreShare : kSaturatedCoreShare);
  saturated_report_count = is_saturated ? saturated_report_count + 1 : 0;
}

}  // namespace capsule::allocator
