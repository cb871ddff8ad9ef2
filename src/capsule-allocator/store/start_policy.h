// Decides whether an etcd member may start while the other members have no quorum.
//
// Raft assumes that a disk forgets nothing. A member that starts on an empty or old directory can
// elect a lagging peer, which then overwrites acknowledged writes. A member cannot tell that its
// own directory is old, so every start needs evidence. This file does no I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "capsule/store.pb.h"
#include "store/raft_log.h"

namespace capsule::store {

struct MemberReport {
  bool is_running = false;
  // The last start failed, or the disk is too full for one.
  bool is_failing = false;
  // See LogSummary for the rest.
  LogPosition position;
  bool is_damaged = false;
  uint64_t cluster_id = 0;
  uint64_t member_id = 0;
  std::vector<LogCheckpoint> checkpoints{};
  // 0 while the member runs.
  uint64_t ledger_progress = 0;
  // See InitialCluster.
  std::string cluster_token{};
  proto::StoreLineage lineage{};
  std::set<uint64_t> voter_ids{};
  uint64_t commit_index = 0;
  // As the leader, this member sends its database to one that lacks this entry. The term is 0 if it
  // is unknown.
  LogPosition compacted_position{};
  // Its database is an unverified copy, or it has refused one. See store/member_process.h.
  bool needs_copy = false;
  // The operator lets this member vote with a copy that no majority can compare.
  bool trusts_copy = false;

  bool HasHadLeader() const { return position.term > kBootstrapTerm; }
};

// By allocator ID.
using MemberReports = std::map<uint32_t, MemberReport>;

struct StartDecision {
  enum class Action { kWait, kBootstrap, kJoin };
  Action action = Action::kWait;
  // For the operator.
  std::string reason;
};

// Of those with the newest log, one that runs if there is any. `reports` is not empty.
const MemberReports::value_type& FindNewestReport(const MemberReports& reports);

// The logs must be of one history.
// `reports` must be from all `member_count` voters. Otherwise the operator must have accepted the
// loss of what only the absent ones have.
//
// Every acknowledged write is on a majority of the disks, so the newest log has them all, unless a
// majority was lost. The members with that log may start. So may others, but fewer than a majority,
// so that every election includes a member with the newest log.
StartDecision DecideStart(uint32_t own_id, size_t member_count, const MemberReports& reports);

// A candidate counts votes among the voters of its own log, which may differ from those of the
// newest log. Returns an allocator that members without the newest log could elect by themselves
// once that of `own_id` runs. The report of `own_id` must have the member ID that it would run
// with.
std::optional<uint32_t> FindElectableLaggingMember(uint32_t own_id, const MemberReports& reports);

// Whether `own` may lack entries that a running member has discarded, so that it would get that
// member's database, or has an unverified copy already.
bool NeedsDatabaseCopy(const MemberReport& own, const MemberReports& reports);

// Without a quorum no majority can compare a copy, so only the operator can allow one.
absl::Status CheckCopyIsAllowed(const MemberReport& own, const MemberReports& reports);

}  // namespace capsule::store
