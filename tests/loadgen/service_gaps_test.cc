#include "loadgen/service_gaps.h"

#include <gmock/gmock.h>

namespace capsule::loadgen {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

TEST(ServiceGapsTest, AttributesEachGapToTheFaultsThatItOverlaps) {
  Workload workload;
  workload.faults = {{2, "kill", "all", 1}, {20, "pause", "all", 1}};
  ServiceGaps gaps(workload);
  gaps.Record(kOrdinaryGap, 2 * kSecondNs, 3 * kSecondNs);
  gaps.Record(kOrdinaryGap, 10 * kSecondNs, 15 * kSecondNs);
  gaps.Record(kCacheWriteGap, 19 * kSecondNs, 21 * kSecondNs);
  EXPECT_THAT(gaps.GetMaximaNs(),
              testing::ElementsAre(GapMaxima{5 * kSecondNs, 2 * kSecondNs}, GapMaxima{kSecondNs, 0},
                                   GapMaxima{0, 2 * kSecondNs}));
}

}  // namespace
}  // namespace capsule::loadgen
