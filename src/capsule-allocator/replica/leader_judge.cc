#include "replica/leader_judge.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <utility>

namespace capsule::replica {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// A tick is one kHeartbeatInterval.

// A transaction is late after this long, and stalled once later reads have passed the log in so
// many ticks. That leaves it time to be repeated after an etcd election.
constexpr Duration kLateCommitWait = milliseconds(200);
constexpr int64_t kOvertakingReadCount = 3;
// A loss notice waits for about ten syncs of the leader.
constexpr Duration kSlowSyncTime = milliseconds(40);
constexpr uint32_t kSlowSyncFactor = 5;
constexpr int64_t kSyncRequestTickCount = 15;
// So that two replicas rarely campaign at once.
constexpr int64_t kTicksPerRank = 3;
constexpr size_t kTickDelayHistoryLength = 100;
constexpr Duration kNormalTickDelay = milliseconds(20);
// A commit waits for about this many threads in turn.
constexpr int kTickDelayFactor = 10;
constexpr int64_t kMaxGraceTickCount = 50;
constexpr int64_t kTakeoverTickCount = 5;
constexpr int64_t kMinBackoffTickCount = 10;
constexpr int64_t kMaxBackoffTickCount = 640;
// A takeover within this time after a backoff doubles the next.
constexpr int64_t kBackoffMemoryTickCount = 20;
constexpr int64_t kDecliningTickCount = 600;
constexpr uint64_t kFirstColocationTickCount = 5;
// A member must have answered for this long before it takes etcd's leadership.
constexpr int64_t kMemberRecoveryTickCount = 20;

bool Contains(const google::protobuf::RepeatedField<uint32_t>& ids, uint32_t id) {
  return std::ranges::find(ids, id) != ids.end();
}

}  // namespace

std::string_view DescribeFault(LeaderJudge::Fault fault) {
  switch (fault) {
    case LeaderJudge::Fault::kStoreStalled:
      return "etcd's leader sends heartbeats and commits nothing";
    case LeaderJudge::Fault::kCommitsStalled:
      return "it commits nothing while the store works";
    case LeaderJudge::Fault::kLinks:
      return "its link to another allocator is cut, loses packets or drops large ones";
    case LeaderJudge::Fault::kSlowDisk:
      break;
  }
  return "its disk is slow";
}

LeaderJudge::LeaderJudge(uint32_t own_id, std::vector<uint32_t> replica_ids)
    : own_id_(own_id), replica_ids_(std::move(replica_ids)) {
  for (const uint32_t id : replica_ids_) {
    if (id != own_id) peers_[id];
  }
}

void LeaderJudge::HandleHeartbeat(uint32_t sender_id, const proto::ReplicaHeartbeat& heartbeat) {
  const auto entry = peers_.find(sender_id);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  peer.report = heartbeat.health();
  peer.reachable_switch_count = heartbeat.reachable_switch_count();
  peer.is_leading = heartbeat.is_leading();
  peer.link.HandleHeartbeat(peer.report.probe_count());
  const uint64_t term = peer.report.takeover_term();
  if (term == 0) return;
  other_takeover_tick_ = tick_;
  if (term == own_term_) declining_end_tick_ = tick_ + kDecliningTickCount;
  // After an attempt that fails, this replica may try at once.
  const bool has_succeeded = term < leader_.term && leader_.replica_id == sender_id;
  if (has_succeeded && std::exchange(deposed_term_, term) != term) StartBackoff();
}

void LeaderJudge::HandleProbe(uint32_t sender_id, uint64_t number) {
  const auto entry = peers_.find(sender_id);
  if (entry == peers_.end()) return;
  has_received_probe_ = true;
  entry->second.link.HandleProbe(number);
}

bool LeaderJudge::IsDeposing(uint32_t replica_id) const {
  return takeover_ && takeover_->leader.replica_id == replica_id;
}

LeaderJudge::Verdict LeaderJudge::Tick(const Observation& observation) {
  ++tick_;
  tick_delays_.push_back(observation.tick_delay);
  if (tick_delays_.size() > kTickDelayHistoryLength) tick_delays_.pop_front();
  ObserveLeader(observation.leader);
  ObserveMember(observation);
  UpdateReport(observation);
  Verdict verdict;
  verdict.leader_member_id = leader_member_id_;
  if (!takeover_) StartTakeoverIfDue(observation, verdict);
  if (takeover_) {
    ContinueTakeover(observation, verdict);
  } else if (IsProxyCampaignDue(observation)) {
    verdict.store_action = StoreAction::kCampaign;
  } else if (IsColocationDue(observation)) {
    verdict.store_action = StoreAction::kRequestLeadership;
  }
  report_.set_takeover_term(takeover_ ? takeover_->leader.term : 0);
  verdict.measures_syncs = std::ranges::any_of(
      replica_ids_, [this](uint32_t id) { return GetReport(id).requests_sync_times(); });
  return verdict;
}

void LeaderJudge::ObserveLeader(LeaderHint leader) {
  if (std::exchange(leader_, leader) == leader) return;
  if (leader.replica_id == own_id_) own_term_ = leader.term;
  overtaking_read_count_ = fault_tick_count_ = 0;
  colocation_tick_count_ = 0;
}

void LeaderJudge::ObserveMember(const Observation& observation) {
  const std::optional<store::MemberHealth>& member = observation.store.member;
  if (!member) return;
  if (member->has_leader) {
    const uint64_t previous_id = std::exchange(leader_member_id_, member->leader_member_id);
    if (previous_id != leader_member_id_) leader_member_tick_ = tick_;
  } else if (!member->is_leaderless && observation.is_leading && leader_member_id_ != 0) {
    colocation_start_tick_ = tick_ + kMemberRecoveryTickCount;
  }
}

void LeaderJudge::UpdateReport(const Observation& observation) {
  const std::optional<store::MemberHealth>& member = observation.store.member;
  report_.set_probe_count(report_.probe_count() + ReplicaLink::kProbesPerTick);
  report_.clear_healthy_peer_ids();
  report_.clear_faulty_peer_ids();
  for (auto& [id, peer] : peers_) {
    peer.link.Tick(has_received_probe_);
    if (peer.link.IsFaulty() || (member && member->unreachable_ids.contains(id))) {
      report_.add_faulty_peer_ids(id);
    } else if (peer.link.IsHealthy()) {
      report_.add_healthy_peer_ids(id);
    }
  }
  const CommitTimes times = observation.is_leading ? observation.commit_times : CommitTimes();
  report_.set_commit_wait_ms(times.wait / milliseconds(1));
  if (!member) return;
  report_.set_is_member_leaderless(member->is_leaderless);
  if (std::max(times.wait, times.latency) >= kSlowSyncTime) {
    sync_request_end_tick_ = tick_ + kSyncRequestTickCount;
  }
  // A member that does not lead etcd delays no commit, but may be about to.
  report_.set_requests_sync_times(observation.is_leading && member->has_leader &&
                                  (tick_ < sync_request_end_tick_ || !member->is_leader));
  report_.set_min_sync_time_us(member->min_sync_time / microseconds(1));
  report_.set_max_sync_time_us(member->max_sync_time / microseconds(1));
}

const proto::ReplicaHealth& LeaderJudge::GetReport(uint32_t replica_id) const {
  if (replica_id == own_id_) return report_;
  const auto peer = peers_.find(replica_id);
  return peer != peers_.end() && peer->second.link.IsFresh()
             ? peer->second.report
             : proto::ReplicaHealth::default_instance();
}

bool LeaderJudge::HasFaultyLink(uint32_t first_id, uint32_t second_id) const {
  // A replica that loses what it receives also sends irregularly, so its last report counts.
  const auto has_reported = [this](uint32_t reporter_id, uint32_t id) {
    if (reporter_id == own_id_) return Contains(report_.faulty_peer_ids(), id);
    const auto peer = peers_.find(reporter_id);
    return peer != peers_.end() && !peer->second.link.IsSilent() &&
           Contains(peer->second.report.faulty_peer_ids(), id);
  };
  return has_reported(first_id, second_id) || has_reported(second_id, first_id);
}

LeaderJudge::LinkCounts LeaderJudge::CountLinks(uint32_t leader_id) const {
  LinkCounts counts;
  for (const uint32_t id : replica_ids_) {
    if (Contains(report_.healthy_peer_ids(), id) &&
        Contains(GetReport(id).healthy_peer_ids(), own_id_)) {
      ++counts.own_healthy_count;
    }
    if (HasFaultyLink(own_id_, id)) ++counts.own_faulty_count;
    if (HasFaultyLink(leader_id, id)) ++counts.leader_faulty_count;
  }
  return counts;
}

bool LeaderJudge::HasSlowDisk(uint32_t replica_id) const {
  const uint32_t time_us = GetReport(replica_id).min_sync_time_us();
  const auto is_faster = [&](uint32_t id) {
    const uint32_t other_time_us = GetReport(id).max_sync_time_us();
    return other_time_us > 0 && other_time_us <= time_us / kSlowSyncFactor;
  };
  return microseconds(time_us) >= kSlowSyncTime && (replica_id == own_id_ || is_faster(own_id_)) &&
         2 * std::ranges::count_if(replica_ids_, is_faster) > std::ssize(replica_ids_);
}

std::optional<LeaderJudge::Fault> LeaderJudge::FindFault(const Observation& observation) {
  const uint64_t read_count = observation.store.logged_read_count;
  const bool has_read = std::exchange(logged_read_count_, read_count) != read_count;
  const std::optional<store::MemberHealth>& member = observation.store.member;
  if (!leader_.replica_id || !peers_.contains(*leader_.replica_id)) return std::nullopt;
  const uint32_t leader_id = *leader_.replica_id;
  const bool is_late = milliseconds(GetReport(leader_id).commit_wait_ms()) >= kLateCommitWait;
  overtaking_read_count_ = is_late ? overtaking_read_count_ + (has_read ? 1 : 0) : 0;
  const Peer& leader = peers_.at(leader_id);
  const LinkCounts counts = CountLinks(leader_id);
  if (!observation.may_lead || (member && !member->has_leader) ||
      2 * counts.own_faulty_count >= replica_ids_.size()) {
    return std::nullopt;
  }
  const bool is_leader_committing = leader.link.IsFresh() && leader.is_leading && !is_late;
  if (member && member->is_leader_stalled && !is_leader_committing) return Fault::kStoreStalled;
  // A leader whose member is part of the store only waits for a core, because it tries every
  // member.
  if (overtaking_read_count_ >= kOvertakingReadCount &&
      (!member || leader.report.is_member_leaderless())) {
    return Fault::kCommitsStalled;
  }

  // The leader still works, so this replica must be no worse in any respect.
  if (2 * (counts.own_healthy_count + 1) <= replica_ids_.size() ||
      (leader.link.IsFresh() &&
       leader.reachable_switch_count > observation.reachable_switch_count)) {
    return std::nullopt;
  }
  if (counts.leader_faulty_count > peers_.size() - counts.own_healthy_count) return Fault::kLinks;
  if (HasSlowDisk(leader_id) && counts.own_faulty_count <= counts.leader_faulty_count) {
    return Fault::kSlowDisk;
  }
  return std::nullopt;
}

int64_t LeaderJudge::CountGraceTicks() const {
  // The third longest, so that a single pause does not count.
  std::array<Duration, 3> delays{};
  std::ranges::partial_sort_copy(tick_delays_, delays, std::greater());
  return std::clamp<int64_t>(
      kTickDelayFactor * (delays.back() - kNormalTickDelay) / kHeartbeatInterval, 0,
      kMaxGraceTickCount);
}

void LeaderJudge::StartTakeoverIfDue(const Observation& observation, Verdict& verdict) {
  const std::optional<Fault> fault = FindFault(observation);
  fault_tick_count_ = fault ? fault_tick_count_ + 1 : 0;
  if (!fault || tick_ < backoff_end_tick_ || IsOtherTakingOver()) return;
  const int64_t rank = std::count_if(replica_ids_.begin(), std::ranges::find(replica_ids_, own_id_),
                                     [this](uint32_t id) { return id != leader_.replica_id; });
  // After a pause, the first tick may precede the messages that waited.
  const int64_t min_tick_count = fault == Fault::kStoreStalled ? 1 : 2;
  if (fault_tick_count_ < min_tick_count + rank * kTicksPerRank + CountGraceTicks()) return;
  const std::optional<store::MemberHealth>& member = observation.store.member;
  takeover_ = {leader_, *fault, tick_, member ? member->leader_member_id : 0};
  verdict.fault = fault;
}

void LeaderJudge::ContinueTakeover(const Observation& observation, Verdict& verdict) {
  const int64_t age = tick_ - takeover_->start_tick;
  const bool is_pending = leader_ == takeover_->leader;
  if (age >= kTakeoverTickCount || (!is_pending && leader_.replica_id != own_id_)) {
    deposed_term_ = std::exchange(takeover_, std::nullopt)->leader.term;
    fault_tick_count_ = 0;
    return StartBackoff();
  }
  if (is_pending) verdict.deposed_id = leader_.replica_id;
  const std::optional<store::MemberHealth>& member = observation.store.member;
  if (!member || member->is_leader || age % 2 != 0) return;
  // A campaign fails if the member lacks the newest entry, which a handover waits for.
  const bool can_hand_over = member->leader_member_id != takeover_->leader_member_id ||
                             (age == 0 && takeover_->fault != Fault::kStoreStalled);
  verdict.store_action = can_hand_over ? StoreAction::kRequestLeadership : StoreAction::kCampaign;
}

// A member that has timed out cannot be told to campaign, and the others refuse its own attempts
// while they hear a lossy leader now and then. So one of those campaigns instead.
bool LeaderJudge::IsProxyCampaignDue(const Observation& observation) {
  const std::optional<store::MemberHealth>& member = observation.store.member;
  if (!member || !member->has_leader || member->is_leader || own_term_ == leader_.term ||
      proxy_campaign_term_ == leader_.term || !leader_.replica_id) {
    return false;
  }
  // A leader that is younger than a takeover may be its result. The successor's member has no
  // leader during its own election too, and the report of that can arrive after it has won.
  if (tick_ - leader_member_tick_ <= kTakeoverTickCount) return false;
  const bool is_needed = std::ranges::any_of(peers_, [this](const auto& entry) {
    const proto::ReplicaHealth& report = GetReport(entry.first);
    return report.takeover_term() == leader_.term && report.is_member_leaderless();
  });
  if (is_needed) proxy_campaign_term_ = leader_.term;
  return is_needed;
}

bool LeaderJudge::IsOtherTakingOver() const {
  return other_takeover_tick_ && tick_ - *other_takeover_tick_ <= kTicksPerRank;
}

void LeaderJudge::StartBackoff() {
  const bool is_repeat = tick_ < backoff_end_tick_ + kBackoffMemoryTickCount + kTakeoverTickCount;
  backoff_tick_count_ = std::clamp(is_repeat ? 2 * backoff_tick_count_ : 0, kMinBackoffTickCount,
                                   kMaxBackoffTickCount);
  backoff_end_tick_ = tick_ + backoff_tick_count_;
}

// Leading etcd too saves a round trip in each commit. A failed attempt pauses writes, so the time
// between two doubles within a term.
bool LeaderJudge::IsColocationDue(const Observation& observation) {
  const std::optional<store::MemberHealth>& member = observation.store.member;
  if (!observation.is_leading || !member || !member->is_current || IsOtherTakingOver() ||
      HasSlowDisk(own_id_) || tick_ < colocation_start_tick_) {
    return false;
  }
  ++colocation_tick_count_;
  return colocation_tick_count_ % kFirstColocationTickCount == 0 &&
         std::has_single_bit(colocation_tick_count_ / kFirstColocationTickCount) &&
         !member->is_leader;
}

}  // namespace capsule::replica
