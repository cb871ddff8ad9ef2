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
  // unless that is a longer one.
  bool AdmitRequest(const RequestTiming& request, TimePoint now) {
    if (request.timeout <= shed_timeout_ && request.receive_time + request.timeout / 2 < shed_time_)
      return false;
    if (!IsOverdue(request, now)) return true;
    shed_time_ = now;
    shed_timeout_ = request.timeout;
    return false;
  }

  // One request's service precedes `receive_time`, and its own follows `now`.
  bool IsOverdue(const RequestTiming& request, TimePoint now) const {
    const Duration margin = 2 * service_duration_ + request.timeout / 32;
    return now + std::min(margin, request.timeout / 2) > request.GetDeadline();
  }

 private:
  // A decaying maximum.
  Duration service_duration_{};
  // When the last overdue request was refused, and its timeout.
  TimePoint shed_time_;
  Duration shed_timeout_{};
};

}  // namespace capsule::services
