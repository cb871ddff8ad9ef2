#include "replica/switch_reachability.h"

#include <gtest/gtest.h>

#include <functional>

namespace capsule::replica {
namespace {

constexpr uint32_t kSwitchCount = 20;
constexpr int kTickCount = 200;

// Returns the first tick at which a replica finds that another reaches more switches.
std::optional<int> FindTransferTick(const std::function<bool(uint32_t, int)>& is_answering,
                                    uint32_t other_count) {
  SwitchReachability reachability{Fleet()};
  for (int tick = 0; tick < kTickCount; ++tick) {
    const TimePoint now = TimePoint(std::chrono::hours(1)) + tick * kHeartbeatInterval;
    for (uint32_t index = 0; index < kSwitchCount; ++index) {
      if (tick == 0 || is_answering(index, tick)) reachability.RecordAnswer({index, 1}, now);
    }
    if (reachability.UpdateComparison(other_count, now)) return tick;
  }
  return std::nullopt;
}

TEST(SwitchReachabilityTest, OneSwitchThatOnlyAnotherReplicaReachesCausesATransfer) {
  EXPECT_EQ(FindTransferTick([](uint32_t index, int) { return index > 0; }, kSwitchCount),
            (kReachabilityTimeout + kReachabilitySettleTime) / kHeartbeatInterval - 1);
}

TEST(SwitchReachabilityTest, SwitchesThatAnswerIrregularlyCauseNoTransfer) {
  // At any time this replica has heard 11 of 14 switches within kReachabilityTimeout, and the other
  // replica happens to have heard 12.
  const auto is_answering = [](uint32_t index, int tick) {
    return index >= 14 || (tick + index) % 14 == 0;
  };
  EXPECT_EQ(FindTransferTick(is_answering, kSwitchCount - 2), std::nullopt);
}

}  // namespace
}  // namespace capsule::replica
