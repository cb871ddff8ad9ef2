#include "client/udp_pacer.h"

#include <gmock/gmock.h>

#include <numeric>
#include <vector>

namespace capsule::client {
namespace {

class UdpPacerTest : public testing::Test {
 protected:
  // The first `ready_count` members have work.
  std::vector<uint32_t> SelectMembers(uint32_t ready_count, size_t member_count, Duration delay) {
    std::vector<uint32_t> indexes(ready_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    const std::span selected = pacer_.SelectMembers(indexes, member_count, now_ += delay);
    return {selected.begin(), selected.end()};
  }

  TimePoint now_{std::chrono::hours(1)};
  UdpPacer pacer_;
};

TEST_F(UdpPacerTest, BusyMembersGetEqualTurnsAtAFixedRate) {
  EXPECT_EQ(SelectMembers(20, 100, {}).size(), UdpPacer::kMaxSavedTurnCount);
  std::vector<int> turn_counts(20);
  for (int scan = 0; scan < 400; ++scan) {
    for (const uint32_t index : SelectMembers(20, 100, UdpPacer::kTurnInterval / 4))
      ++turn_counts[index];
  }
  EXPECT_THAT(turn_counts, testing::Each(5));
}

TEST_F(UdpPacerTest, OccasionalWorkDoesNotWait) {
  for (int scan = 0; scan < 10; ++scan)
    EXPECT_EQ(SelectMembers(3, 100, 3 * UdpPacer::kTurnInterval).size(), 3);
}

TEST_F(UdpPacerTest, AtMostAQuarterOfTheMembersWait) {
  SelectMembers(20, 100, {});
  EXPECT_EQ(SelectMembers(90, 100, {}).size(), 65);
  EXPECT_EQ(SelectMembers(2, 3, {}).size(), 2);
}

}  // namespace
}  // namespace capsule::client
