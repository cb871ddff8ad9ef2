// Draws the faults of a run and ends each after a random time.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "simulation/world.h"

namespace capsule::simulation {

class FaultInjector {
 public:
  explicit FaultInjector(World& world);

  // Call once for each step. Also checks the deadline of loss notices (P5).
  void Step();
  // Ends every fault and makes the network reliable.
  void EndAllFaults();
  // After EndAllFaults: injects faults again, but the network stays reliable between them.
  void Resume() { next_fault_time_ = world_.fleet.now(); }

 private:
  using Node = TestFleet::Node;

  std::vector<Duration> DrawLinkDelays(const Node& sender, const Node& recipient);
  void InjectFault();
  void InjectReplicaFault(uint32_t replica_id, Duration duration);
  void CrashSwitch(SwitchId switch_id, Duration duration);
  void PauseNode(Node& node, Duration duration);
  void CutLinks(Duration duration);
  void CutHeartbeatsAndCommands(SwitchId switch_id);
  void ExpectNotices(SwitchId switch_id);
  void DrawClockRate(Node& node);
  // A switch on which a move is in progress, if there is one and half of the time.
  SwitchId DrawSwitch();
  // Returns false if `node` already has a fault. Otherwise `undo` runs after `duration`.
  bool BeginFault(Node& node, Duration duration, std::function<void()> undo);

  World& world_;
  std::vector<Node*> nodes_;
  double loss_probability_ = 0;
  double duplicate_probability_ = 0;
  double long_delay_probability_ = 0;
  uint32_t max_delay_ms_ = 0;
  uint32_t max_fault_gap_ms_ = 0;
  TimePoint next_fault_time_;
  std::multimap<TimePoint, std::function<void()>> scheduled_actions_;
  // Looked up, never iterated, so addresses do not affect the run.
  std::set<const Node*> faulty_nodes_;
  std::multiset<std::pair<const Node*, const Node*>> cut_links_;
  // The switches whose heartbeats are lost, and the incarnations whose Configures are.
  std::multiset<SwitchId> unheard_ids_;
  std::multiset<uint64_t> uncommanded_incarnations_;
};

}  // namespace capsule::simulation
