#include "store/log_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

namespace capsule::store {
namespace {

// Whether the log of `checkpoint` is known to have no entry of `term`.
bool SkipsTerm(const LogCheckpoint& checkpoint, uint64_t term) {
  return checkpoint.previous_term != 0 && checkpoint.previous_term < term &&
         term < checkpoint.position.term;
}

bool AreContradictory(const LogCheckpoint& left, const LogCheckpoint& right) {
  const auto [left_term, left_index] = left.position;
  const auto [right_term, right_index] = right.position;
  if (SkipsTerm(left, right_term) || SkipsTerm(right, left_term)) return true;
  if (left_index == right_index) return left_term != right_term || left.checksum != right.checksum;
  if (left_term != right_term) return (left_term < right_term) != (left_index < right_index);
  return left_index < right_index ? right.starts_term : left.starts_term;
}

uint64_t CountBranches(const MemberReport& report) {
  return report.lineage.dropped_count() + report.lineage.branch_ids_size();
}

// Compares the last ID of the shorter lineage with the ID at that index in the other.
HistoryMatch CompareCommonBranch(const MemberReport& left, const MemberReport& right) {
  const uint64_t common_count = std::min(CountBranches(left), CountBranches(right));
  if (common_count <= std::max(left.lineage.dropped_count(), right.lineage.dropped_count())) {
    return HistoryMatch::kUnknown;
  }
  const auto get_id = [common_count](const proto::StoreLineage& lineage) {
    return lineage.branch_ids(static_cast<int>(common_count - 1 - lineage.dropped_count()));
  };
  return get_id(left.lineage) == get_id(right.lineage) ? HistoryMatch::kSame
                                                       : HistoryMatch::kDifferent;
}

// For logs without a common checkpoint, where one lineage is a prefix of the other.
HistoryMatch CompareDisjointLogs(const MemberReport& left, const MemberReport& right) {
  const auto [older, newer] = std::ranges::minmax(left, right, {}, [](const MemberReport& report) {
    return std::pair(report.position, CountBranches(report));
  });
  if (CountBranches(older) > CountBranches(newer)) return HistoryMatch::kDifferent;
  // Its last start may have begun a fork. Of two running members, the later one has checked that.
  const bool may_have_forked =
      older.lineage.is_pending() && !(older.is_running && newer.is_running);
  return may_have_forked ? HistoryMatch::kUnknown : HistoryMatch::kSame;
}

// Absent unless the history of `candidate` is certainly the one to start.
std::optional<std::set<uint32_t>> ListLogsOutsideHistory(const MemberReport& candidate,
                                                         size_t member_count,
                                                         const MemberReports& reports) {
  std::set<uint32_t> foreign_ids;
  size_t same_count = 0;
  for (const auto& [id, report] : reports) {
    if (!report.HasHadLeader()) continue;
    const HistoryMatch match =
        &report == &candidate ? HistoryMatch::kSame : CompareHistories(candidate, report);
    if (match == HistoryMatch::kSame) {
      ++same_count;
    } else if (match == HistoryMatch::kUnknown && report.position > candidate.position) {
      return std::nullopt;
    } else {
      foreign_ids.insert(id);
    }
  }
  if (!foreign_ids.empty() && same_count <= member_count / 2) return std::nullopt;
  return foreign_ids;
}

}  // namespace

HistoryMatch CompareHistories(const MemberReport& left, const MemberReport& right) {
  if (left.cluster_id == 0 || right.cluster_id == 0) return HistoryMatch::kUnknown;
  if (left.cluster_id != right.cluster_id) return HistoryMatch::kDifferent;
  const HistoryMatch branch_match = CompareCommonBranch(left, right);
  if (branch_match == HistoryMatch::kDifferent) return HistoryMatch::kDifferent;
  bool is_same = false;
  for (const LogCheckpoint& left_checkpoint : left.checkpoints) {
    for (const LogCheckpoint& right_checkpoint : right.checkpoints) {
      if (AreContradictory(left_checkpoint, right_checkpoint)) return HistoryMatch::kDifferent;
      is_same |= left_checkpoint.position == right_checkpoint.position;
    }
  }
  if (is_same) return HistoryMatch::kSame;
  if (branch_match == HistoryMatch::kSame) return CompareDisjointLogs(left, right);
  const bool has_token = !left.cluster_token.empty() || !right.cluster_token.empty();
  const auto is_unused = [](const MemberReport& report) {
    return report.checkpoints.empty() && CountBranches(report) == 0;
  };
  return has_token && (is_unused(left) || is_unused(right)) ? HistoryMatch::kSame
                                                            : HistoryMatch::kUnknown;
}

absl::StatusOr<std::set<uint32_t>> FindForeignLogs(size_t member_count,
                                                   const MemberReports& reports) {
  std::vector<uint32_t> ids;
  for (const auto& [id, report] : reports) {
    if (report.HasHadLeader()) ids.push_back(id);
  }
  if (ids.empty()) return std::set<uint32_t>();
  for (const uint32_t candidate_id : ids) {
    const auto foreign_ids =
        ListLogsOutsideHistory(reports.at(candidate_id), member_count, reports);
    // A log that ends before a fork matches both branches.
    const auto has_contradiction = [&](uint32_t id) {
      return std::ranges::any_of(ids, [&](uint32_t other_id) {
        return !foreign_ids->contains(id) && !foreign_ids->contains(other_id) &&
               CompareHistories(reports.at(id), reports.at(other_id)) == HistoryMatch::kDifferent;
      });
    };
    if (foreign_ids && std::ranges::none_of(ids, has_contradiction)) return *foreign_ids;
  }
  return MakeError(
      absl::StatusCode::kUnavailable,
      "allocators {} may have the data of different stores, and no majority shows which "
      "is current. Restart each whose data is outdated on an empty directory",
      fmt::join(ids, ", "));
}

}  // namespace capsule::store
