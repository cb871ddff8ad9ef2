#include "udp_proxy/health_reporter.h"

#include <algorithm>

#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::udp_proxy {

HealthReporter::HealthReporter(services::LoadBalancer balancer, const PoolView& pool,
                               ReachabilityFunction get_reachability)
    : balancer_(std::move(balancer)), pool_(pool), get_reachability_(std::move(get_reachability)) {}

absl::Status HealthReporter::UpdatePool(TimePoint now) {
  if (update_result_.valid()) {
    if (update_result_.wait_for(Duration()) != std::future_status::ready) return absl::OkStatus();
    absl::Status status = update_result_.get();
    if (status.ok()) {
      update_backoff_.Reset();
      has_reported_error_ = false;
    } else {
      next_update_time_ = now + update_backoff_.TakeDelay();
      if (!absl::IsAborted(status) && !std::exchange(has_reported_error_, true)) return status;
    }
  }
  if (now < next_update_time_) return absl::OkStatus();
  const services::StoredPool& old_pool = pool_.stored_pool();
  services::StoredPool pool = old_pool;
  EditMarks(pool, now);
  const bool changes_routing = pool.down_backends != old_pool.down_backends;
  if (!changes_routing && pool.suspected_backends == old_pool.suspected_backends) {
    return absl::OkStatus();
  }
  CAPSULE_ASSIGN_OR_RETURN(const AllocationUpdate update, MakePoolUpdate(pool_.spec(), pool));
  const auto result = std::make_shared<std::promise<absl::Status>>();
  update_result_ = result->get_future();
  balancer_.GetAllocation().RequestUpdate(
      update, [balancer = balancer_, changes_routing, result](const absl::Status& status) {
        if (status.ok() && changes_routing) balancer.RestorePoolInBackground();
        result->set_value(status);
      });
  return absl::OkStatus();
}

void HealthReporter::EditMarks(services::StoredPool& pool, TimePoint now) {
  // Without a reachable server for the flows, the fault may well be this proxy's.
  const bool has_alternative =
      std::ranges::any_of(pool_.backends(), [this](const services::Backend& backend) {
        return backend.weight > 0 && !backend.is_down &&
               get_reachability_(backend) != Reachability::kUnreachable;
      });
  for (const services::Backend& backend : pool_.backends()) {
    const Reachability reachability = get_reachability_(backend);
    if (reachability == Reachability::kReachable) pool.MarkUp(backend.index);
    if (reachability == Reachability::kUnreachable && has_alternative && !backend.is_down) {
      AdvanceSuspicion(backend.index, pool, now);
    } else {
      suspicions_[backend.index] = {};
    }
  }
}

void HealthReporter::AdvanceSuspicion(uint32_t backend, services::StoredPool& pool, TimePoint now) {
  Suspicion& suspicion = suspicions_[backend];
  if (!pool.suspected_backends[backend]) {
    suspicion.is_stored = false;
    if (now < suspicion.retry_time) return;
    suspicion.retry_time = now + suspicion.backoff.TakeDelay();
    pool.suspected_backends.set(backend);
    return;
  }
  if (!std::exchange(suspicion.is_stored, true)) {
    suspicion.read_count = 0;
    suspicion.next_read_time = now + kSuspicionReadInterval;
  }
  if (now >= suspicion.next_read_time &&
      balancer_.GetAllocation().ConfirmRecord(suspicion.next_read_time)) {
    ++suspicion.read_count;
    suspicion.next_read_time = now + kSuspicionReadInterval;
  }
  if (suspicion.read_count < kSuspicionReadCount) return;
  pool.suspected_backends.reset(backend);
  pool.down_backends.set(backend);
}

}  // namespace capsule::udp_proxy
