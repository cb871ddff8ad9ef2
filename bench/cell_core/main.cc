// The cost of the allocator core alone. One cell of 48 simulated switches takes 2,000 changes per
// simulated second, and the program reports the real time spent in the leader, the size of the
// store, and the time that a new leader needs to load it.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include "allocator/requests.h"
#include "allocator/test_fleet.h"
#include "base/check.h"

namespace capsule::allocator {
namespace {

constexpr uint32_t kChangesPerStep = 2;
constexpr uint32_t kSwitchCount = 48;

double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Joins, leaves, resizes and moves that keep the allocation count steady, at about half full.
class Churn {
 public:
  Churn(TestFleet& fleet, uint32_t allocation_count)
      : fleet_(fleet),
        allocation_count_(allocation_count),
        mean_words_(kSwitchCount * kStageCount * kStageWords / 2 /
                    std::max(allocation_count, 3000U)) {}

  void RunStep() {
    for (uint32_t index = 0; index < kChangesPerStep; ++index) {
      calls_.push_back(fleet_.Submit(MakeChange()));
    }
    fleet_.Step();
    std::erase_if(calls_, [&](const std::shared_ptr<Call>& call) {
      if (!call->response) return false;
      CAPSULE_CHECK(call->response->status_code() == 0, "{}", call->response->status_message());
      if (!call->request.has_remove()) idle_.push_back(call->response->change().allocation());
      return true;
    });
  }

 private:
  uint32_t DrawRowCount(uint32_t array_count) {
    return 1 + random_() % (2 * mean_words_ / array_count);
  }

  proto::CellRequest MakeChange() {
    if (live_count_ < allocation_count_ || idle_.empty()) {
      const uint32_t array_count = random_() % 2 == 0 ? kStageCount : 4;
      ++live_count_;
      return MakeCreate(DrawRowCount(array_count), array_count, ++tenant_count_);
    }
    std::swap(idle_[random_() % idle_.size()], idle_.back());
    const proto::Allocation allocation = std::move(idle_.back());
    idle_.pop_back();
    const uint32_t percentile = random_() % 100;
    if (percentile < 6) return MakeMove(allocation);
    if (percentile >= 31) {
      return MakeResize(allocation, {DrawRowCount(allocation.spec().tables(0).array_count())});
    }
    --live_count_;
    return MakeDelete(allocation);
  }

  TestFleet& fleet_;
  const uint32_t allocation_count_;
  const uint32_t mean_words_;
  std::mt19937_64 random_{1};
  std::deque<std::shared_ptr<Call>> calls_;
  std::vector<proto::Allocation> idle_;
  uint32_t live_count_ = 0;
  uint32_t tenant_count_ = 0;
};

void RunBenchmark(uint32_t allocation_count, uint32_t duration_s) {
  TestFleet fleet({.switches_per_cell = kSwitchCount, .switches_per_rack = 4});
  fleet.RunFor(std::chrono::seconds(1));
  Churn churn(fleet, allocation_count);
  for (uint32_t step = 0; step < allocation_count / kChangesPerStep; ++step) churn.RunStep();

  const uint32_t leader_id = *fleet.FindLeader();
  Duration& busy_time = fleet.GetReplica(leader_id).busy_time;
  std::vector<Duration> step_times(duration_s * (std::chrono::seconds(1) / kStepDuration));
  Duration total_time{};
  for (Duration& step_time : step_times) {
    busy_time = {};
    churn.RunStep();
    total_time += step_time = busy_time;
  }
  std::ranges::sort(step_times);

  // Not killed: freeing its memory would fragment the heap that the successor uses.
  fleet.GetReplica(leader_id).is_paused = true;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.GetReplica(id).busy_time = {};
  CAPSULE_CHECK(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }), "no new leader");
  const uint32_t successor_id = *fleet.FindLeader();
  fmt::print(
      "{:6} allocations: {:.0f} us per change, p99.9 step {:.2f} ms, store {:.1f} MiB in {} keys, "
      "takeover {:.0f} ms\n",
      allocation_count, 1000 * ToMilliseconds(total_time) / (step_times.size() * kChangesPerStep),
      ToMilliseconds(step_times[step_times.size() * 999 / 1000]),
      fleet.store.CountBytes() / 1048576.0, fleet.store.values.size(),
      ToMilliseconds(fleet.GetReplica(successor_id).busy_time));
}

}  // namespace
}  // namespace capsule::allocator

int main(int argc, char** argv) {
  CLI::App app("Measures the allocator core on simulated switches and a store in memory");
  std::vector<uint32_t> allocation_counts = {700, 6000, 12'000};
  uint32_t duration_s = 30;
  app.add_option("--allocations", allocation_counts, "Allocation counts")
      ->check(CLI::Range(10, 12'000));
  app.add_option("--duration-s", duration_s, "Simulated seconds")->check(CLI::Range(1, 3600));
  CLI11_PARSE(app, argc, argv);
  for (const uint32_t count : allocation_counts) {
    capsule::allocator::RunBenchmark(count, duration_s);
  }
}
