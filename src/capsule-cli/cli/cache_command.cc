// `capsule cache`.
#include "base/status.h"
#include "capsule/services/cache.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/formatting.h"

namespace capsule::cli {
namespace {

absl::Status PrintHitRatios(Context& context, Client& client, const AllocationInfo& info) {
  CAPSULE_ASSIGN_OR_RETURN(const auto cache, services::Cache::Open(client.OpenAllocation(info)));
  CAPSULE_ASSIGN_OR_RETURN(const auto channel, Channel::Open({.timeout = std::chrono::seconds(5)}));
  CAPSULE_ASSIGN_OR_RETURN(const auto estimates, cache.EstimateHitRatios(*channel));
  const uint64_t own_word_count = CountWords(info.spec.tables);
  Json objects = Json::array();
  std::vector<std::vector<std::string>> rows = {{"WORDS", "OF CURRENT", "HIT RATIO"}};
  for (const auto& [word_count, hit_ratio] : estimates) {
    objects.push_back({{"word_count", word_count}, {"hit_ratio", hit_ratio}});
    const double scale = static_cast<double>(word_count) / static_cast<double>(own_word_count);
    rows.push_back({std::to_string(word_count), fmt::format("{:.2f}x", scale),
                    fmt::format("{:.1f}%", 100 * hit_ratio)});
  }
  context.PrintResult({{"word_count", own_word_count}, {"estimates", objects}},
                      FormatColumns(rows));
  return absl::OkStatus();
}

}  // namespace

void AddCacheCommands(CLI::App& app, Context& context) {
  CLI::App& cache = *app.add_subcommand("cache", "Inspect a key cache");
  cache.require_subcommand(1);
  auto argument = std::make_shared<AllocationArgument>();
  CLI::App& command =
      *cache.add_subcommand("hit-ratios", "Show the origin's estimates for other sizes");
  argument->AddTo(command);
  SetAllocationAction(command, context, *argument,
                      [&context, argument](Client& client, const AllocationInfo& info) {
                        return PrintHitRatios(context, client, info);
                      });
}

}  // namespace capsule::cli
