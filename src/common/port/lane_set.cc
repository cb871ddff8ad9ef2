#include "port/lane_set.h"

#include "base/descriptor_limit.h"
#include "base/host_addresses.h"
#include "lane/doorbell.h"
#include "lane/socket_directory.h"
#include "port/descriptor_gate.h"
#include "port/limits.h"
#include "relay/relayed_lane.h"

namespace capsule::port {

bool LaneSet::Control(int operation, int descriptor, uint32_t events) const {
  epoll_event event{events, {.fd = descriptor}};
  return epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0;
}

bool LaneSet::CanReachSwitch(Address switch_address) {
  return IsLocalIp(switch_address.ip) || access(lane::GetAgentSocketPath().c_str(), W_OK) == 0 ||
         access(lane::GetSwitchSocketPath(switch_address).c_str(), W_OK) == 0;
}

void LaneSet::Connect(const LaneKey& key, const lane::VerifiedOffer& offer, TimePoint now) {
  Duration timeout = kFirstLaneSetUpTimeout;
  // A forked process may hold a descriptor open, so closing it would not end its events.
  std::erase_if(set_ups_, [&](const SetUp& set_up) {
    const bool is_repeated = set_up.connection.key == key;
    if (set_up.is_attached ||
        now < set_up.start_time + (is_repeated ? set_up.timeout : kLaneSetUpTimeout)) {
      return false;
    }
    if (is_repeated) timeout = std::min(2 * set_up.timeout, kLaneSetUpTimeout);
    set_up.connection.tenant_lane->Disconnect();
    Control(EPOLL_CTL_DEL, set_up.connection.tenant_lane->connection_descriptor(), 0);
    return true;
  });
  const auto has_key = [&](const SetUp& set_up) { return set_up.connection.key == key; };
  if (!is_enabled() || lanes_.size() + set_ups_.size() >= kMaxLaneCount ||
      std::ranges::any_of(set_ups_, has_key) ||
      std::ranges::any_of(lanes_, [&](const Lane* lane) { return lane->key == key; }) ||
      !DescriptorGate::GetProcessGate().HasDescriptors(2, now)) {
    return;
  }
  std::unique_ptr<lane::TenantLane> tenant_lane;
  if (!requires_agent_) tenant_lane = lane::TenantLane::Connect(offer);
  if (tenant_lane == nullptr) tenant_lane = relay::RelayedLane::Connect(offer, epoll_);
  if (tenant_lane == nullptr ||
      !Control(EPOLL_CTL_ADD, tenant_lane->connection_descriptor(), EPOLLIN)) {
    return;
  }
  if (!tenant_lane->is_relayed()) timeout = kLaneSetUpTimeout;
  set_ups_.push_back({{key, std::move(tenant_lane)}, now, timeout});
}

void LaneSet::HandleAgentStall() {
  for (Lane* lane : lanes_) {
    if (!lane->tenant_lane->HandleAgentStall()) MarkDisconnected(*lane);
  }
  for (SetUp& set_up : set_ups_) {
    lane::TenantLane& tenant_lane = *set_up.connection.tenant_lane;
    if (set_up.is_attached && !tenant_lane.HandleAgentStall()) tenant_lane.Disconnect();
  }
}

void LaneSet::HandleEvent(int descriptor) {
  if (descriptor == relay::RelayedLane::kAgentStallEvent) return HandleAgentStall();
  for (Lane* lane : lanes_) {
    if (lane->tenant_lane->doorbell_descriptor() == descriptor) return;
    if (!lane->tenant_lane->HasControlDescriptor(descriptor)) continue;
    if (lane->is_disconnected || !lane->tenant_lane->HandleControlEvent(lane->reader.GetPosition()))
      MarkDisconnected(*lane);
    return;
  }
  const auto set_up = std::ranges::find_if(set_ups_, [&](const SetUp& candidate) {
    return candidate.connection.tenant_lane->connection_descriptor() == descriptor;
  });
  if (set_up == set_ups_.end() || set_up->is_attached) return;
  lane::TenantLane& tenant_lane = *set_up->connection.tenant_lane;
  // Other set-ups may have taken the descriptor that Connect found free for the doorbell.
  const lane::TenantLane::AttachResult result = HasDescriptorsBesideSpares(1)
                                                    ? tenant_lane.Attach()
                                                    : lane::TenantLane::AttachResult::kFailed;
  if (result == lane::TenantLane::AttachResult::kPending) return;
  if (result == lane::TenantLane::AttachResult::kAttached &&
      Control(EPOLL_CTL_ADD, tenant_lane.doorbell_descriptor(), lane::kTenantDoorbellEvents)) {
    set_up->is_attached = has_changes_ = true;
    return;
  }
  tenant_lane.Disconnect();
  Control(EPOLL_CTL_DEL, descriptor, 0);
  set_ups_.erase(set_up);
}

bool LaneSet::IsInterrupted(Lane& lane) {
  if (!lane.tenant_lane->IsInterrupted()) return lane.is_disconnected;
  if (!lane.tenant_lane->is_relayed()) MarkDisconnected(lane);
  return true;
}

void LaneSet::MarkDisconnected(Lane& lane) { lane.is_disconnected = has_changes_ = true; }

std::vector<LaneConnection> LaneSet::TakeConnections() {
  has_changes_ = false;
  std::vector<LaneConnection> connections;
  std::erase_if(set_ups_, [&](SetUp& set_up) {
    if (set_up.is_attached) connections.push_back(std::move(set_up.connection));
    return set_up.is_attached;
  });
  return connections;
}

void LaneSet::Add(Lane& lane) {
  lanes_.push_back(&lane);
  relayed_count_ += lane.tenant_lane->is_relayed() ? 1 : 0;
}

void LaneSet::Remove(Lane& lane) {
  Control(EPOLL_CTL_DEL, lane.tenant_lane->connection_descriptor(), 0);
  Control(EPOLL_CTL_DEL, lane.tenant_lane->doorbell_descriptor(), 0);
  lanes_.erase(std::ranges::find(lanes_, &lane));
  relayed_count_ -= lane.tenant_lane->is_relayed() ? 1 : 0;
}

bool LaneSet::RequestDoorbells() const {
  if (lanes_.empty()) return true;
  for (const Lane* lane : lanes_) lane->reader.RequestDoorbell();
  lane::FenceRings();
  return !HasFrame();
}

void LaneSet::SignalSelf() const {
  // The doorbell is always writable, so a new registration is an edge.
  Control(EPOLL_CTL_MOD, lanes_.front()->tenant_lane->doorbell_descriptor(),
          lane::kTenantDoorbellEvents);
}

}  // namespace capsule::port
