#include "udp_proxy/health_reporter.h"

#include <algorithm>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "services/tables.h"

namespace capsule::udp_proxy {
namespace {

// The amounts that a report adds to a backend's word. See load_balancer_layout.h.
constexpr Word kObjectionUnit = 1;
constexpr Word kSuspicionUnit = Word{1} << 32;

const Program& GetReportProgram() {
  return services::GetSharedProgram(fmt::format(R"({}
    .argument index, amount
    .result   counts
      add_fetch counts, pool[index], amount
      reply)",
                                                services::kLoadBalancerDeclarations));
}

}  // namespace

HealthReporter::HealthReporter(services::LoadBalancer balancer, std::unique_ptr<Channel> channel,
                               const PoolView& pool, ReachabilityFunction get_reachability)
    : balancer_(std::move(balancer)),
      report_program_(GetReportProgram()),
      channel_(std::move(channel)),
      pool_(pool),
      get_reachability_(std::move(get_reachability)) {}

void HealthReporter::ExchangeReports(TimePoint now) {
  for (const services::Backend& backend : pool_.backends()) {
    Reports& reports = reports_[backend.index];
    const Reachability reachability = get_reachability_(backend);
    if (std::exchange(reports.address, backend.address) != backend.address || backend.is_down ||
        reachability != Reachability::kUnreachable) {
      reports.unopposed_count = 0;
    }
    const bool has_news = !backend.is_down || reachability == Reachability::kReachable;
    if (!has_news || now < reports.next_report_time) continue;
    if (pool_.spec().tables[0].row_count < services::kPoolRowCount) {
      // The pool is from an earlier release and has no room for reports, so nobody can object.
      reports.next_report_time = now + kHealthReportInterval;
      ++reports.unopposed_count;
      continue;
    }
    const Word amount = (reachability == Reachability::kReachable ? kObjectionUnit : 0) +
                        (reachability == Reachability::kUnreachable ? kSuspicionUnit : 0);
    const std::array<Word, 2> arguments = {services::kFirstReportRow + backend.index, amount};
    if (channel_->Submit(balancer_.GetAllocation(), report_program_,
                         {.arguments = arguments, .tag = backend.index, .idempotent = true})) {
      reports.next_report_time = TimePoint::max();
    }
  }
  if (channel_->GetPendingCount() == 0) return;
  for (const Completion& completion : channel_->Poll()) RecordAnswer(completion, now);
}

void HealthReporter::RecordAnswer(const Completion& completion, TimePoint now) {
  Reports& reports = reports_[completion.tag];
  if (completion.outcome != Outcome::kReplied) {
    reports.next_report_time = now + kHealthReportRetryInterval;
    return;
  }
  reports.next_report_time = now + kHealthReportInterval;
  const Word counts = completion.results[0];
  const Word old_counts = std::exchange(reports.counts, counts);
  const bool is_same_epoch = std::exchange(reports.epoch, completion.epoch) == completion.epoch;
  const bool is_opposed = counts % kSuspicionUnit != old_counts % kSuspicionUnit;
  reports.unopposed_count = is_same_epoch && !is_opposed ? reports.unopposed_count + 1 : 0;
  if (is_same_epoch && counts / kSuspicionUnit != old_counts / kSuspicionUnit) {
    reports.suspicion_end_time = now + kSuspicionIntervalCount * kHealthReportInterval;
  }
}

bool HealthReporter::IsSuspected(uint32_t backend, TimePoint now) const {
  return now < reports_[backend].suspicion_end_time;
}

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
  const services::BackendSet down_backends = FindDownBackends();
  if (down_backends == pool_.stored_pool().down_backends) return absl::OkStatus();
  services::StoredPool pool = pool_.stored_pool();
  pool.down_backends = down_backends;
  CAPSULE_ASSIGN_OR_RETURN(const AllocationUpdate update, MakePoolUpdate(pool_.spec(), pool));
  const auto result = std::make_shared<std::promise<absl::Status>>();
  update_result_ = result->get_future();
  balancer_.GetAllocation().RequestUpdate(
      update, [balancer = balancer_, result](const absl::Status& status) {
        if (status.ok()) balancer.RestorePoolInBackground();
        result->set_value(status);
      });
  return absl::OkStatus();
}

services::BackendSet HealthReporter::FindDownBackends() const {
  // Without a reachable server for the flows, the fault may well be this proxy's.
  const bool has_alternative =
      std::ranges::any_of(pool_.backends(), [this](const services::Backend& backend) {
        return backend.weight > 0 && !backend.is_down &&
               get_reachability_(backend) != Reachability::kUnreachable;
      });
  services::BackendSet down_backends = pool_.stored_pool().down_backends;
  for (const services::Backend& backend : pool_.backends()) {
    const Reachability reachability = get_reachability_(backend);
    if (reachability == Reachability::kReachable) down_backends.reset(backend.index);
    if (reachability == Reachability::kUnreachable && has_alternative &&
        reports_[backend.index].unopposed_count >= kSuspicionIntervalCount) {
      down_backends.set(backend.index);
    }
  }
  return down_backends;
}

}  // namespace capsule::udp_proxy
