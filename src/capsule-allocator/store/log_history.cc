#include "store/log_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

namespace capsule::store {
namespace {

bool AreContradictory(const LogCheckpoint& left, const LogCheckpoint& right) {
  const auto [left_term, left_index] = left.position;
  const auto [right_term, right_index] = right.position;
  if (left_index == right_index) return left_term != right_term || left.checksum != right.checksum;
  if (left_term != right_term) return (left_term < right_term) != (left_index < right_index);
  return left_index < right_index ? right.starts_term : left.starts_term;
}

// Absent unless the history of `candidate` is certainly the one to start.
std::optional<std::set<uint32_t>> ListLogsOutsideHistory(const MemberReport& candidate,
                                                         size_t member_count,
                                                         const MemberReports& reports) {
  std::set<uint32_t> foreign_ids;
  size_t same_count = 0;
  for (const auto& [id, report] : reports) {
    if (!report.HasHadLeader()) continue;
    // An allocator of release 0.2.0 reports no cluster ID, and starts by the positions alone.
    const HistoryMatch match =
        &report == &candidate || report.cluster_id == 0 || candidate.cluster_id == 0
            ? HistoryMatch::kSame
            : CompareHistories(candidate, report);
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
  bool is_same = !left.cluster_token.empty() || !right.cluster_token.empty();
  for (const LogCheckpoint& left_checkpoint : left.checkpoints) {
    for (const LogCheckpoint& right_checkpoint : right.checkpoints) {
      if (AreContradictory(left_checkpoint, right_checkpoint)) return HistoryMatch::kDifferent;
      is_same |= left_checkpoint.position == right_checkpoint.position;
    }
  }
  return is_same ? HistoryMatch::kSame : HistoryMatch::kUnknown;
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
