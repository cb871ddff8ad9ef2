// What a running cluster does with a tenant's oversized requests, long lists and backlogs.
#include <latch>

#include "control_fixture.h"
#include "rpc/control_methods.h"

namespace capsule {
namespace {

using testing::HasSubstr;

// Switches 1 and 3 are in one cell, and 2 and 4 in the other.
SwitchId GetSwitchOfOtherCell(const AllocationInfo& info) { return 5 - info.switch_id; }

class TenantLimitsTest : public ControlTest {
 protected:
  LocalClusterOptions GetClusterOptions() const override { return {.cell_count = 2}; }

  // Each record has about 7 KB.
  void CreateLongRecords(const std::string& tenant, int count) {
    AllocationSpec spec = MakeSpec(1);
    spec.endpoints.assign(kMaxEndpoints, "127.100.100.100:10000");
    spec.allowed_racks = {0, 1, 2, 3};
    spec.allowed_racks.resize(1024, UINT32_MAX);
    constexpr int kBatchCallCount = 50;
    for (int batch = 0; batch < count / kBatchCallCount; ++batch) {
      std::latch done(kBatchCallCount);
      for (int index = 0; index < kBatchCallCount; ++index) {
        client().CreateAllocationAsync(spec, {.tenant = tenant},
                                       [&](const auto&) { done.count_down(); });
      }
      done.wait();
    }
  }
};

TEST_F(TenantLimitsTest, RefusesTooManyArraysWithoutAskingACell) {
  const auto context = MakeContext(CreateTenant({.name = "alpha"}));
  InjectFaultInto(FaultKind::kKill, {2, 3});
  proto::AccessMemoryRequest request;
  for (int index = 0; index < 100'000; ++index) request.add_load();
  proto::AccessMemoryResult result;
  const grpc::Status status = MakeStub(1)->AccessMemory(context.get(), request, &result);
  EXPECT_EQ(status.error_code(), grpc::StatusCode::INVALID_ARGUMENT);
  EXPECT_EQ(status.error_message(), "load has too many entries; the limit is 20");
}

TEST_F(TenantLimitsTest, ListsAndWatchesInPagesAcrossCellsOnEveryReplica) {
  constexpr int kCount = 1400;
  const std::string credential = CreateTenant({.name = "alpha"});
  CreateLongRecords("alpha", kCount);
  ASSERT_OK_AND_ASSIGN(const auto expected, client().ListAllocations());
  ASSERT_EQ(expected.size(), kCount);
  for (size_t index = 0; index < kCount; index += 200) {
    ASSERT_OK(client().MoveAllocation(expected[index].id, GetSwitchOfOtherCell(expected[index])));
  }
  for (const uint32_t replica_id : {1, 3}) {
    EXPECT_EQ(Connect("", replica_id)->ListAllocations().value().size(), kCount);
  }

  std::atomic<int> watched_count = 0;
  const auto tenant = Connect(credential, 3);
  tenant->WatchAllocations([&](const AllocationInfo&) { ++watched_count; });
  ASSERT_OK_AND_ASSIGN(const auto listed, tenant->ListAllocations());
  EXPECT_TRUE(std::ranges::equal(listed, expected, {}, &AllocationInfo::id, &AllocationInfo::id));
  EXPECT_TRUE(WaitUntil([&] { return watched_count >= kCount; }));

  proto::AllocationList list;
  const auto stub = MakeStub(3);
  EXPECT_THAT(stub->ListAllocations(MakeContext(credential).get(), {}, &list).error_message(),
              HasSubstr("exceeds the limit of 8388608 bytes; set `paged`"));
  EXPECT_EQ(stub->WatchAllocations(MakeContext(credential).get(), {})->Finish().error_code(),
            grpc::StatusCode::RESOURCE_EXHAUSTED);

  proto::ListAllocationsRequest every_tenant;
  every_tenant.set_paged(true);
  ASSERT_TRUE(stub->ListAllocations(MakeContext().get(), every_tenant, &list).ok());
  EXPECT_NE(list.next_after_id(), 0);
  EXPECT_LT(list.ByteSizeLong(), 1 << 20);
}

TEST_F(TenantLimitsTest, TheDefaultQuotaIsOneSwitchForEachCell) {
  ASSERT_OK_AND_ASSIGN(const TenantCredential created, client().CreateTenant("alpha"));
  EXPECT_EQ(created.tenant.quota_words, 2 * kDefaultQuotaWords);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(client().PutTenant({.name = "beta"}).value().tenant.quota_words,
              2 * kDefaultQuotaWords);
  }
  const auto tenant = Connect(created.credential);
  const AllocationSpec spec = MakeSpec(kStageWords, kStageCount);
  ASSERT_OK_AND_ASSIGN(const Allocation first, tenant->CreateAllocation(spec));
  ASSERT_OK(tenant->MoveAllocation(first.GetId(), GetSwitchOfOtherCell(first.GetInfo())));
  ASSERT_OK(tenant->CreateAllocation(spec));
  EXPECT_THAT(GetMessage(tenant->CreateAllocation(MakeSpec(1)).status()),
              HasSubstr("quota of 2621440 words"));
  ASSERT_OK(client().UpdateTenant("alpha", {.limits = {.quota_words = 0}}));
  EXPECT_OK(tenant->CreateAllocation(spec));
}

TEST_F(TenantLimitsTest, AWatchEndsAtItsTimeout) {
  const ClientOptions profile = cluster().GetClientOptions();
  rpc::ChannelOptions options;
  options.address = Address::Parse(profile.allocator_addresses.front()).value();
  options.tls_context = rpc::CreateClientTlsContext({profile.ca_certificate_pem, "", ""}).value();
  options.server_name = kAllocatorServerName;
  // As metadata, so that only the server enforces it.
  options.metadata = {{rpc::kAuthorizationKey, "Bearer " + profile.credential},
                      {"grpc-timeout", "300m"}};
  asio::io_context io_context;
  rpc::Channel channel(io_context, options);
  absl::Status result;
  channel.StartStream(
      rpc::kWatchAllocations, {}, [](const auto&) {},
      [&](const absl::Status& status) {
        result = status;
        io_context.stop();
      });
  io_context.run_for(std::chrono::seconds(15));
  EXPECT_THAT(result, HasCode(absl::StatusCode::kDeadlineExceeded));
}

}  // namespace
}  // namespace capsule
