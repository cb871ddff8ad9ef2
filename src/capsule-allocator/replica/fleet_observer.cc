#include "replica/fleet_observer.h"

#include <absl/time/clock.h>

#include <asio/redirect_error.hpp>

#include "allocator_limits/limits.h"

namespace capsule::replica {

namespace {

// Gives each cell its switches and the state of the ledger. The first has the queue and the moves.
proto::FleetStatus SplitIntoCells(proto::CellStatus ledger, uint32_t cell_count) {
  proto::FleetStatus status;
  auto switches = std::exchange(*ledger.mutable_switches(), {});
  for (const proto::SwitchStatus& entry : switches)
    cell_count = std::max(cell_count, entry.spec().cell() + 1);
  for (uint32_t cell = 0; cell < cell_count; ++cell) {
    ledger.set_cell(cell);
    *status.add_cells() = ledger;
    ledger.clear_queued_request_count();
    ledger.clear_recent_moves();
  }
  for (proto::SwitchStatus& entry : switches) {
    status.mutable_cells(static_cast<int>(entry.spec().cell()))->add_switches()->Swap(&entry);
  }
  return status;
}

}  // namespace

Task<proto::CellStatus> FleetObserver::ReadLedgerStatus(TimePoint deadline) {
  auto response = co_await dependencies_.router.Call(MakeStatusRequest(), deadline);
  if (!response.ok()) co_return proto::CellStatus();
  status_read_.DelayNextRun(response->cell_status().switches_size() * kListPausePerRecord);
  co_return std::move(*response->mutable_cell_status());
}

Task<proto::FleetStatus> FleetObserver::ReadStatus(Duration timeout, bool include_events) {
  const std::function<Task<proto::CellStatus>()> read =
      std::bind_front(&FleetObserver::ReadLedgerStatus, this, Clock::now() + timeout);
  std::shared_ptr<const proto::CellStatus> ledger;
  // A shared read can outlast a shorter timeout.
  if (timeout == kStatusTimeout) {
    ledger = co_await status_read_.Get(read);
  } else {
    proto::CellStatus own_result = co_await read();
    ledger = std::make_shared<const proto::CellStatus>(std::move(own_result));
  }
  const auto split = [&ledger, cell_count = dependencies_.router.fleet().cell_count] {
    return SplitIntoCells(*std::exchange(ledger, nullptr), cell_count);
  };
  proto::FleetStatus status = co_await RunOnPool(dependencies_.pool, split);
  dependencies_.heartbeats.AddStoreProblems(status);
  if (include_events) {
    *status.mutable_cells(0)->mutable_recent_events() = dependencies_.events.ListEvents().events();
  }
  co_return status;
}

ResultTask<proto::FleetStatus> FleetObserver::GetFleetStatus(Caller caller,
                                                             proto::GetFleetStatusRequest request) {
  if (!request.include_health()) {
    const Duration timeout = std::min(kStatusTimeout, (caller.deadline - Clock::now()) * 3 / 4);
    co_return co_await ReadStatus(timeout, request.include_events());
  }
  const ViewPointer view = co_await GetView(Duration::zero());
  proto::FleetStatus status = view->status;
  if (!request.include_events()) {
    for (proto::CellStatus& cell : *status.mutable_cells()) cell.clear_recent_events();
  }
  co_return status;
}

Task<void> FleetObserver::ListAllocations() {
  if (std::exchange(is_tenant_list_due_, false)) co_await ListTenants();
  auto list = co_await dependencies_.allocation_api.ListSummaries();
  if (list.ok()) {
    lists_.allocations = std::make_shared<const proto::AllocationList>(*std::move(list));
    lists_.list_time = Clock::now();
  }
  is_listing_ = false;
  list_timer_.cancel();
}

Task<void> FleetObserver::ListTenants() {
  const proto::Empty request;
  auto list = co_await dependencies_.operator_api.ListTenants(MakeOperatorCaller(), request);
  if (list.ok() && std::ranges::all_of(list->tenants(), &proto::Tenant::has_usage)) {
    lists_.tenants = std::make_shared<const proto::TenantList>(*std::move(list));
  }
}

Task<FleetObserver::ViewPointer> FleetObserver::RefreshView() {
  proto::FleetStatus status = co_await ReadStatus(kStatusTimeout, /*include_events=*/true);
  const TimePoint status_time = Clock::now();
  if (const proto::CellStatus& ledger = status.cells(0); ledger.has_leader_id()) {
    if (!std::exchange(is_listing_, true)) SpawnTask(dependencies_.io_context, ListAllocations());
    // A leader that waits for switches may answer no list, and the operator needs its reason.
    list_timer_.expires_after(kListWaitTimeout / (ledger.wait_reason().empty() ? 1 : 8));
    asio::error_code cancellation;
    co_await list_timer_.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  }
  monitor::Observation observation = lists_;
  observation.time = Clock::now();
  observation.unix_time_ms = absl::ToUnixMillis(absl::Now());
  observation.status = std::move(status);
  observation.allocators = dependencies_.heartbeats.ListAllocators();
  observation.is_list_current = lists_.list_time >= status_time;
  observation.is_store_member_serving = dependencies_.is_store_member_serving();
  const auto build_view = [&previous = *view_, &observation] {
    return std::make_shared<const monitor::FleetView>(
        monitor::BuildView(previous, std::move(observation)));
  };
  const ViewPointer view = co_await RunOnPool(dependencies_.pool, build_view);
  // Freeing a large list would stall the event loop.
  asio::post(dependencies_.pool, [previous = std::exchange(view_, view)] {});
  co_return view;
}

Task<FleetObserver::ViewPointer> FleetObserver::GetView(Duration max_age) {
  if (view_->status.has_health() && Clock::now() - view_->time < max_age) co_return view_;
  const std::function<Task<ViewPointer>()> refresh_view = [this] { return RefreshView(); };
  const auto view = co_await refresh_.Get(refresh_view);
  co_return *view;
}

Task<FleetObserver::ViewPointer> FleetObserver::GetMonitorView() {
  const Duration lifetime =
      kMonitorViewLifetime + view_->allocation_totals.size() * kViewLifetimePerAllocation;
  if (Clock::now() < next_tenant_list_time_) return GetView(lifetime);
  is_tenant_list_due_ = true;
  next_tenant_list_time_ =
      Clock::now() + 2 * lifetime + lists_.tenants->tenants_size() * kTenantListIntervalPerTenant;
  return GetView(Duration::zero());
}

Task<void> FleetObserver::RefreshForever() {
  for (Duration interval = kMinRefreshInterval;;) {
    co_await SleepFor(interval);
    co_await GetView(interval / 2);
    const size_t record_count = view_->allocation_totals.size() + view_->tenant_totals.size();
    interval = kMinRefreshInterval + record_count * kRefreshIntervalPerRecord;
  }
}

}  // namespace capsule::replica
