#include "replica/leader_balancer.h"

#include <spdlog/spdlog.h>

#include "allocator_limits/limits.h"

namespace capsule::replica {
namespace {

// More than an Ethernet frame.
constexpr size_t kHeartbeatPaddingBytes = 1500;

std::vector<uint32_t> ListReplicaIds(const Fleet& fleet) {
  std::vector<uint32_t> ids;
  ids.reserve(fleet.allocators.size());
  for (const AllocatorConfig& config : fleet.allocators) ids.push_back(config.id);
  return ids;
}

}  // namespace

LeaderBalancer::LeaderBalancer(asio::io_context& io_context, const Fleet& fleet,
                               const ReplicaBus& bus, LedgerHost& host,
                               const HeartbeatTable& heartbeats,
                               std::function<proto::ReplicaHeartbeat()> make_heartbeat,
                               StoreControl store)
    : fleet_(fleet),
      bus_(bus),
      runner_(host.runner()),
      heartbeats_(heartbeats),
      make_heartbeat_(std::move(make_heartbeat)),
      store_(std::move(store)),
      judge_(bus.own_id(), ListReplicaIds(fleet)) {
  SpawnTask(io_context, RepeatForever(kHeartbeatInterval, [this] { Tick(); }));
}

void LeaderBalancer::HandleHeartbeat(uint32_t sender_id, const proto::ReplicaHeartbeat& heartbeat) {
  judge_.HandleHeartbeat(sender_id, heartbeat);
  if (heartbeat.is_leading() && !judge_.IsDeposing(sender_id)) runner_.PostponeElection(sender_id);
  // The campaigns of the sender could lose each race against this replica's commits.
  if (runner_.GetLeader() == LeaderHint{bus_.own_id(), heartbeat.health().takeover_term()}) {
    runner_.TransferLeadership(sender_id);
  }
  const TimePoint now = Clock::now();
  for (const std::string& text : heartbeat.added_switch_addresses()) {
    const absl::StatusOr<Address> address = Address::Parse(text);
    if (address.ok()) reachability_.RecordAnnouncement(*address, now);
  }
  if (!heartbeat.is_ready_to_lead()) return;
  if (heartbeat.is_cut_off()) SendProbes(reachability_.ListAddresses());
  ready_replicas_[sender_id] = {now, heartbeat.reachable_switch_count(),
                                heartbeat.recent_answer_count(), heartbeat.declines_leadership()};
}

void LeaderBalancer::HandleReplicaProbe(Address sender, const proto::Probe& probe) {
  if (const auto id = bus_.FindReplicaId(sender)) judge_.HandleProbe(*id, probe.counter());
}

void LeaderBalancer::HandleCrash(uint32_t replica_id) {
  spdlog::warn("the process of allocator {} has ended", replica_id);
  ready_replicas_.erase(replica_id);
  runner_.HandleReplicaCrash(replica_id);
}

bool LeaderBalancer::HandleSwitchHeartbeat(Address sender, const proto::Heartbeat& heartbeat) {
  // A leader's own probes are frequent, so that packet loss does not make it step down.
  reachability_.RecordAnswer(sender, Clock::now());
  return heartbeat.probe().term() == 0;
}

std::optional<uint32_t> LeaderBalancer::FindBestCandidate() const {
  const auto get_order = [this](uint32_t id) {
    const ReadyReplica& replica = ready_replicas_.at(id);
    return std::tuple(-int64_t{replica.reachable_switch_count}, replica.declines_leadership,
                      GetElectionRank(fleet_, id));
  };
  std::optional<uint32_t> best_id;
  for (const auto& [id, replica] : ready_replicas_) {
    if (Clock::now() - replica.message_time <= kMaxReadyGap &&
        (!best_id || get_order(id) < get_order(*best_id))) {
      best_id = id;
    }
  }
  return best_id;
}

void LeaderBalancer::SendProbes(const std::vector<Address>& addresses) const {
  // No leader has term 0.
  proto::NodeMessage message;
  message.mutable_probe();
  for (const Address address : addresses) bus_.SendToNode(address, message);
}

void LeaderBalancer::ProbeSwitches(proto::ReplicaHeartbeat& heartbeat) {
  const TimePoint now = Clock::now();
  SendProbes(reachability_.TakeDueAddresses(now));
  // The leader does not probe unregistered switches, or those that have confirmed a cold start.
  // TransferIfCutOff would count them as silent between two rounds.
  if (runner_.IsLeading()) SendProbes(reachability_.ListQuietAddresses(now));
  for (const Address address : reachability_.ListAddedSwitches(now)) {
    heartbeat.add_added_switch_addresses(address.ToString());
  }
  reachable_switch_count_ = reachability_.CountReachableSwitches(now);
  heartbeat.set_reachable_switch_count(reachable_switch_count_);
}

void LeaderBalancer::JudgeLeader(proto::ReplicaHeartbeat& heartbeat, bool may_lead) {
  const LeaderHint leader = runner_.GetLeader();
  const TimePoint now = Clock::now();
  const LeaderJudge::Verdict verdict = judge_.Tick({
      .leader = leader,
      .is_leading = runner_.IsLeading(),
      .may_lead = may_lead,
      .reachable_switch_count =
          reachability_.CountReachableSwitches(now, kReachabilityTimeout + kReachabilitySettleTime),
      .tick_delay = now - std::exchange(tick_time_, now) - kHeartbeatInterval,
      .commit_times = runner_.GetCommitTimes(),
      .store = store_.get_health(),
  });
  if (verdict.fault) {
    spdlog::warn("taking over from allocator {}: {}", leader.replica_id.value_or(0),
                 DescribeFault(*verdict.fault));
  }
  store_.apply_verdict(verdict);
  if (verdict.deposed_id) runner_.HandleReplicaCrash(*verdict.deposed_id);
  const uint64_t probe_count = judge_.report().probe_count();
  for (uint64_t age = ReplicaLink::kProbesPerTick; age > 0; --age) {
    bus_.ProbeOtherReplicas(probe_count + 1 - age);
  }
  *heartbeat.mutable_health() = judge_.report();
  heartbeat.set_declines_leadership(judge_.DeclinesLeadership());
  heartbeat.mutable_padding()->resize(kHeartbeatPaddingBytes);
}

void LeaderBalancer::TransferToBetterReplica() {
  const std::optional<uint32_t> best_id = FindBestCandidate();
  const ReadyReplica best = best_id ? ready_replicas_.at(*best_id) : ReadyReplica();
  const bool is_behind = reachability_.UpdateComparison(best.reachable_switch_count, Clock::now());
  if (!best_id || !is_behind || runner_.GetLeader().replica_id != bus_.own_id()) return;
  spdlog::warn("handing over to allocator {}, which reaches more switches", *best_id);
  runner_.TransferLeadership(*best_id);
}

void LeaderBalancer::TransferIfCutOff(proto::ReplicaHeartbeat& heartbeat) {
  heartbeat.set_recent_answer_count(
      reachability_.CountReachableSwitches(Clock::now(), allocator::kReplicaIsolationTimeout));
  heartbeat.set_is_cut_off(runner_.IsLeading() && reachable_switch_count_ > 0 &&
                           2 * heartbeat.recent_answer_count() <= reachable_switch_count_);
  cut_off_tick_count_ = heartbeat.is_cut_off() ? cut_off_tick_count_ + 1 : 0;
  // The first tick may follow a pause.
  if (cut_off_tick_count_ < 2) return;
  std::optional<uint32_t> successor_id = FindReplicaWithRecentAnswers();
  if (!heartbeats_.HearsMajority() && !ready_replicas_.empty()) {
    successor_id = std::ranges::max_element(ready_replicas_, {}, [](const auto& entry) {
                     return entry.second.message_time;
                   })->first;
  }
  if (!successor_id) return;
  spdlog::warn("handing over to allocator {}: most switches have fallen silent", *successor_id);
  runner_.TransferLeadership(*successor_id);
  // That prevents the leadership's return, and a second attempt while all other nodes are down.
  reachability_.ForgetAnswers();
}

std::optional<uint32_t> LeaderBalancer::FindReplicaWithRecentAnswers() const {
  std::optional<uint32_t> best_id;
  for (const auto& [id, replica] : ready_replicas_) {
    if (Clock::now() - replica.message_time <= kMaxReadyGap &&
        2 * replica.recent_answer_count > reachable_switch_count_ &&
        !judge_.HasFaultyLink(bus_.own_id(), id) &&
        (!best_id || ready_replicas_.at(*best_id).declines_leadership)) {
      best_id = id;
    }
  }
  return best_id;
}

void LeaderBalancer::Tick() {
  proto::ReplicaMessage message;
  proto::ReplicaHeartbeat& heartbeat = *message.mutable_heartbeat() = make_heartbeat_();
  const bool may_lead = heartbeat.is_ready_to_lead() && !is_stopping_;
  heartbeat.set_is_ready_to_lead(runner_.TakeStoreSuccess() && may_lead);
  // The claim of a replica that can send but not receive would postpone its own replacement.
  heartbeat.set_is_leading(runner_.IsLeading() && heartbeats_.HearsMajority());
  ProbeSwitches(heartbeat);
  JudgeLeader(heartbeat, may_lead);
  TransferIfCutOff(heartbeat);
  bus_.SendToOtherReplicas(message);
  TransferToBetterReplica();
}

Task<void> LeaderBalancer::HandOverLeadership() {
  is_stopping_ = true;
  for (const TimePoint deadline = Clock::now() + kHandOverTimeout; Clock::now() < deadline;) {
    const std::optional<uint32_t> successor_id = FindBestCandidate();
    if (!successor_id || runner_.GetLeader().replica_id != bus_.own_id()) break;
    runner_.TransferLeadership(*successor_id);
    co_await SleepFor(allocator::kTickInterval);
  }
}

}  // namespace capsule::replica
