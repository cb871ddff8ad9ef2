#include "replica/silent_switches.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

namespace capsule::replica {
namespace {

using std::chrono::milliseconds;

constexpr Duration kHoldTime = milliseconds(25);

class SilentSwitchesTest : public testing::Test {
 protected:
  // Offers each of `switch_count` switches a command in each millisecond, and answers none. Returns
  // how many are admitted, by incarnation.
  std::map<uint64_t, int> OfferCommands(uint64_t switch_count, Duration duration) {
    std::map<uint64_t, int> counts;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += milliseconds(1)) {
      for (uint64_t incarnation = 1; incarnation <= switch_count; ++incarnation) {
        if (!switches_.TryAdmit(incarnation, kHoldTime, now_)) continue;
        ++counts[incarnation];
        switches_.RecordStall(incarnation, now_);
      }
    }
    return counts;
  }

  SilentSwitches switches_;
  TimePoint now_;
};

TEST_F(SilentSwitchesTest, AllSilentSwitchesShareTheTimeOfOnePermitEqually) {
  OfferCommands(10, SilentSwitches::kSilenceTimeout);

  const std::map<uint64_t, int> counts = OfferCommands(10, 100 * kHoldTime);

  ASSERT_EQ(counts.size(), 10);
  for (const auto& [incarnation, count] : counts) EXPECT_EQ(count, 10);
  EXPECT_TRUE(switches_.TryAdmit(11, kHoldTime, now_));
}

TEST_F(SilentSwitchesTest, ASwitchThatStallsBrieflyGetsEveryCommand) {
  EXPECT_EQ(OfferCommands(1, milliseconds(200)).at(1), 200);
  switches_.RecordAnswer(1);
  EXPECT_EQ(OfferCommands(1, milliseconds(200)).at(1), 200);
}

TEST_F(SilentSwitchesTest, SwitchesWithoutFurtherCommandsStopCounting) {
  OfferCommands(100, milliseconds(1));
  OfferCommands(1, 2 * SilentSwitches::kEntryLifetime);

  EXPECT_EQ(OfferCommands(1, 10 * kHoldTime).at(1), 10);
}

// The expected failure of the known issue B933.
TEST_F(SilentSwitchesTest, TheFirstCommandsForManySilentSwitchesTakeFourPermitsForUnderASecond) {
  const auto admitted_count = std::ssize(OfferCommands(200, milliseconds(1)));

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(admitted_count * kHoldTime / 4, std::chrono::seconds(1)),
                          "admitted_count");
}

}  // namespace
}  // namespace capsule::replica
