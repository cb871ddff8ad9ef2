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

// Whether the log of `own` certainly has the entry at `source.compacted_position`. An uncommitted
// entry with that index may be of a deposed leader.
bool HasCompactedEntry(const MemberReport& own, const MemberReport& source) {
  const auto [term, index] = source.compacted_position;
  return own.commit_index >= index ||
         (own.position.index >= index &&
          (own.position.term == term || own.position.term >= source.position.term));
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

bool NeedsDatabaseCopy(const MemberReport& own, const MemberReports& reports) {
  return own.needs_copy || std::ranges::any_of(reports, [&own](const auto& entry) {
           return entry.second.is_running && !HasCompactedEntry(own, entry.second);
         });
}

absl::Status CheckCopyIsAllowed(const MemberReport& own, const MemberReports& reports) {
  if (own.trusts_copy || !NeedsDatabaseCopy(own, reports)) return absl::OkStatus();
  return MakeError(
      absl::StatusCode::kUnavailable,
      "it needs a copy of the database, which only a quorum of the other members can verify. If "
      "they cannot form one, restart this allocator with `--trust-data-directory`, which copies "
      "the database of allocator {} unverified, or restore a backup",
      FindNewestReport(reports).first);
}

}  // namespace capsule::store
