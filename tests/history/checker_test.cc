// Each test alters a valid history and expects exactly the checks that cover the alteration.
#include <gmock/gmock.h>

#include <set>

#include "base/temporary_directory.h"
#include "history/checker_fixture.h"

namespace capsule::history {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(CheckerTest, AcceptsTheValidHistory) {
  AddSnapshot(300, 2);
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  EXPECT_EQ(CheckHistory(history).statistics.at("max_loss_notice_ms"), 800);
}

TEST_F(CheckerTest, RejectsAnEmptyHistory) {
  history = {};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("coverage"));
}

TEST_F(CheckerTest, RejectsALostWrite) {
  AddSwap(300, 4, 1);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RejectsASecondExecution) {
  AddSwap(300, 4, 4);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, AcceptsALateWriteOnlyIfItsOutcomeWasUnknown) {
  AddSwap(300, 5, 4);
  AddFailedSwap(60, 4, Effect::kUnknown);
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.capsules.back().effect = Effect::kNotExecuted;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("linearizability"));
}

TEST_F(CheckerTest, RejectsAStaleCacheValueInALaterEpoch) {
  AddSwap(300, 4, 0).kind = CapsuleKind::kCachePut;
  AddSwap(400, 5, 0).kind = CapsuleKind::kCachePut;
  Capsule& get = AddSwap(3100, 0, 0);
  get.kind = CapsuleKind::kCacheGet;
  get.words = {5};
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  get.words = {4};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("cache"));
}

TEST_F(CheckerTest, DirectCacheReadMayUseALostEpochButNotAStaleValue) {
  AddSwap(300, 4, 0).kind = CapsuleKind::kCachePut;
  AddSwap(400, 5, 0).kind = CapsuleKind::kCachePut;
  Capsule& get = AddSwap(3100, 0, 0);
  get.kind = CapsuleKind::kCacheGet;
  get.epoch = get.reply_epoch = 1;
  get.words = {5};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("fencing"));
  get.status = "bypassed";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  get.words = {4};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("cache"));
}

TEST_F(CheckerTest, RejectsArraysFromDifferentWrites) {
  AddSwap(300, 4, 2).words[2] = MakeWord(1, 2, 0);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("atomicity"));
}

TEST_F(CheckerTest, RejectsAWordOfAnEarlierEpoch) {
  AddSwap(3100, 4, 2);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("isolation"));
}

TEST_F(CheckerTest, RejectsALeftoverWordInASnapshot) {
  AddSnapshot(300, 2).runs.push_back({1, 9, 128, MakeWord(99, 3, 0)});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("isolation"));
}

TEST_F(CheckerTest, RejectsAReadBeyondTheRowCount) {
  Capsule& scan = AddSwap(300, 0, 0, kRowCount - 1);
  scan.kind = CapsuleKind::kScan;
  scan.words = {0, 0};
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  scan.row = kRowCount;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("isolation"));
}

TEST_F(CheckerTest, RejectsASnapshotWhoseRowsNeverCoexisted) {
  AddSwap(250, 4, 0, kRegisterRowStride);
  Call& snapshot = AddSnapshot(300, 1);
  snapshot.invoked = 150 * kMillisecond;
  for (uint32_t array = 0; array < kRegisterArrayCount; ++array) {
    snapshot.runs.push_back({array, kRegisterRowStride, 1, MakeWord(4, array, kRegisterRowStride)});
  }
  EXPECT_THAT(GetFailedChecks(), ElementsAre("snapshot"));
}

TEST_F(CheckerTest, RejectsTheLossOfLoadedWords) {
  AddCall(CallKind::kLoad, 300).value = 9;
  AddSnapshot(400, 2);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("contents"));
}

TEST_F(CheckerTest, RejectsARefusedResizeThatTookEffect) {
  Call& resize = AddCall(CallKind::kResize, 300);
  resize.row_counts = {500, 500};
  resize.status = "RESOURCE_EXHAUSTED";
  AddSnapshot(400, 2).result.row_counts = {500, 500};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("contents"));
}

TEST_F(CheckerTest, RejectsAnAnswerFromASupersededEpoch) {
  Capsule& capsule = AddSwap(3100, 4, 2);
  capsule.epoch = capsule.reply_epoch = 1;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("fencing"));
}

TEST_F(CheckerTest, RejectsAnAnswerAfterTheLossNoticeOfAnyClient) {
  Capsule& capsule = AddSwap(1700, 4, 2);
  capsule.epoch = capsule.reply_epoch = 1;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.notices.back().time = 1'600'000;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("fencing"));
}

TEST_F(CheckerTest, RejectsAnEpochAdoptedWithoutANotice) {
  AddSwap(1500, 4, 0, kRegisterRowStride);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("adoption"));
}

TEST_F(CheckerTest, RejectsARevokedToken) {
  AddCall(CallKind::kRotate, 300).value = 55;
  Capsule& capsule = AddSwap(400, 4, 2);
  capsule.client = kRawClient;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  capsule.token = 55;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("access"));
}

TEST_F(CheckerTest, RejectsACallOfAnotherTenant) {
  AddCall(CallKind::kForeign, 300);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("access"));
}

TEST_F(CheckerTest, RejectsAMissingAllocation) {
  history.listings[0].records.clear();
  EXPECT_THAT(GetFailedChecks(), ElementsAre("durability"));
}

TEST_F(CheckerTest, RejectsAListingOlderThanAnAcknowledgement) {
  AddCall(CallKind::kMove, 300).result.version = 2;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("durability"));
}

TEST_F(CheckerTest, RejectsARepeatedCreateAndItsOverlappingBlocks) {
  Record duplicate = MakeRecord(5001, 2);
  duplicate.allocation = kAllocation + 1;
  history.listings[0].records.push_back(duplicate);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("grants", "idempotence"));
}

TEST_F(CheckerTest, RejectsOverlappingBlocksAfterAMoveBetweenCells) {
  history.header.switch_cells[4] = 1;
  Call& create = AddCall(CallKind::kCreate, 4000);
  create.row_counts = create.result.row_counts;
  create.result.allocation = kAllocation + 1;
  create.result.switch_id = 4;
  Record moved = MakeRecord(5001, 2);
  moved.allocation = kAllocation + 1;
  history.listings[0].records.push_back(moved);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("grants"));
  history.listings[0].records[1].blocks.clear();
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsTheRecordOfARefusedCreateOnlyUntilTheRefusal) {
  Call& create = AddCall(CallKind::kCreate, 5000);
  create.name = "refused";
  create.status = "RESOURCE_EXHAUSTED";
  history.listings[0].records.push_back(
      {.allocation = kAllocation + 1, .name = "refused", .state = "installing"});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("idempotence"));
  history.faults.push_back({"kill", true, 3, 4'900'000, 4'901'000, 6'000'000, 6'100'000});
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.listings[0].records.back().state = "moving";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("idempotence"));
  history.listings[0].records.back().state = "installing";
  create.completed = 4'999'000;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("idempotence"));
}

TEST_F(CheckerTest, RejectsTheRecordOfACreateThatAnotherCellGranted) {
  Call& create = AddCall(CallKind::kCreate, 5000);
  create.name = "retried";
  create.row_counts = {kRowCount, kRowCount};
  create.result.allocation = uint64_t{1} << 48;
  history.faults.push_back({"kill", true, 3, 4'900'000, 4'901'000, 6'000'000, 6'100'000});
  Record& record = history.listings[0].records.emplace_back(
      Record{.allocation = kAllocation + 1, .name = "retried", .state = "installing"});
  record.switch_id = 3;
  EXPECT_THAT(GetFailedChecks(), Contains("idempotence"));
}

TEST_F(CheckerTest, RejectsARepeatWithAnotherResult) {
  Call& repeat = history.calls.emplace_back(history.calls.front());
  repeat.is_repeat = true;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  repeat.status = "RESOURCE_EXHAUSTED";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("idempotence"));
}

TEST_F(CheckerTest, RejectsALossAfterAShortPauseOrAnotherSwitchsFault) {
  history.faults[0].node_id = 3;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("needless_loss"));
  history.faults = {{"pause", true, 1, 1'000'000, 1'001'000, 1'201'000, 1'300'000}};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("needless_loss"));
}

TEST_F(CheckerTest, NoStallExcusesALoss) {
  history.faults.clear();
  history.stalls = {{StallKind::kScheduler, 0, 10'000'000}};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("needless_loss"));
}

TEST_F(CheckerTest, OnlyTheCertainPartOfAPauseExplainsALoss) {
  history.faults = {{"pause", true, 1, 500'000, 700'000, 1'790'000, 1'900'000, 1'700'000}};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("needless_loss"));
  ++history.faults[0].recovery_started;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, AStallExplainsATimeoutButNoRefusal) {
  history.stalls = {{StallKind::kScheduler, 6'000'000, 7'000'000}};
  Capsule& capsule = AddFailedSwap(6000, 4, Effect::kNotExecuted);
  capsule.status = "unavailable";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("availability"));
  capsule.completed = 7'000'000;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  for (const char* status : {"rejected", "invalid", "throttled"}) {
    capsule.status = status;
    EXPECT_THAT(GetFailedChecks(), ElementsAre("availability")) << status;
  }
}

TEST_F(CheckerTest, RejectsAnIdleClientWithoutANotice) {
  history.notices.pop_back();
  EXPECT_THAT(GetFailedChecks(), ElementsAre("notice"));
}

TEST_F(CheckerTest, RequiresNoNoticeForAnAllocationThatWasElsewhereAtTheCrash) {
  history.faults.push_back({"kill", true, 1, 500'000, 501'000, 502'000, 600'000});
  history.notices.back().time = 2'900'000;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("notice"));
  history.records.push_back(MakeRecord(400, 1));
  history.records.back().switch_id = 3;
  history.records.push_back(MakeRecord(700, 1));
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, RequiresANoticeForAnEpochThatLeftTheCrashedSwitchAndReturned) {
  history.faults.push_back({"kill", true, 1, 500'000, 501'000, 502'000, 600'000});
  history.notices.back().time = 2'900'000;
  history.listings.push_back({1, 510'000, 511'000, {MakeRecord(511, 1)}});
  history.records.push_back(MakeRecord(600, 1));
  history.records.back().switch_id = 3;
  history.records.push_back(MakeRecord(700, 1));
  EXPECT_THAT(GetFailedChecks(), ElementsAre("notice"));
}

TEST_F(CheckerTest, ALateNoticeIsInconclusiveOnlyIfStallsCoverTheExcess) {
  history.notices.back().time = 3'100'000;
  history.stalls = {{StallKind::kScheduler, 2'000'000, 2'090'000},
                    {StallKind::kDisk, 2'000'000, 2'090'000}};
  EXPECT_THAT(GetFailedChecks(), ElementsAre("notice"));
  history.stalls.push_back({StallKind::kAllocator, 2'200'000, 2'400'000});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("notice"));
  history.stalls.push_back({StallKind::kScheduler, 2'500'000, 2'520'000});
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  EXPECT_EQ(CheckHistory(history).inconclusive.size(), 1);
}

TEST_F(CheckerTest, AnUnreachableNoticeSufficesOnlyWithoutAQuorum) {
  history.notices.back().time = 3'500'000;
  history.notices.push_back({1'900'000, kIdleClient, kAllocation, "unreachable", 1});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("notice"));
  for (const uint32_t id : {1, 2}) {
    history.faults.push_back({"kill", false, id, 900'000, 901'000, 1'500'000, 1'700'000});
  }
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, AnUnreachableNoticeSufficesOnlyWhileMostOfTheFleetIsOff) {
  history.header.switch_cells = {{1, 0}, {2, 1}, {3, 1}, {4, 1}};
  history.faults[0].kind = "power_off";
  history.notices.back().time = 3'500'000;
  history.notices.push_back({1'900'000, kIdleClient, kAllocation, "unreachable", 1});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("notice"));
  for (const uint32_t id : {3, 4}) {
    history.faults.push_back({"power_off", true, id, 900'000, 901'000, 1'500'000, 1'700'000});
  }
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, ConsolidationExcusesALossOnlyIfARevisionWasNotSeen) {
  history.header.has_consolidation = true;
  history.faults[0].node_id = 3;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.records[0].revision = history.calls[0].result.revision + 1;
  history.listings[0].records[0].revision = history.records[0].revision;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("needless_loss"));
}

TEST_F(CheckerTest, RejectsATimeoutOnlyAtAHealthySwitch) {
  AddFailedSwap(999, 4, Effect::kUnknown).status = "timeout";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  AddFailedSwap(3100, 5, Effect::kUnknown).status = "timeout";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("availability"));
}

TEST_F(CheckerTest, AcceptsARejectionOnlyForARevokedToken) {
  Capsule& capsule = AddFailedSwap(400, 4, Effect::kNotExecuted);
  capsule.status = "rejected";
  capsule.token = 55;
  AddCall(CallKind::kRotate, 300).value = 54;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("availability"));
  AddCall(CallKind::kRotate, 350).value = 55;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsATimeoutOnlyForARecentAndEffectiveRevocation) {
  Capsule& capsule = AddFailedSwap(6000, 4, Effect::kUnknown);
  capsule.status = "timeout";
  capsule.token = 55;
  capsule.completed = 7'000'000;
  const auto check_with_rotation = [&](Micros time_ms, const std::string& status) {
    Call& rotation = AddCall(CallKind::kRotate, time_ms);
    rotation.value = capsule.token;
    rotation.status = status;
    const std::set<std::string> checks = GetFailedChecks();
    history.calls.pop_back();
    return checks;
  };
  EXPECT_THAT(check_with_rotation(4100, "OK"), IsEmpty());
  EXPECT_THAT(check_with_rotation(6100, "OK"), IsEmpty());
  EXPECT_THAT(check_with_rotation(3900, "OK"), ElementsAre("availability"));
  EXPECT_THAT(check_with_rotation(6300, "OK"), ElementsAre("availability"));
  EXPECT_THAT(check_with_rotation(5900, "FAILED_PRECONDITION"), ElementsAre("availability"));
}

TEST_F(CheckerTest, RejectsASlowFailover) {
  history.faults.push_back({"kill", false, 1, 4'100'000, 4'101'000, 6'000'000, 7'000'000});
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  history.faults.back().started = 3'900'000;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("failover"));
}

TEST_F(CheckerTest, ReadsAWrittenFileButNotATruncatedOne) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "history.txt";
  history.summary.problems = {"switch-1 exited"};
  ASSERT_TRUE(WriteHistory(history, path).ok());
  const auto statistics = CheckHistory(history).statistics;
  history = ReadHistory(path).value();
  EXPECT_EQ(CheckHistory(history).statistics, statistics);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("convergence"));
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  EXPECT_THAT(ReadHistory(path).status().ToString(), HasSubstr("history.txt"));
}

}  // namespace
}  // namespace capsule::history
