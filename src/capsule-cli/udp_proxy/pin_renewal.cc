// The methods of a Proxy that make the switch's pins follow its open flows.
//
// Several proxies can have an entry for one flow, with different servers. A pin's deadline is the
// time of a datagram plus the idle timeout, so it shows which entry the client has used last.
#include "cli_limits/limits.h"
#include "services/load_balancer_layout.h"
#include "udp_proxy/proxy.h"

namespace capsule::udp_proxy {

bool Proxy::SubmitPin(const Flow& flow, TimePoint end_time) {
  // The caller's time may precede a pause, which would extend each lifetime.
  const TimePoint now = Clock::now();
  const auto get_lifetime_us = [now](TimePoint time) -> Word {
    return std::max(time - now, Duration()) / std::chrono::microseconds(1);
  };
  const Duration idle_timeout = options_.flows.idle_timeout;
  // A delay of the capsule must not replace a pin that another proxy has moved.
  const Duration margin = IsPinLost(flow) ? Duration() : kMaxUnobservedTime;
  const bool replaces_any_pin = HasStableServer(flow) && !IsPinLost(flow);
  const std::array<Word, 6> arguments = {
      services::HashKey(GetFlowId(flow.client)),
      usable_servers_.at(flow.server.peer).backend,
      get_lifetime_us(end_time),
      get_lifetime_us(replaces_any_pin ? end_time : std::max(end_time, now + idle_timeout)),
      replaces_any_pin ? UINT64_MAX
                       : get_lifetime_us(flow.client_datagram_time + idle_timeout - margin),
      services::GetPoolGeneration(record_.metadata_version + 1)};
  return channel_->Submit(balancer_.GetAllocation(), pin_program_,
                          {.arguments = arguments, .tag = ++last_tag_, .idempotent = true});
}

bool Proxy::IsPinLost(const Flow& flow) const {
  return flow.pin_epoch != 0 && (flow.pin_epoch != balancer_.GetAllocation().GetEpoch() ||
                                 flow.pin_change_count != record_.memory_change_count);
}

bool Proxy::IsVerified(const Flow& flow) const {
  // Between a clear and its record, a repeated renewal finds the pin of its own first copy.
  const bool is_invalid = flow.pin_change_count != record_.memory_change_count &&
                          flow.verification_time + kPinRestoreTime > memory_change_time_;
  return usable_servers_.at(flow.server.peer).usable_since <=
         std::max(flow.lookup_time, is_invalid ? TimePoint() : flow.verification_time);
}

void Proxy::RecordPinVersion(Flow& flow, RecordVersion record, Word pool_word) {
  flow.pin_change_count = record.memory_change_count;
  flow.unknown_pool_word =
      services::IsLaterPool(pool_word, record.metadata_version) ? pool_word : 0;
}

void Proxy::RenewPin(Flow& flow, TimePoint now) {
  if (now < std::max(flow.next_renewal_time, renewal_resume_time_) ||
      !usable_servers_.contains(flow.server.peer)) {
    return;
  }
  const Duration idle_timeout = options_.flows.idle_timeout;
  const bool is_throttled = now < throttling_end_time_;
  const Duration interval = idle_timeout / (is_throttled ? 2 : kRenewalsPerIdleTimeout);
  const bool is_verified = IsVerified(flow);
  // A server may keep sending on a flow that its client has left.
  const TimePoint datagram_time = is_verified ? flow.last_datagram_time : flow.client_datagram_time;
  // No record brings a pool that was loaded from another balancer. The stored one replaces it.
  const bool can_repeat_refused_pin =
      flow.unknown_pool_word != 0 &&
      (!services::IsLaterPool(flow.unknown_pool_word, record_.metadata_version) ||
       now - flow.next_renewal_time >= kPinRestoreTime);
  const bool is_pinned = flow.pin_epoch != 0 && !IsPinLost(flow) && !can_repeat_refused_pin;
  if (is_pinned && (is_verified || now < flow.earliest_verification_time) &&
      (flow.pinned_datagram_time == datagram_time || now - flow.pinned_datagram_time < interval)) {
    return;
  }
  if (renewals_.size() >= kMaxPendingRenewalCount ||
      now - last_switch_ready_time_ > kMaxUnobservedTime || !balancer_.IsSwitchReady()) {
    return;
  }
  // A rare renewal also covers the datagrams until the next one.
  const Duration extension = is_throttled && is_verified ? interval : Duration();
  if (!SubmitPin(flow, datagram_time + idle_timeout + extension)) return;
  renewals_[last_tag_] = {flow.client, flow.lookup_time, datagram_time, record_};
  flow.next_renewal_time = now + std::min<Duration>(interval / 2, kRenewalRetryInterval);
  ScheduleChannelPoll();
}

void Proxy::FinishRenewal(const Renewal& renewal, const Completion& completion) {
  if (completion.outcome == Outcome::kThrottled) {
    throttling_end_time_ = Clock::now() + kThrottledIdleTimeoutCount * options_.flows.idle_timeout;
    renewal_resume_time_ = Clock::now() + kLookupTimeout / 2;
  }
  Flow* const flow = flows_.FindFlow(renewal.client);
  if (flow == nullptr || flow->lookup_time != renewal.lookup_time) return;
  if (flow->pin_epoch == 0 &&
      (completion.outcome == Outcome::kTimeout || completion.outcome == Outcome::kUnavailable)) {
    unpinned_clients_.push_back(renewal.client);
  }
  const auto reply = services::LoadBalancer::ParseReply(completion);
  const auto server = usable_servers_.find(flow->server.peer);
  if (!reply.ok() || server == usable_servers_.end()) return;
  const bool is_new = reply->state == services::PinState::kNew;
  const TimePoint now = Clock::now();
  if (!IsVerified(*flow) && (IsPinLost(*flow) || is_new || flow->pin_epoch == 0)) {
    flow->verification_time = {};
    // A proxy with a newer entry can replace the restored pin until that needs an extension.
    flow->earliest_verification_time =
        std::max({flow->earliest_verification_time,
                  flow->client_datagram_time + options_.flows.idle_timeout / 2,
                  IsPinLost(*flow) ? now + kPinRestoreTime : now});
  }
  if (std::exchange(flow->pin_epoch, completion.epoch) != completion.epoch || is_new) {
    RecordNewPin(renewal.client, server->second.backend);
  }
  RecordPinVersion(*flow, renewal.record, completion.results.back());
  if (reply->backend == server->second.backend) {
    if (now >= flow->earliest_verification_time &&
        flow->verification_time < server->second.usable_since) {
      flow->verification_time = now;
    }
  } else if (!HasStableServer(*flow) && flow->unknown_pool_word == 0) {
    // Another proxy has moved the flow. The lookup for its next datagram resumes the renewals.
    flow->next_renewal_time = TimePoint::max();
  }
  flow->pinned_datagram_time = renewal.last_datagram_time;
}

void Proxy::PinUnpinnedFlows(TimePoint now) {
  while (!unpinned_clients_.empty() && renewals_.size() < kMaxPendingRenewalCount &&
         now >= renewal_resume_time_ && balancer_.IsSwitchReady()) {
    Flow* const flow = flows_.FindFlow(unpinned_clients_.back());
    unpinned_clients_.pop_back();
    if (flow == nullptr || flow->pin_epoch != 0 ||
        now >= flow->last_datagram_time + options_.flows.idle_timeout) {
      continue;
    }
    flow->next_renewal_time = {};
    RenewPin(*flow, now);
  }
}

}  // namespace capsule::udp_proxy
