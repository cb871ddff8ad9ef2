// A fleet of three cells of two switches each.
#include <future>
#include <set>

#include "base/file.h"
#include "control_fixture.h"

namespace capsule {
namespace {

using absl::StatusCode;

constexpr uint32_t kCellCount = 3;
constexpr uint32_t kSwitchesPerCell = 2;

AllocationSpec MakeWholeSwitchSpec() { return MakeSpec(kStageWords, kStageCount); }
uint32_t GetCell(SwitchId id) { return (id - 1) % kCellCount; }

class MultiCellTest : public ControlTest {
 protected:
  LocalClusterOptions GetClusterOptions() const override {
    constexpr uint32_t kSwitchCount = kCellCount * kSwitchesPerCell;
    return {.switch_count = kSwitchCount, .rack_count = kSwitchCount, .cell_count = kCellCount};
  }

  std::vector<AllocationId> FillSwitches(uint32_t switch_count) {
    std::vector<AllocationId> ids(switch_count);
    for (uint32_t index = 0; index < switch_count; ++index) {
      last_fill_id_ = GenerateRequestId();
      const CallOptions options{.request_id = last_fill_id_};
      ids[index] = client().CreateAllocation(MakeWholeSwitchSpec(), options).value().GetId();
    }
    return ids;
  }

  uint32_t FindCell(AllocationId id) {
    return GetCell(client().GetAllocation(id).value().switch_id);
  }

  // Starts a create call that waits for memory, and returns once it is in a queue.
  std::future<absl::StatusOr<Allocation>> QueueCreate(Client& creator,
                                                      const std::string& request_id,
                                                      const std::string& tenant = "") {
    auto result = std::async(std::launch::async, [&creator, request_id, tenant] {
      return creator.CreateAllocation(
          MakeWholeSwitchSpec(),
          {.tenant = tenant, .request_id = request_id, .queue_timeout = std::chrono::seconds(30)});
    });
    EXPECT_TRUE(WaitUntil([&] {
      return std::ranges::count(client().GetFleetStatus().value().cells, 1U,
                                &CellInfo::queued_request_count) == 1;
    }));
    return result;
  }

  std::string last_fill_id_;
};

TEST_F(MultiCellTest, OneClientCallsTheLeaderOfEachCell) {
  const FleetInfo fleet = client().GetFleetStatus().value();
  std::set<uint32_t> cells;
  for (const AllocationId id : FillSwitches(kCellCount * kSwitchesPerCell)) {
    if (!cells.insert(FindCell(id)).second) continue;
    const auto audit_path =
        GetDataDirectory(fleet.cells.at(FindCell(id)).leader_id.value_or(0)) / "audit.jsonl";
    std::vector<std::string> request_ids;
    EXPECT_TRUE(WaitUntil([&] {
      request_ids.push_back(GenerateRequestId());
      EXPECT_OK(client().ResizeAllocation(id, {1}, {.request_id = request_ids.back()}));
      const std::string records = ReadFile(audit_path).value();
      return std::ranges::any_of(request_ids, [&](const std::string& request_id) {
        return records.find(request_id) != std::string::npos;
      });
    }));
  }
  EXPECT_EQ(cells.size(), kCellCount);
}

TEST_F(MultiCellTest, AReplicaThatForwardsAChangeNamesTheLeader) {
  const AllocationId id = client().CreateAllocation(MakeSpec(1)).value().GetId();
  const uint32_t leader_id =
      client().GetFleetStatus().value().cells.at(FindCell(id)).leader_id.value_or(0);
  const Address leader_address = cluster().GetFleet().FindAllocator(leader_id).value().api_address;
  for (uint32_t replica_id = 1; replica_id <= 3; ++replica_id) {
    proto::ResizeAllocationRequest request;
    request.set_request_id(GenerateRequestId());
    request.set_allocation_id(id);
    request.add_row_counts(1 + replica_id);
    const auto context = MakeContext();
    proto::ChangeResult result;
    ASSERT_TRUE(MakeStub(replica_id)->ResizeAllocation(context.get(), request, &result).ok());
    const auto& trailers = context->GetServerTrailingMetadata();
    ASSERT_EQ(trailers.count("capsule-leader"), replica_id == leader_id ? 0 : 1);
    if (replica_id == leader_id) continue;
    EXPECT_EQ(trailers.find("capsule-leader")->second, leader_address.ToString());
  }
}

TEST_F(MultiCellTest, DeletesAnAllocationThatIsGrantedAfterItsTenantWasDeleted) {
  const std::vector<AllocationId> ids = FillSwitches(kCellCount * kSwitchesPerCell);
  // A client of several replicas would repeat the waiting call on another, which refuses it.
  const std::unique_ptr<Client> creator = Connect("", 1);
  for (const bool reuses_name : {false, true}) {
    CreateTenant({.name = "alpha"});
    auto queued = QueueCreate(*creator, GenerateRequestId(), "alpha");
    ASSERT_OK(client().DeleteTenant("alpha"));
    if (reuses_name) CreateTenant({.name = "alpha"});
    ASSERT_OK(client().DeleteAllocation(*std::ranges::find_if(ids, [&](AllocationId id) {
      const auto info = client().GetAllocation(id);
      return info.ok();
    })));
    EXPECT_THAT(queued.get(), HasCode(StatusCode::kUnknown));
    EXPECT_TRUE(
        WaitUntil([&] { return client().ListAllocations().value().size() == ids.size() - 1; }));
    ASSERT_TRUE(WaitUntil([&] { return client().CreateAllocation(MakeWholeSwitchSpec()).ok(); }));
  }
  EXPECT_EQ(client().ListAllocations().value().size(), ids.size());
}

TEST_F(MultiCellTest, FallsOverToOtherCellsAndRepeatsTheSamePath) {
  const std::vector<AllocationId> ids = FillSwitches(kCellCount * kSwitchesPerCell);
  EXPECT_THAT(client().CreateAllocation(MakeSpec(1)), HasCode(StatusCode::kResourceExhausted));
  // The home cell has room again, yet a repeated call must not be granted there.
  ASSERT_OK(client().DeleteAllocation(ids[0]));
  InjectFault(FaultKind::kKill, "allocator:leader");
  ASSERT_OK_AND_ASSIGN(
      const Allocation repeated,
      client().CreateAllocation(MakeWholeSwitchSpec(), {.request_id = last_fill_id_}));
  EXPECT_EQ(repeated.GetId(), ids[5]);
  EXPECT_EQ(client().ListAllocations().value().size(), ids.size() - 1);
}

TEST_F(MultiCellTest, QueuesAfterEveryCellHasRefusedAndCancels) {
  const std::vector<AllocationId> ids = FillSwitches(kCellCount * kSwitchesPerCell);
  const std::string cancelled_id = GenerateRequestId();
  auto cancelled = QueueCreate(client(), cancelled_id);
  ASSERT_OK(client().CancelRequest(cancelled_id));
  EXPECT_THAT(cancelled.get(), HasCode(StatusCode::kCancelled));

  const std::string granted_id = GenerateRequestId();
  auto granted = QueueCreate(client(), granted_id);
  ASSERT_OK(client().DeleteAllocation(ids[0]));
  EXPECT_OK(granted.get());
  EXPECT_THAT(client().CancelRequest(granted_id), HasCode(StatusCode::kFailedPrecondition));
}

TEST_F(MultiCellTest, MovesThroughEveryCellWithTheContentsIntact) {
  const AllocationId id = client().CreateAllocation(MakeSpec(3)).value().GetId();
  const std::vector<std::vector<Word>> contents = {{7, 8, 9}};
  ASSERT_OK(client().AccessMemory(id, {.epoch = 1, .load = contents}));
  const uint32_t home_cell = FindCell(id);
  for (uint32_t step = 1; step <= kCellCount; ++step) {
    const SwitchId destination = (home_cell + step) % kCellCount + 1;
    ASSERT_OK_AND_ASSIGN(const AllocationChange change, client().MoveAllocation(id, destination));
    EXPECT_EQ(change.info.switch_id, destination);
    EXPECT_EQ(client().AccessMemory(id, {.epoch = 1, .snapshot = true}).value().arrays, contents);
    EXPECT_EQ(client().ListAllocations().value().size(), 1);
  }
  EXPECT_THAT(client().MoveAllocation(id, 99), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(client().GetAllocation(id | (AllocationId{9} << 48)), HasCode(StatusCode::kNotFound));
}

TEST_F(MultiCellTest, GrowsIntoAnotherCellWhenItsOwnIsFull) {
  const AllocationSpec half_switch = MakeSpec(kStageWords / 2, kStageCount);
  const auto create_on = [&](SwitchId switch_id) {
    const AllocationId id = client().CreateAllocation(half_switch).value().GetId();
    EXPECT_OK(client().MoveAllocation(id, switch_id));
    return id;
  };
  const AllocationId id = create_on(1);
  for (const SwitchId switch_id : {1, 2, 2}) create_on(switch_id);
  const uint32_t home_cell = FindCell(id);
  ASSERT_OK_AND_ASSIGN(const AllocationChange change, client().ResizeAllocation(id, {kStageWords}));
  EXPECT_NE(GetCell(change.info.switch_id), home_cell);
  EXPECT_EQ(change.info.epoch, 1);
}

TEST_F(MultiCellTest, EnforcesAQuotaOverEveryCell) {
  const auto tenant = Connect(CreateTenant({.name = "alpha"}));
  const AllocationId home_id = tenant->CreateAllocation(MakeSpec(128)).value().GetId();
  const AllocationId remote_id = tenant->CreateAllocation(MakeSpec(640)).value().GetId();
  const SwitchId remote_switch = (FindCell(home_id) + 1) % kCellCount + 1;
  ASSERT_OK(tenant->MoveAllocation(remote_id, remote_switch));
  ASSERT_OK(client().PutTenant({.name = "alpha", .quota_words = 1280}));

  const auto is_refused = HasCode(StatusCode::kResourceExhausted);
  EXPECT_THAT(tenant->CreateAllocation(MakeSpec(513)), is_refused);
  EXPECT_THAT(client().ResizeAllocation(home_id, {641}), is_refused);
  EXPECT_OK(tenant->ResizeAllocation(home_id, {640}));
  EXPECT_THAT(tenant->ResizeAllocation(remote_id, {641}), is_refused);
  EXPECT_OK(tenant->ResizeAllocation(remote_id, {512}));
  EXPECT_OK(tenant->ResizeAllocation(remote_id, {640}));
  EXPECT_THAT(tenant->CreateAllocation(MakeSpec(1)), is_refused);
  EXPECT_OK(tenant->MoveAllocation(home_id, remote_switch));
}

TEST_F(MultiCellTest, AChangedQuotaDoesNotChangeTheOutcomeOfARepeatedCreate) {
  constexpr uint64_t kQuotaWords = uint64_t{kSwitchesPerCell} * kStageCount * kStageWords;
  const auto tenant = Connect(CreateTenant({.name = "alpha", .quota_words = kQuotaWords}));
  const auto create = [&](const std::string& request_id) {
    return tenant->CreateAllocation(MakeWholeSwitchSpec(), {.request_id = request_id});
  };
  for (uint32_t index = 0; index < kSwitchesPerCell; ++index) ASSERT_OK(create(""));
  const std::string refused_id = GenerateRequestId();
  const std::string granted_id = GenerateRequestId();
  EXPECT_THAT(create(refused_id), HasCode(StatusCode::kResourceExhausted));
  ASSERT_OK(client().UpdateTenant("alpha", {.limits = {.quota_words = 0}}));
  EXPECT_THAT(create(refused_id), HasCode(StatusCode::kResourceExhausted));

  ASSERT_OK_AND_ASSIGN(const Allocation granted, create(granted_id));
  ASSERT_OK(client().UpdateTenant("alpha", {.limits = {.quota_words = kQuotaWords}}));
  ASSERT_OK_AND_ASSIGN(const Allocation repeated, create(granted_id));
  EXPECT_EQ(repeated.GetId(), granted.GetId());
}

TEST_F(MultiCellTest, RefusesTheIdOfASwitchOfAnotherCell) {
  ASSERT_OK_AND_ASSIGN(const SwitchInfo drained,
                       client().ChangeSwitch(SwitchAction::kDrain, {.id = 6}));
  EXPECT_EQ(drained.spec.cell, 2);
  SwitchRegistration duplicate = drained.spec;
  duplicate.cell = 0;
  EXPECT_THAT(client().ChangeSwitch(SwitchAction::kAdd, duplicate),
              HasCode(StatusCode::kAlreadyExists));
  duplicate = {
      .id = 7, .cell = kMaxCellCount, .data_address = "127.0.0.1:1", .node_address = "127.0.0.1:2"};
  EXPECT_THAT(client().ChangeSwitch(SwitchAction::kAdd, duplicate),
              HasCode(StatusCode::kInvalidArgument));
}

TEST_F(MultiCellTest, SurvivesARollingRestartWithoutErrors) {
  ChurnWorkload workload(cluster().GetClientOptions());
  for (uint32_t id = 1; id <= 3; ++id) {
    WaitForEveryMember();
    InjectFaultInto(FaultKind::kKill, {id});
    workload.WaitForChanges();
    Restart({id});
  }
  workload.StopAndVerify();
}

}  // namespace
}  // namespace capsule
