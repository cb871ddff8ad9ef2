// Balances unmodified UDP clients over unmodified UDP servers. The switch pins each flow to a
// server, and the proxy relays the flow's datagrams. See docs/udp-balancer.md.
#pragma once

#include <asio/steady_timer.hpp>

#include "capsule/services/load_balancer.h"
#include "udp_proxy/flow_router.h"
#include "udp_proxy/health_checker.h"
#include "udp_proxy/health_reporter.h"

namespace capsule::udp_proxy {

struct ProxyOptions {
  Address listen_address{};
  FlowTableOptions flows{};
  // A flow ends after this long without a datagram in either direction. Absent: as the pool says.
  std::optional<std::chrono::milliseconds> idle_timeout{};
  // 0: a server is checked only while another proxy suspects it.
  std::chrono::milliseconds health_interval{1000};
  std::optional<std::string> health_request{};
  // Receives one line for each event that an operator needs to know.
  std::function<void(const std::string&)> log{};
};

// Runs on the one thread of its context, and must not be destroyed while that runs.
class Proxy {
 public:
  // The endpoints of `allocation`, a load balancer, are the servers.
  static absl::StatusOr<std::unique_ptr<Proxy>> Start(asio::io_context& context,
                                                      const Allocation& allocation,
                                                      const ProxyOptions& options);

  Address GetAddress() const { return {options_.listen_address.ip, socket_.GetPort()}; }

 private:
  Proxy(asio::io_context& context, Allocation allocation, const ProxyOptions& options);

  // Requires a bound socket_.
  absl::Status OpenBalancer(asio::io_context& context);
  void RunPeriodicTasks();
  void CheckHealth(TimePoint now);
  // For a health_interval of 0.
  bool IsCheckedOnDemand(const services::Backend& backend) const;
  Reachability GetReachability(const services::Backend& backend) const;
  // Logs the changes of the servers, and tells the health checker of those that went down.
  void FollowPool();
  void ReportLosses(TimePoint now);

  const ProxyOptions options_;
  const Allocation allocation_;
  PacketSocket socket_;
  HealthChecker health_;
  FlowTable flows_;
  std::unique_ptr<PoolView> pool_;
  std::unique_ptr<FlowRouter> router_;
  std::unique_ptr<HealthReporter> reporter_;
  asio::steady_timer periodic_timer_;
  TimePoint next_check_time_;
  // As of the last FollowPool.
  std::optional<std::vector<services::Backend>> backends_;
  TimePoint next_report_time_;
  // Drops and evictions.
  uint64_t reported_loss_count_ = 0;
};

}  // namespace capsule::udp_proxy
