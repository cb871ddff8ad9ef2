// Turns what the proxies know of their servers' health into changes of the pool.
//
// Every proxy counts in the switch whether it reaches each server, which needs no allocator. One
// that does not reach a server marks it down once no proxy has reported otherwise for a while. Any
// proxy that reaches it marks it up again. Each mark is a compare-and-set of the pool.
#pragma once

#include <array>
#include <functional>
#include <future>

#include "base/backoff.h"
#include "cli_limits/limits.h"
#include "udp_proxy/pool_view.h"

namespace capsule::udp_proxy {

enum class Reachability : uint8_t { kUnknown, kReachable, kUnreachable };

// Not thread-safe. No method blocks. `pool` must outlive it.
class HealthReporter {
 public:
  using ReachabilityFunction = std::function<Reachability(const services::Backend&)>;

  HealthReporter(services::LoadBalancer balancer, std::unique_ptr<Channel> channel,
                 const PoolView& pool, ReachabilityFunction get_reachability);

  // Due every kPeriodicTaskInterval. Sends the reports that are due, and reads their answers.
  void ExchangeReports(TimePoint now);
  // Starts the change that is due, if any. Returns the error of an earlier change, once for a
  // series of failures.
  absl::Status UpdatePool(TimePoint now);
  // Whether a proxy has lately reported that it does not reach `backend`.
  bool IsSuspected(uint32_t backend, TimePoint now) const;

 private:
  // What this proxy has read of one backend's word in the switch.
  struct Reports {
    Address address{};
    uint32_t epoch = 0;
    Word counts = 0;
    // Consecutive answers, while this proxy suspects the backend, that showed no objection.
    uint32_t unopposed_count = 0;
    TimePoint suspicion_end_time{};
    // TimePoint::max() while a report is pending.
    TimePoint next_report_time{};
  };

  void RecordAnswer(const Completion& completion, TimePoint now);
  services::BackendSet FindDownBackends() const;

  const services::LoadBalancer balancer_;
  const Program& report_program_;
  const std::unique_ptr<Channel> channel_;
  const PoolView& pool_;
  const ReachabilityFunction get_reachability_;
  std::array<Reports, kMaxEndpoints> reports_{};
  // Valid from the start of a change until its result has been read.
  std::future<absl::Status> update_result_;
  Backoff update_backoff_{kMinPoolUpdateDelay, kMaxPoolUpdateDelay};
  TimePoint next_update_time_;
  bool has_reported_error_ = false;
};

}  // namespace capsule::udp_proxy
