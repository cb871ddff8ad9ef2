#include "history/scenarios.h"

#include <algorithm>

namespace capsule::history {
namespace {

constexpr uint32_t kRandomEpisodeCount = 3;

// Long enough for the loss notice, for fencing, and for the next epoch to serve.
FaultStep MakeLongFault(const char* kind, const char* target) { return {kind, target, 0, 3000}; }

// Allocator 2 misses writes. Allocator 1 then loses them, and must not form a quorum with it.
// A pause would not do: allocator 2 would find the writes in its socket buffers.
Episode MakeStaleMajorityEpisode(const char* disk_fault) {
  return {{"kill", "allocator:2", 0, 1600},
          {"kill", "allocator:3", 1400, 3500},
          {disk_fault, "allocator:1", 1400, 1600}};
}

// Overlaps a switch fault, an allocator fault and sometimes a second switch fault.
std::vector<Episode> MakeRandomEpisodes(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw = [&](std::initializer_list<const char*> choices) {
    return choices.begin()[DrawIndex(random, choices.size())];
  };
  const auto draw_step = [&](const char* kind, const char* target) {
    const uint32_t start_ms = DrawIndex(random, 1000);
    return FaultStep{kind, target, start_ms, start_ms + DrawIndex(random, 2800)};
  };
  std::vector<Episode> episodes(kRandomEpisodeCount);
  for (Episode& episode : episodes) {
    const char* kind = draw({"power_off", "pause", "partition", "hang"});
    episode.push_back(draw_step(kind, draw({"switch:any", "rack:1", "move:destination"})));
    kind = draw({"kill", "pause", "partition", "wipe_disk"});
    episode.push_back(draw_step(kind, draw({"allocator:leader", "allocator:follower"})));
    if (DrawIndex(random, 3) == 0) episode.push_back(draw_step("power_off", "switch:any"));
  }
  return episodes;
}

std::vector<Scenario> MakeSingleCellScenarios() {
  const FaultStep switch_kill = MakeLongFault("power_off", "switch:any");
  return {
      {"no_fault", {}},
      {"switch_kill", {{switch_kill}, {{"power_off", "switch:any", 0, 0}}}},
      {"rack_kill", {{MakeLongFault("power_off", "rack:1")}}},
      // With exit reports: one switch, most of the cell, and one switch together with the leader.
      {"switch_exit",
       {{{"kill", "switch:any", 0, 0}},
        {MakeLongFault("kill", "rack:0+rack:1+rack:2")},
        {{"kill", "allocator:leader", 0, 1200}, {"kill", "switch:any", 0, 1200}}}},
      {"rack_and_leader_exit", {{{"kill", "allocator:leader+rack:1", 0, 1200}}}},
      {"short_pause",
       {{{"pause", "switch:any", 0, 200}},
        {{"pause", "rack:2", 0, 200}},
        {{"pause", "allocator:leader", 0, 200}},
        {{"pause", "all", 0, 200}}}},
      {"near_limit_pause",
       {{{"pause", "switch:any", 0, 900}},
        {{"pause", "rack:2", 0, 900}},
        {{"pause", "switch:any", 0, 900}, {"kill", "allocator:leader", 300, 1500}},
        {{"pause", "all", 0, 900}}}},
      {.name = "long_pause",
       .episodes = {{MakeLongFault("pause", "switch:any")}},
       .required_statistics = {"required_notices", "superseded_capsules"}},
      {.name = "hung_packet_thread",
       .episodes = {{MakeLongFault("hang", "switch:any")}},
       .required_statistics = {"required_notices"}},
      {.name = "switch_partition",
       .episodes = {{MakeLongFault("partition", "switch:any")}},
       .required_statistics = {"superseded_capsules"}},
      // A refused connection is no proof of a crash, so none of these may cost state.
      {"firewall_reject",
       {{MakeLongFault("reject", "switch:all")},
        {MakeLongFault("reject_all", "switch:all")},
        {MakeLongFault("reject_all", "all")},
        {{"reject", "switch:any", 0, 600}}}},
      {"leader_kill", {{MakeLongFault("kill", "allocator:leader"), switch_kill}}},
      {"leader_pause", {{MakeLongFault("pause", "allocator:leader"), switch_kill}}},
      {"leader_partition", {{MakeLongFault("partition", "allocator:leader"), switch_kill}}},
      {"minority_partition", {{{"partition", "allocator:leader+rack:1", 0, 4500}}}},
      // The leader dies just before it would declare the switch down.
      {"late_leader_kill",
       {{switch_kill, {"kill", "allocator:leader", 600, 3000}},
        {switch_kill, {"kill", "allocator:leader", 1030, 3000}},
        {switch_kill, {"pause", "allocator:leader", 1030, 3000}}}},
      {"no_quorum",
       {{MakeLongFault("kill", "allocator:1"),
         MakeLongFault("pause", "allocator:2"),
         {"power_off", "switch:2", 300, 3000},
         {"power_off", "switch:5", 300, 300}}}},
      {.name = "all_allocators_down",
       .episodes = {{MakeLongFault("kill", "allocator:all")}},
       .required_statistics = {"answers_without_quorum"}},
      {"wiped_disk", {MakeStaleMajorityEpisode("wipe_disk")}},
      {"old_disk", {{{"save_disk", "allocator:1"}}, MakeStaleMajorityEpisode("restore_disk")}},
      {"cluster_kill", {{{"power_off", "all", 0, 1500}}}},
      {.name = "full_memory",
       .episodes = {{switch_kill}},
       .switch_count = 4,
       .workload = {.fill_memory = true}},
  };
}

// The tenants make no moves in the drain scenarios, so a drain starts each move that a fault hits.
std::vector<Scenario> MakeAdmissionScenarios(uint64_t seed,
                                             const std::vector<Episode>& move_episodes) {
  const Workload switch_drains = {.move_weight = 0, .drain_scope = DrainScope::kSwitch};
  const Workload cell_drains = {.move_weight = 0, .drain_scope = DrainScope::kCell};
  const std::vector<Episode> failovers = {
      {{"kill", "allocator:leader", 0, 1200}},
      {{"pause", "allocator:leader", 0, 1200}, MakeLongFault("power_off", "switch:any")}};
  // The odd racks are the second cell.
  const char* second_cell = "rack:1+rack:3+rack:5";
  return {
      {.name = "drain_faults", .episodes = move_episodes, .workload = switch_drains},
      {"cells_drain_faults", move_episodes, 12, 6, 2, cell_drains},
      {"cells_drain_random", MakeRandomEpisodes(seed + 1), 12, 6, 2, cell_drains},
      {"cells_quota", failovers, 12, 6, 2, {.quota_words = 80'000}},
      {.name = "shards",
       .episodes = failovers,
       .workload = {.shard_count = 3, .drain_scope = DrainScope::kSwitch, .quota_words = 120'000},
       .required_statistics = {"listed_shard_sets"}},
      // A move to a spare switch makes consolidation move the allocation again.
      {.name = "consolidation",
       .episodes = failovers,
       .switch_count = 18,
       .rack_count = 6,
       .workload = {.move_weight = 15,
                    .shard_count = 2,
                    .spreads_shards_over_racks = true,
                    .idle_allocation_count = 54,
                    .drain_scope = DrainScope::kSwitch,
                    .quota_words = 70'000},
       .required_statistics = {"listed_shard_sets"}},
      {.name = "queue",
       .episodes = failovers,
       .switch_count = 4,
       .workload = {.max_row_count = 16384,
                    .fill_memory = true,
                    .queue_timeout = std::chrono::milliseconds(300)}},
      {.name = "flood",
       .episodes = {{MakeLongFault("kill", "allocator:leader")},
                    {MakeLongFault("pause", "allocator:leader")}},
       .switch_count = 4,
       .workload = {.flood_thread_count = 3}},
      {.name = "cell_kill",
       .episodes = {{MakeLongFault("power_off", second_cell)}},
       .switch_count = 12,
       .rack_count = 6,
       .cell_count = 2,
       .workload = {.tenant_count = 12, .move_weight = 0},
       .required_statistics = {"calls_beside_faulty_cell"}},
  };
}

// A request that waits in a replica that is cut off, or in a TCP buffer, arrives after the
// partition. By then its client has had an answer from another replica, and has made many later
// calls.
std::vector<Scenario> MakeAtMostOnceScenarios() {
  return {
      {.name = "tenant_races",
       .episodes = {},
       .switch_count = 4,
       .workload = {.tenant_name_count = 3, .operators_per_name = 3}},
      {.name = "repeated_commands",
       .episodes = {},
       .switch_count = 4,
       .workload = {.memory_driver_count = 2, .repeats_memory_commands = true}},
      {.name = "late_tenant_calls",
       .episodes = {{{"partition", "allocator:follower", 0, 2500}},
                    {{"partition", "allocator:leader", 0, 2500}}},
       .switch_count = 4,
       .workload = {.tenant_name_count = 8}},
      {.name = "late_commands",
       .episodes = {{{"partition", "allocator:leader", 0, 2500}}},
       .switch_count = 4,
       .workload = {.memory_driver_count = 4},
       .min_duration_ms = 5000},
      // Moves and a restart put a copy's switch in another state than that of its original. The raw
      // client would take the reply to a copy for a second answer.
      {.name = "duplicates",
       .episodes = {{{"power_off", "switch:any", 0, 0}}},
       .switch_count = 4,
       .workload = {.raw_capsules_per_s = 0,
                    .move_weight = 15,
                    .datagram_faults = DatagramFaults::kDuplication},
       .min_duration_ms = 5000},
      {.name = "lossy_network",
       .episodes = {},
       .switch_count = 4,
       .workload = {.raw_capsules_per_s = 0,
                    .move_weight = 15,
                    .datagram_faults = DatagramFaults::kDuplicationAndLoss}},
  };
}

// Like MakeStaleMajorityEpisode, but without the election that would show the switches a new term,
// and with time for the two stale members to elect a leader.
Episode MakeRollbackEpisode(const char* disk_fault) {
  return {{"kill", "allocator:follower", 0, 1600},
          {disk_fault, "allocator:leader", 1400, 1600},
          {"kill", "allocator:all", 1400, 5500}};
}

// No switch knows of the writes that a disk loses: they are tenant records, or concern only a
// switch that restarts too.
std::vector<Scenario> MakeRollbackScenarios() {
  const Workload tenant_calls = {.calls_per_s = 0, .tenant_name_count = 4};
  const Episode saves = {
      {"save_disk", "allocator:1"}, {"save_disk", "allocator:2"}, {"save_disk", "allocator:3"}};
  Episode restart = MakeRollbackEpisode("wipe_disk");
  restart.push_back({"power_off", "rack:0", 1400, 1500});
  return {
      {"tenants_wiped_disk", {MakeRollbackEpisode("wipe_disk")}, 4, 4, 1, tenant_calls},
      {"tenants_old_disk", {saves, MakeRollbackEpisode("restore_disk")}, 4, 4, 1, tenant_calls},
      {"restart_wiped_disk", {restart}, 4, 4, 1, {.move_weight = 0, .allowed_racks = {0}}},
  };
}

std::vector<Scenario> MakeFaultyNetworkScenarios() {
  const Episode partition = {{"one_way_partition", "allocator:leader+rack:1", 0, 2500}};
  const Episode pause = {{"pause", "allocator:leader", 0, 1500}};
  return {
      {"one_way_partition", {partition}},
      {.name = "lossy_leader_pause", .episodes = {pause, pause, pause}, .packet_loss_percent = 4},
      {.name = "lossy_one_way_partition", .episodes = {partition}, .packet_loss_percent = 4},
  };
}

std::vector<Scenario> MakeIsolationScenarios() {
  return {
      // Up to about 400 resizes and moves a second while the calls run.
      {"bystander_latency",
       {},
       4,
       4,
       1,
       {.calls_per_s = 1600, .call_phase_time = 400 * kMillisecond}},
      {"oversized_calls",
       {},
       4,
       4,
       1,
       {.expensive_requests = ExpensiveRequests::kOversizedCalls},
       6000},
      {"fanout", {}, 4, 4, 1, {.expensive_requests = ExpensiveRequests::kFanout}, 5000},
  };
}

void AddRequiredStatistics(const Workload& workload, std::vector<std::string>& names) {
  names.insert(names.end(), {"register_operations", "acknowledged_calls", "listings",
                             "cache_operations", "scans", "snapshots", "granted_blocks"});
  if (workload.raw_capsules_per_s > 0) names.emplace_back("unauthorized_capsules");
  if (workload.call_phase_time > 0) names.emplace_back("latency_comparisons");
  if (workload.quota_words > 0) names.emplace_back("quota_refusals");
  if (workload.fill_memory) names.emplace_back("refusals");
  if (workload.queue_timeout.count() > 0) names.emplace_back("queue_timeouts");
  if (workload.drain_scope != DrainScope::kNone) names.emplace_back("drains");
  if (workload.tenant_name_count > 0)
    names.insert(names.end(), {"tenant_changes", "revoked_credential_calls"});
  if (workload.memory_driver_count > 0) names.emplace_back("memory_operations");
  if (workload.repeats_memory_commands) names.emplace_back("repeated_memory_commands");
  if (workload.datagram_faults != DatagramFaults::kNone) names.emplace_back("copied_datagrams");
  if (workload.datagram_faults == DatagramFaults::kDuplicationAndLoss) {
    names.emplace_back("dropped_datagrams");
  }
}

void AddRequiredStatistics(const Episode& episode, std::vector<std::string>& names) {
  constexpr uint32_t kMaxHarmlessPauseMs = 900;
  // After a shorter fault, the next episode can begin within the failover's time limit.
  constexpr uint32_t kMinFailoverFaultMs = 1000;
  std::vector<FaultStep> allocator_steps;
  for (const FaultStep& step : episode) {
    if (step.target.starts_with("allocator:")) {
      allocator_steps.push_back(step);
    } else if (step.kind == "power_off" || step.kind == "kill") {
      names.emplace_back("required_notices");
    } else if (step.kind == "pause" && step.end_ms - step.start_ms <= kMaxHarmlessPauseMs) {
      names.emplace_back("harmless_pauses");
    }
  }
  if (allocator_steps.size() == 1 && allocator_steps[0].target.starts_with("allocator:leader") &&
      allocator_steps[0].end_ms - allocator_steps[0].start_ms >= kMinFailoverFaultMs) {
    names.emplace_back("failovers");
  }
}

}  // namespace

std::vector<std::string> Scenario::ListRequiredStatistics() const {
  std::vector<std::string> names = required_statistics;
  AddRequiredStatistics(workload, names);
  for (const Episode& episode : episodes) AddRequiredStatistics(episode, names);
  // During drains, no allocation need be at rest on a switch when it crashes.
  if (workload.drain_scope != DrainScope::kNone) std::erase(names, "required_notices");
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

bool Scenario::HasPartition() const {
  return std::ranges::any_of(episodes, [](const Episode& episode) {
    return std::ranges::any_of(episode, [](const FaultStep& step) {
      return step.kind == "partition" || step.UsesFirewall();
    });
  });
}

std::vector<Scenario> MakeScenarios(uint64_t seed) {
  const std::vector<Episode> move_episodes = {
      {{"power_off", "move:source", 0, 0}},
      {{"power_off", "move:destination", 0, 0}},
      {{"pause", "move:destination", 0, 2500}},
      {{"pause", "move:source", 0, 200}, {"kill", "allocator:leader", 0, 1200}}};
  const Workload move_workload = {.max_row_count = 32768, .move_weight = 30};
  std::vector<Scenario> scenarios = MakeSingleCellScenarios();
  scenarios.push_back(
      {.name = "move_faults", .episodes = move_episodes, .workload = move_workload});
  scenarios.push_back(
      {.name = "move_exits",
       .episodes = {{{"kill", "move:source", 0, 500}}, {{"kill", "move:destination", 0, 500}}},
       .workload = move_workload});
  scenarios.push_back({"random", MakeRandomEpisodes(seed)});
  scenarios.push_back({"cells_move_faults", move_episodes, 12, 6, 2, move_workload});
  scenarios.push_back({"cells_random", MakeRandomEpisodes(~seed), 12, 6, 2});
  for (const std::vector<Scenario>& group :
       {MakeAdmissionScenarios(seed, move_episodes), MakeAtMostOnceScenarios(),
        MakeRollbackScenarios(), MakeFaultyNetworkScenarios(), MakeIsolationScenarios()}) {
    std::ranges::copy(group, std::back_inserter(scenarios));
  }
  return scenarios;
}

}  // namespace capsule::history
