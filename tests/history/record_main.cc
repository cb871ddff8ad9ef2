// record_history: writes DIRECTORY/history.txt. Exits with 77 if the machine refuses a fault.
#include <absl/synchronization/mutex.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>

#include "base/status.h"
#include "history/host_agent.h"
#include "history/packet_filter.h"
#include "history/recorder.h"

namespace capsule::history {
namespace {

struct Arguments {
  std::string scenario = "no_fault";
  std::string output_directory;
  std::string profile;
  std::string origin_address = "127.0.0.1:0";
  std::string transport = "auto";
  uint64_t seed = 1;
  uint32_t duration_s = 3;
  // Multiplies the rates of capsules and calls.
  uint32_t load_factor = 1;
};

absl::StatusOr<History> RecordOnLocalCluster(const RecorderOptions& options,
                                             std::string_view transport) {
  const Scenario& scenario = options.scenario;
  if (scenario.HasPartition() || scenario.HasDatagramFaults() || scenario.packet_loss_percent > 0) {
    const absl::Status status = EnterPrivateNetwork();
    if (!status.ok()) return absl::UnimplementedError(status.message());
  }
  const std::filesystem::path state_directory = options.scratch_directory / "cluster";
  if (std::filesystem::exists(state_directory)) {
    return MakeInvalidArgument("{} exists: choose a new directory", state_directory.string());
  }
  CAPSULE_ASSIGN_OR_RETURN(const std::unique_ptr<LocalCluster> cluster,
                           LocalCluster::Start({.state_directory = state_directory,
                                                .switch_count = scenario.switch_count,
                                                .rack_count = scenario.rack_count,
                                                .cell_count = scenario.cell_count,
                                                .partitionable = scenario.HasPartition()}));
  if (scenario.packet_loss_percent > 0) {
    CAPSULE_RETURN_IF_ERROR(AddPacketLoss(scenario.packet_loss_percent));
  }
  std::jthread agent;
  if (transport.ends_with("agent"))
    agent = StartHostAgent(options.scratch_directory / "agent.log", transport == "faulty_agent");
  return RecordHistory(options, cluster->GetClientOptions(), cluster.get());
}

absl::Status RecordToFile(const Arguments& arguments) {
  const std::vector<Scenario> scenarios = MakeScenarios(arguments.seed);
  const auto scenario = std::ranges::find(scenarios, arguments.scenario, &Scenario::name);
  if (scenario == scenarios.end()) {
    return MakeInvalidArgument("no scenario is named {}: see --list", arguments.scenario);
  }
  // No thread has started yet. The nodes inherit the variable.
  const bool uses_agent = arguments.transport.ends_with("agent");
  setenv("CAPSULE_TRANSPORT",
         uses_agent                      ? "agent"
         : scenario->HasDatagramFaults() ? "udp"
                                         : arguments.transport.c_str(),
         1);
  if (uses_agent)
    setenv("CAPSULE_SOCKET_DIRECTORY",
           std::filesystem::absolute(arguments.output_directory).c_str(), 1);
  RecorderOptions options = {.scenario = *scenario,
                             .seed = arguments.seed,
                             .min_duration = arguments.duration_s * 1000 * kMillisecond,
                             .scratch_directory = arguments.output_directory};
  CAPSULE_ASSIGN_OR_RETURN(options.origin_address, Address::Parse(arguments.origin_address));
  options.scenario.workload.capsules_per_s *= arguments.load_factor;
  options.scenario.workload.calls_per_s *= arguments.load_factor;
  std::error_code error;
  std::filesystem::create_directories(options.scratch_directory, error);
  if (error) return MakeInvalidArgument("--output-directory: {}", error.message());
  absl::StatusOr<History> history;
  if (arguments.profile.empty()) {
    history = RecordOnLocalCluster(options, arguments.transport);
  } else {
    CAPSULE_ASSIGN_OR_RETURN(const ClientOptions profile,
                             ClientOptions::FromProfile(arguments.profile));
    history = RecordHistory(options, profile, nullptr);
  }
  CAPSULE_RETURN_IF_ERROR(history.status());
  return WriteHistory(*history, options.scratch_directory / "history.txt");
}

}  // namespace
}  // namespace capsule::history

int main(int argc, char** argv) {
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  capsule::history::Arguments arguments;
  CLI::App app("Records what clients send and receive while nodes fail.");
  app.add_flag_callback(
      "--list",
      [] {
        for (const auto& scenario : capsule::history::MakeScenarios(0)) {
          fmt::print("{}\n", scenario.name);
        }
        throw CLI::Success();
      },
      "Print the names of the scenarios");
  app.add_option("--output-directory", arguments.output_directory)->required();
  CLI::Option* scenario = app.add_option("--scenario", arguments.scenario)->capture_default_str();
  app.add_option("--profile", arguments.profile,
                 "The operator's profile of a running fleet. No fault is injected")
      ->excludes(scenario);
  app.add_option("--origin-address", arguments.origin_address,
                 "IPv4:port of the cache origin, which the switches must reach")
      ->capture_default_str();
  app.add_option("--transport", arguments.transport,
                 "Sets CAPSULE_TRANSPORT. With datagram faults auto is udp. A faulty_agent is "
                 "killed and paused in turn")
      ->check(CLI::IsMember({"auto", "udp", "agent", "faulty_agent"}))
      ->capture_default_str();
  app.add_option("--seed", arguments.seed)->capture_default_str();
  app.add_option("--duration", arguments.duration_s, "Minimum, in seconds")
      ->check(CLI::Range(1, 3600));
  app.add_option("--load-factor", arguments.load_factor, "1: 9,000 capsules/s and 100 calls/s")
      ->check(CLI::Range(1, 100));
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = capsule::history::RecordToFile(arguments);
  if (status.ok()) return 0;
  fmt::print(stderr, "{}\n", capsule::GetMessage(status));
  return IsUnimplemented(status) ? 77 : 1;
}
