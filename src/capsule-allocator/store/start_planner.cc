#include "store/start_planner.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "security/crypto.h"
#include "store/log_history.h"
#include "store/peer_client.h"

namespace capsule::store {
namespace {

using etcdserverpb::Member;
using etcdserverpb::MemberListResponse;

// A member that has never had a quorum accepts connections but does not answer, and an allocator
// may still be starting. The timeout starts short for those cases, and grows for a slow disk.
Duration ComputeEvidenceTimeout(Duration time_waited) {
  return std::clamp(time_waited / 4, kMinEvidenceTimeout, kMaxEvidenceTimeout);
}

std::string FindClusterToken(uint64_t cluster_id, const MemberReports& reports) {
  for (const auto& [id, report] : reports) {
    if (report.cluster_id == cluster_id && !report.cluster_token.empty()) {
      return report.cluster_token;
    }
  }
  return "";
}

proto::StoreLineage FindRunningLineage(uint64_t cluster_id, MemberReports reports) {
  std::erase_if(reports, [cluster_id](const auto& entry) {
    return !entry.second.is_running || entry.second.cluster_id != cluster_id;
  });
  return reports.empty() ? proto::StoreLineage() : FindNewestReport(reports).second.lineage;
}

bool IsLogCompacted(const MemberReports& reports) {
  return NeedsDatabaseCopy(MemberReport(), reports);
}

// Whether a member that runs has every entry of the log of `own`.
bool IsLogRedundant(const MemberReport& own, const MemberReports& reports) {
  return std::ranges::any_of(reports, [&own](const auto& entry) {
    const MemberReport& other = entry.second;
    return other.is_running && other.position >= own.position &&
           CompareHistories(own, other) == HistoryMatch::kSame;
  });
}

// The member that creates the store chooses it.
std::string ChooseBootstrapToken(const MemberReports& reports) {
  for (const auto& [id, report] : reports) {
    if (report.is_running) return report.cluster_token;
  }
  return EncodeHex(GenerateRandomBytes(16));
}

}  // namespace

absl::StatusOr<StartPlanner::Plan> StartPlanner::PlanStart(const Attempt& attempt) {
  previous_observation_ = std::exchange(observation_, std::nullopt);
  const Duration timeout = ComputeEvidenceTimeout(attempt.time_waited);
  const bool has_quorum = admin_.WriteBarrier(timeout).ok();
  MemberReports reports = options_.collect_reports(timeout);
  reports[options_.own_id] = attempt.own_report;
  if (!has_quorum) {
    quorum_time_.reset();
  } else if (!quorum_time_) {
    quorum_time_ = Clock::now();
  }
  CAPSULE_ASSIGN_OR_RETURN(InitialCluster cluster, has_quorum
                                                       ? PlanStartWithQuorum(attempt, reports)
                                                       : PlanStartWithoutQuorum(attempt, reports));
  quorum_time_.reset();
  return Plan{std::move(cluster), has_quorum, IsLogCompacted(reports)};
}

absl::StatusOr<InitialCluster> StartPlanner::PlanStartWithQuorum(const Attempt& attempt,
                                                                 const MemberReports& reports) {
  CAPSULE_ASSIGN_OR_RETURN(const MemberListResponse list, admin_.ListMembers());
  std::string token = FindClusterToken(list.header().cluster_id(), reports);
  const std::filesystem::path directory = options_.etcd.GetMemberDirectory();
  std::string defect;
  if (HasRaftLog(directory)) {
    CAPSULE_ASSIGN_OR_RETURN(defect, FindDefect(attempt, reports, list));
    if (defect.empty() && !NeedsDatabaseCopy(attempt.own_report, reports)) {
      spdlog::info("store: starting the etcd member: the others have a quorum");
      return InitialCluster{false, "", std::move(token)};
    }
    if (attempt.data_error.empty()) {
      CAPSULE_RETURN_IF_ERROR(CheckLogIsDispensable(attempt.own_report));
    }
  }
  // Otherwise the verification of the copy would fail.
  CAPSULE_RETURN_IF_ERROR(admin_.CompareDatabases(/*includes_own=*/false));
  if (HasRaftLog(directory)) {
    // A log that is only behind must not overwrite a directory that the operator may need.
    const char* suffix = defect.empty() ? ".unused" : ".replaced";
    spdlog::warn("store: moving {0} to {0}{1} and copying from the other members: {2}",
                 directory.string(), suffix,
                 defect.empty() ? "it needs a verified copy of the database" : defect);
    CAPSULE_RETURN_IF_ERROR(MoveAside(directory, suffix));
  }
  const bool removes_dead_learner = Clock::now() >= *quorum_time_ + kQuorumDelay;
  CAPSULE_ASSIGN_OR_RETURN(
      std::string members,
      admin_.PrepareEmptyJoin(removes_dead_learner, IsLogCompacted(reports),
                              options_.replace_successor && !attempt.has_served));
  return InitialCluster{false, std::move(members), std::move(token),
                        FindRunningLineage(list.header().cluster_id(), reports)};
}

absl::StatusOr<std::string> StartPlanner::FindDefect(const Attempt& attempt,
                                                     const MemberReports& reports,
                                                     const MemberListResponse& list) {
  const MemberReport& own = attempt.own_report;
  if (std::ranges::count(list.members(), own.member_id, &Member::id) == 0) {
    CAPSULE_RETURN_IF_ERROR(admin_.CheckHasNoSuccessor(list));
    if (!own.is_damaged) {
      return own.cluster_id == list.header().cluster_id() ? "the cluster no longer has this member"
                                                          : "the log belongs to another store";
    }
  }
  if (own.is_damaged) return "the log fails a CRC check";
  if (!attempt.data_error.empty() || !own.HasHadLeader()) return attempt.data_error;

  MemberReports voters = reports;
  std::erase_if(voters, [&](const auto& entry) {
    const auto& [id, report] = entry;
    return !report.is_running || !report.HasHadLeader() || !IsVoter(id, report, list);
  });
  // One of so many has the barrier's entry.
  if (voters.empty() ||
      std::ssize(voters) < std::ranges::count(list.members(), false, &Member::is_learner) / 2) {
    return absl::UnavailableError(
        "the other members have a quorum but have not reported their logs");
  }
  bool is_same = false;
  for (const auto& [id, report] : voters) {
    const HistoryMatch match = CompareHistories(own, report);
    if (match == HistoryMatch::kDifferent) return "the log contradicts that of the other members";
    is_same |= match == HistoryMatch::kSame;
  }
  if (own.position > FindNewestReport(voters).second.position) {
    return "the log is ahead of a quorum that has never had its entries";
  }
  return is_same ? "" : "nothing shows that the log belongs to this store";
}

absl::Status StartPlanner::CheckLogIsDispensable(const MemberReport& own_report) {
  CAPSULE_ASSIGN_OR_RETURN(const LedgerState state, options_.read_ledger_state(std::bind_front(
                                                        &ClusterAdmin::ReadFromPeers, &admin_)));
  // After a cold start the ledger looks in use until its cells have had an election.
  if (own_report.ledger_progress <= state.progress ||
      (state.kind == LedgerState::Kind::kInUse && Clock::now() >= *quorum_time_ + kQuorumDelay)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      "its log may have writes that the other members lack. If the cells stay halted, restart the "
      "other allocators together on empty directories to continue from this log");
}

absl::StatusOr<InitialCluster> StartPlanner::PlanStartWithoutQuorum(const Attempt& attempt,
                                                                    MemberReports reports) {
  const size_t member_count = options_.allocators.size();
  std::vector<uint32_t> absent_ids;
  for (const AllocatorConfig& allocator : options_.allocators) {
    if (!reports.contains(allocator.id)) absent_ids.push_back(allocator.id);
  }
  const bool is_trusted =
      options_.trust_data_directory && !attempt.has_served && reports.size() > member_count / 2;
  if (!absent_ids.empty() && !is_trusted) {
    return MakeError(
        absl::StatusCode::kUnavailable,
        "the store has no quorum, and allocator {} does not answer and may have the newest writes. "
        "Start it, on an empty directory if its disk is gone. To go on without it, restart a "
        "majority with `capsule-allocator --trust-data-directory`",
        fmt::join(absent_ids, " or "));
  }
  if (!absent_ids.empty() && attempt.time_waited < kMaxEvidenceTimeout) {
    return MakeError(absl::StatusCode::kUnavailable, "allocator {} may still be starting",
                     fmt::join(absent_ids, " or "));
  }
  CAPSULE_ASSIGN_OR_RETURN(const auto foreign_ids, FindForeignLogs(member_count, reports));
  if (foreign_ids.contains(options_.own_id)) {
    return absl::UnavailableError(
        "its log does not match those of the majority, and is replaced once they have a quorum");
  }
  for (const uint32_t id : foreign_ids) reports.erase(id);
  CAPSULE_ASSIGN_OR_RETURN(InitialCluster cluster,
                           PlanStartAmongVoters(attempt, std::move(reports)));
  for (const uint32_t id : absent_ids) absent_peer_urls_.insert(GetPeerUrl(id));
  return cluster;
}

absl::StatusOr<InitialCluster> StartPlanner::PlanStartAmongVoters(const Attempt& attempt,
                                                                  MemberReports reports) {
  CAPSULE_ASSIGN_OR_RETURN(const MemberListResponse list, FetchNewestMembers(reports));
  const uint64_t cluster_id = FindNewestReport(reports).second.cluster_id;
  InitialCluster cluster{false, FormatMembers(options_.allocators),
                         FindClusterToken(cluster_id, reports),
                         FindRunningLineage(cluster_id, reports)};
  size_t voter_count = options_.allocators.size();
  // A member that waits for this reason must not keep another one from starting.
  for (auto& [id, report] : reports) {
    report.is_failing |= !CheckCopyIsAllowed(report, reports).ok();
  }
  const StartDecision decision_among_all = DecideStart(options_.own_id, voter_count, reports);
  const absl::Status election_status = CheckNoLaggingMajority(reports, list);
  if (!list.members().empty()) {
    cluster.members = admin_.FormatInitialCluster(list);
    voter_count = std::ranges::count(list.members(), false, &Member::is_learner);
    std::erase_if(reports,
                  [&](const auto& entry) { return !IsVoter(entry.first, entry.second, list); });
    if (!reports.contains(options_.own_id) || !FindNewestReport(reports).second.HasHadLeader()) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "it joins once a majority of the voters among these members runs: {}. If "
                       "its own address is needed for that, restart it on an empty directory. If "
                       "their data or their addresses are gone, restore a backup",
                       cluster.members);
    }
  }
  // The others may need this member for a quorum, so it cannot wait for one to be replaced.
  if (attempt.has_damaged_records && IsLogRedundant(attempt.own_report, reports)) {
    spdlog::warn("store: moving {0} to {0}.replaced: {1}",
                 options_.etcd.GetMemberDirectory().string(), attempt.data_error);
    CAPSULE_RETURN_IF_ERROR(MoveAside(options_.etcd.GetMemberDirectory(), ".replaced"));
    return absl::UnavailableError(attempt.data_error);
  }
  CAPSULE_RETURN_IF_ERROR(CheckCopyIsAllowed(attempt.own_report, reports));
  const StartDecision decision = DecideStart(options_.own_id, voter_count, reports);
  if (decision.action == StartDecision::Action::kWait) {
    return absl::UnavailableError(decision.reason);
  }
  CAPSULE_RETURN_IF_ERROR(election_status);
  // A lagging voter that `list` omits could form a majority with this member.
  if (decision_among_all.action == StartDecision::Action::kWait) {
    CAPSULE_RETURN_IF_ERROR(CheckMembersAreStable());
  }
  const size_t running_count =
      std::ranges::count_if(reports, [](const auto& member) { return member.second.is_running; });
  cluster.is_new = decision.action == StartDecision::Action::kBootstrap;
  if (!cluster.is_new && running_count > voter_count / 2 && attempt.time_waited < kQuorumDelay) {
    return absl::UnavailableError("the other members run but have not committed a write yet");
  }
  if (cluster.is_new) cluster.token = ChooseBootstrapToken(reports);
  // What an interrupted creation of a store has left.
  if (const MemberReport& own = attempt.own_report;
      own.cluster_id != 0 && !own.HasHadLeader() && own.cluster_token != cluster.token) {
    CAPSULE_RETURN_IF_ERROR(MoveAside(options_.etcd.GetMemberDirectory(), ".unused"));
  }
  spdlog::info("store: starting the etcd member: {}", decision.reason);
  return cluster;
}

absl::StatusOr<MemberListResponse> StartPlanner::FetchNewestMembers(const MemberReports& reports) {
  const auto& [id, newest] = FindNewestReport(reports);
  if (!newest.is_running || !newest.HasHadLeader()) return MemberListResponse();
  CAPSULE_ASSIGN_OR_RETURN(MemberListResponse list,
                           FetchMembers(GetPeerUrl(id), options_.etcd.tls));
  observation_ = MemberObservation{list.SerializeAsString(), Clock::now()};
  if (previous_observation_ && previous_observation_->members == observation_->members) {
    observation_ = previous_observation_;
  }
  if (!IsVoter(id, newest, list)) CAPSULE_RETURN_IF_ERROR(CheckMembersAreStable());
  return list;
}

absl::Status StartPlanner::CheckNoLaggingMajority(MemberReports reports,
                                                  const MemberListResponse& list) const {
  MemberReport& own = reports.at(options_.own_id);
  for (const Member& member : list.members()) {
    if (!own.HasHadLeader() && member.peer_urls(0) == GetPeerUrl(options_.own_id)) {
      own.member_id = member.id();
    }
  }
  const std::optional<uint32_t> id = FindElectableLaggingMember(options_.own_id, reports);
  if (!id) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable,
                   "allocator {} lacks the newest log, lists other voters and could be elected. If "
                   "that lasts, restart it on an empty directory",
                   *id);
}

absl::Status StartPlanner::CheckMembersAreStable() const {
  if (observation_ && Clock::now() >= observation_->start_time + kQuorumDelay) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("the member with the newest log may still be reading it");
}

bool StartPlanner::IsVoter(uint32_t id, const MemberReport& report,
                           const MemberListResponse& list) const {
  // A member with an empty directory takes over the ID at its address.
  const bool has_id = report.member_id != 0 && report.HasHadLeader();
  return std::ranges::any_of(list.members(), [&](const Member& member) {
    return !member.is_learner() &&
           (has_id ? member.id() == report.member_id : member.peer_urls(0) == GetPeerUrl(id));
  });
}

std::string StartPlanner::GetPeerUrl(uint32_t id) const {
  return FormatUrl(
      std::ranges::find(options_.allocators, id, &AllocatorConfig::id)->etcd_peer_address);
}

absl::Status StartPlanner::RemoveAbsentMembers() {
  for (const std::string& peer_url : absent_peer_urls_) {
    CAPSULE_RETURN_IF_ERROR(admin_.RemoveMember(peer_url));
  }
  absent_peer_urls_.clear();
  return absl::OkStatus();
}

std::optional<uint32_t> StartPlanner::FindSupersedingAllocator() {
  // From the own copy, because the quorum ends when the first member sets its data aside.
  const absl::StatusOr<LedgerState> state =
      options_.read_ledger_state(std::bind_front(&ClusterAdmin::ReadOwnCopy, &admin_));
  if (!state.ok() || state->kind != LedgerState::Kind::kOutdated) return std::nullopt;
  const auto status = admin_.GetOwnStatus();
  if (!status.ok()) return std::nullopt;
  for (const auto& [id, report] : options_.collect_reports(kMaxEvidenceTimeout)) {
    if (report.ledger_progress > state->progress && !report.is_failing &&
        (state->progress == 0 || report.cluster_id == status->header().cluster_id())) {
      // A recovery may have begun during the wait for the reports.
      const absl::StatusOr<LedgerState> current =
          options_.read_ledger_state(std::bind_front(&ClusterAdmin::ReadOwnCopy, &admin_));
      if (current.ok() && current->kind == LedgerState::Kind::kOutdated) return id;
    }
  }
  return std::nullopt;
}

}  // namespace capsule::store
