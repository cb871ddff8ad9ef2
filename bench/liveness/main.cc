// What it costs to watch a large simulated fleet: the leader's real time and the datagrams, when
// idle, when a quarter of the racks fails together with the leader, and without allocators.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "allocator/requests.h"
#include "allocator/test_fleet.h"

namespace capsule::allocator {
namespace {

using std::chrono::seconds;

constexpr uint32_t kCellSize = 64;
constexpr uint32_t kRackSize = 4;
constexpr int kSampleDurationS = 3;
constexpr seconds kRecoveryTimeout{4};

double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Returns the busy time of all replicas since the last call.
Duration TakeBusyTime(TestFleet& fleet) {
  Duration total{};
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) {
    total += std::exchange(fleet.GetReplica(id).busy_time, {});
  }
  return total;
}

void MeasureSteadyState(TestFleet& fleet, std::string_view name) {
  std::map<std::string, size_t> counts_by_sender;
  fleet.node_message_filter = [&](const proto::NodeMessage& message) {
    if (message.has_heartbeat() || message.has_lease_request() || message.has_lease_grant()) {
      ++counts_by_sender[message.sender()];
    }
    return true;
  };
  TakeBusyTime(fleet);
  fleet.RunFor(seconds(kSampleDurationS));
  fleet.node_message_filter = nullptr;
  std::vector<size_t> counts;
  counts.reserve(counts_by_sender.size());
  for (const auto& [sender, count] : counts_by_sender) counts.push_back(count / kSampleDurationS);
  std::ranges::sort(counts);
  fmt::print("  {:<11}{:.1f} ms/s of the core; a switch sends {} datagrams/s, and at most {}\n",
             name, ToMilliseconds(TakeBusyTime(fleet)) / kSampleDurationS,
             counts.at(counts.size() / 2), counts.back());
}

void MeasurePowerLoss(TestFleet& fleet) {
  const SwitchId last_id = fleet.switch_count() / 4;
  std::vector<AllocationId> lost_ids;
  for (const auto& [id, allocation] : fleet.watched_allocations) {
    if (allocation.switch_id() <= last_id) lost_ids.push_back(id);
  }
  for (SwitchId id = 1; id <= last_id; ++id) fleet.KillSwitch(id);
  fleet.GetReplica(*fleet.FindLeader()).is_paused = true;
  const TimePoint start_time = fleet.now();
  TakeBusyTime(fleet);
  for (const bool needs_service : {false, true}) {
    const auto is_done = [&](AllocationId id) {
      const proto::Allocation& allocation = fleet.watched_allocations.at(id);
      return allocation.epoch() > 1 &&
             (!needs_service || allocation.state() == proto::ALLOCATION_STATE_SERVING);
    };
    std::vector<AllocationId> waiting_ids = lost_ids;
    Duration busy_time{};
    Duration max_step_time{};
    while (!waiting_ids.empty() && fleet.now() - start_time < kRecoveryTimeout) {
      fleet.Step();
      const Duration step_time = TakeBusyTime(fleet);
      busy_time += step_time;
      max_step_time = std::max(max_step_time, step_time);
      std::erase_if(waiting_ids, is_done);
    }
    fmt::print(
        "  {:<11}{} of {} allocations after {:.0f} simulated ms, with {:.0f} ms of the core and "
        "at most {:.0f} ms in one step\n",
        needs_service ? "served" : "told", lost_ids.size() - waiting_ids.size(), lost_ids.size(),
        ToMilliseconds(fleet.now() - start_time), ToMilliseconds(busy_time),
        ToMilliseconds(max_step_time));
  }
}

// Sizes are lognormal, and array counts are like those of the services.
void CreateAllocations(TestFleet& fleet, uint32_t allocations_per_switch, double utilization) {
  constexpr std::array kArrayCounts = {3U, 3U, 4U, 4U, 5U, 6U, 8U, 12U};
  std::mt19937 random(1);
  // Its mean is 1.
  std::lognormal_distribution<double> sizes(-0.5, 1);
  const double mean_words = utilization * kStageCount * kStageWords / allocations_per_switch;
  for (uint32_t index = 0; index < fleet.switch_count() * allocations_per_switch; ++index) {
    const uint32_t array_count = kArrayCounts[random() % kArrayCounts.size()];
    const double row_count = sizes(random) * mean_words / array_count;
    fleet.Submit(MakeCreate(std::clamp<double>(row_count, 1, kStageWords), array_count, index + 1));
    if (index % 32 == 0) fleet.Step();
  }
}

void RunBenchmark(uint32_t switch_count, uint32_t allocations_per_switch, double utilization) {
  TestFleet fleet({.switches_per_cell = kCellSize,
                   .switches_per_rack = kRackSize,
                   .cell_count = switch_count / kCellSize});
  fleet.RunFor(seconds(2));
  CreateAllocations(fleet, allocations_per_switch, utilization);
  fleet.RunFor(seconds(2));
  fmt::print("{} switches, {} allocations\n", switch_count, fleet.watched_allocations.size());
  MeasureSteadyState(fleet, "idle");
  MeasurePowerLoss(fleet);
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.KillReplica(id);
  fleet.RunFor(seconds(1));
  MeasureSteadyState(fleet, "leaderless");
}

}  // namespace
}  // namespace capsule::allocator

int main(int argc, char** argv) {
  CLI::App app("Measures failure detection and leases on simulated switches");
  std::vector<uint32_t> switch_counts = {64, 512, 2048};
  uint32_t allocations_per_switch = 15;
  app.add_option("--switches", switch_counts, "Switch counts, rounded down to whole cells of 64")
      ->check(CLI::Range(64, 8192));
  app.add_option("--allocations-per-switch", allocations_per_switch)->check(CLI::Range(1, 200));
  double utilization = 0.7;
  app.add_option("--utilization", utilization)->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argc, argv);
  for (const uint32_t count : switch_counts) {
    capsule::allocator::RunBenchmark(count, allocations_per_switch, utilization);
  }
}
