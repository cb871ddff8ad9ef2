#include "ledger/traffic.h"

#include <gtest/gtest.h>

namespace capsule::allocator {
namespace {

TEST(TrafficTest, TheThrottledShareStaysAfterTheTrafficStops) {
  Traffic traffic;
  proto::TrafficCounters counters;
  for (int second = 1; second <= 20; ++second) {
    counters.set_executed(1000 * std::min(second, 10));
    counters.set_throttled(3000 * std::min(second, 10));
    traffic.AddSample(TimePoint(std::chrono::seconds(second)), 1, counters, 0);
    EXPECT_DOUBLE_EQ(traffic.throttled_per_s.value_or(0), 3 * traffic.packets_per_s.value_or(0));
  }
  EXPECT_EQ(traffic.throttled_per_s, 0);
}

}  // namespace
}  // namespace capsule::allocator
