// capsule switch add|drain|remove|list, capsule rack add|drain|remove, capsule verify and capsule
// recover.
#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli_limits/limits.h"
#include "fleet/fleet_file.h"

namespace capsule::cli {
namespace {

struct SwitchOptions {
  SwitchRegistration spec;
  std::string fleet_path;
  bool force = false;
  bool no_wait = false;
  bool no_fill = false;
  std::chrono::milliseconds stall_timeout{30'000};
};

SwitchAction ApplyFlags(SwitchAction action, const SwitchOptions& options) {
  if (options.force) return SwitchAction::kForceRemove;
  return options.no_fill ? SwitchAction::kAddWithoutFill : action;
}

SwitchId GetSwitchId(const SwitchInfo& info) { return info.spec.id; }

// A cell without a leader lists no switches, so it is returned in `leaderless_cells`.
absl::StatusOr<std::vector<SwitchInfo>> ListSwitches(Client& client,
                                                     std::vector<uint32_t>& leaderless_cells) {
  CAPSULE_ASSIGN_OR_RETURN(const FleetInfo fleet, client.GetFleetStatus());
  std::vector<SwitchInfo> switches;
  for (const CellInfo& cell : fleet.cells) {
    if (!cell.leader_id) leaderless_cells.push_back(cell.cell);
    switches.insert(switches.end(), cell.switches.begin(), cell.switches.end());
  }
  std::ranges::sort(switches, {}, GetSwitchId);
  return switches;
}

absl::Status CheckListIsComplete(const std::vector<uint32_t>& leaderless_cells) {
  if (leaderless_cells.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable,
                   "the list is incomplete because cell {} has no leader; see `capsule status`",
                   leaderless_cells[0]);
}

absl::Status PrintSwitches(Context& context) {
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  std::vector<uint32_t> leaderless_cells;
  CAPSULE_ASSIGN_OR_RETURN(const auto switches, ListSwitches(*client, leaderless_cells));
  context.PrintResult({{"switches", ToJson(switches)}, {"leaderless_cells", leaderless_cells}},
                      FormatSwitches(switches));
  return CheckListIsComplete(leaderless_cells);
}

// Keeps `draining` up to date.
absl::Status WaitUntilEmpty(Context& context, Client& client, std::span<SwitchInfo> draining,
                            const std::string& noun, uint32_t number, Duration stall_timeout) {
  uint32_t reported_count = UINT32_MAX;
  for (TimePoint stall_deadline;;) {
    uint32_t allocation_count = 0;
    std::string reason = "a move waits for a switch or another cell";
    for (const SwitchInfo& info : draining) {
      allocation_count += info.allocation_count;
      if (!info.drain_blocked_reason.empty()) reason = info.drain_blocked_reason;
    }
    if (allocation_count == 0) return absl::OkStatus();
    if (allocation_count < reported_count) {
      reported_count = allocation_count;
      stall_deadline = Clock::now() + stall_timeout;
      context.PrintProgress(
          fmt::format("{} {}: {} allocations to move", noun, number, reported_count));
    }
    if (Clock::now() > stall_deadline) {
      return MakeError(
          absl::StatusCode::kDeadlineExceeded,
          "{0} {1} still holds {2} allocations and keeps draining ({3}); provide a switch that "
          "they can use, or end the drain with `capsule {0} add {1}`",
          noun, number, allocation_count, reason);
    }
    std::this_thread::sleep_for(kSwitchPollInterval);
    std::vector<uint32_t> leaderless_cells;
    CAPSULE_ASSIGN_OR_RETURN(const auto switches, ListSwitches(client, leaderless_cells));
    for (SwitchInfo& info : draining) {
      const auto current = std::ranges::find(switches, info.spec.id, GetSwitchId);
      if (current != switches.end()) info = *current;
    }
  }
}

SwitchRegistration MakeRegistration(const SwitchConfig& config) {
  return {config.id, config.cell, config.rack, config.GetPublicDataAddress().ToString(),
          config.node_address.ToString()};
}

absl::Status ChangeSwitch(Context& context, SwitchAction action, const SwitchOptions& options) {
  SwitchRegistration spec = options.spec;
  if (!options.fleet_path.empty()) {
    CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(options.fleet_path));
    CAPSULE_ASSIGN_OR_RETURN(const SwitchConfig config, fleet.FindSwitch(spec.id));
    spec = MakeRegistration(config);
  }
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  const absl::StatusOr<SwitchInfo> result = client->ChangeSwitch(ApplyFlags(action, options), spec);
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
    CAPSULE_RETURN_IF_ERROR(
        WaitUntilEmpty(context, *client, {&info, 1}, "switch", spec.id, options.stall_timeout));
  }
  context.PrintResult(ToJson(info), FormatSwitches({info}));
  return absl::OkStatus();
}

// From the fleet file if there is one, and otherwise the registered switches.
absl::StatusOr<std::vector<SwitchInfo>> ListRack(Client& client, uint32_t rack,
                                                 const std::string& fleet_path) {
  std::vector<SwitchInfo> switches;
  if (fleet_path.empty()) {
    std::vector<uint32_t> leaderless_cells;
    CAPSULE_ASSIGN_OR_RETURN(switches, ListSwitches(client, leaderless_cells));
    CAPSULE_RETURN_IF_ERROR(CheckListIsComplete(leaderless_cells));
  } else {
    CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(fleet_path));
    for (const auto& config : fleet.switches) switches.push_back({MakeRegistration(config)});
  }
  std::erase_if(switches, [rack](const SwitchInfo& info) { return info.spec.rack != rack; });
  if (!switches.empty()) return switches;
  return MakeError(absl::StatusCode::kNotFound, "rack {} has no {}", rack,
                   fleet_path.empty()
                       ? "registered switch; `capsule rack add` with --fleet FILE registers a rack"
                       : "switch in " + fleet_path);
}

std::string DescribeStalledFill(const std::vector<SwitchInfo>& switches) {
  for (const SwitchInfo& info : switches) {
    if (info.draining && info.allocation_count > 0 && info.drain_blocked_reason.empty()) {
      return fmt::format("the drain of switch {} goes first", info.spec.id);
    }
    if (info.condition == SwitchCondition::kSilent) {
      return fmt::format("switch {} is silent", info.spec.id);
    }
  }
  return "no allocation has moved to it; see `capsule status`";
}

// Returns the switches of the rack.
absl::StatusOr<std::vector<SwitchInfo>> WaitUntilRackIsFilled(Client& client, uint32_t rack,
                                                              Duration stall_timeout) {
  // The number of finished fills and the words in the rack. Churn cannot raise either for ever.
  std::pair<size_t, uint64_t> max_progress;
  TimePoint stall_deadline = Clock::now() + stall_timeout;
  for (TimePoint join_deadline = Clock::now() + kJoinTimeout;;) {
    auto switches = ListRack(client, rack, /*fleet_path=*/"");
    if (switches.ok()) {
      if (std::ranges::none_of(*switches, &SwitchInfo::filling)) return switches;
      std::pair<size_t, uint64_t> progress;
      for (const SwitchInfo& info : *switches) {
        progress.first += info.filling ? 0 : 1;
        progress.second += info.requested_words;
      }
      if (progress > max_progress) {
        max_progress = progress;
        stall_deadline = Clock::now() + stall_timeout;
      }
      const auto absent = std::ranges::find_if(*switches, [](const SwitchInfo& info) {
        return info.filling && info.condition != SwitchCondition::kUp;
      });
      if (absent != switches->end()) {
        switches = MakeError(absl::StatusCode::kDeadlineExceeded,
                             "switch {} is registered but not up; it is filled once it has started",
                             absent->spec.id);
      } else if (Clock::now() > stall_deadline) {
        std::vector<uint32_t> leaderless_cells;
        CAPSULE_ASSIGN_OR_RETURN(const auto fleet, ListSwitches(client, leaderless_cells));
        return MakeError(absl::StatusCode::kDeadlineExceeded,
                         "rack {} is registered and keeps filling ({})", rack,
                         DescribeStalledFill(fleet));
      } else {
        join_deadline = Clock::now() + kJoinTimeout;
      }
    }
    if (Clock::now() > join_deadline) return switches;
    std::this_thread::sleep_for(kSwitchPollInterval);
  }
}

bool IsUnresponsive(const SwitchInfo& info) {
  return info.condition == SwitchCondition::kSilent || info.condition == SwitchCondition::kDown;
}

absl::Status CheckSwitchIsEmpty(const SwitchInfo& info, const SwitchOptions& options) {
  if (info.allocation_count == 0 || (options.force && IsUnresponsive(info)))
    return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "switch {} holds {} allocations; run `capsule rack drain {}` first",
                   info.spec.id, info.allocation_count, info.spec.rack);
}

// Ends the drain of each of `switches` that was not draining when it was listed. Returns `error`,
// with the switches for which that has failed.
absl::Status EndDrains(Client& client, std::span<const SwitchInfo> switches,
                       const absl::Status& error) {
  std::vector<SwitchId> failed_ids;
  absl::Status status;
  for (const SwitchInfo& info : switches) {
    if (info.draining) continue;
    const SwitchAction action = info.filling ? SwitchAction::kAdd : SwitchAction::kAddWithoutFill;
    // After one timeout, the other calls would only add theirs.
    if (!absl::IsUnavailable(status))
      status = client.ChangeSwitch(action, {.id = info.spec.id}).status();
    if (!status.ok()) failed_ids.push_back(info.spec.id);
  }
  if (failed_ids.empty()) return error;
  return MakeError(error.code(), "{}. Switches {} may be left draining", GetMessage(error),
                   fmt::join(failed_ids, ", "));
}

// A draining switch gets no allocation, so a rack that is empty after this stays empty. On failure
// it ends the drains that it has begun.
absl::Status DrainEmptyRack(Client& client, const std::vector<SwitchInfo>& switches,
                            const SwitchOptions& options) {
  for (const SwitchInfo& info : switches)
    CAPSULE_RETURN_IF_ERROR(CheckSwitchIsEmpty(info, options));
  absl::Status status;
  size_t drained_count = 0;
  while (status.ok() && drained_count < switches.size()) {
    const auto info = client.ChangeSwitch(SwitchAction::kDrain, switches[drained_count++].spec);
    status = info.ok() ? CheckSwitchIsEmpty(*info, options) : info.status();
  }
  if (status.ok()) return status;
  return EndDrains(client, std::span(switches).first(drained_count), status);
}

absl::Status RemoveRack(Context& context, Client& client, std::vector<SwitchInfo> switches,
                        const SwitchOptions& options) {
  std::vector<SwitchId> ids;
  std::ranges::transform(switches, std::back_inserter(ids), GetSwitchId);
  // The cell may refuse a switch that is down and not fenced, so those come first.
  const auto responsive = std::ranges::stable_partition(switches, IsUnresponsive);
  // A forced removal must also work in a cell that waits for its switches and drains none.
  const auto first_drained = options.force ? responsive.begin() : switches.begin();
  CAPSULE_RETURN_IF_ERROR(DrainEmptyRack(client, {first_drained, switches.end()}, options));
  for (auto info = switches.begin(); info != switches.end(); ++info) {
    const auto result = client.ChangeSwitch(ApplyFlags(SwitchAction::kRemove, options), info->spec);
    if (!result.ok()) {
      return EndDrains(client, {std::max(info, first_drained), switches.end()}, result.status());
    }
  }
  context.PrintResult({{"rack", options.spec.rack}, {"removed_switch_ids", ids}},
                      fmt::format("removed switches {}", fmt::join(ids, ", ")));
  return absl::OkStatus();
}

absl::Status ChangeRack(Context& context, SwitchAction action, const SwitchOptions& options) {
  const uint32_t rack = options.spec.rack;
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_ASSIGN_OR_RETURN(std::vector<SwitchInfo> switches,
                           ListRack(*client, rack, options.fleet_path));
  if (action == SwitchAction::kRemove) return RemoveRack(context, *client, switches, options);
  for (SwitchInfo& info : switches) {
    CAPSULE_ASSIGN_OR_RETURN(info, client->ChangeSwitch(ApplyFlags(action, options), info.spec));
  }
  if (action == SwitchAction::kDrain && !options.no_wait) {
    CAPSULE_RETURN_IF_ERROR(
        WaitUntilEmpty(context, *client, switches, "rack", rack, options.stall_timeout));
  }
  if (action == SwitchAction::kAdd && !options.no_fill) {
    context.PrintProgress(fmt::format("rack {}: waiting for its share of the allocations", rack));
    CAPSULE_ASSIGN_OR_RETURN(switches, WaitUntilRackIsFilled(*client, rack, options.stall_timeout));
  }
  context.PrintResult({{"rack", rack}, {"switches", ToJson(switches)}}, FormatSwitches(switches));
  return absl::OkStatus();
}

void AddStallTimeoutOption(CLI::App& command, SwitchOptions& options) {
  AddSecondsOption(command, "--stall-timeout", options.stall_timeout,
                   "Stop waiting when nothing has moved for this long");
}

// Adds `add`, `drain` and `remove` to `parent`, and returns `add`. Each parses its argument into
// `number`, a member of `options`, and calls `change`.
CLI::App* AddChangeCommands(CLI::App& parent, Context& context,
                            const std::shared_ptr<SwitchOptions>& options, uint32_t& number,
                            decltype(&ChangeSwitch) change) {
  const auto add_command = [&](const char* name, const char* description, SwitchAction action) {
    CLI::App* command = parent.add_subcommand(name, description);
    command->add_option("ID", number, "ID of the " + parent.get_name())
        ->transform(MakeUnsignedTransform())
        ->required();
    context.SetAction(*command, [=, &context] { return change(context, action, *options); });
    return command;
  };

  CLI::App* add = add_command("add", "Register it, or end its drain", SwitchAction::kAdd);
  add->add_option("--fleet", options->fleet_path, "Take cell, rack and addresses from a fleet file")
      ->type_name("FILE");
  add->add_flag("--no-fill", options->no_fill, "Do not move allocations to it");

  CLI::App* drain = add_command("drain", "Move every allocation away", SwitchAction::kDrain);
  drain->add_flag("--no-wait", options->no_wait, "Return as soon as the drain has started");
  AddStallTimeoutOption(*drain, *options);

  add_command("remove", "Unregister it once it is empty", SwitchAction::kRemove)
      ->add_flag("--force", options->force,
                 "Remove a switch that is down and known to be powered off");
  return add;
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

absl::Status Recover(Context& context, bool keep_credentials, const RecoveryOverrides& overrides) {
  context.SetDefaultTimeout(kRecoverFleetTimeout);
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  CAPSULE_ASSIGN_OR_RETURN(const std::vector<uint32_t> cells,
                           client->RecoverFleet(keep_credentials, overrides));
  context.PrintResult({{"recovered_cells", cells}},
                      cells.empty() ? "no cell is halted"
                                    : fmt::format("recovered cells {}", fmt::join(cells, ", ")));
  if (cells.empty()) return absl::OkStatus();
  if (overrides.accept_lost_tenant_changes) {
    context.PrintProgress(
        "Check `capsule tenant list`: it lacks the changes that no running switch remembers.");
  }
  if (!keep_credentials) {
    context.PrintProgress(
        "Every tenant's credential is revoked. Write the new ones with `capsule tenant "
        "export-profiles DIRECTORY`.");
  }
  return absl::OkStatus();
}

}  // namespace

void AddSwitchCommands(CLI::App& app, Context& context) {
  CLI::App& parent = *app.add_subcommand("switch", "Register, drain and remove switches");
  parent.require_subcommand(1);
  auto options = std::make_shared<SwitchOptions>();
  CLI::App* add = AddChangeCommands(parent, context, options, options->spec.id, ChangeSwitch);
  add->add_option("--cell", options->spec.cell, "Cell")->transform(MakeUnsignedTransform());
  add->add_option("--rack", options->spec.rack, "Rack")->transform(MakeUnsignedTransform());
  add->add_option("--data-address", options->spec.data_address, "For capsules")
      ->type_name("IP:PORT");
  add->add_option("--node-address", options->spec.node_address, "For nodes")->type_name("IP:PORT");
  add->get_option("--fleet")->excludes("--cell", "--rack", "--data-address", "--node-address");
  context.SetAction(*parent.add_subcommand("list", "List switches"),
                    [&context] { return PrintSwitches(context); });

  CLI::App& rack = *app.add_subcommand("rack", "Register, drain and remove all switches of a rack");
  rack.require_subcommand(1);
  AddStallTimeoutOption(*AddChangeCommands(rack, context, options, options->spec.rack, ChangeRack),
                        *options);
}

void AddLedgerCommands(CLI::App& app, Context& context) {
  context.SetAction(*app.add_subcommand("verify", "Compare the ledger with the switches' bounds"),
                    [&context] { return Verify(context); });
  CLI::App& recover = *app.add_subcommand(
      "recover", "Resume halted cells, discarding their contents and every credential");
  auto keep_credentials = std::make_shared<bool>(false);
  recover.add_flag("--keep-credentials", *keep_credentials,
                   "Only if no rotation or deletion of a tenant can be lost");
  auto overrides = std::make_shared<RecoveryOverrides>();
  recover.add_flag("--accept-lost-tenant-changes", overrides->accept_lost_tenant_changes,
                   "Go on although a deleted tenant may return, or a suspension be lifted");
  recover.add_flag("--accept-unlisted-switches", overrides->accept_unlisted_switches,
                   "Go on although a switch that the fleet file lacks may serve earlier epochs");
  recover.add_flag("--confirm-clock", overrides->confirm_clock,
                   "Go on although no switch remembers the time. A slow clock reuses IDs");
  context.SetAction(recover, [&context, keep_credentials, overrides] {
    return Recover(context, *keep_credentials, *overrides);
  });
}

}  // namespace capsule::cli
