#include "store/start_policy.h"

#include <algorithm>
#include <tuple>

namespace capsule::store {
namespace {

using Action = StartDecision::Action;

// The number of members without the newest log that run, or that start before `own_id` does.
size_t CountPrecedingMembers(uint32_t own_id, LogPosition newest_position,
                             const MemberReports& reports) {
  const auto get_priority = [&](uint32_t id) {
    const MemberReport& report = reports.at(id);
    return std::tuple(report.is_running, !report.is_damaged, !report.is_failing, report.position,
                      id);
  };
  return std::ranges::count_if(reports, [&](const auto& member) {
    return member.second.position < newest_position &&
           get_priority(member.first) > get_priority(own_id);
  });
}

// etcd asks its peers for their members before it answers that question itself, so members that
// start together wait for each other until a timeout. One starts ahead of the rest.
StartDecision DecideBootstrap(uint32_t own_id, const MemberReports& reports) {
  const auto first = std::ranges::find_if(reports, [own_id](const auto& member) {
    return member.first == own_id || !member.second.is_failing;
  });
  if (first->first != own_id && !first->second.is_running) {
    return {Action::kWait, fmt::format("allocator {} creates the store first", first->first)};
  }
  return {Action::kBootstrap, "no member has ever had a leader"};
}

// The leader sends its database to a member that lacks more than 5,000 entries.
constexpr uint64_t kMaxCatchUpEntryCount = 4000;

// As MayCopyDatabase(), and also for a short lag: after a restart, etcd sends no entry from before
// its last snapshot.
bool MayCopyFrom(const MemberReport& own, const MemberReport& source) {
  return source.is_running &&
         (own.position.index < source.snapshot_index || MayCopyDatabase(own, {{0, source}}));
}

// Whether a majority has databases of its own, and so can compare them once its members run.
bool CanCompareDatabases(size_t member_count, const MemberReports& reports) {
  const size_t database_count = std::ranges::count_if(reports, [&reports](const auto& entry) {
    const MemberReport& report = entry.second;
    const auto is_source = [&](const auto& other) { return MayCopyFrom(report, other.second); };
    return report.HasHadLeader() && (report.is_running || std::ranges::none_of(reports, is_source));
  });
  return database_count > member_count / 2;
}

}  // namespace

const MemberReports::value_type& FindNewestReport(const MemberReports& reports) {
  return *std::ranges::max_element(reports, {}, [](const auto& member) {
    return std::pair(member.second.position, member.second.is_running);
  });
}

StartDecision DecideStart(uint32_t own_id, size_t member_count, const MemberReports& reports) {
  const auto& [newest_id, newest] = FindNewestReport(reports);
  if (reports.at(own_id).is_damaged) {
    return {Action::kWait,
            "its log fails a CRC check, and is replaced once the other members have a quorum. If "
            "they cannot have one, empty the data directory or restore a backup"};
  }
  if (!newest.HasHadLeader()) {
    if (reports.size() < member_count ||
        std::ranges::any_of(reports, [](const auto& member) { return member.second.is_damaged; })) {
      return {Action::kWait, "a store is created only when every allocator has an empty directory"};
    }
    return DecideBootstrap(own_id, reports);
  }
  if (reports.at(own_id).position == newest.position) {
    return {Action::kJoin, "this member has the newest log"};
  }
  if (newest.is_running &&
      CountPrecedingMembers(own_id, newest.position, reports) < member_count / 2) {
    return {Action::kJoin, fmt::format("allocator {} runs with the newest log", newest_id)};
  }
  return {Action::kWait, fmt::format("allocator {} has a newer log and no quorum yet", newest_id)};
}

std::optional<uint32_t> FindElectableLaggingMember(uint32_t own_id, const MemberReports& reports) {
  const LogPosition newest_position = FindNewestReport(reports).second.position;
  if (reports.at(own_id).position == newest_position) return std::nullopt;
  std::vector<uint32_t> lagging_ids;
  for (const auto& [id, report] : reports) {
    if (report.position < newest_position && (report.is_running || id == own_id)) {
      lagging_ids.push_back(id);
    }
  }
  for (const uint32_t candidate_id : lagging_ids) {
    const std::set<uint64_t>& voter_ids = reports.at(candidate_id).voter_ids;
    const auto may_vote = [&](uint32_t id) {
      // A member that has just started on an empty directory has no ID in its log yet.
      return reports.at(id).member_id == 0 || voter_ids.contains(reports.at(id).member_id);
    };
    const size_t vote_count = std::ranges::count_if(lagging_ids, may_vote);
    if (voter_ids.contains(reports.at(candidate_id).member_id) &&
        vote_count > voter_ids.size() / 2) {
      return candidate_id;
    }
  }
  return std::nullopt;
}

bool MayCopyDatabase(const MemberReport& own, const MemberReports& reports) {
  return std::ranges::any_of(reports, [&own](const auto& entry) {
    return entry.second.is_running &&
           entry.second.position.index > own.position.index + kMaxCatchUpEntryCount;
  });
}

absl::Status CheckNoDamagedSource(const MemberReport& own, const MemberReports& reports) {
  for (const auto& [id, other] : reports) {
    if (other.has_damaged_database && MayCopyFrom(own, other)) {
      return MakeError(
          absl::StatusCode::kUnavailable,
          "allocator {0} has a damaged record that this member could copy. Start a member with a "
          "recent log, or restart allocator {0} on an empty directory if another has the data, or "
          "restore a backup. `--trust-data-directory` on this allocator accepts the damage",
          id);
    }
  }
  return absl::OkStatus();
}

absl::Status CheckSourcesAreVerified(const MemberReport& own, size_t member_count,
                                     const MemberReports& reports) {
  CAPSULE_RETURN_IF_ERROR(CheckNoDamagedSource(own, reports));
  for (const auto& [id, other] : reports) {
    if (other.has_verified_database || !MayCopyFrom(own, other)) continue;
    // An allocator of release 0.2.0 reports no cluster ID, and keeps no checksums.
    if (!other.has_unverifiable_database && other.cluster_id != 0) {
      return MakeError(
          absl::StatusCode::kUnavailable,
          "allocator {} has not verified the database that this member could copy. If that lasts, "
          "a record may be changed or missing: start a member with a recent log. "
          "`--trust-data-directory` on this allocator accepts the database as it is",
          id);
    }
    if (CanCompareDatabases(member_count, reports)) {
      return MakeError(
          absl::StatusCode::kUnavailable,
          "allocator {} lacks checksums for the database that this member could copy, and the "
          "other members can form a quorum to compare it. If that lasts, repair them, or restart "
          "this allocator with `--trust-data-directory`, which accepts the database as it is",
          id);
    }
  }
  return absl::OkStatus();
}

}  // namespace capsule::store
