// The cost of the allocator core alone: the real time that the leader of simulated switches
// spends on steady churn, on a backlog, when idle, on reads, on a takeover and on refusals.
#include <fmt/core.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <deque>
#include <functional>
#include <numeric>
#include <random>
#include <vector>

#include "allocator/requests.h"
#include "allocator/test_fleet.h"
#include "allocator_limits/malloc_options.h"
#include "base/check.h"

// NOLINTNEXTLINE(readability-identifier-naming): jemalloc defines the name.
const char* malloc_conf = capsule::allocator::kMallocOptions;

namespace capsule::allocator {
namespace {

constexpr uint32_t kBacklogSize = 500;
constexpr uint32_t kSwitchesPerCell = 64;

struct Options {
  uint32_t switch_count = 48;
  uint32_t changes_per_s = 2000;
  uint32_t full_percent = 50;
  uint32_t duration_s = 30;

  uint32_t GetChangesPerStep() const { return changes_per_s / 1000; }
};

double ToMicroseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

// Joins, leaves, resizes and moves that keep the allocation count steady.
class Churn {
 public:
  Churn(TestFleet& fleet, uint32_t allocation_count, const Options& options)
      : fleet_(fleet),
        allocation_count_(allocation_count),
        mean_words_(uint64_t{options.switch_count} * kStageCount * kStageWords *
                    options.full_percent / 100 / allocation_count) {}

  uint64_t refusal_count() const { return refusal_count_; }
  bool IsIdle() const { return calls_.empty(); }

  void RunStep(uint32_t change_count) {
    for (uint32_t index = 0; index < change_count; ++index) {
      calls_.push_back(fleet_.Submit(MakeChange()));
    }
    fleet_.Step();
    std::erase_if(calls_, [&](const std::shared_ptr<Call>& call) {
      if (!call->response) return false;
      HandleResponse(*call);
      return true;
    });
  }

 private:
  void HandleResponse(const Call& call) {
    const auto code = static_cast<absl::StatusCode>(call.response->status_code());
    CAPSULE_CHECK(code == absl::StatusCode::kOk || code == absl::StatusCode::kResourceExhausted,
                  "{}", call.response->status_message());
    if (code == absl::StatusCode::kOk) {
      if (!call.request.has_remove()) idle_.push_back(call.response->change().allocation());
      return;
    }
    ++refusal_count_;
    if (call.request.has_create()) {
      --live_count_;
    } else {
      idle_.push_back(fleet_.watched_allocations.at(call.request.has_move()
                                                        ? call.request.move().allocation_id()
                                                        : call.request.resize().allocation_id()));
    }
  }

  uint32_t DrawRowCount(uint32_t array_count) {
    return 1 + random_() % (2 * mean_words_ / array_count);
  }

  proto::LedgerRequest MakeChange() {
    if (live_count_ < allocation_count_ || idle_.empty()) {
      const uint32_t array_count = random_() % 2 == 0 ? kStageCount : 4;
      ++live_count_;
      return MakeCreate(DrawRowCount(array_count), array_count,
                        1 + tenant_count_++ % allocation_count_);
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
  uint64_t refusal_count_ = 0;
};

// Calls `run_step` until it returns false. Returns the leader's time in each call, ascending.
std::vector<Duration> TimeSteps(TestFleet& fleet, const std::function<bool(size_t)>& run_step) {
  Duration& busy_time = fleet.GetReplica(*fleet.FindLeader()).busy_time;
  std::vector<Duration> step_times;
  for (bool has_next = true; has_next; step_times.push_back(busy_time)) {
    busy_time = {};
    has_next = run_step(step_times.size() + 1);
  }
  std::ranges::sort(step_times);
  return step_times;
}

double SumMicroseconds(const std::vector<Duration>& times) {
  return ToMicroseconds(std::reduce(times.begin(), times.end()));
}

std::vector<Duration> TimeCall(TestFleet& fleet, const std::shared_ptr<Call>& call) {
  return TimeSteps(fleet, [&](size_t /*step_count*/) {
    fleet.Step();
    return !call->response;
  });
}

void MeasureChanges(TestFleet& fleet, Churn& churn, const Options& options) {
  fleet.written_byte_count = fleet.broadcast_byte_count = 0;
  const uint64_t first_refusal_count = churn.refusal_count();
  const std::vector<Duration> times = TimeSteps(fleet, [&](size_t step_count) {
    churn.RunStep(options.GetChangesPerStep());
    return step_count * kStepDuration < std::chrono::seconds(options.duration_s);
  });
  const size_t change_count = times.size() * options.GetChangesPerStep();
  fmt::print(
      "  steady    {:.1f} us, {} B written and {} B broadcast per change; p99.9 step {:.0f} us\n",
      SumMicroseconds(times) / change_count, fleet.written_byte_count / change_count,
      fleet.broadcast_byte_count / change_count, ToMicroseconds(times[times.size() * 999 / 1000]));

  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_status();
  const std::shared_ptr<Call> status = fleet.Submit(request);
  TimeCall(fleet, status);
  double used_block_count = 0;
  for (const proto::SwitchStatus& entry : status->response->cell_status().switches()) {
    used_block_count += std::reduce(entry.used_blocks().begin(), entry.used_blocks().end());
  }
  fmt::print("            {:.0f}% full, {} of {} changes refused\n",
             100 * used_block_count / fleet.switch_count() / kBlocksPerSwitch,
             churn.refusal_count() - first_refusal_count, change_count);

  constexpr uint32_t kBacklogCount = 40;
  uint32_t started_count = 0;
  const std::vector<Duration> backlog_times = TimeSteps(fleet, [&](size_t /*step_count*/) {
    started_count += churn.IsIdle() ? 1 : 0;
    churn.RunStep(churn.IsIdle() ? kBacklogSize : 0);
    return started_count < kBacklogCount || !churn.IsIdle();
  });
  fmt::print("  backlog   {:.1f} us per change, {} at once\n",
             SumMicroseconds(backlog_times) / (kBacklogCount * kBacklogSize), kBacklogSize);
}

void MeasureIdleTimeAndReads(TestFleet& fleet) {
  constexpr uint32_t kIdleDurationS = 5;
  const std::vector<Duration> times = TimeSteps(fleet, [&](size_t step_count) {
    fleet.Step();
    return step_count * kStepDuration < std::chrono::seconds(kIdleDurationS);
  });
  fmt::print("  idle      {:.0f} us per second\n", SumMicroseconds(times) / kIdleDurationS);
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_list();
  const std::vector<Duration> list_times = TimeCall(fleet, fleet.Submit(request));
  request.mutable_verify();
  const std::vector<Duration> verify_times = TimeCall(fleet, fleet.Submit(request));
  fmt::print("  list      {:.0f} us, longest step {:.0f} us\n", SumMicroseconds(list_times),
             ToMicroseconds(list_times.back()));
  fmt::print("  verify    {:.0f} us, longest step {:.0f} us\n", SumMicroseconds(verify_times),
             ToMicroseconds(verify_times.back()));
}

void MeasureTakeover(TestFleet& fleet) {
  // Not killed: freeing its memory would fragment the heap that the successor uses.
  fleet.GetReplica(*fleet.FindLeader()).is_paused = true;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id) fleet.GetReplica(id).busy_time = {};
  CAPSULE_CHECK(fleet.RunUntil([&] { return fleet.FindLeader().has_value(); }), "no new leader");
  fmt::print("  takeover  {:.0f} us, for {:.1f} MiB in {} keys\n",
             ToMicroseconds(fleet.GetReplica(*fleet.FindLeader()).busy_time),
             fleet.store.CountBytes() / 1048576.0, fleet.store.values.size());
}

// Fills the fleet with creates, and times the first that are refused.
void MeasureRefusals(TestFleet& fleet) {
  constexpr size_t kRefusalCount = 100;
  double total_us = 0;
  for (size_t refusal_count = 0; refusal_count < kRefusalCount;) {
    const std::shared_ptr<Call> call = fleet.Submit(MakeCreate(8000, kStageCount));
    const double call_us = SumMicroseconds(TimeCall(fleet, call));
    if (call->response->status_code() == 0) continue;
    ++refusal_count;
    total_us += call_us;
  }
  fmt::print("  refusal   {:.0f} us, in a full fleet\n", total_us / kRefusalCount);
}

void RunBenchmark(uint32_t allocation_count, const Options& options) {
  const uint32_t cell_count = std::max(options.switch_count / kSwitchesPerCell, 1U);
  // On huge pages, the sparse tables of each simulated switch would take another 15 MiB.
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  TestFleet fleet({.switches_per_cell = options.switch_count / cell_count,
                   .switches_per_rack = 4,
                   .cell_count = cell_count,
                   .idle_switch_step_count = cell_count > 1 ? 50U : 1U});
  fleet.RunFor(std::chrono::seconds(1));
  prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
  Churn churn(fleet, allocation_count, options);
  for (uint32_t step = 0; step < allocation_count / options.GetChangesPerStep(); ++step) {
    churn.RunStep(options.GetChangesPerStep());
  }
  fmt::print("{} allocations\n", allocation_count);
  MeasureChanges(fleet, churn, options);
  MeasureIdleTimeAndReads(fleet);
  MeasureTakeover(fleet);
  MeasureRefusals(fleet);
}

}  // namespace
}  // namespace capsule::allocator

int main(int argc, char** argv) {
  CLI::App app("Measures the allocator core on simulated switches and a store in memory");
  std::vector<uint32_t> allocation_counts = {700, 6000, 12'000};
  capsule::allocator::Options options;
  app.add_option("--allocations", allocation_counts, "Allocation counts")
      ->check(CLI::Range(100, 200'000));
  app.add_option("--switches", options.switch_count, "Above 64, a multiple of 64")
      ->check(CLI::Range(2, 4096));
  app.add_option("--changes-per-s", options.changes_per_s, "A multiple of 1,000")
      ->check(CLI::Range(1000, 100'000));
  app.add_option("--full-percent", options.full_percent,
                 "Requested words, as a share of the memory")
      ->check(CLI::Range(1, 90));
  app.add_option("--duration-s", options.duration_s, "Simulated seconds")
      ->check(CLI::Range(1, 3600));
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const uint32_t count : allocation_counts) {
    capsule::allocator::RunBenchmark(count, options);
  }
}
