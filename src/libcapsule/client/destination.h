// What a channel keeps for each switch that it has sent to.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/timing.h"
#include "client/batch.h"
#include "client/congestion_window.h"
#include "client/path_delay.h"
#include "client/retransmission_timer.h"
#include "client_limits/limits.h"

namespace capsule::client {

inline constexpr uint32_t kNoDatagram = UINT32_MAX;

// A channel that sends one capsule at a time touches the first three cache lines.
struct alignas(64) Destination {
  explicit Destination(Word packed_address) : packed_address(packed_address) {}

  // How many more datagrams may be sent now.
  uint32_t GetFreeWindow() const {
    // Without a sender ID they execute nothing, and each takes an entry of the switch's table.
    constexpr uint32_t kWindowWithoutSenderId = 2;
    const uint32_t size =
        sender_id == 0 ? kWindowWithoutSenderId : std::min(window.size(), set_up_window);
    return size - std::min(size, in_flight_count);
  }

  // Precedes each batch. Drops a sender ID that the switch may have forgotten.
  void PrepareSend(TimePoint now) {
    if (now - std::exchange(send_time, now) >= kSenderIdIdleTimeout) [[unlikely]] {
      sender_id = 0;
    }
  }
  bool IsSettingUp() const { return set_up_window != UINT32_MAX; }

  // Lanes are probably being set up from `start_time` on. If all channels of a host start together,
  // their datagrams would fill its link, and the set-ups would lose their packets.
  void LimitWindowForSetUp(TimePoint start_time) {
    set_up_start_time = start_time;
    set_up_window = kSetUpWindow;
  }
  // The limit ends once the path has no queue, and the channel has its lane or the probes have had
  // the time to show a queue. Behind one, the endpoints may still be setting up theirs.
  void UpdateSetUpWindow(bool has_lane, TimePoint now) {
    const Duration age = now - set_up_start_time;
    if (age >= kMaxSetUpDuration ||
        (!path_delay.HasQueue() && (has_lane || age >= kQueueDetectionDuration)))
      set_up_window = UINT32_MAX;
  }

  // A window does not limit the packets of many channels, because each gets at least one datagram.
  // So behind a queue a channel also pauses after each send, until that queue is short.
  void StartSetUpPause(Duration capsule_timeout, TimePoint now) {
    const Duration excess = path_delay.GetQueueDelay() - kIgnoredQueueDelay;
    pause_end_time = now + std::min(kSetUpPauseFactor * excess, capsule_timeout / 2);
  }
  bool IsPausing(TimePoint now) const { return IsSettingUp() && now < pause_end_time; }

  // A partial batch waits until then. A caller without a datagram in flight may not poll again.
  TimePoint GetEarliestSendTime() const {
    const Duration interval = path_delay.GetSendInterval();
    return in_flight_count > 0 && interval > Duration::zero() ? send_time + interval : TimePoint();
  }

  // How endpoints should reply: both ways until it is known whether direct replies arrive, and
  // behind a NAT through the switch only, with an occasional new trial.
  uint8_t GetRelayFlags() const {
    constexpr uint64_t kDatagramsPerTrial = 256;
    if (relayed_reply_count == 0) return 0;
    const bool is_trial =
        relayed_reply_count < kMaxRelayedReplyCount || next_sequence % kDatagramsPerTrial == 0;
    return is_trial ? wire::kRelayFlag : wire::kRelayFlag | wire::kRelayOnlyFlag;
  }
  void RecordEndpointReply(bool was_relayed) {
    relayed_reply_count =
        was_relayed ? std::min(relayed_reply_count + 1, kMaxRelayedReplyCount) : 0;
  }

  // The switch has answered the copy of a datagram that was sent at `send_time`.
  void RecordAnswer(TimePoint send_time, TimePoint now) {
    latest_answered_send_time = std::max(latest_answered_send_time, send_time);
    silence_start_time = now;
  }

  void RecordLoss(uint64_t sequence) {
    if (sequence >= loss_episode_end) {
      loss_episode_end = next_sequence;
      window.StartLossEpisode();
    }
    // A channel that does not fill its window is not what fills a queue.
    window.RecordLoss(is_blocked ? timer.GetQueuedFraction() : 0);
  }

  static constexpr int kMaxRelayedReplyCount = 16;

  const Word packed_address;
  Batch batch;
  // When the batch is sent even if it is not full. Meaningless while it is empty.
  TimePoint batch_deadline;
  // In the channel's list of open batches.
  Destination* next_open = nullptr;
  // Submit refuses capsules beyond this many in the batch.
  uint32_t max_batch_size = UINT32_MAX;
  uint32_t set_up_window = UINT32_MAX;
  // Whether the channel's lists of open batches and of running timers have this destination.
  bool is_open = false;
  bool is_timed = false;
  // The batch is due, and waits for the window.
  bool is_blocked = false;
  // It is blocked by the pause.
  bool is_paused = false;
  // The endpoint replies in a row that came through the switch first. It starts as unknown.
  uint8_t relayed_reply_count = 1;

  // That of a recent capsule.
  PathDelay path_delay;
  // 0 until the switch has issued one, and after it has forgotten it.
  uint64_t sender_id = 0;
  // Of the last batch.
  TimePoint send_time;
  // Continues across sender IDs.
  uint64_t next_sequence = 1;
  // The SentDatagrams that await a reply, in order of sequence. Those from `first_on_time` on have
  // not reached their first retransmission timeout.
  uint32_t oldest = kNoDatagram;
  uint32_t newest = kNoDatagram;
  uint32_t first_on_time = kNoDatagram;
  uint32_t in_flight_count = 0;
  TimePoint latest_answered_send_time;
  // Of the last answer, or of the first send after a time with nothing in flight.
  TimePoint silence_start_time;
  CongestionWindow window;
  RetransmissionTimer timer;

  // A switch that has answered nothing since the first time gets no retransmission before the
  // second.
  TimePoint last_probe_time;
  TimePoint next_probe_time;
  TimePoint set_up_start_time;
  TimePoint pause_end_time;
  // Lower sequence numbers were sent before the last episode of losses was noticed.
  uint64_t loss_episode_end = 0;
  // When it last became blocked.
  TimePoint block_time;
  // While it is blocked: the capsules sent since `interval_start_time`.
  TimePoint interval_start_time;
  uint32_t interval_sent_count = 0;
  // A capsule of a later generation was submitted after `sender_id` had been issued.
  uint32_t sender_id_generation = 0;
  // Flush has had its chance to wait for the sender ID.
  bool has_requested_sender_id = false;
};

// Entries never move.
class DestinationTable {
 public:
  // Adds the entry if it is missing.
  Destination& GetDestination(Word packed_address) {
    if (last_ != nullptr && last_->packed_address == packed_address) return *last_;
    Destination*& cached = cache_[packed_address * 0x9e3779b97f4a7c15 >> (64 - kCacheBits)];
    if (cached == nullptr || cached->packed_address != packed_address) [[unlikely]] {
      cached = FindOrAdd(packed_address);
    }
    last_ = cached;
    return *cached;
  }

  // Null if absent.
  Destination* FindDestination(Word packed_address) const {
    const auto entry = entries_.find(packed_address);
    return entry == entries_.end() ? nullptr : entry->second.get();
  }

 private:
  static constexpr int kCacheBits = 7;

  [[gnu::noinline]] Destination* FindOrAdd(Word packed_address) {
    std::unique_ptr<Destination>& entry = entries_[packed_address];
    if (entry == nullptr) entry = std::make_unique<Destination>(packed_address);
    return entry.get();
  }

  // Saves a channel with one switch the cache miss in cache_.
  Destination* last_ = nullptr;
  absl::flat_hash_map<Word, std::unique_ptr<Destination>> entries_;
  // Direct-mapped. It takes a fifth of the instructions of a lookup in entries_.
  std::array<Destination*, 1 << kCacheBits> cache_{};
};

}  // namespace capsule::client
