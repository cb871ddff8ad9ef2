#include "scheduling/switch_filler.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "allocator_limits/limits.h"
#include "scheduling/placer.h"

namespace capsule::allocator {

void SwitchFiller::Tick() {
  if (context_.now < next_check_time_) return;
  const RecordPointer moving = state_.allocations().Find(moving_id_);
  if (moving && moving->has_move()) return;
  moving_id_ = 0;
  next_check_time_ = context_.now + kFillCheckInterval;
  MarkLateSwitches();

  std::vector<SwitchId> serving_ids;
  std::vector<SwitchId> filling_ids;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (!state_.memory().switches().at(switch_id).accepts_placements) continue;
    if (record.filling() && state_.memory().IsAvoided(switch_id)) return FinishFill(switch_id);
    serving_ids.push_back(switch_id);
    if (record.filling() && state_.HoldsLease(switch_id)) filling_ids.push_back(switch_id);
  }
  if (filling_ids.empty() || IsDrainMoving()) {
    start_time_.reset();
    awaited_id_ = 0;
    moved_ids_.clear();
    return;
  }
  if (!start_time_) start_time_ = context_.now + kFillDelay;
  if (context_.now < *start_time_) return;

  const SwitchId emptiest_id =
      std::ranges::min(filling_ids, {}, std::bind_front(&SwitchFiller::GetWordCount, this));
  const AllocationId awaited_id = std::exchange(awaited_id_, 0);
  if (state_.memory().IsSpare(emptiest_id)) return FinishFill(emptiest_id);
  if (StartMoveTo(emptiest_id, std::move(serving_ids))) {
    awaited_id_ = 0;
  } else if (awaited_id_ == 0 && HasSilentSource(emptiest_id)) {
    // The silence may also have failed a move.
    moved_ids_.clear();
    start_time_.reset();
  } else if (awaited_id_ == 0) {
    FinishFill(emptiest_id);
  } else if (const RecordPointer awaited = state_.allocations().Find(awaited_id);
             awaited && !IsBusy(*awaited)) {
    moved_ids_.insert(awaited_id);
  }
  if (awaited_id_ == 0) next_check_time_ = context_.now;
}

void SwitchFiller::Resume(AllocationId id) {
  if (id != awaited_id_) return;
  next_check_time_ = context_.now;
  Tick();
}

void SwitchFiller::MarkLateSwitches() {
  if (state_.allocations().ids().empty()) return;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (record.state() != proto::SWITCH_STATE_JOINING || record.has_filling()) continue;
    proto::SwitchRecord next = record;
    next.set_filling(true);
    state_.StoreSwitch(std::move(next));
  }
}

bool SwitchFiller::IsDrainMoving() const {
  return std::ranges::any_of(state_.allocations().moving_ids(), [this](AllocationId id) {
    return state_.draining_switch_ids().contains(
        state_.allocations().Find(id)->primary().host().switch_id());
  });
}

bool SwitchFiller::HasSilentSource(SwitchId destination) const {
  return std::ranges::any_of(state_.switches(), [&](const auto& entry) {
    const auto& [switch_id, record] = entry;
    return record.state() == proto::SWITCH_STATE_UP && !state_.IsHealthy(switch_id) &&
           GetWordCount(switch_id) > GetWordCount(destination);
  });
}

bool SwitchFiller::StartMoveTo(SwitchId destination, std::vector<SwitchId> serving_ids) {
  int64_t total_word_count = 0;
  for (const SwitchId switch_id : serving_ids) total_word_count += GetWordCount(switch_id);
  const int64_t word_count = GetWordCount(destination);
  const int64_t missing_word_count = total_word_count / std::ssize(serving_ids) - word_count;
  std::ranges::stable_sort(serving_ids, std::greater(),
                           std::bind_front(&SwitchFiller::GetWordCount, this));
  return std::ranges::any_of(serving_ids, [&](SwitchId source) {
    const int64_t max_word_count =
        std::min(missing_word_count, (GetWordCount(source) - word_count) / 2);
    return max_word_count > 0 && StartMoveBetween(source, destination, max_word_count);
  });
}

bool SwitchFiller::StartMoveBetween(SwitchId source, SwitchId destination, int64_t max_word_count) {
  const placement::SwitchMemory& target = state_.memory().switches().at(destination);
  std::vector<std::pair<int64_t, AllocationId>> candidates;
  for (const auto& [id, resident] : state_.memory().switches().at(source).residents) {
    if (!target.Accepts(resident.racks) || moved_ids_.contains(id)) continue;
    const RecordPointer record = state_.allocations().Find(id);
    const int64_t word_count = CountWords(record->spec().tables());
    if (word_count > max_word_count) continue;
    if (state_.memory().IsMovable(id, resident)) {
      candidates.emplace_back(word_count, id);
    } else if (awaited_id_ == 0 && IsBusy(*record)) {
      awaited_id_ = id;
    }
  }
  std::ranges::sort(candidates, std::greater());
  for (const auto& [word_count, id] : candidates) {
    if (!PlanAndStartMove(state_, *state_.allocations().Find(id), destination).ok()) continue;
    moving_id_ = id;
    moved_ids_.insert(id);
    return true;
  }
  return false;
}

void SwitchFiller::FinishFill(SwitchId switch_id) {
  context_.RecordEvent(
      "switch_filled", "switch {} {} and holds {} allocations", switch_id,
      state_.memory().IsAvoided(switch_id) ? "is unstable, so it is not filled," : "was filled",
      state_.allocations().GetSwitchUsage(switch_id).allocation_count);
  proto::SwitchRecord record = *state_.FindSwitch(switch_id);
  record.set_filling(false);
  state_.StoreSwitch(std::move(record));
}

int64_t SwitchFiller::GetWordCount(SwitchId switch_id) const {
  return static_cast<int64_t>(state_.allocations().GetSwitchUsage(switch_id).word_count);
}

}  // namespace capsule::allocator
