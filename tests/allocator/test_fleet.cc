#include "allocator/test_fleet.h"

#include <absl/status/status.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

constexpr uint32_t kReplicaBaseIp = 0x0a000010;
// As SimulatedSwitch numbers them.
constexpr uint32_t kSwitchBaseIp = 0x0a000100;
constexpr int64_t kSliceWords = 4096;
constexpr int64_t kUnixTimeOffsetMs = 1'800'000'000'000;

}  // namespace

Address TestFleet::GetReplicaAddress(uint32_t replica_id) {
  return {kReplicaBaseIp + replica_id, 2};
}

TestFleet::TestFleet(FleetShape shape)
    : shape_(shape),
      replicas_(kReplicaCount),
      switches_(shape.cell_count * shape.switches_per_cell) {
  for (SwitchId switch_id = 1; switch_id <= switches_.size(); ++switch_id) {
    RestartSwitch(switch_id);
    Switch& node = GetSwitch(switch_id);
    node.spec.set_id(switch_id);
    node.spec.set_cell((switch_id - 1) / shape.switches_per_cell);
    node.spec.set_rack((switch_id - 1) / shape.switches_per_rack);
    node.spec.set_node_address(node.process->peer().node_address());
    node.spec.set_data_address(node.process->peer().data_address());
  }
  for (uint32_t replica_id = 1; replica_id <= kReplicaCount; ++replica_id) {
    RestartReplica(replica_id);
  }
}

void TestFleet::Step() {
  now_ += kStepDuration;
  const auto advance_clock = [](Node& node) {
    node.now += std::chrono::duration_cast<Duration>(kStepDuration * node.clock_rate);
  };
  std::ranges::for_each(replicas_, advance_clock);
  std::ranges::for_each(switches_, advance_clock);
  SendAttempts();
  for (uint32_t replica_id = 1; replica_id <= kReplicaCount; ++replica_id) StepReplica(replica_id);
  for (Switch& node : switches_) StepSwitch(node);
  while (!in_transit_.empty() && in_transit_.begin()->first <= now_) {
    in_transit_.extract(in_transit_.begin()).mapped()();
  }
}

int64_t TestFleet::GetUnixTimeMs() const {
  return kUnixTimeOffsetMs + now_.time_since_epoch() / std::chrono::milliseconds(1);
}

void TestFleet::Transmit(const Node* sender, Node& recipient,
                         const std::function<void()>& delivery) {
  const std::vector<Duration> delays = sender != nullptr && draw_link_delays
                                           ? draw_link_delays(*sender, recipient)
                                           : std::vector<Duration>(1);
  for (const Duration delay : delays) {
    in_transit_.emplace(now_ + delay,
                        [&recipient, delivery] { recipient.inbox.push_back(delivery); });
  }
}

void TestFleet::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool TestFleet::RunUntil(const std::function<bool()>& predicate, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout; !predicate(); Step()) {
    if (now_ >= deadline) return false;
  }
  return true;
}

std::shared_ptr<Call> TestFleet::Submit(proto::LedgerRequest request) {
  // As the front end does with its fleet file.
  if (request.has_recover()) {
    for (const Switch& node : switches_)
      *request.mutable_recovery_step()->add_switches() = node.spec;
  }
  auto call = std::make_shared<Call>(Call{std::move(request), std::nullopt});
  attempts_[++last_handle_] = {.call = call};
  return call;
}

std::shared_ptr<Call> TestFleet::SubmitTo(uint32_t replica_id, proto::LedgerRequest request) {
  std::shared_ptr<Call> call = Submit(std::move(request));
  Attempt& attempt = attempts_.at(last_handle_);
  attempt.replica_id = replica_id;
  attempt.retries = false;
  Replica& replica = GetReplica(replica_id);
  replica.authority->HandleRequest(replica.now, last_handle_, call->request);
  return call;
}

std::optional<uint32_t> TestFleet::FindLeader() {
  std::optional<uint32_t> leader_id;
  uint64_t term = 0;
  for (uint32_t replica_id = 1; replica_id <= kReplicaCount; ++replica_id) {
    const Replica& replica = GetReplica(replica_id);
    if (!replica.authority || replica.is_paused) continue;
    if (replica.authority->IsLeader() && replica.authority->GetTerm() > term) {
      leader_id = replica_id;
      term = replica.authority->GetTerm();
    }
  }
  return leader_id;
}

void TestFleet::KillReplica(uint32_t replica_id) {
  // Every second kill is a loss of power, which leaves no evidence.
  if ((GetReplica(replica_id).kill_count + replica_id) % 2 == 0) {
    SendToOtherReplicas(GetReplica(replica_id), [replica_id](Authority& other, TimePoint now) {
      other.HandleReplicaCrash(now, replica_id);
    });
  }
  Replica& replica = GetReplica(replica_id);
  const uint64_t kill_count = replica.kill_count + 1;
  replica = {};
  replica.kill_count = kill_count;
  for (auto& [handle, attempt] : attempts_) {
    if (attempt.retries && attempt.replica_id == replica_id) attempt.replica_id = 0;
  }
}

void TestFleet::RestartReplica(uint32_t replica_id) {
  KillReplica(replica_id);
  LedgerOptions options;
  options.replica_id = replica_id;
  options.election_rank = replica_id - 1;
  for (const Switch& node : switches_) options.initial_switches.push_back(node.spec);
  options.fleet_addresses = {GetReplicaAddress(1)};
  options.generate_random = [this] { return random_(); };
  options.get_unix_time_ms = [this, replica_id] {
    const auto lead = wall_clock_leads_ms.find(replica_id);
    return GetUnixTimeMs() + (lead == wall_clock_leads_ms.end() ? 0 : lead->second);
  };
  options.steady_clock = GetReplica(replica_id).steady_clock;
  options.estimate_steady_time_ms = options.get_unix_time_ms;
  options.get_fleet_time_ms = [this] {
    int64_t time_ms = 0;
    for (const auto& [id, lead_ms] : wall_clock_leads_ms)
      time_ms = std::max(time_ms, GetUnixTimeMs() + lead_ms);
    return time_ms;
  };
  options.advance_fleet_time = [this](int64_t time_ms) {
    min_fleet_time_ms = std::max(min_fleet_time_ms, time_ms);
  };
  options.max_slice_work = shape_.max_slice_work;
  options.max_configure_bytes = shape_.max_configure_bytes;
  options.configure_part_bytes = shape_.configure_part_bytes;
  options.rebalance_min_packets_per_s = shape_.rebalance_min_packets_per_s;
  Replica& replica = GetReplica(replica_id);
  replica.authority = std::make_unique<Authority>(std::move(options), replica.now);
}

void TestFleet::RestoreBackup(MemoryStore backup) {
  proto::FleetRecord record;
  std::string& value = backup.values[GetFleetRecordKey()];
  CAPSULE_CHECK(record.ParseFromString(value), "the backup has a damaged fleet record");
  record.set_halt_reason("the store was restored from a backup");
  value = record.SerializeAsString();
  store = std::move(backup);
  for (uint32_t id = 1; id <= kReplicaCount; ++id) RestartReplica(id);
}

void TestFleet::KillSwitch(SwitchId switch_id) {
  Switch& node = GetSwitch(switch_id);
  static_cast<Node&>(node) = {};
  node.process.reset();
}

void TestFleet::KillSupervisedSwitch(SwitchId switch_id) {
  KillSwitch(switch_id);
  GetSwitch(switch_id).reports_exit = true;
  RequestProbes(GetSwitch(switch_id));
}

void TestFleet::RestartSwitch(SwitchId switch_id) {
  KillSwitch(switch_id);
  Switch& node = GetSwitch(switch_id);
  node.process = std::make_unique<control::SimulatedSwitch>(switch_id, node.now, kSliceWords,
                                                            node.restart_count++);
  if (std::exchange(node.reports_exit, false)) RequestProbes(node);
}

void TestFleet::RequestProbes(const Switch& node) {
  proto::NodeMessage message;
  message.mutable_probe_request()->set_switch_id(node.spec.id());
  for (uint32_t replica_id = 1; replica_id <= kReplicaCount; ++replica_id) {
    SendNodeMessage(node, *Address::Parse(node.spec.node_address()), GetReplicaAddress(replica_id),
                    message);
  }
}

void TestFleet::SendAttempts() {
  std::vector<RequestHandle> handles;
  for (const auto& [handle, attempt] : attempts_) {
    const std::optional<uint32_t> leader_id = FindLeader();
    if (attempt.retries && leader_id && *leader_id != attempt.replica_id) handles.push_back(handle);
  }
  for (const RequestHandle old_handle : handles) {
    Attempt& attempt = attempts_[++last_handle_] = attempts_.extract(old_handle).mapped();
    attempt.replica_id = *FindLeader();
    Replica& replica = GetReplica(attempt.replica_id);
    replica.inbox.emplace_back([&replica, handle = last_handle_, attempt] {
      replica.authority->HandleRequest(replica.now, handle, attempt.call->request);
    });
  }
}

void TestFleet::StepReplica(uint32_t replica_id) {
  Replica& replica = GetReplica(replica_id);
  if (!replica.authority) return replica.inbox.clear();
  if (replica.is_paused) return;
  const TimePoint start_time = Clock::now();
  uint64_t work_count = replica.authority->GetWorkCount();
  uint64_t max_work = 0;
  const auto finish_event = [&] {
    const uint64_t start_count = std::exchange(work_count, replica.authority->GetWorkCount());
    max_work = std::max(max_work, work_count - start_count);
  };
  replica.has_read_ledger = false;
  // The tick comes first: after a pause, that is the order that could mistake it for silence.
  if (now_.time_since_epoch() % kTickInterval == Duration::zero())
    replica.authority->Tick(replica.now);
  finish_event();
  for (const auto& delivery : std::exchange(replica.inbox, {})) {
    delivery();
    finish_event();
  }
  PollWatch(replica);
  finish_event();
  Effects effects = replica.authority->TakeEffects(replica.now);
  replica.busy_time += Clock::now() - start_time;
  finish_event();
  const bool has_loaded =
      replica.has_read_ledger ||
      std::ranges::count(effects.events, "leader_elected", &proto::FleetEvent::kind) > 0;
  uint64_t& maximum = has_loaded ? max_takeover_work : max_event_work;
  maximum = std::max(maximum, max_work);
  PerformEffects(replica_id, std::move(effects));
  if (now_.time_since_epoch() % kHeartbeatInterval != Duration::zero()) return;
  ShareSteadyTime(replica);
  if (shape_.has_replica_heartbeats) SendReplicaHeartbeats(replica_id);
}

void TestFleet::ShareSteadyTime(const Replica& sender) {
  const std::optional<int64_t> time_ms = sender.steady_clock->FindTimeMs(sender.now);
  if (!time_ms || sender.is_isolated) return;
  for (const Replica& recipient : replicas_) {
    if (!recipient.is_isolated) recipient.steady_clock->ObserveReplicaTime(recipient.now, *time_ms);
  }
}

void TestFleet::SendReplicaHeartbeats(uint32_t replica_id) {
  const Replica& sender = GetReplica(replica_id);
  if (!sender.authority->IsLeader()) return;
  SendToOtherReplicas(sender, [replica_id](Authority& other, TimePoint now) {
    other.PostponeElection(now, replica_id);
  });
}

void TestFleet::SendToOtherReplicas(const Replica& sender,
                                    const std::function<void(Authority&, TimePoint)>& deliver) {
  if (!shape_.has_replica_heartbeats || sender.is_isolated) return;
  for (Replica& recipient : replicas_) {
    if (&recipient == &sender || recipient.is_isolated) continue;
    Transmit(&sender, recipient,
             [&recipient, deliver] { deliver(*recipient.authority, recipient.now); });
  }
}

void TestFleet::StepSwitch(Switch& node) {
  if (node.process && node.is_paused) return;
  const bool has_turn =
      (now_.time_since_epoch() / kStepDuration + node.spec.id()) % shape_.idle_switch_step_count ==
      0;
  if (!std::exchange(node.is_busy, !node.inbox.empty()) && !node.is_busy && !has_turn) return;
  for (const auto& delivery : std::exchange(node.inbox, {})) delivery();
  if (!node.process) return;
  node.process->Poll();
  for (uint32_t count = 0; count < max_slices_per_step && node.process->RunSlice(); ++count) {
    node.is_busy = true;
  }
  for (control::OutgoingMessage& outgoing : node.process->TakePeerMessages()) {
    SendNodeMessage(node, node.process->node_address(), outgoing.recipient,
                    std::move(outgoing.message));
  }
}

template <typename StoreCall>
void TestFleet::CallStore(Replica& replica, const StoreCall& call) {
  const auto send_result = [this, &replica, call_id = call.call_id,
                            kill_count = replica.kill_count](StoreResult result) {
    result.call_id = call_id;
    Transmit(nullptr, replica, [&replica, kill_count, result = std::move(result)] {
      if (replica.kill_count != kill_count) return;
      replica.has_read_ledger |= result.entries.size() > 1;
      replica.authority->HandleStoreResult(replica.now, result);
    });
  };
  // A call whose outcome is unknown may still be applied after the replica has given up on it.
  const bool is_answered = replica.store_access == StoreAccess::kNormal;
  if (!is_answered) send_result({});
  if (replica.store_access == StoreAccess::kLosesRequests) return;
  in_transit_.emplace(now_ + (draw_store_delay ? draw_store_delay() : Duration::zero()),
                      [this, call, is_answered, send_result] {
                        StoreResult result = store.Apply(call);
                        if (is_answered) send_result(std::move(result));
                      });
}

void TestFleet::PollWatch(Replica& replica) {
  // A delay makes the follower lag.
  if (replica.store_access != StoreAccess::kNormal ||
      (replica.watch.call_id != 0 && replica.watch.revision < store.revision && draw_store_delay &&
       draw_store_delay() > kStepDuration)) {
    return;
  }
  while (std::optional<StoreResult> result = store.Poll(replica.watch)) {
    if (!watch_filter || watch_filter(*result))
      replica.authority->HandleStoreResult(replica.now, *result);
  }
}

void TestFleet::PerformEffects(uint32_t replica_id, Effects effects) {
  Replica& replica = GetReplica(replica_id);
  for (const StoreRead& read : effects.store_reads) {
    CallStore(replica, read);
    ledger_read_count += read.is_prefix ? 1 : 0;
  }
  if (effects.store_watch) replica.watch = *effects.store_watch;
  for (const StoreWrite& write : effects.store_writes) {
    CallStore(replica, write);
    for (const auto& [key, value] : write.puts) written_byte_count += key.size() + value.size();
  }
  transaction_count += effects.store_writes.size();
  for (OutgoingMessage& outgoing : effects.node_messages) {
    if (const uint32_t relay_id = (replica_id - 1 + outgoing.route_number) % kReplicaCount + 1;
        relay_id != replica_id) {
      RelayCommand(replica_id, relay_id, outgoing);
    }
    SendNodeMessage(replica, GetReplicaAddress(replica_id), outgoing.node_address,
                    std::move(outgoing.message));
  }
  for (const proto::HeadAnnouncement& announcement : effects.head_announcements) {
    SendToOtherReplicas(replica, [announcement](Authority& other, TimePoint now) {
      other.HandleHeadAnnouncement(now, announcement);
    });
  }
  for (const proto::ChangeBatch& batch : effects.change_batches) {
    if (on_change_batch) on_change_batch(batch);
    broadcast_byte_count += batch.ByteSizeLong();
    for (const proto::Allocation& allocation : batch.allocations()) Watch(allocation);
  }
  for (const proto::FleetEvent& event : effects.events) {
    ++event_counts[event.kind()];
    last_event_descriptions[event.kind()] = event.description();
  }
  for (Response& response : effects.responses) HandleResponse(std::move(response));
}

void TestFleet::HandleResponse(Response response) {
  const auto entry = attempts_.find(response.handle);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  const proto::LedgerResponse& answer = response.response;
  if (attempt.retries && answer.status_code() == static_cast<int>(absl::StatusCode::kUnavailable)) {
    attempt.replica_id = 0;
    return;
  }
  if (answer.has_change()) Watch(answer.change().allocation());
  attempt.call->response = std::move(response.response);
  attempts_.erase(entry);
}

void TestFleet::SendNodeMessage(const Node& sender, Address from, Address to,
                                proto::NodeMessage message) {
  message.set_sender(from.ToString());
  if (message.has_configure()) message.ParseFromString(message.SerializeAsString());
  if (sender.is_isolated || (node_message_filter && !node_message_filter(message))) return;
  if (to.ip < kSwitchBaseIp) {
    Replica& replica = GetReplica(to.ip - kReplicaBaseIp);
    if (replica.is_isolated) return;
    Transmit(&sender, replica, [this, &replica, from, message = std::move(message)] {
      if (message.has_report()) RelayAnswer(replica, from, message);
      replica.authority->HandleNodeMessage(replica.now, message);
    });
  } else if (to.ip - kSwitchBaseIp <= switches_.size()) {
    Switch& node = GetSwitch(to.ip - kSwitchBaseIp);
    if (node.is_isolated) return;
    Transmit(&sender, node, [this, &node, from, to, message = std::move(message)]() mutable {
      if (node.process) return node.process->Deliver(from, std::move(message));
      if (!node.reports_exit || !message.has_probe()) return;
      proto::NodeMessage answer;
      answer.mutable_exit_report()->set_switch_id(node.spec.id());
      *answer.mutable_exit_report()->mutable_probe() = message.probe();
      SendNodeMessage(node, to, from, std::move(answer));
    });
  }
}

void TestFleet::RelayCommand(uint32_t origin_id, uint32_t relay_id, OutgoingMessage outgoing) {
  const Replica& origin = GetReplica(origin_id);
  Replica& relay = GetReplica(relay_id);
  if (origin.is_isolated || relay.is_isolated) return;
  Transmit(&origin, relay, [=, this, &relay, outgoing = std::move(outgoing)] {
    relay.relay_origin_ids[outgoing.node_address.ip] = origin_id;
    SendNodeMessage(relay, GetReplicaAddress(relay_id), outgoing.node_address, outgoing.message);
  });
}

void TestFleet::RelayAnswer(Replica& relay, Address switch_address,
                            const proto::NodeMessage& message) {
  if (relay.authority->IsLeader()) relay.relay_origin_ids.clear();
  const auto entry = relay.relay_origin_ids.find(switch_address.ip);
  if (entry == relay.relay_origin_ids.end()) return;
  Replica& origin = GetReplica(entry->second);
  if (origin.is_isolated || relay.is_isolated) return;
  Transmit(&relay, origin,
           [&origin, message] { origin.authority->HandleNodeMessage(origin.now, message); });
}

void TestFleet::Watch(const proto::Allocation& allocation) {
  proto::Allocation& known = watched_allocations[allocation.id()];
  CAPSULE_CHECK(allocation.revision() != known.revision() ||
                    allocation.SerializeAsString() == known.SerializeAsString(),
                "one revision has two values: {} and {}", known.ShortDebugString(),
                allocation.ShortDebugString());
  if (allocation.revision() > known.revision()) known = allocation;
}

}  // namespace capsule::allocator
