// capsule status: the fleet as its leaders see it, and the processes of a cluster on this machine.
#include <absl/time/time.h>

#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/launcher.h"
#include "cli/launcher_socket.h"
#include "fleet/state_directory.h"

namespace capsule::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

constexpr double kSwitchWords = double{kStageCount} * kStageWords;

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
          {"switches", ToJson(cell.switches)},
          {"events", events}};
}

std::string FormatCells(const FleetInfo& fleet) {
  Rows rows = {
      {"CELL", "LEADER", "TERM", "SWITCHES UP", "ALLOCATIONS", "MEMORY", "CAPSULES/S", "QUEUED"}};
  Rows problems;
  Rows events;
  for (const CellInfo& cell : fleet.cells) {
    SwitchInfo sum;
    size_t up_count = 0;
    double used_words = 0;
    for (const SwitchInfo& entry : cell.switches) {
      sum.allocation_count += entry.allocation_count;
      for (const uint32_t block_count : entry.used_blocks) used_words += block_count * kBlockWords;
      sum.packets_per_s += entry.packets_per_s;
      const std::string name = fmt::format("switch {}", entry.spec.id);
      if (entry.state == SwitchHealth::kUp) ++up_count;
      if (entry.state == SwitchHealth::kDown) problems.push_back({name, "is down"});
      if (entry.state == SwitchHealth::kJoining) problems.push_back({name, "is joining"});
      if (entry.draining) problems.push_back({name, "is draining"});
    }
    const double capacity_words = kSwitchWords * static_cast<double>(std::max<size_t>(up_count, 1));
    rows.push_back({std::to_string(cell.cell),
                    cell.leader_id ? fmt::format("allocator {}", *cell.leader_id) : "none",
                    std::to_string(cell.term), fmt::format("{}/{}", up_count, cell.switches.size()),
                    std::to_string(sum.allocation_count),
                    fmt::format("{:.1f}%", 100.0 * used_words / capacity_words),
                    fmt::format("{:.0f}", sum.packets_per_s),
                    std::to_string(cell.queued_request_count)});
    if (!cell.halt_reason.empty()) {
      problems.push_back({fmt::format("cell {}", cell.cell), "is halted: " + cell.halt_reason});
    }
    if (!cell.wait_reason.empty()) {
      problems.push_back({fmt::format("cell {}", cell.cell), "is waiting: " + cell.wait_reason});
    }
    for (const FleetEventInfo& event : cell.recent_events) {
      events.push_back({absl::FormatTime("%FT%H:%M:%E3SZ", absl::FromUnixMillis(event.unix_time_ms),
                                         absl::UTCTimeZone()),
                        event.kind, event.description});
    }
  }
  for (const auto& [allocator_id, description] : fleet.store_problems) {
    problems.push_back({fmt::format("allocator {}", allocator_id), description});
  }
  std::ranges::stable_sort(events, {}, [](const auto& row) { return row.front(); });
  return FormatColumns(rows) + FormatColumns(problems) + FormatColumns(events);
}

// Lists every process with `show_all`, and otherwise those with a fault.
std::string FormatProcesses(const Json& nodes, bool show_all) {
  Rows rows = {{"PROCESS", "STATE", "PID", "LOG"}};
  size_t healthy_count = 0;
  for (const Json& node : nodes) {
    std::string state = node["state"];
    if (node["partitioned"]) state += ", partitioned";
    if (state == "running") ++healthy_count;
    if (state == "running" && !show_all) continue;
    rows.push_back({node["name"], state, node["pid"] == 0 ? "-" : node["pid"].dump(), node["log"]});
  }
  return fmt::format("{} of {} local processes run without a fault\n{}", healthy_count,
                     nodes.size(), rows.size() > 1 ? FormatColumns(rows) : "");
}

absl::Status PrintStatus(Context& context, bool include_events, bool show_processes) {
  const std::filesystem::path directory = GetStateDirectory(context);
  const absl::StatusOr<Json> nodes = CallLauncher(directory, {{"command", "list_nodes"}});
  if (!nodes.ok() && IsStateDirectory(directory)) return nodes.status();
  CAPSULE_ASSIGN_OR_RETURN(const auto client, context.Connect());
  const absl::StatusOr<FleetInfo> fleet = client->GetFleetStatus(include_events);
  if (!nodes.ok()) CAPSULE_RETURN_IF_ERROR(fleet.status());

  Json result = {{"cells", Json::array()}, {"store_problems", Json::array()}};
  std::string text;
  if (fleet.ok()) {
    for (const CellInfo& cell : fleet->cells) result["cells"].push_back(ConvertCell(cell));
    for (const auto& [allocator_id, description] : fleet->store_problems) {
      result["store_problems"].push_back(
          {{"allocator_id", allocator_id}, {"description", description}});
    }
    text = FormatCells(*fleet);
  }
  if (nodes.ok()) {
    result["processes"] = *nodes;
    text += FormatProcesses(*nodes, show_processes);
  }
  context.PrintResult(result, text);
  return fleet.status();
}

}  // namespace

void AddStatusCommand(CLI::App& app, Context& context) {
  CLI::App* command = app.add_subcommand("status", "Show cells, leaders and nodes with a problem");
  const CLI::Option* events = command->add_flag("--events")->description("Also show recent events");
  const CLI::Option* processes =
      command->add_flag("--processes")->description("Show every local process");
  context.SetAction(*command, [&context, events, processes] {
    return PrintStatus(context, !events->empty(), !processes->empty());
  });
}

}  // namespace capsule::cli
