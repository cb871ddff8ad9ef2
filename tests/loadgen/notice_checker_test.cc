#include "loadgen/notice_checker.h"

#include <gmock/gmock.h>

namespace capsule::loadgen {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int64_t kMs = 1'000'000;

class NoticeCheckerTest : public testing::Test {
 protected:
  NoticeCheckerTest() {
    checker_.RecordAllocation({.id = 1, .revision = 1, .switch_id = 5}, 0);
    checker_.RecordHandles(1, /*epoch=*/1);
  }
  void Notify(NoticeKind kind, int64_t time_ms) {
    checker_.RecordNotice({kind, 1, kind == NoticeKind::kLost ? 2U : 1U}, time_ms * kMs);
  }
  void RecordEpoch(uint32_t epoch, int64_t time_ms) {
    AllocationInfo info = {.id = 1, .revision = epoch, .switch_id = 6};
    info.epoch = epoch;
    checker_.RecordAllocation(info, time_ms * kMs);
  }
  std::vector<std::string> ListViolations() const {
    return checker_.ComputeVerdict(false).violations;
  }

  NoticeChecker checker_;
};

TEST_F(NoticeCheckerTest, TimesTheLostNoticeApartFromAnAcceptedUnreachableNotice) {
  checker_.SetAllocatorAvailable(false, 900 * kMs);
  checker_.BeginSwitchFault({5}, true, 1000 * kMs);
  Notify(NoticeKind::kUnreachable, 1400);
  Notify(NoticeKind::kLost, 6000);
  EXPECT_EQ(checker_.ComputeVerdict(false).max_delay_ms, 400);
  EXPECT_EQ(checker_.ComputeVerdict(false).max_lost_delay_ms, 5000);
}

TEST_F(NoticeCheckerTest, FollowsALossWithoutARecordedFault) {
  const auto record = [this](uint64_t revision, AllocationState state, int64_t time_ms) {
    AllocationInfo info = {.id = 1, .revision = revision, .switch_id = 6};
    info.state = state;
    info.epoch = revision == 2 ? 1 : 2;
    checker_.RecordAllocation(info, time_ms * kMs);
    return checker_.ComputeVerdict(true);
  };
  checker_.RecordHandles(1, /*epoch=*/2);
  EXPECT_EQ(record(2, AllocationState::kServing, 0).unnotified_count, 0);
  EXPECT_EQ(record(3, AllocationState::kLost, 1000).unnotified_count, 0);
  checker_.RecordHandles(1, /*epoch=*/1);
  EXPECT_EQ(checker_.ComputeVerdict(true).unnotified_count, 1);
  Notify(NoticeKind::kLost, 1001);
  EXPECT_EQ(record(4, AllocationState::kInstalling, 1200).unrecovered_count, 1);
  record(5, AllocationState::kServing, 1500);
  const NoticeVerdict verdict = record(6, AllocationState::kServing, 1700);
  EXPECT_THAT(verdict.recovery_times_ns, ElementsAre(1500 * kMs));
  EXPECT_EQ(verdict.unrecovered_count, 0);
  EXPECT_EQ(verdict.unnotified_count, 0);
}

TEST_F(NoticeCheckerTest, RejectsAMissingNoticeOfAnExternalFault) {
  AllocationInfo info = {.id = 1, .revision = 2, .switch_id = 6};
  info.epoch = 2;
  checker_.RecordAllocation(info, 1000 * kMs);
  checker_.RecordHandles(1, /*epoch=*/2);
  EXPECT_THAT(checker_.ComputeVerdict(true).violations, IsEmpty());
  checker_.RecordHandles(1, /*epoch=*/1);
  EXPECT_THAT(checker_.ComputeVerdict(true).violations, ElementsAre(HasSubstr("0 of its 1")));
  Notify(NoticeKind::kLost, 1001);
  EXPECT_THAT(checker_.ComputeVerdict(true).violations, IsEmpty());
}

TEST_F(NoticeCheckerTest, RequiresANoticeOfEachLostEpoch) {
  RecordEpoch(2, 1000);
  Notify(NoticeKind::kLost, 1001);
  RecordEpoch(3, 9000);
  EXPECT_THAT(checker_.ComputeVerdict(true).violations, ElementsAre(HasSubstr("at 9.000 s")));
  checker_.RecordNotice({NoticeKind::kLost, 1, 3}, 9001 * kMs);
  EXPECT_THAT(checker_.ComputeVerdict(true).violations, IsEmpty());
}

TEST_F(NoticeCheckerTest, CountsALossBeforeTheFirstHandleSeparately) {
  RecordEpoch(2, 1000);
  checker_.RecordHandles(1, /*epoch=*/2);
  // The allocation is deleted before the notice of its second loss is due.
  RecordEpoch(3, 9000);
  checker_.RecordLeave(1, 9001 * kMs);
  const NoticeVerdict verdict = checker_.ComputeVerdict(true);
  EXPECT_THAT(verdict.violations, IsEmpty());
  EXPECT_EQ(verdict.unnotified_count, 0);
  EXPECT_EQ(verdict.lost_without_handle_count, 1);
}

TEST_F(NoticeCheckerTest, RequiresNoNoticeAfterACreateWithAnUnknownOutcome) {
  checker_.RecordAllocation({.id = 2, .revision = 1, .switch_id = 6}, 0);
  checker_.BeginSwitchFault({6}, true, 1000 * kMs);
  EXPECT_THAT(ListViolations(), IsEmpty());
  checker_.RecordHandles(2, /*epoch=*/2);
  EXPECT_THAT(ListViolations(), IsEmpty());
  checker_.RecordHandles(2, /*epoch=*/1);
  EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr("no notice")));
}

TEST_F(NoticeCheckerTest, MeasuresTimelyNotice) {
  checker_.BeginSwitchFault({5}, true, 1000 * kMs);
  Notify(NoticeKind::kUnreachable, 1400);
  Notify(NoticeKind::kLost, 1800);
  EXPECT_THAT(ListViolations(), IsEmpty());
  EXPECT_EQ(checker_.ComputeVerdict(false).max_delay_ms, 800);
}

TEST_F(NoticeCheckerTest, RejectsMissingAndLateNotices) {
  checker_.BeginSwitchFault({5}, true, 1000 * kMs);
  Notify(NoticeKind::kUnreachable, 1400);
  EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr("no notice")));
  Notify(NoticeKind::kLost, 3001);
  EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr("2001 ms")));
}

TEST_F(NoticeCheckerTest, RequiresANoticeForEveryClient) {
  NoticeChecker checker(2);
  checker.RecordAllocation({.id = 1, .revision = 1, .switch_id = 5}, 0);
  checker.RecordHandles(1, /*epoch=*/1);
  checker.BeginSwitchFault({5}, true, 1000 * kMs);
  checker.RecordNotice({NoticeKind::kLost, 1, 2}, 1100 * kMs, 0);
  EXPECT_THAT(checker.ComputeVerdict(false).violations, ElementsAre(HasSubstr("no notice")));
  checker.RecordNotice({NoticeKind::kLost, 1, 2}, 3001 * kMs, 1);
  EXPECT_THAT(checker.ComputeVerdict(false).violations, ElementsAre(HasSubstr("2001 ms")));
  EXPECT_EQ(checker.ComputeVerdict(false).loss_times_ns.size(), 1);
}

TEST_F(NoticeCheckerTest, RejectsLossWithoutFaultOfItsSwitch) {
  checker_.BeginSwitchFault({6}, true, 1000 * kMs);
  Notify(NoticeKind::kLost, 1800);
  EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr("P3")));
  EXPECT_THAT(checker_.ComputeVerdict(true).violations, IsEmpty());
}

TEST_F(NoticeCheckerTest, AcceptsUnreachableNoticeWithoutQuorum) {
  checker_.SetAllocatorAvailable(false, 500 * kMs);
  checker_.BeginSwitchFault({5}, true, 1000 * kMs);
  Notify(NoticeKind::kUnreachable, 1400);
  Notify(NoticeKind::kLost, 9000);
  EXPECT_THAT(ListViolations(), IsEmpty());
}

TEST_F(NoticeCheckerTest, AcceptsPauseWithOrWithoutLoss) {
  checker_.BeginSwitchFault({5}, false, 1000 * kMs);
  EXPECT_THAT(ListViolations(), IsEmpty());
  Notify(NoticeKind::kLost, 1800);
  EXPECT_THAT(ListViolations(), IsEmpty());
}

TEST_F(NoticeCheckerTest, RequiresNoNoticeAfterLeaveOrCompletedMove) {
  checker_.RecordAllocation({.id = 2, .revision = 1, .switch_id = 5}, 0);
  checker_.RecordHandles(2, /*epoch=*/1);
  checker_.BeginSwitchFault({5}, true, 1000 * kMs);
  checker_.RecordLeave(1, 1500 * kMs);
  checker_.RecordAllocation({.id = 2, .revision = 2, .switch_id = 6}, 1001 * kMs);
  EXPECT_THAT(ListViolations(), IsEmpty());
}

TEST_F(NoticeCheckerTest, AcceptsLossAfterAMoveThatOnlyARedirectShows) {
  checker_.SetAllocatorAvailable(false, 500 * kMs);
  checker_.BeginSwitchFault({6}, true, 1000 * kMs);
  Notify(NoticeKind::kUnreachable, 1400);
  Notify(NoticeKind::kLost, 9000);
  checker_.RecordRedirect(1, 7, 1000 * kMs);
  EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr("P3")));
  checker_.RecordRedirect(1, 6, 1400 * kMs);
  EXPECT_THAT(ListViolations(), IsEmpty());
}

TEST_F(NoticeCheckerTest, RequiresNoticeFromTheCrashOfADestinationThatItLearnsOfLater) {
  checker_.RecordAllocation({.id = 2, .revision = 1, .switch_id = 5}, 0);
  checker_.RecordHandles(2, /*epoch=*/1);
  checker_.BeginSwitchFault({6}, true, 1000 * kMs);
  checker_.RecordRedirect(1, 6, 2500 * kMs);
  checker_.RecordAllocation({.id = 2, .revision = 3, .switch_id = 6}, 2500 * kMs);
  Notify(NoticeKind::kLost, 3001);
  EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr("2001 ms"), HasSubstr("no notice")));
}

TEST_F(NoticeCheckerTest, RejectsUnrequestedDeletion) {
  Notify(NoticeKind::kDeleted, 100);
  EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr("P2")));
}

}  // namespace
}  // namespace capsule::loadgen
