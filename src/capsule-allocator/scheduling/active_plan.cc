#include "scheduling/active_plan.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "ledger/elastic_tables.h"
#include "placement/shrinks.h"
#include "placement/stage_fit.h"
#include "scheduling/elastic_shrinks.h"
#include "scheduling/placer.h"

namespace capsule::allocator {
namespace {

// A committed plan waits this long for a silent switch, which has by then returned or been declared
// down unless the fleet has no quorum.
constexpr Duration kSilentSwitchTimeout = kCopyTimeout + kSealTimeout;

PlanProgress MakeWait(std::optional<AllocationId> blocker_id = std::nullopt) {
  return {PlanProgress::State::kWaiting, blocker_id};
}

PlanProgress MakeFailure() { return {PlanProgress::State::kBroken}; }

bool FitsStep(std::span<const uint32_t> block_counts, const placement::Step& step) {
  return placement::CanFit(step.stage_counts, block_counts, {});
}

void EncodeStep(const placement::Step& step, proto::StoredPlan::Step& encoded) {
  encoded.set_allocation_id(step.allocation_id);
  encoded.set_source_switch_id(step.source);
  encoded.set_switch_id(step.switch_id);
  encoded.mutable_block_counts()->Add(step.block_counts.begin(), step.block_counts.end());
  encoded.mutable_stage_counts()->Add(step.stage_counts.begin(), step.stage_counts.end());
  if (const auto& counts = step.interim_stage_counts)
    encoded.mutable_interim_stage_counts()->Add(counts->begin(), counts->end());
}

placement::StageCounts DecodeStageCounts(const google::protobuf::RepeatedField<uint32_t>& encoded) {
  placement::StageCounts counts{};
  std::copy_n(encoded.begin(), std::min<size_t>(encoded.size(), counts.size()), counts.begin());
  return counts;
}

placement::Step DecodeStep(const proto::StoredPlan::Step& encoded) {
  placement::Step step{encoded.allocation_id(),
                       encoded.source_switch_id(),
                       encoded.switch_id(),
                       {encoded.block_counts().begin(), encoded.block_counts().end()},
                       DecodeStageCounts(encoded.stage_counts())};
  if (!encoded.interim_stage_counts().empty())
    step.interim_stage_counts = DecodeStageCounts(encoded.interim_stage_counts());
  return step;
}

}  // namespace

placement::RoomDecision DecideRoom(Context& context, const LedgerState& state,
                                   const placement::Goal& goal) {
  placement::RoomDecision decision = placement::PlanRoom(state.memory(), goal);
  context.work.AddLookups(decision.work_count);
  return decision;
}

placement::Plan FitRoom(const Room& room, const Tables& tables) {
  return {room.switch_id,
          placement::FitLayout(room.free_blocks, CountArrayBlocks(tables), {}).value()};
}

void StartMoveInto(LedgerState& state, const Record& record, const Room& room) {
  const Tables& tables = record.spec().tables();
  StartMove(state, record, room.switch_id, tables, FitRoom(room, tables).layout);
}

placement::Goal MakeRelocationGoal(const Record& record, const placement::Demand& demand) {
  placement::Goal goal{.demand = demand};
  if (!record.has_primary()) return goal;
  goal.requester = {record.primary().host().switch_id(), record.id()};
  if (CountSurplusWords(record.spec()) > 0)
    goal.min_block_counts = CountArrayBlocks(MakeElasticTables(record.spec(), 0));
  return goal;
}

ActivePlan::ActivePlan(Context& context, LedgerState& state, const placement::Goal& goal,
                       placement::RoomPlan plan, bool is_preemptible)
    : context_(context),
      state_(state),
      requester_(goal.requester),
      shard_set_id_(goal.demand.racks.shard_set_id),
      is_preemptible_(is_preemptible),
      is_series_(plan.moves.size() > 1),
      may_shrink_(goal.may_shrink),
      needs_shrinks_(plan.needs_shrinks) {
  for (placement::Step& step : plan.moves) moves_.push_back({std::move(step)});
  for (const placement::Step& step : plan.placements)
    placements_.push_back({step, Reserve(MakePlacementReservation(step))});
  for (ReservedStep& move : moves_) move.reservation_id = Reserve(MakeMoveReservation(move.step));
}

ActivePlan::ActivePlan(Context& context, LedgerState& state, const proto::StoredPlan& stored)
    : context_(context),
      state_(state),
      shard_set_id_(stored.shard_set_id()),
      is_preemptible_(false),
      is_series_(stored.moves_size() > 1),
      may_shrink_(true),
      needs_shrinks_(true),
      is_committed_(true),
      is_new_(false),
      release_deadline_(context.now + kSilentSwitchTimeout) {
  context_.work.AddLookups(2 * stored.moves_size() + stored.placements_size());
  if (stored.requester_id() != 0)
    requester_ = {stored.requester_switch_id(), stored.requester_id()};
  for (const proto::StoredPlan::Step& step : stored.moves()) moves_.push_back({DecodeStep(step)});
  EraseFinishedMoves();
  const auto try_reserve = [this](const placement::Reservation& reservation) {
    return CanReserve(reservation) ? Reserve(reservation) : 0;
  };
  for (const proto::StoredPlan::Step& encoded : stored.placements()) {
    const placement::Step step = DecodeStep(encoded);
    placements_.push_back({step, try_reserve(MakePlacementReservation(step))});
  }
  for (ReservedStep& move : moves_) {
    move.is_started = GetResident(move.step).is_leaving;
    if (!move.is_started) move.reservation_id = try_reserve(MakeMoveReservation(move.step));
  }
}

ActivePlan::~ActivePlan() {
  for (const auto* steps : {&moves_, &placements_}) {
    for (const ReservedStep& step : *steps) state_.RemoveReservation(step.reservation_id);
  }
}

placement::Reservation ActivePlan::MakePlacementReservation(const placement::Step& step) const {
  placement::Reservation reservation{step.switch_id, step.stage_counts};
  if (requester_) reservation.requester_id = requester_->allocation_id;
  if (!requester_ || requester_->switch_id != step.switch_id)
    reservation.shard_set_id = shard_set_id_;
  for (const ReservedStep& move : moves_) {
    if (move.step.source == step.switch_id)
      reservation.departing_ids.push_back(move.step.allocation_id);
  }
  return reservation;
}

placement::Reservation ActivePlan::MakeMoveReservation(const placement::Step& step) const {
  return {step.switch_id, step.stage_counts, GetResident(step).racks.shard_set_id};
}

placement::ReservationId ActivePlan::Reserve(placement::Reservation reservation) {
  reservation.is_preemptible = is_preemptible_;
  reservation.is_for_series = is_series_;
  const placement::ReservationId id = state_.AddReservation(std::move(reservation));
  if (is_committed_) state_.CommitReservation(id);
  return id;
}

bool ActivePlan::CanReserve(const placement::Reservation& reservation) const {
  const proto::SwitchRecord* record = state_.FindSwitch(reservation.switch_id);
  if (record == nullptr || record->state() != proto::SWITCH_STATE_UP) return false;
  const placement::SwitchMemory& host = state_.memory().switches().at(reservation.switch_id);
  auto sibling_count = std::ranges::count(host.shard_set_ids, reservation.shard_set_id);
  for (const AllocationId id : reservation.departing_ids) {
    if (state_.memory().HasDeparture(id)) return false;
    if (host.residents.at(id).racks.shard_set_id == reservation.shard_set_id) --sibling_count;
  }
  return sibling_count <= 0;
}

void ActivePlan::ContinueInPlace() {
  auto& [step, reservation_id, is_started] = placements_.front();
  state_.RemoveReservation(reservation_id);
  requester_.value().switch_id = step.switch_id;
  step.stage_counts = placement::SubtractCounts(
      step.stage_counts, std::exchange(step.interim_stage_counts, std::nullopt).value());
  reservation_id = Reserve(MakePlacementReservation(step));
}

void ActivePlan::Encode(proto::StoredPlan& stored) const {
  stored.clear_moves();
  stored.clear_placements();
  for (const ReservedStep& move : moves_) EncodeStep(move.step, *stored.add_moves());
  for (const ReservedStep& placement : placements_)
    EncodeStep(placement.step, *stored.add_placements());
  stored.set_requester_id(requester_ ? requester_->allocation_id : 0);
  stored.set_requester_switch_id(requester_ ? requester_->switch_id : 0);
  stored.set_shard_set_id(shard_set_id_);
}

void ActivePlan::Commit() {
  if (std::exchange(is_committed_, true)) return;
  if (commit_callback_) commit_callback_();
  for (const auto* steps : {&moves_, &placements_}) {
    for (const ReservedStep& step : *steps) state_.CommitReservation(step.reservation_id);
  }
}

PlanProgress ActivePlan::Advance(const placement::Goal& goal) {
  return Advance(goal, [this](const placement::Move& move, size_t /*remaining_count*/) {
    StartPlannedMove(state_, move);
    return true;
  });
}

PlanProgress ActivePlan::Advance(const placement::Goal& goal, MoveStarter start_move) {
  if (state_.IsHalted()) return MakeWait();
  context_.work.AddLookups(2 * moves_.size() + placements_.size());
  EraseFinishedMoves();
  std::optional<PlanProgress> progress = CheckSteps(goal);
  if (!progress) progress = moves_.empty() ? AdvancePlacements(goal) : AdvanceMoves(start_move);
  is_new_ = false;
  return *std::move(progress);
}

const placement::Resident& ActivePlan::GetResident(const placement::Step& move) const {
  return state_.memory().switches().at(move.source).residents.at(move.allocation_id);
}

void ActivePlan::EraseFinishedMoves() {
  std::erase_if(moves_, [this](const ReservedStep& move) {
    if (state_.memory().HasResident(move.step.source, move.step.allocation_id)) return false;
    state_.RemoveReservation(move.reservation_id);
    for (const ReservedStep& placement : placements_) {
      if (placement.step.switch_id == move.step.source)
        state_.FinishDeparture(placement.reservation_id, move.step.allocation_id);
    }
    return true;
  });
}

bool ActivePlan::IsMoveValid(const ReservedStep& move) const {
  const placement::Resident& resident = GetResident(move.step);
  if (move.is_started) return resident.is_leaving;
  if (!state_.memory().HasReservation(move.reservation_id)) return false;
  const bool may_shrink = may_shrink_ && !resident.min_block_counts.empty();
  return resident.is_leaving ||
         (resident.racks.Accepts(state_.memory().switches().at(move.step.switch_id).rack) &&
          FitsStep(may_shrink ? resident.min_block_counts : CountByArray(resident.layout),
                   move.step));
}

std::optional<PlanProgress> ActivePlan::CheckSteps(const placement::Goal& goal) {
  const auto is_placement_valid = [&](const ReservedStep& placement) {
    return state_.memory().HasReservation(placement.reservation_id) &&
           placement::CanUsePlacement(state_.memory(), goal, placement.step);
  };
  if (goal.requester != requester_ || !std::ranges::all_of(placements_, is_placement_valid) ||
      !std::ranges::all_of(moves_, std::bind_front(&ActivePlan::IsMoveValid, this))) {
    return MakeFailure();
  }
  for (const auto* steps : {&moves_, &placements_}) {
    for (const auto& [step, reservation_id, is_started] : *steps) {
      const bool is_in_place =
          steps == &placements_ && requester_ && requester_->switch_id == step.switch_id;
      if (is_started || is_in_place || AcceptsPlacements(state_, step.switch_id)) continue;
      if (!silence_deadline_) silence_deadline_ = context_.now + kSilentSwitchTimeout;
      const bool waits = is_committed_ && context_.now < *silence_deadline_ &&
                         !state_.FindSwitch(step.switch_id)->draining();
      return waits ? MakeWait() : MakeFailure();
    }
  }
  silence_deadline_.reset();
  // Its switch may be about to be declared down, which would end the plan after its shrinks.
  if (needs_shrinks_ && !is_committed_ && requester_ && !state_.IsHealthy(requester_->switch_id))
    return MakeWait();
  return std::nullopt;
}

PlanProgress ActivePlan::AdvanceMoves(MoveStarter start_move) {
  if (const auto started = std::ranges::find(moves_, true, &ReservedStep::is_started);
      started != moves_.end()) {
    return MakeWait(started->step.allocation_id);
  }
  std::optional<AllocationId> busy_id;
  for (ReservedStep& move : moves_) {
    const placement::Step& step = move.step;
    const placement::Resident& resident = GetResident(step);
    if (!resident.movable) {
      busy_id = step.allocation_id;
      continue;
    }
    const std::vector<uint32_t> block_counts = CountByArray(resident.layout);
    const std::optional<Room> room = FitsStep(block_counts, step) ? FindRoom(step) : std::nullopt;
    if (!room) continue;
    if (!start_move({step.allocation_id, step.source, step.switch_id,
                     placement::FitLayout(room->free_blocks, block_counts, {}).value()},
                    moves_.size() - 1)) {
      return MakeWait();
    }
    state_.RemoveReservation(move.reservation_id);
    move.is_started = true;
    return MakeWait(step.allocation_id);
  }
  if (busy_id) return MakeWait(busy_id);
  const placement::Step& step = moves_.front().step;
  return FindRoom(step) ? ShrinkMover(step.allocation_id, step) : FreeBlocksFor(step);
}

PlanProgress ActivePlan::AdvancePlacements(const placement::Goal& goal) {
  std::vector<Room> rooms;
  std::optional<PlanProgress> wait;
  for (const ReservedStep& placement : placements_) {
    if (std::optional<Room> room = FindRoom(placement.step)) {
      rooms.push_back(*room);
      continue;
    }
    wait = FreeBlocksFor(placement.step);
    if (wait->state == PlanProgress::State::kBroken) break;
  }
  if (wait) return *std::move(wait);
  const placement::Step& step = placements_.front().step;
  if (!goal.min_block_counts.empty() && !FitsStep(goal.demand.block_counts, step))
    return ShrinkMover(requester_->allocation_id, step);
  return {PlanProgress::State::kReady, std::nullopt, std::move(rooms)};
}

std::optional<Room> ActivePlan::FindRoom(const placement::Step& step) const {
  const placement::SwitchMemory& host = state_.memory().switches().at(step.switch_id);
  const placement::StageCounts ungranted_counts = host.free_blocks.CountUngrantedBlocks();
  // The plans that wait for a shrink get its blocks in order, so a new one leaves them theirs.
  const placement::StageCounts kept_counts = placement::AddCounts(
      state_.memory().GetLostCounts(step.switch_id),
      is_new_ && !is_committed_ ? host.committed_counts : placement::StageCounts{});
  if (!placement::HasAtLeast(placement::SubtractCounts(ungranted_counts, kept_counts),
                             step.stage_counts)) {
    return std::nullopt;
  }
  return Room{step.switch_id,
              host.free_blocks.Restrict(step.interim_stage_counts.value_or(step.stage_counts)),
              step.interim_stage_counts.has_value()};
}

PlanProgress ActivePlan::FreeBlocksFor(const placement::Step& step) {
  const placement::SwitchMemory& host = state_.memory().switches().at(step.switch_id);
  if (!host.shrinking_ids.empty()) {
    // The next shrink is then for all that wait.
    if (needs_shrinks_) Commit();
    return MakeWait(*host.shrinking_ids.begin());
  }
  if (!may_shrink_) return MakeFailure();
  Commit();
  const placement::StageCounts missing_counts = placement::SubtractCounts(
      placement::AddCounts(host.committed_counts, state_.memory().GetLostCounts(step.switch_id)),
      host.free_blocks.CountUngrantedBlocks());
  if (context_.now < release_deadline_ &&
      placement::HasAtLeast(host.releasing_counts, missing_counts)) {
    return MakeWait();
  }
  if (!placement::HasAtLeast(host.surplus_counts, missing_counts)) return MakeFailure();
  context_.work.AddLookups(host.residents.size() / 2);
  std::optional<AllocationId> blocker_id;
  for (const auto& [id, block_counts] :
       placement::PlanShrinks(state_.memory(), step.switch_id, missing_counts)) {
    const RecordPointer donor = state_.allocations().Find(id);
    context_.work.AddAttempt();
    if (IsBusy(*donor) || StartShrinkToBlocks(state_, *donor, block_counts)) blocker_id = id;
  }
  return blocker_id ? MakeWait(blocker_id) : MakeFailure();
}

PlanProgress ActivePlan::ShrinkMover(AllocationId id, const placement::Step& step) {
  Commit();
  return StartShrinkToBlocks(state_, *state_.allocations().Find(id), step.block_counts)
             ? MakeWait(id)
             : MakeFailure();
}

}  // namespace capsule::allocator
