#include "loadgen/thread_plan.h"

#include <fmt/core.h>
#include <sched.h>

#include <cmath>
#include <filesystem>

namespace capsule::loadgen {
namespace {

// A worker's measured CPU time, with the origins and backends.
constexpr double kCapsuleCostS = 0.6e-6;
constexpr double kBatchCostS = 20e-6;
constexpr double kTargetLoadPerWorker = 0.6;
// Below this a core that never idles is a waste.
constexpr double kMinLoadForDedicatedCore = 0.3;
// These cores suffice for the control plane up to this many changes each second.
constexpr size_t kControlCoreCount = 2;
constexpr double kMaxLightChurnRate = 100;
// On a few cores one change can occupy them all. This load fits one core, with its switches.
constexpr double kMaxLoadForSmallMachineSplit = 0.3;

// In cores.
double EstimatePeakLoad(const Workload& workload, uint32_t switch_count) {
  double load = 0;
  for (const Phase& phase : workload.phases) {
    const TrafficConfig& traffic = phase.traffic;
    const double batch = std::min<double>(traffic.max_batch,
                                          1 + traffic.rate_per_switch * traffic.max_fill_us / 1e6);
    load = std::max(load,
                    traffic.rate_per_switch * switch_count * (kCapsuleCostS + kBatchCostS / batch));
  }
  return load;
}

bool CanDedicateCores(const GeneratorConfig& config, double load, uint32_t worker_count,
                      size_t core_count) {
  constexpr size_t kMinSharedCoreCount = 3;
  return config.dedicate_cores && load >= kMinLoadForDedicatedCore * worker_count &&
         core_count >= worker_count + kMinSharedCoreCount;
}

}  // namespace

std::vector<int> ListAvailableCores() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof(set), &set) != 0) return {0};
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

ThreadPlan PlanThreads(const Workload& workload, uint32_t switch_count, std::vector<int> cores) {
  const GeneratorConfig& config = workload.generator;
  const double load = EstimatePeakLoad(workload, switch_count);
  const uint32_t core_limit = std::max<uint32_t>(cores.size() / 2, 1);
  const uint32_t automatic_count = std::clamp<double>(std::ceil(load / kTargetLoadPerWorker), 1,
                                                      std::min(core_limit, workload.tenants.count));
  ThreadPlan plan;
  plan.worker_count = config.thread_count > 0 ? config.thread_count : automatic_count;
  const uint32_t socket_count = GetMinOverPhases(workload, &TrafficConfig::client_socket_count);
  // Two workers may share a socket, if both poll it and every phase has the same sockets.
  const bool may_share =
      CanDedicateCores(config, load, std::min(plan.worker_count, 2 * socket_count), cores.size()) &&
      socket_count == GetMaxOverPhases(workload, &TrafficConfig::client_socket_count);
  plan.worker_count = std::min(plan.worker_count, (may_share ? 2 : 1) * socket_count);
  if (CanDedicateCores(config, load, plan.worker_count, cores.size())) {
    plan.dedicated_cores.assign(cores.end() - plan.worker_count, cores.end());
    cores.resize(cores.size() - plan.worker_count);
  }
  plan.switch_cores = plan.control_cores = cores;
  // A burst of control work delays every switch that shares its core.
  const bool has_light_churn = std::ranges::all_of(
      workload.phases, [](const Phase& phase) { return phase.churn.rate <= kMaxLightChurnRate; });
  const size_t control_core_count = std::min(kControlCoreCount, cores.size() / 2);
  const bool has_spare_cores = plan.dedicated_cores.empty()
                                   ? control_core_count > 0 &&
                                         cores.size() <= 2 * kControlCoreCount &&
                                         load <= kMaxLoadForSmallMachineSplit
                                   : cores.size() >= 6 * kControlCoreCount;
  if (config.separate_control_cores && has_light_churn && has_spare_cores) {
    plan.control_cores.resize(control_core_count);
    plan.switch_cores.assign(cores.begin() + control_core_count, cores.end());
  }
  return plan;
}

void ConfineThread(pid_t thread_id, std::span<const int> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread_id, sizeof(set), &set);
}

void ConfineProcess(pid_t pid, std::span<const int> cores) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", pid), error), end;
       !error && entry != end; entry.increment(error)) {
    ConfineThread(std::stoi(entry->path().filename()), cores);
  }
}

}  // namespace capsule::loadgen
