// What a channel keeps for each switch that it has sent to.
#pragma once

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <array>

#include "base/timing.h"
#include "client/batch.h"

namespace capsule::client {

// Decides whether a capsule without a reply is worth sending again.
//
// If the switch has answered a capsule that was sent no earlier, this one was probably dropped. If
// not, the switch is dead or has a queue, and resending everything would multiply the load on both
// sides. A few resends then suffice to find out when it answers again.
class ResendLimiter {
 public:
  void RecordAnswer(TimePoint send_time) {
    latest_answered_send_time_ = std::max(latest_answered_send_time_, send_time);
  }

  bool AdmitResend(TimePoint send_time, TimePoint now, Duration retry_interval) {
    if (latest_answered_send_time_ >= send_time) return true;
    if (now >= interval_end_) {
      interval_end_ = now + retry_interval;
      resend_count_ = 0;
    }
    return ++resend_count_ <= kMaxResendsPerInterval;
  }

 private:
  static constexpr uint64_t kMaxResendsPerInterval = 64;

  TimePoint latest_answered_send_time_;
  TimePoint interval_end_;
  uint64_t resend_count_ = 0;
};

struct Destination {
  explicit Destination(Word packed_address) : packed_address(packed_address) {}

  Batch batch;
  const Word packed_address;
  ResendLimiter resend_limiter;
};

// Entries never move.
class DestinationTable {
 public:
  // Adds the entry if it is missing.
  Destination& GetDestination(Word packed_address) {
    Destination*& cached = cache_[packed_address * 0x9e3779b97f4a7c15 >> (64 - kCacheBits)];
    if (cached == nullptr || cached->packed_address != packed_address) [[unlikely]] {
      cached = FindOrAdd(packed_address);
    }
    return *cached;
  }

  bool Contains(Word packed_address) const { return entries_.contains(packed_address); }

 private:
  static constexpr int kCacheBits = 7;

  [[gnu::noinline]] Destination* FindOrAdd(Word packed_address) {
    return &entries_.try_emplace(packed_address, packed_address).first->second;
  }

  // Direct-mapped. It takes a fifth of the instructions of a lookup in entries_.
  std::array<Destination*, 1 << kCacheBits> cache_{};
  absl::node_hash_map<Word, Destination> entries_;
};

}  // namespace capsule::client
