// Reads the fleet for `capsule status`, the dashboard and the metrics, and keeps the last view for
// when the fleet cannot be read.
#pragma once

#include "monitor/fleet_view.h"
#include "replica/allocation_api.h"
#include "replica/event_log.h"
#include "replica/heartbeat_table.h"
#include "replica/operator_api.h"

namespace capsule::replica {

// Main thread only.
class FleetObserver {
 public:
  using ViewPointer = std::shared_ptr<const monitor::FleetView>;

  struct Dependencies {
    asio::io_context& io_context;
    asio::thread_pool& pool;
    LedgerRouter& router;
    AllocationApi& allocation_api;
    OperatorApi& operator_api;
    const HeartbeatTable& heartbeats;
    const EventLog& events;
    std::function<bool()> is_store_member_serving;
  };

  explicit FleetObserver(Dependencies dependencies)
      : dependencies_(std::move(dependencies)), list_timer_(dependencies_.io_context) {}

  // Never fails. A cell whose leader does not answer promptly has no leader_id.
  ResultTask<proto::FleetStatus> GetFleetStatus(Caller caller,
                                                proto::GetFleetStatusRequest request);

  // For the dashboard and the metrics: a recent view, with the tenants' records.
  Task<ViewPointer> GetMonitorView();

  // Keeps the last view recent while nobody asks for one.
  Task<void> RefreshForever();

 private:
  // Reads the fleet unless the last view is younger than `max_age`.
  Task<ViewPointer> GetView(Duration max_age);
  // Empty if no leader answers by `deadline`.
  Task<proto::CellStatus> ReadLedgerStatus(TimePoint deadline);
  Task<proto::FleetStatus> ReadStatus(Duration timeout, bool include_events);
  Task<ViewPointer> RefreshView();
  Task<void> ListAllocations();
  Task<void> ListTenants();

  const Dependencies dependencies_;
  ViewPointer view_ = std::make_shared<monitor::FleetView>();
  SharedRead<ViewPointer> refresh_;
  SharedRead<proto::CellStatus> status_read_;
  // Collects the lists, which may finish after the refresh that started them.
  monitor::Observation lists_;
  bool is_listing_ = false;
  bool is_tenant_list_due_ = false;
  TimePoint next_tenant_list_time_;
  // Cancelled when the list of allocations has finished.
  asio::steady_timer list_timer_;
};

}  // namespace capsule::replica
