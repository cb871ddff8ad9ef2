#include "client/credits.h"

#include <utility>

namespace capsule::client {
namespace {

// At kMinCredits the queue is not this channel's, or the path has become longer. The base round
// trip then follows the delay with this time constant.
constexpr Duration kBaseDriftDuration = std::chrono::milliseconds(640);
// A slow endpoint counts as dead after this many times the duration that its queue takes to drain.
constexpr int kSilentDrainCount = 4;
// After the last capsule that a congestion has refused.
constexpr Duration kRecurrenceDuration = std::chrono::seconds(1);
constexpr uint32_t kMinReplyCountPerInterval = 8;
constexpr uint32_t kCongestedGrowthDivisor = 8;
constexpr uint32_t kUnusedDecayDivisor = 8;
constexpr uint32_t kMaxCredits = 1 << 20;

}  // namespace

void Credits::ShortenInterval() {
  // An interval without the replies of a slow endpoint would hide its queue.
  const Source source = has_endpoint_replies_ ? Source::kEndpoint : Source::kSwitch;
  if (GetSample(source).reply_count < kMinReplyCountPerInterval) return;
  interval_end_time_ =
      interval_start_time_ + std::clamp(std::max(base_round_trip_, target_queue_delay_),
                                        kMinCreditInterval, kCreditInterval);
}

void Credits::RecordShortage(TimePoint now) {
  if (now - std::exchange(shortage_time_, now) >= 2 * kCreditInterval && has_emptied_in_congestion_)
    ForgetQueue();
  if (is_congested_) recurrence_deadline_ = now + kRecurrenceDuration;
  if (!std::exchange(has_shortage_, true) && !had_shortage_) endpoint_reply_time_ = now;
}

bool Credits::TryHold(uint32_t held_count, TimePoint now) {
  if (!is_congested_ && held_count < max_held_count_) return true;
  held_limit_deadline_ = now + kRecurrenceDuration;
  // The backlog would have grown.
  is_congested_ |= has_queue_;
  return false;
}

void Credits::RecordOverdueCapsule(const Usage& usage, TimePoint now) {
  // Replies show the queue by themselves, or show that only an endpoint is dead.
  if (CountReplies() > 0 || now - reply_time_ < target_queue_delay_) return;
  // The capsules of a silent endpoint would hold all of kMinCredits until they time out.
  if (HasSilentEndpoint(now)) return;
  if (now >= recurrence_deadline_ && usage.pending_count <= kMaxUncongestedCount) return;
  is_congested_ = has_queue_ = true;
  limit_ = kMinCredits;
}

bool Credits::TryJoinBacklog(uint32_t pending_count, Duration timeout, TimePoint now) {
  const bool is_admitted = backlog_.TryAdmit(pending_count, timeout, now);
  backlog_limit_ = backlog_.limit();
  return is_admitted;
}

void Credits::RecordTimeout(bool is_queued, const Usage& usage, TimePoint now) {
  backlog_.RecordTimeout(is_queued, usage.pending_count, usage.timeout, now);
  backlog_limit_ = backlog_.limit();
}

void Credits::RecordFullEndpoint(uint32_t in_flight_count, TimePoint now) {
  limit_ = std::min(limit_, std::max(in_flight_count, kMinCredits));
  endpoint_reply_time_ = now;
}

bool Credits::IsSilent(TimePoint last_poll_time, TimePoint now) {
  if (!std::exchange(has_checked_silence_, true)) reply_time_ = std::max(reply_time_, now);
  return last_poll_time >= reply_time_ + kMinSilenceDuration;
}

uint32_t Credits::CountReplies() const {
  uint32_t count = 0;
  for (const Sample& sample : samples_) count += sample.reply_count;
  return count;
}

void Credits::Update(const Usage& usage, TimePoint now) {
  const Duration interval = now - std::exchange(interval_start_time_, now);
  interval_end_time_ = now + kCreditInterval;
  const Sample& endpoint_sample = GetSample(Source::kEndpoint);
  base_round_trip_ = std::min({base_round_trip_, GetSample(Source::kSwitch).min_round_trip,
                               endpoint_sample.min_round_trip});
  // The probes pass neither the channel nor its lane, so fewer credits would not remove their
  // delay.
  base_round_trip_ = std::max(base_round_trip_, usage.path_delay.GetRoundTrip());
  if (endpoint_sample.reply_count > 0) {
    has_endpoint_replies_ = true;
    endpoint_reply_time_ = now;
    const Duration drain_duration =
        has_shortage_ ? interval * usage.in_flight_count / endpoint_sample.reply_count : Duration();
    drain_durations_ = {drain_duration, drain_durations_[0]};
  }
  target_queue_delay_ = usage.path_delay.GetTargetQueueDelay(usage.timeout);
  // The replies of a slow path arrive in bursts.
  const Duration rate_duration = std::max(interval, target_queue_delay_);
  delivery_rate_ += (CountReplies() - CountDeliveries(interval)) / rate_duration.count();
  LimitHeldCapsules(usage, now);
  if (CountReplies() > 0) {
    reply_time_ = now;
    has_queue_ = ShrinkToQueue(usage, interval, now);
  } else if (now - reply_time_ >= kMinSilenceDuration &&
             !(usage.path_delay.IsRemote() && usage.is_switch_available)) {
    // An outage is no overload: refusing capsules would not shorten it. But a network can starve
    // one link while its switch still answers probes.
    is_congested_ = has_queue_ = has_emptied_in_congestion_ = false;
    first_pending_count_.reset();
    queue_start_time_.reset();
  }
  const uint32_t silent_count =
      silence_detector_.RecordInterval({.start_time = now - interval,
                                        .reply_count = CountReplies(),
                                        .max_round_trip = std::exchange(max_round_trip_, {}),
                                        .has_queue = has_queue_,
                                        .in_flight_count = usage.in_flight_count,
                                        .timeout = usage.timeout},
                                       now);
  if (!has_queue_ && has_shortage_) {
    Grow(usage, silent_count, now);
  } else if (!has_queue_ && interval >= kCreditInterval) {
    is_congested_ = has_emptied_in_congestion_ = false;
    first_pending_count_.reset();
    const uint32_t decay = std::min<int64_t>(interval / kCreditInterval, kUnusedDecayDivisor) *
                           (limit_ / kUnusedDecayDivisor);
    // The capsules in flight rise with the next jitter, which should not have to wait for credits.
    const double needed_count =
        std::max(2.0 * usage.in_flight_count, CountDeliveries(target_queue_delay_));
    limit_ = std::max({kInitialCredits, limit_ - decay,
                       static_cast<uint32_t>(std::min<double>(limit_, needed_count))});
  }
  LimitBacklog(usage, interval, now);
  had_shortage_ = std::exchange(has_shortage_, false);
  samples_ = {};
}

void Credits::LimitBacklog(const Usage& usage, Duration interval, TimePoint now) {
  backlog_.RecordInterval({.duration = interval,
                           .reply_count = CountReplies(),
                           .min_delay = std::min(GetSample(Source::kSwitch).min_path_delay,
                                                 GetSample(Source::kEndpoint).min_path_delay),
                           .held_count = usage.pending_count - usage.in_flight_count,
                           .round_trip = usage.path_delay.GetRoundTrip(),
                           .timeout = usage.timeout},
                          now);
  backlog_limit_ = backlog_.limit();
}

void Credits::LimitHeldCapsules(const Usage& usage, TimePoint now) {
  const bool is_limiting = now < held_limit_deadline_;
  if (usage.pending_count == usage.in_flight_count && !is_limiting) {
    hold_start_time_.reset();
    max_held_count_ = UINT32_MAX;
    return;
  }
  hold_reply_count_ += CountReplies();
  if (hold_start_time_) {
    const Duration max_wait = usage.timeout / kQueueTimeoutDivisor;
    const Duration duration = std::max(now - *hold_start_time_, Duration(1));
    if (duration < max_wait) return;
    // Without any reply the credits double, which releases the held capsules.
    const double count = 1.0 * hold_reply_count_ * max_wait.count() / duration.count();
    max_held_count_ = hold_reply_count_ == 0 && !is_limiting
                          ? UINT32_MAX
                          : std::clamp<double>(count, kMaxUncongestedCount, kMaxCredits);
  }
  hold_start_time_ = now;
  hold_reply_count_ = 0;
}

bool Credits::ShrinkToQueue(const Usage& usage, Duration interval, TimePoint now) {
  const Sample& endpoint_sample = GetSample(Source::kEndpoint);
  const Duration path_delay =
      std::min(GetSample(Source::kSwitch).min_path_delay, endpoint_sample.min_path_delay);
  if (path_delay == Duration::max()) return false;
  // The switch's own replies overtake the queue of an endpoint, so that is measured apart.
  Duration delay = path_delay;
  Duration target_delay = base_round_trip_ + target_queue_delay_;
  // The share of the replies that pass the queue.
  double share = 1;
  if (delay <= target_delay) {
    delay = endpoint_sample.min_path_delay;
    target_delay = base_round_trip_ + usage.timeout / kQueueTimeoutDivisor;
    share = 1.0 * endpoint_sample.reply_count / CountReplies();
    if (endpoint_sample.reply_count == 0 || delay <= target_delay) {
      queue_start_time_.reset();
      return false;
    }
  }
  // The backlog of a stall drains by itself, so a queue counts once it has lasted for the target.
  queue_start_time_ = queue_start_time_.value_or(now - std::min(interval, kCreditInterval));
  if (now - *queue_start_time_ < target_queue_delay_ && !is_congested_) return false;
  const uint32_t first_count = first_pending_count_.value_or(usage.pending_count);
  first_pending_count_ = first_count;
  is_congested_ |=
      now < recurrence_deadline_ ||
      usage.pending_count > std::max(first_count + first_count / 4, kMaxUncongestedCount);
  // One interval may have seen only the replies that a pause has delayed.
  if (!has_queue_ && !is_congested_) return true;
  const auto count_deliveries = [&](Duration duration) {
    return share * CountDeliveries(duration);
  };
  // Only the excess goes, because the other capsules may be at a distant or a deferring endpoint.
  const double limit = std::max(count_deliveries(target_delay),
                                usage.in_flight_count - count_deliveries(delay - target_delay));
  limit_ = std::clamp<double>(limit, kMinCredits, kMaxCredits);
  // `path_delay` is only a lower bound, and negative for a caller that polls rarely.
  if (limit_ == kMinCredits && path_delay > base_round_trip_) {
    const double fraction = 1.0 * std::min(interval, kCreditInterval) / kBaseDriftDuration;
    base_round_trip_ += duration_cast<Duration>((path_delay - base_round_trip_) * fraction);
  }
  return true;
}

void Credits::Grow(const Usage& usage, uint32_t silent_count, TimePoint now) {
  // The smaller one, because an endpoint that dies has few replies in its last interval.
  const Duration max_silence =
      std::max(kMinSilenceDuration,
               std::min(kSilentDrainCount * std::ranges::min(drain_durations_), usage.timeout / 2));
  const Sample& endpoint_sample = GetSample(Source::kEndpoint);
  uint32_t increase = endpoint_sample.reply_count;
  if (is_congested_) {
    // An increase shows in the replies only after a round trip.
    const uint32_t interval_count =
        1 + std::max(base_round_trip_, target_queue_delay_) / kCreditInterval;
    increase = std::min(CountReplies(), 1 + limit_ / kCongestedGrowthDivisor / interval_count);
    // A round trip far below the target leaves room for more, as after a stall.
    const double deliverable_count = CountDeliveries(target_queue_delay_);
    if (deliverable_count > limit_ + increase)
      increase = std::min<double>(deliverable_count - limit_, CountReplies());
    // The capsules of a silent endpoint are in no queue.
    increase += silent_count;
  } else if (now - endpoint_reply_time_ >= max_silence || HasSilentEndpoint(now)) {
    // The endpoints are dead or defer their replies, and must not hold up other capsules.
    increase = limit_;
  } else if (increase > 0 &&
             endpoint_sample.min_round_trip <= base_round_trip_ + target_queue_delay_) {
    increase = CountReplies();
  }
  limit_ = std::min(limit_ + std::min(increase, limit_), kMaxCredits);
}

}  // namespace capsule::client
