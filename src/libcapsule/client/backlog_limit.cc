#include "client/backlog_limit.h"

#include <algorithm>
#include <utility>

#include "client_limits/limits.h"

namespace capsule::client {
namespace {

constexpr uint32_t kMinLimit = 2;
// The limit ends after this many timeouts without a refusal or a change.
constexpr int kLifetimeTimeoutCount = 10;

}  // namespace

bool BacklogLimit::TryAdmit(uint32_t pending_count, Duration timeout, TimePoint now) {
  if (pending_count < limit_) return true;
  if (now >= use_time_ + kLifetimeTimeoutCount * timeout) {
    limit_ = kNone;
    return true;
  }
  use_time_ = now;
  return false;
}

void BacklogLimit::RecordInterval(const Interval& interval, TimePoint now) {
  silence_duration_ += interval.duration;
  if (interval.min_delay != Duration::max()) {
    RecordDelay(interval, now);
  } else {
    // Deferred replies show no queue, and would otherwise keep the limit for as long as it refuses.
    RaiseLimit(interval);
  }
  RecordHold(interval, now);
  if (interval.reply_count == 0) return;
  silence_duration_ = {};
  queued_start_time_.reset();
}

void BacklogLimit::RecordDelay(const Interval& interval, TimePoint now) {
  base_delay_ = std::max(std::min(base_delay_, interval.min_delay), interval.round_trip);
  const Duration wait = interval.min_delay - base_delay_;
  const Duration max_wait = interval.timeout - base_delay_;
  if (wait <= max_wait / 2) {
    late_period_.reset();
    if (wait <= max_wait / 4) RaiseLimit(interval);
    return;
  }
  const Duration gap = now - std::exchange(late_reply_time_, now);
  late_period_ =
      late_period_ && gap < interval.timeout
          ? Period{late_period_->duration + gap, late_period_->reply_count + interval.reply_count}
          : Period{};
}

void BacklogLimit::RaiseLimit(const Interval& interval) {
  if (interval.held_count == 0) limit_ += std::min(interval.reply_count, kNone - limit_);
}

void BacklogLimit::RecordHold(const Interval& interval, TimePoint now) {
  // A pause of the path or of the caller says nothing about the rate.
  if (interval.held_count == 0 || silence_duration_ >= interval.timeout / 2) {
    hold_period_ = {};
    return;
  }
  hold_period_.duration += std::min(interval.duration, interval.timeout / kQueueTimeoutDivisor);
  hold_period_.reply_count += interval.reply_count;
  if (hold_period_.duration < interval.timeout) return;
  const double count = std::exchange(hold_period_, {}).CountDeliveries(interval.timeout);
  // Credits keep a limited backlog held, which hides a faster endpoint from RecordDelay.
  if (interval.held_count > count || (limit_ != kNone && limit_ < count / 2))
    SetLimit(count, interval.timeout, now);
}

void BacklogLimit::RecordTimeout(bool is_queued, uint32_t pending_count, Duration timeout,
                                 TimePoint now) {
  // A dead endpoint has no late replies, and those after a pause arrive together.
  if (late_period_ && late_period_->duration >= timeout / kQueueTimeoutDivisor &&
      now < late_reply_time_ + timeout) {
    SetLimit(late_period_->CountDeliveries(timeout), timeout, now);
    late_period_.reset();
  }
  if (!is_queued) return queued_start_time_.reset();
  queued_start_time_ = queued_start_time_.value_or(now);
  if (now < *queued_start_time_ + timeout / 2) return;
  // The path carries only capsules that have timed out, so its rate is unknown.
  queued_start_time_ = now;
  limit_ = std::max(std::min(limit_, pending_count) / 2, kMinLimit);
  use_time_ = now;
}

void BacklogLimit::SetLimit(double deliveries_per_timeout, Duration timeout, TimePoint now) {
  const double base_share = base_delay_ < timeout ? 1.0 * base_delay_ / timeout : 0;
  limit_ = std::clamp<double>(deliveries_per_timeout * (1 + base_share) / 2, kMinLimit, kNone - 1);
  use_time_ = now;
}

}  // namespace capsule::client
