#include "loadgen/workload.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "base/status.h"
#include "capsule/limits.h"
#include "fleet/fleet_file.h"
#include "fleet/toml_reader.h"

namespace capsule::loadgen {
namespace {

constexpr double kMaxSeconds = 7 * 86400;
constexpr double kMaxZipfExponent = 10;
// Sockets of separate tenants gain no larger batches from a longer interval.
constexpr uint32_t kOwnSocketPollIntervalUs = 10;
constexpr uint32_t kMaxProcessCount = 2000;
constexpr uint32_t kMaxHostCount = 64;
constexpr size_t kMaxPhaseCount = 1000;
constexpr double kDefaultTenantsPerSwitch = 700.0 / 48;

// `names` is in the order of the enumerators.
template <typename Enum>
Enum ReadEnum(const TomlReader& table, std::string_view key, Enum fallback,
              const std::vector<std::string>& names) {
  const std::string name = table.GetChoice(key, names[static_cast<size_t>(fallback)], names);
  const auto match = std::ranges::find(names, name);
  return match == names.end() ? fallback : static_cast<Enum>(match - names.begin());
}

// A mix replaces the previous one: a name that it omits has weight 0.
void ReadMix(const TomlReader& parent, std::span<const char* const> names,
             std::vector<double>& weights) {
  if (!parent.Has("mix")) return;
  const TomlReader table = parent.GetTable("mix");
  for (size_t index = 0; index < names.size(); ++index) {
    weights[index] = table.GetDouble(names[index], 0, 0, 1e9);
  }
  if (std::reduce(weights.begin(), weights.end()) <= 0) {
    parent.Fail("mix", "needs at least one weight above 0");
  }
}

FleetConfig ReadFleet(const TomlReader& table) {
  FleetConfig fleet;
  fleet.switch_count = table.GetInteger("switches", fleet.switch_count, 1, 4096);
  const uint32_t default_rack_count =
      std::max(std::min(fleet.switch_count, 4U), fleet.switch_count / 4);
  fleet.rack_count = table.GetInteger("racks", default_rack_count, 1, fleet.switch_count);
  fleet.allocator_count =
      table.GetInteger("allocators", fleet.allocator_count, 1, kMaxAllocatorCount);
  fleet.cell_count = table.GetInteger("cells", fleet.cell_count, 1, fleet.rack_count);
  fleet.switch_core_count = table.GetInteger("switch_cores", 0U, 1, 1024);
  fleet.control_core_count = table.GetInteger("control_cores", 0U, 1, 1024);
  fleet.switch_arguments = table.GetStrings("switch_arguments");
  return fleet;
}

TenantConfig ReadTenants(const TomlReader& table, const FleetConfig& fleet) {
  TenantConfig tenants;
  tenants.count = table.GetInteger<uint32_t>(
      "count", std::lround(kDefaultTenantsPerSwitch * fleet.switch_count), 1, 200'000);
  ReadMix(table, kServiceNames, tenants.mix);
  tenants.target_utilization =
      table.GetDouble("target_utilization", tenants.target_utilization, 0, 1);
  tenants.size_distribution = ReadEnum(table, "size_distribution", tenants.size_distribution,
                                       {"lognormal", "pareto", "uniform", "bimodal"});
  const bool is_pareto = tenants.size_distribution == SizeDistribution::kPareto;
  const bool is_bimodal = tenants.size_distribution == SizeDistribution::kBimodal;
  tenants.size_shape = table.GetDouble("size_shape", is_pareto ? 1.5 : (is_bimodal ? 10 : 1),
                                       is_pareto || is_bimodal ? 0.01 : 0, 1e6);
  tenants.ageing_change_count =
      table.GetInteger("ageing_changes", tenants.ageing_change_count, 0, 1'000'000);
  tenants.has_own_credentials = table.GetBool("own_credentials", false);
  tenants.watcher_count = table.GetInteger("watchers", tenants.watcher_count, 1, 256);
  if (table.Has("probe_interval_ms")) {
    tenants.probe_interval_ms = table.GetInteger("probe_interval_ms", 0, 0, 60'000);
  }
  if (!tenants.has_own_credentials && table.Has("watchers")) {
    table.Fail("watchers", "needs own_credentials");
  }
  tenants.key_bytes = table.GetInteger("key_bytes", tenants.key_bytes, 8, 16);
  if (!table.Has("value_bytes")) return tenants;
  tenants.value_bytes.clear();
  for (const double width : table.GetDoubles("value_bytes")) {
    if (!(width >= 8 && width <= 128) || width != std::floor(width)) {
      table.Fail("value_bytes", fmt::format("has {}, expected integers from 8 to 128", width));
      break;
    }
    tenants.value_bytes.push_back(static_cast<uint32_t>(width));
  }
  if (tenants.value_bytes.empty()) table.Fail("value_bytes", "needs at least one width");
  return tenants;
}

CustomProgramConfig ReadCustomProgram(const TomlReader& table) {
  CustomProgramConfig custom;
  if (table.Has("program")) {
    const absl::StatusOr<Program> program = Program::Assemble(table.GetString("program"));
    if (!program.ok()) {
      table.Fail("program", "does not assemble: " + GetMessage(program.status()));
    } else if (program->argument_count() > 2) {
      table.Fail("program", "may declare at most 2 arguments: the key and the write flag");
    } else {
      custom.program = *program;
    }
  }
  custom.check = ReadEnum(table, "check", custom.check, {"none", "echo", "count"});
  return custom;
}

SocketConfig ReadSockets(const TomlReader& traffic, const TomlReader& generator) {
  SocketConfig sockets;
  sockets.clients_per_tenant = traffic.GetInteger("clients_per_tenant", 0U, 1, 256);
  sockets.transport = ReadEnum(traffic, "transport", sockets.transport, {"auto", "udp"});
  const uint32_t shared_count =
      generator.GetInteger("endpoint_sockets", sockets.endpoint_count, 1, 8);
  const uint32_t own_count =
      traffic.GetInteger("endpoints_per_tenant", sockets.endpoint_count, 1, 8);
  sockets.endpoint_count = sockets.AreShared() ? shared_count : own_count;
  if (sockets.AreShared() && traffic.Has("endpoints_per_tenant")) {
    traffic.Fail("endpoints_per_tenant", "needs clients_per_tenant");
  }
  return sockets;
}

void ReadTraffic(const TomlReader& table, TrafficConfig& traffic) {
  traffic.rate_per_switch = table.GetDouble("rate_per_switch", traffic.rate_per_switch, 0, 1e9);
  traffic.tenant_zipf = table.GetDouble("tenant_zipf", traffic.tenant_zipf, 0, kMaxZipfExponent);
  traffic.key_zipf = table.GetDouble("key_zipf", traffic.key_zipf, 0, kMaxZipfExponent);
  traffic.key_count = table.GetInteger("key_count", traffic.key_count, 1, UINT32_MAX);
  traffic.write_fraction = table.GetDouble("write_fraction", traffic.write_fraction, 0, 1);
  traffic.client_socket_count =
      table.GetInteger("client_sockets", traffic.client_socket_count, 1, 4096);
  traffic.max_batch = table.GetInteger("max_batch", traffic.max_batch, 1, kMaxBatch);
  traffic.max_fill_us = table.GetDouble("max_fill_us", traffic.max_fill_us, 0, 100'000);
  traffic.arrival = ReadEnum(table, "arrival", traffic.arrival, {"poisson", "constant", "bursty"});
  traffic.pool_change_interval =
      table.GetInteger("pool_change_interval", traffic.pool_change_interval, 1, UINT32_MAX);
  if (table.GetBool("rotate_hot_keys", false)) ++traffic.key_rotation;
}

void ReadChurn(const TomlReader& table, const FleetConfig& fleet, ChurnConfig& churn) {
  churn.rate = table.GetDouble("rate", churn.rate, 0, 100'000);
  ReadMix(table, kChangeNames, churn.mix);
  churn.tenant_zipf = table.GetDouble("tenant_zipf", churn.tenant_zipf, 0, kMaxZipfExponent);
  churn.interleave = table.GetBool("interleave", churn.interleave);
  if (table.Has("rack")) churn.rack = table.GetInteger("rack", 0U, 0, fleet.rack_count - 1);
  if (table.Has("target_utilization"))
    churn.target_utilization = table.GetDouble("target_utilization", 0, 0, 1);
  if (!table.Has("resize_factor")) return;
  const std::vector<double> range = table.GetDoubles("resize_factor");
  if (range.size() != 2 || !(range[0] >= 1 && range[0] <= range[1] && range[1] <= kStageWords)) {
    table.Fail("resize_factor", "must be [min, max] with 1 <= min <= max <= 65536");
    return;
  }
  churn.min_resize_factor = range[0];
  churn.max_resize_factor = range[1];
}

double ReadStartTime(const TomlReader& table, double duration_s) {
  table.Require("at_s");
  const double at_s = table.GetDouble("at_s", 0, 0, kMaxSeconds);
  if (at_s >= duration_s) {
    table.Fail("at_s", fmt::format("is {}, but the run ends at duration_s = {}", at_s, duration_s));
  }
  return at_s;
}

std::vector<Phase> ReadPhases(const TomlReader& root, const Workload& workload) {
  std::vector<Phase> phases(1);
  if (!workload.sockets.AreShared()) phases[0].traffic.max_fill_us = 0;
  ReadTraffic(root.GetTable("traffic"), phases[0].traffic);
  ReadChurn(root.GetTable("churn"), workload.fleet, phases[0].churn);
  std::vector<std::pair<double, TomlReader>> overrides;
  for (const TomlReader& table : root.GetTables("phases")) {
    overrides.emplace_back(ReadStartTime(table, workload.duration_s), table);
  }
  if (overrides.size() > kMaxPhaseCount) {
    root.Fail("phases", fmt::format("has more than {} entries", kMaxPhaseCount));
  }
  std::ranges::stable_sort(overrides, {}, [](const auto& entry) { return entry.first; });
  for (const auto& [at_s, table] : overrides) {
    if (at_s > phases.back().start_s) {
      phases.back().end_s = at_s;
      phases.push_back(phases.back());
      phases.back().start_s = at_s;
      phases.back().churn.rack.reset();
    }
    const TomlReader traffic = table.GetTable("traffic");
    for (const char* key : {"client_sockets", "max_batch", "max_fill_us"}) {
      if (!workload.sockets.AreShared() && traffic.Has(key)) {
        traffic.Fail(key, "cannot change in a phase of a workload with clients_per_tenant");
      }
    }
    ReadTraffic(traffic, phases.back().traffic);
    ReadChurn(table.GetTable("churn"), workload.fleet, phases.back().churn);
  }
  phases.back().end_s = workload.duration_s;
  return phases;
}

bool IsValidTarget(const std::string& target, const FleetConfig& fleet) {
  const size_t colon = target.find(':');
  if (colon == std::string::npos) return target == "all";
  const std::string role = target.substr(0, colon);
  const std::string selector = target.substr(colon + 1);
  uint32_t number = 0;
  if (absl::SimpleAtoi(selector, &number)) {
    return (role == "rack" && number < fleet.rack_count) ||
           (role == "switch" && number >= 1 && number <= fleet.switch_count) ||
           (role == "allocator" && number >= 1 && number <= fleet.allocator_count);
  }
  if (role == "switch") return selector == "any" || selector == "busiest" || selector == "all";
  return role == "allocator" && (selector == "leader" || selector == "all" ||
                                 (selector == "follower" && fleet.allocator_count > 1));
}

std::vector<FaultConfig> ReadFaults(const TomlReader& root, const Workload& workload) {
  std::vector<FaultConfig> faults;
  for (const TomlReader& table : root.GetTables("faults")) {
    FaultConfig& fault = faults.emplace_back();
    fault.at_s = ReadStartTime(table, workload.duration_s);
    table.Require("kind");
    fault.kind =
        table.GetChoice("kind", "kill", {"kill", "power_off", "pause", "partition", "wipe_disk"});
    table.Require("target");
    fault.target = table.GetString("target", "all");
    if (!IsValidTarget(fault.target, workload.fleet)) {
      table.Fail("target",
                 fmt::format("must be switch:any|busiest|all|1..{}, rack:0..{}, "
                             "allocator:leader|follower|all|1..{} or all, and name a node that "
                             "the fleet has",
                             workload.fleet.switch_count, workload.fleet.rack_count - 1,
                             workload.fleet.allocator_count));
    }
    if (table.Has("duration_s")) {
      fault.duration_s = table.GetDouble("duration_s", 0, 0, kMaxSeconds);
    }
  }
  std::ranges::stable_sort(faults, {}, &FaultConfig::at_s);
  return faults;
}

void CheckProcessWorkload(const TomlReader& generator, const Workload& workload) {
  if (workload.sockets.AreShared()) generator.Fail("processes", "needs traffic.clients_per_tenant");
  if (!workload.faults.empty() || workload.flood.rate > 0 ||
      workload.tenants.ageing_change_count > 0 ||
      std::ranges::any_of(workload.phases, [](const Phase& phase) {
        return phase.churn.rack || phase.churn.target_utilization;
      })) {
    generator.Fail("processes",
                   "cannot be combined with faults, flood, ageing_changes or churn.rack, nor with "
                   "churn.target_utilization");
  }
}

GeneratorConfig ReadGenerator(const TomlReader& table, const Workload& workload) {
  GeneratorConfig generator;
  generator.thread_count = table.GetInteger("threads", generator.thread_count, 1, 256);
  generator.wait = ReadEnum(table, "wait", generator.wait, {"auto", "poll", "epoll"});
  if (!workload.sockets.AreShared()) generator.poll_interval_us = kOwnSocketPollIntervalUs;
  generator.process_count =
      table.GetInteger("processes", 0U, 1, std::min(workload.tenants.count, kMaxProcessCount));
  if (generator.process_count > 0) generator.poll_interval_us = 0;
  const bool opens_many_sockets = !workload.sockets.AreShared() && generator.process_count == 0;
  generator.host_count = table.GetInteger("hosts", 0U, 1, kMaxHostCount);
  if (generator.host_count > 0 && !opens_many_sockets) {
    table.Fail("hosts", "needs traffic.clients_per_tenant, and no generator.processes");
  }
  if (generator.thread_count % std::max(generator.host_count, 1U) != 0) {
    table.Fail("threads", fmt::format("must be a multiple of hosts = {}", generator.host_count));
  }
  generator.has_containers = table.GetBool("containers", false);
  if (generator.has_containers && generator.host_count == 0)
    table.Fail("containers", "needs hosts");
  generator.agent_thread_count = table.GetInteger("agent_threads", 0U, 1, 64);
  // Processes set up their lanes in parallel.
  const double warmup_s =
      generator.process_count > 0 ? 2 : std::clamp(workload.tenants.count / 175.0, 1.0, 6.0);
  generator.warmup_s =
      table.GetDouble("warmup_s", workload.sockets.AreShared() ? 0 : warmup_s, 0, kMaxWarmupS);
  generator.max_lag_ms = table.GetDouble("max_lag_ms", generator.max_lag_ms, 0.01, 10'000);
  generator.timeout_ms = table.GetInteger("timeout_ms", generator.timeout_ms, 10, 10'000);
  generator.dedicate_cores = table.GetBool("dedicate_cores", generator.dedicate_cores);
  generator.separate_control_cores =
      table.GetBool("separate_control_cores", generator.separate_control_cores);
  generator.pin_switches = table.GetBool("pin_switches", generator.pin_switches);
  generator.poll_interval_us =
      table.GetInteger("poll_interval_us", generator.poll_interval_us, 0, 10'000);
  return generator;
}

absl::StatusOr<Workload> ReadWorkload(const TomlReader& root) {
  Workload workload;
  root.Require("name");
  workload.name = root.GetString("name");
  workload.seed = root.GetInteger("seed", workload.seed, 0, UINT64_MAX);
  workload.duration_s = root.GetDouble("duration_s", workload.duration_s, 0.01, kMaxSeconds);
  workload.max_p99_ms = root.GetDouble("max_p99_ms", workload.max_p99_ms, 0.001, 1e6);
  workload.fleet = ReadFleet(root.GetTable("fleet"));
  workload.tenants = ReadTenants(root.GetTable("tenants"), workload.fleet);
  workload.custom = ReadCustomProgram(root.GetTable("custom"));
  if (workload.tenants.mix[static_cast<size_t>(ServiceKind::kCustom)] > 0) {
    root.GetTable("custom").Require("program");
  }

  const TomlReader flood = root.GetTable("flood");
  workload.flood.rate = flood.GetDouble("rate", 0, 0, 1e9);
  workload.flood.rate_limit = flood.GetInteger("rate_limit", workload.flood.rate_limit, 1, 1 << 30);
  workload.flood.thread_count = flood.GetInteger("threads", 1, 1, 16);
  workload.flood.max_batch = flood.GetInteger("max_batch", 0, 0, kMaxBatch);

  const TomlReader table = root.GetTable("generator");
  workload.sockets = ReadSockets(root.GetTable("traffic"), table);
  workload.generator = ReadGenerator(table, workload);
  workload.phases = ReadPhases(root, workload);
  workload.faults = ReadFaults(root, workload);
  if (workload.generator.process_count > 0) CheckProcessWorkload(table, workload);
  CAPSULE_RETURN_IF_ERROR(root.Finish());
  return workload;
}

}  // namespace

absl::StatusOr<Workload> LoadWorkload(const std::filesystem::path& path) {
  CAPSULE_ASSIGN_OR_RETURN(const TomlReader root, TomlReader::Load(path));
  return ReadWorkload(root);
}

absl::StatusOr<Workload> ParseWorkload(std::string_view text, const std::string& source_name) {
  CAPSULE_ASSIGN_OR_RETURN(const TomlReader root, TomlReader::Parse(text, source_name));
  return ReadWorkload(root);
}

}  // namespace capsule::loadgen
