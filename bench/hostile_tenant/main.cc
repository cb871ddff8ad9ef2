// Starts a local cluster in which one tenant floods each control method in turn, and measures what
// that costs a neighbor on the same switch and the allocators. It exits with 1 if a target is
// missed.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "base/file.h"
#include "base/process.h"
#include "floods.h"
#include "launcher/local_cluster.h"

namespace capsule {
namespace {

constexpr double kMaxP99Ms = 50;
constexpr size_t kMaxAllocatorMib = 512;
constexpr Duration kNeighborCallInterval = std::chrono::milliseconds(3);

struct Options {
  double flood_duration_s = 5;
  std::vector<std::string> flood_names;
};

struct Latency {
  double p99_ms = 0;
  double max_ms = 0;
  size_t failure_count = 0;
};

// Repeats `call` until the thread is destroyed, and then sets `latency`.
std::jthread StartTiming(const std::function<absl::Status()>& call, Latency& latency) {
  return std::jthread([call, &latency](const std::stop_token& stop) {
    std::vector<double> times_ms;
    do {
      const TimePoint start_time = Clock::now();
      if (!call().ok()) ++latency.failure_count;
      times_ms.push_back(
          std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
      std::this_thread::sleep_until(start_time + kNeighborCallInterval);
    } while (!stop.stop_requested());
    std::ranges::sort(times_ms);
    latency.p99_ms = times_ms[times_ms.size() * 99 / 100];
    latency.max_ms = times_ms.back();
  });
}

// The most resident memory that any allocator has had.
size_t GetPeakAllocatorMib(const LocalCluster& cluster) {
  constexpr std::string_view kKey = "VmHWM:";
  size_t peak_kib = 0;
  for (const NodeStatus& node : cluster.ListNodes()) {
    if (node.node.role != NodeRole::kAllocator) continue;
    const std::string status = ReadFile(fmt::format("/proc/{}/status", node.pid)).value();
    peak_kib = std::max(peak_kib, std::stoul(status.substr(status.find(kKey) + kKey.size())));
  }
  return peak_kib >> 10;
}

class Benchmark {
 public:
  Benchmark() {
    neighbor_id_ =
        neighbor_->CreateAllocation({.tables = {{.row_count = 1024}}, .allowed_racks = {0}})
            .value()
            .GetId();
    const TableSpec table{"", TablePolicy::kKeyed, kLargeRowCount, kMaxArrays};
    targets_.large_id = operator_
                            ->CreateAllocation({.tables = {table}, .allowed_racks = {0, 1}},
                                               {.tenant = kHostileTenant})
                            .value()
                            .GetId();
  }

  // Returns whether every target was met.
  bool Run(const Options& options) {
    fmt::print("{:<16}{:>22}{:>22}{:>8}{:>11}{:>10}  {}\n", "flood", "resize p99/max ms",
               "snapshot p99/max ms", "failed", "elections", "peak MiB", "hostile calls");
    const auto duration = std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(options.flood_duration_s));
    bool has_met_targets = true;
    for (const Flood& flood : ListFloods(targets_)) {
      if (options.flood_names.empty() || std::ranges::count(options.flood_names, flood.name) > 0) {
        has_met_targets &= MeasureFlood(flood, duration);
      }
    }
    return has_met_targets;
  }

 private:
  ClientOptions CreateTenant(const std::string& name) {
    ClientOptions options = cluster_->GetClientOptions();
    // Enough for the large allocation and about 11,000 small ones.
    options.credential = operator_->PutTenant({.name = name, .quota_words = 2 * kDefaultQuotaWords})
                             .value()
                             .credential;
    return options;
  }

  uint64_t GetTerm() {
    CellInfo cell;
    while (!cell.leader_id) cell = operator_->GetFleetStatus().value().cells.at(0);
    return cell.term;
  }

  // With the operator's credential, which is not paced.
  void FillQuota() {
    Flood flood = MakeCreateFlood();
    flood.concurrent_call_count = 16;
    while (!is_quota_full_) {
      is_quota_full_ = RunFlood(flood, cluster_->GetClientOptions(), std::chrono::seconds(1))
                           .contains("RESOURCE_EXHAUSTED");
    }
  }

  // Also waits for the calls that the previous flood has left queued.
  void ResetTargets() {
    for (const std::string& address : hostile_.allocator_addresses) {
      ClientOptions options = hostile_;
      options.allocator_addresses = {address};
      std::ignore = Client::Connect(options).value()->GetAllocation(targets_.large_id).value();
    }
    std::ignore = operator_->ResizeAllocation(targets_.large_id, {kLargeRowCount}).value();
    std::ignore = operator_->MoveAllocation(targets_.large_id, 1).value();
    const auto allocations = operator_->ListAllocations({.tenant = kHostileTenant}).value();
    targets_.all_ids.clear();
    for (const AllocationInfo& info : allocations) targets_.all_ids.push_back(info.id);
  }

  bool MeasureFlood(const Flood& flood, Duration duration) {
    const uint64_t term = GetTerm();
    if (flood.needs_full_quota) FillQuota();
    ResetTargets();
    uint32_t resize_count = 0;
    const auto resize_neighbor = [&] {
      return neighbor_->ResizeAllocation(neighbor_id_, {1024U << (++resize_count % 2)}).status();
    };
    const auto snapshot_neighbor = [&] {
      return neighbor_->AccessMemory(neighbor_id_, {.epoch = 1, .snapshot = true}).status();
    };
    Latency resize;
    Latency snapshot;
    std::map<std::string, size_t> counts;
    {
      const std::jthread resizer = StartTiming(resize_neighbor, resize);
      const std::jthread reader = StartTiming(snapshot_neighbor, snapshot);
      counts = RunFlood(flood, hostile_, duration);
    }
    const uint64_t election_count = GetTerm() - term;
    const size_t failure_count = resize.failure_count + snapshot.failure_count;
    const size_t peak_mib = GetPeakAllocatorMib(*cluster_);
    fmt::print("{:<16}{:>14.1f}{:>8.1f}{:>14.1f}{:>8.1f}{:>8}{:>11}{:>10}  {}\n", flood.name,
               resize.p99_ms, resize.max_ms, snapshot.p99_ms, snapshot.max_ms, failure_count,
               election_count, peak_mib, counts);
    std::fflush(stdout);
    return std::max(resize.p99_ms, snapshot.p99_ms) < kMaxP99Ms && failure_count == 0 &&
           election_count == 0 && peak_mib < kMaxAllocatorMib;
  }

  const std::unique_ptr<LocalCluster> cluster_ = LocalCluster::Start({}).value();
  const std::unique_ptr<Client> operator_ = Client::Connect(cluster_->GetClientOptions()).value();
  const std::unique_ptr<Client> neighbor_ = Client::Connect(CreateTenant("neighbor")).value();
  const ClientOptions hostile_ = CreateTenant(kHostileTenant);
  AllocationId neighbor_id_ = 0;
  FloodTargets targets_;
  bool is_quota_full_ = false;
};

}  // namespace
}  // namespace capsule

int main(int argc, char** argv) {
  CLI::App app("Measures what one tenant's control calls cost its neighbor and the allocators.");
  capsule::Options options;
  app.add_option("--seconds", options.flood_duration_s, "The duration of each flood")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  std::vector<std::string> known_names;
  for (const auto& flood : capsule::ListFloods({})) known_names.push_back(flood.name);
  app.add_option("flood", options.flood_names, "The floods to run; all by default")
      ->check(CLI::IsMember(known_names));
  CLI11_PARSE(app, argc, argv);
  capsule::ReserveFileDescriptors();
  return capsule::Benchmark().Run(options) ? 0 : 1;
}
