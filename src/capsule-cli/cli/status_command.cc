// capsule status: the fleet's figures and alarms, and the processes of a cluster on this machine.
#include <absl/time/time.h>

#include <cmath>

#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/launcher.h"
#include "cli/launcher_socket.h"
#include "launcher/state_directory.h"

namespace capsule::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

Json ConvertTotals(const SwitchTotals& totals) {
  return {{"switch_count", totals.switch_count},
          {"up_switch_count", totals.up_switch_count},
          {"allocation_count", totals.allocation_count},
          {"utilization", totals.utilization ? Json(*totals.utilization) : Json()},
          {"packets_per_s", ConvertRate(totals)},
          {"is_rate_unknown", totals.is_rate_unknown}};
}

Json ConvertHealth(const FleetHealth& health) {
  Json alarms = Json::array();
  for (const auto& [kind, is_fault, description] : health.alarms) {
    alarms.push_back({{"kind", kind}, {"is_fault", is_fault}, {"description", description}});
  }
  return {
      {"alarms", alarms},
      {"data_age_ms", health.data_age_ms},
      {"is_stale", health.is_stale},
      {"is_complete", health.is_complete},
      {"allocator_count", health.allocator_count},
      {"up_allocator_count", health.up_allocator_count},
      {"allocation_count", health.allocation_count},
      {"lost_allocation_count", health.lost_allocation_count},
      {"throttled_per_s", health.switches.is_rate_unknown ? Json() : Json(health.throttled_per_s)},
      {"switches", ConvertTotals(health.switches)}};
}

Json ConvertCell(const CellInfo& cell) {
  Json events = Json::array();
  for (const FleetEventInfo& event : cell.recent_events) {
    events.push_back({{"unix_time_ms", event.unix_time_ms},
                      {"kind", event.kind},
                      {"description", event.description}});
  }
  return {{"cell", cell.cell},
          {"leader_id", cell.leader_id ? Json(*cell.leader_id) : Json()},
          {"term", cell.term},
          {"sequence", cell.sequence},
          {"queued_request_count", cell.queued_request_count},
          {"halt_reason", cell.halt_reason},
          {"wait_reason", cell.wait_reason},
          {"totals", ConvertTotals(cell.totals)},
          {"switches", ToJson(cell.switches)},
          {"events", events}};
}

// `row` has the columns before SWITCHES UP.
std::vector<std::string> AppendTotals(std::vector<std::string> row, const SwitchTotals& totals,
                                      uint32_t queued_request_count, bool is_known) {
  if (!is_known) {
    row.emplace_back("unknown");
    return row;
  }
  row.insert(row.end(), {fmt::format("{}/{}", totals.up_switch_count, totals.switch_count),
                         std::to_string(totals.allocation_count),
                         totals.utilization
                             ? fmt::format("{:.1f}%", std::round(1000 * *totals.utilization) / 10)
                             : "-",
                         FormatRate(totals), std::to_string(queued_request_count)});
  return row;
}

std::string FormatCells(const FleetInfo& fleet) {
  Rows rows = {{"CELL", "LEADER", "TERM", "SWITCHES UP", "ALLOCATIONS UP", "MEMORY", "CAPSULES/S",
                "QUEUED"}};
  uint32_t queued_request_count = 0;
  for (const CellInfo& cell : fleet.cells) {
    queued_request_count += cell.queued_request_count;
    rows.push_back(
        AppendTotals({std::to_string(cell.cell),
                      cell.leader_id ? fmt::format("allocator {}", *cell.leader_id) : "none",
                      std::to_string(cell.term)},
                     cell.totals, cell.queued_request_count, cell.term > 0));
  }
  if (fleet.cells.size() > 1) {
    rows.push_back(AppendTotals({"all", "", ""}, fleet.health.switches, queued_request_count,
                                fleet.health.is_complete));
  }
  return FormatColumns(rows);
}

std::string FormatHealth(const FleetHealth& health) {
  std::string text =
      fmt::format("{} of {} allocators up; ", health.up_allocator_count, health.allocator_count);
  text += health.is_complete
              ? fmt::format("{} of {} allocations lost; {}data from {:.1f} s ago\n",
                            health.lost_allocation_count, health.allocation_count,
                            health.is_stale ? "STALE " : "", health.data_age_ms / 1e3)
              : "incomplete data\n";
  Rows rows;
  for (const Alarm& alarm : health.alarms) {
    rows.push_back({alarm.is_fault ? "FAULT" : "warning", alarm.description});
  }
  return text + (rows.empty() ? "no alarms\n" : FormatColumns(rows));
}

std::string FormatEvents(const FleetInfo& fleet) {
  Rows rows;
  for (const CellInfo& cell : fleet.cells) {
    for (const FleetEventInfo& event : cell.recent_events) {
      rows.push_back({absl::FormatTime("%FT%H:%M:%E3SZ", absl::FromUnixMillis(event.unix_time_ms),
                                       absl::UTCTimeZone()),
                      event.kind, event.description});
    }
  }
  std::ranges::stable_sort(rows, {}, [](const auto& row) { return row.front(); });
  return FormatColumns(rows);
}

bool IsRunning(const Json& node) { return node["state"] == "running" && !node["partitioned"]; }

// Lists every process with `show_all`, and otherwise those with a fault.
std::string FormatProcesses(const Json& nodes, bool show_all) {
  Rows rows = {{"PROCESS", "STATE", "PID", "LOG"}};
  for (const Json& node : nodes) {
    std::string state = node["state"];
    if (node["partitioned"]) state += ", partitioned";
    if (IsRunning(node) && !show_all) continue;
    rows.push_back({node["name"], state, node["pid"] == 0 ? "-" : node["pid"].dump(), node["log"]});
  }
  return fmt::format("{} of {} local processes are running\n{}",
                     std::count_if(nodes.begin(), nodes.end(), IsRunning), nodes.size(),
                     rows.size() > 1 ? FormatColumns(rows) : "");
}

absl::Status PrintStatus(Context& context, bool include_events, bool show_processes) {
  const std::filesystem::path directory = GetStateDirectory(context);
  const absl::StatusOr<Json> nodes = CallLauncher(directory, {{"command", "list_nodes"}});
  if (!nodes.ok() && IsStateDirectory(directory)) return nodes.status();
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  const absl::StatusOr<FleetInfo> fleet = client->GetFleetHealth(include_events);
  if (!nodes.ok()) CAPSULE_RETURN_IF_ERROR(fleet.status());

  Json result = {{"cells", Json::array()}, {"store_problems", Json::array()}};
  std::string text;
  if (fleet.ok()) {
    for (const CellInfo& cell : fleet->cells) result["cells"].push_back(ConvertCell(cell));
    for (const auto& [allocator_id, description] : fleet->store_problems) {
      result["store_problems"].push_back(
          {{"allocator_id", allocator_id}, {"description", description}});
    }
    result["health"] = ConvertHealth(fleet->health);
    text = FormatCells(*fleet) + FormatHealth(fleet->health) + FormatEvents(*fleet);
  }
  if (nodes.ok()) {
    result["processes"] = *nodes;
    text += FormatProcesses(*nodes, show_processes);
  }
  context.PrintResult(result, text);
  CAPSULE_RETURN_IF_ERROR(fleet.status());
  if (std::ranges::any_of(fleet->health.alarms, &Alarm::is_fault) ||
      (nodes.ok() && !std::all_of(nodes->begin(), nodes->end(), IsRunning))) {
    return absl::FailedPreconditionError("the fleet has a fault");
  }
  return absl::OkStatus();
}

}  // namespace

void AddStatusCommand(CLI::App& app, Context& context) {
  CLI::App* command = app.add_subcommand("status", "Show cells and alarms; fail on a fault");
  const CLI::Option* events = command->add_flag("--events")->description("Also show recent events");
  const CLI::Option* processes =
      command->add_flag("--processes")->description("Show every local process");
  context.SetAction(*command, [&context, events, processes] {
    return PrintStatus(context, !events->empty(), !processes->empty());
  });
}

}  // namespace capsule::cli
