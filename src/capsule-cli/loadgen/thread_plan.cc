#include "loadgen/thread_plan.h"

#include <algorithm>
#include <cmath>

namespace capsule::loadgen {
namespace {

// Measured CPU time, in seconds.
struct TrafficCost {
  double per_capsule;
  double per_batch;
  // Replaces the others for a capsule that wakes its switch.
  double per_wakeup = 0;
};
// With the origins and backends.
constexpr TrafficCost kWorkerCost = {0.6e-6, 20e-6};
constexpr TrafficCost kSwitchCost = {0.3e-6, 23e-6};
// With sockets for each tenant, a batch holds about one capsule.
constexpr TrafficCost kUdpWorkerCost = {18e-6, 0};
constexpr TrafficCost kUdpSwitchCost = {8e-6, 0};
constexpr TrafficCost kRingWorkerCost = {0.85e-6, 0};
constexpr TrafficCost kRingSwitchCost = {0.45e-6, 0};
// The switch sends doorbells, and the tenants receive those and each other's.
constexpr TrafficCost kEpollWorkerCost = {8e-6, 0, 35e-6};
constexpr TrafficCost kEpollSwitchCost = {3e-6, 0, 14e-6};
// For each capsule of tenant processes that sleep, with their switches.
constexpr double kSleepingProcessCost = 100e-6;
// Above it a pinned switch with rings polls.
constexpr double kMaxSleepingSwitchRate = 5000;

// Of a switch besides its traffic, in cores: leases, heartbeats, reports and probes.
constexpr double kIdleSwitchLoad = 0.008;
constexpr double kTargetLoadPerWorker = 0.6;
// Below this a core that never idles is a waste.
constexpr double kMinLoadForDedicatedCore = 0.3;
// Of the machine, at least, for threads that poll.
constexpr double kMinPollingCoreFraction = 0.75;
// Beside tenant processes.
constexpr double kMaxSwitchCoreFraction = 0.25;
constexpr uint32_t kSwitchesPerPollingCore = 6;
constexpr uint32_t kCoresPerControlCore = 8;
constexpr double kMinWorkerCoreFraction = 0.85;
// With hosts: the workers' part of the cores for traffic, and the agents' part of the rest.
// See journal/remote-lane-speed.md.
constexpr double kMinHostWorkerCoreFraction = 0.3;
constexpr double kMaxHostWorkerCoreFraction = 0.45;
constexpr double kAgentCoreFraction = 0.42;
constexpr uint32_t kMinLinksPerAgentThread = 8;
constexpr size_t kMinCoreCountToDedicate = 4;
constexpr double kMinControlCoreCount = 2;
constexpr double kControlCoreFraction = 0.2;
constexpr double kChangesPerControlCore = 250;
// The generator's part of the control cores.
constexpr double kClientCoreFraction = 0.22;
// Up to this part of the machine, the kernel finds an idle core for every thread that wakes.
constexpr double kMaxLightLoadFraction = 0.25;
constexpr size_t kMaxSmallMachineCoreCount = 4;
// On a few cores one change can occupy them all. This load fits one core, with its switches.
constexpr double kMaxLoadForSmallMachineSplit = 0.3;

// In cores.
double EstimatePeakLoad(const Workload& workload, uint32_t switch_count, TrafficCost cost) {
  double load = 0;
  for (const Phase& phase : workload.phases) {
    const TrafficConfig& traffic = phase.traffic;
    const double batch = std::min<double>(traffic.max_batch,
                                          1 + traffic.rate_per_switch * traffic.max_fill_us / 1e6);
    load = std::max(
        {load, traffic.rate_per_switch * switch_count * (cost.per_capsule + cost.per_batch / batch),
         std::min(traffic.rate_per_switch, kMaxSleepingSwitchRate) * switch_count *
             cost.per_wakeup});
  }
  return load;
}

bool UsesLanes(const Workload& workload, bool has_local_cluster) {
  return !workload.sockets.AreShared() && workload.sockets.transport != Transport::kUdp &&
         (has_local_cluster || workload.generator.wait == WaitMode::kPoll);
}

// A capsule between threads that sleep costs 30 times as much as one between threads that poll. So
// there is no plan in between: either sleeping fits a small part of the machine, or all poll.
bool NeedsPolling(const Workload& workload, uint32_t switch_count, uint32_t core_count) {
  const GeneratorConfig& config = workload.generator;
  if (config.wait != WaitMode::kAuto) return config.wait == WaitMode::kPoll;
  const double rate = GetMaxOverPhases(workload, &TrafficConfig::rate_per_switch) * switch_count;
  if (config.process_count > 0)
    return rate * kSleepingProcessCost > kTargetLoadPerWorker * core_count;
  return rate * (kEpollWorkerCost.per_wakeup + kEpollSwitchCost.per_wakeup) >
         kMaxLightLoadFraction * core_count;
}

// In cores.
struct Loads {
  double workers;
  double switches;
};

Loads EstimateLoads(const Workload& workload, uint32_t switch_count, uint32_t core_count,
                    bool has_local_cluster) {
  const auto estimate = [&](TrafficCost worker_cost, TrafficCost switch_cost) {
    return Loads{EstimatePeakLoad(workload, switch_count, worker_cost),
                 EstimatePeakLoad(workload, switch_count, switch_cost)};
  };
  if (workload.sockets.AreShared()) return estimate(kWorkerCost, kSwitchCost);
  if (!UsesLanes(workload, has_local_cluster)) return estimate(kUdpWorkerCost, kUdpSwitchCost);
  if (!NeedsPolling(workload, switch_count, core_count)) {
    return estimate(kEpollWorkerCost, kEpollSwitchCost);
  }
  const Loads loads = estimate(kRingWorkerCost, kRingSwitchCost);
  if (workload.generator.wait != WaitMode::kAuto || loads.workers + loads.switches == 0)
    return loads;
  // Polling fills its cores at any rate, and each further core shortens the rounds.
  const double factor =
      std::max(kMinPollingCoreFraction * core_count / (loads.workers + loads.switches), 1.0);
  return {loads.workers * factor, loads.switches * factor};
}

// A burst of control work delays every switch that shares its core, and busy switches starve the
// allocators. 0: the control plane shares the switches' cores.
size_t CountControlCores(const Workload& workload, double worker_load, double switch_load,
                         size_t core_count, bool uses_lanes) {
  // One more for the generator's control calls.
  if (workload.fleet.control_core_count > 0) return workload.fleet.control_core_count + 1;
  if (!workload.generator.separate_control_cores) return 0;
  if (core_count <= kMaxSmallMachineCoreCount) {
    return worker_load <= kMaxLoadForSmallMachineSplit ? core_count / 2 : 0;
  }
  if (workload.fleet.switch_core_count == 0 &&
      worker_load + switch_load <= kMaxLightLoadFraction * core_count) {
    return 0;
  }
  double churn_rate = 0;
  for (const Phase& phase : workload.phases) churn_rate = std::max(churn_rate, phase.churn.rate);
  // With lanes, each further core of a worker shortens the tail at any rate.
  const double spare_count =
      uses_lanes ? 1.0 * core_count / kCoresPerControlCore : core_count - worker_load - switch_load;
  const auto base_count = static_cast<size_t>(
      std::max(kMinControlCoreCount, std::min(spare_count, core_count * kControlCoreFraction)));
  return std::min<size_t>(base_count + std::lround(churn_rate / kChangesPerControlCore),
                          core_count * 3 / 8);
}

// About `fraction` of the cores, but fewer if that spares some cores one more switch than the
// others.
uint32_t CountWorkerCores(uint32_t core_count, double fraction, uint32_t switch_count) {
  const uint32_t count = std::max<uint32_t>(std::lround(core_count * fraction), 1);
  for (uint32_t fewer = count; fewer < core_count && fewer >= count * kMinWorkerCoreFraction;
       --fewer) {
    if (switch_count % (core_count - fewer) == 0) return fewer;
  }
  return count;
}

bool CanDedicateCores(const GeneratorConfig& config, double load, uint32_t worker_count,
                      size_t core_count) {
  return config.dedicate_cores && load >= kMinLoadForDedicatedCore * worker_count &&
         core_count >= std::max<size_t>(worker_count + 1, kMinCoreCountToDedicate);
}

uint32_t CountWorkers(const Workload& workload, double load, uint32_t core_limit,
                      uint32_t core_count) {
  const GeneratorConfig& config = workload.generator;
  const uint32_t client_count = workload.tenants.count * workload.sockets.GetClientCount();
  const uint32_t automatic_count = std::clamp<double>(std::ceil(load / kTargetLoadPerWorker), 1,
                                                      std::min(core_limit, client_count));
  const uint32_t count = config.thread_count > 0 ? config.thread_count : automatic_count;
  // Each host has the same number.
  if (config.host_count > 0) return std::max(count / config.host_count, 1U) * config.host_count;
  if (!workload.sockets.AreShared()) return count;
  const uint32_t socket_count = GetMinOverPhases(workload, &TrafficConfig::client_socket_count);
  // Each worker has at least one socket, so polling workers may double the number of sockets.
  const bool may_double =
      CanDedicateCores(config, load, std::min(count, 2 * socket_count), core_count) &&
      socket_count == GetMaxOverPhases(workload, &TrafficConfig::client_socket_count);
  return std::min(count, (may_double ? 2 : 1) * socket_count);
}

// Fills in the thread counts that a workload with hosts leaves open. A round of an agent or a
// switch takes a system call for each link at any rate, so the cores that the workers do not need
// go there.
GeneratorConfig ChooseHostThreadCounts(const Workload& workload, uint32_t switch_count,
                                       uint32_t core_count) {
  GeneratorConfig config = workload.generator;
  const uint32_t host_count = config.host_count;
  const bool polls = host_count > 0 && UsesLanes(workload, /*has_local_cluster=*/true) &&
                     NeedsPolling(workload, switch_count, core_count);
  const uint32_t traffic_core_count = core_count - core_count / kCoresPerControlCore;
  const double host_core_count = 1.0 * traffic_core_count / std::max(host_count, 1U);
  if (polls && config.thread_count == 0 && workload.fleet.switch_core_count == 0) {
    const double load = EstimatePeakLoad(workload, switch_count, kRingWorkerCost) / host_count;
    const double count = std::clamp(std::ceil(load / kTargetLoadPerWorker),
                                    host_core_count * kMinHostWorkerCoreFraction,
                                    host_core_count * kMaxHostWorkerCoreFraction);
    config.thread_count = std::max<uint32_t>(count, 1) * host_count;
  }
  if (config.agent_thread_count > 0) return config;
  config.agent_thread_count = 1;
  if (polls && workload.fleet.switch_core_count == 0) {
    const double count =
        std::min((host_core_count - 1.0 * config.thread_count / host_count) * kAgentCoreFraction,
                 1.0 * switch_count / kMinLinksPerAgentThread);
    config.agent_thread_count = std::max(count, 1.0);
  }
  return config;
}

// Busy tenant processes stay off the fleet's cores. Others get what a user gets who sets nothing.
ThreadPlan PlanProcesses(const Workload& workload, uint32_t switch_count, uint32_t core_count) {
  ThreadPlan plan;
  uint32_t switch_core_count = workload.fleet.switch_core_count;
  if (switch_core_count == 0 && workload.generator.dedicate_cores &&
      core_count >= kMinCoreCountToDedicate && UsesLanes(workload, /*has_local_cluster=*/true) &&
      NeedsPolling(workload, switch_count, core_count)) {
    const double load = EstimatePeakLoad(workload, switch_count, kRingSwitchCost);
    switch_core_count = std::min({std::ceil(std::max(load / kTargetLoadPerWorker,
                                                     1.0 * switch_count / kSwitchesPerPollingCore)),
                                  core_count * kMaxSwitchCoreFraction, 1.0 * switch_count});
  }
  if (switch_core_count == 0) return plan;
  const uint32_t free_count = core_count - std::min(switch_core_count, core_count);
  const uint32_t control_count =
      workload.fleet.control_core_count > 0
          ? workload.fleet.control_core_count
          : std::min(std::max(core_count / kCoresPerControlCore, 1U), free_count);
  plan.cluster = {switch_core_count, control_count, workload.generator.pin_switches};
  plan.worker_core_count = free_count - std::min(control_count, free_count);
  return plan;
}

ThreadPlan PlanWorkers(const Workload& workload, uint32_t switch_count, uint32_t core_count,
                       bool has_local_cluster) {
  const GeneratorConfig& config = workload.generator;
  const auto [load, switch_load] =
      EstimateLoads(workload, switch_count, core_count, has_local_cluster);
  ThreadPlan plan;
  // The senders of a flood stand for another machine.
  if (const uint32_t count = workload.flood.GetWorkerCount();
      config.dedicate_cores && core_count >= count + kMinCoreCountToDedicate) {
    plan.flood_core_count = count;
  }
  uint32_t free_count = core_count - plan.flood_core_count;
  if (const uint32_t count = config.host_count * config.agent_thread_count;
      config.dedicate_cores && free_count >= count + config.host_count + kMinCoreCountToDedicate) {
    plan.agent_core_count = count;
  }
  free_count -= plan.agent_core_count;
  if (!has_local_cluster) {
    plan.worker_count = CountWorkers(workload, load, std::max(free_count - 1, 1U), free_count);
    plan.dedicates_cores = CanDedicateCores(config, load, plan.worker_count, free_count);
    if (!plan.dedicates_cores) return plan;
    plan.worker_core_count = plan.worker_count;
    plan.client_core_count = std::ceil((free_count - plan.worker_count) * kClientCoreFraction);
    return plan;
  }

  const uint32_t fixed_count = workload.fleet.switch_core_count;
  const bool uses_lanes = UsesLanes(workload, has_local_cluster) && config.wait != WaitMode::kEpoll;
  const uint32_t control_count =
      std::min<uint32_t>(CountControlCores(workload, load, switch_load,
                                           free_count + plan.agent_core_count, uses_lanes),
                         free_count - std::min(std::max(fixed_count, 1U), free_count));
  plan.client_core_count = workload.fleet.control_core_count > 0
                               ? std::min(control_count, 1U)
                               : std::lround(control_count * kClientCoreFraction);
  free_count -= control_count;
  // For the workers and at least one switch core.
  const uint32_t usable_count =
      fixed_count > 0 ? free_count - std::min(fixed_count, free_count) + 1 : free_count;
  const double worker_fraction = load / (load + switch_load + kIdleSwitchLoad * switch_count);
  const uint32_t share_count = CountWorkerCores(free_count, worker_fraction, switch_count);
  const uint32_t core_limit = fixed_count > 0 ? std::max(usable_count - 1, 1U) : share_count;
  plan.worker_count = CountWorkers(workload, load, core_limit, free_count);
  // Workers on cores of their own poll, and would then pay for a wake-up of a switch each time.
  const bool sleeps = config.wait == WaitMode::kAuto && UsesLanes(workload, has_local_cluster) &&
                      !NeedsPolling(workload, switch_count, core_count);
  plan.dedicates_cores = plan.worker_count < usable_count && !sleeps &&
                         CanDedicateCores(config, load, plan.worker_count, free_count);
  if (plan.dedicates_cores || control_count > 0) {
    plan.worker_core_count =
        std::min({plan.worker_count, plan.dedicates_cores ? plan.worker_count : core_limit,
                  usable_count - 1});
  }
  const uint32_t switch_core_count =
      fixed_count > 0 ? fixed_count : free_count - plan.worker_core_count;
  if (switch_core_count != core_count) {
    plan.cluster = {switch_core_count, control_count - plan.client_core_count, config.pin_switches};
  }
  return plan;
}

}  // namespace

ThreadPlan PlanThreads(const Workload& workload, uint32_t switch_count, uint32_t core_count,
                       bool has_local_cluster) {
  if (workload.generator.process_count > 0) {
    return has_local_cluster ? PlanProcesses(workload, switch_count, core_count) : ThreadPlan();
  }
  Workload complete_workload = workload;
  complete_workload.generator = ChooseHostThreadCounts(workload, switch_count, core_count);
  return PlanWorkers(complete_workload, switch_count, core_count, has_local_cluster);
}

}  // namespace capsule::loadgen
