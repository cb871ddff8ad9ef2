#include "loadgen/thread_plan.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace capsule::loadgen {
namespace {

// Measured CPU time, in seconds.
struct TrafficCost {
  double per_capsule;
  double per_batch;
};
// With the origins and backends.
constexpr TrafficCost kWorkerCost = {0.6e-6, 20e-6};
constexpr TrafficCost kSwitchCost = {0.3e-6, 23e-6};
// With sockets for each tenant, a batch holds about one capsule.
constexpr TrafficCost kUdpCost = {10e-6, 0};
constexpr TrafficCost kRingWorkerCost = {1e-6, 0};
constexpr TrafficCost kRingSwitchCost = {0.5e-6, 0};
// Each side makes a system call to wake the other.
constexpr TrafficCost kWakingRingCost = {4e-6, 0};

// Of a switch besides its traffic, in cores: leases, heartbeats, reports and probes.
constexpr double kIdleSwitchLoad = 0.008;
constexpr double kTargetLoadPerWorker = 0.6;
// Below this a core that never idles is a waste.
constexpr double kMinLoadForDedicatedCore = 0.3;
constexpr double kMinWorkerCoreFraction = 0.85;
constexpr size_t kMinCoreCountToDedicate = 4;
// Each turn of a switch that has no capsule delays the others on its core.
constexpr size_t kMaxPollingSwitchesPerCore = 6;
constexpr double kMinControlCoreCount = 2;
constexpr double kControlCoreFraction = 0.2;
constexpr double kChangesPerControlCore = 250;
constexpr size_t kMinCoreCountToPartition = 4;
// Up to this part of the machine, the kernel finds an idle core for every thread that wakes.
constexpr double kMaxLightLoadFraction = 0.25;
constexpr size_t kMaxSmallMachineCoreCount = 4;
// On a few cores one change can occupy them all. This load fits one core, with its switches.
constexpr double kMaxLoadForSmallMachineSplit = 0.3;

// Of the workers and of the switches.
std::pair<TrafficCost, TrafficCost> GetTrafficCosts(const Workload& workload) {
  if (workload.sockets.AreShared()) return {kWorkerCost, kSwitchCost};
  if (workload.sockets.transport == Transport::kUdp) return {kUdpCost, kUdpCost};
  if (workload.generator.wait == WaitMode::kEpoll) return {kWakingRingCost, kWakingRingCost};
  return {kRingWorkerCost, kRingSwitchCost};
}

// In cores.
double EstimatePeakLoad(const Workload& workload, uint32_t switch_count, TrafficCost cost) {
  double load = 0;
  for (const Phase& phase : workload.phases) {
    const TrafficConfig& traffic = phase.traffic;
    const double batch = std::min<double>(traffic.max_batch,
                                          1 + traffic.rate_per_switch * traffic.max_fill_us / 1e6);
    load = std::max(
        load, traffic.rate_per_switch * switch_count * (cost.per_capsule + cost.per_batch / batch));
  }
  return load;
}

// A burst of control work delays every switch that shares its core, and busy switches starve the
// allocators. 0: the control plane shares the switches' cores.
size_t CountControlCores(const Workload& workload, double worker_load, double switch_load,
                         size_t core_count) {
  if (!workload.generator.separate_control_cores) return 0;
  if (core_count <= kMaxSmallMachineCoreCount) {
    return worker_load <= kMaxLoadForSmallMachineSplit ? core_count / 2 : 0;
  }
  if (worker_load + switch_load <= kMaxLightLoadFraction * core_count) return 0;
  double churn_rate = 0;
  for (const Phase& phase : workload.phases) churn_rate = std::max(churn_rate, phase.churn.rate);
  const double spare_count = core_count - worker_load - switch_load;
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

// In the ratio of their measured CPU times. etcd gets the cores with the disk's interrupts.
void PartitionControlCores(ThreadPlan& plan) {
  const std::vector<int>& cores = plan.control_cores;
  plan.etcd_cores = plan.allocator_cores = plan.client_cores = cores;
  plan.switch_control_cores = plan.pins_switches ? cores : plan.switch_cores;
  if (cores.size() < kMinCoreCountToPartition || cores == plan.switch_cores) return;
  const auto etcd_end = cores.begin() + std::lround(cores.size() * 0.42);
  const auto client_begin = cores.end() - std::lround(cores.size() * 0.18);
  auto allocator_end = client_begin;
  plan.etcd_cores.assign(cores.begin(), etcd_end);
  plan.client_cores.assign(client_begin, cores.end());
  if (plan.pins_switches) {
    allocator_end -= (client_begin - etcd_end) / 2;
    plan.switch_control_cores.assign(allocator_end,
                                     allocator_end == client_begin ? cores.end() : client_begin);
  }
  plan.allocator_cores.assign(etcd_end, allocator_end);
}

bool CanDedicateCores(const GeneratorConfig& config, double load, uint32_t worker_count,
                      size_t core_count) {
  return config.dedicate_cores && load >= kMinLoadForDedicatedCore * worker_count &&
         core_count >= std::max<size_t>(worker_count + 1, kMinCoreCountToDedicate);
}

// Empty for a process that does not exist.
std::vector<pid_t> ListThreads(pid_t pid) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", pid), error), end;
       !error && entry != end; entry.increment(error)) {
    thread_ids.push_back(std::stoi(entry->path().filename()));
  }
  return thread_ids;
}

}  // namespace

std::map<int, uint64_t> CountDeviceInterrupts(std::istream& table) {
  std::string line;
  std::getline(table, line);
  std::vector<int> cores;
  std::istringstream header(line);
  for (int core = 0; (header >> std::ws).ignore(std::strlen("CPU")) >> core;) cores.push_back(core);
  std::map<int, uint64_t> counts;
  while (std::getline(table, line)) {
    std::istringstream row(line);
    // The other rows, such as that of the timers, have names.
    if (int number = 0; !(row >> number).ignore(std::strlen(":"))) continue;
    for (const int core : cores) {
      if (uint64_t count = 0; row >> count) counts[core] += count;
    }
  }
  return counts;
}

std::vector<int> ListAvailableCores() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof(set), &set) != 0) return {0};
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  std::ifstream interrupts("/proc/interrupts");
  std::map<int, uint64_t> interrupt_counts = CountDeviceInterrupts(interrupts);
  std::ranges::stable_sort(cores, std::greater(), [&](int core) { return interrupt_counts[core]; });
  return cores;
}

ThreadPlan PlanThreads(const Workload& workload, uint32_t switch_count, std::vector<int> cores) {
  const GeneratorConfig& config = workload.generator;
  const auto [worker_cost, switch_cost] = GetTrafficCosts(workload);
  const double load = EstimatePeakLoad(workload, switch_count, worker_cost);
  const double switch_load = EstimatePeakLoad(workload, switch_count, switch_cost);
  ThreadPlan plan;
  // The senders of a flood stand for another machine.
  if (const uint32_t count = workload.flood.GetWorkerCount();
      config.dedicate_cores && cores.size() >= count + kMinCoreCountToDedicate) {
    plan.flood_cores.assign(cores.end() - count, cores.end());
    cores.resize(cores.size() - count);
  }
  const size_t control_core_count = CountControlCores(workload, load, switch_load, cores.size());
  plan.control_cores.assign(cores.begin(), cores.begin() + control_core_count);
  cores.erase(cores.begin(), cores.begin() + control_core_count);

  const double worker_fraction = load / (load + switch_load + kIdleSwitchLoad * switch_count);
  const uint32_t switch_core_count =
      std::min<size_t>(workload.fleet.switch_core_count, cores.size() - 1);
  const uint32_t core_limit = switch_core_count > 0
                                  ? cores.size() - switch_core_count
                                  : CountWorkerCores(cores.size(), worker_fraction, switch_count);
  const uint32_t automatic_count = std::clamp<double>(
      std::ceil(load / kTargetLoadPerWorker), 1,
      std::min(core_limit, workload.tenants.count * workload.sockets.GetClientCount()));
  plan.worker_count = config.thread_count > 0 ? config.thread_count : automatic_count;
  const uint32_t socket_count = GetMinOverPhases(workload, &TrafficConfig::client_socket_count);
  // Each worker has at least one socket, so polling workers may double the number of sockets.
  const bool may_share =
      CanDedicateCores(config, load, std::min(plan.worker_count, 2 * socket_count), cores.size()) &&
      socket_count == GetMaxOverPhases(workload, &TrafficConfig::client_socket_count);
  if (workload.sockets.AreShared()) {
    plan.worker_count = std::min(plan.worker_count, (may_share ? 2 : 1) * socket_count);
  }
  if (CanDedicateCores(config, load, plan.worker_count, cores.size())) {
    plan.dedicated_cores.assign(cores.end() - plan.worker_count, cores.end());
    cores.resize(cores.size() - plan.worker_count);
  }
  if (switch_core_count > 0 && switch_core_count < cores.size()) {
    plan.control_cores.insert(plan.control_cores.end(), cores.begin(),
                              cores.end() - switch_core_count);
    cores.erase(cores.begin(), cores.end() - switch_core_count);
  }
  plan.switch_cores = cores;
  if (plan.control_cores.empty()) plan.control_cores = cores;
  plan.pins_switches =
      config.pin_switches && !plan.dedicated_cores.empty() && control_core_count > 0 &&
      switch_count > cores.size() &&
      (switch_core_count > 0 || switch_count <= kMaxPollingSwitchesPerCore * cores.size());
  PartitionControlCores(plan);
  return plan;
}

void ConfineThread(pid_t thread_id, std::span<const int> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread_id, sizeof(set), &set);
}

void ConfineProcess(pid_t pid, std::span<const int> cores) {
  for (const pid_t thread_id : ListThreads(pid)) ConfineThread(thread_id, cores);
}

pid_t FindThread(pid_t pid, std::string_view name) {
  for (const pid_t thread_id : ListThreads(pid)) {
    std::string thread_name;
    std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/comm", pid, thread_id)), thread_name);
    if (thread_name == name) return thread_id;
  }
  return 0;
}

}  // namespace capsule::loadgen
