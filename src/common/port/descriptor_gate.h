// Decides whether a tenant's process has descriptors for another lane.
#pragma once

#include <atomic>

#include "base/descriptor_limit.h"
#include "port/limits.h"

namespace capsule::port {

// A switch repeats its offers every few milliseconds, and a count near the limit takes up to a
// millisecond. So a refusal stands for kDescriptorRecountInterval.
class DescriptorGate {
 public:
  // All sockets share the descriptors of the process.
  static DescriptorGate& GetProcessGate() {
    static constinit DescriptorGate gate;
    return gate;
  }

  bool HasDescriptors(rlim_t count, TimePoint now) {
    if (now < recount_time_.load(std::memory_order_relaxed)) return false;
    if (HasDescriptorsBesideSpares(count)) return true;
    recount_time_.store(now + kDescriptorRecountInterval, std::memory_order_relaxed);
    return false;
  }

 private:
  std::atomic<TimePoint> recount_time_ = TimePoint::min();
};

}  // namespace capsule::port
