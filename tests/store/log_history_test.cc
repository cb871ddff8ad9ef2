#include "store/log_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace capsule::store {
namespace {

using testing::ElementsAre;

// Of a store without a cluster token. It ends at its last checkpoint.
MemberReport MakeReport(std::vector<LogCheckpoint> checkpoints, uint64_t cluster_id = 1) {
  return {.position = checkpoints.back().position,
          .cluster_id = cluster_id,
          .checkpoints = std::move(checkpoints)};
}

TEST(LogHistoryTest, AClusterTokenShowsOneHistoryOnlyForAnUnusedLog) {
  MemberReport early = MakeReport({{{2, 64}, 7}});
  const MemberReport late = MakeReport({{{3, 4096}, 8}});
  EXPECT_EQ(CompareHistories(early, late), HistoryMatch::kUnknown);
  EXPECT_EQ(CompareHistories(early, MakeReport({{{2, 64}, 7}, {{3, 128}, 9}})),
            HistoryMatch::kSame);
  early.cluster_token = "token";
  EXPECT_EQ(CompareHistories(early, late), HistoryMatch::kUnknown);
  early.checkpoints.clear();
  EXPECT_EQ(CompareHistories(early, late), HistoryMatch::kSame);
  EXPECT_EQ(CompareHistories(early, MakeReport({{{2, 64}, 7}}, 2)), HistoryMatch::kDifferent);
}

TEST(LogHistoryTest, FindsAForkAfterACommonEntry) {
  const LogCheckpoint common{{2, 64}, 7};
  const MemberReport fork = MakeReport({common, {{3, 70}, 8, /*starts_term=*/true}});
  for (const LogCheckpoint& other : {LogCheckpoint{{2, 71}, 9}, {{3, 70}, 9}, {{3, 90}, 9, true}}) {
    EXPECT_EQ(CompareHistories(fork, MakeReport({common, other})), HistoryMatch::kDifferent);
  }
  EXPECT_EQ(CompareHistories(fork, MakeReport({common, {{2, 68}, 9}})), HistoryMatch::kSame);
}

TEST(LogHistoryTest, FindsAForkInATermThatTheOtherLogSkips) {
  const LogCheckpoint common{{2, 64}, 7};
  const MemberReport fork = MakeReport({common, {{3, 70}, 8, true, 2}});
  EXPECT_EQ(CompareHistories(fork, MakeReport({common, {{4, 900}, 9, true, 2}})),
            HistoryMatch::kDifferent);
  EXPECT_EQ(CompareHistories(fork, MakeReport({common, {{4, 900}, 9, true, 3}})),
            HistoryMatch::kSame);
}

// Logs of different terms have no common checkpoint.
MemberReport MakeLineageReport(uint64_t term, const std::vector<uint64_t>& branch_ids,
                               uint64_t dropped_count = 0) {
  MemberReport report = MakeReport({{{term, term * 100'000}, 7}});
  report.lineage.mutable_branch_ids()->Assign(branch_ids.begin(), branch_ids.end());
  report.lineage.set_dropped_count(dropped_count);
  return report;
}

TEST(LogHistoryTest, ComparesLogsThatDoNotOverlapByTheirLineages) {
  const MemberReport early = MakeLineageReport(2, {11, 12});
  for (const auto& [late, expected] :
       {std::pair(MakeLineageReport(3, {11, 12}), HistoryMatch::kSame),
        std::pair(MakeLineageReport(3, {12, 13}, 1), HistoryMatch::kSame),
        std::pair(MakeLineageReport(3, {11}), HistoryMatch::kDifferent),
        std::pair(MakeLineageReport(3, {11, 22, 23}), HistoryMatch::kDifferent),
        std::pair(MakeLineageReport(3, {13, 14}, 2), HistoryMatch::kUnknown),
        std::pair(MakeLineageReport(3, {}), HistoryMatch::kUnknown)}) {
    EXPECT_EQ(CompareHistories(early, late), expected) << late.lineage.ShortDebugString();
    EXPECT_EQ(CompareHistories(late, early), expected) << late.lineage.ShortDebugString();
  }
}

TEST(LogHistoryTest, AMemberThatStoppedBeforeItAddedItsBranchMayHaveForked) {
  MemberReport early = MakeLineageReport(2, {11});
  early.lineage.set_is_pending(true);
  MemberReport late = MakeLineageReport(3, {11, 12});
  EXPECT_FALSE(FindForeignLogs(3, {{1, late}, {2, early}, {3, early}}).ok());
  early.is_running = late.is_running = true;
  EXPECT_EQ(CompareHistories(early, late), HistoryMatch::kSame);
}

TEST(LogHistoryTest, OnlyAMajorityOverrulesAnotherStore) {
  const MemberReport restored = MakeReport({{{2, 64}, 7}});
  const MemberReport old = MakeReport({{{9, 4096}, 8}}, 2);
  EXPECT_THAT(FindForeignLogs(3, {{1, old}, {2, restored}, {3, restored}}).value(), ElementsAre(1));
  EXPECT_FALSE(FindForeignLogs(3, {{1, old}, {2, restored}, {3, {}}}).ok());
  EXPECT_THAT(FindForeignLogs(3, {{1, old}, {2, {}}, {3, {}}}).value(), ElementsAre());
}

// One member lags, and the disk of another was rolled back as far.
TEST(LogHistoryTest, AMajorityDoesNotOverruleANewerLogThatMayBeOfItsStore) {
  const MemberReport early = MakeReport({{{2, 64}, 7}});
  const MemberReport late = MakeReport({{{3, 4096}, 8}});
  EXPECT_FALSE(FindForeignLogs(3, {{1, late}, {2, early}, {3, early}}).ok());
  EXPECT_THAT(FindForeignLogs(3, {{1, late}, {2, late}, {3, early}}).value(), ElementsAre(3));
}

}  // namespace
}  // namespace capsule::store
