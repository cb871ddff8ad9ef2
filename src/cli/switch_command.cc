// capsule switch add|drain|remove|list, capsule verify and capsule recover.
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "fleet/fleet_file.h"

namespace capsule::cli {
namespace {

constexpr std::chrono::milliseconds kDrainPollInterval{100};

struct SwitchOptions {
  SwitchRegistration spec;
  std::string fleet_path;
  bool force = false;
  bool no_wait = false;
  std::chrono::milliseconds stall_timeout{30'000};
};

// A cell without a leader lists no switches, so it is returned in `leaderless_cells`.
absl::StatusOr<std::vector<SwitchInfo>> ListSwitches(Client& client,
                                                     std::vector<uint32_t>& leaderless_cells) {
  CAPSULE_ASSIGN_OR_RETURN(const FleetInfo fleet, client.GetFleetStatus());
  std::vector<SwitchInfo> switches;
  for (const CellInfo& cell : fleet.cells) {
    if (!cell.leader_id) leaderless_cells.push_back(cell.cell);
    switches.insert(switches.end(), cell.switches.begin(), cell.switches.end());
  }
  std::ranges::sort(switches, {}, [](const SwitchInfo& info) { return info.spec.id; });
  return switches;
}

absl::Status PrintSwitches(Context& context) {
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  std::vector<uint32_t> leaderless_cells;
  CAPSULE_ASSIGN_OR_RETURN(const auto switches, ListSwitches(*client, leaderless_cells));
  context.PrintResult({{"switches", ToJson(switches)}, {"leaderless_cells", leaderless_cells}},
                      FormatSwitches(switches));
  if (leaderless_cells.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable,
                   "the list is incomplete because cell {} has no leader; see `capsule status`",
                   leaderless_cells[0]);
}

absl::StatusOr<SwitchInfo> WaitUntilEmpty(Context& context, Client& client, SwitchInfo info,
                                          Duration stall_timeout) {
  const SwitchId id = info.spec.id;
  uint32_t reported_count = UINT32_MAX;
  TimePoint stall_deadline;
  while (info.allocation_count > 0) {
    if (info.allocation_count < reported_count) {
      reported_count = info.allocation_count;
      stall_deadline = Clock::now() + stall_timeout;
      context.PrintProgress(fmt::format("switch {}: {} allocations to move", id, reported_count));
    }
    if (Clock::now() > stall_deadline) {
      return MakeError(
          absl::StatusCode::kDeadlineExceeded,
          "switch {0} still holds {1} allocations and keeps draining ({2}); add memory that "
          "they can use, or end the drain with `capsule switch add {0}`",
          id, info.allocation_count,
          info.drain_blocked_reason.empty() ? "a move waits for a switch or another cell"
                                            : info.drain_blocked_reason);
    }
    std::this_thread::sleep_for(kDrainPollInterval);
    std::vector<uint32_t> leaderless_cells;
    CAPSULE_ASSIGN_OR_RETURN(const auto switches, ListSwitches(client, leaderless_cells));
    const auto current =
        std::ranges::find(switches, id, [](const SwitchInfo& other) { return other.spec.id; });
    if (current != switches.end()) info = *current;
  }
  return info;
}

absl::Status ChangeSwitch(Context& context, SwitchAction action, const SwitchOptions& options) {
  SwitchRegistration spec = options.spec;
  if (!options.fleet_path.empty()) {
    CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(options.fleet_path));
    CAPSULE_ASSIGN_OR_RETURN(const SwitchConfig config, fleet.FindSwitch(spec.id));
    spec = {config.id, config.cell, config.rack, config.data_address.ToString(),
            config.node_address.ToString()};
  }
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  const absl::StatusOr<SwitchInfo> result =
      client->ChangeSwitch(options.force ? SwitchAction::kForceRemove : action, spec);
  if (action == SwitchAction::kAdd && spec.data_address.empty() &&
      absl::IsInvalidArgument(result.status())) {
    return MakeInvalidArgument(
        "registering switch {} needs --fleet FILE, or --rack, --data-address and --node-address",
        spec.id);
  }
  CAPSULE_ASSIGN_OR_RETURN(SwitchInfo info, result);
  if (action == SwitchAction::kRemove) {
    context.PrintResult({{"id", spec.id}, {"removed", true}},
                        fmt::format("removed switch {}", spec.id));
    return absl::OkStatus();
  }
  if (action == SwitchAction::kDrain && !options.no_wait) {
    CAPSULE_ASSIGN_OR_RETURN(info, WaitUntilEmpty(context, *client, info, options.stall_timeout));
  }
  context.PrintResult(ToJson(info), FormatSwitches({info}));
  return absl::OkStatus();
}

absl::Status Verify(Context& context) {
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_ASSIGN_OR_RETURN(const VerifyReport report, client->VerifyFleet());
  std::string text;
  for (const std::string& problem : report.problems)
    text += EscapeControlCharacters(problem) + '\n';
  text += fmt::format("checked {} switches, {} allocations and {} blocks: {} problems",
                      report.switch_count, report.allocation_count, report.block_count,
                      report.problems.size());
  context.PrintResult({{"ok", report.problems.empty()},
                       {"switch_count", report.switch_count},
                       {"allocation_count", report.allocation_count},
                       {"block_count", report.block_count},
                       {"problems", report.problems}},
                      text);
  if (report.problems.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "the switches could not all be shown to match the ledger; see `capsule status`");
}

absl::Status Recover(Context& context) {
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_ASSIGN_OR_RETURN(const std::vector<uint32_t> cells, client->RecoverFleet());
  context.PrintResult({{"recovered_cells", cells}},
                      cells.empty() ? "no cell is halted"
                                    : fmt::format("recovered cells {}", fmt::join(cells, ", ")));
  if (cells.empty()) return absl::OkStatus();
  context.PrintProgress(
      "Repeat the tenant changes that the store has lost, above all deletions and credential "
      "rotations. "
      "Unless you restored a backup, each tenant needs `capsule tenant update NAME "
      "--rotate-credential`.");
  return absl::OkStatus();
}

}  // namespace

void AddSwitchCommands(CLI::App& app, Context& context) {
  CLI::App& parent = *app.add_subcommand("switch", "Register, drain and remove switches");
  parent.require_subcommand(1);
  auto options = std::make_shared<SwitchOptions>();
  const auto add_command = [&](const char* name, const char* description, SwitchAction action) {
    CLI::App* command = parent.add_subcommand(name, description);
    command->add_option("ID", options->spec.id, "Switch ID")
        ->transform(MakeUnsignedTransform())
        ->required();
    context.SetAction(
        *command, [&context, options, action] { return ChangeSwitch(context, action, *options); });
    return command;
  };

  CLI::App* add = add_command("add", "Register a switch, or end its drain", SwitchAction::kAdd);
  add->add_option("--cell", options->spec.cell, "Cell")->transform(MakeUnsignedTransform());
  add->add_option("--rack", options->spec.rack, "Rack")->transform(MakeUnsignedTransform());
  add->add_option("--data-address", options->spec.data_address, "For capsules")
      ->type_name("IP:PORT");
  add->add_option("--node-address", options->spec.node_address, "For nodes")->type_name("IP:PORT");
  add->add_option("--fleet", options->fleet_path, "Take the four options above from a fleet file")
      ->type_name("FILE")
      ->excludes("--cell", "--rack", "--data-address", "--node-address");

  CLI::App* drain = add_command("drain", "Move every allocation away", SwitchAction::kDrain);
  drain->add_flag("--no-wait", options->no_wait, "Return as soon as the drain has started");
  AddSecondsOption(*drain, "--stall-timeout", options->stall_timeout,
                   "Stop waiting when nothing has moved for this long");

  add_command("remove", "Unregister an empty switch", SwitchAction::kRemove)
      ->add_flag("--force", options->force,
                 "Remove a switch that is down and known to be powered off");
  context.SetAction(*parent.add_subcommand("list", "List switches"),
                    [&context] { return PrintSwitches(context); });
}

void AddLedgerCommands(CLI::App& app, Context& context) {
  context.SetAction(*app.add_subcommand("verify", "Compare the ledger with the switches' bounds"),
                    [&context] { return Verify(context); });
  context.SetAction(
      *app.add_subcommand("recover", "Resume halted cells, discarding their contents"),
      [&context] { return Recover(context); });
}

}  // namespace capsule::cli
