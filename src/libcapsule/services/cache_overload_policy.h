// Decides whether a request that has waited for the store can still be answered in time.
#pragma once

#include <absl/status/status.h>

#include <algorithm>

#include "base/timing.h"

namespace capsule::services {

struct RequestTiming {
  TimePoint GetDeadline() const { return receive_time + timeout; }

  TimePoint receive_time;
  // Of the client's channel.
  Duration timeout{};
};

// Reads no clock. Not thread-safe.
class OverloadPolicy {
 public:
  static absl::Status MakeOverdueError() {
    return absl::ResourceExhaustedError("the request has waited too long for the store");
  }

  // A request has occupied the origin for `duration`.
  void RecordService(Duration duration) {
    service_duration_ = std::max(duration, service_duration_ * 7 / 8);
  }

  // For requests in a fixed order. Returns whether to call the store for `request`. The network's
  // delay is unknown, so replies from a queue that stays just below the timeout could all be late.
  // An overdue request therefore also sheds those that have used half of their timeout by then,
  // unless that is a longer one. If the overload outlasts that, requests wait only briefly for some
  // time. That limit expires, because its own refusals cannot show that the overload has ended.
  bool AdmitRequest(const RequestTiming& request, TimePoint now) {
    if (request.timeout <= shed_timeout_ && MustShed(request, now)) return false;
    if (IsOverdue(request, now)) {
      RecordOverdueRequest(request, now);
      return false;
    }
    admission_time_ = now;
    return true;
  }

  // One request's service precedes `receive_time`, and its own follows `now`.
  bool IsOverdue(const RequestTiming& request, TimePoint now) const {
    const Duration margin = 2 * service_duration_ + request.timeout / 32;
    return now + std::min(margin, request.timeout / 2) > request.GetDeadline();
  }

 private:
  // Under the limit, a request waits behind others for this fraction of its timeout.
  static constexpr int kWaitLimitDivisor = 8;
  // The duration of the limit doubles up to this many timeouts. An overload has ended after as many
  // without the limit and without an overdue request.
  static constexpr int kMaxLimitTimeoutCount = 16;

  bool MustShed(const RequestTiming& request, TimePoint now) const {
    if (request.receive_time + request.timeout / 2 < shed_time_) return true;
    return now < limit_end_time_ && request.receive_time <= admission_time_ &&
           now - request.receive_time > request.timeout / kWaitLimitDivisor;
  }

  void RecordOverdueRequest(const RequestTiming& request, TimePoint now) {
    if (now > std::max(shed_time_, limit_end_time_) + kMaxLimitTimeoutCount * shed_timeout_) {
      overload_start_time_ = now;
      limit_timeout_count_ = 0;
    } else if (request.receive_time >= overload_start_time_ && now >= limit_end_time_) {
      limit_timeout_count_ = std::clamp(2 * limit_timeout_count_, 1, kMaxLimitTimeoutCount);
      limit_end_time_ = now + limit_timeout_count_ * request.timeout;
    }
    shed_time_ = now;
    shed_timeout_ = request.timeout;
  }

  // A decaying maximum.
  Duration service_duration_{};
  // When the last overdue request was refused, and its timeout.
  TimePoint shed_time_;
  Duration shed_timeout_{};
  // Of the last admitted request.
  TimePoint admission_time_;
  // Of the current overload: its first overdue request, and its last limit.
  TimePoint overload_start_time_;
  TimePoint limit_end_time_;
  int limit_timeout_count_ = 0;
};

}  // namespace capsule::services
