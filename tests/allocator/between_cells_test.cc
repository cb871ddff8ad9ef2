// Creates and drains that ask several cells.
#include "allocator/attempt_sequence.h"
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

class BetweenCellsTest : public testing::Test {
 protected:
  // Runs a create that needs an empty cell. A move takes the only allocation to each of the first
  // `move_count` cells that it asks next.
  proto::CellResponse CreateDuringMoves(int move_count) {
    const proto::Allocation moving = fleet_.Create(40'000, kStageCount);
    AttemptSequence attempts(MakeCreate(40'000, kStageCount), 2);
    while (true) {
      if (auto result = attempts.HandleResponse(fleet_.Run(attempts.request()))) return *result;
      if (move_count-- <= 0) continue;
      proto::CellRequest move = MakeMove(moving);
      move.set_destination_cell(attempts.request().cell());
      fleet_.RunChange(move);
    }
  }

  proto::CellResponse RunAttempts(AttemptSequence attempts) {
    std::optional<proto::CellResponse> result;
    while (!result) result = attempts.HandleResponse(fleet_.Run(attempts.request()));
    return *result;
  }

  RunningFleet fleet_{{.switches_per_cell = 1, .cell_count = 2}};
};

TEST_F(BetweenCellsTest, ACreateFindsTheCellThatAMoveVacatesBetweenItsAttempts) {
  EXPECT_OK(GetStatus(CreateDuringMoves(1)));
}

TEST_F(BetweenCellsTest, ACreateThatAMovePrecedesInEveryCellIsAborted) {
  EXPECT_THAT(CreateDuringMoves(3), FailsWith(StatusCode::kAborted, "moved between the cells"));
}

TEST_F(BetweenCellsTest, ARefusalWithoutASecondRoundInItsRouteStaysFinal) {
  proto::CellRequest create = MakeCreate(40'000, kStageCount);
  const proto::Allocation first = fleet_.RunChange(create).allocation();
  create.set_cell(1);
  fleet_.RunChange(create);
  const AttemptSequence attempts(MakeCreate(40'000, kStageCount), 2);
  proto::CellRequest stored = attempts.request();
  stored.mutable_route()->clear_has_second_round();
  fleet_.Run(stored);
  fleet_.RunChange(MakeDelete(first));

  EXPECT_THAT(RunAttempts(attempts), FailsWith(StatusCode::kResourceExhausted, "no room"));
}

TEST_F(BetweenCellsTest, NoOtherCellGrantsACreateThatHasBeenListed) {
  const AttemptSequence attempts(MakeCreate(100), 2);
  fleet_.KillSwitch(1);
  fleet_.Submit(attempts.request());
  ASSERT_TRUE(fleet_.RunUntil([&] { return fleet_.List().allocations_size() == 1; }));

  EXPECT_THAT(RunAttempts(attempts), FailsWith(StatusCode::kResourceExhausted, ""));
  EXPECT_EQ(fleet_.List(1).allocations_size(), 0);
}

TEST_F(BetweenCellsTest, AnAttemptThatRequiresAnEarlierCopyNeverRunsFirst) {
  proto::CellRequest create = MakeCreate(100);
  create.set_requires_earlier_copy(true);
  EXPECT_THAT(fleet_.Run(create), FailsWith(StatusCode::kUnknown, "may have run"));
  fleet_.Run(MakeCancel(create));
  EXPECT_THAT(fleet_.Run(create), FailsWith(StatusCode::kUnknown, "may have run"));
}

TEST_F(BetweenCellsTest, ABlockedDrainNamesACellThatDoesNotAnswer) {
  fleet_.Create(100);
  fleet_.cell_message_filter = [](const auto&) { return false; };
  fleet_.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1));
  fleet_.RunFor(seconds(10));
  EXPECT_THAT(fleet_.GetCellStatus().switches(0).drain_blocked_reason(),
              testing::HasSubstr("cell 1 did not answer"));
}

}  // namespace
}  // namespace capsule::allocator
