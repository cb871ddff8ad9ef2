// Authentication, tenants, idempotency, memory access and the audit log on a real cluster.
#include <absl/strings/str_split.h>

#include <latch>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "base/file.h"
#include "control_fixture.h"

namespace capsule {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

using ControlApiTest = ControlTest;

TEST_F(ControlApiTest, GivesANewTenantSafeDefaultsAndRefusesBadOnes) {
  ASSERT_OK_AND_ASSIGN(const TenantCredential created, client().PutTenant({.name = "alpha"}));
  EXPECT_EQ(created.tenant.max_packets_per_s, 300'000);
  EXPECT_EQ(created.tenant.allowed_networks, cluster().GetFleet().default_allowed_networks);
  for (const TenantInfo& bad : std::vector<TenantInfo>{
           {},
           {.name = "line\nbreak"},
           {.name = std::string(129, 'n')},
           {.name = "beta", .allowed_networks = {"10.0.0.0/33"}},
           {.name = "beta", .allowed_networks = std::vector<std::string>(9, "10.0.0.0/8")}}) {
    EXPECT_THAT(client().PutTenant(bad), HasCode(StatusCode::kInvalidArgument));
  }
  EXPECT_EQ(client().ListTenants().value().size(), 1);
  EXPECT_THAT(client().CreateAllocation(MakeSpec(10), {.tenant = "beta"}),
              HasCode(StatusCode::kNotFound));
}

TEST_F(ControlApiTest, HidesATenantsAllocationsFromOtherTenants) {
  const auto owner = Connect(CreateTenant({.name = "owner"}));
  const auto other = Connect(CreateTenant({.name = "other"}));
  ASSERT_OK_AND_ASSIGN(const Allocation allocation, owner->CreateAllocation(MakeSpec(100)));
  const AllocationId id = allocation.GetId();

  EXPECT_THAT(other->GetAllocation(id), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(other->ResizeAllocation(id, {5}), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(other->MoveAllocation(id), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(other->UpdateAllocation(id, {.rotate_token = true}), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(other->AccessMemory(id, {.epoch = 1, .snapshot = true}),
              HasCode(StatusCode::kNotFound));
  EXPECT_THAT(other->DeleteAllocation(id), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(other->ListAllocations().value(), IsEmpty());
  EXPECT_THAT(other->ListAllocations({.tenant = "owner"}), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(other->CreateAllocation(MakeSpec(1), {.tenant = "owner"}),
              HasCode(StatusCode::kPermissionDenied));
  EXPECT_EQ(owner->GetAllocation(id).value().spec.tables[0].row_count, 100);
  EXPECT_EQ(client().ListAllocations({.tenant = "owner"}).value().size(), 1);
}

TEST_F(ControlApiTest, ReservesOperatorCallsForTheOperator) {
  const auto tenant = Connect(CreateTenant({.name = "alpha"}));
  const auto is_denied = HasCode(StatusCode::kPermissionDenied);
  EXPECT_THAT(tenant->PutTenant({.name = "alpha"}), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(tenant->DeleteTenant("alpha"), is_denied);
  EXPECT_THAT(tenant->ListTenants(), is_denied);
  EXPECT_THAT(tenant->ChangeSwitch(SwitchAction::kDrain, {.id = 1}), is_denied);
  EXPECT_THAT(tenant->GetFleetStatus(), is_denied);
  EXPECT_THAT(tenant->VerifyFleet(), is_denied);
  EXPECT_THAT(tenant->RecoverFleet(), is_denied);
  EXPECT_THAT(Connect("wrong")->ListAllocations(), HasCode(StatusCode::kUnauthenticated));

  grpc::ClientContext without_credential;
  proto::AllocationList list;
  EXPECT_EQ(MakeStub(1)->ListAllocations(&without_credential, {}, &list).error_code(),
            grpc::StatusCode::UNAUTHENTICATED);
}

TEST_F(ControlApiTest, RevokesACredentialOnEveryReplicaBeforeAnswering) {
  const std::string old_credential = CreateTenant({.name = "alpha"});
  std::vector<std::unique_ptr<Client>> old_clients;
  for (uint32_t id = 1; id <= 3; ++id) {
    ASSERT_OK(old_clients.emplace_back(Connect(old_credential, id))->ListAllocations());
  }
  EXPECT_EQ(CreateTenant({.name = "alpha", .quota_words = 5000}), old_credential);
  ASSERT_OK_AND_ASSIGN(const auto rotated, client().PutTenant({.name = "alpha"}, true));
  for (const auto& old_client : old_clients) {
    EXPECT_THAT(old_client->ListAllocations(), HasCode(StatusCode::kUnauthenticated));
  }
  const auto new_client = Connect(rotated.credential);
  ASSERT_OK_AND_ASSIGN(const Allocation allocation, new_client->CreateAllocation(MakeSpec(1)));

  EXPECT_THAT(client().DeleteTenant("alpha"), HasCode(StatusCode::kFailedPrecondition));
  ASSERT_OK(new_client->DeleteAllocation(allocation.GetId()));
  ASSERT_OK(client().DeleteTenant("alpha"));
  EXPECT_OK(client().DeleteTenant("alpha"));
  EXPECT_THAT(client().DeleteTenant("never-created"), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(client().ListTenants().value(), IsEmpty());
  EXPECT_NE(client().PutTenant({.name = "alpha"}).value().tenant.id, rotated.tenant.id);
  EXPECT_THAT(new_client->ListAllocations(), HasCode(StatusCode::kUnauthenticated));
}

TEST_F(ControlApiTest, ReturnsTheFirstResultOfARepeatedCallOnAnyReplica) {
  proto::PutTenantRequest rotation;
  rotation.set_request_id(GenerateRequestId());
  rotation.mutable_tenant()->set_name("alpha");
  rotation.set_rotate_credential(true);
  const CallOptions options{.request_id = GenerateRequestId()};
  std::set<AllocationId> ids;
  std::set<std::string> credentials;
  for (uint32_t id = 1; id <= 3; ++id) {
    ids.insert(Connect("", id)->CreateAllocation(MakeSpec(10), options).value().GetId());
    proto::TenantCredential result;
    ASSERT_TRUE(MakeStub(id)->PutTenant(MakeContext().get(), rotation, &result).ok());
    credentials.insert(result.credential());
  }
  EXPECT_EQ(ids.size(), 1);
  EXPECT_EQ(credentials.size(), 1);

  rotation.clear_request_id();
  proto::TenantCredential result;
  EXPECT_THAT(MakeStub(1)->PutTenant(MakeContext().get(), rotation, &result).error_message(),
              HasSubstr("request_id"));
}

TEST_F(ControlApiTest, GivesConcurrentTenantsDistinctIds) {
  constexpr size_t kTenantsPerReplica = 200;
  std::vector<uint32_t> ids(3 * kTenantsPerReplica);
  std::latch done(std::ssize(ids));
  const std::array clients = {Connect("", 1), Connect("", 2), Connect("", 3)};
  for (size_t index = 0; index < ids.size(); ++index) {
    clients[index % 3]->PutTenantAsync({.name = std::to_string(index)}, false,
                                       [&, index](absl::StatusOr<TenantCredential> result) {
                                         if (result.ok()) ids[index] = result->tenant.id;
                                         done.count_down();
                                       });
  }
  done.wait();
  EXPECT_THAT(ids, Not(testing::Contains(0)));
  EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), ids.size());
}

TEST_F(ControlApiTest, LoadsAndSnapshotsTheWholeMemoryOfASwitch) {
  ASSERT_OK_AND_ASSIGN(const Allocation allocation,
                       client().CreateAllocation(MakeSpec(kStageWords, kStageCount)));
  MemoryAccess load{.epoch = 1};
  for (Word array = 0; array < kStageCount; ++array) {
    std::vector<Word>& words = load.load.emplace_back(kStageWords);
    std::iota(words.begin(), words.end(), array << 32);
  }
  ASSERT_OK(client().AccessMemory(allocation.GetId(), load));
  ASSERT_OK_AND_ASSIGN(const MemorySnapshot snapshot,
                       client().AccessMemory(allocation.GetId(), {.epoch = 1, .snapshot = true}));
  EXPECT_TRUE(snapshot.arrays == load.load);

  InjectFault(
      FaultKind::kKill,
      fmt::format("switch:{}", client().GetAllocation(allocation.GetId()).value().switch_id));
  EXPECT_THAT(client().AccessMemory(allocation.GetId(), {.epoch = 1, .snapshot = true}),
              HasCode(StatusCode::kDataLoss));
}

TEST_F(ControlApiTest, ReportsStatusAndChangesNothingWithoutAQuorum) {
  InjectFaultInto(FaultKind::kKill, {1, 2});
  const auto minority_client = Connect("", 3, std::chrono::seconds(2));
  ASSERT_TRUE(WaitUntil([&] {
    const absl::StatusOr<FleetInfo> fleet = minority_client->GetFleetStatus();
    return fleet.ok() && fleet->cells.size() == 1 && !fleet->cells[0].leader_id;
  }));
  EXPECT_THAT(minority_client->CreateAllocation(MakeSpec(1)), HasCode(StatusCode::kUnavailable));
}

TEST_F(ControlApiTest, AuditsChangesAndDenialsWithoutSecrets) {
  const std::string credential = Connect("", 2)->PutTenant({.name = "alpha"}).value().credential;
  const auto tenant = Connect(credential, 2);
  ASSERT_OK_AND_ASSIGN(const Allocation allocation, tenant->CreateAllocation(MakeSpec(1)));
  ASSERT_FALSE(tenant->ListTenants().ok());

  std::string text;
  ASSERT_TRUE(WaitUntil([&] {
    text = ReadFile(GetDataDirectory(2) / "audit.jsonl").value();
    return text.find("ListTenants") != std::string::npos && text.ends_with('\n');
  }));
  EXPECT_THAT(text, Not(HasSubstr(credential)));
  EXPECT_THAT(text, HasSubstr(std::to_string(allocation.GetId())));
  std::set<std::string> summaries;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const auto entry = nlohmann::json::parse(line.begin(), line.end());
    // An attempt that timed out has a line of its own.
    if (entry["status"] == "UNAVAILABLE") continue;
    summaries.insert(fmt::format("{} {} {}", entry.value("method", ""), entry.value("role", ""),
                                 entry.value("status", "")));
  }
  EXPECT_THAT(summaries,
              ElementsAre("CreateAllocation tenant OK", "ListTenants tenant PERMISSION_DENIED",
                          "PutTenant operator OK"));
}

}  // namespace
}  // namespace capsule
