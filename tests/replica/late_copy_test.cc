// Copies of control calls that arrive after the call has returned, and tenant calls that race.
#include <future>

#include "control_fixture.h"

namespace capsule {
namespace {

using absl::StatusCode;
using Stub = proto::Control::Stub;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class LateCopyTest : public ControlTest {
 protected:
  // Each call of the result sends a copy of `request` to the next replica.
  template <typename Request, typename Response>
  std::function<StatusCode()> MakeSender(grpc::Status (Stub::*method)(grpc::ClientContext*,
                                                                      const Request&, Response*),
                                         Request request,
                                         const std::string& request_id = GenerateRequestId()) {
    request.set_request_id(request_id);
    return [this, method, request, copy_count = 0U]() mutable {
      Response response;
      const auto stub = MakeStub(1 + copy_count++ % 3);
      return static_cast<StatusCode>(
          ((*stub).*method)(MakeContext().get(), request, &response).error_code());
    };
  }
};

TEST_F(LateCopyTest, TenantCallsKeepTheirFirstResult) {
  proto::DeleteTenantRequest deletion;
  deletion.set_name("alpha");
  proto::CreateTenantRequest creation;
  creation.set_name("alpha");
  proto::UpdateTenantRequest update;
  update.set_name("alpha");
  update.mutable_limits()->set_quota_words(1000);
  const std::vector<std::pair<std::function<StatusCode()>, StatusCode>> calls = {
      {MakeSender(&Stub::DeleteTenant, deletion), StatusCode::kNotFound},
      {MakeSender(&Stub::UpdateTenant, update), StatusCode::kNotFound},
      {MakeSender(&Stub::CreateTenant, creation), StatusCode::kOk},
      {MakeSender(&Stub::CreateTenant, creation), StatusCode::kAlreadyExists},
      {MakeSender(&Stub::UpdateTenant, update), StatusCode::kOk},
      {MakeSender(&Stub::DeleteTenant, deletion), StatusCode::kOk}};
  for (int round = 0; round < 2; ++round) {
    for (const auto& [send, expected] : calls) EXPECT_EQ(send(), expected);
    EXPECT_THAT(client().ListTenants().value(), IsEmpty());
  }
  ASSERT_OK(client().CreateTenant("alpha", {.quota_words = 5000}));
  for (const auto& [send, expected] : calls) EXPECT_EQ(send(), expected);
  EXPECT_EQ(client().ListTenants().value().at(0).quota_words, 5000);
}

TEST_F(LateCopyTest, ARequestIsRefusedOnceItsResultIsDropped) {
  ASSERT_OK(client().CreateTenant("alpha"));
  const AllocationId id = client().CreateAllocation(MakeSpec(1)).value().GetId();
  proto::AccessMemoryRequest clear;
  clear.set_allocation_id(id);
  clear.set_epoch(1);
  clear.set_clear(true);
  proto::DeleteTenantRequest deletion;
  deletion.set_name("alpha");
  const std::array senders = {MakeSender(&Stub::AccessMemory, clear),
                              MakeSender(&Stub::DeleteTenant, deletion)};
  for (const auto& send : senders) ASSERT_EQ(send(), StatusCode::kOk);
  for (int index = 0; index < 70; ++index)
    EXPECT_EQ(client().CreateTenant("alpha").ok(), index == 0);
  std::vector<std::promise<absl::Status>> loads(1100);
  for (auto& load : loads) {
    client().AccessMemoryAsync(id, {.epoch = 1, .load = {{42}}}, {},
                               [&load](const auto& result) { load.set_value(result.status()); });
  }
  for (auto& load : loads) EXPECT_OK(load.get_future().get());

  for (const auto& send : senders) EXPECT_EQ(send(), StatusCode::kUnknown);
  EXPECT_EQ(client().AccessMemory(id, {.epoch = 1, .snapshot = true}).value().arrays[0][0], 42);
  EXPECT_OK(client().UpdateTenant("alpha", {}));
}

TEST_F(LateCopyTest, ARequestThatOneReplicaRefusedDoesNotRunLater) {
  proto::CreateAllocationRequest creation;
  creation.set_tenant("alpha");
  proto::Table& table = *creation.mutable_spec()->add_tables();
  table.set_row_count(1);
  table.set_array_count(1);
  const auto send_creation = MakeSender(&Stub::CreateAllocation, creation);
  EXPECT_EQ(send_creation(), StatusCode::kNotFound);
  ASSERT_OK(client().CreateTenant("alpha", {.quota_words = 1000}));
  EXPECT_EQ(send_creation(), StatusCode::kNotFound);
  EXPECT_THAT(client().ListAllocations().value(), IsEmpty());

  const CallOptions refused{.tenant = "alpha", .request_id = GenerateRequestId()};
  EXPECT_THAT(client().CreateAllocation(MakeSpec(2000), refused),
              HasCode(StatusCode::kResourceExhausted));
  EXPECT_THAT(client().CancelRequest(refused.request_id, refused),
              HasCode(StatusCode::kFailedPrecondition));

  const AllocationId id =
      client().CreateAllocation(MakeSpec(1), {.tenant = "alpha"}).value().GetId();
  proto::DeleteTenantRequest deletion;
  deletion.set_name("alpha");
  const auto send_deletion = MakeSender(&Stub::DeleteTenant, deletion);
  EXPECT_EQ(send_deletion(), StatusCode::kFailedPrecondition);
  ASSERT_OK(client().DeleteAllocation(id));
  EXPECT_EQ(send_deletion(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(client().ListTenants().value().size(), 1);
}

TEST_F(LateCopyTest, OnlyANewCreateBringsBackTheDeletedDefaultTenant) {
  // The first call creates the tenant, and the others find it.
  std::vector<std::pair<CallOptions, AllocationId>> calls;
  for (const std::string& id : {GenerateRequestId(), GenerateRequestId()}) {
    const CallOptions options{.request_id = id};
    calls.emplace_back(options, client().CreateAllocation(MakeSpec(1), options).value().GetId());
    ASSERT_OK(client().DeleteAllocation(calls.back().second));
  }
  ASSERT_OK(client().DeleteTenant("default"));
  const std::string cancelled_id = GenerateRequestId();
  ASSERT_OK(client().CancelRequest(cancelled_id));

  for (const auto& [options, id] : calls) {
    EXPECT_EQ(client().CreateAllocation(MakeSpec(1), options).value().GetId(), id);
  }
  EXPECT_THAT(client().CreateAllocation(MakeSpec(1), {.request_id = cancelled_id}),
              HasCode(StatusCode::kCancelled));
  EXPECT_THAT(client().ListTenants().value(), IsEmpty());

  // More than the tenant's record has room for results.
  std::vector<std::promise<absl::Status>> creates(100);
  for (auto& create : creates) {
    client().CreateAllocationAsync(
        MakeSpec(1), {}, [&create](const auto& result) { create.set_value(result.status()); });
  }
  for (auto& create : creates) EXPECT_OK(create.get_future().get());
  EXPECT_EQ(client().GetTenant("default").value().quota_words, 0);
}

TEST_F(LateCopyTest, AClearThatPrecededItsAllocationOrEpochDoesNotRunLater) {
  const AllocationId id = client().CreateAllocation(MakeSpec(1)).value().GetId() + 1;
  proto::AccessMemoryRequest clear;
  clear.set_allocation_id(id);
  clear.set_clear(true);
  const auto expect_lasting_refusal = [&](uint32_t epoch, StatusCode code,
                                          const auto& begin_epoch) {
    clear.set_epoch(epoch);
    const auto send = MakeSender(&Stub::AccessMemory, clear);
    EXPECT_EQ(send(), code);
    begin_epoch();
    ASSERT_TRUE(WaitUntil([&] { return client().GetAllocation(id).value().epoch == epoch; }));
    ASSERT_OK(client().AccessMemory(id, {.epoch = epoch, .load = {{42}}}));
    EXPECT_EQ(send(), code);
    EXPECT_EQ(client().AccessMemory(id, {.epoch = epoch, .snapshot = true}).value().arrays[0][0],
              42);
  };
  expect_lasting_refusal(1, StatusCode::kNotFound, [&] {
    ASSERT_EQ(client().CreateAllocation(MakeSpec(1)).value().GetId(), id);
  });
  expect_lasting_refusal(2, StatusCode::kDataLoss, [&] {
    InjectFault(FaultKind::kKill,
                fmt::format("switch:{}", client().GetAllocation(id).value().switch_id));
  });
}

TEST_F(LateCopyTest, AStoredUpdateReachesTheSwitchesAlthoughItsReplicaCrashed) {
  const Allocation allocation = client().CreateAllocation(MakeSpec(1)).value();
  WaitForEveryMember();
  const uint32_t follower_id = cluster().ResolveTarget("allocator:leader").value().at(0).id % 3 + 1;
  const auto stub = MakeStub(follower_id);
  const std::jthread caller([&] {
    proto::UpdateTenantRequest request;
    request.set_request_id(GenerateRequestId());
    request.set_name("default");
    request.set_suspended(true);
    proto::TenantCredential response;
    stub->UpdateTenant(MakeContext().get(), request, &response);
  });
  // The replica tells the cells only after it has waited for the other replicas' caches.
  ASSERT_TRUE(WaitUntil([&] { return client().ListTenants().value().at(0).suspended; }));
  InjectFaultInto(FaultKind::kKill, {follower_id});
  const std::optional<Notice> notice = client().WaitForNotice(std::chrono::seconds(15));
  EXPECT_THAT(notice, testing::Optional(testing::Field(&Notice::kind, NoticeKind::kUnreachable)));
}

TEST_F(LateCopyTest, ConcurrentTenantCallsAreAtomic) {
  const auto first = Connect("", 1);
  const auto second = Connect("", 2);
  const auto race_calls = [&](const std::string& name) {
    auto other = std::async([&] { return second->CreateTenant(name); });
    const StatusCode code = first->CreateTenant(name).status().code();
    EXPECT_THAT((std::array{code, other.get().status().code()}),
                UnorderedElementsAre(StatusCode::kOk, StatusCode::kAlreadyExists));

    const auto rotate = [&] { return second->UpdateTenant(name, {.rotate_credential = true}); };
    other = std::async(rotate);
    EXPECT_OK(first->UpdateTenant(name, {.limits = {.quota_words = 1000}}));
    const std::string credential = other.get().value().credential;
    const TenantCredential current = first->UpdateTenant(name, {}).value();
    EXPECT_EQ(current.credential, credential);
    EXPECT_EQ(current.tenant.quota_words, 1000);

    other = std::async(rotate);
    EXPECT_OK(first->DeleteTenant(name));
  };
  std::vector<std::jthread> threads(8);
  for (int index = 0; std::jthread & thread : threads)
    thread = std::jthread(race_calls, std::to_string(index++));
  threads.clear();
  EXPECT_THAT(client().ListTenants().value(), IsEmpty());
}

}  // namespace
}  // namespace capsule
