#include "udp_proxy/flow_router.h"

#include <asio/io_context.hpp>

#include "cli_limits/limits.h"
#include "hashing/key_hash.h"
#include "services/route_program.h"

namespace capsule::udp_proxy {
namespace {

constexpr size_t kMaxPeriodsPerIdleScan = 200;
constexpr size_t kPeriodsPerFastScan = 20;
// A lookup is repeated after this fraction of the time that it has waited.
constexpr int kLookupBackoffDivisor = 8;

size_t CountQueuedBytes(std::string_view payload) { return sizeof(std::string) + payload.size(); }

uint64_t GetFlowId(const Path& client) { return uint64_t{client.peer.ip} << 16 | client.peer.port; }

bool IsTransientFailure(Outcome outcome) {
  return outcome == Outcome::kThrottled || outcome == Outcome::kTimeout ||
         outcome == Outcome::kUnavailable;
}

Word ToLifetimeUs(Duration duration) {
  return std::max(duration, Duration()) / std::chrono::microseconds(1);
}

}  // namespace

FlowRouter::FlowRouter(asio::io_context& context, services::LoadBalancer balancer,
                       std::unique_ptr<Channel> channel, PoolView& pool, FlowTable& flows)
    : balancer_(std::move(balancer)),
      pin_program_(services::GetPinProgram()),
      channel_(std::move(channel)),
      pool_(pool),
      flows_(flows),
      channel_descriptor_(context, dup(channel_->GetFileDescriptor())),
      channel_timer_(context, TimePoint::max()) {
  WaitForReplies();
}

void FlowRouter::RouteDatagram(const Path& client, std::string_view payload) {
  const TimePoint now = Clock::now();
  pool_.ReadRecord();
  CheckForInterruption(now);
  const bool has_lookup = !queued_payloads_.empty() && queued_payloads_.contains(client);
  const bool is_queue_full = queued_bytes_ >= kMaxQueuedBytes;
  Flow* const flow = flows_.FindFlow(client);
  if (MayRelay(flow)) {
    const bool should_wait =
        has_lookup ||
        (IsAnswerOutdated(*flow) && now >= renewal_resume_time_ && balancer_.IsSwitchReady());
    if (!should_wait || is_queue_full) {
      SendToServer(flow, payload);
      return;
    }
  } else if (is_queue_full) {
    ++drop_count_;
    return;
  }
  queued_payloads_[client].emplace_back(payload);
  queued_bytes_ += CountQueuedBytes(payload);
  const Query lookup = {.client = client, .datagram_time = now, .is_lookup = true};
  if (!has_lookup && !SubmitQuery(lookup)) waiting_lookups_.push_back(lookup);
}

void FlowRouter::RunPeriodicTasks(TimePoint now) {
  CheckForInterruption(now);
  if (balancer_.IsSwitchReady()) last_ready_time_ = now;
  if (!waiting_lookups_.empty() && switch_generation_ > pool_.GetGeneration()) {
    // Fetches the pool, in case the watch is late.
    balancer_.GetAllocation().ConfirmRecord(switch_generation_time_);
  }
  std::erase_if(waiting_lookups_, [&](const Query& lookup) {
    const Duration wait = now - lookup.datagram_time;
    if (wait >= kQueueTimeout) return FinishLookup(lookup, now);
    if (now < lookup.send_time + wait / kLookupBackoffDivisor) return false;
    return SubmitQuery(lookup) || FinishLookup(lookup, now);
  });
  const Duration idle_timeout = pool_.GetIdleTimeout();
  const bool is_fast_scan = fast_scan_period_count_ > 0 && last_ready_time_ == now;
  if (is_fast_scan) --fast_scan_period_count_;
  const size_t period_count =
      std::clamp<size_t>(idle_timeout / kRenewalsPerIdleTimeout / kPeriodicTaskInterval, 1,
                         is_fast_scan ? kPeriodsPerFastScan : kMaxPeriodsPerIdleScan);
  SubmitQueuedRenewals(now);
  flows_.RemoveIdleFlows(now - idle_timeout, period_count,
                         [&](Flow& flow) { RenewPinIfDue(flow, now); });
}

void FlowRouter::CheckForInterruption(TimePoint now) {
  const uint32_t epoch = balancer_.GetAllocation().GetEpoch();
  const bool is_new_epoch = std::exchange(epoch_, epoch) != epoch;
  if (is_new_epoch) switch_generation_ = 0;
  if (!is_new_epoch && now - last_ready_time_ <= kMaxUnobservedTime) return;
  interruption_time_ = now;
  fast_scan_period_count_ = kPeriodsPerFastScan;
}

bool FlowRouter::HasServer(const Flow* flow) const {
  return flow != nullptr &&
         pool_.FindServer(flow->pin.backend, flow->pin.generation) == flow->server.peer;
}

bool FlowRouter::MayRelay(const Flow* flow) const {
  return HasServer(flow) && flow->pin.awaited_generation <= pool_.GetGeneration();
}

bool FlowRouter::IsAnswerOutdated(const Flow& flow) const {
  return flow.pin.send_time < interruption_time_ || flow.pin.awaited_generation != 0 ||
         switch_generation_ > std::max(pool_.GetGeneration(), flow.pin.generation);
}

bool FlowRouter::SubmitQuery(Query query, Duration extra_lifetime) {
  if (!balancer_.IsSwitchReady()) return false;
  // After IsSwitchReady, so that the pool is not from before a loss.
  pool_.ReadRecord();
  // The caller's time may precede a pause, which would extend the lifetime.
  query.send_time = Clock::now();
  const Flow* const flow = flows_.FindFlow(query.client);
  const Duration idle_timeout = pool_.GetIdleTimeout();
  const Duration lifetime = query.datagram_time + idle_timeout + extra_lifetime - query.send_time;
  const uint32_t removed_backend = query.removed_backend.value_or(kMaxEndpoints);
  const std::array<Word, 6> arguments = {services::HashKey(GetFlowId(query.client)),
                                         pool_.GetGeneration(),
                                         HasServer(flow) ? flow->pin.backend + 1 : 0,
                                         pool_.IsRemoved(removed_backend) ? removed_backend + 1 : 0,
                                         ToLifetimeUs(lifetime),
                                         ToLifetimeUs(std::max(lifetime, idle_timeout))};
  if (!channel_->Submit(balancer_.GetAllocation(), pin_program_,
                        {.arguments = arguments, .tag = ++last_tag_, .idempotent = true})) {
    return false;
  }
  pending_queries_[last_tag_] = query;
  ScheduleChannelPoll();
  return true;
}

Duration FlowRouter::GetRenewalInterval(TimePoint now) const {
  return pool_.GetIdleTimeout() / (now < throttling_end_time_ ? 2 : kRenewalsPerIdleTimeout);
}

bool FlowRouter::IsRenewalDue(const Flow& flow, TimePoint now) const {
  const Duration interval = GetRenewalInterval(now);
  if (flow.renewal_time >= interruption_time_ &&
      now - flow.renewal_time < std::min<Duration>(interval / 2, kRenewalRetryInterval)) {
    return false;
  }
  const bool needs_extension = (flow.last_datagram_time > flow.pin.datagram_time &&
                                now - flow.pin.datagram_time >= interval) ||
                               flow.pin.send_time < pool_.idle_timeout_change_time();
  return (needs_extension || IsAnswerOutdated(flow)) && MayRelay(&flow);
}

void FlowRouter::RenewPinIfDue(Flow& flow, TimePoint now) {
  if (IsRenewalDue(flow, now) && !SubmitRenewal(flow, now)) QueueRenewal(flow);
}

bool FlowRouter::SubmitRenewal(Flow& flow, TimePoint now) {
  if (now < renewal_resume_time_ || pending_renewal_count_ >= kMaxPendingRenewalCount) return false;
  // A rare renewal also covers the datagrams until the next one.
  const Duration extra_lifetime = now < throttling_end_time_ ? GetRenewalInterval(now) : Duration();
  if (!SubmitQuery({flow.client, flow.last_datagram_time}, extra_lifetime)) return false;
  ++pending_renewal_count_;
  flow.renewal_time = now;
  return true;
}

void FlowRouter::QueueRenewal(Flow& flow) {
  // The entries of flows that have ended count too. A later scan finds what does not fit.
  if (flow.is_renewal_queued || queued_renewals_.size() >= kMaxFlowCount) return;
  flow.is_renewal_queued = true;
  queued_renewals_.push_back(flow.client);
}

void FlowRouter::SubmitQueuedRenewals(TimePoint now) {
  for (; !queued_renewals_.empty(); queued_renewals_.pop_front()) {
    Flow* const flow = flows_.FindFlow(queued_renewals_.front());
    if (flow == nullptr) continue;
    if (IsRenewalDue(*flow, now) && !SubmitRenewal(*flow, now)) return;
    flow->is_renewal_queued = false;
  }
}

void FlowRouter::HandleCompletion(Query query, const Completion& completion) {
  const TimePoint now = Clock::now();
  if (completion.outcome == Outcome::kReplied) {
    ApplyAnswer(query, completion.results);
  } else if (completion.outcome == Outcome::kThrottled &&
             HasServer(flows_.FindFlow(query.client))) {
    throttling_end_time_ = now + kThrottledIdleTimeoutCount * pool_.GetIdleTimeout();
    renewal_resume_time_ = now + kLookupTimeout / 2;
  }
  if (!query.is_lookup) {
    --pending_renewal_count_;
    Flow* const flow = flows_.FindFlow(query.client);
    if (flow != nullptr && IsTransientFailure(completion.outcome)) {
      flow->renewal_time = {};
      QueueRenewal(*flow);
    }
  } else if (!FinishLookup(query, now)) {
    waiting_lookups_.push_back(query);
  }
}

void FlowRouter::ApplyAnswer(Query& query, std::span<const Word> results) {
  pool_.ReadRecord();
  const Word backend = results[services::kPinBackend];
  const Word generation = results[services::kPinPoolGeneration];
  const bool was_pinned =
      results[services::kPinState] == static_cast<Word>(services::PinState::kPinned);
  const Word old_deadline = was_pinned ? results[services::kPinOldDeadline] : 0;
  RecordSwitchGeneration(generation);
  query.removed_backend =
      pool_.IsRemoved(backend) ? std::optional<uint32_t>(backend) : std::nullopt;

  Flow* flow = flows_.FindFlow(query.client);
  if (flow != nullptr && query.send_time < flow->pin.send_time) return;
  if (generation > pool_.GetGeneration()) {
    // An index may mean another server in that pool. A pin that nobody else has touched does not.
    if (!HasServer(flow)) return;
    if (backend != flow->pin.backend || old_deadline != flow->pin.deadline) {
      flow->pin.awaited_generation = generation;
      return;
    }
  } else if (backend == UINT64_MAX) {
    // The switch has refused an offer from before its pool. The next one succeeds.
    if (flow != nullptr) flow->pin.awaited_generation = generation;
    return;
  } else if (const std::optional<Address> server = pool_.FindServer(backend, generation);
             flow == nullptr || server != flow->server.peer) {
    // The server's datagrams must not keep a flow open for a client that has left this proxy.
    if (flow != nullptr) flow->pin = {.send_time = query.send_time};
    flow = server && query.is_lookup ? flows_.AddFlow(query.client, *server) : nullptr;
    if (flow == nullptr) return;
  }
  flow->pin = {.backend = static_cast<uint32_t>(backend),
               .generation = generation,
               .deadline = std::max(old_deadline, results[services::kPinNewDeadline]),
               .send_time = query.send_time,
               .datagram_time = query.datagram_time};
}

void FlowRouter::RecordSwitchGeneration(Word generation) {
  if (generation > switch_generation_) {
    switch_generation_ = generation;
    switch_generation_time_ = Clock::now();
  }
  // The process that stored the pool may have died before it wrote it.
  if (generation < pool_.GetGeneration() &&
      Clock::now() >= pool_.generation_time() + kPoolWriteDelay) {
    balancer_.RestorePoolInBackground();
  }
}

bool FlowRouter::FinishLookup(const Query& lookup, TimePoint now) {
  Flow* flow = flows_.FindFlow(lookup.client);
  if (!MayRelay(flow)) {
    if (now < lookup.datagram_time + kQueueTimeout) return false;
    flow = nullptr;
  }
  const auto payloads = queued_payloads_.extract(lookup.client);
  for (const std::string& payload : payloads.mapped()) {
    flow = SendToServer(flow, payload);
    queued_bytes_ -= CountQueuedBytes(payload);
  }
  return true;
}

Flow* FlowRouter::SendToServer(Flow* flow, std::string_view payload) {
  if (flow != nullptr) flow = flows_.SendToServer(*flow, payload);
  if (flow == nullptr) {
    ++drop_count_;
  } else {
    RenewPinIfDue(*flow, flow->last_datagram_time);
  }
  return flow;
}

void FlowRouter::WaitForReplies() {
  channel_descriptor_.async_wait(asio::posix::descriptor_base::wait_read,
                                 [this](asio::error_code error) {
                                   if (error) return;
                                   PollChannel();
                                   WaitForReplies();
                                 });
}

void FlowRouter::PollChannel() {
  for (const Completion& completion : channel_->Poll()) {
    HandleCompletion(pending_queries_.extract(completion.tag).mapped(), completion);
  }
  SubmitQueuedRenewals(Clock::now());
  channel_timer_.expires_at(TimePoint::max());
  ScheduleChannelPoll();
}

void FlowRouter::ScheduleChannelPoll() {
  const TimePoint deadline = channel_->GetNextDeadline().value_or(TimePoint::max());
  if (deadline >= channel_timer_.expiry()) return;
  channel_timer_.expires_at(deadline);
  channel_timer_.async_wait([this](asio::error_code error) {
    if (!error) PollChannel();
  });
}

}  // namespace capsule::udp_proxy
