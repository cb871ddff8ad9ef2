// The procedures of docs/store.md: backup, restore, replacement, a full disk and an external etcd.
#include <sched.h>
#include <sys/mount.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "base/file.h"
#include "control_fixture.h"
#include "etcd_probe.h"
#include "launcher/node_process.h"

namespace capsule {
namespace {

namespace fs = std::filesystem;
using absl::StatusCode;
using testing::ElementsAre;
using testing::HasSubstr;

class StoreOperationsTest : public ControlTest {
 protected:
  fs::path GetFleetPath() { return cluster().state_directory() / "fleet.toml"; }

  ProcessOptions MakeAllocatorCommand(const std::vector<std::string>& arguments) {
    ProcessOptions options;
    options.arguments = {CAPSULE_BINARY_DIRECTORY "/capsule-allocator", "--fleet", GetFleetPath()};
    options.arguments.insert(options.arguments.end(), arguments.begin(), arguments.end());
    return options;
  }

  CommandResult RunAllocator(const std::vector<std::string>& arguments) {
    return RunCommand(MakeAllocatorCommand(arguments)).value();
  }

  // Starts an allocator that the cluster has killed, with more arguments.
  void StartAllocator(uint32_t id, const std::vector<std::string>& arguments) {
    const NodeLaunchOptions options{GetFleetPath(), cluster().state_directory(),
                                    CAPSULE_BINARY_DIRECTORY, arguments};
    ASSERT_OK(processes_.emplace_back(MakeAllocatorId(id), options).Start());
  }

  std::string SaveBackup() {
    std::string path = cluster().state_directory() / "backup";
    EXPECT_EQ(RunAllocator({"--backup", path}).exit_code, 0);
    return path;
  }

  void RestoreBackup(const std::string& path) {
    InjectFaultInto(FaultKind::kWipeDisk, {1, 2, 3});
    for (uint32_t id = 1; id <= 3; ++id) StartAllocator(id, {"--restore", path});
  }

  void SaveFleet(const Fleet& fleet) {
    ASSERT_OK(WriteFileAtomically(GetFleetPath(), FormatFleet(fleet, GetFleetPath())));
  }

  std::deque<NodeProcess> processes_;
};

TEST_F(StoreOperationsTest, RestoresABackupWithNewEpochsAndUnusedIds) {
  const std::string credential = CreateTenant({.name = "alpha"});
  auto tenant = Connect(credential);
  std::vector<AllocationId> saved_ids(300);
  for (AllocationId& id : saved_ids) id = tenant->CreateAllocation(MakeSpec(10)).value().GetId();
  const std::string path = SaveBackup();
  const AllocationId later_id = tenant->CreateAllocation(MakeSpec(10)).value().GetId();

  RestoreBackup(path);
  EXPECT_THAT(tenant->CreateAllocation(MakeSpec(10)), HasCode(StatusCode::kFailedPrecondition));
  EXPECT_THAT(client().RecoverFleet().value(), ElementsAre(0));
  EXPECT_THAT(client().RecoverFleet().value(), ElementsAre());
  EXPECT_THAT(tenant->ListAllocations(), HasCode(StatusCode::kUnauthenticated));
  tenant = Connect(client().UpdateTenant("alpha", {}).value().credential);

  ASSERT_TRUE(WaitUntil([&] {
    return std::ranges::count(tenant->ListAllocations().value(), AllocationState::kServing,
                              &AllocationInfo::state) == std::ssize(saved_ids);
  }));
  EXPECT_GT(tenant->GetAllocation(saved_ids[0]).value().epoch, 1);
  EXPECT_THAT(tenant->GetAllocation(later_id), HasCode(StatusCode::kNotFound));
  EXPECT_GT(tenant->CreateAllocation(MakeSpec(10)).value().GetId(), later_id);
  EXPECT_THAT(client().VerifyFleet().value().problems, ElementsAre());
}

TEST_F(StoreOperationsTest, ARestoreRevivesNoCredentialOrTokenAlthoughTheSwitchesRestarted) {
  const std::string revoked = CreateTenant({.name = "alpha"});
  const AllocationId id = Connect(revoked)->CreateAllocation(MakeSpec(10)).value().GetId();
  const auto revoked_token = client().GetAllocation(id).value().token;
  const std::string path = SaveBackup();
  ASSERT_OK(client().UpdateTenant("alpha", {.rotate_credential = true}));
  const std::vector<NodeId> switches = InjectFault(FaultKind::kPowerOff, "switch:all");
  RestoreBackup(path);
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPowerOff, switches));
  EXPECT_THAT(Connect(revoked)->ListAllocations(), HasCode(StatusCode::kFailedPrecondition));
  ASSERT_OK(client().RecoverFleet(/*keep_credentials=*/false,
                                  {.accept_lost_tenant_changes = true, .confirm_clock = true}));
  EXPECT_THAT(Connect(revoked)->ListAllocations(), HasCode(StatusCode::kUnauthenticated));
  EXPECT_NE(client().GetAllocation(id).value().token, revoked_token);
}

TEST_F(StoreOperationsTest, ARecoveryRepeatsTheTenantChangesThatTheSwitchesRemember) {
  const auto rotated = Connect(CreateTenant({.name = "rotated"}));
  const auto suspended = Connect(CreateTenant({.name = "suspended"}));
  const auto deleted = Connect(CreateTenant({.name = "deleted"}));
  const AllocationId id = deleted->CreateAllocation(MakeSpec(10)).value().GetId();
  const std::string path = SaveBackup();
  ASSERT_OK(client().UpdateTenant("rotated", {.rotate_credential = true}));
  ASSERT_OK(client().UpdateTenant("suspended", {.suspended = true}));
  const auto added = Connect(CreateTenant({.name = "added", .quota_words = 1024}));
  ASSERT_OK(deleted->DeleteAllocation(id));
  ASSERT_OK(client().DeleteTenant("deleted"));

  RestoreBackup(path);
  ASSERT_OK(client().RecoverFleet(/*keep_credentials=*/true));
  EXPECT_THAT(rotated->ListAllocations(), HasCode(StatusCode::kUnauthenticated));
  EXPECT_THAT(suspended->CreateAllocation(MakeSpec(10)), HasCode(StatusCode::kPermissionDenied));
  EXPECT_THAT(client().GetTenant("deleted"), HasCode(StatusCode::kNotFound));
  EXPECT_THAT(added->ListAllocations().value(), ElementsAre());
  EXPECT_EQ(client().GetTenant("added").value().quota_words, 1024);
  EXPECT_TRUE(WaitUntil([&] { return absl::IsNotFound(client().GetAllocation(id).status()); }));
}

TEST_F(StoreOperationsTest, AHaltedCellClaimsNoCompleteListOfItsAllocations) {
  CreateTenant({.name = "alpha"});
  const std::string path = SaveBackup();
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(client().CreateAllocation(MakeSpec(10), {.tenant = "alpha"}));
  }
  RestoreBackup(path);
  EXPECT_THAT(client().ListAllocations(), HasCode(StatusCode::kFailedPrecondition));
  EXPECT_THAT(client().DeleteTenant("alpha"), HasCode(StatusCode::kFailedPrecondition));

  WaitForEveryMember();
  const auto stub = MakeStub(1);
  const auto context = MakeContext();
  const auto reader = stub->WatchAllocations(context.get(), {});
  proto::AllocationList list;
  ASSERT_TRUE(reader->Read(&list));
  EXPECT_FALSE(list.complete());
  ASSERT_OK(client().RecoverFleet());
  while (reader->Read(&list)) EXPECT_FALSE(list.complete());
  EXPECT_EQ(reader->Finish().error_code(), grpc::StatusCode::UNAVAILABLE);
  const auto next_context = MakeContext();
  const auto next_reader = stub->WatchAllocations(next_context.get(), {});
  ASSERT_TRUE(next_reader->Read(&list));
  EXPECT_TRUE(list.complete());
}

TEST_F(StoreOperationsTest, RefusesADamagedBackupAndARestoreIntoAStoreInUse) {
  const std::string path = SaveBackup();
  EXPECT_THAT(RunAllocator({"--id", "1", "--data-directory", GetDataDirectory(1)}).output,
              HasSubstr("another allocator uses"));
  WaitForEveryMember();
  InjectFaultInto(FaultKind::kKill, {1});
  const std::vector<std::string> restore = {
      "--id", "1", "--data-directory", GetDataDirectory(1), "--restore", path};
  EXPECT_THAT(RunAllocator(restore).output, HasSubstr("--restore needs an empty store"));
  fs::resize_file(path, fs::file_size(path) - 1);
  const CommandResult result = RunAllocator(restore);
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("is damaged"));
}

TEST_F(StoreOperationsTest, GrantsNothingWhenEveryDiskIsLostButTheSwitchesRun) {
  for (int index = 0; index < 20; ++index) ASSERT_OK(client().CreateAllocation(MakeSpec(10)));
  InjectFaultInto(FaultKind::kWipeDisk, {1, 2, 3});
  Restart({1, 2, 3});
  EXPECT_THAT(client().CreateAllocation(MakeSpec(10)), HasCode(StatusCode::kFailedPrecondition));
}

TEST_F(StoreOperationsTest, StartsOnTheOperatorsWordWhenAnAllocatorNeverReturns) {
  const AllocationId id = client().CreateAllocation(MakeSpec(10)).value().GetId();
  WaitForEveryMember();
  std::vector<NodeId> switches = InjectFault(FaultKind::kPowerOff, "all");
  std::erase_if(switches, [](NodeId node) { return node.role == NodeRole::kAllocator; });
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, switches));
  for (const uint32_t allocator_id : {2, 3})
    StartAllocator(allocator_id, {"--trust-data-directory"});
  EXPECT_OK(client().GetAllocation(id));
}

TEST_F(StoreOperationsTest, AMemberWithWritesThatTheOperatorGaveUpRejoinsWithoutThem) {
  WaitForEveryMember();
  InjectFaultInto(FaultKind::kKill, {3});
  CreateTenant({.name = "abandoned"});
  std::vector<NodeId> switches = InjectFault(FaultKind::kPowerOff, "switch:all");
  InjectFaultInto(FaultKind::kKill, {1});
  InjectFaultInto(FaultKind::kWipeDisk, {2});
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, switches));
  for (const uint32_t id : {2, 3}) StartAllocator(id, {"--trust-data-directory"});
  CreateTenant({.name = "kept"});
  Restart({1});
  ASSERT_TRUE(WaitForLog(1, "has caught up and now votes"));
  processes_.pop_back();
  EXPECT_THAT(Connect("", 1)->ListTenants().value(),
              ElementsAre(testing::Field(&TenantInfo::name, "kept")));
}

TEST_F(StoreOperationsTest, UsesNoTenantRecordOfARolledBackStore) {
  const std::string revoked = CreateTenant({.name = "alpha"});
  WaitForEveryMember();
  for (uint32_t id = 1; id <= 3; ++id) ASSERT_OK(cluster().SaveDisk(MakeAllocatorId(id)));
  ASSERT_OK(client().DeleteTenant("alpha"));
  InjectFaultInto(FaultKind::kRestoreDisk, {1, 2, 3});
  const std::vector<NodeId> switches = InjectFault(FaultKind::kPause, "switch:all");
  Restart({1, 2, 3});
  ASSERT_TRUE(WaitUntil([&] {
    return client().GetFleetStatus().value().cells.at(0).wait_reason.find(
               "`capsule switch remove ID --force`") != std::string::npos;
  }));
  constexpr std::chrono::milliseconds kTimeout(600);
  EXPECT_FALSE(Connect(revoked, 0, kTimeout)->ListAllocations().ok());
  EXPECT_FALSE(Connect("", 0, kTimeout)->ListTenants().ok());

  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kPause, switches));
  EXPECT_THAT(Connect(revoked)->ListAllocations(), HasCode(StatusCode::kFailedPrecondition));
  EXPECT_THAT(client().ListTenants(), HasCode(StatusCode::kFailedPrecondition));

  ASSERT_OK(client().RecoverFleet());
  EXPECT_THAT(Connect(revoked)->ListAllocations(), HasCode(StatusCode::kUnauthenticated));
  ASSERT_OK_AND_ASSIGN(const auto reissued,
                       client().PutTenant({.name = "alpha"}, /*rotate_credential=*/true));
  ASSERT_OK(client().RecoverFleet());
  EXPECT_OK(Connect(reissued.credential)->ListAllocations());
}

TEST_F(StoreOperationsTest, IgnoresEtcdVariablesInItsEnvironment) {
  WaitForEveryMember();
  InjectFaultInto(FaultKind::kKill, {1});
  ProcessOptions options =
      MakeAllocatorCommand({"--id", "1", "--data-directory", GetDataDirectory(1)});
  options.environment = {"ETCD_NAME=other"};
  options.log_path = cluster().GetLogPath(MakeAllocatorId(1));
  ASSERT_OK_AND_ASSIGN(const auto process, ChildProcess::Start(options));
  ASSERT_TRUE(WaitForLog(1, "the etcd member serves", 2));
  EXPECT_EQ(CountLogMatches(1, "etcd exited"), 0);
}

class SmallQuotaTest : public StoreOperationsTest {
 protected:
  LocalClusterOptions GetClusterOptions() const override {
    return {.allocator_arguments = {"--store-quota-mib=2"}};
  }

  // Writes to `key_count` keys in turn, until etcd refuses.
  void ExceedQuota(int key_count) {
    int write_count = 0;
    ASSERT_TRUE(WaitUntil([&] {
      etcdserverpb::TxnRequest request;
      etcdserverpb::PutRequest& put = *request.add_success()->mutable_request_put();
      put.set_key(fmt::format("filler/{}", write_count++ % key_count));
      put.set_value(std::string(200'000, 'x'));
      return absl::IsResourceExhausted(
          CallEtcdMember(cluster().GetFleet(), 1, store::kTxnMethod, request).status());
    }));
  }
};

TEST_F(SmallQuotaTest, ResumesByItselfWhenHistoryFilledTheDatabase) {
  ExceedQuota(/*key_count=*/1);
  EXPECT_OK(client().CreateAllocation(MakeSpec(10)));
}

TEST_F(SmallQuotaTest, ReportsAFullDatabaseAndResumesWithAHigherQuota) {
  const AllocationId id = client().CreateAllocation(MakeSpec(10)).value().GetId();
  ExceedQuota(/*key_count=*/1000);
  ASSERT_TRUE(WaitForStoreProblem(1, "--store-quota-mib"));
  InjectFaultInto(FaultKind::kKill, {1, 2, 3});
  for (const uint32_t allocator_id : {1, 2, 3}) StartAllocator(allocator_id, {});
  EXPECT_OK(client().ResizeAllocation(id, {20}));
  EXPECT_TRUE(WaitUntil([&] { return client().GetFleetStatus().value().store_problems.empty(); }));
}

TEST_F(StoreOperationsTest, ReplacesAReplicaAtAnotherAddress) {
  ChurnWorkload workload(cluster().GetClientOptions());
  WaitForEveryMember();
  InjectFaultInto(FaultKind::kWipeDisk, {3});
  Fleet fleet = cluster().GetFleet();
  const Address old_address = fleet.allocators[2].api_address;
  fleet.allocators[2] = MakeAllocatorConfig(3, {old_address.ip, uint16_t(old_address.port + 100)});
  SaveFleet(fleet);
  Restart({3});
  // The next leader may be allocator 3, whose new address is not in the fleet file that 2 has read.
  for (const uint32_t id : {1, 2}) {
    WaitForEveryMember();
    InjectFaultInto(FaultKind::kKill, {id});
    workload.WaitForChanges();
    Restart({id});
  }
  workload.StopAndVerify();
}

TEST_F(StoreOperationsTest, TheEtcdLeaderFollowsTheLeaderOfTheOnlyCell) {
  const Fleet fleet = cluster().GetFleet();
  for (int round = 0; round < 3; ++round) {
    uint32_t leader_id = 0;
    ASSERT_TRUE(WaitUntil([&] {
      const auto leader = cluster().ResolveTarget("allocator:leader");
      if (!leader.ok()) return false;
      leader_id = leader->at(0).id;
      const auto status = GetEtcdStatus(fleet, leader_id);
      return status.ok() && status->leader() == status->header().member_id();
    })) << "round "
        << round;
    WaitForEveryMember();
    InjectFaultInto(FaultKind::kKill, {leader_id});
    Restart({leader_id});
  }
}

TEST_F(StoreOperationsTest, StopsItsEtcdMemberAndExitsOnSigterm) {
  WaitForEveryMember();
  InjectFaultInto(FaultKind::kKill, {1});
  StartAllocator(1, {});
  ASSERT_TRUE(WaitForLog(1, "the etcd member serves", 2));
  const NodeStatus status = processes_[0].GetStatus();
  ASSERT_EQ(kill(status.pid, SIGTERM), 0);
  ASSERT_TRUE(WaitUntil([&] { return !processes_[0].IsAlive(); }));
  EXPECT_EQ(processes_[0].GetUnexpectedExitCode(), 0);
  EXPECT_NE(kill(status.etcd_pid, 0), 0);
}

TEST_F(StoreOperationsTest, WorksWithAnExternalEtcd) {
  // To allocator 1, the member that allocator 2 runs is an external etcd.
  const AllocationId id = client().CreateAllocation(MakeSpec(10)).value().GetId();
  WaitForEveryMember();
  InjectFaultInto(FaultKind::kWipeDisk, {1});
  Fleet fleet = cluster().GetFleet();
  // No member runs at the second endpoint.
  fleet.external_etcd = {
      {fleet.allocators[1].etcd_client_address, fleet.allocators[0].etcd_client_address},
      LoadAllocatorSecrets(fleet.secrets_directory).value().etcd};
  SaveFleet(fleet);
  Restart({1});
  const auto external_client = Connect("", 1);
  ASSERT_OK(external_client->PutTenant({.name = "alpha"}));
  EXPECT_OK(external_client->ResizeAllocation(id, {20}));
  EXPECT_FALSE(fs::exists(GetDataDirectory(1) / "etcd"));
}

// Mounts a small file system that only this process and its children see.
class SmallDisk {
 public:
  explicit SmallDisk(fs::path path) : path_(std::move(path)) {
    is_mounted_ = mount("tmpfs", path_.c_str(), "tmpfs", 0, "size=256m,mode=0700") == 0;
  }
  ~SmallDisk() {
    if (is_mounted_) umount2(path_.c_str(), MNT_DETACH);
  }

  bool is_mounted() const { return is_mounted_; }

  void Fill() const {
    std::ofstream file(path_ / "filler");
    for (const std::string block(4096, 'x'); file << block << std::flush;) {
    }
  }
  void Free() const { fs::remove(path_ / "filler"); }

 private:
  fs::path path_;
  bool is_mounted_ = false;
};

// Runs before the first test, while the process has one thread.
class PrivateMountEnvironment : public testing::Environment {
 public:
  void SetUp() override {
    is_private = EnterPrivateNetwork().ok() && unshare(CLONE_NEWNS) == 0 &&
                 mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
  }

  bool is_private = false;
};

const auto* const kMounts = static_cast<PrivateMountEnvironment*>(
    testing::AddGlobalTestEnvironment(new PrivateMountEnvironment));

TEST_F(StoreOperationsTest, CarriesOnWhileOneDiskIsFullAndRejoinsAfterwards) {
  if (!kMounts->is_private) GTEST_SKIP() << "the kernel refuses a private mount namespace";
  WaitForEveryMember();
  InjectFaultInto(FaultKind::kKill, {2});
  const SmallDisk disk(GetDataDirectory(2));
  ASSERT_TRUE(disk.is_mounted());
  Restart({2});
  WaitForEveryMember();

  ChurnWorkload workload(cluster().GetClientOptions());
  disk.Fill();
  ASSERT_TRUE(WaitForLog(2, "holding back the etcd member: the disk of"));
  EXPECT_TRUE(WaitForStoreProblem(2, "free some space"));
  workload.WaitForChanges();
  // It still answers reads, but cannot write the audit record of a change.
  EXPECT_OK(Connect("", 2)->ListTenants());
  // The last page of the log may have room for some lines. A change succeeds only if it has one.
  const auto read_log = [&] { return ReadFile(GetDataDirectory(2) / "audit.jsonl").value(); };
  for (int index = 0;; ++index) {
    const std::string name = fmt::format("beta-{}-", index);
    if (!Connect("", 2)->PutTenant({.name = name}).ok()) break;
    ASSERT_THAT(read_log(), testing::HasSubstr(name));
    ASSERT_LT(index, 32);
  }
  EXPECT_OK(Connect("", 1)->PutTenant({.name = "alpha"}));
  disk.Free();
  ASSERT_TRUE(WaitForLog(2, "the etcd member serves", 3));
  InjectFaultInto(FaultKind::kKill, {1});
  workload.WaitForChanges();
  workload.StopAndVerify();
}

}  // namespace
}  // namespace capsule
