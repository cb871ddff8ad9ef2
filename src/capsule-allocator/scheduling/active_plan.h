// Runs one placement::RoomPlan. Its room is reserved for as long as the object exists, and its
// owner calls Advance until that room is free.
//
// The moves that need no shrink run first. A shrink cannot be undone, so the first one *commits*
// the plan: its owner must then go on until the plan is ready, or a fault has broken it.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <vector>

#include "ledger/ledger_state.h"
#include "placement/room_planner.h"

namespace capsule::allocator {

// The blocks that the owner of a plan may take on one switch.
struct Room {
  SwitchId switch_id = 0;
  placement::FreeBlocks free_blocks;
  // It is for a move with Goal::interim_block_counts, which ActivePlan::ContinueInPlace must
  // follow.
  bool is_interim = false;
};

// For `tables`, which the goal of the room describes.
placement::Plan FitRoom(const Room& room, const Tables& tables);

// Starts a move of the idle `record`, at its current size.
void StartMoveInto(LedgerState& state, const Record& record, const Room& room);

// Another switch for `record`, which `demand` describes.
placement::Goal MakeRelocationGoal(const Record& record, const placement::Demand& demand);

struct PlanProgress {
  enum class State : uint8_t { kWaiting, kReady, kBroken };

  State state = State::kWaiting;
  // While it waits: advance it once this allocation is idle, or otherwise after a tick.
  std::optional<AllocationId> blocker_id = std::nullopt;
  // Once it is ready: one for each shard. The owner takes them at once, and destroys the plan.
  std::vector<Room> rooms = {};
};

class ActivePlan {
 public:
  // Starts the move, which leaves so many more in the plan. Returns false if it must wait.
  using MoveStarter = absl::FunctionRef<bool(const placement::Move&, size_t)>;

  // `plan` is for `goal` and the current memory. See placement::Reservation::is_preemptible.
  ActivePlan(Context& context, LedgerState& state, const placement::Goal& goal,
             placement::RoomPlan plan, bool is_preemptible = false);
  // Continues the committed plan of an earlier leader. If a step is no longer possible, the others
  // keep their room until Advance finds the plan broken.
  ActivePlan(Context& context, LedgerState& state, const proto::StoredPlan& stored);
  ~ActivePlan();
  ActivePlan(const ActivePlan&) = delete;
  ActivePlan& operator=(const ActivePlan&) = delete;

  // Takes the next step. `goal` is the owner's current one, whose requester must be idle.
  PlanProgress Advance(const placement::Goal& goal, MoveStarter start_move);
  // The same, with moves that start at once.
  PlanProgress Advance(const placement::Goal& goal);

  // The requester has begun to move into its interim room. Keeps the rest for its resize there.
  void ContinueInPlace();
  // Replaces the steps and the requester of `stored`.
  void Encode(proto::StoredPlan& stored) const;

  // `callback` runs when the plan is committed, before the first shrink is stored.
  void SetCommitCallback(std::function<void()> callback) { commit_callback_ = std::move(callback); }
  void Commit();
  bool is_committed() const { return is_committed_; }
  bool has_moves() const { return !moves_.empty(); }

 private:
  struct ReservedStep {
    placement::Step step;
    placement::ReservationId reservation_id = 0;
    // For a move. Its resident then holds the blocks, and it has no reservation.
    bool is_started = false;
  };

  placement::Reservation MakePlacementReservation(const placement::Step& step) const;
  placement::Reservation MakeMoveReservation(const placement::Step& step) const;
  placement::ReservationId Reserve(placement::Reservation reservation);
  // For a restored plan: another leader may have changed the fleet without knowing of it.
  bool CanReserve(const placement::Reservation& reservation) const;
  const placement::Resident& GetResident(const placement::Step& move) const;
  // Forgets the moves whose residents have left.
  void EraseFinishedMoves();
  // Absent if every step can go on.
  std::optional<PlanProgress> CheckSteps(const placement::Goal& goal);
  bool IsMoveValid(const ReservedStep& move) const;
  PlanProgress AdvanceMoves(MoveStarter start_move);
  PlanProgress AdvancePlacements(const placement::Goal& goal);
  // Absent unless the switch has the blocks of `step` now.
  std::optional<Room> FindRoom(const placement::Step& step) const;
  // For a `step` without its blocks: waits for a shrink on its switch, or starts some.
  PlanProgress FreeBlocksFor(const placement::Step& step);
  // For the idle and elastic allocation `id`, which is too large for `step`.
  PlanProgress ShrinkMover(AllocationId id, const placement::Step& step);

  Context& context_;
  LedgerState& state_;
  std::optional<placement::Requester> requester_;
  const AllocationId shard_set_id_;
  const bool is_preemptible_;
  const bool is_series_;
  const bool may_shrink_;
  const bool needs_shrinks_;
  std::vector<ReservedStep> moves_;
  std::vector<ReservedStep> placements_;
  bool is_committed_ = false;
  std::function<void()> commit_callback_;
  bool is_new_ = true;
  // Until then a restored plan waits for the changes that free its blocks: the last leader may have
  // stored some shards of its request, which are deleted.
  TimePoint release_deadline_;
  // While a switch of a committed plan accepts no placements: when the plan gives up on it.
  std::optional<TimePoint> silence_deadline_;
};

// placement::PlanRoom, with its work counted.
placement::RoomDecision DecideRoom(Context& context, const LedgerState& state,
                                   const placement::Goal& goal);

}  // namespace capsule::allocator
