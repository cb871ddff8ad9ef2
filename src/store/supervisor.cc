#include "store/supervisor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/file.h"
#include "fleet/child_process.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kPollInterval = milliseconds(50);
constexpr Duration kMinBarrierTimeout = milliseconds(100);
constexpr Duration kMaxBarrierTimeout = seconds(1);
constexpr Duration kRestartDelay = milliseconds(500);
constexpr Duration kShutdownTimeout = seconds(2);
// The switches are weaker evidence than the members, so absent members get this long to return.
constexpr Duration kSwitchEvidenceDelay = seconds(1);
// A normal start waits briefly, which is not worth a warning.
constexpr Duration kWaitWarningDelay = seconds(2);
constexpr Duration kWaitWarningInterval = seconds(10);
// Members that run and are a majority get this long to pass the barrier, the stronger evidence.
constexpr Duration kQuorumDelay = seconds(5);
// etcd preallocates the current log segment and the next.
constexpr uintmax_t kSegmentBytes = uintmax_t{64} << 20;
constexpr uintmax_t kDatabaseHeadroomBytes = uintmax_t{32} << 20;
constexpr uintmax_t kMaxLogFileBytes = uintmax_t{16} << 20;
// ChildProcess::WaitForExit() adds this to a signal's number.
constexpr int kSignalExitCodeBase = 128;

std::string FormatMemberName(uint32_t id) { return fmt::format("allocator-{}", id); }
std::string FormatUrl(Address address) { return "https://" + address.ToString(); }

std::string FormatInitialCluster(const std::vector<AllocatorConfig>& allocators) {
  std::vector<std::string> entries;
  entries.reserve(allocators.size());
  for (const AllocatorConfig& allocator : allocators) {
    entries.push_back(FormatMemberName(allocator.id) + "=" +
                      FormatUrl(allocator.etcd_peer_address));
  }
  return fmt::format("{}", fmt::join(entries, ","));
}

// Renames `path` to `path` + `suffix`, replacing what is there.
void MoveAside(const fs::path& path, std::string_view suffix) {
  const fs::path destination = fs::path(path).concat(suffix);
  std::error_code error;
  fs::remove_all(destination, error);
  fs::rename(path, destination, error);
  if (error) spdlog::error("store: cannot rename {}: {}", path.string(), error.message());
}

}  // namespace

absl::StatusOr<std::unique_ptr<Supervisor>> Supervisor::Start(SupervisorOptions options) {
  std::vector<Address> endpoints;
  size_t own_index = options.allocators.size();
  for (const AllocatorConfig& allocator : options.allocators) {
    if (allocator.id == options.own_id) own_index = endpoints.size();
    endpoints.push_back(allocator.etcd_client_address);
  }
  if (own_index == endpoints.size()) {
    return MakeInvalidArgument("allocator {} is not in the fleet", options.own_id);
  }
  ProcessOptions version_command;
  version_command.arguments = {options.etcd_program, "--version"};
  if (const auto result = RunCommand(version_command); !result.ok() || result->exit_code != 0) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "cannot run '{}': install the etcd-server package, or pass --etcd-program",
                     options.etcd_program);
  }
  CAPSULE_ASSIGN_OR_RETURN(auto etcd_client, BlockingEtcdClient::Create(endpoints, options.tls));
  const AllocatorConfig own_config = options.allocators[own_index];
  return std::unique_ptr<Supervisor>(
      new Supervisor(std::move(options), own_config, std::move(etcd_client), own_index));
}

Supervisor::Supervisor(SupervisorOptions options, AllocatorConfig own_config,
                       std::unique_ptr<BlockingEtcdClient> etcd_client, size_t own_endpoint_index)
    : options_(std::move(options)),
      own_config_(own_config),
      member_directory_(options_.data_directory / "etcd"),
      admin_(std::move(etcd_client), own_endpoint_index, FormatMemberName(own_config.id),
             FormatUrl(own_config.etcd_peer_address)),
      thread_([this] { RunLoop(); }) {}

void Supervisor::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_condition_.notify_all();
  if (thread_.joinable()) thread_.join();
}

bool Supervisor::SleepUnlessStopping(Duration duration) {
  std::unique_lock lock(mutex_);
  return !stop_condition_.wait_for(lock, duration, [this] { return is_stopping_; });
}

absl::StatusOr<MemberReport> Supervisor::GetReport() const {
  MemberReport report;
  report.is_running = is_running_;
  report.is_failing = start_failed_ || !CheckFreeSpace().ok();
  const auto visit_put = [&](const std::string& key, const std::string& value) {
    options_.record_sequence(key, value, report.sequences);
  };
  CAPSULE_ASSIGN_OR_RETURN(report.position, ScanRaftLog(member_directory_, visit_put));
  return report;
}

void Supervisor::RunLoop() {
  TimePoint wait_start = Clock::now();
  TimePoint next_warning = wait_start + kWaitWarningDelay;
  for (Duration delay{}; SleepUnlessStopping(delay);) {
    const absl::StatusOr<StartPlan> plan = PlanStart(Clock::now() - wait_start);
    if (plan.ok()) {
      RunMember(*plan);
      wait_start = Clock::now();
      next_warning = wait_start + kWaitWarningDelay;
    } else if (Clock::now() >= next_warning) {
      spdlog::warn("store: holding back the etcd member: {}", GetMessage(plan.status()));
      next_warning = Clock::now() + kWaitWarningInterval;
    }
    delay = plan.ok() ? kRestartDelay : kPollInterval;
  }
}

absl::Status Supervisor::CheckFreeSpace() const {
  std::error_code error;
  const uintmax_t free_bytes = fs::space(options_.data_directory, error).available;
  const uintmax_t needed_bytes =
      (HasRaftLog(member_directory_) ? 1 : 2) * kSegmentBytes + kDatabaseHeadroomBytes;
  if (error || free_bytes >= needed_bytes) return absl::OkStatus();
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "the disk of {} has {} MiB free and etcd needs {} MiB; free some space",
                   options_.data_directory.string(), free_bytes >> 20, needed_bytes >> 20);
}

absl::StatusOr<Supervisor::StartPlan> Supervisor::PlanStart(Duration time_waited) {
  CAPSULE_RETURN_IF_ERROR(CheckFreeSpace());
  const bool is_trusted = std::exchange(options_.trust_data_directory, false);
  // A member that has never had a quorum accepts connections but does not answer. The timeout
  // starts short for that case, and grows for a slow disk.
  const Duration timeout = std::clamp(time_waited / 4, kMinBarrierTimeout, kMaxBarrierTimeout);
  if (admin_.WriteBarrier(timeout).ok()) return PlanStartWithQuorum();
  if (is_trusted) {
    spdlog::warn("store: starting the etcd member without evidence, as the operator asked");
    return StartPlan{false, FormatInitialCluster(options_.allocators)};
  }
  return PlanStartWithoutQuorum(time_waited);
}

absl::StatusOr<Supervisor::StartPlan> Supervisor::PlanStartWithQuorum() {
  // etcd exits when the leader finds that its log has shrunk, or that it has been replaced.
  if (start_failed_ && HasRaftLog(member_directory_)) {
    spdlog::warn(
        "store: etcd cannot use {0}; moving it to {0}.replaced and copying from the others",
        member_directory_.string());
    MoveAside(member_directory_, ".replaced");
  }
  spdlog::info("store: the other etcd members have a quorum");
  if (HasRaftLog(member_directory_)) return StartPlan{};
  CAPSULE_ASSIGN_OR_RETURN(std::string initial_cluster, admin_.PrepareEmptyJoin());
  return StartPlan{false, std::move(initial_cluster)};
}

absl::StatusOr<Supervisor::StartPlan> Supervisor::PlanStartWithoutQuorum(Duration time_waited) {
  Survey survey = options_.survey_fleet(/*include_switches=*/time_waited >= kSwitchEvidenceDelay);
  CAPSULE_ASSIGN_OR_RETURN(survey.members[own_config_.id], GetReport());
  const StartDecision decision = DecideStart(own_config_.id, options_.allocators.size(), survey);
  if (decision.action == StartDecision::Action::kWait) {
    return absl::UnavailableError(decision.reason);
  }
  const size_t running_count = std::ranges::count_if(
      survey.members, [](const auto& member) { return member.second.is_running; });
  if (decision.action == StartDecision::Action::kJoin &&
      running_count > options_.allocators.size() / 2 && time_waited < kQuorumDelay) {
    return absl::UnavailableError("the other members run but have not committed a write yet");
  }
  spdlog::info("store: starting the etcd member: {}", decision.reason);
  return StartPlan{decision.action == StartDecision::Action::kBootstrap,
                   FormatInitialCluster(options_.allocators)};
}

std::vector<std::string> Supervisor::BuildArguments(const StartPlan& plan) const {
  const std::string client_url = FormatUrl(own_config_.etcd_client_address);
  const std::string peer_url = FormatUrl(own_config_.etcd_peer_address);
  std::vector<std::string> arguments = {
      options_.etcd_program,
      "--name=" + FormatMemberName(own_config_.id),
      "--data-dir=" + fs::absolute(member_directory_).string(),
      fmt::format("--listen-client-urls={},unix://{}", client_url, kMemberSocketName),
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      plan.is_bootstrap ? "--initial-cluster-state=new" : "--initial-cluster-state=existing",
      // An election takes 200 to 400 ms. See journal/store-failover.md.
      "--heartbeat-interval=20",
      "--election-timeout=200",
      "--pre-vote",
      // Writes are durable in the Raft log. Each commit of the database stalls them for two disk
      // syncs, by default every 100 ms. The limit keeps the buffer that each read copies small.
      "--backend-batch-interval=2s",
      "--backend-batch-limit=500",
      // The default keeps 100,000 entries in memory.
      "--snapshot-count=5000",
      "--max-wals=2",
      "--max-snapshots=2",
      // The check refuses membership changes for 5 s after any reconnection. The barrier is
      // stricter.
      "--strict-reconfig-check=false",
      // A source address changes under NAT and on multi-homed hosts. The certificate is still
      // checked.
      "--experimental-peer-skip-client-san-verification",
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=warn",
  };
  if (!plan.initial_cluster.empty())
    arguments.push_back("--initial-cluster=" + plan.initial_cluster);
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix +
                        "trusted-ca-file=" + fs::absolute(options_.tls.ca_certificate).string());
    arguments.push_back(prefix + "cert-file=" + fs::absolute(options_.tls.certificate).string());
    arguments.push_back(prefix + "key-file=" + fs::absolute(options_.tls.private_key).string());
  }
  return arguments;
}

void Supervisor::RunMember(const StartPlan& plan) {
  ProcessOptions process_options;
  process_options.arguments = BuildArguments(plan);
  process_options.working_directory = options_.data_directory;
  process_options.log_path = options_.data_directory / "etcd.log";
  process_options.environment = {fmt::format("GOMAXPROCS={}", options_.max_processor_count)};
  std::error_code error;
  if (fs::file_size(process_options.log_path, error) > kMaxLogFileBytes && !error) {
    MoveAside(process_options.log_path, ".1");
  }
  // etcd does not replace the socket that a killed member has left.
  fs::remove(options_.data_directory / kMemberSocketName, error);
  const auto process = ChildProcess::Start(process_options);
  if (!process.ok()) return spdlog::error("store: {}", GetMessage(process.status()));
  is_running_ = true;
  std::optional<int> exit_code;
  TimePoint next_warning = Clock::now() + kWaitWarningInterval;
  while (!(exit_code = (*process)->WaitForExit({})) && SleepUnlessStopping(kPollInterval)) {
    if (is_serving_) continue;
    if (const absl::Status status = admin_.CompleteJoin(); status.ok()) {
      spdlog::info("store: the etcd member serves");
      is_serving_ = true;
      start_failed_ = false;
    } else if (Clock::now() >= next_warning) {
      spdlog::warn("store: the etcd member has not joined yet ({}); see {}", GetMessage(status),
                   process_options.log_path.string());
      next_warning = Clock::now() + kWaitWarningInterval;
    }
  }
  if (exit_code) {
    spdlog::error("store: etcd exited with code {}; see {}", *exit_code,
                  process_options.log_path.string());
    start_failed_ = !is_serving_ && *exit_code < kSignalExitCodeBase;
  } else {
    (*process)->SendSignal(SIGTERM);
    (*process)->WaitForExit(kShutdownTimeout);
  }
  is_serving_ = false;
  is_running_ = false;
}

}  // namespace capsule::store
