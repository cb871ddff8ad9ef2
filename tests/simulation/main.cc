// Runs a range of simulation seeds. Exits with 1 if any breaks a promise.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "simulation/simulation.h"

int main(int argc, char** argv) {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  bool prints_log = false;
  CLI::App app("Simulates a fleet under churn and faults");
  app.add_option("first_seed", first_seed)->required();
  app.add_option("seed_count", seed_count)->capture_default_str();
  app.add_flag("--log", prints_log, "Print every fault, request and response");
  CLI11_PARSE(app, argc, argv);

  int exit_code = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    fmt::print("seed {}: ", seed);
    std::fflush(stdout);
    const auto result = capsule::simulation::RunSimulation(seed);
    fmt::print("{} changes, {} answers, {} losses, {} consolidations: {}\n", result.change_count,
               result.answer_count, result.loss_count, result.consolidation_count,
               result.violations.empty() ? "ok" : result.violations.front());
    if (prints_log) fmt::print("{}\n", fmt::join(result.log, "\n"));
    if (!result.violations.empty()) exit_code = 1;
  }
  return exit_code;
}
