// The workload file of `capsule bench`. docs/benchmark.md describes every key.
#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/program.h"

namespace capsule::loadgen {

enum class ServiceKind : uint8_t { kCache, kLoadBalancer, kHeavyHitter, kCustom };
inline constexpr std::array kServiceNames = {"cache", "load_balancer", "heavy_hitter", "custom"};

enum class ChangeKind : uint8_t { kJoin, kLeave, kGrow, kShrink, kMove };
inline constexpr std::array kChangeNames = {"join", "leave", "grow", "shrink", "move"};

enum class SizeDistribution : uint8_t { kLognormal, kPareto, kUniform, kBimodal };
enum class ArrivalKind : uint8_t { kPoisson, kConstant, kBursty };

enum class Transport : uint8_t { kAuto, kUdp };
enum class WaitMode : uint8_t { kAuto, kPoll, kEpoll };

// What result 0 of a custom program must be.
enum class CustomCheck : uint8_t {
  kNone,
  // Argument 0.
  kEcho,
  // The number of capsules that the allocation has executed, this one included.
  kCount,
};

inline constexpr uint32_t kMaxBatch = 1024;

struct FleetConfig {
  uint32_t switch_count = 4;
  uint32_t rack_count = 4;
  uint32_t allocator_count = 3;
  // 0: the launcher's default.
  uint32_t cell_count = 0;
  // 0: chosen from the rate and the number of cores.
  uint32_t switch_core_count = 0;
  uint32_t control_core_count = 0;
  std::vector<std::string> switch_arguments;
};

struct TenantConfig {
  uint32_t count = 0;
  // Indexed by ServiceKind.
  std::vector<double> mix = {0.5, 0.25, 0.25, 0};
  double target_utilization = 0.7;
  SizeDistribution size_distribution = SizeDistribution::kLognormal;
  double size_shape = 1;
  // Changes between the creation of the tenants and the start of the traffic.
  uint32_t ageing_change_count = 0;
  // Each tenant makes its changes with its own credential, and has `watcher_count` clients.
  bool has_own_credentials = false;
  uint32_t watcher_count = 1;
  // Absent: the library's default.
  std::optional<uint32_t> probe_interval_ms;
  uint32_t key_bytes = 8;
  // Each cache tenant draws one of these.
  std::vector<uint32_t> value_bytes = {8, 16, 32, 64, 128};
};

struct CustomProgramConfig {
  // Takes the key and, as an optional second argument, 1 for a write.
  Program program;
  CustomCheck check = CustomCheck::kNone;
};

// One more tenant, which sends above its rate limit. A zero rate disables it.
struct FloodConfig {
  double rate = 0;
  uint32_t rate_limit = 100'000;
  // Each has a socket and an allocation of its own.
  uint32_t thread_count = 1;
  // 0: as for the other tenants.
  uint32_t max_batch = 0;

  uint32_t GetWorkerCount() const { return rate > 0 ? thread_count : 0; }
};

// The keys of [traffic] that no phase can override.
struct SocketConfig {
  // 0: the tenants of a generator thread share its sockets.
  uint32_t clients_per_tenant = 0;
  // The sockets among which the backends of one balancer are divided.
  uint32_t endpoint_count = 2;
  Transport transport = Transport::kAuto;

  bool AreShared() const { return clients_per_tenant == 0; }
  uint32_t GetClientCount() const { return std::max(clients_per_tenant, 1U); }
};

struct TrafficConfig {
  double rate_per_switch = 10'000;
  double tenant_zipf = 0.5;
  double key_zipf = 0.99;
  uint32_t key_count = 1'000'000;
  double write_fraction = 0.05;
  uint32_t client_socket_count = 12;
  uint32_t max_batch = 64;
  double max_fill_us = 250;
  ArrivalKind arrival = ArrivalKind::kPoisson;
  // Packets of one balancer between changes of its pool.
  uint32_t pool_change_interval = 100'000;
  // How many times the hot keys have been replaced.
  uint32_t key_rotation = 0;
};

struct ChurnConfig {
  double rate = 0;
  // Indexed by ChangeKind.
  std::vector<double> mix = {0.2, 0.2, 0.25, 0.3, 0.05};
  double min_resize_factor = 1.1;
  double max_resize_factor = 2;
  double tenant_zipf = 0;
  std::optional<uint32_t> rack;
  // Present: the changes steer toward it, and toward the workload's tenant count.
  std::optional<double> target_utilization;
  // Confines the changes to half of the time, so that bystanders can be compared with the rest.
  bool interleave = true;
};

struct Phase {
  double start_s = 0;
  double end_s = 0;
  TrafficConfig traffic;
  ChurnConfig churn;

  bool ComparesBystanders() const { return churn.rate > 0 && churn.interleave; }
};

struct FaultConfig {
  double at_s = 0;
  std::string kind;
  std::string target;
  // Absent: until the end of the run.
  std::optional<double> duration_s;
};

inline constexpr int kMaxWarmupS = 60;

struct GeneratorConfig {
  // 0: chosen from the rate and the number of cores.
  uint32_t thread_count = 0;
  // Above 0, the tenants are divided among this many processes of one thread each.
  uint32_t process_count = 0;
  // Above 0, the tenants run in this many network namespaces, and the fleet in another.
  uint32_t host_count = 0;
  // The tenants of each host run behind its NAT, without privileges.
  bool has_containers = false;
  // Of each host's agent, if there is a core for each. 0: by the load and the cores.
  uint32_t agent_thread_count = 0;
  WaitMode wait = WaitMode::kAuto;
  // How long after its scheduled time a capsule is still offered.
  double max_lag_ms = 1000;
  uint32_t timeout_ms = 1000;
  // Of reduced traffic before time 0. Its answers are checked, and not counted.
  double warmup_s = 0;
  // Under a high load, each thread gets a core that nothing else of the run uses.
  bool dedicate_cores = true;
  // Under a high load, the control plane shares no core with the switches.
  bool separate_control_cores = true;
  // Packet threads that share cores only with each other stay on one core each.
  bool pin_switches = true;
  // A busy thread looks at its sockets this often, instead of being woken by each datagram.
  uint32_t poll_interval_us = 50;
};

struct Workload {
  std::string name;
  uint64_t seed = 1;
  double duration_s = 10;
  // A phase whose healthy tenants have a higher p99 is overloaded, and fails the run.
  double max_p99_ms = 100;
  FleetConfig fleet;
  TenantConfig tenants;
  CustomProgramConfig custom;
  FloodConfig flood;
  SocketConfig sockets;
  GeneratorConfig generator;
  // With the overrides applied. Not empty, and they cover [0, duration_s) in order.
  std::vector<Phase> phases;
  // In firing order.
  std::vector<FaultConfig> faults;
};

absl::StatusOr<Workload> LoadWorkload(const std::filesystem::path& path);
absl::StatusOr<Workload> ParseWorkload(std::string_view text, const std::string& source_name);

// The largest or smallest value of a traffic key over the phases.
template <typename Value>
Value GetMaxOverPhases(const Workload& workload, Value TrafficConfig::* key) {
  Value result = workload.phases.front().traffic.*key;
  for (const Phase& phase : workload.phases) result = std::max(result, phase.traffic.*key);
  return result;
}

template <typename Value>
Value GetMinOverPhases(const Workload& workload, Value TrafficConfig::* key) {
  Value result = workload.phases.front().traffic.*key;
  for (const Phase& phase : workload.phases) result = std::min(result, phase.traffic.*key);
  return result;
}

}  // namespace capsule::loadgen
