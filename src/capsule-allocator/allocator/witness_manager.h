// Assigns lease witnesses, and decides when a switch that was declared down can no longer serve.
// node.proto (Membership) states the rule.
#pragma once

#include <map>
#include <vector>

#include "allocator/cell_state.h"

namespace capsule::allocator {

struct WitnessCandidate {
  SwitchId switch_id = 0;
  uint32_t rack = 0;

  bool operator==(const WitnessCandidate&) const = default;
};

// Up to five of `candidates`, in ID order: one from each of five other racks if possible.
// Rendezvous hashing spreads the load, and a change of one candidate changes few sets.
std::vector<SwitchId> ChooseWitnesses(WitnessCandidate subject,
                                      const std::vector<WitnessCandidate>& candidates);

class WitnessManager {
 public:
  WitnessManager(Context& context, CellState& state)
      : context_(context), state_(state), start_time_(context.now) {}

  // `candidates` are the switches that are up and not silent.
  void SetCandidates(std::vector<WitnessCandidate> candidates);
  // A switch gets witnesses that it reaches, if it reaches any candidate.
  void SetUnreachablePeers(SwitchId switch_id, std::vector<SwitchId> peer_ids);

  // Appends the best witness set to `record`, unless that is its current one.
  void AppendWitnessSet(proto::SwitchRecord& record);

  // For a responsive switch that is up: drops the sets that it no longer uses, or gives it a better
  // one. Returns true if it has only the best set.
  bool UpdateWitnesses(const proto::SwitchRecord& record);

  // For a switch that is down: clears `unfenced_generation` once that is safe.
  void AdvanceFence(const proto::SwitchRecord& record);

 private:
  struct Fence {
    uint64_t generation = 0;
    TimePoint end_time;
  };

  std::vector<SwitchId> ChooseBestSet(const proto::SwitchRecord& record);
  const std::vector<SwitchId>& GetBestSet(const proto::SwitchRecord& record);
  bool IsCurrentSetBest(const proto::SwitchRecord& record);
  // An upper bound for a switch that is down. TimePoint::max() while it can still be renewed.
  TimePoint ComputeLeaseExpiry(const proto::SwitchRecord& record);

  Context& context_;
  CellState& state_;
  const TimePoint start_time_;
  // When this leader last dropped a witness set of each switch. Earlier leaders did so before
  // `start_time_`.
  std::map<SwitchId, TimePoint> retirement_times_;
  std::vector<WitnessCandidate> candidates_;
  std::map<SwitchId, std::vector<SwitchId>> unreachable_peer_ids_;
  // A cache of ChooseBestSet for `candidates_` and `unreachable_peer_ids_`.
  placement::SwitchTable<std::vector<SwitchId>> best_sets_;
  std::map<SwitchId, Fence> fences_;
};

}  // namespace capsule::allocator
