#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr uint32_t kRowCount = 1000;

class MemoryCommandTest : public testing::Test {
 protected:
  void SetUp() override {
    node_->Configure({{placement_}});
    fleet_.RunUntilIdle();
  }

  proto::AccessMemoryRequest MakeRequest(const std::string& request_id, bool snapshot, bool clear) {
    proto::AccessMemoryRequest request;
    request.set_request_id(request_id);
    request.set_allocation_id(placement_.allocation_id());
    request.set_epoch(placement_.epoch());
    request.set_snapshot(snapshot);
    request.set_clear(clear);
    return request;
  }

  void SendCommand(const proto::AccessMemoryRequest& request, uint32_t max_part_words = 0) {
    proto::NodeMessage message;
    message.mutable_memory_command()->set_max_part_words(max_part_words);
    message.mutable_memory_command()->set_incarnation(node_->peer().incarnation());
    const auto time =
        request_times_ms_.emplace(request.request_id(), request_times_ms_.size()).first;
    message.mutable_memory_command()->set_request_time_ms(time->second);
    *message.mutable_memory_command()->mutable_request() = request;
    node_->Deliver(kAllocatorAddress, message);
  }

  absl::StatusOr<proto::AccessMemoryResult> WaitForResult() {
    fleet_.RunUntilIdle();
    const std::vector<proto::NodeMessage> answers = node_->TakeAllocatorMessages();
    if (answers.size() != 1) return absl::InternalError(fmt::format("{} answers", answers.size()));
    const proto::MemoryResult& answer = answers[0].memory_result();
    if (answer.status_code() == 0) return answer.result();
    return absl::Status(static_cast<absl::StatusCode>(answer.status_code()),
                        answer.status_message());
  }

  absl::StatusOr<proto::AccessMemoryResult> RunCommand(const proto::AccessMemoryRequest& request) {
    SendCommand(request);
    return WaitForResult();
  }

  // Adds 1 to the first word of the first array and to the last word of the second.
  TestReply AddToCounters() { return node_->Execute(MakeTarget(placement_), program_, {}); }

  void StartMove() {
    SimulatedSwitch& destination = fleet_.GetSwitch(2);
    move_ = MakeMove(placement_, node_->peer(), destination.peer(), placement_.layout(), 2);
    node_->Configure({{move_.send}});
    destination.Configure({{move_.receive}});
  }

  SimulatedFleet fleet_{2};
  SimulatedSwitch* node_ = &fleet_.GetSwitch(1);
  proto::Placement placement_ =
      MakePlacement(1, MakeLayout({{{.row_count = kRowCount, .array_count = 2}}}));
  MovePlacements move_;
  std::map<std::string, int64_t> request_times_ms_;
  const Program program_ = *Program::Assemble(R"(
      .array data[2]
      .result total[2]
      add_fetch total.0, data.0[0], 1
      add_fetch total.1, data.1[999], 1)");
};

TEST_F(MemoryCommandTest, SnapshotAndClearSplitTheCapsuleOrderAtOnePoint) {
  Word executed_count = 0;
  uint32_t busy_count = 0;
  SendCommand(MakeRequest("reset", true, true));
  do {
    const ReplyStatus status = AddToCounters().status;
    executed_count += status == ReplyStatus::kOk;
    busy_count += status == ReplyStatus::kBusy;
  } while (node_->RunSlice());
  EXPECT_GT(busy_count, 1U);

  const proto::AccessMemoryResult result = WaitForResult().value();
  const Word snapshot_count = result.arrays(0).words(0);
  EXPECT_EQ(snapshot_count, 1U);
  EXPECT_EQ(result.arrays(1).words(kRowCount - 1), snapshot_count);
  EXPECT_THAT(AddToCounters().results, Each(executed_count + 1 - snapshot_count));
}

TEST_F(MemoryCommandTest, AnotherAnswerPassesBetweenThePartsOfASnapshot) {
  AddToCounters();
  SendCommand(MakeRequest("", true, false), /*max_part_words=*/1500);
  EXPECT_EQ(WaitForResult().value().arrays(1).words_size(), 500);
  EXPECT_TRUE(RunCommand(MakeRequest("clear", false, true)).value().arrays().empty());
  fleet_.RunFor(kSnapshotPartInterval);
  const proto::AccessMemoryResult last_part = WaitForResult().value();
  EXPECT_TRUE(last_part.arrays(0).words().empty());
  ASSERT_EQ(last_part.arrays(1).words_size(), 500);
  EXPECT_EQ(last_part.arrays(1).words(499), 1U);
}

TEST_F(MemoryCommandTest, LoadsTheGivenArraysAndKeepsTheOthers) {
  AddToCounters();
  proto::AccessMemoryRequest request = MakeRequest("load", false, false);
  request.add_load();
  auto& words = *request.add_load()->mutable_words();
  words.Resize(kRowCount, 0);
  std::iota(words.begin(), words.end(), 5);
  ASSERT_TRUE(RunCommand(request).ok());

  EXPECT_THAT(RunCommand(MakeRequest("", true, false))->arrays(1).words(),
              testing::ElementsAreArray(words));
  EXPECT_THAT(AddToCounters().results, ElementsAre(2, 5 + kRowCount));
  EXPECT_EQ(node_->CountStrayWords({{placement_.layout()}}), 0U);
}

TEST_F(MemoryCommandTest, RefusesALoadOfTheWrongShapeBeforeClearing) {
  AddToCounters();
  proto::AccessMemoryRequest request = MakeRequest("load", false, true);
  request.add_load()->add_words(1);
  EXPECT_EQ(RunCommand(request).status(),
            absl::InvalidArgumentError("load has 1 arrays, but the allocation has 2"));
  request.add_load();
  request.set_request_id("second load");
  EXPECT_EQ(RunCommand(request).status(),
            absl::InvalidArgumentError("load has 1 words for array 0, whose row count is 1000"));
  EXPECT_THAT(AddToCounters().results, Each(2));
}

TEST_F(MemoryCommandTest, RefusesALoadWithAKeyInTheWrongRow) {
  placement_.mutable_layout()->mutable_tables(0)->set_policy(proto::RESIZE_POLICY_KEYED);
  placement_.set_epoch(2);
  node_->Configure({{placement_}});
  proto::AccessMemoryRequest request = MakeRequest("load", false, false);
  request.add_load()->mutable_words()->Resize(kRowCount, 0);
  request.add_load()->mutable_words()->Resize(kRowCount, 9);
  request.mutable_load(0)->set_words(5, 0x405);
  EXPECT_TRUE(RunCommand(request).ok());
  request.set_request_id("second load");
  request.mutable_load(0)->set_words(5, 0x406);
  EXPECT_EQ(
      RunCommand(request).status(),
      absl::InvalidArgumentError(
          "load has key hash 0x406 in row 5 of array 0, but a keyed table keeps it in row 6"));
  EXPECT_EQ(RunCommand(MakeRequest("", true, false))->arrays(0).words(5), 0x405U);
}

TEST_F(MemoryCommandTest, RepeatsTheFirstResultForARetry) {
  AddToCounters();
  ASSERT_TRUE(RunCommand(MakeRequest("reset", true, true)).ok());
  AddToCounters();
  AddToCounters();
  EXPECT_EQ(RunCommand(MakeRequest("reset", true, true))->arrays(0).words(0), 1U);
  EXPECT_THAT(AddToCounters().results, Each(3));
}

TEST_F(MemoryCommandTest, DoesNotClearAgainForARetryAfterAMove) {
  ASSERT_TRUE(RunCommand(MakeRequest("clear", false, true)).ok());
  AddToCounters();
  ASSERT_TRUE(RunCommand(MakeRequest("reset", true, true)).ok());
  ASSERT_TRUE(RunCommand(MakeRequest("later reset", true, true)).ok());
  AddToCounters();
  StartMove();
  EXPECT_TRUE(absl::IsUnavailable(RunCommand(MakeRequest("other", false, true)).status()));

  node_ = &fleet_.GetSwitch(2);
  node_->Configure({{move_.serve}});
  EXPECT_TRUE(RunCommand(MakeRequest("clear", false, true)).ok());
  EXPECT_EQ(RunCommand(MakeRequest("reset", true, true)).value().arrays(0).words(0), 1U);
  EXPECT_THAT(AddToCounters().results, Each(2));
}

TEST_F(MemoryCommandTest, RefusesACopyThatIsOlderThanTheHistoryAlsoAfterAMove) {
  for (int index = 0; index <= MemoryCommands::kHistoryCapacity; ++index) {
    ASSERT_TRUE(RunCommand(MakeRequest(std::to_string(index), false, true)).ok());
  }
  AddToCounters();
  EXPECT_TRUE(absl::IsUnknown(RunCommand(MakeRequest("0", false, true)).status()));
  StartMove();
  fleet_.RunUntilIdle();
  node_ = &fleet_.GetSwitch(2);
  node_->Configure({{move_.serve}});
  EXPECT_TRUE(absl::IsUnknown(RunCommand(MakeRequest("0", false, true)).status()));
  EXPECT_TRUE(RunCommand(MakeRequest("1", false, true)).ok());
  EXPECT_THAT(AddToCounters().results, Each(2));
}

TEST_F(MemoryCommandTest, ARefusedLoadStaysRefusedWhenItWouldFit) {
  proto::AccessMemoryRequest request = MakeRequest("load", false, false);
  request.add_load()->mutable_words()->Resize(3000, 7);
  request.add_load();
  const absl::Status refusal = RunCommand(request).status();
  ASSERT_TRUE(absl::IsInvalidArgument(refusal));
  placement_ = MakePlacement(1, MakeLayout({{{.row_count = 3000, .array_count = 2}}}, 50), 2);
  node_->Configure({{placement_}});
  EXPECT_EQ(RunCommand(request).status(), refusal);
  EXPECT_THAT(AddToCounters().results, Each(1));
}

TEST_F(MemoryCommandTest, RefusesAnotherCommandWithAUsedId) {
  ASSERT_TRUE(RunCommand(MakeRequest("clear", false, true)).ok());
  EXPECT_TRUE(absl::IsInvalidArgument(RunCommand(MakeRequest("clear", true, true)).status()));
}

TEST_F(MemoryCommandTest, WaitsForAResize) {
  AddToCounters();
  node_->Configure(
      {{MakePlacement(1, MakeLayout({{{.row_count = 3000, .array_count = 2}}}, 50), 2)}});
  const proto::AccessMemoryResult result = RunCommand(MakeRequest("", true, false)).value();
  EXPECT_EQ(result.version(), 2U);
  EXPECT_EQ(result.arrays(1).words_size(), 3000);
  EXPECT_EQ(result.arrays(1).words(kRowCount - 1), 1U);
}

TEST_F(MemoryCommandTest, ReportsDataLossOnlyForAnEarlierEpoch) {
  proto::AccessMemoryRequest request = MakeRequest("", true, false);
  request.set_epoch(2);
  EXPECT_TRUE(absl::IsUnavailable(RunCommand(request).status()));
  placement_.set_epoch(3);
  node_->Configure({{placement_}});
  EXPECT_TRUE(absl::IsDataLoss(RunCommand(request).status()));
  request.set_allocation_id(2);
  EXPECT_TRUE(absl::IsUnavailable(RunCommand(request).status()));
}

TEST_F(MemoryCommandTest, GivesNoSnapshotWithoutALease) {
  proto::Configure configure = node_->MakeConfigure({{placement_}});
  *configure.mutable_membership()->add_grantors() = fleet_.GetSwitch(2).peer();
  configure.mutable_membership()->set_quorum(1);
  node_->Configure(configure);
  node_->set_packet_thread_hangs(true);
  SendCommand(MakeRequest("", true, false));
  fleet_.RunFor(kLeaseDuration);
  node_->set_packet_thread_hangs(false);
  EXPECT_TRUE(absl::IsDeadlineExceeded(WaitForResult().status()));
  EXPECT_TRUE(absl::IsUnavailable(RunCommand(MakeRequest("", true, false)).status()));
}

TEST_F(MemoryCommandTest, RefusesCommandsBeyondTheQueueLimit) {
  for (size_t index = 0; index <= kMaxQueuedCommands; ++index) {
    SendCommand(MakeRequest("", true, false));
  }
  const std::vector<proto::NodeMessage> answers = node_->TakeAllocatorMessages();
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_EQ(answers[0].memory_result().status_code(),
            static_cast<int>(absl::StatusCode::kUnavailable));
  fleet_.RunUntilIdle();
  EXPECT_EQ(node_->TakeAllocatorMessages().size(), kMaxQueuedCommands);
}

TEST_F(MemoryCommandTest, CallersWithOneIdEachGetTheirOwnSnapshot) {
  AddToCounters();
  ASSERT_TRUE(RunCommand(MakeRequest("shared", true, true)).ok());
  request_times_ms_["shared"] = 1000;
  AddToCounters();
  AddToCounters();
  for (int copy = 0; copy < 2; ++copy) {
    EXPECT_EQ(RunCommand(MakeRequest("shared", true, true)).value().arrays(0).words(0), 2U);
  }
}

TEST_F(MemoryCommandTest, HeldSnapshotOutlastsItsLifetimeLaterClearsAndAMove) {
  AddToCounters();
  const proto::AccessMemoryRequest request = MakeRequest("held", true, true);
  ASSERT_TRUE(RunCommand(request).ok());
  fleet_.RunFor(2 * kStoredSnapshotLifetime);
  proto::AccessMemoryRequest later_request = request;
  for (int index = 0; index <= MemoryCommands::kHistoryCapacity; ++index) {
    later_request.set_request_id(std::to_string(index));
    later_request.set_released_hold_id(RunCommand(later_request).value().hold_id());
  }
  StartMove();
  fleet_.RunUntilIdle();
  node_ = &fleet_.GetSwitch(2);
  node_->Configure({{move_.serve}});
  const auto result = RunCommand(request);
  ASSERT_TRUE(result.ok()) << result.status();
  EXPECT_EQ(result->arrays(0).words(0), 1U);
}

TEST_F(MemoryCommandTest, AMoveSendsSnapshotsInChunksAlsoOnALossyLink) {
  constexpr Word kSnapshotCount = 48;
  for (Word index = 0; index < kSnapshotCount; ++index) {
    for (Word count = 0; count <= index; ++count) AddToCounters();
    ASSERT_TRUE(RunCommand(MakeRequest(std::to_string(index), true, true)).ok());
  }
  size_t max_bytes = 0;
  fleet_.set_filter([&, count = 0](const OutgoingMessage& outgoing) mutable {
    max_bytes = std::max(max_bytes, outgoing.message.ByteSizeLong());
    return ++count % 7 != 0;
  });
  StartMove();
  fleet_.RunFor(std::chrono::seconds(2));

  EXPECT_LT(max_bytes, memory::CollectJob::kChunkWords * sizeof(Word) + 200);
  node_ = &fleet_.GetSwitch(2);
  node_->Configure({{move_.serve}});
  for (Word index = 0; index < kSnapshotCount; ++index) {
    const auto result = RunCommand(MakeRequest(std::to_string(index), true, true));
    ASSERT_TRUE(result.ok()) << result.status();
    EXPECT_EQ(result->arrays(1).words(kRowCount - 1), index + 1);
  }
}

TEST_F(MemoryCommandTest, TakesSnapshotsFromChunk0AsAnEarlierReleaseSendsThem) {
  AddToCounters();
  const proto::AccessMemoryRequest request = MakeRequest("held", true, true);
  ASSERT_TRUE(RunCommand(request).ok());
  // Drops chunk 0 until it has seen the one part, which it then moves there.
  std::string part;
  fleet_.set_filter([&](const OutgoingMessage& outgoing) {
    if (!outgoing.message.has_transfer() || outgoing.message.transfer().query()) return true;
    auto& chunk = const_cast<proto::Transfer&>(outgoing.message.transfer());
    if (chunk.ends_snapshots()) part = std::exchange(*chunk.mutable_snapshot_part(), {});
    return chunk.chunk_index() > 0 || (!part.empty() && chunk.MergeFromString(part));
  });
  StartMove();
  fleet_.RunFor(std::chrono::seconds(1));
  node_ = &fleet_.GetSwitch(2);
  node_->Configure({{move_.serve}});
  EXPECT_EQ(RunCommand(request).value().arrays(0).words(0), 1U);
}

TEST_F(MemoryCommandTest, ClearWaitsInsteadOfDisplacingAHeldSnapshot) {
  proto::AccessMemoryRequest request = MakeRequest("", true, true);
  proto::AccessMemoryRequest release = MakeRequest("release", false, false);
  absl::StatusOr<proto::AccessMemoryResult> result = proto::AccessMemoryResult();
  for (int index = 0; result.ok() && index <= MemoryCommands::kHistoryCapacity; ++index) {
    release.set_released_hold_id(result->hold_id());
    request.set_request_id(std::to_string(index));
    AddToCounters();
    result = RunCommand(request);
  }
  ASSERT_TRUE(absl::IsUnavailable(result.status()));
  ASSERT_TRUE(RunCommand(release).ok());
  EXPECT_EQ(RunCommand(request).value().arrays(0).words(0), 1U);
  request.set_request_id("0");
  EXPECT_TRUE(RunCommand(request).ok());
}

TEST_F(MemoryCommandTest, ClearIsRefusedInsteadOfDisplacingAnOldSnapshot) {
  AddToCounters();
  for (int index = 0; index < MemoryCommands::kHistoryCapacity; ++index) {
    RunCommand(MakeRequest(fmt::format("r{}", index), true, true)).IgnoreError();
  }
  fleet_.RunFor(2 * kStoredSnapshotLifetime);
  AddToCounters();
  const absl::Status refusal = RunCommand(MakeRequest("late", true, true)).status();
  ASSERT_TRUE(absl::IsFailedPrecondition(refusal)) << refusal;
  EXPECT_THAT(std::string(refusal.message()), testing::HasSubstr("request_id r0 "));
  EXPECT_THAT(AddToCounters().results, Each(2));

  const proto::AccessMemoryResult oldest = RunCommand(MakeRequest("r0", true, true)).value();
  EXPECT_EQ(oldest.arrays(0).words(0), 1U);
  proto::AccessMemoryRequest request = MakeRequest("late", true, true);
  request.set_released_hold_id(oldest.hold_id());
  EXPECT_EQ(RunCommand(request).status(), refusal);
  request.set_request_id("next");
  EXPECT_EQ(RunCommand(request).value().arrays(0).words(0), 2U);
}

TEST_F(MemoryCommandTest, ManagedAllocationRefusesEveryChangeThatHasNotRun) {
  const auto make_load = [&](const std::string& request_id, Word word) {
    proto::AccessMemoryRequest request = MakeRequest(request_id, false, false);
    request.add_load()->mutable_words()->Resize(kRowCount, word);
    request.add_load();
    return request;
  };
  ASSERT_TRUE(RunCommand(make_load("early", 7)).ok());
  placement_.set_is_managed(true);
  node_->Configure({{placement_}});
  fleet_.RunUntilIdle();

  EXPECT_TRUE(RunCommand(make_load("early", 7)).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(RunCommand(make_load("late", 8)).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(RunCommand(MakeRequest("reset", true, true)).status()));
  EXPECT_TRUE(absl::IsAborted(RunCommand(MakeRequest("clear", false, true)).status()));
  EXPECT_THAT(RunCommand(MakeRequest("read", true, false)).value().arrays(0).words(), Each(7U));
}

TEST_F(MemoryCommandTest, ReadsTheSnapshotOfARequestThatTheLeaderHasForgotten) {
  AddToCounters();
  ASSERT_TRUE(RunCommand(MakeRequest("reset", true, true)).ok());
  const auto read_snapshot = [&](const std::string& request_id) {
    proto::NodeMessage message;
    proto::MemoryCommand& command = *message.mutable_memory_command();
    command.set_incarnation(node_->peer().incarnation());
    command.set_reads_stored_snapshot(true);
    *command.mutable_request() = MakeRequest(request_id, false, false);
    node_->Deliver(kAllocatorAddress, message);
    return WaitForResult();
  };
  EXPECT_EQ(read_snapshot("reset").value().arrays(0).words(0), 1U);
  EXPECT_TRUE(absl::IsUnknown(read_snapshot("other").status()));
}

}  // namespace
}  // namespace capsule::control
