#include "store/supervisor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "allocator_limits/limits.h"
#include "base/file.h"
#include "store/raft_campaign.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

// etcd preallocates the current log segment and the next.
constexpr uintmax_t kSegmentBytes = uintmax_t{64} << 20;
constexpr uintmax_t kDatabaseHeadroomBytes = uintmax_t{32} << 20;
// ChildProcess::WaitForExit() adds this to a signal's number.
constexpr int kSignalExitCodeBase = 128;

// Renames `path` to `path` + `suffix`, replacing what is there.
absl::Status MoveAside(const fs::path& path, std::string_view suffix) {
  const fs::path destination = fs::path(path).concat(suffix);
  std::error_code error;
  fs::remove_all(destination, error);
  fs::rename(path, destination, error);
  if (!error) return absl::OkStatus();
  return MakeError(absl::StatusCode::kInternal, "cannot rename {}: {}", path.string(),
                   error.message());
}

// A member that has never had a quorum accepts connections but does not answer, and an allocator
// may still be starting. The timeout starts short for those cases, and grows for a slow disk.
Duration ComputeEvidenceTimeout(Duration time_waited) {
  return std::clamp(time_waited / 4, kMinEvidenceTimeout, kMaxEvidenceTimeout);
}

// The largest value if it cannot be read.
uintmax_t GetFreeBytes(const fs::path& directory) {
  std::error_code error;
  return fs::space(directory, error).available;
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
  CAPSULE_RETURN_IF_ERROR(ReadEtcdMinorVersion(options.etcd.program).status());
  CAPSULE_ASSIGN_OR_RETURN(auto etcd_client,
                           BlockingEtcdClient::Create(endpoints, options.etcd.tls));
  const AllocatorConfig own_config = options.allocators[own_index];
  return std::unique_ptr<Supervisor>(
      new Supervisor(std::move(options), own_config, std::move(etcd_client), own_index));
}

Supervisor::Supervisor(SupervisorOptions options, AllocatorConfig own_config,
                       std::unique_ptr<BlockingEtcdClient> etcd_client, size_t own_endpoint_index)
    : options_(std::move(options)),
      own_config_(own_config),
      member_directory_(options_.etcd.GetMemberDirectory()),
      admin_(std::move(etcd_client), own_endpoint_index, FormatMemberName(own_config.id),
             FormatUrl(own_config.etcd_peer_address)),
      thread_([this] { RunLoop(); }) {}

void Supervisor::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_condition_.notify_all();
  if (thread_.joinable()) thread_.join();
}

bool Supervisor::SleepUnlessStopping(Duration duration) {
  std::unique_lock lock(mutex_);
  wake_condition_.wait_for(lock, duration,
                           [this] { return is_stopping_ || (is_serving_ && crashed_peer_id_); });
  return !is_stopping_;
}

void Supervisor::HandlePeerCrash(uint32_t allocator_id) {
  const std::lock_guard lock(mutex_);
  if (is_serving_) crashed_peer_id_ = allocator_id;
  wake_condition_.notify_all();
}

std::optional<uint32_t> Supervisor::TakeCrashedPeerId() {
  const std::lock_guard lock(mutex_);
  return std::exchange(crashed_peer_id_, std::nullopt);
}

absl::Status Supervisor::ReplaceCrashedLeader(uint32_t crashed_id) {
  const TimePoint start_time = Clock::now();
  const std::vector<AllocatorConfig>& allocators = options_.allocators;
  const std::vector<uint64_t> live_ids = admin_.ListLiveMembers(
      std::ranges::find(allocators, crashed_id, &AllocatorConfig::id) - allocators.begin(),
      kLeaderReplacementTimeout);
  // A member that is cut off would raise its term, and depose the leader on its return.
  if (2 * live_ids.size() <= allocators.size()) {
    return absl::UnavailableError("no majority of the members answers");
  }
  uint64_t term = 0;
  // Of other members since the crash. Two at once would split the votes.
  int64_t campaign_count = 0;
  TimePoint campaign_time = start_time;
  for (bool has_campaigned = false; Clock::now() < start_time + kLeaderReplacementTimeout;) {
    CAPSULE_ASSIGN_OR_RETURN(const auto status, admin_.GetOwnStatus());
    if (std::ranges::count(live_ids, status.leader()) > 0) return absl::OkStatus();
    const auto rank = std::ranges::find(live_ids, status.header().member_id()) - live_ids.begin();
    if (std::exchange(term, status.raft_term()) != status.raft_term() && status.leader() == 0) {
      ++campaign_count;
      // On a busy host an election takes longer, as it did to start one.
      campaign_time = Clock::now() + std::max(kRaftCampaignInterval, Clock::now() - start_time);
    }
    // An earlier member may not have noticed the crash.
    const Duration rank_delay = (rank - campaign_count) * kLeaderReplacementTimeout / 2;
    if (rank >= campaign_count && Clock::now() >= campaign_time + rank_delay &&
        !std::exchange(has_campaigned, true)) {
      CAPSULE_RETURN_IF_ERROR(
          StartRaftCampaign(own_config_.etcd_peer_address, options_.etcd.tls, status));
      spdlog::info("store: the etcd member campaigns to replace that of allocator {}", crashed_id);
    }
    std::this_thread::sleep_for(kRaftLeaderPollInterval);
  }
  return absl::DeadlineExceededError("no member has won the election");
}

std::string Supervisor::GetProblem() const {
  const std::lock_guard lock(mutex_);
  return problem_;
}

void Supervisor::SetProblem(std::string problem) {
  if (GetProblem().empty()) {
    warning_time_ = Clock::now() + kWaitWarningDelay;
  } else if (!problem.empty() && Clock::now() >= warning_time_) {
    spdlog::warn("store: {}", problem);
    warning_time_ = Clock::now() + kWaitWarningInterval;
  }
  const std::lock_guard lock(mutex_);
  problem_ = std::move(problem);
}

absl::StatusOr<MemberReport> Supervisor::GetReport() const {
  const bool is_running = is_running_;
  CAPSULE_ASSIGN_OR_RETURN(LogSummary log, ScanRaftLog(member_directory_));
  if (log.is_damaged) {
    // The first scan may have read a record while etcd wrote it.
    CAPSULE_ASSIGN_OR_RETURN(log, ScanRaftLog(member_directory_));
  }
  return MemberReport{is_running, start_failed_ || !CheckFreeSpace().ok(), log.position,
                      log.is_damaged};
}

void Supervisor::RunLoop() {
  TimePoint wait_start = Clock::now();
  for (Duration delay{}; SleepUnlessStopping(delay);) {
    const absl::StatusOr<InitialCluster> cluster = PlanStart(Clock::now() - wait_start);
    if (cluster.ok()) {
      RunMember(*cluster);
      wait_start = Clock::now();
    } else {
      SetProblem("holding back the etcd member: " + GetMessage(cluster.status()));
    }
    delay = cluster.ok() ? kRestartDelay : kSupervisorPollInterval;
  }
}

absl::Status Supervisor::CheckFreeSpace() const {
  const uintmax_t free_bytes = GetFreeBytes(options_.etcd.data_directory);
  const uintmax_t needed_bytes =
      (HasRaftLog(member_directory_) ? 1 : 2) * kSegmentBytes + kDatabaseHeadroomBytes;
  if (free_bytes >= needed_bytes) return absl::OkStatus();
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "the disk of {} has {} MiB free and etcd needs {} MiB; free some space",
                   options_.etcd.data_directory.string(), free_bytes >> 20, needed_bytes >> 20);
}

absl::StatusOr<InitialCluster> Supervisor::PlanStart(Duration time_waited) {
  CAPSULE_RETURN_IF_ERROR(CheckFreeSpace());
  if (admin_.WriteBarrier(ComputeEvidenceTimeout(time_waited)).ok()) return PlanStartWithQuorum();
  return PlanStartWithoutQuorum(time_waited);
}

absl::StatusOr<InitialCluster> Supervisor::PlanStartWithQuorum() {
  if (HasRaftLog(member_directory_)) {
    CAPSULE_ASSIGN_OR_RETURN(const LogSummary log, ScanRaftLog(member_directory_));
    CAPSULE_ASSIGN_OR_RETURN(const bool is_member, admin_.HasMember(log.member_id));
    std::string defect;
    if (last_failure_.is_data_unusable) defect = last_failure_.message;
    if (!is_member) defect = "the cluster no longer has this member";
    if (log.is_damaged) defect = "the log fails a CRC check";
    if (defect.empty()) {
      spdlog::info("store: starting the etcd member: the others have a quorum");
      return InitialCluster{};
    }
    spdlog::warn("store: moving {0} to {0}.replaced and copying from the other members: {1}",
                 member_directory_.string(), defect);
    CAPSULE_RETURN_IF_ERROR(MoveAside(member_directory_, ".replaced"));
  }
  last_failure_.is_data_unusable = false;
  CAPSULE_ASSIGN_OR_RETURN(std::string members, admin_.PrepareEmptyJoin());
  return InitialCluster{false, std::move(members)};
}

absl::StatusOr<InitialCluster> Supervisor::PlanStartWithoutQuorum(Duration time_waited) {
  MemberReports reports = options_.collect_reports(ComputeEvidenceTimeout(time_waited));
  CAPSULE_ASSIGN_OR_RETURN(reports[own_config_.id], GetReport());
  const size_t member_count = options_.allocators.size();
  std::vector<uint32_t> absent_ids;
  std::vector<std::string> absent_peer_urls;
  for (const AllocatorConfig& allocator : options_.allocators) {
    if (reports.contains(allocator.id)) continue;
    absent_ids.push_back(allocator.id);
    absent_peer_urls.push_back(FormatUrl(allocator.etcd_peer_address));
  }
  const bool is_trusted =
      options_.trust_data_directory && !has_served_ && reports.size() > member_count / 2;
  if (!absent_ids.empty() && !is_trusted) {
    return MakeError(
        absl::StatusCode::kUnavailable,
        "the store has no quorum, and allocator {} does not answer and may have the newest writes. "
        "Start it, on an empty directory if its disk is gone. To go on without it, restart a "
        "majority with `capsule-allocator --trust-data-directory`",
        fmt::join(absent_ids, " or "));
  }
  const StartDecision decision = DecideStart(own_config_.id, member_count, reports);
  if (decision.action == StartDecision::Action::kWait) {
    return absl::UnavailableError(decision.reason);
  }
  const size_t running_count =
      std::ranges::count_if(reports, [](const auto& member) { return member.second.is_running; });
  if (decision.action == StartDecision::Action::kJoin && running_count > member_count / 2 &&
      time_waited < kQuorumDelay) {
    return absl::UnavailableError("the other members run but have not committed a write yet");
  }
  spdlog::info("store: starting the etcd member: {}", decision.reason);
  absent_peer_urls_.insert(absent_peer_urls.begin(), absent_peer_urls.end());
  return InitialCluster{decision.action == StartDecision::Action::kBootstrap,
                        FormatMembers(options_.allocators)};
}

void Supervisor::RunMember(const InitialCluster& cluster) {
  // The program may have been upgraded since the last start.
  const absl::StatusOr<int> minor_version = ReadEtcdMinorVersion(options_.etcd.program);
  if (!minor_version.ok()) return SetProblem(GetMessage(minor_version.status()));
  const ProcessOptions command =
      MakeEtcdCommand(options_.etcd, *minor_version, own_config_, cluster);
  std::error_code error;
  uintmax_t log_offset = fs::file_size(command.log_path, error);
  if (error || (log_offset > kMaxLogFileBytes && MoveAside(command.log_path, ".1").ok())) {
    log_offset = 0;
  }
  // etcd does not replace the socket that a killed member has left.
  fs::remove(options_.etcd.data_directory / kMemberSocketName, error);
  const auto process = ChildProcess::Start(command);
  if (!process.ok()) return SetProblem(GetMessage(process.status()));
  is_running_ = true;
  if (!start_failed_) SetProblem("the etcd member is starting");
  if (const std::optional<int> exit_code = MonitorMember(**process)) {
    std::ifstream output(command.log_path);
    last_failure_ = DiagnoseFailure(output.seekg(static_cast<std::streamoff>(log_offset)));
    last_failure_.message = fmt::format("etcd exited with code {} ({}); see {}", *exit_code,
                                        last_failure_.message, command.log_path.string());
    spdlog::error("store: {}", last_failure_.message);
    SetProblem(last_failure_.message);
    start_failed_ = !is_serving_ && *exit_code < kSignalExitCodeBase;
  } else {
    (*process)->SendSignal(SIGTERM);
    (*process)->WaitForExit(kShutdownTimeout);
  }
  is_serving_ = false;
  is_running_ = false;
}

std::optional<int> Supervisor::MonitorMember(ChildProcess& process) {
  std::optional<int> exit_code;
  TimePoint space_check_time;
  while (!(exit_code = process.WaitForExit({})) && SleepUnlessStopping(kSupervisorPollInterval)) {
    if (const std::optional<uint32_t> crashed_id = TakeCrashedPeerId()) {
      if (const absl::Status status = ReplaceCrashedLeader(*crashed_id); status.ok()) {
        spdlog::info("store: the etcd member follows a live leader");
        options_.on_live_leader();
      } else {
        spdlog::warn("store: leaving the election to etcd's timeout: {}", GetMessage(status));
      }
    }
    absl::Status status;
    if (!is_serving_) {
      status = CompleteJoin();
      ShortenRetransmissionTimeouts(process.pid());
    }
    if (!status.ok()) {
      SetProblem(start_failed_ ? last_failure_.message
                               : "the etcd member has not joined a quorum: " + GetMessage(status));
    } else if (Clock::now() >= space_check_time) {
      absl::Status space = CheckFreeSpace();
      space.Update(admin_.ClearSpaceAlarms(GetFreeBytes(options_.etcd.data_directory)));
      SetProblem(GetMessage(space));
      // So that ReplaceCrashedLeader waits for no TLS handshake.
      admin_.ListLiveMembers(std::nullopt, kRaftCampaignInterval);
      space_check_time = Clock::now() + kSpaceCheckInterval;
    }
  }
  return exit_code;
}

absl::Status Supervisor::CompleteJoin() {
  CAPSULE_RETURN_IF_ERROR(admin_.CompleteJoin());
  // Their logs may contradict what the others commit from now on. Once removed, they return as
  // learners with empty directories.
  for (const std::string& peer_url : absent_peer_urls_) {
    CAPSULE_RETURN_IF_ERROR(admin_.RemoveMember(peer_url));
  }
  absent_peer_urls_.clear();
  spdlog::info("store: the etcd member serves");
  is_serving_ = has_served_ = true;
  start_failed_ = false;
  last_failure_ = {};
  return absl::OkStatus();
}

}  // namespace capsule::store
