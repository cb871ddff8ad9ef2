#include "loadgen/benchmark.h"

#include <pthread.h>

#include <future>
#include <latch>
#include <numeric>

#include "base/hot_memory.h"
#include "base/status.h"
#include "loadgen/backend_host.h"
#include "loadgen/churn.h"
#include "loadgen/final_checks.h"
#include "loadgen/huge_page_resource.h"
#include "loadgen/process_exchange.h"
#include "loadgen/rebalancer.h"
#include "loadgen/residence.h"
#include "loadgen/tenant_processes.h"
#include "loadgen/tenant_session.h"
#include "loadgen/thread_plan.h"

namespace capsule::loadgen {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kFirstWorkerStream = 100;
// Tenants that are created together are placed in any order, so they must be a small part of all.
constexpr size_t kTenantsPerSetupThread = 64;
constexpr size_t kMinSetupThreadCount = 32;
// Of all shards together. More would make the allocators shed load.
constexpr size_t kMaxFleetSetupThreadCount = 256;
constexpr size_t kMinShardSetupThreadCount = 4;
constexpr int kMaxSetupAttemptCount = 5;
constexpr Duration kSetupProgressInterval = std::chrono::seconds(5);
// For the tenants that join.
constexpr size_t kSpareModelBytes = 64 << 20;
// For those, and for the backlogs of a fault.
constexpr size_t kSpareHotBytes = 64 << 20;

void RunInParallel(size_t count, double share_fraction,
                   const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  const auto max_thread_count =
      std::max<size_t>(kMaxFleetSetupThreadCount * share_fraction, kMinShardSetupThreadCount);
  std::vector<std::jthread> threads(std::min(
      {count, std::max(count / kTenantsPerSetupThread, kMinSetupThreadCount), max_thread_count}));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = 0; (index = next_index++) < count;) function(index);
    });
  }
}

class Benchmark {
 public:
  Benchmark(const Workload& workload, const BenchmarkOptions& options, Environment environment)
      : options_(options),
        environment_(std::move(environment)),
        state_(workload, environment_.share.switches.size(), environment_.CountTenants(workload),
               options.is_cancelled, options.environment.process_index),
        threads_(environment_.threads),
        size_random_(workload.seed, kSizeStream),
        sizer_(workload, state_.overall_tenant_count, state_.switch_count, size_random_) {}

  absl::Status Run() {
    CAPSULE_RETURN_IF_ERROR(OpenWorkers());
    CAPSULE_RETURN_IF_ERROR(Connect());
    absl::Status status = CreateTenants();
    if (status.ok()) status = RunTraffic();
    if (state_.is_cancelled()) status = absl::CancelledError("the run was interrupted");
    if (status.ok()) status = state_.process_index ? ReportToParent() : Report();
    if (!environment_.cluster) DeleteTenants();
    return status;
  }

 private:
  std::span<const int> GetWorkerCores() const {
    return std::span(environment_.reservation->cores)
        .subspan(threads_.client_core_count, threads_.worker_core_count);
  }
  std::optional<int> GetDedicatedCore(size_t worker_index) const;
  bool ShouldPoll(size_t worker_index) const;
  absl::Status OpenWorkers();
  absl::Status Connect();
  absl::Status CreateTenants();
  // Starts again after a call or a capsule has got no answer.
  absl::Status AddInitialTenant(uint32_t rank);
  void AgeFleet(Churn& churn);
  absl::Status RunTraffic();
  void MonitorTraffic(Churn& churn);
  // Returns when every thread is prepared. The threads then wait for `start_latch`.
  std::vector<std::jthread> StartWorkerThreads(std::latch& start_latch);
  // Until then they may wait for their last answers.
  void WaitForOtherProcesses() const {
    state_.SleepUntil(state_.GetEndNs() +
                      int64_t{state_.workload.generator.timeout_ms} * 1'000'000);
  }
  void CollectWorkerStats();
  absl::Status Report();
  absl::Status ReportToParent();
  void DeleteTenants();

  const BenchmarkOptions& options_;
  Environment environment_;
  RunState state_;
  const ThreadPlan& threads_;
  Random size_random_;
  TenantSizer sizer_;
  Measurements measurements_;
  NoticeChecker notices_{state_.workload.tenants.watcher_count};
  // The flooding tenant's workers follow the first threads_.worker_count.
  std::vector<std::unique_ptr<Worker>> workers_;
  std::unique_ptr<Population> population_;
  std::unique_ptr<BackendHost> backend_host_;
  // Last, so that its callbacks end first.
  std::unique_ptr<Client> client_;
};

std::optional<int> Benchmark::GetDedicatedCore(size_t worker_index) const {
  if (worker_index < threads_.worker_count) {
    return threads_.dedicates_cores ? std::optional(GetWorkerCores()[worker_index]) : std::nullopt;
  }
  if (threads_.flood_core_count == 0) return std::nullopt;
  return environment_.reservation->cores.rbegin()[worker_index - threads_.worker_count];
}

bool Benchmark::ShouldPoll(size_t worker_index) const {
  const Workload& workload = state_.workload;
  if (workload.generator.wait != WaitMode::kAuto) return workload.generator.wait == WaitMode::kPoll;
  return GetDedicatedCore(worker_index).has_value();
}

absl::Status Benchmark::OpenWorkers() {
  const uint32_t count = threads_.worker_count;
  const SwitchAssignment assignment(state_.switch_count, count);
  for (uint32_t index = 0; index < count + state_.workload.flood.GetWorkerCount(); ++index) {
    const TenantHost& host = environment_.share.GetHost(index);
    const HostScope scope(host);
    SocketGroupOptions options = {.local_ip = host.local_ip,
                                  .client_socket_count = 1,
                                  .max_batch = state_.workload.flood.max_batch};
    if (index < count) {
      options = {index, count, assignment.GetLaneCount(index), options.local_ip};
    }
    options.is_polling = ShouldPoll(index);
    CAPSULE_ASSIGN_OR_RETURN(auto sockets, SocketGroup::Open(state_.workload, options));
    workers_.push_back(
        std::make_unique<Worker>(state_, std::move(sockets), kFirstWorkerStream + index));
  }
  return absl::OkStatus();
}

absl::Status Benchmark::Connect() {
  ClientOptions options = environment_.client_options;
  options.timeout = std::max<milliseconds>(options.timeout, kControlTimeout);
  if (const std::optional<uint32_t> interval_ms = state_.workload.tenants.probe_interval_ms) {
    options.probe_interval = milliseconds(*interval_ms);
  }
  // There is no notice before the population creates an allocation.
  options.on_notice = [this](const Notice& notice) { population_->HandleNotice(notice); };
  CAPSULE_ASSIGN_OR_RETURN(client_, Client::Connect(options));
  std::vector<Worker*> workers(threads_.worker_count);
  for (size_t index = 0; index < workers.size(); ++index) workers[index] = workers_[index].get();
  population_ = std::make_unique<Population>(state_, environment_.share, workers, *client_, options,
                                             notices_);
  client_->WatchAllocations(
      [this](const AllocationInfo& info) { population_->HandleAllocation(info); },
      {.tenant_prefix = environment_.share.tenant_prefix});
  if (environment_.share.HasRemoteBackends()) {
    CAPSULE_ASSIGN_OR_RETURN(backend_host_,
                             BackendHost::Start(state_, *population_, environment_.client_options,
                                                environment_.share.hosted_tenant_prefix));
  }
  return absl::OkStatus();
}

absl::Status Benchmark::AddInitialTenant(uint32_t rank) {
  const TenantShape& shape = sizer_.GetInitialShapes()[state_.ToOverallRank(rank)];
  for (int attempt = 1;; ++attempt) {
    absl::Status status = attempt == 1 ? absl::OkStatus() : population_->ReclaimRank(rank);
    if (status.ok())
      status = population_->AddTenant(rank, shape, sizer_.MakeTables(shape), std::nullopt);
    const bool is_unanswered =
        absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) || absl::IsUnknown(status);
    if (!is_unanswered || attempt == kMaxSetupAttemptCount || state_.is_cancelled()) return status;
    const std::string warning = "a tenant's set-up is repeated: " + std::string(GetMessage(status));
    options_.on_progress(warning);
    state_.warnings.Add(warning);
  }
}

absl::Status Benchmark::CreateTenants() {
  options_.on_progress(fmt::format("Creating {} tenants", state_.tenant_count));
  const TimePoint start = Clock::now();
  std::vector<uint32_t> ranks(state_.tenant_count);
  std::iota(ranks.begin(), ranks.end(), 0);
  if (!state_.process_index) {
    CAPSULE_ASSIGN_OR_RETURN(ranks, sizer_.OrderForPlacement(state_.switch_count));
  }
  std::mutex mutex;
  absl::Status error;
  TimePoint progress_time = start + kSetupProgressInterval;
  RunInParallel(ranks.size(), environment_.share_fraction, [&](size_t index) {
    if (const std::lock_guard lock(mutex); measurements_.setup.failed > 0) return;
    if (state_.is_cancelled()) return;
    const absl::Status status = AddInitialTenant(ranks[index]);
    const std::lock_guard lock(mutex);
    if (Clock::now() > progress_time) {
      progress_time = Clock::now() + kSetupProgressInterval;
      options_.on_progress(fmt::format("  {} created", measurements_.setup.completed));
    }
    CountChange(status, ChangeKind::kJoin, measurements_.setup, state_.warnings);
    if (!status.ok() && (error.ok() || absl::IsResourceExhausted(error))) error = status;
  });
  if (measurements_.setup.failed > 0 || measurements_.setup.completed == 0) {
    return MakeError(error.code(), "cannot create the tenants: {}", GetMessage(error));
  }
  for (const auto& worker : std::span(workers_).subspan(threads_.worker_count)) {
    CAPSULE_RETURN_IF_ERROR(
        population_->AddFloodingTenant(*worker, sizer_.MakeTables({.size = 0.01})));
  }
  measurements_.setup_s = std::chrono::duration<double>(Clock::now() - start).count();
  return absl::OkStatus();
}

void Benchmark::AgeFleet(Churn& churn) {
  const size_t count = state_.workload.tenants.ageing_change_count * environment_.share_fraction;
  if (count > 0) options_.on_progress(fmt::format("Ageing the fleet with {} changes", count));
  const double utilization = population_->GetUtilization();
  RunInParallel(count, environment_.share_fraction, [&](size_t index) {
    if (!state_.is_cancelled()) churn.PerformAgeingChange(index, utilization);
  });
}

std::vector<std::jthread> Benchmark::StartWorkerThreads(std::latch& start_latch) {
  const auto prepared_latch = std::make_shared<std::latch>(workers_.size());
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < workers_.size(); ++index) {
    threads.emplace_back([=, this, &start_latch](const std::stop_token& token) {
      if (threads_.worker_core_count > 0) ConfineThread(0, GetWorkerCores());
      workers_[index]->PrepareThread(GetDedicatedCore(index));
      const HostScope scope(environment_.share.GetHost(index));
      prepared_latch->count_down();
      start_latch.wait();
      workers_[index]->Run(token);
    });
    pthread_setname_np(threads.back().native_handle(), "generator");
  }
  prepared_latch->wait();
  return threads;
}

absl::Status Benchmark::RunTraffic() {
  Churn churn(state_, *population_, sizer_, environment_.share_fraction);
  AgeFleet(churn);
  Rebalancer rebalancer(state_, threads_, *population_);
  rebalancer.BalanceBeforeTraffic();
  if (threads_.dedicates_cores) {
    HugePageResource::Get()->Reserve(kSpareModelBytes);
    ReserveHotMemory(kSpareHotBytes);
  }
  if (threads_.client_core_count > 0) {
    ConfineProcess(getpid(),
                   std::span(environment_.reservation->cores).first(threads_.client_core_count));
  }
  if (!environment_.core_warning.empty()) state_.warnings.Add(environment_.core_warning);
  measurements_.cluster_cores = threads_.cluster;
  measurements_.start_utilization = population_->GetUtilization();
  double start_unix_s = options_.start_unix_s;
  if (state_.process_index) {
    CAPSULE_ASSIGN_OR_RETURN(start_unix_s,
                             ProcessExchange(options_.exchange_directory).WaitForStart(state_));
  }
  std::latch start_latch(1);
  std::vector<std::jthread> worker_threads = StartWorkerThreads(start_latch);
  measurements_.resources[0] = environment_.SampleResources();
  measurements_.start_unix_s = state_.ScheduleStart(start_unix_s);
  start_latch.count_down();
  std::future<void> churn_end = std::async(std::launch::async, [&churn] { churn.Run(); });
  std::future<absl::Status> fault_status = std::async(std::launch::async, [this] {
    if (!environment_.cluster) return absl::OkStatus();
    FaultInjector injector(state_, *environment_.cluster, notices_,
                           std::bind_front(&Population::RecordSwitchFault, population_.get()));
    absl::Status status = injector.Run();
    measurements_.faults = injector.GetRecords();
    return status;
  });
  std::jthread rebalancer_thread([&rebalancer] { rebalancer.Run(); });
  if (state_.GetWarmupStartNs() < 0) {
    state_.SleepUntil(0);
    measurements_.resources[0] = environment_.SampleResources();
  }
  const double stolen_s = ReadStolenCpuSeconds();
  const std::jthread residence_thread([this] {
    if (state_.process_index) return;
    measurements_.residence_p99s_us =
        MeasureResidenceP99Us(state_, *client_, environment_.share.switches);
  });
  MonitorTraffic(churn);
  rebalancer_thread.join();
  measurements_.cpu_steal_ratio = GetStealRatio(stolen_s, state_.workload.duration_s);
  churn_end.get();
  while (!std::ranges::all_of(workers_, &Worker::IsDrained) && !state_.is_cancelled()) {
    std::this_thread::sleep_for(milliseconds(5));
  }
  if (backend_host_) WaitForOtherProcesses();
  backend_host_.reset();
  worker_threads.clear();
  measurements_.phase_churn = churn.GetPhaseStats();
  measurements_.memory_events = population_->GetMemoryEvents();
  measurements_.ageing = churn.GetAgeingCounts();
  CollectWorkerStats();
  return fault_status.get();
}

void Benchmark::MonitorTraffic(Churn& churn) {
  const double duration_s = state_.workload.duration_s;
  // An even number of steps of about a second, or longer ones in a long run.
  const int step_count = 2 * std::clamp<int>(std::lround(duration_s / 2), 1, 60);
  // Spreads the wake-ups of the tenant processes over a step.
  const double step_offset =
      state_.process_index ? 1.0 * *state_.process_index / state_.workload.generator.process_count
                           : 0;
  uint64_t previous_count = 0;
  for (int step = 1; step <= step_count; ++step) {
    const double time_s = duration_s * (step < step_count ? step - step_offset : step) / step_count;
    state_.SleepUntil(RunState::ToNanoseconds(time_s));
    if (state_.is_cancelled()) return;
    uint64_t count = 0;
    for (const auto& worker : workers_) count += worker->GetVerifiedCount();
    if (2 * step % step_count == 0) {
      measurements_.resources[2 * step / step_count] = environment_.SampleResources();
    }
    measurements_.end_utilization = population_->GetUtilization();
    measurements_.mean_utilization += measurements_.end_utilization / step_count;
    measurements_.end_tenant_count = population_->GetTenantCount();
    options_.on_progress(fmt::format(
        "{:6.1f} s of {}: {:.0f} verified/s, {} tenants, {} wrong answers; {}", time_s, duration_s,
        (count - std::exchange(previous_count, count)) * step_count / duration_s,
        measurements_.end_tenant_count, state_.wrong_answers.GetCount(), churn.TakeProgress()));
  }
}

void Benchmark::CollectWorkerStats() {
  measurements_.phase_traffic.resize(state_.workload.phases.size());
  if (workers_.size() > threads_.worker_count) measurements_.flood.emplace();
  ServiceGaps gaps(state_.workload);
  for (size_t index = 0; index < workers_.size(); ++index) {
    const bool is_flood = index >= threads_.worker_count;
    const std::vector<TrafficStats>& stats = workers_[index]->GetRequests().GetPhaseStats();
    for (size_t phase = 0; phase < stats.size(); ++phase) {
      (is_flood ? *measurements_.flood : measurements_.phase_traffic[phase]).Add(stats[phase]);
    }
    if (is_flood) continue;
    gaps.Add(workers_[index]->GetRequests().GetServiceGaps().GetMaximaNs());
    measurements_.thread_verified_counts.push_back(workers_[index]->GetVerifiedCount());
    measurements_.generator_busy_ratio += static_cast<double>(workers_[index]->GetBusyNs()) /
                                          state_.GetEndNs() / threads_.worker_count;
    measurements_.sent_count += workers_[index]->GetSockets().SumCounters().sent;
    measurements_.batch_count += workers_[index]->GetSockets().SumCounters().batches;
  }
  measurements_.service_gaps_ns = gaps.GetMaximaNs();
}

absl::Status Benchmark::Report() {
  options_.on_progress("Verifying the fleet");
  // The checks of the whole fleet are expensive, so one shard makes them.
  const bool is_first_shard = options_.environment.shard_index == 0;
  if (!is_first_shard || CheckFleet(state_, environment_.cluster.get(), *client_)) {
    CheckAllocations(state_, *client_, is_first_shard ? "" : environment_.share.tenant_prefix,
                     population_->ListExpectedAllocations());
  }
  CheckAgents(state_, environment_.host_network.get());
  measurements_.bystanders = population_->CollectBystanders().ComputeVerdicts();
  measurements_.notices = notices_.ComputeVerdict(options_.has_external_faults);
  CheckMeasurements(state_, measurements_, options_.has_external_faults);
  options_.on_report(BuildReport(state_, measurements_));
  return absl::OkStatus();
}

absl::Status Benchmark::ReportToParent() {
  WaitForOtherProcesses();
  CheckAllocations(state_, *client_, environment_.share.tenant_prefix,
                   population_->ListExpectedAllocations());
  measurements_.notices = notices_.ComputeVerdict(options_.has_external_faults);
  return ProcessExchange(options_.exchange_directory)
      .SubmitResult(state_, measurements_, population_->CollectBystanders());
}

void Benchmark::DeleteTenants() {
  options_.on_progress("Deleting the tenants");
  if (const absl::Status status = population_->DeleteTenants(); !status.ok()) {
    options_.on_progress(fmt::format("Tenants named {}* remain in the fleet: {}",
                                     environment_.share.tenant_prefix, GetMessage(status)));
  }
}

}  // namespace

absl::Status RunBenchmark(const Workload& workload, const BenchmarkOptions& options) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started yet.
  if (workload.sockets.transport == Transport::kUdp) setenv("CAPSULE_TRANSPORT", "udp", 1);
  Workload shard_workload = workload;
  shard_workload.seed += uint64_t{options.environment.shard_index} << 32;
  if (!options.environment.running_fleet) {
    options.on_progress(fmt::format("Starting {} switches and {} allocators",
                                    workload.fleet.switch_count, workload.fleet.allocator_count));
  }
  CAPSULE_ASSIGN_OR_RETURN(Environment environment,
                           Environment::Prepare(shard_workload, options.environment));
  if (!options.environment.process_index) {
    if (!options.exchange_directory.empty())
      return RunTenantSession(shard_workload, options, environment);
    if (workload.generator.process_count > 0)
      return RunTenantProcesses(shard_workload, options, environment);
    std::pmr::set_default_resource(HugePageResource::Get());
  }
  return Benchmark(shard_workload, options, std::move(environment)).Run();
}

}  // namespace capsule::loadgen
