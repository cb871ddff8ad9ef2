#include "history/drain_driver.h"

#include <algorithm>

#include "base/status.h"

namespace capsule::history {
namespace {

// Outlasts the faults of any episode.
constexpr Micros kDrainTimeout = 30'000 * kMillisecond;
constexpr Micros kPollInterval = 20 * kMillisecond;
// Long enough for listings of the empty switches.
constexpr Micros kEmptyTime = 200 * kMillisecond;

void ChangeSwitch(Recording& recording, Client& client, SwitchAction action, SwitchId switch_id) {
  const absl::Status status = client.ChangeSwitch(action, {.id = switch_id}).status();
  if (status.ok()) return;
  recording.AddProblem(fmt::format("cannot change switch {}: {}", switch_id, GetMessage(status)));
}

std::vector<SwitchInfo> ListSwitches(Client& client) {
  std::vector<SwitchInfo> switches;
  for (const CellInfo& cell : client.GetFleetStatus().value_or(FleetInfo{}).cells) {
    switches.insert(switches.end(), cell.switches.begin(), cell.switches.end());
  }
  return switches;
}

void WaitUntilEmpty(Recording& recording, Client& client, std::vector<Drain>& drains) {
  const Micros deadline = recording.GetTime() + kDrainTimeout;
  while (std::ranges::count(drains, kNever, &Drain::emptied) > 0 &&
         recording.GetTime() < deadline) {
    for (const SwitchInfo& info : ListSwitches(client)) {
      const auto drain = std::ranges::find(drains, info.spec.id, &Drain::switch_id);
      if (drain == drains.end() || info.allocation_count > 0) continue;
      drain->emptied = std::min(drain->emptied, recording.GetTime());
    }
    recording.SleepUntil(recording.GetTime() + kPollInterval);
  }
}

}  // namespace

void RunDrains(const std::stop_token& stop, Recording& recording, std::mt19937_64 random) {
  const std::unique_ptr<Client> client = ConnectClient(recording.operator_options());
  const std::vector<SwitchInfo> switches = ListSwitches(*client);
  if (switches.empty()) return recording.AddProblem("the fleet status has no switch to drain");
  const bool drains_cell = recording.workload().drain_scope == DrainScope::kCell;
  // Consolidation yields to a fill, and each fill would last until the next drain.
  const SwitchAction add_action = recording.workload().idle_allocation_count > 0
                                      ? SwitchAction::kAddWithoutFill
                                      : SwitchAction::kAdd;
  while (!stop.stop_requested()) {
    const SwitchRegistration& chosen = switches[DrawIndex(random, switches.size())].spec;
    std::vector<Drain> drains;
    for (const SwitchInfo& info : switches) {
      if (drains_cell ? info.spec.cell != chosen.cell : info.spec.id != chosen.id) continue;
      const Micros invoked = recording.GetTime();
      ChangeSwitch(recording, *client, SwitchAction::kDrain, info.spec.id);
      drains.push_back({info.spec.id, invoked, recording.GetTime()});
    }
    WaitUntilEmpty(recording, *client, drains);
    recording.SleepUntil(recording.GetTime() + kEmptyTime);
    for (Drain& drain : drains) {
      drain.ended = recording.GetTime();
      ChangeSwitch(recording, *client, add_action, drain.switch_id);
      recording.Append(&History::drains, drain);
    }
  }
}

}  // namespace capsule::history
