// What an allocator knows about the fleet. `capsule status`, the dashboard and the metrics all
// display a FleetView, and compute no figure or alarm of their own.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "allocator_limits/limits.h"
#include "base/timing.h"
#include "capsule/control.pb.h"
#include "monitor/tenant_history.h"

namespace capsule::monitor {

struct AllocatorState {
  uint32_t id = 0;
  // Its heartbeats arrive.
  bool is_up = false;
  // The earliest among the certificates that it has loaded. 0: unknown.
  int64_t certificate_expiry_unix_s = 0;
};

// The result of one attempt to read the fleet.
struct Observation {
  TimePoint time;
  int64_t unix_time_ms = 0;
  proto::FleetStatus status;
  std::vector<AllocatorState> allocators;
  // The latest lists, without tokens. Never null.
  std::shared_ptr<const proto::AllocationList> allocations =
      std::make_shared<proto::AllocationList>();
  std::shared_ptr<const proto::TenantList> tenants = std::make_shared<proto::TenantList>();
  // When `allocations` was read. Absent: never.
  std::optional<TimePoint> list_time;
  // This attempt read `allocations`.
  bool is_list_current = false;
  // False while this replica's etcd member is held back or down, or an external etcd is
  // unreachable.
  bool is_store_member_serving = false;
};

// Sums over one or more allocations.
struct AllocationTotals {
  uint32_t allocation_count = 0;
  uint64_t word_count = 0;
  double packets_per_s = 0;
  double throttled_per_s = 0;
  // Allocations whose new epoch does not serve yet.
  uint32_t lost_count = 0;
  // Allocations that are not declared lost, on a switch that is silent or down.
  uint32_t unreachable_count = 0;
  // Allocations that serve again after a loss within kLossWarningPeriod.
  uint32_t recently_lost_count = 0;
  // The latest loss among those.
  int64_t recent_loss_unix_ms = 0;
  // Losses since the allocations were created.
  uint64_t loss_count = 0;

  AllocationTotals& operator+=(const AllocationTotals& other);
  // At least one capsule a second and 1% of the capsules are throttled.
  bool IsThrottled() const;
};

// In `status`, a cell without a leader has its last known switches, and `health` and each cell's
// `totals` are set.
struct FleetView : Observation {
  // When each cell's leader last answered. Absent: never.
  std::map<uint32_t, std::optional<TimePoint>> cell_times;
  // One for each entry of `allocations`.
  std::vector<AllocationTotals> allocation_totals;
  // By name, including the tenants that have no allocation.
  std::map<std::string, AllocationTotals> tenant_totals;
  // Newest first, bounded.
  std::vector<proto::CompletedMove> completed_moves;
  TenantHistory history;
};

// `previous` supplies what `observation` lacks. It is empty for the first view.
FleetView BuildView(const FleetView& previous, Observation observation);

bool IsServing(const proto::SwitchStatus& status);

// Of every cell. The pointers are valid as long as `view` is.
std::vector<const proto::SwitchStatus*> ListSwitches(const FleetView& view);

}  // namespace capsule::monitor
