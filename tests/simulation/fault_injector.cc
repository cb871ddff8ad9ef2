#include "simulation/fault_injector.h"

namespace capsule::simulation {
namespace {

constexpr Duration kNoticeTimeout = seconds(2);
constexpr Duration kHarmlessPause = kMaxPauseDuration - milliseconds(1);
constexpr Duration kMinHarmlessPauseGap = milliseconds(200);

}  // namespace

FaultInjector::FaultInjector(World& world)
    : world_(world), next_fault_time_(world.fleet.now() + seconds(1)) {
  TestFleet& fleet = world_.fleet;
  Random& random = world_.random;
  for (uint32_t id = 1; id <= TestFleet::kReplicaCount; ++id)
    nodes_.push_back(&fleet.GetReplica(id));
  for (SwitchId id = 1; id <= fleet.switch_count(); ++id) nodes_.push_back(&fleet.GetSwitch(id));
  for (Node* node : nodes_) DrawClockRate(*node);
  max_delay_ms_ = random.DrawBetween(0, 8);
  duplicate_probability_ = random.DrawBetween(0, 10) / 100.0;
  max_fault_gap_ms_ = random.DrawBetween(300, 3000);
  if (world_.profile == FaultProfile::kEverything) {
    loss_probability_ = random.DrawBetween(0, 15) / 100.0;
    long_delay_probability_ = random.DrawBetween(0, 3) / 100.0;
  }
  fleet.max_slices_per_step = random.DrawBetween(4, 200);
  fleet.draw_link_delays = std::bind_front(&FaultInjector::DrawLinkDelays, this);
  fleet.node_message_filter = [this](const proto::NodeMessage& message) {
    return !unheard_ids_.contains(message.heartbeat().switch_id()) &&
           !uncommanded_incarnations_.contains(message.configure().incarnation());
  };
  fleet.draw_store_delay = [this] {
    const bool is_slow = world_.random.DrawChance(long_delay_probability_ / 2);
    return world_.random.DrawDuration(0, is_slow ? 1500 : max_delay_ms_);
  };
}

std::vector<Duration> FaultInjector::DrawLinkDelays(const Node& sender, const Node& recipient) {
  Random& random = world_.random;
  if (cut_links_.contains({&sender, &recipient}) || random.DrawChance(loss_probability_)) return {};
  std::vector<Duration> delays;
  do {
    const bool is_slow = random.DrawChance(long_delay_probability_);
    delays.emplace_back(random.DrawDuration(0, is_slow ? 6000 : max_delay_ms_));
  } while (random.DrawChance(duplicate_probability_));
  return delays;
}

void FaultInjector::Step() {
  const TimePoint now = world_.fleet.now();
  while (!scheduled_actions_.empty() && scheduled_actions_.begin()->first <= now) {
    scheduled_actions_.extract(scheduled_actions_.begin()).mapped()();
  }
  if (now >= next_fault_time_) InjectFault();
}

void FaultInjector::EndAllFaults() {
  next_fault_time_ = TimePoint::max();
  loss_probability_ = 0;
  long_delay_probability_ = 0;
  while (!scheduled_actions_.empty()) {
    world_.fleet.Step();
    Step();
  }
  world_.Log("every fault has ended");
}

void FaultInjector::InjectFault() {
  Random& random = world_.random;
  TestFleet& fleet = world_.fleet;
  next_fault_time_ = fleet.now() + random.DrawDuration(1, max_fault_gap_ms_);
  const Duration duration = random.DrawDuration(1, random.DrawChance(0.4) ? 300 : 5000);
  const uint32_t any_replica_id = random.DrawBetween(1, TestFleet::kReplicaCount);
  const uint32_t leader_id = fleet.FindLeader().value_or(any_replica_id);
  const SwitchId switch_id = DrawSwitch();
  if (world_.profile == FaultProfile::kCrashes) {
    next_fault_time_ += seconds(8);
    ExpectNotices(switch_id);
    CrashSwitch(switch_id, duration);
    if (random.DrawChance(0.5)) {
      scheduled_actions_.emplace(fleet.now() + random.DrawDuration(0, 1000),
                                 [=, this] { InjectReplicaFault(leader_id, duration); });
    }
    return;
  }
  const bool is_harmless = world_.profile == FaultProfile::kHarmless;
  if (world_.tests_fencing && !is_harmless && random.DrawChance(0.3)) {
    return CutHeartbeatsAndCommands(switch_id);
  }
  switch (random.DrawBetween(0, is_harmless ? 2 : 6)) {
    case 0:
      return InjectReplicaFault(leader_id, duration);
    case 1:
      return InjectReplicaFault(any_replica_id, duration);
    case 2:
      world_.Log("pause switch {}", switch_id);
      // Two pauses of one switch in quick succession would amount to a longer one.
      if (is_harmless) next_fault_time_ += kHarmlessPause + kMinHarmlessPauseGap;
      return PauseNode(fleet.GetSwitch(switch_id), is_harmless ? kHarmlessPause : duration);
    case 3:
    case 4:
      return CrashSwitch(switch_id, duration);
    default:
      return CutLinks(duration);
  }
}

void FaultInjector::InjectReplicaFault(uint32_t replica_id, Duration duration) {
  using StoreAccess = TestFleet::StoreAccess;
  TestFleet::Replica& replica = world_.fleet.GetReplica(replica_id);
  const uint32_t kind =
      world_.random.DrawBetween(0, world_.profile == FaultProfile::kCrashes ? 1 : 3);
  if (kind == 0) {
    const auto restart = [this, &replica, replica_id] {
      world_.Log("restart allocator {}", replica_id);
      world_.fleet.RestartReplica(replica_id);
      DrawClockRate(replica);
    };
    if (!BeginFault(replica, duration, restart)) return;
    world_.Log("kill allocator {}", replica_id);
    world_.fleet.KillReplica(replica_id);
  } else if (kind == 1) {
    world_.Log("pause allocator {} for {} ms", replica_id, duration / milliseconds(1));
    PauseNode(replica, duration);
  } else if (BeginFault(replica, duration,
                        [&replica] { replica.store_access = StoreAccess::kNormal; })) {
    world_.Log("allocator {} loses the store for {} ms", replica_id, duration / milliseconds(1));
    replica.store_access = kind == 2 ? StoreAccess::kLosesRequests : StoreAccess::kLosesResults;
  }
}

void FaultInjector::CrashSwitch(SwitchId switch_id, Duration duration) {
  TestFleet::Switch& node = world_.fleet.GetSwitch(switch_id);
  const auto restart = [this, &node, switch_id] {
    world_.Log("restart switch {}", switch_id);
    world_.fleet.RestartSwitch(switch_id);
    DrawClockRate(node);
  };
  if (!BeginFault(node, duration, restart)) return;
  if (world_.random.DrawChance(0.2)) {
    world_.Log("hang the packet thread of switch {}", switch_id);
    node.process->set_packet_thread_hangs(true);
  } else if (world_.has_supervisors && world_.random.DrawChance(0.7)) {
    world_.Log("kill switch {} and report its exit", switch_id);
    world_.fleet.KillSupervisedSwitch(switch_id);
  } else {
    world_.Log("kill switch {}", switch_id);
    world_.fleet.KillSwitch(switch_id);
  }
}

void FaultInjector::PauseNode(Node& node, Duration duration) {
  if (BeginFault(node, duration, [&node] { node.is_paused = false; })) node.is_paused = true;
}

// Between one node or a random group and the others, in one direction or both.
void FaultInjector::CutLinks(Duration duration) {
  Random& random = world_.random;
  const Node* first =
      random.DrawChance(0.5) ? &world_.fleet.GetSwitch(DrawSwitch()) : random.DrawElement(nodes_);
  const double join_probability = random.DrawChance(0.5) ? 0 : 0.3;
  std::vector<const Node*> group;
  std::vector<const Node*> others;
  std::string members;
  for (const Node* node : nodes_) {
    const bool joins = node == first || random.DrawChance(join_probability);
    (joins ? group : others).push_back(node);
    members += joins ? 'x' : '.';
  }
  const uint32_t directions = random.DrawBetween(1, 3);
  world_.Log("cut {} (allocators, then switches), directions {}, for {} ms", members, directions,
             duration / milliseconds(1));
  const auto cut_link = [&](const Node* sender, const Node* recipient) {
    const auto link = cut_links_.emplace(sender, recipient);
    scheduled_actions_.emplace(world_.fleet.now() + duration,
                               [this, link] { cut_links_.erase(link); });
  };
  for (const Node* inside : group) {
    for (const Node* outside : others) {
      if ((directions & 1) != 0) cut_link(inside, outside);
      if ((directions & 2) != 0) cut_link(outside, inside);
    }
  }
}

// Long enough for an exclusion, which the switch itself may confirm while its grantors miss it.
void FaultInjector::CutHeartbeatsAndCommands(SwitchId switch_id) {
  Random& random = world_.random;
  TestFleet& fleet = world_.fleet;
  const milliseconds duration = random.DrawDuration(1000, 9000);
  const TimePoint end_time = fleet.now() + duration;
  next_fault_time_ += duration / 2;
  world_.Log("drop the heartbeats of switch {} for {} ms", switch_id, duration.count());
  scheduled_actions_.emplace(
      end_time, [this, entry = unheard_ids_.insert(switch_id)] { unheard_ids_.erase(entry); });
  for (SwitchId id = 1; id <= fleet.switch_count(); ++id) {
    if (!fleet.GetSwitch(id).process || !random.DrawChance(0.5)) continue;
    const uint64_t incarnation = fleet.GetSwitch(id).process->peer().incarnation();
    const TimePoint start_time = end_time - random.DrawDuration(0, duration.count() / 2);
    scheduled_actions_.emplace(start_time, [this, id, incarnation] {
      world_.Log("drop the commands of switch {}", id);
      uncommanded_incarnations_.insert(incarnation);
    });
    scheduled_actions_.emplace(end_time + random.DrawDuration(1, 1000), [this, incarnation] {
      uncommanded_incarnations_.extract(incarnation);
    });
  }
}

void FaultInjector::ExpectNotices(SwitchId switch_id) {
  for (const auto& [id, allocation] : world_.fleet.watched_allocations) {
    if (allocation.switch_id() != switch_id ||
        allocation.state() != proto::ALLOCATION_STATE_SERVING)
      continue;
    scheduled_actions_.emplace(world_.fleet.now() + kNoticeTimeout, [this, before = allocation] {
      const proto::Allocation& after = world_.fleet.watched_allocations.at(before.id());
      if (after.epoch() == before.epoch() && after.switch_id() == before.switch_id() &&
          after.state() != proto::ALLOCATION_STATE_DELETED) {
        world_.ReportViolation("P5: allocation {:x} has no loss notice 2 s after switch {} crashed",
                               before.id(), before.switch_id());
      }
    });
  }
}

void FaultInjector::DrawClockRate(Node& node) {
  if (world_.profile != FaultProfile::kEverything) return;
  node.clock_rate = 0.95 + 0.05 * world_.random.DrawBetween(0, 2);
}

SwitchId FaultInjector::DrawSwitch() {
  std::vector<SwitchId> moving;
  for (const auto& [id, allocation] : world_.fleet.watched_allocations) {
    if (allocation.move_destination_switch_id() == 0 || allocation.switch_id() == 0) continue;
    moving.insert(moving.end(), {allocation.switch_id(), allocation.move_destination_switch_id()});
  }
  if (!moving.empty() && world_.random.DrawChance(0.5)) return world_.random.DrawElement(moving);
  return world_.random.DrawBetween(1, world_.fleet.switch_count());
}

bool FaultInjector::BeginFault(Node& node, Duration duration, std::function<void()> undo) {
  if (!faulty_nodes_.insert(&node).second) return false;
  scheduled_actions_.emplace(world_.fleet.now() + duration, [this, &node, undo = std::move(undo)] {
    faulty_nodes_.erase(&node);
    undo();
  });
  return true;
}

}  // namespace capsule::simulation
