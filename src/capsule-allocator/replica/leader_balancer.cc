#include "replica/leader_balancer.h"

#include <spdlog/spdlog.h>

#include "allocator_limits/limits.h"

namespace capsule::replica {

LeaderBalancer::LeaderBalancer(asio::io_context& io_context, const Fleet& fleet,
                               const ReplicaBus& bus, CellHost& host,
                               const HeartbeatTable& heartbeats,
                               std::function<proto::ReplicaHeartbeat()> make_heartbeat)
    : fleet_(fleet),
      bus_(bus),
      host_(host),
      heartbeats_(heartbeats),
      make_heartbeat_(std::move(make_heartbeat)) {
  SpawnTask(io_context, RepeatForever(kHeartbeatInterval, [this] { Tick(); }));
}

void LeaderBalancer::HandleHeartbeat(uint32_t sender_id, const proto::ReplicaHeartbeat& heartbeat) {
  for (const uint32_t cell : heartbeat.led_cells()) {
    if (cell < fleet_.cell_count) host_.GetCell(cell).PostponeElection(sender_id);
  }
  const TimePoint now = Clock::now();
  for (const std::string& text : heartbeat.added_switch_addresses()) {
    const absl::StatusOr<Address> address = Address::Parse(text);
    if (address.ok()) reachability_.RecordAnnouncement(*address, now);
  }
  if (!heartbeat.is_ready_to_lead()) return;
  for (const uint32_t cell : heartbeat.silent_cells())
    SendProbes(reachability_.ListAddresses(cell));
  ReadyPeriod& period = ready_periods_[sender_id];
  if (now - std::exchange(period.last_message_time, now) > kMaxReadyGap) period.start_time = now;
  period.recent_answer_counts.assign(heartbeat.recent_answer_counts().begin(),
                                     heartbeat.recent_answer_counts().end());
  period.declined_cells = heartbeat.declined_cells();
  period.reachable_switch_counts.assign(heartbeat.reachable_switch_counts().begin(),
                                        heartbeat.reachable_switch_counts().end());
}

void LeaderBalancer::HandleCrash(uint32_t replica_id) {
  spdlog::warn("the process of allocator {} has ended", replica_id);
  ready_periods_.erase(replica_id);
  for (uint32_t cell = 0; cell < fleet_.cell_count; ++cell) {
    host_.GetCell(cell).HandleReplicaCrash(replica_id);
  }
}

bool LeaderBalancer::HandleSwitchHeartbeat(Address sender, const proto::Heartbeat& heartbeat) {
  // A leader's own probes are frequent, so that packet loss does not make it give up its cell.
  reachability_.RecordAnswer(sender, heartbeat, Clock::now());
  return heartbeat.probe().term() == 0;
}

uint32_t LeaderBalancer::GetReachableSwitchCount(uint32_t replica_id, uint32_t cell) const {
  const std::vector<uint32_t>& counts = ready_periods_.at(replica_id).reachable_switch_counts;
  return cell < counts.size() ? counts[cell] : reachable_switch_counts_[cell];
}

std::optional<uint32_t> LeaderBalancer::FindBestCandidate(uint32_t cell,
                                                          Duration min_ready_time) const {
  const auto get_order = [&](uint32_t id) {
    return std::tuple(-int64_t{GetReachableSwitchCount(id, cell)}, DeclinesCell(id, cell),
                      GetElectionRank(fleet_, id, cell));
  };
  const TimePoint now = Clock::now();
  std::optional<uint32_t> best_id;
  for (const auto& [id, period] : ready_periods_) {
    // Its fleet file lacks the cell. Release 0.2.0 sends no counts.
    const size_t cell_count = period.reachable_switch_counts.size();
    if (cell_count > 0 && cell >= cell_count) continue;
    if (now - period.last_message_time <= kMaxReadyGap &&
        now - period.start_time >= min_ready_time &&
        (!best_id || get_order(id) < get_order(*best_id))) {
      best_id = id;
    }
  }
  return best_id;
}

std::optional<uint32_t> LeaderBalancer::ChooseSuccessor(uint32_t cell,
                                                        Duration min_ready_time) const {
  if (host_.GetLeader(cell).replica_id != bus_.own_id()) return std::nullopt;
  return FindBestCandidate(cell, min_ready_time);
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
  // A cell's leader does not probe unregistered switches, or those that have confirmed a cold
  // start. TransferCellsIfCutOff would count them as silent between two rounds.
  for (const uint32_t cell : host_.ListLedCells()) {
    SendProbes(reachability_.ListQuietAddresses(cell, now));
  }
  for (const Address address : reachability_.ListAddedSwitches(now)) {
    heartbeat.add_added_switch_addresses(address.ToString());
  }
  reachable_switch_counts_ = reachability_.CountReachableSwitches(now);
  heartbeat.mutable_reachable_switch_counts()->Assign(reachable_switch_counts_.begin(),
                                                      reachable_switch_counts_.end());
}

void LeaderBalancer::TransferUnreachableCells() {
  for (uint32_t cell = 0; cell < fleet_.cell_count; ++cell) {
    const std::optional<uint32_t> best_id = FindBestCandidate(cell, Duration::zero());
    if (!best_id || GetReachableSwitchCount(*best_id, cell) <= reachable_switch_counts_[cell]) {
      isolated_tick_counts_[cell] = 0;
    } else if (++isolated_tick_counts_[cell] * kHeartbeatInterval >= kReachabilitySettleTime) {
      host_.GetCell(cell).TransferLeadership(*best_id);
    }
    // An election takes no account of declined cells.
    if (best_id && host_.GetCell(cell).DeclinesLeadership() && !DeclinesCell(*best_id, cell) &&
        GetReachableSwitchCount(*best_id, cell) >= reachable_switch_counts_[cell]) {
      host_.GetCell(cell).TransferLeadership(*best_id);
    }
  }
}

void LeaderBalancer::TransferCellsIfCutOff(proto::ReplicaHeartbeat& heartbeat) {
  const std::vector<uint32_t> answer_counts =
      reachability_.CountReachableSwitches(Clock::now(), allocator::kReplicaIsolationTimeout);
  heartbeat.mutable_recent_answer_counts()->Assign(answer_counts.begin(), answer_counts.end());
  for (uint32_t cell = 0; cell < fleet_.cell_count; ++cell) {
    const bool is_cut_off = host_.GetCell(cell).IsLeading() && reachable_switch_counts_[cell] > 0 &&
                            2 * answer_counts[cell] <= reachable_switch_counts_[cell];
    int64_t& tick_count = cut_off_tick_counts_[cell];
    tick_count = is_cut_off ? tick_count + 1 : 0;
    if (is_cut_off) heartbeat.add_silent_cells(cell);
    // The first tick may follow a pause.
    if (tick_count < 2) continue;
    std::optional<uint32_t> successor_id = FindReplicaWithRecentAnswers(cell);
    if (!heartbeats_.HearsMajority() && !ready_periods_.empty()) {
      successor_id = std::ranges::max_element(ready_periods_, {}, [](const auto& entry) {
                       return entry.second.last_message_time;
                     })->first;
    }
    if (!successor_id) continue;
    host_.GetCell(cell).TransferLeadership(*successor_id);
    // That prevents the cell's return, and a second attempt while all other nodes are down.
    reachability_.ForgetAnswers(cell);
  }
}

std::optional<uint32_t> LeaderBalancer::FindReplicaWithRecentAnswers(uint32_t cell) const {
  std::optional<uint32_t> best_id;
  for (const auto& [id, period] : ready_periods_) {
    if (Clock::now() - period.last_message_time <= kMaxReadyGap &&
        cell < period.recent_answer_counts.size() &&
        2 * period.recent_answer_counts[cell] > reachable_switch_counts_[cell] &&
        (!best_id || DeclinesCell(*best_id, cell))) {
      best_id = id;
    }
  }
  return best_id;
}

bool LeaderBalancer::DeclinesCell(uint32_t replica_id, uint32_t cell) const {
  return std::ranges::count(ready_periods_.at(replica_id).declined_cells, cell) > 0;
}

void LeaderBalancer::Tick() {
  proto::ReplicaMessage message;
  *message.mutable_heartbeat() = make_heartbeat_();
  const bool is_ready =
      host_.TakeStoreSuccess() && message.heartbeat().is_ready_to_lead() && !is_stopping_;
  message.mutable_heartbeat()->set_is_ready_to_lead(is_ready);
  // The claims of a replica that can send but not receive would postpone its own replacement.
  if (heartbeats_.HearsMajority()) {
    const std::vector<uint32_t> cells = host_.ListLedCells();
    message.mutable_heartbeat()->mutable_led_cells()->Assign(cells.begin(), cells.end());
  }
  for (uint32_t cell = 0; cell < fleet_.cell_count; ++cell) {
    if (!host_.GetCell(cell).DeclinesLeadership()) continue;
    message.mutable_heartbeat()->add_declined_cells(cell);
  }
  ProbeSwitches(*message.mutable_heartbeat());
  TransferCellsIfCutOff(*message.mutable_heartbeat());
  bus_.SendToOtherReplicas(message);
  TransferUnreachableCells();
  // A transfer pauses the cell's changes, and with one cell there is no load to spread.
  if (!is_ready || fleet_.cell_count == 1 || Clock::now() < next_transfer_time_) return;
  for (uint32_t cell = 0; cell < fleet_.cell_count; ++cell) {
    const std::optional<uint32_t> successor_id = ChooseSuccessor(cell, kMinStableTime);
    // Without counts, it is unknown whether the successor's fleet file has the cell.
    if (successor_id && GetElectionRank(fleet_, *successor_id, cell) == 0 &&
        !ready_periods_.at(*successor_id).reachable_switch_counts.empty() &&
        !DeclinesCell(*successor_id, cell) &&
        GetReachableSwitchCount(*successor_id, cell) >= reachable_switch_counts_[cell]) {
      next_transfer_time_ = Clock::now() + kCellTransferInterval;
      return host_.GetCell(cell).TransferLeadership(*successor_id);
    }
  }
}

Task<void> LeaderBalancer::HandOverCells() {
  is_stopping_ = true;
  const TimePoint deadline = Clock::now() + kHandOverTimeout;
  for (bool leads_cell = true; leads_cell && Clock::now() < deadline;) {
    leads_cell = false;
    for (uint32_t cell = 0; cell < fleet_.cell_count; ++cell) {
      const std::optional<uint32_t> successor_id = ChooseSuccessor(cell, Duration::zero());
      if (successor_id) host_.GetCell(cell).TransferLeadership(*successor_id);
      leads_cell |= successor_id.has_value();
    }
    co_await SleepFor(allocator::kTickInterval);
  }
}

}  // namespace capsule::replica
