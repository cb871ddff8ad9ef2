// WatchAllocations, read through a plain gRPC stream.
#include <latch>

#include "control_fixture.h"

namespace capsule {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Applies a stream's lists as a client must.
class Watcher {
 public:
  Watcher(std::unique_ptr<proto::Control::Stub> stub, std::unique_ptr<grpc::ClientContext> context,
          const proto::ListAllocationsRequest& request = {})
      : stub_(std::move(stub)),
        context_(std::move(context)),
        reader_(stub_->WatchAllocations(context_.get(), request)) {}
  ~Watcher() { context_->TryCancel(); }

  // Returns false when the stream has ended.
  bool ReadList() {
    proto::AllocationList list;
    if (!reader_->Read(&list)) return false;
    max_list_size_ = std::max(max_list_size_, list.allocations_size());
    if (list.complete()) row_counts_.clear();
    for (const proto::Allocation& allocation : list.allocations()) {
      row_counts_[allocation.id()] = allocation.spec().tables(0).row_count();
      if (allocation.state() == proto::ALLOCATION_STATE_DELETED) row_counts_.erase(allocation.id());
    }
    return true;
  }

  [[nodiscard]] bool ReadUntil(const std::map<AllocationId, uint32_t>& expected) {
    while (row_counts_ != expected) {
      if (!ReadList()) return false;
    }
    return true;
  }

  grpc::StatusCode ReadToEnd() {
    while (ReadList()) {
    }
    return reader_->Finish().error_code();
  }

  const std::map<AllocationId, uint32_t>& row_counts() const { return row_counts_; }
  int max_list_size() const { return max_list_size_; }

 private:
  std::unique_ptr<proto::Control::Stub> stub_;
  std::unique_ptr<grpc::ClientContext> context_;
  std::unique_ptr<grpc::ClientReader<proto::AllocationList>> reader_;
  std::map<AllocationId, uint32_t> row_counts_;
  int max_list_size_ = 0;
};

class WatchTest : public ControlTest {
 protected:
  LocalClusterOptions GetClusterOptions() const override { return {.partitionable = true}; }

  std::map<AllocationId, uint32_t> ListRowCounts() {
    std::map<AllocationId, uint32_t> row_counts;
    const std::vector<AllocationInfo> allocations = client().ListAllocations().value();
    for (const AllocationInfo& info : allocations)
      row_counts[info.id] = info.spec.tables[0].row_count;
    return row_counts;
  }

  void CreateBacklog(int allocation_count) {
    // The first allocations have long records, which fill the stream's flow control window.
    AllocationSpec long_spec = MakeSpec(1);
    long_spec.endpoints.assign(kMaxEndpoints, "127.100.100.100:10000");
    constexpr int kBatchCallCount = 250;
    for (int batch = 0; batch < allocation_count / kBatchCallCount; ++batch) {
      std::latch done(kBatchCallCount);
      for (int index = 0; index < kBatchCallCount; ++index) {
        client().CreateAllocationAsync(batch < 4 ? long_spec : MakeSpec(1), {},
                                       [&](const auto& result) {
                                         EXPECT_OK(result);
                                         done.count_down();
                                       });
      }
      done.wait();
    }
  }

  uint32_t FindFollower() { return cluster().ResolveTarget("allocator:follower").value()[0].id; }
};

TEST_F(WatchTest, StartsWithEveryAcknowledgedAllocationOfTheTenantOnly) {
  const std::string credential = CreateTenant({.name = "alpha"});
  ASSERT_OK(client().CreateAllocation(MakeSpec(7)));
  for (uint32_t replica_id = 1; replica_id <= 3; ++replica_id) {
    const AllocationId id =
        client().CreateAllocation(MakeSpec(10), {.tenant = "alpha"}).value().GetId();
    Watcher watcher(MakeStub(replica_id), MakeContext(credential));
    ASSERT_TRUE(watcher.ReadList());
    EXPECT_THAT(watcher.row_counts(), ElementsAre(Pair(id, 10)));
    ASSERT_OK(client().CreateAllocation(MakeSpec(7)));
    ASSERT_OK(client().ResizeAllocation(id, {20}));
    EXPECT_TRUE(watcher.ReadUntil({{id, 20}}));
    ASSERT_OK(client().DeleteAllocation(id));
    EXPECT_TRUE(watcher.ReadUntil({}));
  }
}

TEST_F(WatchTest, CoversOnlyTheTenantsWithThePrefix) {
  const auto create = [this](const std::string& tenant, uint32_t row_count) {
    CreateTenant({.name = tenant});
    return client().CreateAllocation(MakeSpec(row_count), {.tenant = tenant}).value().GetId();
  };
  const AllocationId first_id = create("east-1", 1);
  create("west-1", 2);
  proto::ListAllocationsRequest request;
  request.set_tenant_prefix("east-");
  Watcher watcher(MakeStub(1), MakeContext(), request);
  ASSERT_TRUE(watcher.ReadList());
  EXPECT_THAT(watcher.row_counts(), ElementsAre(Pair(first_id, 1)));
  create("west-2", 3);
  const AllocationId second_id = create("east-2", 4);
  EXPECT_TRUE(watcher.ReadUntil({{first_id, 1}, {second_id, 4}}));
  EXPECT_EQ(client().ListAllocations({.tenant_prefix = "west-"}).value().size(), 2);
}

TEST_F(WatchTest, AClientWidensItsWatchToEveryAllocationThatItOpens) {
  ClientOptions options = cluster().GetClientOptions();
  options.probe_interval = {};
  const auto opener = Client::Connect(options).value();
  std::vector<Allocation> allocations;
  for (const std::string tenant : {"east-1", "east-2", "west"}) {
    CreateTenant({.name = tenant});
    allocations.push_back(opener->CreateAllocation(MakeSpec(1), {.tenant = tenant}).value());
    const uint32_t row_count = 10 + allocations.size();
    for (const Allocation& allocation : allocations) {
      ASSERT_OK(client().ResizeAllocation(allocation.GetId(), {row_count}));
      EXPECT_TRUE(
          WaitUntil([&] { return allocation.GetInfo().spec.tables[0].row_count == row_count; }));
    }
  }
}

TEST_F(WatchTest, ReachesTheFinalStateAfterAFailoverWithoutReadingMeanwhile) {
  Watcher watcher(MakeStub(FindFollower()), MakeContext());
  ASSERT_TRUE(watcher.ReadList());
  ChurnWorkload workload(cluster().GetClientOptions());
  workload.WaitForChanges();
  InjectFault(FaultKind::kKill, "allocator:leader");
  workload.WaitForChanges();
  workload.StopAndVerify();
  EXPECT_TRUE(watcher.ReadUntil(ListRowCounts()));
}

TEST_F(WatchTest, EndsWhenCutOffAndRepairsTheGapAfterwards) {
  const uint32_t follower = FindFollower();
  const AllocationId deleted_id = client().CreateAllocation(MakeSpec(1)).value().GetId();
  const AllocationId resized_id = client().CreateAllocation(MakeSpec(2)).value().GetId();
  Watcher watcher(MakeStub(follower), MakeContext());
  ASSERT_TRUE(watcher.ReadList());
  InjectFaultInto(FaultKind::kPartition, {follower});
  EXPECT_EQ(watcher.ReadToEnd(), grpc::StatusCode::UNAVAILABLE);

  ASSERT_OK(client().DeleteAllocation(deleted_id));
  ASSERT_OK(client().ResizeAllocation(resized_id, {3}));
  // The restart discards the change batches that are queued for the follower.
  const std::vector<NodeId> leader = InjectFault(FaultKind::kKill, "allocator:leader");
  Restart({leader.at(0).id});
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPartition, {MakeAllocatorId(follower)}));
  EXPECT_TRUE(WaitUntil(
      [&] { return Watcher(MakeStub(follower), MakeContext()).ReadUntil({{resized_id, 3}}); }));
}

TEST_F(WatchTest, EndsTheStreamOfAWatcherThatFallsTooFarBehind) {
  Watcher watcher(MakeStub(1), MakeContext());
  ASSERT_TRUE(watcher.ReadList());
  CreateBacklog(10'000);
  EXPECT_EQ(watcher.ReadToEnd(), grpc::StatusCode::UNAVAILABLE);
  EXPECT_LT(watcher.row_counts().size(), 2000);
  EXPECT_TRUE(Watcher(MakeStub(1), MakeContext()).ReadUntil(ListRowCounts()));
}

TEST_F(WatchTest, SendsABacklogInUpdatesOfBoundedSize) {
  Watcher watcher(MakeStub(1), MakeContext());
  ASSERT_TRUE(watcher.ReadList());
  CreateBacklog(3000);
  EXPECT_TRUE(watcher.ReadUntil(ListRowCounts()));
  EXPECT_LE(watcher.max_list_size(), 1024);
}

TEST_F(WatchTest, SendsNothingMoreToARevokedCredential) {
  Watcher watcher(MakeStub(1), MakeContext(CreateTenant({.name = "alpha"})));
  ASSERT_TRUE(watcher.ReadList());
  ASSERT_OK(client().PutTenant({.name = "alpha"}, /*rotate_credential=*/true));
  ASSERT_OK(client().CreateAllocation(MakeSpec(1), {.tenant = "alpha"}));
  EXPECT_EQ(watcher.ReadToEnd(), grpc::StatusCode::UNAUTHENTICATED);
  EXPECT_THAT(watcher.row_counts(), IsEmpty());
}

TEST_F(WatchTest, ARevokedCredentialFollowsOnlyTheAllocationsWhoseTokensItHas) {
  const auto tenant = Connect(CreateTenant({.name = "alpha"}));
  const Allocation followed = tenant->CreateAllocation(MakeSpec(1)).value();
  const Allocation rotated = tenant->CreateAllocation(MakeSpec(1)).value();
  const auto old_token = rotated.GetInfo().token;
  ASSERT_OK(client().UpdateTenant("alpha", {.rotate_credential = true}));
  const auto move_and_wait = [&] {
    const AllocationInfo moved = client().MoveAllocation(followed.GetId()).value().info;
    ASSERT_TRUE(WaitUntil([&] { return followed.GetInfo().revision >= moved.revision; }));
  };
  move_and_wait();
  ASSERT_OK(client().UpdateAllocation(rotated.GetId(), {.rotate_token = true}));
  move_and_wait();

  InjectFault(FaultKind::kKill, fmt::format("switch:{}", followed.GetInfo().switch_id));
  EXPECT_TRUE(WaitUntil([&] { return followed.IsLost(); }));
  EXPECT_EQ(rotated.GetInfo().token, old_token);
}

}  // namespace
}  // namespace capsule
