// Tells whether the Raft logs of two members belong to one history. This file does no I/O.
//
// A restore creates a new store, and a start from old disks forks one. Terms and indexes of two
// histories are not comparable, and Raft would let either overwrite the other.
#pragma once

#include <set>

#include "store/start_policy.h"

namespace capsule::store {

enum class HistoryMatch { kSame, kDifferent, kUnknown };

// Both logs must have had a leader. They are of one history if nothing in them contradicts the
// other, and they have a common entry or the newer one descends from the lineage of the older. For
// a member that has committed nothing, a cluster ID that comes from a cluster token is enough.
HistoryMatch CompareHistories(const MemberReport& left, const MemberReport& right);

// For a start without a quorum. Returns the allocators whose logs must take no part in it, because
// a majority of the `member_count` members has another history. Fails if the logs disagree and no
// majority shows which are current.
absl::StatusOr<std::set<uint32_t>> FindForeignLogs(size_t member_count,
                                                   const MemberReports& reports);

}  // namespace capsule::store
