// Numbers the probes of a client, and decides when to repeat them. This file does no I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/timing.h"

namespace capsule::client {

// An unanswered probe is repeated within its round, so that packet loss does not look like silence.
// The delay follows the round trip, so that a congested network gets fewer copies instead of more.
class ProbeRounds {
 public:
  static constexpr size_t kMinSendCount = 2;
  static constexpr size_t kMaxSendCount = 5;

  // A reply counts for this many rounds, its own included.
  static constexpr size_t kKeptRoundCount = 8;

  struct Reply {
    // In rounds. 0 for a probe of the current one.
    size_t age;
    size_t probe_index;
    Duration round_trip;
  };

  explicit ProbeRounds(Duration interval) : interval_(interval) {}

  // `first_request_id` should be random.
  void StartRound(uint64_t first_request_id, size_t probe_count) {
    if (rounds_.size() == kKeptRoundCount) rounds_.pop_back();
    rounds_.push_front({first_request_id, probe_count, {}});
    // Each copy waits for two round trips.
    send_count_ = std::clamp<size_t>(interval_ / std::max(2 * mean_round_trip_, Duration(1)),
                                     kMinSendCount, kMaxSendCount);
  }

  // These two are constant within a round.
  size_t GetSendCount() const { return send_count_; }
  Duration GetSendInterval() const { return interval_ / static_cast<int64_t>(send_count_); }

  // Returns the request ID of this copy of probe 0. The other probes have the following IDs.
  uint64_t RecordSend(TimePoint now) {
    Round& round = rounds_.front();
    round.send_times.push_back(now);
    return round.first_request_id + (round.send_times.size() - 1) * round.probe_count;
  }

  // Returns nothing if `request_id` belongs to no kept round.
  std::optional<Reply> RecordReply(uint64_t request_id, TimePoint now) {
    for (size_t age = 0; age < rounds_.size(); ++age) {
      const Round& round = rounds_[age];
      const uint64_t offset = request_id - round.first_request_id;
      if (offset >= round.send_times.size() * round.probe_count) continue;
      const Duration round_trip = now - round.send_times[offset / round.probe_count];
      RecordRoundTrip(age == 0 ? round_trip : interval_);
      return Reply{age, offset % round.probe_count, round_trip};
    }
    return std::nullopt;
  }

 private:
  struct Round {
    uint64_t first_request_id;
    size_t probe_count;
    std::vector<TimePoint> send_times;
  };

  // The limit keeps a pause of this process from counting for long.
  void RecordRoundTrip(Duration sample) {
    mean_round_trip_ += (std::min(sample, interval_ / 2) - mean_round_trip_) / 8;
  }

  const Duration interval_;
  Duration mean_round_trip_{};
  size_t send_count_ = kMaxSendCount;
  // Newest first.
  std::deque<Round> rounds_;
};

}  // namespace capsule::client
