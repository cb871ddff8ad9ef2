#include "history/recorder.h"

#include <deque>
#include <thread>

#include "base/status.h"
#include "history/datagram_faults.h"
#include "history/drain_driver.h"
#include "history/expensive_tenant.h"
#include "history/fault_injector.h"
#include "history/library_client.h"
#include "history/memory_driver.h"
#include "history/monitors.h"
#include "history/operator_driver.h"
#include "history/raw_client.h"
#include "history/tenant_driver.h"

namespace capsule::history {
namespace {

// Traffic before the first episode, between episodes, and after the last one.
constexpr Micros kEpisodeGap = 700 * kMillisecond;
// Lets the last fault's notices arrive, and its leases expire.
constexpr Micros kObservationTime = 2500 * kMillisecond;
constexpr uint32_t kMaxFillerRowCount = 1 << 18;
// More than the fleet has, so that memory runs out before a quota does.
constexpr uint64_t kFillQuotaWords = uint64_t{1} << 32;
constexpr uint32_t kCacheCount = 3;
constexpr Micros kConsolidationTimeout = 60'000 * kMillisecond;

class Recorder {
 public:
  Recorder(const RecorderOptions& options, Recording& recording, LocalCluster* cluster)
      : options_(options), recording_(recording), cluster_(cluster), raw_client_(recording) {
    if (cluster) injector_.emplace(recording, *cluster);
  }

  absl::Status Run() {
    CAPSULE_ASSIGN_OR_RETURN(cache_server_, services::CacheServer::Start(options_.origin_address));
    operator_client_->WatchAllocations([this](const AllocationInfo& info) {
      if (!info.tenant.starts_with(recording_.tenant_prefix())) return;
      recording_.Append(&History::records, recording_.MakeRecord(info));
      raw_client_.AddRoute(info);
    });
    CAPSULE_RETURN_IF_ERROR(CreateTenants());
    CAPSULE_RETURN_IF_ERROR(StartConsolidation());
    const Workload& workload = recording_.workload();
    std::vector<std::jthread> clients = StartClients();
    if (workload.datagram_faults != DatagramFaults::kNone) {
      CAPSULE_ASSIGN_OR_RETURN(clients.emplace_back(), StartDatagramFaults(recording_));
    }
    std::vector<std::jthread> churn(workload.calls_per_s == 0 ? 0 : workload.tenant_count);
    for (size_t index = 0; index < churn.size(); ++index) {
      churn[index] =
          std::jthread([this, index](const std::stop_token& stop) { tenants_[index].Run(stop); });
    }
    if (workload.drain_scope != DrainScope::kNone) {
      churn.emplace_back(RunDrains, std::ref(recording_), recording_.MakeRandom());
    }
    CAPSULE_RETURN_IF_ERROR(StartFlood(churn));
    CAPSULE_RETURN_IF_ERROR(StartMemoryDrivers(churn));
    CAPSULE_RETURN_IF_ERROR(StartExpensiveTenant(churn));
    StartOperators(recording_, churn, clients);
    absl::Status status = RunEpisodes();
    if (IsUnimplemented(status)) return status;
    if (!status.ok()) recording_.AddProblem(GetMessage(status));
    // Lost allocations may need the filler's memory.
    tenants_.back().DeleteAllocations();
    StopThreads(churn);
    for (TenantDriver& tenant : tenants_) tenant.TakeFinalSnapshots();
    VerifyFleet();
    StopThreads(clients);
    return DeleteTenants();
  }

 private:
  static void StopThreads(std::vector<std::jthread>& threads) {
    for (std::jthread& thread : threads) thread.request_stop();
    threads.clear();
  }

  std::string GetTenantName(size_t index) const {
    return recording_.tenant_prefix() + std::to_string(index);
  }

  // The last tenant only fills memory.
  absl::Status CreateTenants() {
    const Workload& workload = recording_.workload();
    for (uint32_t index = 0; index <= workload.tenant_count; ++index) {
      const TenantInfo info = {
          .name = GetTenantName(index),
          .quota_words = workload.fill_memory ? kFillQuotaWords : workload.quota_words};
      CAPSULE_ASSIGN_OR_RETURN(const TenantCredential tenant, operator_client_->PutTenant(info));
      TenantDriver& driver = tenants_.emplace_back(recording_, tenant);
      if (index == workload.tenant_count) break;
      driver.CreateBystander(workload.max_row_count / 2, true);
      driver.CreateBystander(kMinRowCount, true);
      if (index < kCacheCount) driver.CreateCache(*cache_server_);
    }
    for (uint32_t row_count = kMaxFillerRowCount;
         workload.fill_memory && row_count >= 4 * workload.max_row_count;) {
      if (!tenants_.back().CreateBystander(row_count, false)) row_count /= 2;
    }
    return absl::OkStatus();
  }

  std::vector<std::jthread> StartClients() {
    const Workload& workload = recording_.workload();
    std::vector<std::jthread> threads;
    for (uint32_t id = 1; id <= workload.client_count + 1; ++id) {
      const bool is_idle = id > workload.client_count;
      threads.emplace_back(RunLibraryClient, std::ref(recording_), id,
                           is_idle ? 0 : workload.capsules_per_s / workload.client_count,
                           recording_.MakeRandom());
    }
    threads.emplace_back([this](const std::stop_token& stop) { raw_client_.Run(stop); });
    const size_t replica_count = recording_.operator_options().allocator_addresses.size();
    for (uint32_t replica = 0; replica < replica_count; ++replica) {
      threads.emplace_back(RecordListings, std::ref(recording_), replica);
      if (cluster_)
        threads.emplace_back(RecordAllocatorStalls, std::ref(recording_), cluster_, replica);
    }
    if (workload.call_phase_time > 0) threads.emplace_back(RecordEchoes, std::ref(recording_));
    threads.emplace_back(RecordSchedulerStalls, std::ref(recording_));
    threads.emplace_back(RecordDiskStalls, std::ref(recording_),
                         options_.scratch_directory / "fsync-probe");
    return threads;
  }

  // The name of `info` lacks the prefix, so the history has no record of the tenant's allocations.
  absl::StatusOr<ClientOptions> CreateExtraTenant(const TenantInfo& info) {
    CAPSULE_ASSIGN_OR_RETURN(const TenantCredential tenant, operator_client_->PutTenant(info));
    ClientOptions options = recording_.operator_options();
    options.credential = tenant.credential;
    return options;
  }

  absl::Status StartMemoryDrivers(std::vector<std::jthread>& threads) {
    for (uint32_t index = 0; index < recording_.workload().memory_driver_count; ++index) {
      CAPSULE_ASSIGN_OR_RETURN(const ClientOptions options,
                               CreateExtraTenant({.name = fmt::format("memory-{}", index)}));
      threads.emplace_back(RunMemoryDriver, std::ref(recording_), options, recording_.MakeRandom());
    }
    return absl::OkStatus();
  }

  absl::Status StartExpensiveTenant(std::vector<std::jthread>& threads) {
    if (recording_.workload().expensive_requests == ExpensiveRequests::kNone)
      return absl::OkStatus();
    CAPSULE_ASSIGN_OR_RETURN(const ClientOptions options, CreateExtraTenant({.name = "expensive"}));
    threads.emplace_back(RunExpensiveTenant, std::ref(recording_), options);
    return absl::OkStatus();
  }

  // Returns once the leader has begun to consolidate.
  absl::Status StartConsolidation() {
    const uint32_t allocation_count = recording_.workload().idle_allocation_count;
    if (allocation_count == 0) return absl::OkStatus();
    const TenantInfo tenant = {.name = "idle", .quota_words = kFillQuotaWords};
    CAPSULE_RETURN_IF_ERROR(CreateExtraTenant(tenant).status());
    const AllocationSpec spec = {.tables = {{.row_count = kStageWords, .array_count = 4}}};
    for (uint32_t index = 0; index < allocation_count; ++index) {
      CAPSULE_RETURN_IF_ERROR(
          operator_client_->CreateAllocation(spec, {.tenant = tenant.name}).status());
    }
    for (const Micros deadline = recording_.GetTime() + kConsolidationTimeout;
         recording_.GetTime() < deadline;) {
      const auto fleet = operator_client_->GetFleetStatus(/*include_events=*/true);
      for (const CellInfo& cell : fleet.ok() ? fleet->cells : std::vector<CellInfo>{}) {
        if (std::ranges::count(cell.recent_events, "consolidation", &FleetEventInfo::kind) > 0)
          return absl::OkStatus();
      }
      recording_.SleepUntil(recording_.GetTime() + 100 * kMillisecond);
    }
    return absl::DeadlineExceededError("the fleet did not consolidate");
  }

  absl::Status StartFlood(std::vector<std::jthread>& threads) {
    const uint32_t thread_count = recording_.workload().flood_thread_count;
    if (thread_count == 0) return absl::OkStatus();
    const TenantInfo tenant = {.name = "flood", .max_packets_per_s = 10'000};
    CAPSULE_RETURN_IF_ERROR(CreateExtraTenant(tenant).status());
    const AllocationSpec spec = {.tables = {{.row_count = 1, .array_count = kRegisterArrayCount}}};
    CAPSULE_ASSIGN_OR_RETURN(const Allocation target,
                             operator_client_->CreateAllocation(spec, {.tenant = tenant.name}));
    for (uint32_t index = 0; index < thread_count; ++index) {
      threads.emplace_back(RunFlood, std::cref(recording_), target.GetInfo());
    }
    return absl::OkStatus();
  }

  absl::Status RunEpisodes() {
    Micros end_time =
        recording_.GetTime() +
        std::max(options_.min_duration, options_.scenario.min_duration_ms * kMillisecond);
    for (const Episode& episode : injector_ ? options_.scenario.episodes : std::vector<Episode>{}) {
      recording_.SleepUntil(recording_.GetTime() + kEpisodeGap);
      end_time = std::max(end_time, recording_.GetTime() + kObservationTime +
                                        episode.back().start_ms * kMillisecond);
      CAPSULE_RETURN_IF_ERROR(injector_->RunEpisode(episode));
    }
    recording_.SleepUntil(std::max(end_time, recording_.GetTime() + kEpisodeGap));
    return absl::OkStatus();
  }

  void VerifyFleet() {
    const absl::StatusOr<VerifyReport> report = operator_client_->VerifyFleet();
    if (!report.ok()) return recording_.AddProblem("verify: " + GetMessage(report.status()));
    for (const std::string& problem : report->problems) recording_.AddProblem("verify: " + problem);
    for (const NodeStatus& status : cluster_ ? cluster_->ListNodes() : std::vector<NodeStatus>{}) {
      if (!status.unexpected_exit_code) continue;
      recording_.AddProblem(fmt::format("{} exited with {}: {}", status.node.ToString(),
                                        *status.unexpected_exit_code,
                                        ReadLogTail(cluster_->GetLogPath(status.node), 3)));
    }
  }

  absl::Status DeleteTenants() {
    for (size_t index = 0; index < tenants_.size(); ++index) {
      tenants_[index].DeleteAllocations();
      const absl::Status status = operator_client_->DeleteTenant(GetTenantName(index));
      if (!status.ok()) recording_.AddProblem("cannot delete a tenant: " + GetMessage(status));
    }
    return absl::OkStatus();
  }

  const RecorderOptions& options_;
  Recording& recording_;
  LocalCluster* cluster_;
  RawClient raw_client_;
  std::optional<FaultInjector> injector_;
  std::unique_ptr<services::CacheServer> cache_server_;
  std::deque<TenantDriver> tenants_;
  // Last, because its watch callback uses the members above.
  std::unique_ptr<Client> operator_client_ = ConnectClient(recording_.operator_options());
};

}  // namespace

absl::StatusOr<History> RecordHistory(const RecorderOptions& options,
                                      const ClientOptions& operator_options,
                                      LocalCluster* cluster) {
  Header header = {
      .scenario = options.scenario.name,
      .seed = options.seed,
      .has_faults = cluster != nullptr,
      .allocator_count = static_cast<uint32_t>(operator_options.allocator_addresses.size()),
      .quota_words = options.scenario.workload.quota_words,
      .has_expensive_tenant =
          options.scenario.workload.expensive_requests != ExpensiveRequests::kNone,
      .has_consolidation = options.scenario.workload.idle_allocation_count > 0};
  Workload workload = options.scenario.workload;
  header.required_statistics = options.scenario.ListRequiredStatistics();
  CAPSULE_ASSIGN_OR_RETURN(const FleetInfo fleet,
                           ConnectClient(operator_options)->GetFleetStatus());
  for (const CellInfo& cell : fleet.cells) {
    for (const SwitchInfo& info : cell.switches) {
      header.switch_cells[info.spec.id] = cell.cell;
      workload.switch_ids.push_back(info.spec.id);
    }
  }
  if (workload.switch_ids.empty()) return absl::FailedPreconditionError("no switch is registered");
  Recording recording(operator_options, workload, options.seed);
  CAPSULE_RETURN_IF_ERROR(Recorder(options, recording, cluster).Run());
  History history = recording.TakeHistory();
  history.header = header;
  return history;
}

}  // namespace capsule::history
