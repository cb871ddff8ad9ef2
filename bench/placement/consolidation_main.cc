// Simulates ageing by growth with one consolidation policy, and prints a CSV row for each trace.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "placement/growth.h"

namespace capsule::placement {
namespace {

int RunGrowthTraces(int argc, char** argv) {
  TraceOptions options{.request_count = 12'000};
  ConsolidationPolicy policy;
  uint32_t requests_per_move = 2;
  std::vector<uint32_t> percents = {80, 90};
  CLI::App app("Measures refusals and copies in a fleet that is aged by growth");
  app.add_option("--seed", options.seed);
  app.add_option("--switches", options.switch_count)->check(CLI::Range(1, 4096));
  app.add_option("--requests", options.request_count, "Length of each trace");
  app.add_option("--percents", percents, "Target utilizations")->check(CLI::Range(1, 100));
  app.add_option("--spares", policy.max_spare_count, "0 disables consolidation");
  app.add_option("--sources", policy.source_count);
  app.add_option("--requests-per-move", requests_per_move)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  fmt::print(
      "utilization_percent,distribution,requests,refusals,added_blocks,foreground_copied_blocks,"
      "background_copied_blocks,settling_moves\n");
  for (const uint32_t percent : percents) {
    for (const auto& [label, distribution] : {std::pair("lognormal", SizeDistribution::kLognormal),
                                              std::pair("pareto", SizeDistribution::kPareto),
                                              std::pair("bimodal", SizeDistribution::kBimodal)}) {
      options.distribution = distribution;
      options.target_utilization = percent / 100.0;
      const GrowthResult result = SimulateGrowth(options, policy, requests_per_move);
      fmt::print("{},{},{},{},{},{},{},{}\n", percent, label, result.request_count,
                 result.refusal_count, result.added_block_count,
                 result.foreground_copied_block_count, result.background_copied_block_count,
                 result.settling_move_count);
    }
  }
  return 0;
}

}  // namespace
}  // namespace capsule::placement

int main(int argc, char** argv) { return capsule::placement::RunGrowthTraces(argc, argv); }
