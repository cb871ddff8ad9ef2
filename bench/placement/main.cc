// Replays the same churn traces on each allocator and prints CSV for plot.py.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <future>

#include "placement/planner.h"
#include "placement/replay.h"

namespace capsule::placement {
namespace {

using MakeAllocator = std::function<std::unique_ptr<Allocator>(uint32_t switch_count)>;

struct Contender {
  MakeAllocator make;
  uint32_t granularity_blocks = 1;
};

std::map<std::string, Contender> ListContenders() {
  const auto block_map = [](uint32_t spread_min_free_blocks, bool may_move_neighbor) {
    return [=](uint32_t switch_count) {
      return MakeBlockMapAllocator(switch_count, spread_min_free_blocks, may_move_neighbor);
    };
  };
  const uint32_t standard = Demand().spread_min_free_blocks;
  return {
      {"contiguous", {[](uint32_t count) { return MakeContiguousAllocator(count, false); }}},
      {"compacting", {[](uint32_t count) { return MakeContiguousAllocator(count, true); }}},
      {"capsule", {block_map(standard, true)}},
      {"no_neighbor_move", {block_map(standard, false)}},
      {"worst_fit", {block_map(0, true)}},
      {"best_fit", {block_map(kBlocksPerSwitch, true)}},
      {"spread_to_eighth", {block_map(kBlocksPerSwitch / 8, true)}},
      {"blocks_256", {block_map(standard, true), 2}},
      {"blocks_512", {block_map(standard, true), 4}},
  };
}

// Refusals hold real utilization below a trace's target, so the targets reach past 100%.
ReplayResult SweepUtilization(const Contender& contender, TraceOptions options) {
  std::vector<std::future<ReplayResult>> runs;
  for (const int percent : {40, 50, 60, 70, 75, 80, 85, 88, 90, 93, 95, 97, 100, 110, 130, 160}) {
    options.target_utilization = percent / 100.0;
    runs.push_back(std::async(std::launch::async, [&contender, options] {
      return ReplayTrace(options, *contender.make(options.switch_count),
                         contender.granularity_blocks);
    }));
  }
  ReplayResult merged;
  for (auto& run : runs) {
    for (const auto& [bucket, totals] : run.get()) merged[bucket].Add(totals);
  }
  return merged;
}

int RunComparison(int argc, char** argv) {
  const auto contenders = ListContenders();
  std::vector<std::string> names = {"contiguous", "compacting", "capsule"};
  TraceOptions options;
  CLI::App app("Compares allocators on the same churn traces");
  app.add_option("--allocators", names)->check(CLI::IsMember(contenders));
  app.add_option("--seed", options.seed);
  app.add_option("--requests", options.request_count, "Length of each trace");
  app.add_option("--max-rows", options.max_row_count)->check(CLI::Range(1U, kStageWords));
  CLI11_PARSE(app, argc, argv);

  fmt::print(
      "allocator,distribution,utilization_percent,small_arrays,requests,refusals,requester_moves,"
      "moved_neighbors,max_moved_neighbors,copied_words\n");
  for (const std::string& name : names) {
    for (const auto& [label, distribution] : {std::pair("lognormal", SizeDistribution::kLognormal),
                                              std::pair("pareto", SizeDistribution::kPareto),
                                              std::pair("bimodal", SizeDistribution::kBimodal)}) {
      options.distribution = distribution;
      for (const auto& [bucket, totals] : SweepUtilization(contenders.at(name), options)) {
        fmt::print("{},{},{},{:d},{},{},{},{},{},{}\n", name, label, bucket.utilization_percent,
                   bucket.has_small_arrays, totals.request_count, totals.refusal_count,
                   totals.requester_move_count, totals.moved_neighbor_count,
                   totals.max_moved_neighbor_count, totals.copied_word_count);
      }
    }
  }
  return 0;
}

}  // namespace
}  // namespace capsule::placement

int main(int argc, char** argv) { return capsule::placement::RunComparison(argc, argv); }
