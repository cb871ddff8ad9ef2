// Turns what this proxy knows of its servers' health into changes of the pool.
//
//   up --- a proxy does not reach it ---> suspected --- no proxy has objected ---> down
//
// Any proxy that reaches a server marks it up again. Each step is a compare-and-set of the pool.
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

  HealthReporter(services::LoadBalancer balancer, const PoolView& pool,
                 ReachabilityFunction get_reachability);

  // Starts the change that is due, if any. Returns the error of an earlier change, once for a
  // series of failures.
  absl::Status UpdatePool(TimePoint now);

 private:
  // Of a backend that this proxy does not reach.
  struct Suspicion {
    // As of the last call, the pool lists it as suspected.
    bool is_stored = false;
    // Time counts only while the allocators answer, because an objection needs them too.
    uint32_t read_count = 0;
    TimePoint next_read_time;
    Backoff backoff{kMinSuspicionDelay, kMaxSuspicionDelay};
    TimePoint retry_time;
  };

  void EditMarks(services::StoredPool& pool, TimePoint now);
  void AdvanceSuspicion(uint32_t backend, services::StoredPool& pool, TimePoint now);

  const services::LoadBalancer balancer_;
  const PoolView& pool_;
  const ReachabilityFunction get_reachability_;
  std::array<Suspicion, kMaxEndpoints> suspicions_{};
  // Valid from the start of a change until its result has been read.
  std::future<absl::Status> update_result_;
  Backoff update_backoff_{kMinPoolUpdateDelay, kMaxPoolUpdateDelay};
  TimePoint next_update_time_;
  bool has_reported_error_ = false;
};

}  // namespace capsule::udp_proxy
