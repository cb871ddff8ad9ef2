#include "loadgen/rebalancer.h"

#include <thread>

namespace capsule::loadgen {
namespace {

using std::chrono::milliseconds;

// How far above the mean the load of the busiest worker may be, at the start and later.
constexpr double kInitialImbalance = 0.02;
// Higher, because an exchange between workers costs about 20 calls to the allocator.
constexpr double kMaxWorkerImbalance = 0.12;
constexpr milliseconds kTenantTransferInterval{5};
constexpr int64_t kRebalanceIntervalNs = 50'000'000;

}  // namespace

void Rebalancer::BalanceBeforeTraffic() {
  population_.SelectPhase(0);
  const std::vector<double> loads = population_.GetSwitchLoads();
  if (!state_.workload.sockets.AreShared()) return;
  while (population_.RebalanceWorkers(loads, kInitialImbalance, Duration::zero())) {
    while (population_.HasPendingEndpointUpdates()) std::this_thread::sleep_for(milliseconds(1));
  }
}

void Rebalancer::Run() {
  const std::jthread worker_balancing_thread([this] { BalanceWorkers(); });
  for (size_t index = 0; index < state_.workload.phases.size(); ++index) {
    population_.SelectPhase(index);
    state_.SleepUntil(RunState::ToNanoseconds(state_.workload.phases[index].end_s));
  }
}

void Rebalancer::BalanceWorkers() {
  // A lightly loaded worker has room for any imbalance.
  if (!plan_.dedicates_cores || !state_.workload.sockets.AreShared()) return;
  while (state_.GetNowNs() + kRebalanceIntervalNs < state_.GetEndNs() && !state_.is_cancelled()) {
    state_.SleepUntil(state_.GetNowNs() + kRebalanceIntervalNs);
    if (population_.HasPendingEndpointUpdates()) continue;
    population_.RebalanceWorkers(population_.GetSwitchLoads(), kMaxWorkerImbalance,
                                 kTenantTransferInterval);
  }
}

}  // namespace capsule::loadgen
