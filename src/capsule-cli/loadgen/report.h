// The result of a run, as JSON and as text. docs/benchmark.md describes every field.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "launcher/core_placement.h"
#include "loadgen/bystander.h"
#include "loadgen/faults.h"
#include "loadgen/memory_history.h"
#include "loadgen/notice_checker.h"
#include "loadgen/run_state.h"
#include "loadgen/service_gaps.h"

namespace capsule::loadgen {

using Json = nlohmann::ordered_json;

// Summed over the processes of one kind.
struct ResourceUsage {
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
};

// By kind: "generator", "switch", "agent" if there may be one, and "allocator" and "etcd" of a
// local cluster.
// A running fleet that did not answer has only "generator".
using ResourceSample = std::map<std::string, ResourceUsage>;

struct Measurements {
  std::vector<TrafficStats> phase_traffic;
  std::vector<ChurnStats> phase_churn;
  std::optional<TrafficStats> flood;
  CoreOptions cluster_cores;
  ChangeCounts setup;
  ChangeCounts ageing;
  double setup_s = 0;
  double start_unix_s = 0;
  std::vector<uint64_t> thread_verified_counts;
  // Capsules and sends of the client sockets, the services' own included.
  uint64_t sent_count = 0;
  uint64_t batch_count = 0;
  // The mean part of the time that a generator thread did not wait for its next round.
  double generator_busy_ratio = 0;
  double start_utilization = 0;
  double mean_utilization = 0;
  double end_utilization = 0;
  size_t end_tenant_count = 0;
  std::vector<MemoryEvent> memory_events;
  // At the start of the traffic, halfway and at its end.
  std::array<ResourceSample, 3> resources;
  // The part of the machine's CPU time that a hypervisor withheld during the traffic.
  double cpu_steal_ratio = 0;
  // Of each phase, and then of the whole run.
  std::vector<BystanderVerdict> bystanders;
  std::vector<double> residence_p99s_us;
  // Of the whole run, and then of each fault.
  std::vector<GapMaxima> service_gaps_ns;
  NoticeVerdict notices;
  std::vector<FaultRecord> faults;
};

// "passed" is false after a wrong answer, a violation, an offered load under 99% or an
// overloaded phase.
Json BuildReport(const RunState& state, const Measurements& measurements);

// Why the run of `report` did not pass. Empty when it did.
std::string DescribeFailure(const Json& report);

std::string FormatReport(const Json& report);

}  // namespace capsule::loadgen
