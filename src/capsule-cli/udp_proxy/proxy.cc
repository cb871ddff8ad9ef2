#include "udp_proxy/proxy.h"

#include <asio/io_context.hpp>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "services/load_balancer_layout.h"
#include "services/route_program.h"
#include "services/stored_pool.h"

namespace capsule::udp_proxy {
namespace {

using services::Backend;
using services::LoadBalancer;

constexpr size_t kMaxPeriodsPerIdleScan = 200;

size_t CountQueuedBytes(std::string_view payload) { return sizeof(std::string) + payload.size(); }

}  // namespace

absl::StatusOr<std::unique_ptr<Proxy>> Proxy::Start(asio::io_context& context,
                                                    const Allocation& allocation,
                                                    const ProxyOptions& options) {
  const std::chrono::milliseconds idle_timeout = options.flows.idle_timeout;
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
  CAPSULE_ASSIGN_OR_RETURN(LoadBalancer balancer, LoadBalancer::Open(allocation, {idle_timeout}));
  CAPSULE_ASSIGN_OR_RETURN(auto channel, Channel::Open({.timeout = kLookupTimeout,
                                                        .retry_interval = kLookupRetryInterval}));
  std::unique_ptr<Proxy> proxy(
      new Proxy(context, std::move(balancer), std::move(channel), options));
  CAPSULE_RETURN_IF_ERROR(proxy->socket_.Bind(options.listen_address));
  CAPSULE_RETURN_IF_ERROR(proxy->health_.OpenSocket());
  proxy->WaitForReplies();
  proxy->RunPeriodicTasks();
  return proxy;
}

Proxy::Proxy(asio::io_context& context, LoadBalancer balancer, std::unique_ptr<Channel> channel,
             const ProxyOptions& options)
    : options_(options),
      balancer_(std::move(balancer)),
      pin_program_(services::GetPinProgram()),
      channel_(std::move(channel)),
      socket_(context, {std::bind_front(&Proxy::HandleClientDatagram, this)}),
      health_(context, options.health_request),
      flows_(context, options.flows,
             {std::bind_front(&PacketSocket::Send, &socket_),
              [this](Address server) { health_.RecordUnreachable(server); }}),
      channel_descriptor_(context, dup(channel_->GetFileDescriptor())),
      channel_timer_(context, TimePoint::max()),
      periodic_timer_(context) {}

void Proxy::HandleClientDatagram(const Path& client, std::string_view payload) {
  const TimePoint now = Clock::now();
  CheckForPause(now);
  Flow* const flow = flows_.FindFlow(client);
  if (flow != nullptr && HasStableServer(*flow)) {
    flow->client_datagram_time = now;
    return SendToServer(flow, payload);
  }
  if (queued_bytes_ >= kMaxQueuedBytes) return SendToServer(nullptr, payload);
  if (Lookup lookup = {client, now};
      !queued_payloads_.contains(client) && !SubmitLookup(client, lookup.start_time)) {
    if (!MustWait(lookup)) return SendToServer(AddFlow(lookup), payload);
    unfinished_lookups_.push_back({client, lookup.start_time});
  }
  queued_payloads_[client].emplace_back(payload);
  queued_bytes_ += CountQueuedBytes(payload);
}

bool Proxy::SubmitLookup(const Path& client, TimePoint start_time) {
  if (!balancer_.IsSwitchReady()) return false;
  const Flow* const flow = flows_.FindFlow(client);
  if (flow != nullptr && usable_servers_.contains(flow->server.peer)) {
    // If the pin is lost, a plain lookup would pin the open flow to its hashed server.
    if (!SubmitPin(*flow, Clock::now() + options_.flows.idle_timeout)) return false;
  } else if (!balancer_.SubmitLookup(*channel_, GetFlowId(client), ++last_tag_)) {
    return false;
  }
  lookups_[last_tag_] = {client, start_time, record_};
  ScheduleChannelPoll();
  return true;
}

bool Proxy::FinishLookup(Lookup lookup) {
  if (lookup.was_throttled &&
      Clock::now() + kPeriodicTaskInterval < lookup.start_time + kLookupTimeout) {
    return false;
  }
  const bool must_wait = MustWait(lookup);
  if (must_wait && Clock::now() < lookup.start_time + kUnknownPinTimeout) return false;
  Flow* const flow = must_wait ? nullptr : AddFlow(lookup);
  const auto payloads = queued_payloads_.extract(lookup.client);
  for (const std::string& payload : payloads.mapped()) {
    SendToServer(flow, payload);
    queued_bytes_ -= CountQueuedBytes(payload);
  }
  return true;
}

bool Proxy::MustWait(Lookup& lookup) {
  const Allocation& allocation = balancer_.GetAllocation();
  ReadPool();
  const Flow* const flow = flows_.FindFlow(lookup.client);
  if (flow != nullptr && usable_servers_.contains(flow->server.peer) &&
      usable_servers_.at(flow->server.peer).backend == lookup.backend) {
    return false;
  }
  // The switch may have named a server that this proxy has yet to learn of, even by a known index.
  if (lookup.backend &&
      (services::IsLaterPool(lookup.pool_word, record_.metadata_version) ||
       std::ranges::count(backends_, *lookup.backend, &Backend::index) == 0) &&
      !allocation.ConfirmRecord(lookup.reply_time)) {
    return true;
  }
  const bool is_confirmed = lookup.backend || allocation.ConfirmRecord(lookup.start_time);
  ReadPool();
  const uint64_t flow_id = GetFlowId(lookup.client);
  const bool has_timed_out =
      !lookup.was_throttled &&
      Clock::now() >= std::min(lookup.start_time, last_switch_ready_time_) + kOverriddenPinTimeout;
  if (flow != nullptr && usable_servers_.contains(flow->server.peer)) {
    if (lookup.backend || HasStableServer(*flow) || has_timed_out) return false;
    // Another proxy may have moved the flow while its server was unusable.
    return !is_confirmed ||
           balancer_.FindBypassBackend(flow_id) != usable_servers_.at(flow->server.peer).backend;
  }
  if (!lookup.backend && is_confirmed) {
    lookup.bypass_backend = balancer_.FindBypassBackend(flow_id);
    if (!lookup.bypass_backend && has_timed_out) {
      lookup.bypass_backend = balancer_.PredictBackend(flow_id, /*ignores_overrides=*/true);
    }
  }
  const std::optional<uint32_t> backend = lookup.backend ? lookup.backend : lookup.bypass_backend;
  if (!backend) {
    const bool may_follow_hash =
        (flow != nullptr && has_timed_out) || (is_confirmed && usable_servers_.size() == 1);
    return slots_ && !(may_follow_hash && override_marker_.RequestOverride(Clock::now()));
  }
  const auto chosen = std::ranges::find(backends_, *backend, &Backend::index);
  const bool is_in_pool = chosen != backends_.end();
  if (!slots_ || (is_in_pool && usable_servers_.contains(chosen->address))) return false;
  const bool follows_pool = !is_in_pool && services::GetHashedBackend(*slots_, flow_id) ==
                                               services::GetHashedBackend(pool_slots_, flow_id);
  return !follows_pool && !override_marker_.RequestOverride(Clock::now());
}

Flow* Proxy::AddFlow(const Lookup& lookup) {
  const std::optional<uint32_t> backend = lookup.backend ? lookup.backend : lookup.bypass_backend;
  auto chosen = std::ranges::find(backends_, backend.value_or(kMaxEndpoints), &Backend::index);
  const bool is_usable = chosen != backends_.end() && usable_servers_.contains(chosen->address);
  Flow* flow = flows_.FindFlow(lookup.client);
  if (flow == nullptr || !usable_servers_.contains(flow->server.peer) ||
      (is_usable && lookup.was_pinned && chosen->address != flow->server.peer)) {
    if (!is_usable) {
      if (!slots_) return nullptr;
      chosen = std::ranges::find(backends_,
                                 services::GetHashedBackend(*slots_, GetFlowId(lookup.client)),
                                 &Backend::index);
    }
    flow = flows_.AddFlow(lookup.client, chosen->address);
    if (flow == nullptr) return nullptr;
  }
  flow->lookup_time = Clock::now();
  flow->next_renewal_time = {};
  flow->pin_epoch =
      usable_servers_.at(flow->server.peer).backend == lookup.backend ? lookup.epoch : 0;
  flow->earliest_verification_time = {};
  flow->client_datagram_time = flow->pinned_datagram_time = lookup.start_time;
  RecordPinVersion(*flow, lookup.record, lookup.pool_word);
  if (!lookup.backend && unpinned_clients_.size() < kMaxFlowCount) {
    unpinned_clients_.push_back(lookup.client);
  }
  return flow;
}

bool Proxy::HasStableServer(const Flow& flow) const {
  const auto server = usable_servers_.find(flow.server.peer);
  return server != usable_servers_.end() && server->second.usable_since <= flow.lookup_time;
}

void Proxy::CheckForPause(TimePoint now) {
  if (now - std::exchange(last_run_time_, now) > kMaxUnobservedTime) InvalidateLookups(now);
}

void Proxy::CheckForPartition(TimePoint now) {
  const uint32_t epoch = balancer_.GetAllocation().GetEpoch();
  const TimePoint ready_time = std::exchange(last_switch_ready_time_, now);
  // A new epoch shows that the fault was the switch's, and its pins must be restored.
  if (std::exchange(last_ready_epoch_, epoch) == epoch && now - ready_time > kMaxUnobservedTime) {
    InvalidateLookups(ready_time);
  }
}

void Proxy::InvalidateLookups(TimePoint time) {
  for (auto& [address, server] : usable_servers_) {
    server.usable_since = std::max(server.usable_since, time);
  }
}

void Proxy::RecordNewPin(const Path& client, uint32_t backend) {
  if (backend != services::GetHashedBackend(pool_slots_, GetFlowId(client))) {
    override_marker_.RecordOverride(Clock::now());
  }
}

void Proxy::SendToServer(Flow* flow, std::string_view payload) {
  if (flow == nullptr) {
    ++drop_count_;
  } else {
    FlowTable::SendToServer(*flow, payload);
    RenewPin(*flow, flow->last_datagram_time);
  }
}

void Proxy::WaitForReplies() {
  channel_descriptor_.async_wait(asio::posix::descriptor_base::wait_read,
                                 [this](asio::error_code error) {
                                   if (error) return;
                                   PollChannel();
                                   WaitForReplies();
                                 });
}

void Proxy::PollChannel() {
  for (const Completion& completion : channel_->Poll()) {
    if (const auto renewal = renewals_.extract(completion.tag)) {
      FinishRenewal(renewal.mapped(), completion);
    }
    const auto entry = lookups_.extract(completion.tag);
    if (entry.empty()) continue;
    Lookup lookup = entry.mapped();
    lookup.was_throttled = completion.outcome == Outcome::kThrottled;
    if (const auto reply = LoadBalancer::ParseReply(completion); reply.ok()) {
      lookup.backend = reply->backend;
      lookup.epoch = completion.epoch;
      lookup.was_pinned = reply->state == services::PinState::kPinned;
      lookup.reply_time = Clock::now();
      if (completion.results.size() == services::kLookupResultCount) {
        lookup.pool_word = completion.results.back();
      }
      // For a flow that is not open, the switch's pool has chosen.
      if (reply->state == services::PinState::kNew && flows_.FindFlow(lookup.client) != nullptr) {
        RecordNewPin(lookup.client, reply->backend);
      }
    }
    if (!FinishLookup(lookup)) unfinished_lookups_.push_back(lookup);
  }
  channel_timer_.expires_at(TimePoint::max());
  ScheduleChannelPoll();
}

void Proxy::ScheduleChannelPoll() {
  const TimePoint deadline = channel_->GetNextDeadline().value_or(TimePoint::max());
  if (deadline >= channel_timer_.expiry()) return;
  channel_timer_.expires_at(deadline);
  channel_timer_.async_wait([this](asio::error_code error) {
    if (!error) PollChannel();
  });
}

void Proxy::RunPeriodicTasks() {
  const TimePoint now = Clock::now();
  CheckForPause(now);
  if (const Allocation& allocation = balancer_.GetAllocation(); allocation.IsLost()) {
    const std::optional<Notice> notice = allocation.GetNotice();
    options_.log("the switch lost its pins; open flows keep their server");
    if (notice) allocation.AdoptEpoch(notice->epoch);
  }
  // Restores the pool of a new epoch before the first new flow needs it.
  if (balancer_.IsSwitchReady()) CheckForPartition(now);
  ReadPool();
  PinUnpinnedFlows(now);
  // A lookup that may time out then finds the record confirmed.
  for (const auto& [tag, lookup] : lookups_) {
    if (now >= lookup.start_time + kLookupTimeout / 2) {
      balancer_.GetAllocation().ConfirmRecord(lookup.start_time);
    }
  }
  std::erase_if(unfinished_lookups_, [&](const Lookup& lookup) {
    const bool should_retry = !lookup.backend && now < lookup.start_time + kUnknownPinTimeout;
    return (should_retry && SubmitLookup(lookup.client, lookup.start_time)) || FinishLookup(lookup);
  });
  const size_t period_count = std::clamp<size_t>(
      options_.flows.idle_timeout / kRenewalsPerIdleTimeout / kPeriodicTaskInterval, 1,
      kMaxPeriodsPerIdleScan);
  flows_.RemoveIdleFlows(now, period_count, [&](Flow& flow) { RenewPin(flow, now); });
  if (options_.health_interval.count() > 0 && now >= next_check_time_) {
    next_check_time_ = now + options_.health_interval;
    std::vector<Address> servers(backends_.size());
    std::ranges::transform(backends_, servers.begin(), &Backend::address);
    for (const Address server : health_.StartChecks(servers)) {
      SelectUsableServers();
      options_.log(
          fmt::format("server {} is {}", server.ToString(), health_.IsUp(server) ? "up" : "down"));
    }
  }
  override_marker_.Maintain(now);
  const uint64_t loss_count = drop_count_ + flows_.GetEvictionCount();
  if (now >= next_report_time_ && std::exchange(reported_loss_count_, loss_count) != loss_count) {
    next_report_time_ = now + kReportInterval;
    options_.log(
        fmt::format("{} flows are open; {} were evicted for lack of source addresses (see --source "
                    "and --max-ports), and {} datagrams of new flows were dropped",
                    flows_.GetFlowCount(), flows_.GetEvictionCount(), drop_count_));
  }
  periodic_timer_.expires_after(kPeriodicTaskInterval);
  periodic_timer_.async_wait([this](asio::error_code error) {
    if (!error) RunPeriodicTasks();
  });
}

void Proxy::ReadPool() {
  const uint64_t revision = balancer_.GetAllocation().GetRevision();
  if (std::exchange(revision_, revision) == revision) return;
  const AllocationSpec spec = balancer_.GetAllocation().GetInfo().spec;
  // The skipped versions may have removed a server and added it again.
  if (spec.metadata_version > record_.metadata_version + 1) InvalidateLookups(Clock::now());
  if (spec.memory_change_count != record_.memory_change_count) memory_change_time_ = Clock::now();
  record_ = {spec.metadata_version, spec.memory_change_count};
  std::vector<Backend> backends = balancer_.ListBackends();
  if (const auto pool = services::ParseStoredPool(spec.metadata)) {
    pool_slots_ = services::AssignPoolSlots(pool->weights);
  }
  // A datagram to the proxy's own address would loop.
  std::erase_if(backends, [own = GetAddress()](const Backend& backend) {
    return backend.address.port == own.port &&
           (own.ip == 0 ? IsLocalIp(backend.address.ip) : backend.address.ip == own.ip);
  });
  if (backends == backends_ && !backends.empty()) return;
  backends_ = std::move(backends);
  SelectUsableServers();
  std::string line = backends_.empty() ? "servers: none apart from this proxy" : "servers:";
  for (const Backend& backend : backends_)
    line += fmt::format(" {}={}", backend.address.ToString(), backend.weight);
  options_.log(line);
}

void Proxy::SelectUsableServers() {
  // If every server fails, the checks may be wrong, and trying costs nothing.
  const bool ignores_health = std::ranges::none_of(backends_, [this](const Backend& backend) {
    return backend.weight > 0 && health_.IsUp(backend.address);
  });
  const auto earlier_servers = std::exchange(usable_servers_, {});
  std::array<uint32_t, kMaxEndpoints> weights{};
  for (const Backend& backend : backends_) {
    if (!ignores_health && !health_.IsUp(backend.address)) continue;
    const auto earlier = earlier_servers.find(backend.address);
    usable_servers_[backend.address] = {backend.index, earlier != earlier_servers.end()
                                                           ? earlier->second.usable_since
                                                           : Clock::now()};
    weights[backend.index] = backend.weight;
  }
  slots_.reset();
  if (std::ranges::max(weights) > 0) slots_ = services::AssignPoolSlots(weights);
}

}  // namespace capsule::udp_proxy
