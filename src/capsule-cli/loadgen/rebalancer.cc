#include "loadgen/rebalancer.h"

#include <algorithm>
#include <thread>

#include "cli_limits/limits.h"

namespace capsule::loadgen {
namespace {

using std::chrono::milliseconds;

// How far above the mean the load of the busiest worker may be, at the start and later.
constexpr double kInitialImbalance = 0.02;
// Higher, because an exchange between workers costs about 20 calls to the allocator.
constexpr double kMaxWorkerImbalance = 0.12;
constexpr int64_t kRebalanceIntervalNs = 50'000'000;
constexpr int64_t kServerTransferIntervalNs = 10'000'000;
constexpr double kServerTransferLoadFraction = 0.04;
// Servers leave a worker whose rounds take the first time in one interval, or the second time over
// kLongIntervalCount. A lower limit for single intervals would follow noise.
constexpr int64_t kMinOverloadedRoundNs = 300'000;
constexpr int64_t kMinSlowRoundNs = 30'000;
constexpr int kLongIntervalCount = 8;

using WorkerPairs = std::vector<std::pair<uint32_t, uint32_t>>;

// Pairs the workers that made fewer than `max_round_count` rounds since `total_counts` was last
// updated with ones that made many more.
WorkerPairs PairSlowWorkers(std::span<Worker* const> workers, std::vector<uint64_t>& total_counts,
                            uint64_t max_round_count) {
  constexpr double kMinRoundRatio = 1.5;
  // The count and the worker's index.
  std::vector<std::pair<uint64_t, uint32_t>> rounds;
  for (uint32_t index = 0; index < workers.size(); ++index) {
    const uint64_t count = workers[index]->GetRoundCount();
    rounds.emplace_back(count - std::exchange(total_counts[index], count), index);
  }
  std::ranges::sort(rounds);
  WorkerPairs pairs;
  for (size_t slow = 0, fast = rounds.size() - 1; slow < fast; ++slow, --fast) {
    if (rounds[slow].first < max_round_count &&
        rounds[slow].first * kMinRoundRatio < rounds[fast].first) {
      pairs.emplace_back(rounds[slow].second, rounds[fast].second);
    }
  }
  return pairs;
}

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
  const std::jthread worker_balancing_thread([this] {
    // A lightly loaded worker has room for any imbalance.
    if (!plan_.dedicates_cores) return;
    state_.workload.sockets.AreShared() ? BalanceSwitches() : BalanceServers();
  });
  for (size_t index = 0; index < state_.workload.phases.size(); ++index) {
    population_.SelectPhase(index);
    state_.SleepUntil(RunState::ToNanoseconds(state_.workload.phases[index].end_s));
  }
}

bool Rebalancer::SleepFor(int64_t interval_ns) const {
  const int64_t wake_ns = state_.GetNowNs() + interval_ns;
  if (wake_ns >= state_.GetEndNs() || state_.is_cancelled()) return false;
  state_.SleepUntil(wake_ns);
  return true;
}

// The cores of a virtual machine differ in speed, so equal loads are not enough.
void Rebalancer::BalanceServers() {
  const std::span<Worker* const> workers = population_.GetWorkers();
  if (!workers.front()->GetSockets().IsPolling()) return;
  std::vector<uint64_t> short_counts(workers.size());
  std::vector<uint64_t> long_counts(workers.size());
  for (int count = 1; SleepFor(kServerTransferIntervalNs); ++count) {
    WorkerPairs pairs =
        PairSlowWorkers(workers, short_counts, kServerTransferIntervalNs / kMinOverloadedRoundNs);
    if (count % kLongIntervalCount == 0) {
      pairs = PairSlowWorkers(workers, long_counts,
                              kLongIntervalCount * kServerTransferIntervalNs / kMinSlowRoundNs);
    }
    if (!pairs.empty()) population_.TransferServers(pairs, kServerTransferLoadFraction);
  }
}

void Rebalancer::BalanceSwitches() {
  while (SleepFor(kRebalanceIntervalNs)) {
    if (population_.HasPendingEndpointUpdates()) continue;
    population_.RebalanceWorkers(population_.GetSwitchLoads(), kMaxWorkerImbalance,
                                 kTenantTransferInterval);
  }
}

}  // namespace capsule::loadgen
