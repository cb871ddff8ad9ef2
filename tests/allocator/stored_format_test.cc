// The records that the leader keeps serialized, and how long the results of requests last.
#include <random>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"
#include "ledger/records.h"
#include "placement/stage_fit.h"
#include "request_handling/request_log.h"

namespace capsule::allocator {
namespace {

// Submits requests whose results fill `page_count` pages, and waits for them.
void FillResultPages(RunningFleet& fleet, int page_count) {
  proto::LedgerRequest create = MakeCreate(100);
  for (uint32_t index = 0; index < kMaxEndpoints; ++index) {
    create.mutable_create()->mutable_spec()->add_endpoints("10.100.100.100:10000");
  }
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  for (int index = 1; index <= page_count; ++index) {
    const auto call = fleet.Submit(MakeMove(allocation, allocation.switch_id()));
    if (index % 500 == 0 || index == page_count) fleet.Wait(call);
  }
}

proto::LedgerRequest MakeTimedCreate(const TestFleet& fleet) {
  proto::LedgerRequest request = MakeCreate(100);
  request.set_request_time_ms(fleet.GetUnixTimeMs());
  return request;
}

TEST(StoredFormatTest, LayoutsHaveTheBytesOfTheGeneratedCode) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    proto::Layout expected;
    for (uint32_t count = 1 + random() % 3; count > 0; --count) {
      proto::Table& table = *expected.add_tables();
      table.set_name(std::string(random() % kMaxNameBytes, 't'));
      table.set_row_count(1 + random() % (round % 2 == 0 ? 500 : 2 * kStageWords));
      table.set_array_count(1 + random() % 3);
    }
    const placement::BlockLayout blocks =
        placement::FitLayout({}, CountArrayBlocks(expected.tables()), {}).value();
    for (size_t array = 0; array < blocks.size(); ++array) {
      expected.add_arrays()->mutable_blocks()->Add(blocks[array].begin(), blocks[array].end());
    }
    const std::string bytes = expected.SerializeAsString();
    ASSERT_EQ(EncodeLayout(expected.tables(), blocks), bytes);
    ASSERT_EQ(EncodeLayout(expected.tables(), DecodeBlocks(bytes)), bytes);
  }
}

TEST(StoredFormatTest, ALayoutThatBreaksAnInvariantAborts) {
  proto::Layout layout;
  layout.add_tables()->set_row_count(1);
  layout.mutable_tables(0)->set_array_count(2);
  layout.add_arrays()->add_blocks(1);
  EXPECT_DEATH(DecodeBlocks(layout.SerializeAsString()), "2 arrays and 1 block maps");
  layout.add_arrays()->add_blocks(2);
  EXPECT_DEATH(DecodeBlocks(layout.SerializeAsString()), "out of stage order");
  EXPECT_DEATH(DecodeBlocks(layout.SerializeAsString().substr(0, 3)), "damaged");
}

TEST(StoredFormatTest, ReadsAResultPageOfTheFirstReleaseAndRefusesADamagedOne) {
  RunningFleet fleet;
  fleet.SilenceWatches();
  const proto::LedgerRequest create = MakeCreate(100);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  fleet.RunFor(milliseconds(200));
  std::string& bytes = fleet.store.values.at(GetResultPageKey(0));
  proto::ResultPage page;
  ASSERT_TRUE(page.ParseFromString(bytes));
  page.clear_start_unix_ms();
  bytes = page.SerializeAsString();
  fleet.RestartReplica(*fleet.FindLeader());
  EXPECT_EQ(fleet.RunChange(create).allocation().id(), allocation.id());

  bytes.pop_back();
  fleet.RestartReplica(*fleet.FindLeader());
  EXPECT_FALSE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }, seconds(3)));
}

TEST(RetryWindowTest, ARetryGetsItsResultWithinTheWindowAndNeverRunsAgainAfterIt) {
  RunningFleet fleet;
  const TimePoint start_time = fleet.now();
  const proto::LedgerRequest create = MakeTimedCreate(fleet);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  FillResultPages(fleet, 5000);
  fleet.KillReplica(*fleet.FindLeader());
  fleet.RunFor(start_time + kRetryWindow - milliseconds(100) - fleet.now());
  EXPECT_EQ(fleet.RunChange(create).allocation().id(), allocation.id());

  fleet.RunFor(seconds(2));
  EXPECT_THAT(fleet.Run(create), FailsWith(StatusCode::kUnknown, "may have run"));
  EXPECT_EQ(fleet.List().allocations_size(), 2);
  fleet.RunChange(MakeTimedCreate(fleet));
}

TEST(RetryWindowTest, ADroppedRequestIsRefusedWhateverTheLeadersClockShows) {
  constexpr int64_t kDayMs = 86'400'000;
  RunningFleet fleet({.switches_per_cell = 1});
  proto::LedgerRequest create = MakeCreate(100);
  create.set_request_time_ms(fleet.GetUnixTimeMs() + kDayMs);
  fleet.RunChange(create);
  FillResultPages(fleet, kMinResultPageCount + 100);
  fleet.RunFor(kRetryWindow + seconds(2));
  fleet.RestartReplica(*fleet.FindLeader());
  EXPECT_THAT(fleet.Run(create), FailsWith(StatusCode::kUnknown, "may have run"));
  proto::LedgerRequest cancellation = create;
  cancellation.mutable_cancel()->set_request_id(create.create().request_id());
  EXPECT_THAT(fleet.Run(cancellation), FailsWith(StatusCode::kUnknown, "may have run"));

  proto::LedgerRequest next = MakeCreate(100);
  next.set_request_time_ms(create.request_time_ms() + 1);
  fleet.RunChange(next);
  EXPECT_EQ(fleet.min_fleet_time_ms, next.request_time_ms());
}

TEST(RetryWindowTest, LongResultsAreBoundedByTheirSize) {
  RunningFleet fleet({.switches_per_cell = 1});
  proto::LedgerRequest create = MakeCreate(1);
  // Each result takes 5 KiB.
  auto& racks = *create.mutable_create()->mutable_spec()->mutable_racks()->mutable_allowed_racks();
  racks.Add(fleet.GetSwitch(1).spec.rack());
  racks.Resize(kMaxAllowedRacks, UINT32_MAX);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  for (int index = 1; index <= 8000; ++index) {
    const auto call = fleet.Submit(MakeMove(allocation, 1));
    if (index % 50 == 0) fleet.Wait(call);
  }
  EXPECT_LT(fleet.store.CountBytes(), size_t{33} << 20);
  fleet.RunFor(kRetryWindow + seconds(5));
  EXPECT_LT(fleet.store.CountBytes(), size_t{9} << 20);
}

TEST(RetryWindowTest, StoredResultsAreBoundedWithinTheWindowToo) {
  RunningFleet fleet;
  const TimePoint start_time = fleet.now();
  const proto::LedgerRequest create = MakeTimedCreate(fleet);
  fleet.RunChange(create);
  FillResultPages(fleet, 17'000);
  EXPECT_EQ(fleet.store.CountKeys(GetLedgerPrefix() + "results/"), 16'384);
  EXPECT_LT(fleet.store.CountBytes(), size_t{32} << 20);
  EXPECT_THAT(fleet.Run(create), FailsWith(StatusCode::kUnknown, "may have run"));
  EXPECT_LT(fleet.now() - start_time, kRetryWindow);
}

TEST(RetryWindowTest, ARetryGetsItsResultAfterMovesBetweenCells) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2});
  const auto move_to_cell = [&](const proto::Allocation& allocation, uint32_t cell) {
    fleet.RunChange(MakeMove(allocation, cell + 1));
  };
  const proto::Allocation allocation = fleet.Create(100);
  move_to_cell(allocation, 1);
  proto::LedgerRequest resize = MakeResize(allocation, {200});
  resize.set_request_time_ms(fleet.GetUnixTimeMs());
  fleet.RunChange(resize);
  for (int index = 0; index < 300; ++index) fleet.RunChange(MakeResize(allocation, {300}));
  move_to_cell(allocation, 0);
  EXPECT_EQ(fleet.RunChange(resize).allocation().spec().tables(0).row_count(), 200);
  EXPECT_EQ(fleet.Get(allocation).spec().tables(0).row_count(), 300);

  proto::LedgerRequest next = MakeResize(allocation, {400});
  next.set_request_time_ms(fleet.GetUnixTimeMs());
  fleet.RunChange(next);
}

TEST(StoredFormatTest, ARecoveryThatStoredNoSkippedEpochCountIsOneLoss) {
  RunningFleet fleet;
  fleet.SilenceWatches();
  const proto::Allocation allocation = fleet.Create(100);
  fleet.KillReplica(*fleet.FindLeader());
  std::string& value = fleet.store.values.at(GetAllocationKey(allocation.id()));
  proto::AllocationRecord record;
  ASSERT_TRUE(record.ParseFromString(value));
  record.set_epoch(1'700'000'001);
  value = record.SerializeAsString();
  const auto count_losses = [](const proto::Allocation& current) {
    return current.epoch() - 1 - current.skipped_epoch_count();
  };
  EXPECT_EQ(count_losses(fleet.Get(allocation)), 1);
  fleet.KillSupervisedSwitch(allocation.switch_id());
  EXPECT_EQ(count_losses(fleet.WaitUntilServing(allocation, record.epoch() + 1)), 2);
}

}  // namespace
}  // namespace capsule::allocator
