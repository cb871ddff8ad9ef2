// The services against their models on real processes.
#include <csignal>
#include <future>
#include <set>

#include "capsule/services/sizing.h"
#include "services/cache_workload.h"
#include "services/count_workload.h"
#include "services/flow_workload.h"
#include "support/cluster_fixture.h"

namespace capsule::services {
namespace {

class ServicesClusterTest : public ClusterTest {
 protected:
  void Create(const absl::StatusOr<std::vector<TableSpec>>& tables,
              const std::vector<Address>& endpoints = {}) {
    AllocationSpec spec = {.tables = tables.value()};
    for (const Address& address : endpoints) spec.endpoints.push_back(address.ToString());
    allocation_ = client().CreateAllocation(spec).value();
  }

  std::vector<Word> Resize(uint64_t word_count) {
    const auto row_counts = GetRowCounts(allocation_.GetInfo().spec.tables, word_count).value();
    return client().ResizeAllocation(allocation_.GetId(), row_counts).value().evicted_key_hashes;
  }

  void Move() { ASSERT_TRUE(client().MoveAllocation(allocation_.GetId()).value().moved); }

  Allocation allocation_;
  std::mt19937_64 random_{1};
};

TEST_F(ServicesClusterTest, CacheStaysLinearizableAcrossResizesMovesAndACrash) {
  const auto store = std::make_shared<HistoryStore>();
  ASSERT_OK_AND_ASSIGN(const auto server, CacheServer::Start(kAnyLoopbackPort));
  Create(Cache::MakeTables(10000), {server->GetAddress()});
  ASSERT_OK(server->Serve(allocation_, store));
  CacheWorkload workload(allocation_, *store, 2000);
  for (int round = 0; round < 24; ++round) {
    workload.WaitForProgress(2000);
    Resize(1000 + random_() % 60000);
    if (round % 3 == 0) Move();
  }
  EXPECT_FALSE(allocation_.IsLost());

  InjectFault(FaultKind::kPowerOff, fmt::format("switch:{}", allocation_.GetInfo().switch_id));
  ASSERT_TRUE(WaitUntil([&] { return allocation_.IsLost(); }));
  allocation_.AdoptEpoch(allocation_.GetEpoch() + 1);
  const uint64_t hit_count = workload.hit_count();
  workload.WaitForProgress(5000);
  EXPECT_GT(workload.hit_count(), hit_count + 500);
}

TEST_F(ServicesClusterTest, CacheKeepsItsHitsAcrossGrowthAndMoves) {
  ASSERT_OK_AND_ASSIGN(const auto server, CacheServer::Start(kAnyLoopbackPort));
  Create(Cache::MakeTables(19 * 500), {server->GetAddress()});
  ASSERT_OK(server->Serve(allocation_, std::make_shared<MemoryStore>()));
  ASSERT_OK_AND_ASSIGN(const auto channel, Channel::Open({.timeout = std::chrono::seconds(5)}));
  const auto count_misses = [&](double admission_probability) {
    Cache cache = Cache::Open(allocation_, {admission_probability, 0}).value();
    const uint64_t read_count = server->GetCounters(allocation_.GetId()).reads;
    for (int key = 0; key < 500; ++key) EXPECT_OK(cache.Get(*channel, std::to_string(key)));
    return server->GetCounters(allocation_.GetId()).reads - read_count;
  };
  count_misses(1);
  count_misses(0);
  const uint64_t miss_count = count_misses(0);
  EXPECT_LT(miss_count, 250);
  for (const uint64_t row_count : {700, 1500, 9000}) {
    Resize(19 * row_count);
    Move();
    EXPECT_LE(count_misses(0), miss_count + 5) << "resent reads are counted twice, but few are";
  }
}

TEST_F(ServicesClusterTest, FlowsKeepTheirBackendAcrossResizesMovesAndPoolChanges) {
  EchoBackends backends(4);
  Create(LoadBalancer::MakeTables(20000), backends.GetAddresses());
  backends.Accept(allocation_);
  ASSERT_OK(LoadBalancer::Open(allocation_)->SetPool({{1, 1, 1, 1}}));
  FlowWorkload workload(allocation_, 2000);
  for (uint32_t round = 0; round < 24; ++round) {
    workload.WaitForProgress(4000);
    workload.RunResize([&] { return Resize(5000 + random_() % 60000); });
    if (round % 2 == 0) Move();
    Pool pool = {{4, 3, 2, 1}};
    pool.weights[round % 4] = 0;
    if (round % 5 == 3) pool.removed_backends = {round % 4};
    workload.SetPool(pool);
  }
  workload.WaitForProgress(4000);
  EXPECT_GT(workload.kept_pin_count(), 30000);
}

TEST_F(ServicesClusterTest, AnotherClientsPoolChangesSurviveACrash) {
  EchoBackends backends(4);
  const std::vector<Address> addresses = backends.GetAddresses();
  Create(LoadBalancer::MakeTables(100000), addresses);
  backends.Accept(allocation_);
  const LoadBalancer balancer = LoadBalancer::Open(allocation_).value();
  {
    const auto profile = ClientOptions::FromProfile(cluster().state_directory() / "profile.toml");
    const auto other_client = Client::Connect(profile.value()).value();
    const auto other =
        LoadBalancer::Open(other_client->OpenAllocation(allocation_.GetInfo())).value();
    std::vector<std::jthread> threads;
    threads.reserve(addresses.size());
    for (const Address address : addresses)
      threads.emplace_back([&, address] { EXPECT_OK(other.SetBackend(address, 2)); });
    threads.clear();
    ASSERT_OK(other.RemoveBackend(addresses[0]));
    EXPECT_TRUE(absl::IsNotFound(other.RemoveBackend(addresses[0])));
  }
  ASSERT_OK_AND_ASSIGN(const auto channel, Channel::Open({.timeout = std::chrono::seconds(5)}));
  const auto route_flows = [&] {
    std::vector<uint32_t> indexes(100);
    for (uint64_t flow = 0; flow < indexes.size(); ++flow)
      indexes[flow] = balancer.Route(*channel, flow).value().backend;
    return indexes;
  };
  const std::vector<uint32_t> before = route_flows();
  EXPECT_EQ(std::set(before.begin(), before.end()), (std::set<uint32_t>{1, 2, 3}));

  InjectFault(FaultKind::kPowerOff, fmt::format("switch:{}", allocation_.GetInfo().switch_id));
  ASSERT_TRUE(WaitUntil([&] { return allocation_.IsLost(); }));
  EXPECT_TRUE(absl::IsDataLoss(balancer.Route(*channel, 0).status()));
  allocation_.AdoptEpoch(allocation_.GetEpoch() + 1);
  ASSERT_TRUE(WaitUntil([&] { return balancer.IsSwitchReady(); }));
  EXPECT_EQ(route_flows(), before);
  EXPECT_EQ(
      balancer.ListBackends(),
      (std::vector<Backend>{{1, addresses[1], 2}, {2, addresses[2], 2}, {3, addresses[3], 2}}));
}

TEST_F(ServicesClusterTest, CallbackOfAStoredPoolHasTheSignalMaskOfTheProgram) {
  Create(LoadBalancer::MakeTables(10000), {Address::Parse("127.0.0.1:1").value()});
  std::promise<bool> is_term_blocked;
  LoadBalancer::Open(allocation_).value().StorePoolAsync({{1}}, [&](const absl::Status& status) {
    EXPECT_OK(status);
    sigset_t signals;
    pthread_sigmask(SIG_BLOCK, nullptr, &signals);
    is_term_blocked.set_value(sigismember(&signals, SIGTERM) == 1);
  });
  EXPECT_FALSE(is_term_blocked.get_future().get());
}

TEST_F(ServicesClusterTest, HeavyHittersNeverUndercountAcrossResizesAndMoves) {
  Create(HeavyHitters::MakeTables(20000));
  CountWorkload workload(allocation_, 20000);
  for (int round = 0; round < 24; ++round) {
    workload.WaitForProgress(4000);
    Resize(1000 + random_() % 100000);
    if (round % 2 == 0) Move();
  }
  workload.Stop();
  ASSERT_OK_AND_ASSIGN(const auto report, HeavyHitters::Open(allocation_)->Read(client()));
  workload.CheckReports({report}, /*allow_duplicates=*/false);
  EXPECT_EQ(report.GetTopKeys(1).at(0).key, 0);
}

TEST_F(ServicesClusterTest, ResetCountsEachCapsuleInExactlyOneReport) {
  Create(HeavyHitters::MakeTables(20000));
  const HeavyHitters counter = HeavyHitters::Open(allocation_).value();
  CountWorkload workload(allocation_, 20000, /*expect_resets=*/true);
  std::vector<HeavyHitterReport> reports;
  for (int round = 0; round < 10; ++round) {
    workload.WaitForProgress(4000);
    reports.push_back(counter.Read(client(), /*reset=*/true).value());
  }
  workload.Stop();
  reports.push_back(counter.Read(client(), /*reset=*/true).value());
  workload.CheckReports(reports, /*allow_duplicates=*/false);
  EXPECT_EQ(counter.Read(client())->GetTotal(), 0);
}

}  // namespace
}  // namespace capsule::services
