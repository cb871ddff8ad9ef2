// Once a cell has answered a tenant update, no request or switch follows the earlier policy.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

proto::LedgerRequest MakeTenantUpdate(uint32_t tenant_id) {
  proto::LedgerRequest request = MakeOperatorRequest();
  *request.mutable_tenant() = MakeTenant(tenant_id);
  request.set_tenant_revision(2);
  request.mutable_apply_tenant();
  return request;
}

proto::LedgerRequest MakeSuspension(uint32_t tenant_id) {
  proto::LedgerRequest request = MakeTenantUpdate(tenant_id);
  request.mutable_tenant()->set_suspended(true);
  return request;
}

TEST(PolicyTest, AQueuedCreateFollowsTheNewQuotaAfterTheLastAllocationIsDeleted) {
  RunningFleet fleet({.switches_per_cell = 1});
  const proto::Allocation first = fleet.Create(40'000, 20);
  proto::LedgerRequest create = MakeCreate(40'000, 20);
  create.mutable_create()->set_queue_timeout_ms(10'000);
  const auto call = fleet.Submit(create);
  fleet.RunFor(milliseconds(200));
  proto::LedgerRequest update = MakeTenantUpdate(1);
  update.mutable_tenant()->set_quota_words(1000);
  ASSERT_OK(GetStatus(fleet.Run(update)));
  fleet.RunChange(MakeDelete(first));
  EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kResourceExhausted, "quota of 1000"));
}

TEST(PolicyTest, ANewLeaderRefusesWhatWasAuthorizedBeforeASuspensionOrRotation) {
  RunningFleet fleet;
  ASSERT_OK(GetStatus(fleet.Run(MakeSuspension(1))));
  proto::LedgerRequest rotation = MakeTenantUpdate(2);
  rotation.set_credential_nonce(22);
  ASSERT_OK(GetStatus(fleet.Run(rotation)));
  fleet.KillReplica(*fleet.FindLeader());

  EXPECT_THAT(fleet.Run(MakeCreate(1, 1, 1)),
              FailsWith(StatusCode::kPermissionDenied, "suspended"));
  proto::LedgerRequest create = MakeCreate(1, 1, 2);
  create.set_credential_nonce(11);
  EXPECT_THAT(fleet.Run(create), FailsWith(StatusCode::kUnauthenticated, "revoked"));

  rotation.mutable_apply_tenant()->set_is_deleted(true);
  ASSERT_OK(GetStatus(fleet.Run(rotation)));
  EXPECT_EQ(fleet.store.CountKeys("capsule/cells/0/policies/"), 1);
}

TEST(PolicyTest, ChangesThatWaitBehindAnotherDoNotRunAfterASuspension) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(1000);
  fleet.GetSwitch(allocation.switch_id()).is_paused = true;
  const auto started = fleet.Submit(MakeResize(allocation, {2000}));
  const std::vector waiting_calls = {fleet.Submit(MakeResize(allocation, {20})),
                                     fleet.Submit(MakeResize(allocation, {10})),
                                     fleet.Submit(MakeDelete(allocation))};
  const auto suspension = fleet.Submit(MakeSuspension(1));
  fleet.RunFor(milliseconds(100));
  fleet.GetSwitch(allocation.switch_id()).is_paused = false;
  ASSERT_OK(GetStatus(fleet.Wait(suspension)));
  EXPECT_OK(GetStatus(fleet.Wait(started)));
  for (const auto& call : waiting_calls) {
    EXPECT_THAT(fleet.Wait(call), FailsWith(StatusCode::kPermissionDenied, "suspended"));
  }
}

TEST(PolicyTest, AClearThatReachesTheSwitchAfterAnUpdateDoesNotRun) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  ASSERT_EQ(fleet.Increment(allocation), 1);
  ASSERT_OK(GetStatus(fleet.Run(MakeTenantUpdate(1))));
  control::SimulatedSwitch& node = *fleet.GetSwitch(allocation.switch_id()).process;
  proto::NodeMessage message;
  proto::MemoryCommand& command = *message.mutable_memory_command();
  command.set_incarnation(node.peer().incarnation());
  command.mutable_request()->set_allocation_id(allocation.id());
  command.mutable_request()->set_epoch(allocation.epoch());
  command.mutable_request()->set_clear(true);
  for (const auto& [revision, expected_total] : {std::pair(1, 2), std::pair(2, 1)}) {
    command.set_tenant_revision(revision);
    node.Deliver(control::kAllocatorAddress, message);
    fleet.RunFor(milliseconds(50));
    EXPECT_EQ(fleet.Increment(allocation), expected_total);
  }
}

TEST(PolicyTest, ASuspensionWaitsUntilASilentSwitchCannotServe) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.GetSwitch(allocation.switch_id()).is_isolated = true;
  ASSERT_OK(GetStatus(fleet.Run(MakeSuspension(1))));
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
}

TEST(PolicyTest, ASuspensionWaitsForTheJobThatDelaysItOnTheSwitch) {
  RunningFleet fleet;
  proto::LedgerRequest create = MakeCreate(1000, 20);
  create.mutable_create()->mutable_spec()->mutable_tables(0)->set_policy(
      proto::RESIZE_POLICY_SKETCH);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  fleet.max_slices_per_step = 1;
  fleet.Submit(MakeResize(allocation, {60'000}));
  fleet.RunFor(milliseconds(5));
  ASSERT_OK(GetStatus(fleet.Run(MakeSuspension(1))));
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
}

TEST(PolicyTest, ASuspensionReachesAMovingAllocation) {
  RunningFleet fleet({.switches_per_cell = 3, .cell_count = 2});
  const proto::Allocation allocation = fleet.Create(100);
  proto::LedgerRequest move = MakeMove(allocation, 4);
  const auto call = fleet.Submit(move);
  ASSERT_TRUE(fleet.RunUntil([&] { return fleet.Increment(allocation, 4).has_value(); }));
  ASSERT_OK(GetStatus(fleet.Run(MakeSuspension(1))));
  EXPECT_EQ(fleet.Increment(allocation, 4), std::nullopt);
  EXPECT_OK(GetStatus(fleet.Wait(call)));
  fleet.ExpectConsistent();
  EXPECT_EQ(fleet.Increment(allocation, 4), std::nullopt);
}

TEST(PolicyTest, ASuspensionRotationOrDeletionRefusesTheTenantsQueuedRequests) {
  RunningFleet fleet({.switches_per_cell = 1});
  fleet.Create(kStageWords, kStageCount, 5);
  std::vector<std::shared_ptr<Call>> calls;
  for (const uint32_t tenant_id : {1, 2, 3, 4}) {
    proto::LedgerRequest create = MakeCreate(1, 1, tenant_id);
    create.mutable_create()->set_queue_timeout_ms(60'000);
    create.set_credential_nonce(11);
    calls.push_back(fleet.Submit(create));
  }
  fleet.RunFor(milliseconds(200));
  proto::LedgerRequest rotation = MakeTenantUpdate(2);
  rotation.set_credential_nonce(22);
  proto::LedgerRequest deletion = MakeTenantUpdate(3);
  deletion.mutable_apply_tenant()->set_is_deleted(true);

  for (const auto& update : {MakeSuspension(1), rotation, deletion, MakeTenantUpdate(4)})
    ASSERT_OK(GetStatus(fleet.Run(update)));

  ASSERT_EQ(fleet.GetCellStatus().queued_request_count(), 1);
  EXPECT_THAT(fleet.Wait(calls[0]), FailsWith(StatusCode::kPermissionDenied, "suspended"));
  EXPECT_THAT(fleet.Wait(calls[1]), FailsWith(StatusCode::kUnauthenticated, "revoked"));
  EXPECT_THAT(fleet.Wait(calls[2]), FailsWith(StatusCode::kUnauthenticated, "revoked"));
}

}  // namespace
}  // namespace capsule::allocator
