// Measures the control path alone on a local cluster: resize latency at a fixed rate, and how long
// changes pause when the leader fails.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <mutex>
#include <random>
#include <semaphore>
#include <thread>

#include "base/check.h"
#include "launcher/local_cluster.h"
#include "replica/etcd_probe.h"

namespace capsule {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kMaxSetupCalls = 256;

struct Options {
  LocalClusterOptions cluster;
  uint32_t tenant_count = 700;
  uint32_t max_row_count = 2000;
  double changes_per_s = 400;
  double duration_s = 10;
  bool is_keyed = false;
  uint32_t move_percent = 0;
  uint32_t observer_count = 0;
  uint32_t fault_count = 0;
  std::string fault_name = "kill";
};

double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

void PrintDistribution(std::string_view name, std::vector<double> values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  const auto get_percentile = [&](size_t percent) { return values[values.size() * percent / 100]; };
  fmt::print("{}: count {}, p50 {:.1f} ms, p90 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", name,
             values.size(), get_percentile(50), get_percentile(90), get_percentile(99),
             values.back());
}

// Calls `start(index, done)` for each index, with a bounded number of calls in progress.
template <typename Start>
void RunCalls(std::string_view name, uint32_t count, Start start) {
  const TimePoint start_time = Clock::now();
  std::counting_semaphore<> slots(kMaxSetupCalls);
  for (uint32_t index = 0; index < count; ++index) {
    slots.acquire();
    start(index, [&](const absl::Status& status) {
      CAPSULE_CHECK(status.ok(), "{}: {}", name, status.ToString());
      slots.release();
    });
  }
  for (int slot = 0; slot < kMaxSetupCalls; ++slot) slots.acquire();
  fmt::print("{}: {} in {:.0f} ms\n", name, count, ToMilliseconds(Clock::now() - start_time));
}

std::vector<AllocationId> CreateTenants(Client& client, const Options& options) {
  const uint32_t count = options.tenant_count;
  const TablePolicy policy = options.is_keyed ? TablePolicy::kKeyed : TablePolicy::kSketch;
  RunCalls("create tenants", count, [&](uint32_t index, auto done) {
    client.PutTenantAsync({.name = std::to_string(index)}, false,
                          [done](const auto& result) { done(result.status()); });
  });
  std::vector<AllocationId> ids(count);
  RunCalls("create allocations", count, [&](uint32_t index, auto done) {
    client.CreateAllocationAsync({.tables = {{"table", policy, options.max_row_count / 2, 4}}},
                                 {.tenant = std::to_string(index)},
                                 [&ids, index, done](const auto& result) {
                                   if (result.ok()) ids[index] = result->info.id;
                                   done(result.status());
                                 });
  });
  return ids;
}

// Resizes random allocations in an open loop. Latency counts from the scheduled time.
class ResizeLoad {
 public:
  ResizeLoad(Client& client, std::vector<AllocationId> ids, const Options& options)
      : client_(client),
        ids_(std::move(ids)),
        interval_(static_cast<Duration::rep>(1e9 / options.changes_per_s)),
        max_row_count_(options.max_row_count),
        move_percent_(options.move_percent),
        thread_([this](const std::stop_token& stop) { SendCalls(stop); }) {}

  ~ResizeLoad() {
    thread_.request_stop();
    thread_.join();
    while (pending_count_ > 0) std::this_thread::sleep_for(milliseconds(1));
    fmt::print("failed calls: {}\n", failure_count_.load());
  }

  // Of the calls that completed since the last call of this function, in milliseconds.
  std::vector<double> TakeLatencies() {
    const std::lock_guard lock(mutex_);
    return std::exchange(latencies_, {});
  }

 private:
  void SendCalls(const std::stop_token& stop) {
    std::mt19937 random(1);
    for (TimePoint due = Clock::now(); !stop.stop_requested(); due += interval_) {
      std::this_thread::sleep_until(due);
      ++pending_count_;
      const auto row_count = static_cast<uint32_t>(1 + random() % max_row_count_);
      const AllocationId id = ids_[random() % ids_.size()];
      if (move_percent_ > 0 && random() % 100 < move_percent_) {
        client_.MoveAllocationAsync(id, std::nullopt, {},
                                    [this](const auto&) { --pending_count_; });
        continue;
      }
      client_.ResizeAllocationAsync(id, {row_count}, {}, [this, due](const auto& result) {
        if (!result.ok() && failure_count_++ == 0) {
          fmt::print("first failure: {}\n", result.status().ToString());
        }
        const std::lock_guard lock(mutex_);
        latencies_.push_back(ToMilliseconds(Clock::now() - due));
        --pending_count_;
      });
    }
  }

  Client& client_;
  const std::vector<AllocationId> ids_;
  const Duration interval_;
  const uint32_t max_row_count_;
  const uint32_t move_percent_;
  std::atomic<uint64_t> pending_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::mutex mutex_;
  std::vector<double> latencies_;
  std::jthread thread_;
};

// Watches every allocation and lists them all, with layouts, once a second.
void ObserveFleet(const std::stop_token& stop, const ClientOptions& options) {
  const std::unique_ptr<Client> client = Client::Connect(options).value();
  client->WatchAllocations([](const AllocationInfo&) {});
  std::vector<double> latencies;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(seconds(1))) {
    const TimePoint start_time = Clock::now();
    const absl::Status status = client->ListAllocations({.include_layout = true}).status();
    if (!status.ok()) fmt::print("list failed: {}\n", status.ToString());
    latencies.push_back(ToMilliseconds(Clock::now() - start_time));
  }
  PrintDistribution("list", latencies);
}

double GetCpuSeconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

void MeasureSteadyState(const LocalCluster& cluster, ResizeLoad& load, const Options& options) {
  std::vector<NodeStatus> allocators = cluster.ListNodes();
  allocators.resize(options.cluster.allocator_count);
  std::map<pid_t, double> cores;
  const auto add_cpu_seconds = [&](double sign) {
    for (const NodeStatus& status : allocators) {
      for (const pid_t pid : {status.pid, status.etcd_pid}) {
        cores[pid] += sign * GetCpuSeconds(pid) / options.duration_s;
      }
    }
  };
  add_cpu_seconds(-1);
  std::this_thread::sleep_for(std::chrono::duration<double>(options.duration_s));
  add_cpu_seconds(1);
  PrintDistribution("resize", load.TakeLatencies());
  for (size_t index = 0; index < allocators.size(); ++index) {
    const NodeStatus status = cluster.ListNodes()[index];
    const auto etcd = GetEtcdStatus(cluster.GetFleet(), status.node.id);
    fmt::print("{}: {:.2f} cores, {} MiB resident; etcd: {:.2f} cores, {} MiB stored\n",
               status.node.ToString(), cores[status.pid], status.resident_bytes >> 20,
               cores[status.etcd_pid], etcd.ok() ? etcd->db_size() >> 20 : 0);
  }
}

// Records the longest call around each fault.
absl::Status MeasureFailovers(LocalCluster& cluster, ResizeLoad& load, const Options& options) {
  const bool is_graceful = options.fault_name == "terminate";
  CAPSULE_ASSIGN_OR_RETURN(const FaultKind kind,
                           ParseFaultKind(is_graceful ? "kill" : options.fault_name));
  std::vector<double> pauses;
  for (uint32_t index = 0; index < options.fault_count; ++index) {
    CAPSULE_ASSIGN_OR_RETURN(const auto leader, cluster.ResolveTarget("allocator:leader"));
    CAPSULE_RETURN_IF_ERROR(MoveEtcdLeader(cluster.GetFleet(), leader[0].id));
    // The varying delay spreads the faults over the phases of the replicas' timers.
    std::this_thread::sleep_for(milliseconds(300 + index * 37 % 100));
    load.TakeLatencies();
    if (is_graceful) {
      kill(cluster.ListNodes().at(leader[0].id - 1).pid, SIGTERM);
    } else {
      CAPSULE_RETURN_IF_ERROR(cluster.InjectFault(kind, leader));
    }
    std::this_thread::sleep_for(milliseconds(2000));
    const std::vector<double> latencies = load.TakeLatencies();
    CAPSULE_CHECK(!latencies.empty(), "no call completed after fault {}", index);
    pauses.push_back(std::ranges::max(latencies));
    if (is_graceful) CAPSULE_RETURN_IF_ERROR(cluster.InjectFault(kind, leader));
    CAPSULE_RETURN_IF_ERROR(cluster.RecoverFromFault(kind, leader));
    CAPSULE_RETURN_IF_ERROR(cluster.WaitUntilReady(seconds(30)));
    std::this_thread::sleep_for(milliseconds(500));
  }
  PrintDistribution("failover", pauses);
  return absl::OkStatus();
}

absl::Status RunBenchmark(const Options& options) {
  if (options.cluster.partitionable) CAPSULE_RETURN_IF_ERROR(EnterPrivateNetwork());
  const TimePoint start_time = Clock::now();
  CAPSULE_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Start(options.cluster));
  fmt::print("cluster start: {:.0f} ms\n", ToMilliseconds(Clock::now() - start_time));
  ClientOptions client_options = cluster->GetClientOptions();
  client_options.probe_interval = {};
  CAPSULE_ASSIGN_OR_RETURN(const auto client, Client::Connect(client_options));
  // Allocator 1 is the first leader.
  CAPSULE_RETURN_IF_ERROR(MoveEtcdLeader(cluster->GetFleet(), 1));
  {
    ResizeLoad load(*client, CreateTenants(*client, options), options);
    std::vector<std::jthread> observers(options.observer_count);
    for (std::jthread& observer : observers) observer = std::jthread(ObserveFleet, client_options);
    MeasureSteadyState(*cluster, load, options);
    CAPSULE_RETURN_IF_ERROR(MeasureFailovers(*cluster, load, options));
  }
  CAPSULE_ASSIGN_OR_RETURN(const VerifyReport report, client->VerifyFleet());
  if (!report.problems.empty()) return absl::InternalError(report.problems.front());
  fmt::print("verified {} allocations on {} switches\n", report.allocation_count,
             report.switch_count);
  return absl::OkStatus();
}

}  // namespace
}  // namespace capsule

int main(int argc, char** argv) {
  capsule::Options options;
  options.cluster.switch_count = 48;
  CLI::App app("Measures resize latency and allocator failover on a local cluster.");
  app.option_defaults()->always_capture_default();
  app.add_option("--switches", options.cluster.switch_count);
  app.add_option("--allocators", options.cluster.allocator_count);
  app.add_option("--cells", options.cluster.cell_count, "0: one for every 64 switches");
  app.add_option("--tenants", options.tenant_count)->check(CLI::PositiveNumber);
  app.add_option("--max-rows", options.max_row_count, "Of an allocation's four arrays")
      ->check(CLI::Range(2, 65536));
  app.add_option("--rate", options.changes_per_s, "Resizes per second")->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_s, "Seconds without faults")
      ->check(CLI::PositiveNumber);
  app.add_flag("--keyed", options.is_keyed, "Keyed tables, whose shrinks are never merged");
  app.add_option("--move-percent", options.move_percent, "Of the changes, those that are moves");
  app.add_option("--observers", options.observer_count,
                 "Clients that watch and keep listing everything");
  app.add_option("--faults", options.fault_count, "How often the leader fails");
  app.add_option("--fault", options.fault_name, "kill, pause, partition, wipe_disk or terminate");
  app.add_option("--state-directory", options.cluster.state_directory, "Keeps the logs");
  app.add_option("--allocator-argument", options.cluster.allocator_arguments);
  CLI11_PARSE(app, argc, argv);
  options.cluster.partitionable = options.fault_name == "partition";
  const absl::Status status = capsule::RunBenchmark(options);
  if (!status.ok()) fmt::print(stderr, "control_bench: {}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
