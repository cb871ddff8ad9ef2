// Usage totals and suspension.
#include "allocator/fleet_fixture.h"
#include "request_handling/usage_meter.h"

namespace capsule::allocator {
namespace {

// Exceeds the time between two periodic reports of a switch.
constexpr milliseconds kReportDelay{1100};

// Of tenant 1.
proto::TenantUsage GetUsage(RunningFleet& fleet) {
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.mutable_tenant()->set_id(1);
  request.mutable_usage();
  return fleet.Run(request).tenant_usage(0);
}

TEST(UsageTest, CountsEachCapsuleOnceAcrossMovesFailoversAndDeletion) {
  RunningFleet fleet({.switches_per_cell = 3, .cell_count = 2});
  proto::Allocation allocation = fleet.Create(100);
  const proto::Allocation foreign = fleet.Create(100, 1, /*tenant_id=*/2);
  std::mt19937 random(1);
  uint64_t executed_count = 0;
  for (int round = 0; round < 40; ++round) {
    proto::LedgerRequest move = MakeMove(allocation);
    const auto call = fleet.Submit(move);
    for (uint32_t step_count = random() % 700; step_count > 0; --step_count) {
      executed_count += fleet.Increment(allocation, 1 + random() % 6).has_value();
      fleet.Increment(foreign);
      fleet.Step();
    }
    if (round % 4 == 0) fleet.RestartReplica(fleet.FindLeader().value_or(1));
    ASSERT_OK(GetStatus(fleet.Wait(call)));
  }
  fleet.RunChange(MakeDelete(allocation));
  fleet.RestartReplica(*fleet.FindLeader());
  fleet.RunFor(kReportDelay * (control::TenantCounters::kFullReportPeriod + 1));
  EXPECT_GT(executed_count, 1000);
  EXPECT_EQ(GetUsage(fleet).capsule_count(), executed_count);
}

TEST(UsageTest, GroupsOfSwitchesStoreTheirCountsAtDifferentTicks) {
  RunningFleet fleet({.switches_per_cell = 34, .cell_count = 2});
  // Switch 64 is the first of the second group. The restarts spread each group's reports over time.
  std::vector<proto::Allocation> allocations;
  for (SwitchId index = 0; index < 5; ++index) {
    for (const SwitchId switch_id : {1 + index, 64 + index}) fleet.RestartSwitch(switch_id);
    fleet.RunFor(milliseconds(220));
  }
  for (SwitchId index = 0; index < 5; ++index) {
    for (const SwitchId switch_id : {1 + index, 64 + index})
      allocations.push_back(fleet.CreateOn(switch_id, 100));
  }
  std::array<std::string, 2> values;
  std::array<uint32_t, 2> write_counts = {};
  uint32_t shared_step_count = 0;
  for (const TimePoint end_time = fleet.now() + seconds(2); fleet.now() < end_time;) {
    for (const proto::Allocation& allocation : allocations) fleet.Increment(allocation);
    fleet.Step();
    uint32_t written_group_count = 0;
    for (uint32_t group = 0; group < 2; ++group) {
      const auto entry = fleet.store.values.find(GetSwitchUsageKey(group));
      if (entry == fleet.store.values.end() || entry->second == values[group]) continue;
      values[group] = entry->second;
      ++write_counts[group];
      ++written_group_count;
    }
    if (written_group_count == 2) ++shared_step_count;
  }
  EXPECT_GE(std::ranges::min(write_counts), 18);
  EXPECT_LE(shared_step_count, 1);
}

TEST(UsageTest, KeepsTheCapsulesOfARestartedSwitch) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation allocation = fleet.Create(100);
  for (int index = 0; index < 5; ++index) fleet.Increment(allocation);
  fleet.RunFor(kUsageWriteDelay + 2 * kReportDelay);
  fleet.RestartReplica(*fleet.FindLeader());
  fleet.RestartSwitch(1);
  ASSERT_EQ(fleet.Increment(fleet.WaitUntilServing(allocation, 2)), 1);
  fleet.RunFor(kReportDelay);
  EXPECT_EQ(GetUsage(fleet).capsule_count(), 6);
}

TEST(UsageTest, KeepsAllButTheLastHeartbeatsOfASwitchThatCrashesWithTheLeader) {
  RunningFleet fleet({.switches_per_cell = 1});
  proto::Allocation allocation = fleet.Create(100);
  for (uint32_t round = 1; round <= 6; ++round) {
    ASSERT_EQ(fleet.Increment(allocation), 1);
    fleet.RunFor(milliseconds(250));
    if (round % 2 == 0) fleet.RestartReplica(*fleet.FindLeader());
    fleet.RestartSwitch(1);
    allocation = fleet.WaitUntilServing(allocation, round + 1);
  }
  EXPECT_EQ(GetUsage(fleet).capsule_count(), 6);
  fleet.RestartReplica(*fleet.FindLeader());
  EXPECT_EQ(GetUsage(fleet).capsule_count(), 6);
}

TEST(UsageTest, ANewLeaderGetsTheCountsOfAnOutageAtOnce) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation allocation = fleet.Create(100);
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_EQ(fleet.Increment(allocation), 1);
  fleet.RunFor(seconds(2));
  EXPECT_EQ(GetUsage(fleet).capsule_count(), 1);
}

TEST(UsageTest, IntegratesMemoryAcrossResizesAndOmitsAnOutageOfEveryAllocator) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation allocation = fleet.Create(1280);
  fleet.RunFor(seconds(8));
  for (uint32_t id = 1; id <= 3; ++id) fleet.KillReplica(id);
  fleet.RunFor(seconds(9));
  for (uint32_t id = 1; id <= 3; ++id) fleet.RestartReplica(id);
  fleet.RunFor(seconds(3));
  fleet.RunChange(MakeResize(allocation, {2560}));
  fleet.RunFor(seconds(2));
  fleet.RunChange(MakeDelete(allocation));
  fleet.RunFor(seconds(10));
  EXPECT_NEAR(GetUsage(fleet).word_hours() * 3600, 1280 * 11 + 2560 * 2, 100);
  EXPECT_EQ(GetUsage(fleet).gap_count(), 1);
}

// Each step of the load takes a turn, so the deletion and the report arrive during it.
TEST(UsageTest, CountsWhatHappensWhileANewLeaderLoadsTheTotals) {
  RunningFleet fleet({.switches_per_cell = 1, .max_slice_work = 1});
  const proto::Allocation allocation = fleet.Create(1280);
  const TimePoint start_time = fleet.now();
  for (uint32_t page = 1; page <= 1000; ++page) fleet.Submit(MakeCreate(1, 1, 16 * page));
  fleet.RunFor(seconds(8));
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_EQ(fleet.Increment(allocation), 1);
  fleet.RunChange(MakeDelete(allocation));
  const TimePoint end_time = fleet.now();

  const proto::TenantUsage usage = GetUsage(fleet);

  ASSERT_GT(fleet.now() - end_time, milliseconds(500));
  EXPECT_EQ(usage.capsule_count(), 1);
  EXPECT_EQ(usage.word_count(), 0);
  // A failover omits at most 60 ms.
  EXPECT_NEAR(usage.word_hours() * 3'600'000 / 1280, (end_time - start_time) / milliseconds(1), 70);
}

TEST(UsageTest, ALeaderWithADamagedPageStepsDown) {
  RunningFleet fleet({.switches_per_cell = 1});
  fleet.SilenceWatches();
  fleet.Create(100);
  GetUsage(fleet);
  fleet.store.values.at(GetUsagePageKey(0)).pop_back();
  fleet.RestartReplica(*fleet.FindLeader());
  fleet.RunFor(seconds(2));
  EXPECT_THAT(fleet.last_event_descriptions["leader_stepped_down"], testing::HasSubstr("damaged"));
}

TEST(UsageTest, DatesEachChangeOfMemoryThatAFailoverFollows) {
  RunningFleet fleet({.switches_per_cell = 1});
  const auto fail_over_after_three_seconds = [&fleet] {
    fleet.RunFor(seconds(3));
    fleet.RestartReplica(*fleet.FindLeader());
    fleet.RunFor(seconds(1));
  };
  const proto::Allocation allocation = fleet.Create(1280);
  fail_over_after_three_seconds();
  fleet.RunChange(MakeResize(allocation, {2560}));
  fail_over_after_three_seconds();
  // Each failover omits the time until the follower had polled the last head, at most 60 ms.
  const auto is_expected_total =
      testing::AllOf(testing::Ge((1280 + 2560) * (4 - 0.06)), testing::Le((1280 + 2560) * 4 + 100));
  EXPECT_THAT(GetUsage(fleet).word_hours() * 3600, is_expected_total);
  fleet.RunChange(MakeDelete(allocation));
  fail_over_after_three_seconds();
  EXPECT_THAT(GetUsage(fleet).word_hours() * 3600, is_expected_total);
}

TEST(UsageTest, AFailoverAfterARecoveryBillsNothingForTheAgeOfTheBackup) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation allocation = fleet.Create(1280);
  fleet.RunFor(milliseconds(300));
  const MemoryStore backup = fleet.store;
  fleet.RunChange(MakeDelete(allocation));
  fleet.RunFor(seconds(20));
  fleet.store = backup;
  for (uint32_t id = 1; id <= 3; ++id) fleet.RestartReplica(id);
  fleet.RunFor(seconds(3));
  const TimePoint recovery_time = fleet.now();
  ASSERT_OK(GetStatus(fleet.Run(MakeRecover())));
  fleet.WaitUntilServing(allocation, 2);
  fleet.RunFor(seconds(1));
  fleet.RestartReplica(*fleet.FindLeader());
  fleet.RunFor(seconds(3));
  const double billed_s = GetUsage(fleet).word_hours() * 3600 / 1280;
  EXPECT_GE(billed_s, 4);
  // The backup proves 0.3 s.
  EXPECT_LE(billed_s, 0.3 + std::chrono::duration<double>(fleet.now() - recovery_time).count());
}

TEST(UsageTest, APageOfAnOldLeaderEndsTheAccrualOfAnEarlierChange) {
  for (const int64_t clock_lead_ms : {-600'000, 0, 600'000}) {
    RunningFleet fleet({.switches_per_cell = 1});
    const proto::Allocation allocation = fleet.Create(1280);
    fleet.RunFor(seconds(3));
    fleet.RunChange(MakeResize(allocation, {2560}));
    const std::string memory_usage = fleet.store.values.at(GetMemoryUsageKey(2));
    fleet.RunChange(MakeDelete(allocation));
    // A leader of release 0.2.0 neither reads nor writes the record of the resize.
    proto::UsagePage page;
    page.set_unix_time_ms(fleet.GetUnixTimeMs() + clock_lead_ms);
    page.add_entries()->mutable_usage()->set_tenant_id(1);
    fleet.RunFor(seconds(20));
    fleet.store.values[GetMemoryUsageKey(2)] = memory_usage;
    fleet.store.values[GetUsagePageKey(0)] = page.SerializeAsString();
    for (uint32_t id = 1; id <= 3; ++id) fleet.RestartReplica(id);
    EXPECT_NEAR(GetUsage(fleet).word_hours() * 3600, 1280 * 3, 100) << clock_lead_ms;
  }
}

TEST(UsageTest, BillsTheWholeTimeOfMovesBetweenCells) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2});
  const proto::Allocation allocation = fleet.Create(1280);
  const TimePoint start_time = fleet.now();
  for (uint32_t round = 1; round <= 40; ++round) {
    fleet.RunChange(MakeMove(allocation));
    fleet.RunFor(milliseconds(500));
  }
  const std::chrono::duration<double> held_time = fleet.now() - start_time;
  fleet.RunChange(MakeDelete(allocation));
  const proto::TenantUsage usage = GetUsage(fleet);
  EXPECT_NEAR(usage.word_hours() * 3600 / 1280, held_time.count(), 0.02);
  EXPECT_EQ(usage.gap_count(), 0);
}

TEST(UsageTest, CountsAGapForEachCrashAndFailoverThatConcernsTheTenant) {
  RunningFleet fleet;
  const auto fail_over = [&fleet] { fleet.RestartReplica(*fleet.FindLeader()); };
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  fleet.RunChange(MakeResize(allocation, {200}));
  fleet.RestartSwitch(2);
  fleet.RunFor(seconds(1));
  EXPECT_EQ(GetUsage(fleet).gap_count(), 0);
  fail_over();
  EXPECT_EQ(GetUsage(fleet).gap_count(), 1);
  fleet.RestartSwitch(1);
  fleet.WaitUntilServing(allocation, 2);
  fail_over();
  EXPECT_EQ(GetUsage(fleet).gap_count(), 3);
  fleet.RunChange(MakeDelete(allocation));
  fail_over();
  EXPECT_EQ(GetUsage(fleet).gap_count(), 3);
}

TEST(UsageTest, AFailoverToAReplicaWhoseClockIsAheadAddsNoWordHours) {
  RunningFleet fleet({.switches_per_cell = 1});
  const uint32_t leader_id = fleet.FindLeader().value_or(0);
  for (uint32_t id = 1; id <= 3; ++id)
    fleet.wall_clock_leads_ms[id] = id == leader_id ? 0 : 600'000;
  fleet.Create(1280);
  fleet.RunFor(seconds(3));
  fleet.KillReplica(leader_id);
  fleet.RunFor(seconds(3));
  EXPECT_NEAR(GetUsage(fleet).word_hours() * 3600, 1280 * 6, 100);
}

// For 1,280 words that are held for 6 s.
double MeasureWordSecondsWithClockStep(bool restarts_switch) {
  RunningFleet fleet({.switches_per_cell = 1});
  fleet.wall_clock_leads_ms[1] = 0;
  fleet.Create(1280);
  fleet.RunFor(seconds(3));
  for (uint32_t id = 1; id <= 3; ++id) {
    fleet.wall_clock_leads_ms[id] = 600'000;
    fleet.RestartReplica(id);
  }
  if (restarts_switch) fleet.RestartSwitch(1);
  fleet.RunFor(seconds(3));
  return GetUsage(fleet).word_hours() * 3600;
}

TEST(UsageTest, AClockThatStepsAheadDuringAnOutageAddsNoWordHours) {
  EXPECT_NEAR(MeasureWordSecondsWithClockStep(/*restarts_switch=*/false), 1280 * 6, 100);
}

TEST(UsageTest, AClockThatStepsAheadWhileEveryNodeIsOffAddsNoWordHours) {
  const double word_seconds = MeasureWordSecondsWithClockStep(/*restarts_switch=*/true);
  EXPECT_NEAR(word_seconds, 1280 * 6, 100);
}

TEST(UsageTest, HasEveryCapsuleOnceTheDeletionIsAnswered) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  ASSERT_EQ(fleet.Increment(allocation), 1);
  fleet.RunChange(MakeDelete(allocation));
  EXPECT_EQ(GetUsage(fleet).capsule_count(), 1);
}

TEST(UsageTest, KeepsTheCapsulesOfADrainedSwitchThatStopsWithTheLeader) {
  RunningFleet fleet;
  ASSERT_EQ(fleet.Increment(fleet.CreateOn(1, 100)), 1);
  ASSERT_OK(GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1))));
  for (int step = 0; step < 1000 && fleet.GetCellStatus().switches(0).allocation_count() > 0;
       ++step) {
    fleet.Step();
  }
  fleet.RestartSwitch(1);
  fleet.RestartReplica(*fleet.FindLeader());
  EXPECT_EQ(GetUsage(fleet).capsule_count(), 1);
}

TEST(UsageTest, DividesTheGapsOfAMassLossAmongRecords) {
  constexpr uint32_t kTenantCount = 5000;
  RunningFleet fleet({.switches_per_cell = 1});
  for (uint32_t first_id = 1; first_id <= kTenantCount; first_id += 250) {
    std::vector<std::shared_ptr<Call>> calls;
    for (uint32_t id = first_id; id < first_id + 250; ++id) {
      calls.push_back(fleet.Submit(MakeCreate(1, 1, id)));
    }
    for (const auto& call : calls) ASSERT_OK(GetStatus(fleet.Wait(call)));
  }
  std::set<uint32_t> interrupted_ids;
  int max_entry_count = 0;
  fleet.watch_filter = [&](StoreResult& transaction) {
    for (const auto& [key, value] : transaction.entries) {
      proto::UsagePage page;
      if (key.find("memory-usage/") == std::string::npos || !page.ParseFromString(value)) continue;
      max_entry_count = std::max(max_entry_count, page.entries_size());
      for (const auto& entry : page.entries()) {
        if (entry.usage().gap_count() > 0) interrupted_ids.insert(entry.usage().tenant_id());
      }
    }
    return true;
  };
  fleet.RestartSwitch(1);
  EXPECT_TRUE(fleet.RunUntil([&] { return interrupted_ids.size() == kTenantCount; }));
  EXPECT_LE(max_entry_count, 4096);
}

// A meter without a fleet, so that no switch is registered.
class UsageRecordTest : public testing::Test {
 protected:
  UsageRecordTest() { ledger_.BeginTerm({}); }

  void ReportCounts(SwitchId switch_id, uint32_t tenant_count) {
    proto::Report report;
    report.set_switch_id(switch_id);
    report.set_incarnation(UINT64_MAX);
    for (uint32_t tenant_id = 1; tenant_id <= tenant_count; ++tenant_id) {
      proto::TenantTraffic& traffic = *report.add_tenant_traffic();
      traffic.set_tenant_id(tenant_id);
      traffic.set_executed_count(kCount);
    }
    meter_.HandleReport(report);
  }

  // Commits what is due after `duration`, and returns the bytes of the largest value.
  size_t StoreRecords(Duration duration) {
    context_.now += duration;
    meter_.Tick();
    size_t max_byte_count = 0;
    for (ledger_.Flush(); !context_.effects.store_writes.empty(); ledger_.Flush()) {
      const StoreWrite write = std::exchange(context_.effects.store_writes, {}).at(0);
      for (const auto& [key, value] : write.puts) {
        max_byte_count = std::max(max_byte_count, value.size());
        values_[key] = value;
      }
      ledger_.HandleStoreResult({write.call_id, StoreResult::Outcome::kOk, {}});
    }
    return max_byte_count;
  }

  proto::TenantUsage ParseFirstUsage() {
    proto::UsagePage page;
    page.ParseFromString(values_.at(GetUsagePageKey(0)));
    return page.entries(0).usage();
  }

  static LedgerOptions MakeOptions() {
    LedgerOptions options;
    options.get_unix_time_ms = [] { return 1; };
    return options;
  }

  static constexpr uint64_t kCount = uint64_t{1} << 44;
  static constexpr size_t kMaxValueBytes = 1400 << 10;
  Context context_{MakeOptions(), kStartTime};
  Ledger ledger_{context_};
  Publisher publisher_{context_, ledger_};
  LedgerState state_{context_, ledger_, publisher_};
  UsageMeter meter_{context_, ledger_, state_};
  std::map<std::string, std::string> values_;
};

TEST_F(UsageRecordTest, RecordOfASwitchGroupFitsATransaction) {
  for (SwitchId switch_id = 1; switch_id < 64; ++switch_id) ReportCounts(switch_id, 3000);
  EXPECT_THAT(StoreRecords({}), testing::AllOf(testing::Gt(100'000), testing::Lt(kMaxValueBytes)));
}

TEST_F(UsageRecordTest, PageForgetsRemovedSwitchesAndKeepsTheirCounts) {
  for (SwitchId switch_id = 1; switch_id <= 8000; ++switch_id) {
    ReportCounts(switch_id, 15);
    if (switch_id % 500 == 0) {
      EXPECT_LT(StoreRecords(kUsageWriteDelay), kMaxValueBytes);
    }
  }
  EXPECT_EQ(ParseFirstUsage().capsule_count(), 8000 * kCount);
  EXPECT_EQ(ParseFirstUsage().gap_count(), 0);
}

TEST_F(UsageRecordTest, FullPageCountsAGapForAFurtherSwitch) {
  for (SwitchId switch_id = 1; switch_id <= 8000; ++switch_id) ReportCounts(switch_id, 15);
  EXPECT_LT(StoreRecords(kUsageWriteDelay), kMaxValueBytes);
  EXPECT_EQ(ParseFirstUsage().capsule_count(), 3200 * kCount);
  EXPECT_GT(ParseFirstUsage().gap_count(), 0);
}

TEST(SuspensionTest, RefusesCapsulesAndKeepsTheContentsBeyondTheTtl) {
  RunningFleet fleet({.switches_per_cell = 1});
  proto::LedgerRequest request = MakeCreate(100);
  request.mutable_create()->mutable_spec()->set_ttl_s(2);
  const proto::Allocation allocation = fleet.RunChange(request).allocation();
  EXPECT_EQ(fleet.Increment(allocation), 1);
  const auto set_suspension = [&](bool suspended) {
    request.set_is_operator(true);
    request.mutable_apply_tenant();
    request.mutable_tenant()->set_suspended(suspended);
    request.set_tenant_revision(request.tenant_revision() + 1);
    EXPECT_OK(GetStatus(fleet.Run(request)));
    fleet.RunFor(milliseconds(20));
  };
  set_suspension(true);
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
  fleet.RunFor(seconds(5));
  set_suspension(false);
  EXPECT_EQ(fleet.Increment(allocation), 2);
}

}  // namespace
}  // namespace capsule::allocator
