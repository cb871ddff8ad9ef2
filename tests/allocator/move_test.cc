// Moves, within a cell and between cells, with a fault at every step.
#include <tuple>

#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

constexpr SwitchId kSourceId = 1;
constexpr uint32_t kSwitchesPerCell = 5;
const FleetShape kTwoCellFleet = {.switches_per_cell = kSwitchesPerCell, .cell_count = 2};

// A client that sends a capsule of every epoch to every switch. Within an epoch each sum must be
// the last plus one, and no epoch may answer after a later one has.
class CounterChecker {
 public:
  CounterChecker(RunningFleet& fleet, proto::Allocation allocation)
      : fleet_(fleet), allocation_(std::move(allocation)) {}

  void RunStep() {
    fleet_.Step();
    for (uint32_t epoch = 1; epoch <= newest_epoch_ + 2; ++epoch) {
      allocation_.set_epoch(epoch);
      for (SwitchId switch_id = 1; switch_id <= fleet_.switch_count(); ++switch_id) {
        const std::optional<Word> sum = fleet_.Increment(allocation_, switch_id);
        if (!sum) continue;
        ASSERT_GE(epoch, newest_epoch_) << "switch " << switch_id;
        if (epoch > newest_epoch_) last_sum_ = 0;
        newest_epoch_ = epoch;
        ASSERT_EQ(*sum, ++last_sum_) << "switch " << switch_id << ", epoch " << epoch;
      }
    }
  }

  void RunFor(Duration duration) {
    const TimePoint end_time = fleet_.now() + duration;
    while (fleet_.now() < end_time && !testing::Test::HasFatalFailure()) RunStep();
  }

 private:
  RunningFleet& fleet_;
  proto::Allocation allocation_;
  uint32_t newest_epoch_ = 1;
  Word last_sum_ = 0;
};

enum class Fault {
  kKillLeader,
  kLoseTransfers,
  // The faults from here on may lose the contents.
  kRestartSource,
  kRestartDestination,
  kIsolateSource,
  kIsolateDestination,
  kIsolateBoth,
  kIsolateDestinationAndKillLeader,
  kEnd,
};

void InjectFault(TestFleet& fleet, Fault fault, SwitchId destination_id) {
  if (fault == Fault::kKillLeader || fault == Fault::kIsolateDestinationAndKillLeader) {
    fleet.KillReplica(*fleet.FindLeader());
  }
  if (fault == Fault::kLoseTransfers) {
    fleet.node_message_filter = [](const proto::NodeMessage& message) {
      return !message.has_transfer() && !message.has_transfer_ack();
    };
  }
  if (fault == Fault::kRestartSource) fleet.RestartSwitch(kSourceId);
  if (fault == Fault::kRestartDestination) fleet.RestartSwitch(destination_id);
  fleet.GetSwitch(kSourceId).is_isolated =
      fault == Fault::kIsolateSource || fault == Fault::kIsolateBoth;
  fleet.GetSwitch(destination_id).is_isolated = fault >= Fault::kIsolateDestination;
}

// The parameters are the destination switch and the fault.
class MoveFaultTest : public testing::TestWithParam<std::tuple<SwitchId, int>> {};

TEST_P(MoveFaultTest, ExactlyOneSideServesWheneverTheFaultStrikes) {
  const SwitchId destination_id = std::get<0>(GetParam());
  const auto fault = static_cast<Fault>(std::get<1>(GetParam()));
  bool was_finished_before_fault = false;
  for (int step_count = 0; !was_finished_before_fault && !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    RunningFleet fleet(kTwoCellFleet);
    const proto::Allocation allocation = fleet.CreateOn(kSourceId, 20'000, 2);
    CounterChecker checker(fleet, allocation);
    const auto call = fleet.Submit(MakeMove(allocation, destination_id));
    checker.RunFor(step_count * kStepDuration);
    was_finished_before_fault = call->response.has_value();
    InjectFault(fleet, fault, destination_id);
    checker.RunFor(seconds(fault == Fault::kLoseTransfers ? 6 : 3));
    fleet.GetSwitch(kSourceId).is_isolated = fleet.GetSwitch(destination_id).is_isolated = false;
    checker.RunFor(milliseconds(500));

    const absl::Status status = GetStatus(fleet.Wait(call));
    const proto::Allocation result = fleet.WaitUntilServing(allocation);
    if (fault < Fault::kLoseTransfers) {
      EXPECT_OK(status);
    }
    if (fault < Fault::kRestartSource) {
      EXPECT_EQ(result.epoch(), 1);
    }
    if (result.epoch() == 1) {
      EXPECT_EQ(result.switch_id(), status.ok() ? destination_id : kSourceId) << status;
    }
    checker.RunStep();
    EXPECT_TRUE(fleet.Increment(result));
    fleet.ExpectConsistent();
  }
}

INSTANTIATE_TEST_SUITE_P(AllFaults, MoveFaultTest,
                         testing::Combine(testing::Values(2, kSwitchesPerCell + 2),
                                          testing::Range(0, static_cast<int>(Fault::kEnd))));

TEST(MoveTest, ADeadDestinationCostsNoStateBeforeTheSeal) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateOn(kSourceId, 100);
  fleet.Increment(allocation);
  fleet.KillSwitch(2);
  EXPECT_THAT(fleet.Run(MakeMove(allocation, 2)), FailsWith(StatusCode::kAborted, "destination"));
  EXPECT_EQ(fleet.Increment(allocation), 2);
  EXPECT_THAT(fleet.Run(MakeMove(allocation, 99)), FailsWith(StatusCode::kNotFound, "switch 99"));
}

TEST(MoveTest, AListShowsNoBlocksOnASourceThatHasRestarted) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateOn(kSourceId, 100);
  // The move stays undecided.
  fleet.node_message_filter = [](const auto& message) {
    return message.report().switch_id() != 2 && !message.has_move_cancellation();
  };
  fleet.Submit(MakeMove(allocation, 2));
  fleet.RestartSwitch(kSourceId);
  fleet.RunFor(milliseconds(300));
  const proto::Allocation listed = fleet.List().allocations(0);
  EXPECT_EQ(listed.state(), proto::ALLOCATION_STATE_MOVING);
  EXPECT_FALSE(listed.has_layout());
}

TEST(MoveTest, AnAllocationKeepsItsIdentityAcrossCellsAndLeavesNoRecordBehind) {
  RunningFleet fleet({.switches_per_cell = kSwitchesPerCell, .cell_count = 3});
  const proto::Allocation created = fleet.Create(100);
  uint64_t revision = created.revision();
  Word sum = 0;
  std::map<uint64_t, proto::LedgerRequest> requests_by_revision;
  for (const SwitchId switch_id : {6, 11, 1, 12, 7}) {
    const proto::LedgerRequest request = MakeMove(created, switch_id);
    const proto::Allocation moved = fleet.RunChange(request).allocation();
    EXPECT_EQ(moved.switch_id(), switch_id);
    EXPECT_GT(moved.revision(), std::exchange(revision, moved.revision()));
    EXPECT_EQ(fleet.Increment(created, switch_id), ++sum);
    requests_by_revision[revision] = request;
    for (const auto& [expected_revision, earlier_request] : requests_by_revision) {
      EXPECT_EQ(fleet.RunChange(earlier_request).allocation().revision(), expected_revision);
    }
  }
  EXPECT_EQ(fleet.RunChange(MakeResize(created, {300})).allocation().switch_id(), 7);
  fleet.ExpectConsistent();

  const proto::LedgerRequest deletion = MakeDelete(created);
  fleet.RunChange(deletion);
  fleet.RunFor(seconds(4));
  EXPECT_OK(GetStatus(fleet.Run(deletion)));
  EXPECT_EQ(fleet.store.CountKeys(GetLedgerPrefix() + "allocations/"), 0);
}

TEST(MoveTest, AGrowthMovesToAnotherCellUnlessThatIsFull) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2});
  const proto::Allocation first = fleet.CreateOn(1, kStageWords / 2, kStageCount);
  const proto::Allocation second = fleet.CreateOn(1, kStageWords / 4, kStageCount);
  fleet.CreateOn(1, kStageWords / 4, kStageCount);
  fleet.Increment(first);
  const proto::Allocation grown = fleet.RunChange(MakeResize(first, {kStageWords})).allocation();
  EXPECT_EQ(grown.spec().tables(0).row_count(), kStageWords);
  EXPECT_EQ(fleet.Increment(grown, 2), 2);
  EXPECT_THAT(fleet.Run(MakeResize(second, {kStageWords})),
              FailsWith(StatusCode::kResourceExhausted, "no room"));
  EXPECT_EQ(fleet.Get(second).spec().tables(0).row_count(), kStageWords / 4);
  fleet.ExpectConsistent();
}

TEST(MoveTest, ADestinationThatSendsNoReportServesNoLostEpoch) {
  int growth_count = 0;
  for (int index = 0; index < 90 && !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    RunningFleet fleet(kTwoCellFleet);
    const proto::Allocation allocation = fleet.CreateOn(kSourceId, 100);
    fleet.Increment(allocation);
    const std::array requests = {MakeMove(allocation, 2), MakeMove(allocation, 6),
                                 MakeResize(allocation, {kStageWords})};
    // Fills the source, so that the growth moves.
    std::optional<proto::Allocation> neighbor;
    if (index % 3 == 2) neighbor = fleet.CreateInRack(0, kStageWords - 1024, kStageCount);
    bool has_transfer = false;
    fleet.node_message_filter = [&](const auto& message) {
      has_transfer |= message.has_transfer();
      return !has_transfer || message.report().statuses().empty();
    };
    const auto call = fleet.Submit(requests.at(index % 3));
    fleet.RunFor(index / 3 * kStepDuration);
    fleet.KillSwitch(kSourceId);
    has_transfer = true;
    fleet.RunFor(milliseconds(1900));
    const bool is_lost = fleet.watched_allocations[allocation.id()].epoch() == 2;
    Word sum = 0;
    for (SwitchId id = 2; id <= fleet.switch_count(); ++id)
      sum += fleet.Increment(allocation, id).value_or(0);
    const bool has_moved = sum == 2 && fleet.Get(allocation).switch_id() != kSourceId;
    EXPECT_TRUE(is_lost || has_moved);
    EXPECT_TRUE(sum == 0 || (sum == 2 && !is_lost)) << sum;
    fleet.node_message_filter = nullptr;
    const proto::LedgerResponse response = fleet.Wait(call);
    if (neighbor) fleet.RunChange(MakeDelete(*neighbor));
    const bool has_grown = GetStatus(response).ok() && call->request.has_resize();
    EXPECT_TRUE(!has_grown || response.change().moved());
    growth_count += has_grown ? 1 : 0;
    const uint32_t expected_epoch = sum == 0 ? 2 : 1;
    const proto::Allocation current = fleet.WaitUntilServing(allocation, expected_epoch);
    EXPECT_EQ(current.spec().tables(0).row_count(), has_grown ? kStageWords : 100);
    EXPECT_EQ(current.epoch(), expected_epoch);
    EXPECT_EQ(fleet.Increment(current), sum + 1);
    fleet.ExpectConsistent();
  }
  EXPECT_GT(growth_count, 0);
}

TEST(MoveTest, ASourceThatCrashesDuringAMoveToAFailedCellGetsANewEpoch) {
  RunningFleet fleet({.switches_per_cell = 5, .cell_count = 4});
  const proto::Allocation allocation = fleet.CreateOn(kSourceId, 100);
  for (SwitchId id = 6; id <= 10; ++id) fleet.KillSupervisedSwitch(id);
  fleet.Submit(MakeMove(allocation, 6));
  fleet.RunFor(milliseconds(50));
  fleet.KillSwitch(kSourceId);
  EXPECT_TRUE(fleet.RunUntil(
      [&] { return fleet.watched_allocations.at(allocation.id()).epoch() == 2; }, seconds(2)));
  EXPECT_EQ(fleet.Increment(fleet.WaitUntilServing(allocation, 2)), 1);
}

TEST(MoveTest, AMoveWaitsForTheMemoryThatAConcurrentMoveFrees) {
  RunningFleet fleet({.switches_per_cell = 3});
  const std::array allocations = {fleet.CreateOn(1, 1024, kStageCount),
                                  fleet.CreateOn(2, 1024, kStageCount)};
  for (uint32_t id = 1; id <= 3; ++id) {
    fleet.CreateInRack(fleet.GetSwitch(id).spec.rack(), kStageWords - 1024, kStageCount);
  }
  const std::array calls = {fleet.Submit(MakeMove(allocations[0])),
                            fleet.Submit(MakeMove(allocations[1]))};
  for (const auto& call : calls) EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(MoveTest, AMoveWhoseDestinationFailsBeforeTheAnswerIsAborted) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.CreateOn(kSourceId, 100);
  fleet.node_message_filter = [](const auto& message) {
    return message.report().switch_id() != kSourceId;
  };
  const auto move = fleet.Submit(MakeMove(allocation, 2));
  ASSERT_TRUE(fleet.RunUntil(
      [&] { return fleet.watched_allocations.at(allocation.id()).switch_id() == 2; }));
  fleet.RestartSwitch(2);
  EXPECT_THAT(fleet.Wait(move), FailsWith(StatusCode::kAborted, "lost its contents"));
}

// Returns the switch of a create that needs a whole cell, while a move holds cells 0 and 1. The
// move fails, unless `resumes_move` lets it continue after 1 s.
SwitchId CreateDuringBlockedMove(uint32_t cell_count, bool resumes_move, Duration max_duration) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = cell_count});
  proto::LedgerRequest move = MakeMove(fleet.Create(40'000, kStageCount), 2);
  const TimePoint resume_time = resumes_move ? fleet.now() + seconds(1) : TimePoint::max();
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    return !message.has_transfer() || fleet.now() >= resume_time;
  };
  const auto move_call = fleet.Submit(move);
  fleet.RunFor(milliseconds(200));

  const TimePoint deadline = fleet.now() + max_duration;
  const proto::Allocation created = fleet.Create(40'000, kStageCount);

  EXPECT_LT(fleet.now(), deadline);
  EXPECT_EQ(GetStatus(fleet.Wait(move_call)).ok(), resumes_move);
  return created.switch_id();
}

TEST(BlockedMoveTest, ACreateTakesAThirdCellWithoutWaiting) {
  EXPECT_EQ(CreateDuringBlockedMove(3, false, milliseconds(500)), 3);
}

TEST(BlockedMoveTest, ACreateTakesWhicheverCellTheMoveVacates) {
  EXPECT_EQ(CreateDuringBlockedMove(2, true, seconds(7)), 1);
  EXPECT_EQ(CreateDuringBlockedMove(2, false, seconds(7)), 2);
}

}  // namespace
}  // namespace capsule::allocator
