#include "loadgen/thread_plan.h"

#include <gmock/gmock.h>

#include <numeric>
#include <sstream>

#include "loadgen/switch_assignment.h"
#include "support/test_helpers.h"

namespace capsule::loadgen {
namespace {

ThreadPlan PlanBundledWorkload(const std::string& name, int core_count) {
  const absl::StatusOr<Workload> workload =
      LoadWorkload(CAPSULE_SOURCE_DIRECTORY "/bench/workloads/" + name + ".toml");
  EXPECT_OK(workload);
  std::vector<int> cores(core_count);
  std::iota(cores.begin(), cores.end(), 0);
  return PlanThreads(*workload, workload->fleet.switch_count, cores);
}

TEST(ThreadPlanTest, GivesEachBusyWorkerItsOwnCore) {
  const ThreadPlan plan = PlanBundledWorkload("tollgate", 32);
  EXPECT_EQ(plan.worker_count, 14);
  EXPECT_EQ(plan.dedicated_cores.size(), 14);
  EXPECT_EQ(plan.switch_cores.size(), 12);
  EXPECT_THAT(plan.control_cores, testing::ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_TRUE(plan.pins_switches);
  EXPECT_LT(plan.switch_cores.back(), plan.dedicated_cores.front());
}

TEST(ThreadPlanTest, KeepsSwitchControlThreadsOffTheCoresOfEtcdAndTheAllocators) {
  const ThreadPlan plan = PlanBundledWorkload("tollgate", 32);
  EXPECT_THAT(plan.etcd_cores, testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(plan.allocator_cores, testing::ElementsAre(3));
  EXPECT_THAT(plan.switch_control_cores, testing::ElementsAre(4));
  EXPECT_THAT(plan.client_cores, testing::ElementsAre(5));
}

TEST(ThreadPlanTest, GivesControlPlaneMoreCoresUnderHeavyChurn) {
  const ThreadPlan plan = PlanBundledWorkload("small-tenants", 32);
  EXPECT_EQ(plan.control_cores.size(), 12);
  EXPECT_THAT(plan.etcd_cores, testing::ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(plan.allocator_cores, testing::ElementsAre(5, 6, 7));
  EXPECT_THAT(plan.switch_control_cores, testing::ElementsAre(8, 9));
  EXPECT_THAT(plan.client_cores, testing::ElementsAre(10, 11));
  EXPECT_LT(plan.control_cores.back(), plan.switch_cores.front());
}

TEST(ThreadPlanTest, ConfinesNothingUnderLightLoadOnLargeMachine) {
  const ThreadPlan plan = PlanBundledWorkload("demo", 32);
  EXPECT_FALSE(plan.ConfinesThreads());
  EXPECT_FALSE(plan.pins_switches);
}

TEST(ThreadPlanTest, ReservesNoCoreOfSmallMachine) {
  for (const int core_count : {1, 2}) {
    const ThreadPlan plan = PlanBundledWorkload("tollgate", core_count);
    EXPECT_EQ(plan.worker_count, 1);
    EXPECT_THAT(plan.dedicated_cores, testing::IsEmpty());
  }
}

TEST(ThreadPlanTest, CountsOnlyInterruptsOfDevices) {
  std::istringstream table(
      "           CPU0       CPU2\n"
      "  36:         5        700  PCI-MSIX   1-edge      virtio1-req.0\n"
      "  38:         1         20  PCI-MSIX   1-edge      virtio2-input.0\n"
      " LOC:     90000         10  Local timer interrupts\n"
      " ERR:         3\n");
  EXPECT_THAT(CountDeviceInterrupts(table),
              testing::ElementsAre(testing::Pair(0, 6), testing::Pair(2, 720)));
}

TEST(SwitchAssignmentTest, UsesEveryWorkerForFewSwitches) {
  const SwitchAssignment assignment(2, 5);
  EXPECT_EQ(assignment.GetSenders(0).workers.begin, 0);
  EXPECT_EQ(assignment.GetSenders(0).workers.end, assignment.GetSenders(1).workers.begin);
  EXPECT_EQ(assignment.GetSenders(1).workers.end, 5);
  EXPECT_EQ(assignment.GetLaneCount(4), 1);
}

TEST(SwitchAssignmentTest, ExchangesSwitchesUntilLoadsAreEven) {
  SwitchAssignment assignment(4, 2);
  const std::vector<double> loads = {4, 3, 2, 1};
  EXPECT_FALSE(assignment.Rebalance(loads, 0.5));
  EXPECT_TRUE(assignment.Rebalance(loads, 0.05));
  EXPECT_FALSE(assignment.Rebalance(loads, 0.05));
  EXPECT_EQ(assignment.GetSenders(0).workers.begin, assignment.GetSenders(3).workers.begin);
  EXPECT_NE(assignment.GetSenders(0).lane, assignment.GetSenders(3).lane);
}

}  // namespace
}  // namespace capsule::loadgen
