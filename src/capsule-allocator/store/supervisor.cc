#include "store/supervisor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "allocator_limits/limits.h"
#include "base/file.h"
#include "store/database_copy.h"
#include "store/lineage.h"
#include "store/raft_campaign.h"
#include "store/stream_limiter.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

// etcd preallocates the current log segment and the next.
constexpr uintmax_t kSegmentBytes = uintmax_t{64} << 20;
constexpr uintmax_t kDatabaseHeadroomBytes = uintmax_t{32} << 20;
// ChildProcess::WaitForExit() adds this to a signal's number.
constexpr int kSignalExitCodeBase = 128;
// After a snapshot, etcd keeps so many of the earlier entries for its followers.
constexpr uint64_t kCatchUpEntryCount = 5000;
// For each other member. A silent one delays the start of the allocator by as much.
constexpr Duration kReplacementCheckTimeout = std::chrono::milliseconds(250);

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
  if (options.allocators.size() > 1) CAPSULE_RETURN_IF_ERROR(MemberProcess::CheckKernel());
  CAPSULE_ASSIGN_OR_RETURN(auto etcd_client,
                           BlockingEtcdClient::Create(endpoints, options.etcd.tls));
  const AllocatorConfig own_config = options.allocators[own_index];
  std::unique_ptr<Supervisor> supervisor(
      new Supervisor(std::move(options), own_config, std::move(etcd_client), own_index));
  // Before the replica sends anything, because the others would take it for its successor.
  if (!supervisor->options_.replace_successor) {
    CAPSULE_RETURN_IF_ERROR(supervisor->admin_.CheckIsNotReplaced(kReplacementCheckTimeout));
  }
  supervisor->thread_ = std::thread(&Supervisor::RunLoop, supervisor.get());
  return supervisor;
}

Supervisor::Supervisor(SupervisorOptions options, AllocatorConfig own_config,
                       std::unique_ptr<BlockingEtcdClient> etcd_client, size_t own_endpoint_index)
    : options_(std::move(options)),
      own_config_(own_config),
      member_directory_(options_.etcd.GetMemberDirectory()),
      admin_(std::move(etcd_client), own_endpoint_index, FormatMemberName(own_config.id),
             FormatUrl(own_config.etcd_peer_address), options_.etcd.tls),
      // Differs between the members, so that they do not restart together.
      log_creation_timeout_(2 * kQuorumDelay + std::chrono::seconds(own_endpoint_index)) {}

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
  const ParseProgress parse_progress = is_running ? nullptr : options_.parse_progress;
  CAPSULE_ASSIGN_OR_RETURN(LogSummary log, ScanRaftLog(member_directory_, parse_progress));
  if (log.is_damaged) {
    // The first scan may have read a record while etcd wrote it.
    CAPSULE_ASSIGN_OR_RETURN(log, ScanRaftLog(member_directory_, parse_progress));
  }
  return MemberReport{.is_running = is_running,
                      .is_failing = start_failed_ || !CheckFreeSpace().ok(),
                      .position = log.position,
                      .is_damaged = log.is_damaged,
                      .cluster_id = log.cluster_id,
                      .member_id = log.member_id,
                      .checkpoints = std::move(log.checkpoints),
                      .ledger_progress = log.ledger_progress,
                      .cluster_token = ReadFile(options_.etcd.GetTokenPath()).value_or(""),
                      .lineage = LoadLineage(member_directory_),
                      .voter_ids = std::move(log.voter_ids),
                      .commit_index = log.commit_index,
                      .compacted_position = GetCompactedPosition(),
                      .needs_copy = log.position.index > 0 &&
                                    (has_refused_copy_ || HasUnverifiedCopy(member_directory_)),
                      .trusts_copy = TrustsCopy()};
}

LogPosition Supervisor::GetCompactedPosition() const {
  const uint64_t snapshot_index = ReadSnapshotPosition(member_directory_).index;
  const std::lock_guard lock(mutex_);
  if (snapshot_index <= log_start_.index + kCatchUpEntryCount) return log_start_;
  return {.index = snapshot_index - kCatchUpEntryCount};
}

void Supervisor::ResetLogStart() {
  const LogPosition position = ReadSnapshotPosition(member_directory_);
  const std::lock_guard lock(mutex_);
  log_start_ = position;
}

absl::Status Supervisor::VerifyCopy(MemberProcess& member) {
  if (!HasUnverifiedCopy(member_directory_)) return absl::OkStatus();
  if (has_joined_quorum_ || !TrustsCopy()) {
    const uint64_t copy_count = member.GetCopyCount();
    CAPSULE_RETURN_IF_ERROR(admin_.CompareDatabases(/*includes_own=*/true));
    if (!member.RefuseCopiesIfCountIs(copy_count)) {
      return absl::UnavailableError("it has received another copy of the database");
    }
    spdlog::info("store: a majority has verified the copy of the database");
  }
  return MarkVerifiedCopy(member_directory_);
}

void Supervisor::RunLoop() {
  TimePoint wait_start = Clock::now();
  for (Duration delay{}; SleepUnlessStopping(delay);) {
    const absl::StatusOr<InitialCluster> cluster = PlanStart(Clock::now() - wait_start);
    if (absl::IsAlreadyExists(cluster.status())) return options_.on_exit(cluster.status());
    if (cluster.ok()) {
      RunMember(*cluster);
      wait_start = Clock::now();
    } else {
      SetProblem("holding back the etcd member: " + GetMessage(cluster.status()));
    }
    if (superseding_id_) {
      absl::Status status = MoveAside(member_directory_, ".superseded");
      status.Update(MakeError(absl::StatusCode::kAborted,
                              "allocator {0} has writes that the halted store lacks; moved {1} to "
                              "{1}.superseded, and restarting to copy them",
                              *superseding_id_, member_directory_.string()));
      return options_.on_exit(status);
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
  CAPSULE_ASSIGN_OR_RETURN(const MemberReport report, GetReport());
  CAPSULE_ASSIGN_OR_RETURN(
      const StartPlanner::Plan plan,
      planner_.PlanStart({report, time_waited,
                          last_failure_.is_data_unusable ? last_failure_.message : "", has_served_,
                          has_damaged_records_}));
  const InitialCluster& cluster = plan.cluster;
  has_joined_quorum_ = plan.has_quorum;
  if (!HasRaftLog(member_directory_)) {
    has_refused_copy_ = last_failure_.is_data_unusable = has_damaged_records_ = false;
    CAPSULE_RETURN_IF_ERROR(CreatePrivateDirectory(member_directory_));
    CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(options_.etcd.GetTokenPath(), cluster.token));
    CAPSULE_RETURN_IF_ERROR(plan.has_quorum && plan.is_log_compacted
                                ? MarkUnverifiedCopy(member_directory_)
                                : MarkVerifiedCopy(member_directory_));
  }
  CAPSULE_RETURN_IF_ERROR(SavePendingLineage(
      member_directory_, HasRaftLog(member_directory_) ? report.lineage : cluster.lineage));
  return cluster;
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
  ResetLogStart();
  // With the mark, a member that joins a quorum is a learner.
  const bool accepts_copies =
      has_joined_quorum_ ? HasUnverifiedCopy(member_directory_) : TrustsCopy();
  using Policy = MemberProcess::CopyPolicy;
  Policy policy = accepts_copies ? Policy::kAccept : Policy::kRefuse;
  if (options_.allocators.size() == 1) policy = Policy::kNoPeers;
  const auto member = MemberProcess::Start(command, member_directory_, policy);
  if (!member.ok()) return SetProblem(GetMessage(member.status()));
  is_running_ = true;
  if (!start_failed_) SetProblem("the etcd member is starting");
  if (const std::optional<int> exit_code = MonitorMember(**member)) {
    std::ifstream output(command.log_path);
    last_failure_ = DiagnoseFailure(output.seekg(static_cast<std::streamoff>(log_offset)));
    last_failure_.message = fmt::format("etcd exited with code {} ({}); see {}", *exit_code,
                                        last_failure_.message, command.log_path.string());
    spdlog::error("store: {}", last_failure_.message);
    SetProblem(last_failure_.message);
    start_failed_ = !is_serving_ && *exit_code < kSignalExitCodeBase;
  } else {
    (*member)->process().SendSignal(SIGTERM);
    (*member)->process().WaitForExit(kShutdownTimeout);
  }
  has_refused_copy_ = has_refused_copy_ || (*member)->HasRefusedCopy();
  is_serving_ = false;
  is_running_ = false;
}

std::optional<int> Supervisor::MonitorMember(MemberProcess& member) {
  ChildProcess& process = member.process();
  std::optional<int> exit_code;
  const TimePoint start_time = Clock::now();
  TimePoint space_check_time;
  TimePoint supersession_check_time;
  DatabaseCheck database_check = admin_.MakeDatabaseCheck(member_directory_);
  StreamLimiter stream_limiter(process.pid(), own_config_, member_directory_);
  // The calls of this loop block while the member lags.
  const std::jthread limiter_thread(std::bind_front(&StreamLimiter::RunChecks, &stream_limiter));
  while (!(exit_code = process.WaitForExit({})) && SleepUnlessStopping(kSupervisorPollInterval)) {
    if (const std::optional<uint32_t> crashed_id = TakeCrashedPeerId()) {
      if (const absl::Status status = ReplaceCrashedLeader(*crashed_id); status.ok()) {
        spdlog::info("store: the etcd member follows a live leader");
        options_.on_live_leader();
      } else {
        spdlog::warn("store: leaving the election to etcd's timeout: {}", GetMessage(status));
      }
    }
    if (member.HasRefusedCopy()) {
      spdlog::warn("store: stopping the etcd member, which needs a copy of the database");
      break;
    }
    absl::Status status = VerifyCopy(member);
    if (absl::IsDataLoss(status)) {
      spdlog::error("store: stopping the etcd member, whose database is an unverified copy: {}",
                    GetMessage(status));
      break;
    }
    if (status.ok() && !is_serving_) {
      status = CompleteJoin(member);
      ShortenRetransmissionTimeouts(process.pid());
    }
    if (!status.ok()) {
      SetProblem(start_failed_ ? last_failure_.message
                               : "the etcd member has not joined a quorum: " + GetMessage(status));
      if (Clock::now() >= start_time + kQuorumDelay && HasLostBootstrapRace()) break;
      // Empty members that start together ask each other for their versions before they answer
      // that question, and etcd has no timeout for it.
      if (Clock::now() >= start_time + log_creation_timeout_ && !HasRaftLog(member_directory_)) {
        spdlog::warn("store: restarting the etcd member, which has not created its log");
        log_creation_timeout_ *= 2;
        break;
      }
      continue;
    }
    if (Clock::now() >= space_check_time) {
      CheckHealth();
      space_check_time = Clock::now() + (has_leader_ ? kSpaceCheckInterval : Duration::zero());
    }
    if (Clock::now() >= supersession_check_time) {
      if (!CheckData(database_check)) break;
      supersession_check_time = Clock::now() + kSupersessionCheckInterval;
    }
  }
  return exit_code;
}

bool Supervisor::CheckData(DatabaseCheck& database_check) {
  const absl::Status status = database_check.CheckNextKeys();
  // A damaged member votes until it can be replaced. No read succeeds on its answer alone.
  has_damaged_records_ = !status.ok() && CanReplaceMember();
  damage_status_ =
      status.ok() || has_damaged_records_
          ? absl::OkStatus()
          : MakeError(status.code(), "{}. The member is replaced once the other allocators run",
                      GetMessage(status));
  if (has_damaged_records_) {
    last_failure_ = {GetMessage(status), /*is_data_unusable=*/true};
    spdlog::error("store: {}", last_failure_.message);
    return false;
  }
  // The next check repeats it.
  SyncLineage(member_directory_, admin_).IgnoreError();
  superseding_id_ = planner_.FindSupersedingAllocator();
  return !superseding_id_;
}

bool Supervisor::CanReplaceMember() {
  const size_t member_count = options_.allocators.size();
  return admin_.ListLiveMembers(std::nullopt, kAdminCallTimeout).size() > member_count / 2 + 1 ||
         options_.collect_reports(kMaxEvidenceTimeout).size() + 1 >= member_count;
}

void Supervisor::CheckHealth() {
  absl::Status problem = CheckFreeSpace();
  const absl::Status status = admin_.ClearSpaceAlarms(GetFreeBytes(options_.etcd.data_directory));
  has_leader_ = !absl::IsUnavailable(status);
  problem.Update(status);
  problem.Update(damage_status_);
  SetProblem(GetMessage(problem));
  // So that ReplaceCrashedLeader waits for no TLS handshake.
  admin_.ListLiveMembers(std::nullopt, kRaftCampaignInterval);
}

bool Supervisor::HasLostBootstrapRace() {
  const absl::StatusOr<LogSummary> log = ScanRaftLog(member_directory_);
  if (!log.ok() || log->position.term != kBootstrapTerm) return false;
  const auto list = admin_.ListMembers();
  return list.ok() && list->header().cluster_id() != log->cluster_id;
}

absl::Status Supervisor::CompleteJoin(MemberProcess& member) {
  CAPSULE_RETURN_IF_ERROR(admin_.CompleteJoin());
  // The operator's trust ends here.
  member.RefuseCopies();
  ResetLogStart();
  CAPSULE_RETURN_IF_ERROR(planner_.RemoveAbsentMembers());
  spdlog::info("store: the etcd member serves");
  is_serving_ = has_leader_ = has_served_ = true;
  start_failed_ = false;
  last_failure_ = {};
  return absl::OkStatus();
}

}  // namespace capsule::store
