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

TEST(LogHistoryTest, OnlyACommonEntryOrAClusterTokenShowsOneStore) {
  MemberReport early = MakeReport({{{2, 64}, 7}});
  const MemberReport late = MakeReport({{{3, 4096}, 8}});
  EXPECT_EQ(CompareHistories(early, late), HistoryMatch::kUnknown);
  EXPECT_EQ(CompareHistories(early, MakeReport({{{2, 64}, 7}, {{3, 128}, 9}})),
            HistoryMatch::kSame);
  early.cluster_token = "token";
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
