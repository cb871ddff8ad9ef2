#include "loadgen/thread_plan.h"

#include <gmock/gmock.h>

#include "support/test_helpers.h"

namespace capsule::loadgen {
namespace {

ThreadPlan PlanBundledWorkload(const std::string& name, int core_count,
                               uint32_t switch_core_count = 0, bool has_local_cluster = true) {
  absl::StatusOr<Workload> workload =
      LoadWorkload(CAPSULE_SOURCE_DIRECTORY "/bench/workloads/" + name + ".toml");
  EXPECT_OK(workload);
  workload->fleet.switch_core_count = switch_core_count;
  return PlanThreads(*workload, workload->fleet.switch_count, core_count, has_local_cluster);
}

TEST(ThreadPlanTest, GivesEachBusyWorkerItsOwnCore) {
  const ThreadPlan plan = PlanBundledWorkload("tollgate", 32);
  EXPECT_EQ(plan.worker_count, 14);
  EXPECT_EQ(plan.worker_core_count, 14);
  EXPECT_TRUE(plan.dedicates_cores);
  EXPECT_EQ(plan.cluster.switch_core_count, 12);
  EXPECT_EQ(plan.cluster.control_core_count, 5);
  EXPECT_EQ(plan.client_core_count, 1);
}

TEST(ThreadPlanTest, GivesWorkersTheCoresThatTheSwitchesLeave) {
  const ThreadPlan plan = PlanBundledWorkload("tenants", 32, 6);
  EXPECT_EQ(plan.cluster.switch_core_count, 6);
  EXPECT_EQ(plan.worker_core_count, 22);
  EXPECT_TRUE(plan.dedicates_cores);
}

TEST(ThreadPlanTest, GivesAgentsAndSwitchesTheCoresThatTenantsOnOtherHostsDoNotNeed) {
  Workload workload = *LoadWorkload(CAPSULE_SOURCE_DIRECTORY "/bench/workloads/tenants.toml");
  workload.generator.host_count = 4;
  for (const auto& [rate, worker_count, agent_count] :
       {std::tuple(50'000, 8, 8), {100'000, 8, 8}, {300'000, 12, 4}}) {
    workload.phases[0].traffic.rate_per_switch = rate;
    const ThreadPlan plan = PlanThreads(workload, 48, 32, /*has_local_cluster=*/true);
    EXPECT_TRUE(plan.dedicates_cores) << rate;
    EXPECT_EQ(plan.worker_core_count, worker_count) << rate;
    EXPECT_EQ(plan.agent_core_count, agent_count) << rate;
    EXPECT_EQ(plan.cluster.switch_core_count, 28 - worker_count - agent_count) << rate;
  }
}

TEST(ThreadPlanTest, GivesTenantsThatMakeSystemCallsMostOfTheCores) {
  Workload workload = *LoadWorkload(CAPSULE_SOURCE_DIRECTORY "/bench/workloads/tenants.toml");
  workload.generator.wait = WaitMode::kEpoll;
  for (const auto& [transport, rate] :
       {std::pair(Transport::kUdp, 12'500), {Transport::kAuto, 50'000}}) {
    workload.sockets.transport = transport;
    workload.phases[0].traffic.rate_per_switch = rate;
    EXPECT_THAT(PlanThreads(workload, 48, 32, /*has_local_cluster=*/true).worker_core_count,
                testing::AnyOf(18, 19));
  }
}

TEST(ThreadPlanTest, PollsOnSeparateCoresAtEveryRateThatSleepingCannotCarry) {
  Workload workload = *LoadWorkload(CAPSULE_SOURCE_DIRECTORY "/bench/workloads/tenants.toml");
  const ThreadPlan peak_plan = PlanThreads(workload, 48, 32, /*has_local_cluster=*/true);
  EXPECT_EQ(peak_plan.worker_count, 16);
  EXPECT_EQ(peak_plan.cluster.switch_core_count, 12);
  for (const double rate : {1000, 3000, 5000, 12'500, 50'000, 150'000}) {
    workload.phases[0].traffic.rate_per_switch = rate;
    const ThreadPlan plan = PlanThreads(workload, 48, 32, /*has_local_cluster=*/true);
    EXPECT_EQ(plan.dedicates_cores, rate >= 5000) << rate;
    if (!plan.dedicates_cores) continue;
    EXPECT_NEAR(plan.worker_count, peak_plan.worker_count, 4) << rate;
    EXPECT_GT(plan.cluster.control_core_count, 0) << rate;
  }
}

TEST(ThreadPlanTest, KeepsOnlyBusyTenantProcessesOffTheCoresOfTheFleet) {
  Workload workload = *LoadWorkload(CAPSULE_SOURCE_DIRECTORY "/bench/workloads/tenants.toml");
  workload.generator.process_count = 700;
  const ThreadPlan plan = PlanThreads(workload, 48, 32, /*has_local_cluster=*/true);
  EXPECT_GE(plan.worker_core_count, 16);
  EXPECT_EQ(
      plan.worker_core_count + plan.cluster.switch_core_count + *plan.cluster.control_core_count,
      32);
  workload.phases[0].traffic.rate_per_switch = 3000;
  EXPECT_EQ(PlanThreads(workload, 48, 32, /*has_local_cluster=*/true).worker_core_count, 0);
}

TEST(ThreadPlanTest, UsesTheWholeLoadHostForARunningFleet) {
  const ThreadPlan plan = PlanBundledWorkload("tenants", 8, 0, false);
  EXPECT_EQ(plan.worker_core_count, 7);
  EXPECT_EQ(plan.GetGeneratorCoreCount(), 8);
}

TEST(ThreadPlanTest, GivesControlPlaneMoreCoresUnderHeavyChurn) {
  const ThreadPlan plan = PlanBundledWorkload("small-tenants", 32);
  EXPECT_EQ(plan.cluster.control_core_count, 9);
  EXPECT_EQ(plan.client_core_count, 3);
}

TEST(ThreadPlanTest, ConfinesNothingUnderLightLoadOnLargeMachine) {
  const ThreadPlan plan = PlanBundledWorkload("demo", 32);
  EXPECT_EQ(plan.cluster.switch_core_count, 0);
  EXPECT_EQ(plan.GetGeneratorCoreCount(), 0);
}

TEST(ThreadPlanTest, ReservesNoCoreOfSmallMachine) {
  for (const int core_count : {1, 2}) {
    const ThreadPlan plan = PlanBundledWorkload("tollgate", core_count);
    EXPECT_EQ(plan.worker_count, 1);
    EXPECT_EQ(plan.GetGeneratorCoreCount(), 0);
  }
}

}  // namespace
}  // namespace capsule::loadgen
