// What a channel keeps for each switch that it has sent to.
#pragma once

#include <algorithm>

#include "base/timing.h"
#include "capsule/address.h"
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

struct alignas(64) Destination {
  explicit Destination(Address address) : address(address) {}

  Batch batch;
  const Address address;
  ResendLimiter resend_limiter;
};

}  // namespace capsule::client
