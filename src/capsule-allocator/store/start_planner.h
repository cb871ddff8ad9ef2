// Collects the evidence on which an etcd member may start, and prepares its directory for that.
//
// The member starts when the others commit a write without it, or else when every member has
// reported its log and DecideStart() allows. In both cases its log must belong to the store's
// history. docs/store.md describes the cases.
#pragma once

#include <set>

#include "store/cluster_admin.h"
#include "store/supervisor_options.h"

namespace capsule::store {

// The supervisor's thread only.
class StartPlanner {
 public:
  struct Attempt {
    MemberReport own_report;
    Duration time_waited{};
    // Not empty: how etcd has rejected the member's data.
    std::string data_error;
    // The operator's trust covers the first start only.
    bool has_served = false;
    // `data_error` comes from the comparison with the other members.
    bool has_damaged_records = false;
  };

  struct Plan {
    InitialCluster cluster;
    // The other members have one, and so can verify a copy of the database.
    bool has_quorum = false;
    // With an empty directory, the member gets such a copy.
    bool is_log_compacted = false;
  };

  StartPlanner(const SupervisorOptions& options, ClusterAdmin& admin)
      : options_(options), admin_(admin) {}

  // An error is the reason to wait. ALREADY_EXISTS: another host has replaced this allocator.
  absl::StatusOr<Plan> PlanStart(const Attempt& attempt);

  // Those of the allocators that were absent at a start under trust_data_directory. Their logs may
  // contradict what the others commit from now on.
  absl::Status RemoveAbsentMembers();

  // For a running member whose store is outdated: the allocator that has returned with newer data.
  std::optional<uint32_t> FindSupersedingAllocator();

 private:
  struct MemberObservation {
    // An encoded MemberListResponse.
    std::string members;
    // Since when every attempt has fetched `members`.
    TimePoint start_time;
  };

  absl::StatusOr<InitialCluster> PlanStartWithQuorum(const Attempt& attempt,
                                                     const MemberReports& reports);
  // Why the own log cannot join the running store. Empty: it can.
  absl::StatusOr<std::string> FindDefect(const Attempt& attempt, const MemberReports& reports,
                                         const etcdserverpb::MemberListResponse& list);
  // Fails while the own log may be the only one with acknowledged writes.
  absl::Status CheckLogIsDispensable(const MemberReport& own_report);
  absl::StatusOr<InitialCluster> PlanStartWithoutQuorum(const Attempt& attempt,
                                                        MemberReports reports);
  // The members according to the newest log, once its member runs. Empty before that.
  absl::StatusOr<etcdserverpb::MemberListResponse> FetchNewestMembers(const MemberReports& reports);
  // While etcd replays its log, it lists the members of an earlier time. Fails until the result of
  // FetchNewestMembers() has been the same for kQuorumDelay.
  absl::Status CheckMembersAreStable() const;
  // Fails if a start could lead to an election in which no member with the newest log votes.
  absl::Status CheckNoLaggingMajority(MemberReports reports,
                                      const etcdserverpb::MemberListResponse& list) const;
  bool IsVoter(uint32_t id, const MemberReport& report,
               const etcdserverpb::MemberListResponse& list) const;
  absl::StatusOr<InitialCluster> PlanStartAmongVoters(const Attempt& attempt,
                                                      MemberReports reports);
  std::string GetPeerUrl(uint32_t id) const;

  const SupervisorOptions& options_;
  ClusterAdmin& admin_;
  std::set<std::string> absent_peer_urls_;
  // Since when the others have had a quorum without interruption.
  std::optional<TimePoint> quorum_time_;
  // Of the current attempt and the one before it. Absent if that attempt fetched no members.
  std::optional<MemberObservation> observation_;
  std::optional<MemberObservation> previous_observation_;
};

}  // namespace capsule::store
