#include "client/silent_endpoint_detector.h"

#include <algorithm>

#include "client_limits/limits.h"

namespace capsule::client {
namespace {

// Fewer unanswered capsules leave most of the credits to the others.
constexpr uint32_t kMinUnansweredCount = kMinCredits / 2;
// A cohort is silent after this many of its longest round trips, so a slow endpoint may pause.
constexpr int kSilentRoundTripCount = 4;

}  // namespace

uint32_t SilentEndpointDetector::RecordInterval(const Interval& interval, TimePoint now) {
  if (interval.reply_count > 0) RecordReplies(interval, now);
  cohort_.unanswered_count = std::min(cohort_.unanswered_count, interval.in_flight_count);
  const uint32_t unanswered_count = cohort_.unanswered_count;
  if (interval.has_queue || now >= cohort_.start_time + interval.timeout ||
      unanswered_count < std::max(kMinUnansweredCount, cohort_.initial_count / 2)) {
    StartCohort(interval, now);
    return 0;
  }
  const Duration max_silence =
      std::max(kMinSilenceDuration,
               std::min(kSilentRoundTripCount * cohort_.max_round_trip, interval.timeout / 2));
  if (!cohort_.is_overtaken || now - cohort_.reply_time < max_silence) return 0;
  detection_deadline_ = reply_time_ + interval.timeout;
  detection_duration_ = max_silence;
  StartCohort(interval, now);
  return unanswered_count;
}

void SilentEndpointDetector::RecordReplies(const Interval& interval, TimePoint now) {
  reply_time_ = now;
  if (interval.max_round_trip >= detection_duration_) detection_deadline_ = {};
  cohort_.max_round_trip = std::max(cohort_.max_round_trip, interval.max_round_trip);
  if (interval.start_time - interval.max_round_trip > cohort_.start_time) {
    cohort_.is_overtaken = true;
    return;
  }
  cohort_.unanswered_count -= std::min(cohort_.unanswered_count, interval.reply_count);
  cohort_.reply_time = now;
}

void SilentEndpointDetector::StartCohort(const Interval& interval, TimePoint now) {
  // An answered capsule counts as in flight until the caller has got its completion.
  const uint32_t count =
      interval.in_flight_count - std::min(interval.in_flight_count, interval.reply_count);
  cohort_ = {.start_time = now,
             .initial_count = count,
             .unanswered_count = count,
             .reply_time = now,
             .max_round_trip =
                 interval.reply_count > 0 ? interval.max_round_trip : cohort_.max_round_trip};
}

}  // namespace capsule::client
