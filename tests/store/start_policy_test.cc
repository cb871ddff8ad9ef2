#include "store/start_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace capsule::store {
namespace {

using Action = StartDecision::Action;
using testing::HasSubstr;

MemberReport MakeReport(uint64_t term, uint64_t index, bool is_running = false) {
  return {is_running, false, {term, index}};
}

TEST(StartPolicyTest, BootstrapsOnlyWhenEveryMemberIsEmpty) {
  MemberReports reports{{1, {}}, {2, {}}};
  EXPECT_EQ(DecideStart(1, 3, reports).action, Action::kWait);
  reports[3] = MakeReport(1, 3, /*is_running=*/true);
  EXPECT_EQ(DecideStart(1, 3, reports).action, Action::kBootstrap);
  reports[3] = MakeReport(2, 4);
  EXPECT_EQ(DecideStart(1, 3, reports).action, Action::kWait);
}

TEST(StartPolicyTest, StartsTheNewestLogFirstAndThenOneMore) {
  MemberReports reports{{1, MakeReport(3, 90)}, {2, MakeReport(2, 200)}, {3, MakeReport(2, 10)}};
  EXPECT_EQ(DecideStart(1, 3, reports).action, Action::kJoin);
  EXPECT_EQ(DecideStart(2, 3, reports).action, Action::kWait);
  reports[1].is_running = true;
  EXPECT_EQ(DecideStart(2, 3, reports).action, Action::kJoin);
  EXPECT_EQ(DecideStart(3, 3, reports).action, Action::kWait);
}

TEST(StartPolicyTest, PassesOverAMemberThatFailsToStart) {
  MemberReports reports{
      {1, MakeReport(3, 90, true)}, {2, MakeReport(3, 80)}, {3, MakeReport(3, 10)}};
  reports[2].is_failing = true;
  EXPECT_EQ(DecideStart(2, 3, reports).action, Action::kWait);
  EXPECT_EQ(DecideStart(3, 3, reports).action, Action::kJoin);
}

TEST(StartPolicyTest, NeitherStartsNorOverwritesADamagedLog) {
  MemberReports reports{{1, {}}, {2, {}}, {3, {.position = {}, .is_damaged = true}}};
  EXPECT_EQ(DecideStart(1, 3, reports).action, Action::kWait);
  reports[1] = MakeReport(2, 50, true);
  EXPECT_EQ(DecideStart(2, 3, reports).action, Action::kJoin);
  EXPECT_THAT(DecideStart(3, 3, reports).reason, HasSubstr("fails a CRC check"));
}

// Members decide in random order, each from the current reports, until none more starts.
void StartAllowedMembers(MemberReports& reports, std::mt19937& random) {
  const size_t member_count = reports.size();
  for (size_t step = 0; step < 40 * member_count; ++step) {
    const uint32_t id = 1 + random() % member_count;
    if (DecideStart(id, member_count, reports).action != Action::kWait) {
      reports[id].is_running = true;
    }
  }
}

TEST(StartPolicyTest, AMajorityStartsAndNoMajorityLacksTheNewestLog) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    const size_t member_count = 1 + random() % 7;
    MemberReports reports;
    LogPosition newest;
    for (uint32_t id = 1; id <= member_count; ++id) {
      reports[id] = MakeReport(2 + random() % 2, random() % 4);
      newest = std::max(newest, reports[id].position);
    }
    StartAllowedMembers(reports, random);
    size_t running_count = 0;
    size_t lagging_count = 0;
    for (const auto& [id, report] : reports) {
      running_count += report.is_running;
      lagging_count += report.is_running && report.position < newest;
    }
    ASSERT_GT(running_count, member_count / 2) << "trial " << trial;
    ASSERT_LE(lagging_count, member_count / 2) << "trial " << trial;
  }
}

}  // namespace
}  // namespace capsule::store
