// `capsule bench`.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/process.h"
#include "base/status.h"
#include "cli/commands.h"
#include "loadgen/benchmark.h"

namespace capsule::cli {
namespace {

struct BenchArguments {
  std::string shard;
  bool has_remote_backends = false;
  loadgen::BenchmarkOptions options;
};

absl::Status ParseShard(const std::string& text, loadgen::EnvironmentOptions& options) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
  if (absl::SimpleAtoi(parts.first, &options.shard_index) &&
      absl::SimpleAtoi(parts.second, &options.shard_count) &&
      options.shard_index < options.shard_count) {
    return absl::OkStatus();
  }
  return MakeInvalidArgument("--shard is '{}', expected I/N with 0 <= I < N", text);
}

absl::Status RunBench(BenchArguments& arguments, Context& context) {
  CAPSULE_ASSIGN_OR_RETURN(const loadgen::Workload workload,
                           loadgen::LoadWorkload(arguments.options.workload_path));
  loadgen::BenchmarkOptions& options = arguments.options;
  options.profile_path = context.GetProfilePath();
  if (options.environment.process_index >= workload.generator.process_count) {
    return MakeInvalidArgument("--process-index must be below generator.processes");
  }
  if (!options.profile_path.empty()) {
    CAPSULE_ASSIGN_OR_RETURN(options.environment.running_fleet, context.LoadClientOptions());
  } else if (!arguments.shard.empty()) {
    return MakeInvalidArgument("--shard needs --profile, which names the running fleet");
  }
  if (!arguments.shard.empty()) {
    CAPSULE_RETURN_IF_ERROR(ParseShard(arguments.shard, options.environment));
  }
  if (arguments.has_remote_backends)
    options.environment.remote_backend_run_id = options.start_unix_s;
  options.on_progress = [&context](const std::string& line) { context.PrintProgress(line); };
  // The signal stays pending, so every thread can see it.
  const sigset_t stop_signals = BlockStopSignals();
  options.is_cancelled = [stop_signals] {
    sigset_t pending;
    sigpending(&pending);
    sigandset(&pending, &pending, &stop_signals);
    return sigisemptyset(&pending) == 0;
  };
  std::string failure;
  options.on_report = [&](const Json& report) {
    context.PrintResult(report, loadgen::FormatReport(report));
    failure = loadgen::DescribeFailure(report);
  };
  CAPSULE_RETURN_IF_ERROR(loadgen::RunBenchmark(workload, options));
  return failure.empty() ? absl::OkStatus() : absl::AbortedError("the run failed: " + failure);
}

}  // namespace

void AddBenchCommand(CLI::App& app, Context& context) {
  auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *app.add_subcommand(
      "bench",
      "Start a cluster, run a workload on it and check every answer. With --profile, drive that "
      "running fleet instead");
  command.add_option("FILE", arguments->options.workload_path, "Workload file (TOML)")->required();
  command.add_option("--state-directory", arguments->options.environment.state_directory,
                     "Keep the cluster's files and logs in this new directory");
  command.add_option("--shard", arguments->shard, "Drive part I of N of a running fleet's racks")
      ->type_name("I/N");
  command
      .add_flag("--all-racks", arguments->options.environment.uses_all_racks,
                "Place the tenants of a shard in any rack")
      ->needs("--shard");
  command
      .add_option("--start-at", arguments->options.start_unix_s,
                  "Start the traffic at this time, in seconds since 1970")
      ->check(CLI::Range(0.0, 4e9));
  command
      .add_flag("--remote-backends", arguments->has_remote_backends,
                "Run the origins and backends of each shard's tenants on the next shard")
      ->needs("--shard")
      ->needs("--start-at");
  command.add_flag("--external-faults", arguments->options.has_external_faults,
                   "Expect loss notices from faults that something else injects");
  // Hidden: the benchmark starts its tenant processes with these.
  command.add_option("--process-index", arguments->options.environment.process_index)
      ->group("")
      ->needs(command.add_option("--exchange-directory", arguments->options.exchange_directory)
                  ->group(""));
  context.SetAction(command, [arguments, &context] { return RunBench(*arguments, context); });
}

}  // namespace capsule::cli
