#include "agent/link_log.h"

#include <gtest/gtest.h>

namespace capsule::agent {
namespace {

TEST(LinkLogTest, RepeatsTheLineOfASwitchThatAcceptsNoLinkOnlyAfterTenMinutes) {
  LinkLog log;
  const auto admit_line = [&](Word switch_address, size_t lane_count, int time_s) {
    return log.AdmitLine(switch_address, relay::EndReason::kNoGreeting, lane_count,
                         TimePoint(std::chrono::seconds(time_s)));
  };
  EXPECT_TRUE(admit_line(1, 0, 0));
  EXPECT_FALSE(admit_line(2, 0, 0));
  EXPECT_FALSE(admit_line(1, 0, 1));
  EXPECT_TRUE(admit_line(2, 0, 1));
  EXPECT_TRUE(admit_line(1, /*lane_count=*/3, 2));
  EXPECT_FALSE(admit_line(1, 0, 599));
  EXPECT_TRUE(admit_line(1, 0, 600));
}

}  // namespace
}  // namespace capsule::agent
