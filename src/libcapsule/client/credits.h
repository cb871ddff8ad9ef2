// How many capsules a channel may have pending for one allocation. See journal/credits.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/timing.h"
#include "client/backlog_limit.h"
#include "client/path_delay.h"
#include "client/silent_endpoint_detector.h"
#include "client_limits/limits.h"

namespace capsule::client {

// While even the fastest replies have waited in a queue, the limit is what the path delivers in its
// base round trip and a short queue. The path is congested if the sender's backlog also grows,
// which that of a sender with a window of its own does not. Otherwise the limit only keeps a
// burst from flooding an endpoint, and grows as replies show that the endpoint keeps up. Does no
// I/O.
class Credits {
 public:
  enum class Source : uint8_t {
    kSwitch,
    kEndpoint,
    // Its delay is no sign of a queue: the endpoint deferred it, or the capsule was sent again.
    kDelayed,
  };

  struct Usage {
    uint32_t pending_count;
    // Those of them that have been sent.
    uint32_t in_flight_count;
    // ChannelOptions::timeout.
    Duration timeout;
    PathDelay path_delay{};
    bool is_switch_available = true;
  };

  explicit Credits(TimePoint now)
      : interval_end_time_(now + kCreditInterval),
        interval_start_time_(now),
        endpoint_reply_time_(now) {}

  uint32_t limit() const { return limit_; }
  uint32_t backlog_limit() const { return backlog_limit_; }
  bool is_congested() const { return is_congested_; }
  TimePoint reply_time() const { return reply_time_; }
  // Whether an endpoint leaves its capsules unanswered while later ones get replies.
  bool HasSilentEndpoint(TimePoint now) const { return silence_detector_.HasSilentEndpoint(now); }
  // When Update is due.
  TimePoint GetIntervalEnd() const { return interval_end_time_; }

  // The reply was read `round_trip` after its capsule had been sent, and had not arrived
  // `poll_interval` earlier.
  void RecordReply(Source source, Duration round_trip, Duration poll_interval) {
    // The time of a poll can precede that of a send, which says nothing about the path.
    if (round_trip < Duration::zero()) [[unlikely]] {
      source = Source::kDelayed;
    }
    Sample& sample = samples_[static_cast<size_t>(source)];
    ++sample.reply_count;
    sample.min_round_trip = std::min(sample.min_round_trip, round_trip);
    max_round_trip_ = std::max(max_round_trip_, round_trip);
    // On a crowded host the endpoint waits for its core as long as the caller does. Fewer capsules
    // would not shorten that, so it counts only up to the target.
    Duration path_delay = round_trip - poll_interval;
    if (source == Source::kEndpoint)
      path_delay -= std::max(poll_interval - kTargetQueueDelay, Duration::zero());
    sample.min_path_delay = std::min(sample.min_path_delay, path_delay);
  }
  // The pending capsules have reached the limit. A queue grows while it is being recognized, so the
  // interval then ends as soon as it has enough replies.
  void ShortenInterval();
  // Whether a new capsule may join `pending_count` others. Always true below backlog_limit().
  bool TryJoinBacklog(uint32_t pending_count, Duration timeout, TimePoint now);
  // A capsule found no credit.
  void RecordShortage(TimePoint now);
  // Whether that capsule may wait, behind `held_count` others. They are limited to what the path
  // delivers in a short time. Follows RecordShortage.
  bool TryHold(uint32_t held_count, TimePoint now);
  // A switch that answers probes has left a capsule unread for the path's timeout, or unanswered
  // for the capsule's. Behind such a queue no reply may come in time to show it.
  void RecordOverdueCapsule(const Usage& usage, TimePoint now);
  // See BacklogLimit::RecordTimeout.
  void RecordTimeout(bool is_queued, const Usage& usage, TimePoint now);
  // A switch has refused a capsule for an endpoint that still reads, but has room for no more than
  // the other `in_flight_count`.
  void RecordFullEndpoint(uint32_t in_flight_count, TimePoint now);
  // No capsule is pending, so none is in a queue. In overload that happens whenever one poll reads
  // the replies of all credits, so a congestion with a recent shortage lasts.
  void RecordEmptyPath() {
    has_checked_silence_ = false;
    has_emptied_in_congestion_ = is_congested_ && (has_shortage_ || had_shortage_);
    if (!has_emptied_in_congestion_) ForgetQueue();
  }
  // Whether no reply has been read for a while, and since the first call after RecordEmptyPath.
  bool IsSilent(TimePoint last_poll_time, TimePoint now);
  // Ends the interval. Requires now >= GetIntervalEnd().
  void Update(const Usage& usage, TimePoint now);

 private:
  struct Sample {
    uint32_t reply_count = 0;
    Duration min_round_trip = Duration::max();
    // Without the time for which the caller has left a reply unread.
    Duration min_path_delay = Duration::max();
  };

  const Sample& GetSample(Source source) const { return samples_[static_cast<size_t>(source)]; }
  uint32_t CountReplies() const;
  void ForgetQueue() {
    is_congested_ = has_queue_ = has_emptied_in_congestion_ = false;
    first_pending_count_.reset();
    queue_start_time_.reset();
    limit_ = std::max(limit_, kInitialCredits);
  }
  void LimitBacklog(const Usage& usage, Duration interval, TimePoint now);
  // What the path delivers in `duration`, at its recent rate.
  double CountDeliveries(Duration duration) const { return delivery_rate_ * duration.count(); }
  void LimitHeldCapsules(const Usage& usage, TimePoint now);
  // Returns false if the interval shows no queue.
  bool ShrinkToQueue(const Usage& usage, Duration interval, TimePoint now);
  // `silent_count` is the result of SilentEndpointDetector::RecordInterval.
  void Grow(const Usage& usage, uint32_t silent_count, TimePoint now);

  uint32_t limit_ = kInitialCredits;
  // That of `backlog_`, in the cache line that each capsule reads.
  uint32_t backlog_limit_ = BacklogLimit::kNone;
  bool is_congested_ = false;
  // In the last interval with replies.
  bool has_queue_ = false;
  bool has_checked_silence_ = false;
  // The congestion then ends with a pause of the sender, which no Update may see.
  bool has_emptied_in_congestion_ = false;
  // In this interval and in the previous one.
  bool has_shortage_ = false;
  bool had_shortage_ = false;
  bool has_endpoint_replies_ = false;
  TimePoint interval_end_time_;
  // Of all replies in this interval.
  Duration max_round_trip_{};
  std::array<Sample, 3> samples_;
  TimePoint interval_start_time_;
  // When a queue was first seen. It outlasts that queue while credits stay short, because the limit
  // only moves the queue into the channel.
  std::optional<uint32_t> first_pending_count_;
  Duration base_round_trip_ = Duration::max();
  // Since when even the fastest replies have been late.
  std::optional<TimePoint> queue_start_time_;
  Duration target_queue_delay_ = kTargetQueueDelay;
  // In replies for each unit of Duration, smoothed over the target queue delay.
  double delivery_rate_ = 0;
  uint32_t max_held_count_ = UINT32_MAX;
  // The replies since `hold_start_time_`, while capsules have been held at each Update.
  uint32_t hold_reply_count_ = 0;
  std::optional<TimePoint> hold_start_time_;
  // Of the last reply that an endpoint did not defer, of the last RecordFullEndpoint, or of the
  // start of the shortage.
  TimePoint endpoint_reply_time_;
  // Of the last two intervals with such a reply: how long the capsules in flight take at that
  // interval's rate, or 0 without a shortage.
  std::array<Duration, 2> drain_durations_ = {};
  // Of the last RecordShortage.
  TimePoint shortage_time_;
  // Until then a queue is a congestion at once, because the sender has had one.
  TimePoint recurrence_deadline_;
  // Until then `max_held_count_` stays, because the sender has reached it.
  TimePoint held_limit_deadline_;
  // The end of the last interval with replies, or the first IsSilent.
  TimePoint reply_time_;
  BacklogLimit backlog_;
  SilentEndpointDetector silence_detector_;
};

}  // namespace capsule::client
