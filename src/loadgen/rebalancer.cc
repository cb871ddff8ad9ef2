#include "loadgen/rebalancer.h"

#include <thread>

namespace capsule::loadgen {
namespace {

using std::chrono::milliseconds;

// How far above the mean the load of the busiest core may be, at the start and later.
constexpr double kInitialImbalance = 0.02;
constexpr double kMaxSwitchCoreImbalance = 0.06;
// Higher, because an exchange between workers costs about 20 calls to the allocator.
constexpr double kMaxWorkerImbalance = 0.12;
constexpr milliseconds kTenantTransferInterval{5};
constexpr int64_t kRebalanceIntervalNs = 50'000'000;

}  // namespace

void Rebalancer::BalanceBeforeTraffic() {
  population_.SelectPhase(0);
  const std::vector<double> loads = population_.GetSwitchLoads();
  while (placement_.Rebalance(loads, kInitialImbalance)) {
  }
  if (!state_.workload.sockets.AreShared()) return;
  while (population_.RebalanceWorkers(loads, kInitialImbalance, Duration::zero())) {
    while (population_.HasPendingEndpointUpdates()) std::this_thread::sleep_for(milliseconds(1));
  }
}

void Rebalancer::Run() {
  const std::jthread worker_balancing_thread([this] { BalanceWorkers(); });
  for (size_t index = 0; index < state_.workload.phases.size(); ++index) {
    population_.SelectPhase(index);
    RepeatUntil(RunState::ToNanoseconds(state_.workload.phases[index].end_s), [this] {
      placement_.ConfineLateEtcdMembers();
      if (plan_.pins_switches)
        placement_.Rebalance(population_.GetSwitchLoads(), kMaxSwitchCoreImbalance);
    });
  }
}

void Rebalancer::BalanceWorkers() {
  // A lightly loaded worker has room for any imbalance.
  if (plan_.dedicated_cores.empty() || !state_.workload.sockets.AreShared()) return;
  RepeatUntil(state_.GetEndNs(), [this] {
    if (population_.HasPendingEndpointUpdates()) return;
    population_.RebalanceWorkers(population_.GetSwitchLoads(), kMaxWorkerImbalance,
                                 kTenantTransferInterval);
  });
}

void Rebalancer::RepeatUntil(int64_t end_ns, const std::function<void()>& function) const {
  while (state_.GetNowNs() + kRebalanceIntervalNs < end_ns && !state_.is_cancelled()) {
    state_.SleepUntil(state_.GetNowNs() + kRebalanceIntervalNs);
    function();
  }
  state_.SleepUntil(end_ns);
}

}  // namespace capsule::loadgen
