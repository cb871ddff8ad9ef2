// No event of a replica takes work in proportion to the fleet, a tenant or a queue. The fleets are
// so large that a single pass over their records exceeds the bound.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

constexpr uint32_t kLargeTenantId = 2;
constexpr uint32_t kFullSwitchCount = 5;
constexpr size_t kLargeTenantAllocationCount = 45'000;
static_assert(kLargeTenantAllocationCount > kMaxEventWork);

// One tenant nearly fills the first five switches with small allocations. Another has one
// allocation on the last.
class LargeFleet : public RunningFleet {
 public:
  explicit LargeFleet(const std::function<void(proto::AllocationSpec&)>& customize = {})
      : RunningFleet({.switches_per_cell = 2 * kFullSwitchCount + 2,
                      .switches_per_rack = kFullSwitchCount,
                      .idle_switch_step_count = 4}),
        bystander(CreateInRack(2, 1)) {
    for (SwitchId id = kFullSwitchCount + 1; id <= 2 * kFullSwitchCount; ++id)
      SetDraining(id, true);
    std::vector<std::shared_ptr<Call>> calls;
    while (calls.size() < kLargeTenantAllocationCount) {
      proto::LedgerRequest request = MakeCreate(1, 1, kLargeTenantId);
      proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
      for (const uint32_t rack : {0, 1}) spec.mutable_racks()->add_allowed_racks(rack);
      if (customize) customize(spec);
      calls.push_back(Submit(std::move(request)));
      if (calls.size() % 100 == 0) Step();
    }
    for (const auto& call : calls) allocations.push_back(Wait(call).change().allocation());
    for (SwitchId id = kFullSwitchCount + 1; id <= 2 * kFullSwitchCount; ++id)
      SetDraining(id, false);
    draw_store_delay = [] { return milliseconds(3); };
    RunFor(milliseconds(200));
    max_event_work = 0;
  }

  ~LargeFleet() {
    EXPECT_LE(max_event_work, kMaxEventWork);
    testing::Test::RecordProperty("max_event_work", std::to_string(max_event_work));
  }

  // Meanwhile it updates the bystander, and expects each update to be prompt.
  bool RunUpdatesUntil(const std::function<bool()>& predicate) {
    for (const TimePoint deadline = now() + seconds(20); now() < deadline;
         RunFor(milliseconds(20))) {
      if (predicate()) return true;
      const TimePoint start_time = now();
      // As a replica does.
      RunUntil([&] { return !GetReplica(*FindLeader()).authority->IsSaturated(); });
      proto::LedgerRequest update = MakeUpdate(bystander);
      update.mutable_update()->set_metadata("updated");
      RunChange(update);
      EXPECT_LE((now() - start_time) / milliseconds(1), 500);
    }
    return false;
  }

  bool AreAllWatched(const std::function<bool(const proto::Allocation&)>& predicate) {
    return std::ranges::all_of(allocations, [&](const proto::Allocation& allocation) {
      return predicate(watched_allocations.at(allocation.id()));
    });
  }

  void SetDraining(SwitchId id, bool is_draining) {
    proto::LedgerRequest request =
        MakeSwitchChange(is_draining ? proto::ChangeSwitchRequest::ACTION_DRAIN
                                     : proto::ChangeSwitchRequest::ACTION_ADD,
                         id);
    request.mutable_change_switch()->set_skip_fill(true);
    EXPECT_OK(GetStatus(Run(request)));
  }

  void KillFullSwitches() {
    for (SwitchId id = 1; id <= kFullSwitchCount; ++id) KillSupervisedSwitch(id);
  }

  const proto::Allocation bystander;
  std::vector<proto::Allocation> allocations;
};

proto::LedgerRequest MakeLargeTenantSuspension() {
  proto::LedgerRequest request = MakeOperatorRequest();
  *request.mutable_tenant() = MakeTenant(kLargeTenantId);
  request.mutable_tenant()->set_suspended(true);
  request.set_tenant_revision(2);
  request.mutable_apply_tenant();
  return request;
}

bool IsInSecondEpoch(const proto::Allocation& allocation) { return allocation.epoch() == 2; }

bool ServesSecondEpoch(const proto::Allocation& allocation) {
  return IsInSecondEpoch(allocation) && allocation.state() == proto::ALLOCATION_STATE_SERVING;
}

TEST(BoundedWorkTest, ANewLeaderFinishesTheUpdateOfALargeTenant) {
  LargeFleet fleet;
  const auto call = fleet.Submit(MakeLargeTenantSuspension());
  const auto is_rewritten = [&](const proto::Allocation& allocation) {
    proto::AllocationRecord record;
    return record.ParseFromString(fleet.store.values.at(GetAllocationKey(allocation.id()))) &&
           record.tenant().suspended();
  };
  ASSERT_TRUE(fleet.RunUpdatesUntil([&] { return is_rewritten(fleet.allocations[10'000]); }));
  ASSERT_FALSE(call->response);
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
  ASSERT_TRUE(fleet.RunUpdatesUntil([&] { return call->response.has_value(); }));
  EXPECT_OK(GetStatus(*call->response));
  EXPECT_TRUE(std::ranges::all_of(fleet.allocations, is_rewritten));
}

TEST(BoundedWorkTest, ANewLeaderFinishesARecoveryWhileTheLedgerStaysHalted) {
  LargeFleet fleet;
  const auto count_losses = [&](const proto::Allocation& allocation) {
    proto::AllocationRecord record;
    EXPECT_TRUE(record.ParseFromString(fleet.store.values.at(GetAllocationKey(allocation.id()))));
    return record.epoch() - record.skipped_epoch_count() - 1;
  };
  fleet.RestoreBackup(fleet.store);
  // A simulated switch would poll all its allocations after the removal of each.
  for (SwitchId id = 1; id <= kFullSwitchCount; ++id) fleet.RestartSwitch(id);
  const auto call = fleet.Submit(MakeRecover());
  ASSERT_TRUE(fleet.RunUntil([&] { return count_losses(fleet.allocations[10'000]) > 0; }));
  EXPECT_THAT(fleet.Run(MakeGet(fleet.allocations[0])),
              FailsWith(StatusCode::kFailedPrecondition, "a recovery has begun"));
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_FALSE(call->response);

  EXPECT_OK(GetStatus(fleet.Wait(call)));

  EXPECT_EQ(std::ranges::count(fleet.allocations, 1, count_losses), kLargeTenantAllocationCount);
  const auto serves_new_epoch = [](const proto::Allocation& allocation) {
    return allocation.epoch() > 2 && allocation.state() == proto::ALLOCATION_STATE_SERVING;
  };
  for (int count = 0; count < 200 && !fleet.AreAllWatched(serves_new_epoch); ++count)
    fleet.RunFor(milliseconds(100));
  EXPECT_TRUE(fleet.AreAllWatched(serves_new_epoch));
  EXPECT_EQ(fleet.event_counts["leader_elected"], 3);
}

TEST(BoundedWorkTest, AMassLossIsAnnouncedBeforeItsRecordsAreRewritten) {
  LargeFleet fleet;
  const proto::Allocation neighbor = fleet.CreateInRack(0, 1);
  const auto is_announced = [&] {
    return fleet.watched_allocations.at(neighbor.id()).epoch() == 2;
  };
  fleet.KillFullSwitches();
  EXPECT_TRUE(fleet.RunUntil(is_announced, milliseconds(40)));
  // These are rewritten last.
  EXPECT_EQ(fleet.Get(fleet.allocations[0]).epoch(), 2);
  EXPECT_EQ(fleet.RunChange(MakeResize(fleet.allocations[1], {1})).allocation().epoch(), 2);
  const proto::AllocationList list = [&] {
    proto::LedgerRequest request = MakeOperatorRequest();
    request.mutable_list()->set_paged(true);
    return fleet.Run(request).allocations();
  }();
  EXPECT_EQ(std::ranges::count_if(list.allocations(), IsInSecondEpoch),
            list.allocations_size() - 1);
  fleet.RunFor(milliseconds(100));
  EXPECT_TRUE(fleet.AreAllWatched(IsInSecondEpoch));
  EXPECT_TRUE(fleet.RunUpdatesUntil([&] {
    // Freed memory starts the placement in bulk.
    fleet.RunChange(MakeDelete(fleet.CreateInRack(2, 1)));
    return fleet.AreAllWatched(ServesSecondEpoch);
  }));
  EXPECT_EQ(fleet.event_counts["leader_elected"], 1);
}

TEST(BoundedWorkTest, ANewLeaderFinishesAMassLossWhoseSwitchesHaveRestarted) {
  LargeFleet fleet;
  fleet.KillFullSwitches();
  fleet.RunFor(milliseconds(30));
  for (SwitchId id = 1; id <= kFullSwitchCount; ++id) fleet.RestartSwitch(id);
  fleet.RunFor(milliseconds(30));
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
  EXPECT_TRUE(fleet.RunUpdatesUntil([&] { return fleet.AreAllWatched(ServesSecondEpoch); }));
}

TEST(BoundedWorkTest, ManyAllocationsExpireAtOnce) {
  LargeFleet fleet([](proto::AllocationSpec& spec) { spec.set_ttl_s(3); });
  EXPECT_TRUE(fleet.RunUpdatesUntil([&] {
    return fleet.AreAllWatched([](const proto::Allocation& allocation) {
      return allocation.state() == proto::ALLOCATION_STATE_DELETED;
    });
  }));
}

TEST(BoundedWorkTest, RequestsWithoutRoomWaitBesideManyElasticAllocations) {
  LargeFleet fleet([](proto::AllocationSpec& spec) {
    spec.mutable_tables(0)->set_policy(proto::RESIZE_POLICY_KEYED);
    spec.set_max_word_count(2 * kBlockWords);
  });
  for (size_t index = 0; index < 5000; ++index) {
    proto::LedgerRequest request = MakeUpdate(fleet.allocations[index]);
    request.mutable_update()->set_desired_word_count(2 * kBlockWords);
    fleet.Submit(request);
    if (index % 100 == 0) fleet.Step();
  }
  const TimePoint grown_time = fleet.now() + seconds(3);
  EXPECT_TRUE(fleet.RunUpdatesUntil([&] { return fleet.now() >= grown_time; }));
  std::vector<std::shared_ptr<Call>> calls;
  for (uint32_t tenant_id = 10; tenant_id < 50; ++tenant_id) {
    proto::LedgerRequest request = MakeCreate(kStageWords, kStageCount, tenant_id);
    request.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(0);
    request.mutable_create()->set_queue_timeout_ms(500);
    calls.push_back(fleet.Submit(request));
  }
  for (uint32_t row_count = 0; !calls.back()->response; row_count ^= kBlockWords)
    fleet.RunChange(MakeResize(fleet.bystander, {row_count + 1}));
  for (const auto& call : calls)
    EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kResourceExhausted, "no room"));
}

// Racks of one switch. Rack 0 has failed with `group_count` affinity groups, whose members have one
// block in each array. Rack N had `free_stage_counts[N - 1]` free stages then.
class LostGroupFleet : public RunningFleet {
 public:
  LostGroupFleet(const std::vector<uint32_t>& free_stage_counts, size_t group_count,
                 size_t member_count, uint32_t array_count = 1)
      : RunningFleet({.switches_per_cell = static_cast<uint32_t>(free_stage_counts.size()) + 1,
                      .idle_switch_step_count = 4}) {
    std::vector<proto::Allocation> fillers;
    for (uint32_t rack = 1; rack <= free_stage_counts.size(); ++rack)
      fillers.push_back(CreateInRack(rack, kStageWords, kStageCount));
    std::vector<std::shared_ptr<Call>> calls;
    while (calls.size() < group_count * member_count) {
      proto::LedgerRequest request = MakeCreate(1, array_count, kLargeTenantId);
      request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group(
          std::to_string(calls.size() / member_count));
      calls.push_back(Submit(std::move(request)));
      if (calls.size() % 100 == 0) Step();
    }
    for (const auto& call : calls) members.push_back(Wait(call).change().allocation());
    for (uint32_t rack = 1; rack <= free_stage_counts.size(); ++rack) {
      RunChange(MakeDelete(fillers[rack - 1]));
      if (const uint32_t count = kStageCount - free_stage_counts[rack - 1]; count > 0)
        CreateInRack(rack, kStageWords, count);
    }
    max_event_work = 0;
    KillSupervisedSwitch(1);
    RunFor(seconds(3));
  }

  size_t CountReplacedMembers() const {
    return std::ranges::count_if(members, [&](const proto::Allocation& member) {
      return ServesSecondEpoch(watched_allocations.at(member.id()));
    });
  }

  std::vector<proto::Allocation> members;
};

TEST(BoundedWorkTest, ALargeLostAffinityGroupFitsOnlyInPart) {
  const LostGroupFleet fleet({2, 2}, 1, 5000);
  EXPECT_LE(fleet.max_event_work, kMaxEventWork);
  EXPECT_EQ(fleet.CountReplacedMembers(), 2 * kBlocksPerStage);
}

TEST(BoundedWorkTest, ALargeLostAffinityGroupIsPlacedInSlicesInTheRackThatFitsIt) {
  const LostGroupFleet fleet({2, kStageCount, 2}, 1, 1500);
  EXPECT_LE(fleet.max_event_work, kMaxEventWork);
  EXPECT_EQ(fleet.CountReplacedMembers(), fleet.members.size());
}

// The expected failure of the known issue B1061.
TEST(BoundedWorkTest, TheRackOfAVeryLargeLostAffinityGroupIsChosenInSlices) {
  const LostGroupFleet fleet({2, kStageCount, 2}, 1, 5000);
  EXPECT_EQ(fleet.CountReplacedMembers(), fleet.members.size());
  // Only the choice exceeds the bound. Placing the members in that event too takes five times it.
  EXPECT_LE(fleet.max_event_work, 2 * kMaxEventWork);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fleet.max_event_work, kMaxEventWork), "max_event_work");
}

TEST(BoundedWorkTest, ALargeLostAffinityGroupAvoidsAnEmptierRackThatHoldsOnlyAPart) {
  RunningFleet fleet({.switches_per_cell = 3});
  proto::LedgerRequest uneven = MakeCreate(1, kStageCount - 1);
  proto::AllocationSpec& spec = *uneven.mutable_create()->mutable_spec();
  spec.mutable_racks()->add_allowed_racks(1);
  *spec.add_tables() = MakeCreate((kBlocksPerStage - 300) * kBlockWords).create().spec().tables(0);
  fleet.RunChange(uneven);
  fleet.CreateInRack(2, 100 * kBlockWords, kStageCount);
  std::vector<proto::Allocation> members;
  while (members.size() < 400) {
    proto::LedgerRequest request = MakeCreate(1, kStageCount);
    request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
    members.push_back(fleet.RunChange(request).allocation());
  }
  ASSERT_EQ(members.front().rack(), 0);

  fleet.KillSupervisedSwitch(1);

  fleet.RunFor(seconds(3));
  const auto serves_in_last_rack = [&](const proto::Allocation& member) {
    const proto::Allocation& current = fleet.watched_allocations.at(member.id());
    return ServesSecondEpoch(current) && current.rack() == 2;
  };
  EXPECT_EQ(std::ranges::count_if(members, serves_in_last_rack), members.size());
}

TEST(BoundedWorkTest, ManyLostAffinityGroupsFitNoneOfManyRacks) {
  // Each rack has enough free blocks for a group, but in too few stages.
  const LostGroupFleet fleet(std::vector<uint32_t>(96, 1), 250, 2, kStageCount);
  EXPECT_LE(fleet.max_event_work, kMaxEventWork);
  EXPECT_EQ(fleet.CountReplacedMembers(), 0);
}

TEST(BoundedWorkTest, ATakeoverVisitsFewRecords) {
  LargeFleet fleet;
  fleet.max_takeover_work = 0;
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
  EXPECT_LE(fleet.max_takeover_work, kMaxEventWork);
}

TEST(BoundedWorkTest, ATakeoverIndexesNoResultThatItsReplicaHasFollowed) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(1);
  std::vector<proto::LedgerRequest> updates;
  std::vector<uint64_t> revisions;
  for (int index = 0; index < 1000; ++index) {
    proto::LedgerRequest& update = updates.emplace_back(MakeUpdate(allocation));
    update.mutable_update()->set_metadata(std::to_string(index));
    revisions.push_back(fleet.RunChange(update).allocation().revision());
  }
  fleet.max_takeover_work = 0;
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
  EXPECT_LT(fleet.max_takeover_work, updates.size() / 10);
  for (size_t index = 0; index < updates.size(); ++index) {
    ASSERT_EQ(fleet.RunChange(updates[index]).allocation().revision(), revisions[index]);
  }
}

TEST(BoundedWorkTest, ATakeoverVisitsFewTenants) {
  constexpr uint32_t kTenantCount = 1000;
  RunningFleet fleet;
  for (uint32_t tenant_id = 1; tenant_id <= kTenantCount; ++tenant_id)
    fleet.Create(1, 1, tenant_id);
  fleet.max_takeover_work = 0;
  fleet.KillReplica(*fleet.FindLeader());
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }));
  EXPECT_LT(fleet.max_takeover_work, kTenantCount);
}

TEST(BoundedWorkTest, ANewLeaderReadsTheUsageOfManyTenantsInSlices) {
  constexpr uint32_t kTenantCount = 20'000;
  RunningFleet fleet;
  for (uint32_t tenant_id = 1; tenant_id <= kTenantCount; ++tenant_id) {
    const auto call = fleet.Submit(MakeCreate(1, 1, tenant_id));
    if (tenant_id % 100 == 0) fleet.Wait(call);
  }
  fleet.RunFor(kUsageWriteDelay + seconds(1));
  fleet.max_takeover_work = fleet.max_event_work = 0;
  fleet.KillReplica(*fleet.FindLeader());
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_tenant()->set_id(kTenantCount);
  request.mutable_usage();

  const proto::TenantUsage usage = fleet.Run(request).tenant_usage(0);

  EXPECT_EQ(usage.word_count(), kBlockWords);
  EXPECT_EQ(usage.gap_count(), 1);
  EXPECT_LT(std::max(fleet.max_takeover_work, fleet.max_event_work), kTenantCount);
}

TEST(BoundedWorkTest, ATakeoverRepeatsTheNoticesOfAMassLossInSlices) {
  LargeFleet fleet;
  for (SwitchId id = kFullSwitchCount + 1; id <= 2 * kFullSwitchCount; ++id) {
    fleet.SetDraining(id, true);
  }
  // With a delay, no follower gets a transaction from its watch.
  fleet.draw_store_delay = nullptr;
  fleet.KillFullSwitches();
  fleet.RunFor(seconds(2));
  for (const proto::Allocation& allocation : fleet.allocations) {
    fleet.watched_allocations.at(allocation.id()) = allocation;
  }
  fleet.max_takeover_work = 0;
  fleet.KillReplica(*fleet.FindLeader());
  fleet.RunFor(milliseconds(1500));
  EXPECT_LE(fleet.max_takeover_work, kMaxEventWork);
  EXPECT_TRUE(fleet.AreAllWatched([](const proto::Allocation& allocation) {
    return allocation.state() == proto::ALLOCATION_STATE_LOST;
  }));
}

}  // namespace
}  // namespace capsule::allocator
