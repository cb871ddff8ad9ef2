#include "switch/former_switches.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "requests/request_id.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

using std::chrono::milliseconds;

// ComputeDigest returns odd numbers.
constexpr uint64_t kRemovedDigest = 2;
constexpr SwitchId kUnknownSwitchId = 0;
// Without endpoints a former switch only repeats replies, for which a client asks again after a
// gap in the lease.
constexpr Duration kReplyLeaseRenewalInterval = kForwardingLeaseDuration * 2 / 5;

}  // namespace

void FormerSwitches::Import(const List& list, TimePoint arrival_time) {
  for (const proto::FormerSwitch& former : list) {
    const absl::StatusOr<Address> address = Address::Parse(former.node_address());
    if (!address.ok() || former.switch_id() == context_.switch_id) continue;
    entries_[former.switch_id()] = {*address, arrival_time + milliseconds(former.lifetime_ms()),
                                    former.access_digest(), context_.now + kForwardingFenceDelay};
  }
}

void FormerSwitches::AddUnknownSwitches() {
  const TimePoint fence_time = context_.now + kForwardingFenceDelay;
  entries_[kUnknownSwitchId] = {Address{}, fence_time, access_digest_, fence_time};
}

void FormerSwitches::Export(proto::Transfer& chunk) const {
  chunk.set_access_digest(access_digest_);
  for (const auto& [switch_id, entry] : entries_) {
    if (context_.now >= entry.expiry) continue;
    proto::FormerSwitch& former = *chunk.add_former_switches();
    former.set_switch_id(switch_id);
    former.set_node_address(entry.address.ToString());
    former.set_lifetime_ms(std::chrono::ceil<milliseconds>(entry.expiry - context_.now).count());
    former.set_access_digest(entry.access_digest);
  }
}

void FormerSwitches::ResumeUpdates() {
  for (auto& [switch_id, entry] : suspended_entries_)
    entry.fence_time = context_.now + kForwardingFenceDelay;
  entries_.merge(suspended_entries_);
}

void FormerSwitches::SetPlacement(const proto::Placement& placement, uint32_t version,
                                  TimePoint unix_origin) {
  unix_origin_ = unix_origin;
  update_.set_epoch(placement.epoch());
  update_.set_version(version);
  *update_.mutable_access() = placement.access();
  SetAccessDigest(requests::ComputeDigest(fmt::format("{} {} {}", placement.epoch(),
                                                      placement.tenant_revision(),
                                                      placement.access().SerializeAsString())));
}

void FormerSwitches::SetRemoved() {
  update_.clear_access();
  SetAccessDigest(kRemovedDigest);
}

void FormerSwitches::SetAccessDigest(uint64_t digest) {
  const uint64_t previous_digest = std::exchange(access_digest_, digest);
  if (previous_digest == digest) return;
  for (auto& [switch_id, entry] : entries_) {
    // The others have had no request granted since an earlier change.
    if (entry.access_digest == previous_digest)
      entry.fence_time = context_.now + kForwardingFenceDelay;
  }
  update_.set_number(update_.number() + 1);
  next_send_time_ = context_.now;
}

void FormerSwitches::HandleConfirmation(Address sender, const proto::TransferAck& ack,
                                        bool may_renew_lease) {
  const proto::RedirectUpdate& update = ack.redirect_update();
  if (update.epoch() != update_.epoch() || update.version() != update_.version() ||
      update.number() != update_.number()) {
    return;
  }
  for (auto& [switch_id, entry] : entries_) {
    if (entry.address != sender) continue;
    entry.access_digest = access_digest_;
    if (may_renew_lease && ack.has_lease_request_ns())
      entry.lease_request_ns = ack.lease_request_ns();
  }
}

void FormerSwitches::RemoveExpired() {
  std::erase_if(entries_, [&](const auto& entry) { return context_.now >= entry.second.expiry; });
}

TimePoint FormerSwitches::Poll() {
  if (!IsActive()) return TimePoint::max();
  if (context_.now < next_send_time_) return next_send_time_;
  update_.set_unix_time_ms((context_.now - unix_origin_) / milliseconds(1));
  for (auto& [switch_id, entry] : entries_) {
    if (switch_id == kUnknownSwitchId) continue;
    if (entry.access_digest != access_digest_) entry.access_digest = 0;
    proto::TransferAck& ack = *context_.effects.AddMessage(entry.address).mutable_transfer_ack();
    ack.set_allocation_id(allocation_id_);
    *ack.mutable_redirect_update() = update_;
    if (entry.lease_request_ns) ack.set_lease_request_ns(*entry.lease_request_ns);
  }
  const Duration interval = IsUpdatePending() || !update_.access().endpoints().empty()
                                ? kRedirectUpdateInterval
                                : kReplyLeaseRenewalInterval;
  return next_send_time_ = context_.now + interval;
}

bool FormerSwitches::IsUpdatePending() const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.access_digest != access_digest_ && context_.now < entry.second.fence_time;
  });
}

bool FormerSwitches::IsActive() const {
  return entries_.size() > entries_.count(kUnknownSwitchId) || IsUpdatePending();
}

}  // namespace capsule::control
