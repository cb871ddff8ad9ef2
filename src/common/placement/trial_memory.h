// The block counts of a fleet, in which room_planner.h tries placements and moves.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "placement/room_planner.h"

namespace capsule::placement {

// In units of about 0.25 us.
struct SearchWork {
  uint64_t count = 0;
  uint64_t limit = 0;

  bool IsOver() const { return count >= limit; }
};

enum class Outlook : uint8_t {
  // Only the blocks that are free now.
  kImmediate,
  // The shrinks of elastic allocations that are in progress have ended.
  kCurrent,
  // So has every other change.
  kSettled,
  // And so has every plan but a series, without taking its room.
  kOnlySeriesReserved,
  // And no plan has a reservation.
  kUnreserved,
};

struct TrialOptions {
  Outlook outlook = Outlook::kCurrent;
  bool may_shrink = false;
  // Excludes the failed pairs of switches, and moves to unstable switches.
  bool avoids_risks = true;
  // The trial has so many of the emptiest switches.
  size_t max_switch_count = SIZE_MAX;
};

// An allocation that needs another switch.
struct Mover {
  AllocationId id = 0;
  SwitchId source = 0;
  Demand demand;
  // Empty unless it may shrink.
  std::vector<uint32_t> min_block_counts = {};

  const std::vector<uint32_t>& GetSmallestCounts() const {
    return min_block_counts.empty() ? demand.block_counts : min_block_counts;
  }
};

class TrialSwitch {
 public:
  // The denominator of a share of the surplus.
  static constexpr uint32_t kWholeShare = kBlocksPerStage;

  TrialSwitch(const FleetMemory& memory, SwitchId id, const TrialOptions& options);

  SwitchId id() const { return id_; }
  const SwitchMemory& memory() const { return *memory_; }
  // The sum of GetRoom(kWholeShare) at the start of the trial.
  uint32_t initial_room_count() const { return initial_room_count_; }
  // The free blocks, with that share of the surplus.
  StageCounts GetRoom(uint32_t surplus_share = kWholeShare) const;

  // The blocks for `block_counts` that need the least surplus. They must fit GetRoom().
  StageCounts FitWithLeastSurplus(std::span<const uint32_t> block_counts,
                                  const BlockLayout& current) const;
  // For a `mover` that fits at its smallest: it keeps the same share of its surplus as the
  // residents.
  Step FitMover(const Mover& mover) const;

  void Take(const StageCounts& counts);
  void Release(const StageCounts& counts);
  // The blocks of `resident` become free, or stop being so.
  void SetDeparted(const Resident& resident, bool is_departed);
  // Leaves no stage more free blocks than it has in `other`.
  void LimitFreeBlocks(const TrialSwitch& other);

 private:
  SwitchId id_;
  const SwitchMemory* memory_;
  bool may_shrink_;
  uint32_t initial_room_count_ = 0;
  // Negative where reservations count on the surplus.
  std::array<int32_t, kStageCount> free_counts_{};
  StageCounts surplus_counts_{};
};

class TrialMemory {
 public:
  TrialMemory(const FleetMemory& memory, const TrialOptions& options, SearchWork& work);

  const FleetMemory& memory() const { return memory_; }
  const TrialOptions& options() const { return options_; }
  SearchWork& work() { return work_; }
  // Those that accept placements, with the most room first.
  const std::vector<TrialSwitch*>& switches() const { return order_; }
  // Null unless it is one of those.
  TrialSwitch* FindSwitch(SwitchId id);
  // The most room on one of those, other than `excluded`.
  uint32_t FindMaxRoomCount(SwitchId excluded) const;
  uint64_t total_room_count() const { return total_room_count_; }
  // A destination had room, but `avoids_risks` excluded it.
  bool has_avoided_risk() const { return has_avoided_risk_; }

  // Appends a step for `mover` at its smallest to `moves`, and takes its room. `cursor` counts the
  // destinations that have been tried. Returns false if no further one has room.
  bool AppendMove(const Mover& mover, size_t& cursor, std::vector<Step>& moves);
  // Releases the room of `moves` beyond the first `kept_count`, and removes those.
  void UndoMoves(std::vector<Step>& moves, size_t kept_count = 0);
  // A step for each of `movers`. Without `backtracks`, each tries only its first destination that
  // has room. It takes no room if it fails.
  std::optional<std::vector<Step>> AssignMovers(std::span<const Mover> movers, bool backtracks);

 private:
  // Of a mover that follows `moves`. May be null.
  TrialSwitch* ChooseFirstDestination(const Mover& mover, const std::vector<Step>& moves);
  bool CanReceive(const TrialSwitch& host, const Mover& mover, const std::vector<Step>& moves);

  const FleetMemory& memory_;
  const TrialOptions options_;
  SearchWork& work_;
  // In ID order.
  std::vector<TrialSwitch> switches_;
  std::vector<TrialSwitch*> order_;
  uint64_t total_room_count_ = 0;
  // The RackFilter::shard_set_id for each of the `moves` that AppendMove has built.
  std::vector<AllocationId> moved_shard_set_ids_;
  bool has_avoided_risk_ = false;
};

}  // namespace capsule::placement
