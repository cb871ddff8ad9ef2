#include "udp_proxy/proxy.h"

#include <asio/io_context.hpp>

#include "base/host_addresses.h"
#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::udp_proxy {
namespace {

using services::Backend;

std::string FormatServers(const std::vector<Backend>& backends, const PoolView& pool) {
  std::string text;
  for (const Backend& backend : backends) {
    if (pool.IsProxyItself(backend.index)) continue;
    text += fmt::format(" {}={}", backend.address.ToString(), backend.weight);
  }
  return "servers:" + (text.empty() ? " none apart from this proxy" : text);
}

// For the proxies that have no health checks of their own.
absl::Status StoreHealthRequest(const Allocation& allocation, const std::string& request) {
  return services::RetryConflicts([&] {
    const AllocationSpec spec = allocation.GetInfo().spec;
    services::StoredPool pool = services::ParseStoredPool(spec);
    if (std::exchange(pool.health_request, request) == request) return absl::OkStatus();
    CAPSULE_ASSIGN_OR_RETURN(const AllocationUpdate update, MakePoolUpdate(spec, pool));
    return services::UpdateAllocation(allocation, update);
  });
}

}  // namespace

absl::StatusOr<std::unique_ptr<Proxy>> Proxy::Start(asio::io_context& context,
                                                    const Allocation& allocation,
                                                    const ProxyOptions& options) {
  const auto idle_timeout = options.idle_timeout.value_or(kDefaultProxyIdleTimeout);
  if (idle_timeout.count() < 1 || idle_timeout > std::chrono::hours(12)) {
    return MakeInvalidArgument("the idle timeout is {} ms; it must be from 1 ms to 12 h",
                               idle_timeout.count());
  }
  for (const uint32_t ip : options.flows.source_ips) {
    if (ip == 0 || !IsLocalIp(ip)) {
      return MakeInvalidArgument("source IP {} is not an address of this host",
                                 Address{ip, 0}.FormatIp());
    }
  }
  std::unique_ptr<Proxy> proxy(new Proxy(context, allocation, options));
  CAPSULE_RETURN_IF_ERROR(proxy->socket_.Bind(options.listen_address));
  CAPSULE_RETURN_IF_ERROR(proxy->health_.OpenSocket());
  // Last, so that a proxy that cannot start does not change the idle timeout.
  CAPSULE_RETURN_IF_ERROR(proxy->OpenBalancer(context));
  proxy->RunPeriodicTasks();
  return proxy;
}

Proxy::Proxy(asio::io_context& context, Allocation allocation, const ProxyOptions& options)
    : options_(options),
      allocation_(std::move(allocation)),
      socket_(context, {[this](const Path& client, std::string_view payload) {
                router_->RouteDatagram(client, payload);
              }}),
      health_(context, options.health_request),
      flows_(context, options.flows,
             {[this](const Flow& flow, std::string_view payload) {
                socket_.Send(flow.client, payload);
              },
              [this](Address server) { health_.RecordUnreachable(server); }}),
      periodic_timer_(context) {}

absl::Status Proxy::OpenBalancer(asio::io_context& context) {
  services::LoadBalancerOptions options = {options_.idle_timeout};
  if (!options.idle_timeout &&
      !services::ParseStoredPool(allocation_.GetInfo().spec).idle_timeout) {
    options.idle_timeout = kDefaultProxyIdleTimeout;
  }
  const ChannelOptions channel_options = {.timeout = kLookupTimeout,
                                          .retry_interval = kLookupRetryInterval};
  CAPSULE_ASSIGN_OR_RETURN(auto channel, Channel::Open(channel_options));
  CAPSULE_ASSIGN_OR_RETURN(const auto balancer, services::LoadBalancer::Open(allocation_, options));
  if (options_.health_interval.count() > 0) {
    CAPSULE_RETURN_IF_ERROR(StoreHealthRequest(allocation_, options_.health_request.value_or("")));
  }
  pool_ = std::make_unique<PoolView>(allocation_, GetAddress());
  router_ = std::make_unique<FlowRouter>(context, balancer, std::move(channel), *pool_, flows_);
  CAPSULE_ASSIGN_OR_RETURN(channel, Channel::Open(channel_options));
  reporter_ = std::make_unique<HealthReporter>(balancer, std::move(channel), *pool_,
                                               std::bind_front(&Proxy::GetReachability, this));
  return absl::OkStatus();
}

void Proxy::RunPeriodicTasks() {
  const TimePoint now = Clock::now();
  if (allocation_.IsLost()) {
    const std::optional<Notice> notice = allocation_.GetNotice();
    options_.log("the switch lost its pins; open flows keep their server");
    if (notice) allocation_.AdoptEpoch(notice->epoch);
  }
  FollowPool();
  CheckHealth(now);
  router_->RunPeriodicTasks(now);
  ReportLosses(now);
  periodic_timer_.expires_after(kPeriodicTaskInterval);
  periodic_timer_.async_wait([this](asio::error_code error) {
    if (!error) RunPeriodicTasks();
  });
}

void Proxy::CheckHealth(TimePoint now) {
  if (now >= next_check_time_) {
    const bool has_interval = options_.health_interval.count() > 0;
    next_check_time_ = now + (has_interval ? options_.health_interval : kHealthReportInterval);
    std::vector<Address> servers;
    for (const Backend& backend : pool_->backends()) {
      if (has_interval || IsCheckedOnDemand(backend)) servers.push_back(backend.address);
    }
    if (!has_interval && !options_.health_request) {
      const std::string& request = pool_->stored_pool().health_request;
      health_.set_request(request.empty() ? std::nullopt : std::optional(request));
    }
    for (const Address server : health_.StartChecks(servers)) {
      options_.log(fmt::format("server {} {} its health checks", server.ToString(),
                               health_.IsUp(server) ? "passes" : "fails"));
    }
  }
  reporter_->ExchangeReports(now);
  if (const absl::Status status = reporter_->UpdatePool(now); !status.ok()) {
    options_.log(fmt::format("cannot store the health of the servers: {}", GetMessage(status)));
  }
}

bool Proxy::IsCheckedOnDemand(const Backend& backend) const {
  return !backend.is_down && reporter_->IsSuspected(backend.index, Clock::now());
}

Reachability Proxy::GetReachability(const Backend& backend) const {
  // A datagram to the proxy's own address would loop.
  if (pool_->IsProxyItself(backend.index)) return Reachability::kUnreachable;
  if (options_.health_interval.count() > 0) {
    return health_.IsUp(backend.address) ? Reachability::kReachable : Reachability::kUnreachable;
  }
  return IsCheckedOnDemand(backend) && health_.IsUp(backend.address) ? Reachability::kReachable
                                                                     : Reachability::kUnknown;
}

void Proxy::FollowPool() {
  pool_->ReadRecord();
  const std::vector<Backend>& backends = pool_->backends();
  if (backends_ == backends) return;
  const std::string line = FormatServers(backends, *pool_);
  if (!backends_ || line != FormatServers(*backends_, *pool_)) options_.log(line);
  const auto old_backends = std::exchange(backends_, backends).value_or(std::vector<Backend>());
  for (const Backend& backend : backends) {
    const auto old_backend = std::ranges::find(old_backends, backend.address, &Backend::address);
    if (backend.is_down == (old_backend != old_backends.end() && old_backend->is_down)) continue;
    if (backend.is_down) health_.MarkDown(backend.address);
    options_.log(fmt::format("server {} is {}", backend.address.ToString(),
                             backend.is_down ? "down" : "up"));
  }
}

void Proxy::ReportLosses(TimePoint now) {
  const uint64_t loss_count = router_->drop_count() + flows_.GetEvictionCount();
  if (now < next_report_time_ || std::exchange(reported_loss_count_, loss_count) == loss_count) {
    return;
  }
  next_report_time_ = now + kReportInterval;
  options_.log(
      fmt::format("{} flows are open; {} were evicted for lack of source addresses (see --source "
                  "and --max-ports), and {} datagrams of new flows were dropped",
                  flows_.GetFlowCount(), flows_.GetEvictionCount(), router_->drop_count()));
}

}  // namespace capsule::udp_proxy
