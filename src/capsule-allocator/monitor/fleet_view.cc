#include "monitor/fleet_view.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "allocator_limits/limits.h"
#include "capsule/limits.h"
#include "monitor/alarms.h"

namespace capsule::monitor {
namespace {

proto::SwitchTotals SumSwitches(const std::vector<const proto::SwitchStatus*>& switches) {
  proto::SwitchTotals totals;
  totals.set_switch_count(switches.size());
  double block_count = 0;
  for (const proto::SwitchStatus* status : switches) {
    if (!IsServing(*status)) continue;
    totals.set_up_switch_count(totals.up_switch_count() + 1);
    totals.set_allocation_count(totals.allocation_count() + status->allocation_count());
    totals.set_packets_per_s(totals.packets_per_s() + status->packets_per_s());
    if (status->is_rate_unknown()) totals.set_is_rate_unknown(true);
    for (const uint32_t count : status->used_blocks()) block_count += count;
  }
  if (totals.up_switch_count() > 0) {
    totals.set_utilization(block_count / kStageCount / kBlocksPerStage / totals.up_switch_count());
  }
  return totals;
}

// `read_time` is absent for data that has never been read.
void RecordDataAge(FleetView& view, bool is_current, std::optional<TimePoint> read_time) {
  proto::FleetHealth& health = *view.status.mutable_health();
  if (!is_current) health.set_is_stale(true);
  if (!read_time) return health.set_is_complete(false);
  const int64_t age_ms = (view.time - *read_time) / std::chrono::milliseconds(1);
  health.set_data_age_ms(std::max<int64_t>(health.data_age_ms(), age_ms));
}

void CompleteCells(const FleetView& previous, FleetView& view) {
  view.cell_times = previous.cell_times;
  for (proto::CellStatus& cell : *view.status.mutable_cells()) {
    std::optional<TimePoint>& read_time = view.cell_times[cell.cell()];
    if (cell.has_leader_id()) {
      read_time = view.time;
    } else if (read_time) {
      const proto::CellStatus& last_known = previous.status.cells(static_cast<int>(cell.cell()));
      cell.set_term(last_known.term());
      cell.set_sequence(last_known.sequence());
      cell.set_queued_request_count(last_known.queued_request_count());
      *cell.mutable_switches() = last_known.switches();
    }
    RecordDataAge(view, cell.has_leader_id(), read_time);
    *cell.mutable_totals() =
        SumSwitches({cell.switches().pointer_begin(), cell.switches().pointer_end()});
  }
}

AllocationTotals MeasureAllocation(const proto::Allocation& allocation, bool is_unreachable,
                                   int64_t unix_time_ms) {
  AllocationTotals totals{.allocation_count = 1,
                          .loss_count = allocation.epoch() - 1 - allocation.skipped_epoch_count()};
  for (const proto::Table& table : allocation.spec().tables()) {
    totals.word_count += uint64_t{table.row_count()} * table.array_count();
  }
  if (allocation.state() == proto::ALLOCATION_STATE_LOST) {
    totals.lost_count = 1;
  } else if (is_unreachable) {
    totals.unreachable_count = 1;
  } else {
    // The leader keeps the last reported rates of the other allocations.
    totals.packets_per_s = allocation.packets_per_s();
    totals.throttled_per_s = allocation.throttled_per_s();
    totals.recently_lost_count =
        std::chrono::milliseconds(unix_time_ms - allocation.loss_unix_ms()) < kLossWarningPeriod;
    if (totals.recently_lost_count > 0) totals.recent_loss_unix_ms = allocation.loss_unix_ms();
  }
  return totals;
}

void SumAllocations(FleetView& view) {
  absl::flat_hash_set<uint32_t> unreachable_switch_ids;
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    if (status->condition() == proto::SWITCH_CONDITION_SILENT ||
        status->condition() == proto::SWITCH_CONDITION_DOWN) {
      unreachable_switch_ids.insert(status->spec().id());
    }
  }
  for (const proto::Tenant& tenant : view.tenants->tenants()) view.tenant_totals[tenant.name()];
  AllocationTotals fleet_totals;
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    const AllocationTotals totals = MeasureAllocation(
        allocation, unreachable_switch_ids.contains(allocation.switch_id()), view.unix_time_ms);
    view.allocation_totals.push_back(totals);
    view.tenant_totals[allocation.tenant()] += totals;
    fleet_totals += totals;
  }
  proto::FleetHealth& health = *view.status.mutable_health();
  health.set_allocation_count(fleet_totals.allocation_count);
  health.set_lost_allocation_count(fleet_totals.lost_count);
  health.set_throttled_per_s(fleet_totals.throttled_per_s);
}

// A new leader does not know the moves of its predecessor, so those of `previous` stay.
void MergeCompletedMoves(const FleetView& previous, FleetView& view) {
  std::vector<proto::CompletedMove>& moves = view.completed_moves = previous.completed_moves;
  for (const proto::CellStatus& cell : view.status.cells()) {
    moves.insert(moves.end(), cell.recent_moves().begin(), cell.recent_moves().end());
  }
  const auto get_key = [](const proto::CompletedMove& move) {
    return std::tuple(move.unix_time_ms(), move.allocation_id(), move.version());
  };
  std::ranges::sort(moves, std::greater(), get_key);
  moves.erase(std::ranges::unique(moves, {}, get_key).begin(), moves.end());
  moves.resize(std::min(moves.size(), kMaxCompletedMoveCount));
}

}  // namespace

AllocationTotals& AllocationTotals::operator+=(const AllocationTotals& other) {
  allocation_count += other.allocation_count;
  word_count += other.word_count;
  packets_per_s += other.packets_per_s;
  throttled_per_s += other.throttled_per_s;
  lost_count += other.lost_count;
  unreachable_count += other.unreachable_count;
  recently_lost_count += other.recently_lost_count;
  recent_loss_unix_ms = std::max(recent_loss_unix_ms, other.recent_loss_unix_ms);
  loss_count += other.loss_count;
  return *this;
}

bool AllocationTotals::IsThrottled() const {
  return throttled_per_s >= std::max(1.0, 0.01 * (packets_per_s + throttled_per_s));
}

bool IsServing(const proto::SwitchStatus& status) {
  return status.state() == proto::SWITCH_STATE_UP &&
         status.condition() != proto::SWITCH_CONDITION_SILENT;
}

std::vector<const proto::SwitchStatus*> ListSwitches(const FleetView& view) {
  std::vector<const proto::SwitchStatus*> switches;
  for (const proto::CellStatus& cell : view.status.cells()) {
    for (const proto::SwitchStatus& status : cell.switches()) switches.push_back(&status);
  }
  return switches;
}

FleetView BuildView(const FleetView& previous, Observation observation) {
  FleetView view;
  static_cast<Observation&>(view) = std::move(observation);
  proto::FleetHealth& health = *view.status.mutable_health();
  health.set_is_complete(true);
  CompleteCells(previous, view);
  RecordDataAge(view, view.is_list_current, view.list_time);
  health.set_allocator_count(view.allocators.size());
  health.set_up_allocator_count(std::ranges::count_if(view.allocators, &AllocatorState::is_up));
  *health.mutable_switches() = SumSwitches(ListSwitches(view));
  SumAllocations(view);
  MergeCompletedMoves(previous, view);
  view.history = previous.history.ExtendTo(view);
  for (proto::Alarm& alarm : FindAlarms(view)) *health.add_alarms() = std::move(alarm);
  return view;
}

}  // namespace capsule::monitor
