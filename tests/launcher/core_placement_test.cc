#include "launcher/core_placement.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <numeric>
#include <sstream>

#include "launcher/local_cluster.h"
#include "launcher/switch_assignment.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

using testing::ElementsAre;

CoreLayout DivideFor48Switches(const CoreOptions& options, int core_count) {
  std::vector<int> cores(core_count);
  std::iota(cores.begin(), cores.end(), 0);
  std::vector<NodeId> nodes(48);
  nodes.push_back({NodeRole::kAllocator, 1});
  return DivideCores(options, cores, nodes);
}

// The one core that a thread may run on, or -1.
int GetOnlyCore(pid_t thread_id) {
  cpu_set_t set;
  if (sched_getaffinity(thread_id, sizeof(set), &set) != 0 || CPU_COUNT(&set) != 1) return -1;
  int core = 0;
  while (!CPU_ISSET(core, &set)) ++core;
  return core;
}

TEST(CorePlacementTest, SeparatesEtcdFromTheAllocatorsAndGivesSwitchControlThreadsTheCoresOfBoth) {
  const CoreLayout layout = DivideFor48Switches({6}, 11);
  EXPECT_THAT(layout.etcd_cores, ElementsAre(0, 1, 2));
  EXPECT_THAT(layout.allocator_cores, ElementsAre(3, 4));
  EXPECT_THAT(layout.switch_control_cores, ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(layout.switch_cores, ElementsAre(5, 6, 7, 8, 9, 10));
  EXPECT_TRUE(layout.pins_switches);

  const CoreLayout odd = DivideFor48Switches({6}, 15);
  EXPECT_THAT(odd.etcd_cores, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(odd.allocator_cores, ElementsAre(4, 5, 6, 7, 8));

  const CoreLayout larger = DivideFor48Switches({6}, 16);
  EXPECT_THAT(larger.etcd_cores, ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(larger.allocator_cores, ElementsAre(5, 6, 7, 8, 9));
  EXPECT_THAT(larger.switch_control_cores, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
}

TEST(CorePlacementTest, PinsNothingBesideTheControlPlane) {
  const CoreLayout layout = DivideFor48Switches({12}, 12);
  EXPECT_FALSE(layout.pins_switches);
  EXPECT_EQ(layout.etcd_cores, layout.switch_cores);
}

TEST(CorePlacementTest, RefusesMoreCoresThanTheMachineHas) {
  EXPECT_TRUE(absl::IsInvalidArgument(CorePlacement::Create({100'000}, {}).status()));
}

TEST(CorePlacementTest, PlacesRestartedSwitchesAndKeepsOtherLaunchersOffItsCores) {
  const uint32_t core_count = ListAvailableCores().size();
  ASSERT_OK_AND_ASSIGN(const auto cluster,
                       LocalCluster::Start({.switch_count = 2,
                                            .allocator_count = 1,
                                            .binary_directory = CAPSULE_BINARY_DIRECTORY,
                                            .cores = {1, 1}}));
  const auto is_placed = [&] {
    const std::vector<NodeStatus> nodes = cluster->ListNodes();
    const int control_core = GetOnlyCore(nodes.front().etcd_pid);
    const pid_t pid = nodes.back().pid;
    return control_core >= 0 && GetOnlyCore(pid) == control_core &&
           std::ranges::any_of(ListThreads(pid), [&](pid_t thread_id) {
             const int core = GetOnlyCore(thread_id);
             return ReadThreadName(pid, thread_id) == "packet" && core >= 0 && core != control_core;
           });
  };
  EXPECT_TRUE(WaitUntil(is_placed));
  ASSERT_OK(cluster->InjectFault(FaultKind::kKill, {{NodeRole::kSwitch, 2}}));
  ASSERT_OK(cluster->RecoverFromFault(FaultKind::kKill, {{NodeRole::kSwitch, 2}}));
  EXPECT_TRUE(WaitUntil(is_placed));
  EXPECT_TRUE(absl::IsResourceExhausted(CorePlacement::Create({core_count - 1, 0}, {}).status()));
}

TEST(CoresTest, CountsOnlyInterruptsOfDevices) {
  std::istringstream table(
      "           CPU0       CPU2\n"
      "  36:         5        700  PCI-MSIX   1-edge      virtio1-req.0\n"
      "  38:         1         20  PCI-MSIX   1-edge      virtio2-input.0\n"
      " LOC:     90000         10  Local timer interrupts\n"
      " ERR:         3\n");
  EXPECT_THAT(CountDeviceInterrupts(table),
              testing::ElementsAre(testing::Pair(0, 6), testing::Pair(2, 720)));
}

TEST(CoreBalancerTest, ExchangesSwitchesByRateButMovesOneOnlyFromABusyCore) {
  CoreBalancer balancer(4, 2);
  balancer.Rebalance({{{4}, {3}, {2}, {1}}});
  EXPECT_THAT(balancer.core_indexes(), testing::ElementsAre(1, 0, 0, 1));
  balancer.Rebalance({{{6}, {3}, {2}, {1}}});
  EXPECT_THAT(balancer.core_indexes(), testing::ElementsAre(1, 0, 0, 1));
  const Duration wait = std::chrono::milliseconds(1);
  balancer.Rebalance({{{6, 1, wait}, {3, 1}, {2, 1}, {1, 1, wait}}});
  EXPECT_THAT(balancer.core_indexes(), testing::ElementsAre(1, 0, 0, 0));
}

TEST(CoreBalancerTest, GivesASlowCoreFewerSwitchesUntilItRecovers) {
  CoreBalancer balancer(18, 3);
  // Simulates the waits, and returns the number of switches that core 0 ends with.
  const auto count_switches = [&](double first_core_slowdown) {
    const std::vector<size_t>& cores = balancer.core_indexes();
    for (int update = 0; update < 200; ++update) {
      std::vector<CoreBalancer::SwitchLoad> loads;
      for (const size_t core : cores) {
        const int count = std::ranges::count(cores, core);
        const double utilization = count * 0.1 * (core == 0 ? first_core_slowdown : 1);
        const int wait_us = (count - 1) * 8 / std::max(1 - utilization, 0.01);
        loads.push_back({200'000, 1, std::chrono::microseconds(wait_us)});
      }
      balancer.Rebalance(loads);
    }
    return std::ranges::count(cores, 0);
  };
  EXPECT_EQ(count_switches(1), 6);
  EXPECT_EQ(count_switches(2), 4);
  EXPECT_EQ(count_switches(1), 6);
}

TEST(SwitchAssignmentTest, UsesEveryWorkerForFewSwitches) {
  const SwitchAssignment assignment(2, 5);
  EXPECT_EQ(assignment.GetOwners(0).workers.begin, 0);
  EXPECT_EQ(assignment.GetOwners(0).workers.end, assignment.GetOwners(1).workers.begin);
  EXPECT_EQ(assignment.GetOwners(1).workers.end, 5);
  EXPECT_EQ(assignment.GetLaneCount(4), 1);
}

TEST(SwitchAssignmentTest, ExchangesSwitchesUntilLoadsAreEven) {
  SwitchAssignment assignment(4, 2);
  const std::vector<double> loads = {4, 3, 2, 1};
  EXPECT_FALSE(assignment.Rebalance(loads, 0.5));
  EXPECT_TRUE(assignment.Rebalance(loads, 0.05));
  EXPECT_FALSE(assignment.Rebalance(loads, 0.05));
  EXPECT_EQ(assignment.GetOwners(0).workers.begin, assignment.GetOwners(3).workers.begin);
  EXPECT_NE(assignment.GetOwners(0).lane, assignment.GetOwners(3).lane);
}

}  // namespace
}  // namespace capsule
