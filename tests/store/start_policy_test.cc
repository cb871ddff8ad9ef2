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

MemberReport MakeVoterReport(uint64_t member_id, uint64_t index, std::set<uint64_t> voter_ids) {
  return {.is_running = true,
          .position = {2, index},
          .member_id = member_id,
          .voter_ids = std::move(voter_ids)};
}

TEST(StartPolicyTest, FindsALaggingMemberWhosePromotionTheNewestHasNotCommitted) {
  MemberReports reports = {{1, MakeVoterReport(11, 90, {11, 12})},
                           {2, {.position = {}, .member_id = 12}},
                           {3, MakeVoterReport(13, 80, {11, 12, 13})}};
  EXPECT_EQ(FindElectableLaggingMember(2, reports), 3);
  reports[3].is_running = false;
  EXPECT_EQ(FindElectableLaggingMember(2, reports), std::nullopt);
  reports[3] = MakeVoterReport(13, 80, {11, 12});
  EXPECT_EQ(FindElectableLaggingMember(2, reports), std::nullopt);
}

TEST(StartPolicyTest, FindsALaggingMemberThatListsFewerVoters) {
  const std::set<uint64_t> all_ids = {11, 12, 13, 14, 15};
  MemberReports reports = {{1, MakeVoterReport(11, 90, all_ids)},
                           {2, MakeVoterReport(12, 80, {11, 12, 13})},
                           {3, MakeVoterReport(13, 70, all_ids)}};
  reports[2].is_running = false;
  EXPECT_EQ(FindElectableLaggingMember(2, reports), 2);
  reports[2].voter_ids = all_ids;
  EXPECT_EQ(FindElectableLaggingMember(2, reports), std::nullopt);
}

const MemberReports kCompactedSource = {
    {1, {.is_running = true, .position = {5, 9000}, .compacted_position = {3, 5000}}}};

TEST(StartPolicyTest, AMemberNeedsACopyUnlessItCertainlyHasTheLastCompactedEntry) {
  const auto needs_copy = [](LogPosition position, uint64_t commit_index = 0) {
    return NeedsDatabaseCopy({.position = position, .commit_index = commit_index},
                             kCompactedSource);
  };
  EXPECT_TRUE(needs_copy({}));
  EXPECT_TRUE(needs_copy({3, 4999}, 4999));
  // The uncommitted entries of a deposed leader.
  EXPECT_TRUE(needs_copy({2, 6000}, 4000));
  EXPECT_FALSE(needs_copy({3, 5000}));
  EXPECT_FALSE(needs_copy({4, 6000}, 5000));
  EXPECT_FALSE(needs_copy({5, 8000}));
  EXPECT_FALSE(NeedsDatabaseCopy({}, {{1, MakeReport(2, 4999, /*is_running=*/true)}}));
}

TEST(StartPolicyTest, OnlyTheOperatorAllowsACopyWithoutAQuorum) {
  for (MemberReport own : {MemberReport(), {.position = {5, 9000}, .needs_copy = true}}) {
    EXPECT_THAT(GetMessage(CheckCopyIsAllowed(own, kCompactedSource)),
                HasSubstr("--trust-data-directory"));
    own.trusts_copy = true;
    EXPECT_TRUE(CheckCopyIsAllowed(own, kCompactedSource).ok());
  }
}

}  // namespace
}  // namespace capsule::store
