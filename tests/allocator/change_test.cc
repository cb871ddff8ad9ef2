// Create, resize, update and delete without faults.
#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"
#include "request_handling/eviction_cache.h"
#include "request_handling/request_log.h"

namespace capsule::allocator {
namespace {

using testing::ElementsAre;

TEST(ChangeTest, AcknowledgedChangesAreInForceOnTheSwitch) {
  RunningFleet fleet;
  const proto::Allocation created = fleet.Create(1000, 3);
  EXPECT_EQ(created.state(), proto::ALLOCATION_STATE_SERVING);
  EXPECT_EQ(created.epoch(), 1);
  EXPECT_EQ(fleet.Increment(created), 1);

  const proto::ChangeResult grown = fleet.RunChange(MakeResize(created, {5000}));
  EXPECT_FALSE(grown.moved());
  EXPECT_EQ(grown.allocation().spec().tables(0).row_count(), 5000);
  EXPECT_GT(grown.allocation().version(), created.version());
  EXPECT_EQ(fleet.Increment(grown.allocation()), 2);
  fleet.RunChange(MakeResize(created, {10}));
  EXPECT_EQ(fleet.Increment(created), 3);
  fleet.ExpectConsistent();

  EXPECT_EQ(fleet.RunChange(MakeDelete(created)).allocation().state(),
            proto::ALLOCATION_STATE_DELETED);
  EXPECT_EQ(fleet.Increment(created), std::nullopt);
  EXPECT_THAT(fleet.Run(MakeGet(created)), FailsWith(StatusCode::kNotFound, "does not exist"));
  EXPECT_EQ(fleet.store.CountKeys(GetLedgerPrefix() + "allocations/"), 0);
  EXPECT_NE(fleet.Create(1000).id(), created.id());
}

TEST(ChangeTest, InvalidSpecsAreRefusedWithTheLimit) {
  RunningFleet fleet;
  const auto expect_invalid = [&](const proto::LedgerRequest& request, const std::string& text) {
    EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kInvalidArgument, text));
  };
  expect_invalid(MakeCreate(0), "at least 1");
  expect_invalid(MakeCreate(1, 21), "the limit is 20");
  expect_invalid(MakeCreate(1, UINT32_MAX), "the limit is 20");
  expect_invalid(MakeCreate(UINT32_MAX), "stages");
  expect_invalid(MakeCreate(kStageWords + 1, 11), "need 22 stages");
  proto::LedgerRequest request = MakeCreate(1);
  request.mutable_create()->clear_spec();
  expect_invalid(request, "at least one table");
  request.mutable_create()->clear_request_id();
  expect_invalid(request, "request_id is empty");
  request = MakeCreate(1);
  request.mutable_create()->mutable_spec()->set_name(std::string(kMaxNameBytes + 1, 'x'));
  expect_invalid(request, "name has 129 bytes");
  const proto::Allocation allocation = fleet.Create(100);
  expect_invalid(MakeResize(allocation, {1, 2}), "has 1 tables");
  expect_invalid(MakeResize(allocation, {0}), "at least 1");
  EXPECT_EQ(fleet.List().allocations_size(), 1);
}

TEST(ChangeTest, EndpointsStayInsideTheTenantsNetworksAndOutsideTheFleet) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const auto set_endpoint = [&](const std::string& address) {
    proto::LedgerRequest request = MakeUpdate(allocation);
    request.mutable_update()->mutable_endpoints()->add_addresses("");
    request.mutable_update()->mutable_endpoints()->add_addresses(address);
    return fleet.Run(request);
  };
  EXPECT_OK(GetStatus(set_endpoint("10.1.2.3:80")));
  const std::map<std::string, std::string> errors = {
      {"192.0.2.1:80", "outside the allowed networks"},
      {fleet.GetSwitch(2).spec.data_address(), "address of a switch"},
      {"10.0.0.17:2", "or an allocator"},
      {"239.0.0.1:80", "unicast"},
      {"backend", "endpoint 1"}};
  for (const auto& [address, text] : errors) {
    EXPECT_THAT(set_endpoint(address), FailsWith(StatusCode::kInvalidArgument, text));
  }
  EXPECT_THAT(fleet.Get(allocation).spec().endpoints(), ElementsAre("", "10.1.2.3:80"));
}

TEST(ChangeTest, AnEndpointThatStaysKeepsItsIndex) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const auto set_endpoints = [&](const std::vector<std::string>& addresses) {
    proto::LedgerRequest request = MakeUpdate(allocation);
    request.mutable_update()->mutable_endpoints()->mutable_addresses()->Add(addresses.begin(),
                                                                            addresses.end());
    return fleet.Run(request);
  };
  EXPECT_OK(GetStatus(set_endpoints({"10.1.1.1:1", "10.1.1.1:2"})));
  EXPECT_THAT(set_endpoints({"10.1.1.1:2"}),
              FailsWith(StatusCode::kInvalidArgument, "another index"));
  EXPECT_OK(GetStatus(set_endpoints({"", "10.1.1.1:2"})));
  EXPECT_OK(GetStatus(set_endpoints({"10.1.1.1:2", "10.1.1.1:2"})));
  EXPECT_OK(GetStatus(set_endpoints({"10.1.1.1:2"})));
}

TEST(ChangeTest, MetadataChangesOnlyAtTheExpectedVersion) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const auto set_metadata = [&](const std::string& metadata, uint64_t expected_version) {
    proto::LedgerRequest request = MakeUpdate(allocation);
    request.mutable_update()->set_metadata(metadata);
    request.mutable_update()->set_expected_metadata_version(expected_version);
    return fleet.Run(request);
  };
  EXPECT_OK(GetStatus(set_metadata("first", 0)));
  EXPECT_THAT(set_metadata("second", 0), FailsWith(StatusCode::kAborted, "metadata_version is 1"));
  EXPECT_THAT(set_metadata(std::string(kMaxMetadataBytes + 1, 'x'), 1),
              FailsWith(StatusCode::kInvalidArgument, "the limit is 1024"));
  EXPECT_EQ(fleet.Get(allocation).spec().metadata(), "first");
  fleet.ExpectConsistent();
}

TEST(ChangeTest, TenantsCannotSeeOrChangeEachOthersAllocations) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  proto::Allocation foreign = allocation;
  foreign.set_tenant_id(2);
  for (const proto::LedgerRequest& request :
       {MakeGet(foreign), MakeResize(foreign, {1}), MakeMove(foreign), MakeUpdate(foreign),
        MakeDelete(foreign)}) {
    EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kNotFound, "does not exist"));
  }
  proto::LedgerRequest request = MakeGet(foreign);
  request.mutable_list();
  EXPECT_EQ(fleet.Run(request).allocations().allocations_size(), 0);
  request.mutable_status();
  EXPECT_THAT(fleet.Run(request), FailsWith(StatusCode::kPermissionDenied, "operator"));
  EXPECT_EQ(fleet.Get(allocation).revision(), allocation.revision());
}

TEST(ChangeTest, ARotatedTokenIsValidOnlyForItsGracePeriod) {
  RunningFleet fleet;
  const proto::Allocation first = fleet.Create(100);
  proto::LedgerRequest request = MakeUpdate(first);
  request.mutable_update()->set_rotate_token(true);
  request.mutable_update()->set_previous_token_ttl_ms(2000);
  const proto::Allocation second = fleet.RunChange(request).allocation();
  EXPECT_EQ(fleet.Increment(first), 1);
  EXPECT_EQ(fleet.Increment(second), 2);
  fleet.KillReplica(*fleet.FindLeader());
  fleet.RunFor(milliseconds(2100));
  EXPECT_EQ(fleet.Increment(first), std::nullopt);

  request = MakeUpdate(first);
  request.mutable_update()->set_rotate_token(true);
  const proto::Allocation third = fleet.RunChange(request).allocation();
  EXPECT_EQ(fleet.Increment(second), std::nullopt);
  EXPECT_EQ(fleet.Increment(third), 3);
}

TEST(ChangeTest, ClientsSeeARotatedTokenOnlyOnceTheSwitchAcceptsIt) {
  RunningFleet fleet;
  const proto::Allocation original = fleet.Create(100);
  proto::LedgerRequest request = MakeUpdate(original);
  request.mutable_update()->set_rotate_token(true);
  request.mutable_update()->set_previous_token_ttl_ms(1000);
  fleet.node_message_filter = [](const auto& message) { return !message.has_configure(); };
  const auto call = fleet.Submit(request);
  fleet.RunFor(seconds(2));
  EXPECT_EQ(fleet.Increment(fleet.watched_allocations[original.id()]), 1);
  EXPECT_EQ(fleet.Increment(fleet.Get(original)), 2);

  // The grace period starts when the new token is announced.
  fleet.node_message_filter = nullptr;
  const proto::Allocation rotated = fleet.Wait(call).change().allocation();
  fleet.RunFor(kTickInterval);
  EXPECT_NE(rotated.token(), original.token());
  EXPECT_EQ(fleet.watched_allocations[original.id()].token(), rotated.token());
  fleet.RunFor(milliseconds(900));
  EXPECT_EQ(fleet.Increment(original), 3);
  fleet.RunFor(milliseconds(200));
  EXPECT_EQ(fleet.Increment(original), std::nullopt);
}

TEST(ChangeTest, ANewPolicyReachesExistingAllocationsAndAStaleOneDoesNotUndoIt) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  proto::LedgerRequest request = MakeOperatorRequest();
  *request.mutable_tenant() = MakeTenant(1);
  request.mutable_tenant()->set_allowed_networks(0, "192.0.2.0/24");
  request.set_tenant_revision(5);
  request.mutable_apply_tenant();
  EXPECT_OK(GetStatus(fleet.Run(request)));
  fleet.RunFor(milliseconds(10));
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
  fleet.RunChange(MakeResize(allocation, {200}));
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
}

TEST(ChangeTest, ConcurrentRequestsOnOneAllocationRunInArrivalOrder) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  std::vector<std::shared_ptr<Call>> calls;
  for (uint32_t index = 1; index <= 20; ++index) {
    calls.push_back(fleet.Submit(index % 5 == 0 ? MakeMove(allocation)
                                                : MakeResize(allocation, {index * 300})));
  }
  const auto deletion = fleet.Submit(MakeDelete(allocation));
  const auto late_resize = fleet.Submit(MakeResize(allocation, {1}));
  uint32_t expected_version = allocation.version();
  for (const auto& call : calls) {
    EXPECT_EQ(fleet.Wait(call).change().allocation().version(), ++expected_version);
  }
  EXPECT_OK(GetStatus(fleet.Wait(deletion)));
  EXPECT_THAT(fleet.Wait(late_resize), FailsWith(StatusCode::kNotFound, ""));
  fleet.ExpectConsistent();
}

TEST(ChangeTest, AnOverloadedReplicaGetsOnlyTheChangesThatTheLeaderKnows) {
  RunningFleet fleet;
  const proto::LedgerRequest create = MakeCreate(100);
  proto::LedgerRequest shed_create = create;
  shed_create.set_overload_refusal("overloaded");
  const proto::LedgerResponse refusal = fleet.Run(shed_create);
  EXPECT_THAT(refusal, FailsWith(StatusCode::kResourceExhausted, "overloaded"));
  EXPECT_TRUE(refusal.is_discarded());

  const AllocationId id = fleet.RunChange(create).allocation().id();
  EXPECT_EQ(fleet.RunChange(shed_create).allocation().id(), id);
}

TEST(ChangeTest, AFinishedDrainRecordsOneEvent) {
  RunningFleet fleet;
  const SwitchId switch_id = fleet.Create(100).switch_id();
  ASSERT_OK(
      GetStatus(fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, switch_id))));
  fleet.RunFor(seconds(3));
  EXPECT_EQ(fleet.event_counts["switch_drained"], 1);
}

TEST(ChangeTest, ARepeatedRequestIdReturnsTheFirstResult) {
  RunningFleet fleet;
  const proto::LedgerRequest create = MakeCreate(100);
  const auto concurrent_copy = fleet.Submit(create);
  const proto::LedgerResponse first = fleet.Run(create);
  fleet.RunChange(MakeDelete(first.change().allocation()));
  fleet.KillReplica(*fleet.FindLeader());
  EXPECT_EQ(fleet.Run(create).SerializeAsString(), first.SerializeAsString());
  EXPECT_EQ(fleet.Wait(concurrent_copy).SerializeAsString(), first.SerializeAsString());
  EXPECT_EQ(fleet.List().allocations_size(), 0);

  proto::LedgerRequest other = create;
  other.mutable_create()->mutable_spec()->set_name("other");
  EXPECT_THAT(fleet.Run(other), FailsWith(StatusCode::kInvalidArgument, "different request"));
  *other.mutable_tenant() = MakeTenant(2);
  EXPECT_EQ(fleet.RunChange(other).allocation().tenant_id(), 2);
}

// The store holds these values, so a change breaks retries across an upgrade.
TEST(ChangeTest, RequestKeysAndDigestsAreStable) {
  proto::LedgerRequest request = MakeCreate(100, 2, 7);
  request.mutable_create()->set_request_id("id");
  request.mutable_create()->set_queue_timeout_ms(5);
  ASSERT_OK_AND_ASSIGN(const RequestIdentity identity, IdentifyRequest(request));
  EXPECT_EQ(identity.key, "7/0/id");
  EXPECT_EQ(identity.digest, 0xdcca5e5e91d1c4d);
}

TEST(ChangeTest, StoredResultsAreBounded) {
  RunningFleet fleet;
  proto::LedgerRequest create = MakeCreate(100);
  for (uint32_t index = 0; index < kMaxEndpoints; ++index) {
    create.mutable_create()->mutable_spec()->add_endpoints("10.100.100.100:10000");
  }
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  for (int round = 0; round < 8; ++round) {
    for (int index = 0; index < 1000; ++index) {
      fleet.Submit(MakeMove(allocation, allocation.switch_id()));
    }
    fleet.Get(allocation);
  }
  fleet.RunFor(kRetryWindow + seconds(2));
  EXPECT_EQ(fleet.store.CountKeys(GetLedgerPrefix() + "results/"), 4096);
  EXPECT_LT(fleet.store.CountBytes(), size_t{8} << 20);
}

TEST(ChangeTest, ConcurrentChangesShareTransactions) {
  RunningFleet fleet;
  const uint64_t initial_count = fleet.transaction_count;
  std::vector<std::shared_ptr<Call>> calls(500);
  for (auto& call : calls) call = fleet.Submit(MakeCreate(100));
  for (const auto& call : calls) EXPECT_OK(GetStatus(fleet.Wait(call)));
  EXPECT_LT(fleet.transaction_count - initial_count, 20);
  fleet.ExpectConsistent();
}

TEST(ChangeTest, TheSpecsOfOneTenantAreLimited) {
  RunningFleet fleet({.switches_per_cell = 2, .cell_count = 2});
  const auto make_create = [](uint32_t tenant_id) {
    proto::LedgerRequest request = MakeCreate(1, 1, tenant_id);
    request.mutable_tenant()->set_quota_words(uint64_t{kStageCount} * kStageWords);
    request.mutable_tenant()->set_is_quota_per_cell(true);
    auto& racks = *request.mutable_create()->mutable_spec()->mutable_racks();
    for (uint32_t rack = 0; rack < 4; ++rack) racks.add_allowed_racks(rack);
    racks.mutable_allowed_racks()->Resize(kMaxAllowedRacks, UINT32_MAX);
    return request;
  };
  const size_t max_count = (size_t{16} << 20) / make_create(1).create().spec().ByteSizeLong();
  proto::Allocation last;
  for (size_t index = 0; index < max_count; ++index) {
    last = fleet.RunChange(make_create(1)).allocation();
  }
  const auto is_refused = FailsWith(StatusCode::kResourceExhausted, "the limit is 16777216");
  EXPECT_THAT(fleet.Run(make_create(1)), is_refused);
  fleet.RunChange(make_create(2));
  fleet.RunChange(MakeResize(last, {1000}));
  fleet.RunChange(MakeDelete(last));
  fleet.RunChange(make_create(1));
}

TEST(ChangeTest, AResizeInPlaceCostsTwoTransactions) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const uint64_t initial_count = fleet.transaction_count;
  for (uint32_t index = 1; index <= 50; ++index) {
    fleet.RunChange(MakeResize(allocation, {index * 100}));
    fleet.RunFor(milliseconds(20));
  }
  EXPECT_LE(fleet.transaction_count - initial_count, 101);
}

TEST(ChangeTest, AnOperatorDoesNotWaitBehindTheOwnersBacklog) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  for (int index = 0; index < 1100; ++index) fleet.Submit(MakeMove(allocation));
  proto::LedgerRequest resize = MakeResize(allocation, {200});
  resize.set_is_operator(true);
  EXPECT_LT(fleet.RunChange(resize).allocation().version(), 10);
}

TEST(ChangeTest, ASuspensionIsAnsweredOnceTheSwitchEnforcesIt) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  fleet.draw_link_delays = [](const auto&, const auto&) {
    return std::vector<Duration>{milliseconds(20)};
  };
  proto::LedgerRequest suspension = MakeOperatorRequest();
  *suspension.mutable_tenant() = MakeTenant(1);
  suspension.mutable_tenant()->set_suspended(true);
  suspension.set_tenant_revision(2);
  suspension.mutable_apply_tenant();
  EXPECT_OK(GetStatus(fleet.Run(suspension)));
  EXPECT_EQ(fleet.Increment(allocation), std::nullopt);
}

TEST(ChangeTest, AShrinkOfAKeyedTableReportsItsEvictions) {
  RunningFleet fleet;
  proto::LedgerRequest create = MakeCreate(2, 2);
  create.mutable_create()->mutable_spec()->mutable_tables(0)->set_policy(
      proto::RESIZE_POLICY_KEYED);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  wire::Target target{allocation.id(), allocation.tenant_id(), allocation.epoch()};
  std::ranges::copy(allocation.token(), target.token.begin());
  for (const char* source : {".array keys\nwrite keys[0], 2", ".array keys\nwrite keys[1], 3"}) {
    fleet.GetSwitch(allocation.switch_id())
        .process->Execute(target, *Program::Assemble(source), {});
  }
  const proto::Evictions evictions = fleet.RunChange(MakeResize(allocation, {1})).evictions();
  EXPECT_EQ(evictions.row_count(), 1);
  EXPECT_EQ(evictions.key_hashes_size(), 1);
}

TEST(ChangeTest, ARetriedShrinkReturnsEveryEvictedKeyAfterAFailover) {
  for (const int evicted_count : {kMaxStoredEvictedKeys, kMaxStoredEvictedKeys + 1}) {
    RunningFleet fleet;
    proto::LedgerRequest create = MakeCreate(256);
    create.mutable_create()->mutable_spec()->mutable_tables(0)->set_policy(
        proto::RESIZE_POLICY_KEYED);
    const proto::Allocation allocation = fleet.RunChange(create).allocation();
    wire::Target target{allocation.id(), allocation.tenant_id(), allocation.epoch()};
    std::ranges::copy(allocation.token(), target.token.begin());
    for (int row = 0; row <= evicted_count; ++row) {
      const auto write =
          Program::Assemble(fmt::format(".array keys\nwrite keys[{}], {}", row, row + 256));
      fleet.GetSwitch(allocation.switch_id()).process->Execute(target, *write, {});
    }
    const proto::LedgerRequest shrink = MakeResize(allocation, {1});
    const proto::ChangeResult expected = fleet.RunChange(shrink);
    ASSERT_EQ(expected.evictions().key_hashes_size(), evicted_count);
    EXPECT_EQ(fleet.RunChange(shrink).SerializeAsString(), expected.SerializeAsString());

    fleet.KillReplica(*fleet.FindLeader());
    EXPECT_EQ(fleet.RunChange(shrink).SerializeAsString(), expected.SerializeAsString());
    fleet.RunFor(kRetryWindow + seconds(1));
    EXPECT_EQ(fleet.store.CountKeys("capsule/cells/0/evictions/"), 0);
  }
}

TEST(EvictionCacheTest, DropsTheOldestListsPastItsLimit) {
  EvictionCache cache(/*max_key_count=*/4);
  proto::Evictions evictions;
  evictions.mutable_key_hashes()->Resize(2, 7);
  for (const char* key : {"a", "b", "c"}) cache.Add(key, evictions);
  EXPECT_EQ(cache.Find("a"), nullptr);
  for (const char* key : {"b", "c"}) EXPECT_THAT(cache.Find(key)->key_hashes(), ElementsAre(7, 7));
}

TEST(ChangeTest, AnotherTenantsResultsDisplaceNoRecentOne) {
  RunningFleet fleet({.switches_per_cell = 1});
  proto::LedgerRequest request = MakeCreate(1, 1, /*tenant_id=*/2);
  request.set_request_time_ms(fleet.GetUnixTimeMs());
  const AllocationId first_id = fleet.RunChange(request).allocation().id();
  const TimePoint start_time = fleet.now();

  proto::LedgerRequest create = MakeCreate(1);
  // Each result takes 5 KiB.
  auto& racks = *create.mutable_create()->mutable_spec()->mutable_racks()->mutable_allowed_racks();
  racks.Add(fleet.GetSwitch(1).spec.rack());
  racks.Resize(kMaxAllowedRacks, UINT32_MAX);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  for (int index = 1; index <= 7000; ++index) {
    const auto call = fleet.Submit(MakeMove(allocation, 1));
    if (index % 50 == 0) fleet.Wait(call);
  }

  const absl::Status status = GetStatus(fleet.Run(request));
  ASSERT_LT(fleet.now(), start_time + seconds(12));
  EXPECT_TRUE(status.ok()) << status;
  fleet.KillReplica(fleet.FindLeader().value_or(0));
  EXPECT_EQ(fleet.RunChange(request).allocation().id(), first_id);
}

}  // namespace
}  // namespace capsule::allocator
