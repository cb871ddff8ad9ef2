// Decides when a leader that still runs must give up the ledger and etcd, and when etcd's
// leadership follows the ledger's. This file does no I/O.
//
// A faulty leader may be unable to commit or to be heard, so the successor decides. Each Fault is a
// comparison that the successor wins by a wide margin: a store, a host or a network that is slow
// for every replica moves nothing. See journal/leader-judge.md.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "capsule/ledger.pb.h"
#include "replica/leader_hint.h"
#include "replica/replica_link.h"
#include "store/member_health.h"

namespace capsule::replica {

struct StoreHealth {
  // Absent with an external etcd.
  std::optional<store::MemberHealth> member;
  // This replica's reads that have passed through the Raft log.
  uint64_t logged_read_count = 0;
};

struct CommitTimes {
  // Of the transaction in flight.
  Duration wait{};
  // Of the last one that has ended.
  Duration latency{};
};

class LeaderJudge {
 public:
  enum class Fault {
    // etcd's leader sends heartbeats and commits nothing.
    kStoreStalled,
    // The store commits for this replica, and the ledger's leader is cut off from it.
    kCommitsStalled,
    // The leader has more faulty links to other replicas than this one.
    kLinks,
    kSlowDisk,
  };

  enum class StoreAction {
    kNone,
    // Ask etcd's leader to hand over to this replica's member.
    kRequestLeadership,
    // Start an etcd election.
    kCampaign,
  };

  struct Observation {
    LeaderHint leader;
    // This replica accepts requests as the leader.
    bool is_leading = false;
    // Its store member serves, and it is not shutting down.
    bool may_lead = false;
    // The switches that have answered it within a longer time than the leader's count covers.
    uint32_t reachable_switch_count = 0;
    // How much later than one heartbeat interval this tick follows the last.
    Duration tick_delay{};
    CommitTimes commit_times;
    StoreHealth store;
  };

  struct Verdict {
    // Set in the first tick of a takeover.
    std::optional<Fault> fault;
    // Campaign against this leader now.
    std::optional<uint32_t> deposed_id;
    StoreAction store_action = StoreAction::kNone;
    // A campaign is void once this replica's member follows another leader than this one.
    uint64_t leader_member_id = 0;
    bool measures_syncs = false;
  };

  // `replica_ids` includes `own_id`, and is in the order of preference.
  LeaderJudge(uint32_t own_id, std::vector<uint32_t> replica_ids);

  void HandleHeartbeat(uint32_t sender_id, const proto::ReplicaHeartbeat& heartbeat);
  void HandleProbe(uint32_t sender_id, uint64_t number);
  // Call it in each heartbeat interval. Then send report() and the probes up to its `probe_count`.
  Verdict Tick(const Observation& observation);

  const proto::ReplicaHealth& report() const { return report_; }
  // This replica is taking over from `replica_id`, whose claims must not postpone that.
  bool IsDeposing(uint32_t replica_id) const;
  // Either of the two replicas reports that.
  bool HasFaultyLink(uint32_t first_id, uint32_t second_id) const;
  // Another replica has recently taken over from this one.
  bool DeclinesLeadership() const { return tick_ < declining_end_tick_; }

 private:
  struct Peer {
    ReplicaLink link;
    proto::ReplicaHealth report;
    uint32_t reachable_switch_count = 0;
    bool is_leading = false;
  };
  struct Takeover {
    LeaderHint leader;
    Fault fault;
    int64_t start_tick = 0;
    // Of etcd's leader at that time.
    uint64_t leader_member_id = 0;
  };
  // Of the links of one replica to the others.
  struct LinkCounts {
    size_t own_healthy_count = 0;
    size_t own_faulty_count = 0;
    size_t leader_faulty_count = 0;
  };

  void ObserveLeader(LeaderHint leader);
  void ObserveMember(const Observation& observation);
  void UpdateReport(const Observation& observation);
  // The report of this replica, or of one that it has just heard. Otherwise an empty one.
  const proto::ReplicaHealth& GetReport(uint32_t replica_id) const;
  LinkCounts CountLinks(uint32_t leader_id) const;
  // Most replicas sync much faster than `replica_id`, and so does this one unless it is that.
  bool HasSlowDisk(uint32_t replica_id) const;
  std::optional<Fault> FindFault(const Observation& observation);
  // Whatever delays this replica may delay the leader too, so a fault must last longer then.
  int64_t CountGraceTicks() const;
  void StartTakeoverIfDue(const Observation& observation, Verdict& verdict);
  void ContinueTakeover(const Observation& observation, Verdict& verdict);
  bool IsProxyCampaignDue(const Observation& observation);
  bool IsOtherTakingOver() const;
  // A fault that follows the leadership, such as its load, then moves it ever more rarely.
  void StartBackoff();
  bool IsColocationDue(const Observation& observation);

  const uint32_t own_id_;
  const std::vector<uint32_t> replica_ids_;
  std::map<uint32_t, Peer> peers_;
  proto::ReplicaHealth report_;
  int64_t tick_ = 0;
  LeaderHint leader_;
  // The last leader that this replica's member has had, and since when.
  uint64_t leader_member_id_ = 0;
  int64_t leader_member_tick_ = 0;
  // Until then a firewall may be dropping the datagrams between all replicas.
  bool has_received_probe_ = false;
  uint64_t logged_read_count_ = 0;
  // The ticks with a logged read since the leader's transaction became late.
  int64_t overtaking_read_count_ = 0;
  // Of the last ticks, oldest first.
  std::deque<Duration> tick_delays_;
  // The last ticks in a row with a fault.
  int64_t fault_tick_count_ = 0;
  std::optional<Takeover> takeover_;
  // When another replica was last seen to take over.
  std::optional<int64_t> other_takeover_tick_;
  // The last that this replica has led, and the last whose takeover has started a backoff.
  uint64_t own_term_ = 0;
  uint64_t deposed_term_ = 0;
  // The last in which IsProxyCampaignDue() was true.
  uint64_t proxy_campaign_term_ = 0;
  int64_t backoff_tick_count_ = 0;
  int64_t backoff_end_tick_ = 0;
  int64_t declining_end_tick_ = 0;
  int64_t sync_request_end_tick_ = 0;
  // Of this term, those in which this replica's member could have led etcd.
  uint64_t colocation_tick_count_ = 0;
  int64_t colocation_start_tick_ = 0;
};

std::string_view DescribeFault(LeaderJudge::Fault fault);

}  // namespace capsule::replica
