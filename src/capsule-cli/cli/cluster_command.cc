// capsule up, down, fault and exec: the life cycle of a cluster on this machine.
#include <absl/strings/str_join.h>

#include <set>

#include "cli/commands.h"
#include "cli/launcher.h"
#include "cli/launcher_socket.h"
#include "fleet/profile.h"
#include "launcher/local_fleet.h"
#include "launcher/state_directory.h"

namespace capsule::cli {
namespace {

using Path = std::filesystem::path;

void AddStateDirectoryOption(CLI::App& command, std::string& value) {
  command
      .add_option("--state-directory", value,
                  "Where the cluster keeps its files (default: the profile's directory, .capsule)")
      ->type_name("DIRECTORY");
}

Path ChooseStateDirectory(const Context& context, const std::string& option) {
  return option.empty() ? GetStateDirectory(context) : std::filesystem::absolute(option);
}

// An existing cluster restarts with its own shape, so an option that asks for another is an error.
absl::Status CheckShapeMatches(const CLI::App& command, const Fleet& fleet, const Path& directory) {
  std::set<uint32_t> racks;
  for (const SwitchConfig& config : fleet.switches) racks.insert(config.rack);
  const std::pair<const char*, size_t> counts[] = {{"--switches", fleet.switches.size()},
                                                   {"--racks", racks.size()},
                                                   {"--allocators", fleet.allocators.size()},
                                                   {"--cells", fleet.cell_count}};
  for (const auto& [name, count] : counts) {
    const CLI::Option* option = command.get_option(name);
    if (option->empty() || option->as<size_t>() == count) continue;
    return MakeInvalidArgument(
        "the cluster in {} has {} {}; omit the option to restart it, or delete it with "
        "`capsule down --purge`",
        directory.string(), name, count);
  }
  return absl::OkStatus();
}

void PrintSummary(Context& context, const Json& summary) {
  const std::string profile = summary["profile"];
  std::string text = fmt::format(
      "Cluster is up: {} switches in {} racks and {} cell(s), {} allocators\nState:     {}\n"
      "Dashboard: {}\n",
      summary["switch_count"].dump(), summary["rack_count"].dump(), summary["cell_count"].dump(),
      summary["allocator_count"].dump(), summary["state_directory"].get<std::string>(),
      summary["dashboard"].get<std::string>());
  if (GetStateDirectory(context) != Path(profile).parent_path()) {
    text += fmt::format("Set CAPSULE_PROFILE or --profile to {}\n", profile);
  }
  context.PrintResult(summary, text);
}

void AddUpCommand(CLI::App& app, Context& context) {
  struct Arguments {
    LocalClusterOptions cluster;
    std::string state_directory;
    bool foreground = false;
  };
  auto arguments = std::make_shared<Arguments>();
  LocalClusterOptions& cluster = arguments->cluster;
  CLI::App* command = app.add_subcommand("up", "Start a cluster on this machine, or restart it");
  const CLI::Validator is_positive = CLI::Range(1U, kMaxLocalSwitchCount).description("");
  command->add_option("--switches", cluster.switch_count, "Switch count")->capture_default_str();
  command->add_option("--racks", cluster.rack_count, "Rack count (default: one per 4 switches)")
      ->check(is_positive);
  command->add_option("--allocators", cluster.allocator_count, "Allocator replica count")
      ->capture_default_str();
  command->add_option("--cells", cluster.cell_count, "Cell count (default: one per 64 switches)")
      ->check(is_positive);
  command->add_flag("--partitionable", cluster.partitionable,
                    "Run in a private network, so that `capsule fault partition` works");
  command->add_flag("--foreground", arguments->foreground, "Stay attached until interrupted");
  AddCoreOptions(*command, cluster.cores);
  AddNodeArgumentOptions(*command, cluster.switch_arguments, cluster.allocator_arguments);
  AddStateDirectoryOption(*command, arguments->state_directory);
  context.SetAction(*command, [&context, command, arguments]() -> absl::Status {
    LocalClusterOptions& options = arguments->cluster;
    options.state_directory = ChooseStateDirectory(context, arguments->state_directory);
    if (const auto fleet = LoadFleet(options.state_directory / kFleetFileName); fleet.ok()) {
      CAPSULE_RETURN_IF_ERROR(CheckShapeMatches(*command, *fleet, options.state_directory));
      options.partitionable |= IsPartitionable(*fleet);
    }
    context.PrintProgress("Starting the cluster in " + options.state_directory.string());
    if (arguments->foreground) {
      // The first queued line starts a thread, which must follow EnterPrivateNetwork.
      context.EnableOutputQueues();
      return RunLauncher(options, [&](const Json& summary) {
        PrintSummary(context, summary);
        return true;
      });
    }
    CAPSULE_ASSIGN_OR_RETURN(const Json summary, StartDetachedLauncher(options));
    PrintSummary(context, summary);
    return absl::OkStatus();
  });
}

void AddDownCommand(CLI::App& app, Context& context) {
  auto state_directory = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("down", "Stop the cluster on this machine");
  const CLI::Option* purge =
      command->add_flag("--purge")->description("Also delete its ledger, secrets and logs");
  AddStateDirectoryOption(*command, *state_directory);
  context.SetAction(*command, [&context, purge, state_directory]() -> absl::Status {
    const Path directory = ChooseStateDirectory(context, *state_directory);
    absl::Status status = StopLauncher(directory);
    if (!status.ok() && !absl::IsNotFound(status)) return status;
    if (*purge) CAPSULE_RETURN_IF_ERROR(PurgeStateDirectory(directory));
    context.PrintResult(
        {{"stopped", status.ok()}, {"purged", !purge->empty()}},
        fmt::format("{} in {}{}", status.ok() ? "Stopped the cluster" : "No cluster was running",
                    directory.string(), *purge ? "; its state is deleted" : ""));
    return absl::OkStatus();
  });
}

struct FaultArguments {
  std::string kind;
  std::vector<std::string> targets;
  double duration_s = 0;
};

absl::Status RunFault(Context& context, FaultArguments arguments) {
  const Path directory = GetStateDirectory(context);
  const bool only_recover = arguments.kind == "recover";
  if (arguments.targets.empty() && !only_recover) {
    return MakeInvalidArgument("{} needs a target, such as switch:1 or allocator:leader",
                               arguments.kind);
  }
  if (arguments.duration_s > 0 && (only_recover || arguments.kind == "save_disk")) {
    return MakeInvalidArgument("--duration does not apply to {}", arguments.kind);
  }
  Json request = {{"command", "recover"}, {"targets", arguments.targets}};
  if (arguments.targets.empty()) request["targets"] = {"all"};
  // An interrupt shortens the fault instead of leaving it in force.
  if (arguments.duration_s > 0) CatchStopSignals();
  if (!only_recover) request.update({{"command", "fault"}, {"kind", arguments.kind}});
  CAPSULE_ASSIGN_OR_RETURN(const Json nodes, CallLauncher(directory, request));
  std::string text = fmt::format("{}: {}", arguments.kind,
                                 absl::StrJoin(nodes.get<std::vector<std::string>>(), " "));
  if (arguments.duration_s > 0) {
    context.PrintProgress(fmt::format("{} for {} s", text, arguments.duration_s));
    WaitUntilReadable(CatchStopSignals(), std::chrono::ceil<Duration>(
                                              std::chrono::duration<double>(arguments.duration_s)));
    request.update({{"command", "recover"}, {"targets", nodes}});
    CAPSULE_RETURN_IF_ERROR(CallLauncher(directory, request).status());
    text = "Recovered";
  }
  const bool recovered = request["command"] == "recover";
  if (recovered) {
    CAPSULE_RETURN_IF_ERROR(CallLauncher(directory, {{"command", "wait_until_ready"}}).status());
  }
  context.PrintResult({{"kind", arguments.kind}, {"nodes", nodes}, {"recovered", recovered}}, text);
  return absl::OkStatus();
}

void AddFaultCommand(CLI::App& app, Context& context) {
  auto arguments = std::make_shared<FaultArguments>();
  CLI::App* command =
      app.add_subcommand("fault", "Inject a fault into the cluster on this machine, or end one");
  command
      ->add_option("kind", arguments->kind,
                   "restore_disk uses the copy from save_disk; recover ends every fault")
      ->required()
      ->check(CLI::IsMember({"kill", "power_off", "pause", "partition", "wipe_disk", "save_disk",
                             "restore_disk", "recover"}));
  command->add_option("targets", arguments->targets,
                      "switch:ID|any|busiest|all, rack:N, allocator:ID|leader|follower|all, all");
  command->add_option("--duration", arguments->duration_s, "End the fault after this long")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.001, 86400.0).description(""));
  context.SetAction(*command, [&context, arguments] { return RunFault(context, *arguments); });
}

void AddExecCommand(CLI::App& app, Context& context) {
  auto words = std::make_shared<std::vector<std::string>>();
  CLI::App* command = app.add_subcommand(
      "exec", "Run a program in the cluster's network: capsule exec -- PROGRAM [ARGUMENT...]");
  command->add_option("program", *words, "The program and its arguments")->required();
  context.SetAction(*command, [&context, words]() -> absl::Status {
    const Path profile = std::filesystem::absolute(ResolveProfilePath(context.GetProfilePath()));
    CAPSULE_RETURN_IF_ERROR(FindLauncherPid(GetStateDirectory(context)).status());
    CAPSULE_RETURN_IF_ERROR(JoinLauncherNetwork(GetStateDirectory(context)));
    setenv("CAPSULE_PROFILE", profile.c_str(), /*replace=*/1);
    std::vector<char*> pointers;
    for (std::string& word : *words) pointers.push_back(word.data());
    pointers.push_back(nullptr);
    execvp(pointers[0], pointers.data());
    return MakeErrnoError("cannot run {}", words->front());
  });
}

}  // namespace

void AddClusterCommands(CLI::App& app, Context& context) {
  AddUpCommand(app, context);
  AddDownCommand(app, context);
  AddFaultCommand(app, context);
  AddExecCommand(app, context);
  // Lets every client command reach a partitionable cluster. It runs before the command's action.
  app.final_callback([&app, &context] {
    if (app.got_subcommand("up") || app.got_subcommand("down") || app.got_subcommand("fleet"))
      return;
    const absl::Status status = JoinLauncherNetwork(GetStateDirectory(context));
    if (!status.ok()) context.PrintProgress("warning: " + GetMessage(status));
  });
}

}  // namespace capsule::cli
