// Numbers the probes of a client, and decides when to repeat them. This file does no I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/timing.h"

namespace capsule::client {

// An unanswered probe is repeated within its round, so that packet loss does not look like silence.
// The delay follows the round trip, so that a congested network gets fewer copies instead of more.
class ProbeRounds {
 public:
  static constexpr size_t kMinSendCount = 2;
  static constexpr size_t kMaxSendCount = 5;

  explicit ProbeRounds(Duration interval) : interval_(interval) {}

  // `first_request_id` should be random.
  void StartRound(uint64_t first_request_id, size_t probe_count) {
    previous_first_request_id_ = std::exchange(first_request_id_, first_request_id);
    previous_id_count_ = send_times_.size() * std::exchange(probe_count_, probe_count);
    send_times_.clear();
    // Each copy waits for two round trips.
    send_count_ = std::clamp<size_t>(interval_ / std::max(2 * mean_round_trip_, Duration(1)),
                                     kMinSendCount, kMaxSendCount);
  }

  // These two are constant within a round.
  size_t GetSendCount() const { return send_count_; }
  Duration GetSendInterval() const { return interval_ / static_cast<int64_t>(send_count_); }

  // Returns the request ID of this copy of probe 0. The other probes have the following IDs.
  uint64_t RecordSend(TimePoint now) {
    send_times_.push_back(now);
    return first_request_id_ + (send_times_.size() - 1) * probe_count_;
  }

  // Returns the index of the probe, if it belongs to the current round.
  std::optional<size_t> RecordReply(uint64_t request_id, TimePoint now) {
    const uint64_t offset = request_id - first_request_id_;
    if (offset < send_times_.size() * probe_count_) {
      RecordRoundTrip(now - send_times_[offset / probe_count_]);
      return offset % probe_count_;
    }
    if (request_id - previous_first_request_id_ < previous_id_count_) RecordRoundTrip(interval_);
    return std::nullopt;
  }

 private:
  // The limit keeps a pause of this process from counting for long.
  void RecordRoundTrip(Duration sample) {
    mean_round_trip_ += (std::min(sample, interval_ / 2) - mean_round_trip_) / 8;
  }

  const Duration interval_;
  Duration mean_round_trip_{};
  uint64_t first_request_id_ = 0;
  size_t probe_count_ = 0;
  size_t send_count_ = kMaxSendCount;
  std::vector<TimePoint> send_times_;
  uint64_t previous_first_request_id_ = 0;
  size_t previous_id_count_ = 0;
};

}  // namespace capsule::client
