#include "store/start_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace capsule::store {
namespace {

using Action = StartDecision::Action;
using testing::HasSubstr;

constexpr uint64_t kLedgerTerm = 7;

MemberReport MakeReport(uint64_t term, uint64_t index, bool is_running = false) {
  return {is_running, false, {term, index}, {{0, {kLedgerTerm, index}}}};
}

TEST(StartPolicyTest, BootstrapsOnlyWhenEveryMemberIsEmpty) {
  Survey survey{{{1, {}}, {2, {}}}, CellSequences{}};
  EXPECT_EQ(DecideStart(1, 3, survey).action, Action::kWait);
  survey.members[3] = MakeReport(1, 3, /*is_running=*/true);
  EXPECT_EQ(DecideStart(1, 3, survey).action, Action::kBootstrap);
  survey.members[3] = MakeReport(2, 4);
  EXPECT_EQ(DecideStart(1, 3, survey).action, Action::kWait);
}

TEST(StartPolicyTest, StartsTheNewestLogFirstAndThenOneMore) {
  Survey survey{{{1, MakeReport(3, 90)}, {2, MakeReport(2, 200)}, {3, MakeReport(2, 10)}}, {}};
  EXPECT_EQ(DecideStart(1, 3, survey).action, Action::kJoin);
  EXPECT_EQ(DecideStart(2, 3, survey).action, Action::kWait);
  survey.members[1].is_running = true;
  EXPECT_EQ(DecideStart(2, 3, survey).action, Action::kJoin);
  EXPECT_EQ(DecideStart(3, 3, survey).action, Action::kWait);
}

TEST(StartPolicyTest, PassesOverAMemberThatFailsToStart) {
  Survey survey{{{1, MakeReport(3, 90, true)}, {2, MakeReport(3, 80)}, {3, MakeReport(3, 10)}}, {}};
  survey.members[2].is_failing = true;
  EXPECT_EQ(DecideStart(2, 3, survey).action, Action::kWait);
  EXPECT_EQ(DecideStart(3, 3, survey).action, Action::kJoin);
}

TEST(StartPolicyTest, NeedsTheSwitchesWhenAMemberIsAbsent) {
  Survey survey{{{2, MakeReport(2, 10)}, {3, MakeReport(2, 50, true)}}, {}};
  EXPECT_THAT(DecideStart(2, 3, survey).reason, HasSubstr("too few switches"));
  survey.switch_sequences = CellSequences{{0, {kLedgerTerm, 51}}};
  EXPECT_THAT(DecideStart(2, 3, survey).reason,
              HasSubstr("sequence 51 in term 7 but the newest log has 50"));
  survey.switch_sequences = CellSequences{{0, {kLedgerTerm, 50}}, {1, {1, 1}}};
  EXPECT_EQ(DecideStart(2, 3, survey).action, Action::kWait);
  survey.switch_sequences = CellSequences{{0, {kLedgerTerm, 50}}};
  EXPECT_EQ(DecideStart(2, 3, survey).action, Action::kJoin);
}

TEST(StartPolicyTest, ComparesTheTermOfTheLoggedHead) {
  const auto decide_start = [](LedgerPosition seen) {
    return DecideStart(2, 3, {{{2, MakeReport(2, 50)}}, CellSequences{{0, seen}}}).action;
  };
  EXPECT_EQ(decide_start({kLedgerTerm, 49}), Action::kJoin);
  // The log may end with uncommitted changes of a deposed leader.
  EXPECT_EQ(decide_start({kLedgerTerm + 1, 49}), Action::kWait);
  EXPECT_EQ(decide_start({kLedgerTerm + 1, 50}), Action::kWait);
  // It may end with an uncommitted campaign.
  EXPECT_EQ(decide_start({kLedgerTerm - 1, 50}), Action::kWait);
  EXPECT_EQ(decide_start({kLedgerTerm - 1, 49}), Action::kJoin);
}

// Members decide in random order, each from the current survey, until none more starts.
void StartAllowedMembers(Survey& survey, std::mt19937& random) {
  const size_t member_count = survey.members.size();
  for (size_t step = 0; step < 40 * member_count; ++step) {
    const uint32_t id = 1 + random() % member_count;
    if (DecideStart(id, member_count, survey).action != Action::kWait) {
      survey.members[id].is_running = true;
    }
  }
}

TEST(StartPolicyTest, AMajorityStartsAndNoMajorityLacksTheNewestLog) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 3000; ++trial) {
    const size_t member_count = 1 + random() % 7;
    Survey survey;
    LogPosition newest;
    for (uint32_t id = 1; id <= member_count; ++id) {
      survey.members[id] = MakeReport(2 + random() % 2, random() % 4);
      newest = std::max(newest, survey.members[id].position);
    }
    StartAllowedMembers(survey, random);
    size_t running_count = 0;
    size_t lagging_count = 0;
    for (const auto& [id, report] : survey.members) {
      running_count += report.is_running;
      lagging_count += report.is_running && report.position < newest;
    }
    ASSERT_GT(running_count, member_count / 2) << "trial " << trial;
    ASSERT_LE(lagging_count, member_count / 2) << "trial " << trial;
  }
}

}  // namespace
}  // namespace capsule::store
