// Drives three etcd members with the writes of a ledger, in one of the layouts of layouts.h. As in
// the allocator, one transaction is in flight, and two followers watch.
#include <CLI/CLI.hpp>
#include <asio/executor_work_guard.hpp>
#include <fstream>
#include <random>

#include "allocator_limits/limits.h"
#include "fleet/profile.h"
#include "launcher/local_fleet.h"
#include "layouts.h"
#include "store/supervisor.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMemberCount = 3;
constexpr size_t kUsageBytes = 40;
constexpr size_t kResultPageBytes = 2048;
constexpr uint64_t kResultsPerPage = 8;
constexpr uint64_t kResultPageCount = 4096;
constexpr size_t kMaxBatchKeyCount = 1000;
constexpr size_t kMaxBatchValueBytes = size_t{512} << 10;

struct Options {
  std::string layout = "keys";
  uint32_t allocation_count = 30'000;
  size_t record_bytes = 600;
  double changes_per_s = 2000;
  double duration_s = 20;
};

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double SumChildCpuSeconds() {
  double total_s = 0;
  for (const auto& task : fs::directory_iterator("/proc/self/task")) {
    std::ifstream children(task.path() / "children");
    for (pid_t pid = 0; children >> pid;) {
      clockid_t clock = 0;
      timespec time{};
      if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
      total_s += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
    }
  }
  return total_s;
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {
    if (options.layout == "log") layout_ = std::make_unique<LogLayout>();
  }

  absl::Status StartStore(const fs::path& directory) {
    CAPSULE_ASSIGN_OR_RETURN(subnet_, ReserveRandomSubnet());
    CAPSULE_ASSIGN_OR_RETURN(Fleet fleet,
                             MakeLocalFleet({1, 1, kMemberCount, 1}, subnet_.first_ip));
    fleet.secrets_directory = directory / "secrets";
    CAPSULE_RETURN_IF_ERROR(InitializeFleet(fleet, directory / kProfileFileName).status());
    CAPSULE_ASSIGN_OR_RETURN(const auto secrets, LoadAllocatorSecrets(fleet.secrets_directory));
    std::vector<Address> endpoints;
    SupervisorOptions options;
    options.allocators = fleet.allocators;
    options.etcd.tls = secrets.etcd;
    options.collect_reports = [path = directory / "1/etcd/cluster-token"](Duration) {
      const std::string token = ReadFile(path).value_or("");
      return MemberReports{
          {1, {.is_running = !token.empty(), .position = {}, .cluster_token = token}},
          {2, {}},
          {3, {}}};
    };
    for (const AllocatorConfig& config : fleet.allocators) {
      endpoints.push_back(config.etcd_client_address);
      options.own_id = config.id;
      options.etcd.data_directory = directory / std::to_string(config.id);
      CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(options.etcd.data_directory));
      CAPSULE_ASSIGN_OR_RETURN(supervisors_.emplace_back(), Supervisor::Start(options));
    }
    for (size_t index = 0; index < kMemberCount; ++index) {
      while (!supervisors_[index]->is_serving()) std::this_thread::sleep_for(kRestartDelay);
      const LocalMember member{index, directory / std::to_string(index + 1) / kMemberSocketName};
      CAPSULE_ASSIGN_OR_RETURN(auto channels,
                               CreateEtcdChannels(io_context_, endpoints, secrets.etcd, member));
      clients_.emplace_back(io_context_, std::move(channels), index);
    }
    clients_.front().MoveLeaderToLocalMember();
    io_context_.run_for(std::chrono::seconds(1));
    return absl::OkStatus();
  }

  void FillStore() {
    for (uint32_t id = 0; id < options_.allocation_count;) {
      Records writes;
      for (; id < options_.allocation_count && !IsFull(writes); ++id) AddChange(id, writes);
      CommitWrites(writes);
    }
    const int64_t revision = ReadLedger().revision;
    for (size_t index = 1; index < kMemberCount; ++index) {
      clients_[index].StartWatch(kLayoutPrefix, revision, [](const auto& puts) {
        if (!puts.ok()) fmt::print("a watch has ended: {}\n", puts.status().ToString());
      });
    }
  }

  // A change writes its allocation in two consecutive transactions. Its latency ends with the
  // second.
  void RunChanges() {
    const double start_cpu_s = SumChildCpuSeconds();
    const TimePoint start_time = Clock::now();
    const auto get_time_s = [start_time] { return ToSeconds(Clock::now() - start_time); };
    std::vector<double> latencies_s;
    std::vector<std::pair<uint32_t, double>> started;
    for (double due_s = 0; get_time_s() < options_.duration_s;) {
      Records writes;
      const auto finishing = std::exchange(started, {});
      for (const auto& [id, time_s] : finishing) AddCompletion(id, writes);
      for (; due_s <= get_time_s() && !IsFull(writes); due_s += 1 / options_.changes_per_s) {
        AddChange(started.emplace_back(random_() % options_.allocation_count, due_s).first, writes);
      }
      if (!writes.empty()) CommitWrites(writes);
      for (const auto& [id, time_s] : finishing) latencies_s.push_back(get_time_s() - time_s);
      clients_.front().CompactHistoryIfDue();
      io_context_.poll();
    }
    std::ranges::sort(latencies_s);
    const auto count = static_cast<double>(latencies_s.size());
    fmt::print("{:.0f} changes/s, p50 {:.1f} ms, p99 {:.1f} ms, etcd {:.0f} us for each change\n",
               count / options_.duration_s, 1e3 * latencies_s.at(latencies_s.size() / 2),
               1e3 * latencies_s.at(latencies_s.size() * 99 / 100),
               1e6 * (SumChildCpuSeconds() - start_cpu_s) / count);
  }

  absl::Status CheckRecords() {
    const TimePoint start_time = Clock::now();
    const Records records = layout_->LoadRecords(ReadLedger().entries);
    fmt::print("a read of the ledger takes {:.2f} s\n", ToSeconds(Clock::now() - start_time));
    return records == expected_ ? absl::OkStatus() : absl::DataLossError("the records differ");
  }

 private:
  template <typename Result, typename Start>
  Result RunCall(Start start) {
    std::optional<Result> result;
    start([&result](Result value) { result = std::move(value); });
    while (!result) io_context_.run_one();
    return *std::move(result);
  }

  KeyRange ReadLedger() {
    return RunCall<absl::StatusOr<KeyRange>>(
               [this](auto callback) { clients_.front().ReadPrefix(kLayoutPrefix, callback); })
        .value();
  }

  bool IsFull(const Records& writes) const {
    return writes.size() + 2 >=
           std::min(kMaxBatchKeyCount, kMaxBatchValueBytes / options_.record_bytes);
  }

  std::string MakeValue(size_t byte_count) { return fmt::format("{:0{}}", random_(), byte_count); }

  void AddChange(uint32_t id, Records& writes) {
    writes[fmt::format("allocations/{:016x}", id)] = MakeValue(options_.record_bytes);
    writes[fmt::format("memory-usage/{}", id)] = MakeValue(kUsageBytes);
  }

  void AddCompletion(uint32_t id, Records& writes) {
    writes[fmt::format("allocations/{:016x}", id)] = MakeValue(options_.record_bytes);
    const uint64_t page_number = result_count_++ / kResultsPerPage % kResultPageCount;
    writes[fmt::format("results/{:016x}", page_number)] = MakeValue(kResultPageBytes);
  }

  void CommitWrites(const Records& writes) {
    Transaction transaction{"head", head_, {{"head", std::to_string(++transaction_count_)}}, {}};
    head_ = transaction.puts.front().value;
    layout_->AddWrites(writes, transaction);
    // No other client writes, so a conflict is with an earlier attempt.
    while (RunCall<CommitResult>([&](auto callback) {
             clients_.front().Commit(transaction, callback);
           }).outcome == CommitOutcome::kUnknown) {
    }
    for (const auto& [key, value] : writes) expected_[key] = value;
  }

  const Options options_;
  SubnetReservation subnet_;
  std::vector<std::unique_ptr<Supervisor>> supervisors_;
  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  std::deque<StoreClient> clients_;
  std::unique_ptr<Layout> layout_ = std::make_unique<KeyLayout>();
  std::mt19937_64 random_{1};
  std::optional<std::string> head_;
  uint64_t transaction_count_ = 0;
  uint64_t result_count_ = 0;
  Records expected_;
};

absl::Status RunBenchmark(const Options& options, const fs::path& directory) {
  Benchmark benchmark(options);
  CAPSULE_RETURN_IF_ERROR(benchmark.StartStore(directory));
  benchmark.FillStore();
  benchmark.RunChanges();
  fmt::print("the database has {} MiB\n", fs::file_size(directory / "1/etcd/member/snap/db") >> 20);
  return benchmark.CheckRecords();
}

}  // namespace
}  // namespace capsule::store

int main(int argc, char** argv) {
  capsule::store::Options options;
  CLI::App app("Compares a key for each record with a log in etcd.");
  app.option_defaults()->always_capture_default();
  app.add_option("--layout", options.layout)->check(CLI::IsMember({"keys", "log"}));
  app.add_option("--allocations", options.allocation_count)->check(CLI::PositiveNumber);
  app.add_option("--record-bytes", options.record_bytes)->check(CLI::Range(32, 65536));
  app.add_option("--rate", options.changes_per_s, "Changes per second")->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("capsule-layout-{}", getpid());
  absl::Status status = capsule::CreatePrivateDirectory(directory);
  if (status.ok()) status = capsule::store::RunBenchmark(options, directory);
  std::filesystem::remove_all(directory);
  if (!status.ok()) fmt::print(stderr, "store_layout_bench: {}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
