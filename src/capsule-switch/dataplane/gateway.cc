#include "dataplane/gateway.h"

#include <cstring>

#include "base/descriptor_limit.h"
#include "lane/doorbell.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

using relay::RecordType;

// For each tenant. A request for a lane costs the packet thread up to 20 us. Its burst lets all
// lanes change their relay twice.
constexpr uint32_t kMaxLaneRequestsPerS = 6000;
// For each tenant. A tunnel costs about as much.
constexpr uint32_t kMaxNewTunnelsPerS = 500;
// Includes the lanes that the switch has closed and whose tenants have yet to read that.
constexpr uint32_t kMaxRemoteLanesPerTenant = 2 * LaneServer::kMaxLanesPerTenant;

}  // namespace

struct RemoteLane {
  RemoteLane(const lane::Ticket& ticket, FileDescriptor connection)
      : ticket(ticket), connection(std::move(connection)) {}

  bool is_granted() const { return mirror.mapping().is_mapped(); }

  relay::MirroredLane mirror{relay::Side::kSwitch, /*stream_id=*/0};
  const lane::Ticket ticket;
  // From the grant.
  lane::Key key = {};
  // To the LaneServer.
  const FileDescriptor connection;
  // Null while no relay has the lane.
  GatewayLink* link = nullptr;
  // Of the latest request.
  uint64_t generation = 0;
  // The present stream has had its RecordType::kStart.
  bool is_started = false;
  uint32_t counted_frame_count = 0;
  TimePoint detach_time;
  // When the switch released its side.
  std::optional<TimePoint> close_time;
};

Gateway::Gateway(const pipeline::Pipeline& pipeline, wire::UdpSocket& data_socket,
                 const LaneServer& lane_server, LinkListener listener)
    : pipeline_(pipeline),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      lane_server_(lane_server),
      tunnels_(data_socket, epoll_),
      links_(std::move(listener), epoll_,
             {.count_input_frames = std::bind_front(&Gateway::CountInputFrames, this),
              .detach_lanes = [this](GatewayLink& link, TimePoint now) {
                while (!link.lanes.empty()) DetachLane(*link.lanes.begin()->second, now);
              }}) {}

Gateway::~Gateway() = default;

bool Gateway::Watch(const FileDescriptor& descriptor, uint32_t events) const {
  epoll_event event{events, {.fd = descriptor.get()}};
  return !IsDescriptorScarce(descriptor.get()) &&
         epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0;
}

void Gateway::ReadEvents(TimePoint now) {
  std::array<epoll_event, 16> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const int descriptor = event.data.fd;
    if (GatewayLink* link = links_.FindLink(descriptor)) {
      const auto handle_record = [&](relay::RecordHeader header, std::span<const Word> body) {
        return HandleRecord(*link, header, body, now);
      };
      links_.Receive(*link, handle_record, now);
    } else if (const auto lane = granted_lanes_.find(descriptor); lane != granted_lanes_.end()) {
      if (lane->second->link != nullptr) links_.Activate(*lane->second->link);
    } else if (const auto lane = lanes_by_descriptor_.find(descriptor);
               lane != lanes_by_descriptor_.end()) {
      HandleLaneEvent(*lane->second, now);
    } else if (descriptor == links_.listener_descriptor()) {
      links_.AcceptLink(now);
    } else {
      tunnels_.HandleEvent(descriptor);
    }
  }
  next_event_time_ = now + kLinkAcceptInterval;
}

int64_t Gateway::CountInputFrames(GatewayLink& link, TimePoint now) {
  int64_t count = 0;
  for (auto entry = link.lanes.begin(); entry != link.lanes.end();) {
    RemoteLane& lane = *entry++->second;
    if (!lane.is_started) continue;
    const uint32_t frame_number = lane.mirror.input_position().frame_number;
    if (frame_number - lane.mirror.mapping().memory().to_switch_control.released_count >
        lane::kRingLines) {
      RemoveLane(lane, now);
    } else {
      count += frame_number - std::exchange(lane.counted_frame_count, frame_number);
    }
  }
  return count;
}

void Gateway::ReceiveTunnelDatagram(const relay::TunnelDatagram& datagram, Address source,
                                    absl::FunctionRef<bool()> may_refuse) {
  using Type = relay::TunnelHeader::Type;
  const relay::TunnelHeader& header = datagram.header;
  const TimePoint now = Clock::now();
  if (header.type == Type::kRefusal || tunnels_.Receive(datagram, source, now)) return;
  const RemoteLane* lane = header.type == Type::kRequest ? FindListedLane(datagram.body) : nullptr;
  if (lane == nullptr) {
    if (may_refuse()) tunnels_.Refuse(header.relay_id, source);
  } else if (tenants_.at(lane->ticket.tenant_id)
                 .tunnel_limiter.TryAcquire(now, kMaxNewTunnelsPerS)) {
    links_.AddLink(tunnels_.Open(header.relay_id, source, now), source, now);
  }
}

const RemoteLane* Gateway::FindListedLane(std::span<const std::byte> secrets) const {
  for (relay::TicketSecret secret; secrets.size() >= sizeof(secret);
       secrets = secrets.subspan(sizeof(secret))) {
    std::memcpy(secret.data(), secrets.data(), sizeof(secret));
    const auto entry = lanes_.find(secret);
    if (entry != lanes_.end() && entry->second->is_granted()) return entry->second.get();
  }
  return nullptr;
}

bool Gateway::HandleRecord(GatewayLink& link, relay::RecordHeader header,
                           std::span<const Word> body, TimePoint now) {
  if (header.type == RecordType::kSecret || header.type == RecordType::kChallenge)
    return MatchChallenges(link, header.type, body, now);
  const auto entry = link.lanes.find(header.stream_id);
  RemoteLane* lane = entry == link.lanes.end() ? nullptr : entry->second;
  if (header.type == RecordType::kOpen) {
    const auto request = relay::ParseBody<relay::LaneRequest>(body);
    if (!request || lane != nullptr) return false;
    lane = FindOrAddLane(link, *request, now);
    if (lane == nullptr) {
      link.link.AddRecord(RecordType::kEnd, header.stream_id);
      return true;
    }
    DetachLane(*lane, now);
    lane->generation = request->generation;
    lane->link = &link;
    lane->mirror.set_stream_id(header.stream_id);
    link.lanes[header.stream_id] = lane;
    if (lane->is_granted()) SendAcceptance(*lane, now);
    return true;
  }
  if (lane == nullptr) return header.type == RecordType::kStart || header.type == RecordType::kEnd;
  if (header.type == RecordType::kEnd) {
    // A tenant that abandons a request for a lane in use asks another relay.
    lane->generation > 1 && !lane->is_started ? DetachLane(*lane, now) : RemoveLane(*lane, now);
    return true;
  }
  const auto position = relay::ParseBody<lane::RingPosition>(body);
  if (header.type != RecordType::kStart || !position || !lane->is_granted() || lane->is_started)
    return false;
  lane->is_started = true;
  lane->mirror.StartOutput(*position);
  lane->mirror.mapping().memory().to_switch_control.link_ip = link.source.ip;
  lane->mirror.mapping().memory().to_tenant_control.is_attached = 1;
  link.link.AddLane(lane->mirror);
  return true;
}

bool Gateway::MatchChallenges(GatewayLink& link, RecordType type, std::span<const Word> body,
                              TimePoint now) {
  link.budget.Add(-kSecretWork);
  const auto answer_challenge = [this](GatewayLink& tenant, const relay::ReachSecret& secret) {
    tenant.open_challenge.reset();
    tenant.link.AddRecord(RecordType::kSecret, /*stream_id=*/0, secret);
    links_.Activate(tenant);
  };
  if (type == RecordType::kChallenge) {
    link.open_challenge = relay::ParseBody<relay::Challenge>(body);
    if (!link.open_challenge) return false;
    ChallengeMatcher::Entry& entry = challenges_.GetEntry(*link.open_challenge, now);
    entry.secret ? answer_challenge(link, *entry.secret)
                 : entry.waiting_descriptors.push_back(link.link.descriptor());
    return true;
  }
  const auto secret = relay::ParseBody<relay::ReachSecret>(body);
  if (!secret) return false;
  const relay::Challenge challenge = relay::ComputeChallenge(*secret);
  ChallengeMatcher::Entry& entry = challenges_.GetEntry(challenge, now);
  entry.secret = secret;
  for (const int descriptor : std::exchange(entry.waiting_descriptors, {})) {
    GatewayLink* const tenant = links_.FindLink(descriptor);
    if (tenant != nullptr && tenant->open_challenge == challenge)
      answer_challenge(*tenant, *secret);
  }
  return true;
}

bool Gateway::ChargeRequest(uint32_t tenant_id, TimePoint now) {
  if (!tenants_.contains(tenant_id)) {
    absl::erase_if(tenants_, [&](const auto& entry) {
      return entry.second.lane_count == 0 &&
             now >= entry.second.request_time + pipeline::RateLimiter::kBurstDuration;
    });
  }
  Tenant& tenant = tenants_[tenant_id];
  tenant.request_time = now;
  return tenant.request_limiter.TryAcquire(now, kMaxLaneRequestsPerS);
}

// The pipeline checks the link of each capsule too, because a channel's lane outlives the
// allocation of its ticket, and the networks can change.
bool Gateway::IsAllowedSource(const GatewayLink& link, const lane::Ticket& ticket,
                              bool is_new) const {
  if (link.source.ip == wire::UnpackAddress(ticket.peer).ip) return true;
  // The switch does not hold the TCP port of its public address, so any user might be a proxy
  // there.
  if (lane_server_.is_behind_nat()) return false;
  // Forwards are then sent to the endpoint's IP, so a host that loses it gets no further one.
  if (ticket.role == lane::Role::kEndpoint) return false;
  const pipeline::PublishedBounds* bounds = pipeline_.FindBounds(ticket.allocation_id);
  return bounds == nullptr ? !is_new : bounds->IsAllowedAddress(link.source);
}

RemoteLane* Gateway::FindOrAddLane(GatewayLink& link, const relay::LaneRequest& request,
                                   TimePoint now) {
  if (const auto entry = lanes_.find(request.ticket.secret); entry != lanes_.end()) {
    RemoteLane& lane = *entry->second;
    const bool is_authentic =
        lane.is_granted() &&
        request.signature == SignStatement(lane.key, lane::Statement::kClaim, request.generation);
    const bool is_allowed = is_authentic && request.generation > lane.generation &&
                            IsAllowedSource(link, lane.ticket, /*is_new=*/false);
    return is_allowed && ChargeRequest(lane.ticket.tenant_id, now) ? &lane : nullptr;
  }
  if (request.generation != 1 || !lane_server_.HasIssued(request.ticket) ||
      !IsAllowedSource(link, request.ticket, /*is_new=*/true) ||
      !ChargeRequest(request.ticket.tenant_id, now)) {
    return nullptr;
  }
  lane::Ticket ticket = request.ticket;
  ticket.is_relayed = 1;
  FileDescriptor connection =
      lane::Connect(lane_server_.socket_name(), {ticket, request.signature});
  if (!Watch(connection)) return nullptr;
  auto& lane = lanes_[ticket.secret] = std::make_unique<RemoteLane>(ticket, std::move(connection));
  return lanes_by_descriptor_[lane->connection.get()] = lane.get();
}

void Gateway::HandleLaneEvent(RemoteLane& lane, TimePoint now) {
  if (lane.is_granted()) {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, lane.connection.get(), nullptr);
    lane.close_time = next_expiry_time_ = now;
    return;
  }
  std::optional<lane::ReceivedGrant> received = lane::ReceiveGrant(lane.connection);
  if (!received && errno == EAGAIN) return;
  // A grant shows that the ticket is authentic.
  const uint32_t tenant_id = lane.ticket.tenant_id;
  const auto tenant = tenants_.find(tenant_id);
  lane::Mapping mapping;
  if (received &&
      (tenant == tenants_.end() || tenant->second.lane_count < kMaxRemoteLanesPerTenant))
    mapping = lane::Mapping(received->file, received->grant.offset_index);
  if (!received || !mapping.is_mapped() || lane.link == nullptr ||
      !Watch(received->doorbell, lane::kTenantDoorbellEvents))
    return RemoveLane(lane, now);
  granted_lanes_[received->doorbell.get()] = &lane;
  ++tenants_[tenant_id].lane_count;
  lane.key = received->grant.key;
  lane.mirror.SetMemory(std::move(mapping), std::move(received->doorbell), tenant_id);
  // An endpoint would send its next replies by UDP, which may lose them.
  lane.mirror.set_reports_closing(lane.ticket.role == lane::Role::kChannel);
  SendAcceptance(lane, now);
}

void Gateway::SendAcceptance(const RemoteLane& lane, TimePoint now) {
  links_.CountGrantedLane(*lane.link, 1, now);
  links_.Activate(*lane.link);
  lane.link->link.AddRecord(
      RecordType::kAccept, lane.mirror.stream_id(),
      relay::Acceptance{lane.mirror.input_position(), lane.ticket.tenant_id,
                        SignStatement(lane.key, lane::Statement::kGrant, lane.generation)});
}

void Gateway::DetachLane(RemoteLane& lane, TimePoint now) {
  GatewayLink* const link = std::exchange(lane.link, nullptr);
  if (link == nullptr) return;
  link->link.RemoveLane(lane.mirror);
  link->link.AddRecord(RecordType::kEnd, lane.mirror.stream_id());
  link->lanes.erase(lane.mirror.stream_id());
  links_.Activate(*link);
  if (lane.is_granted()) links_.CountGrantedLane(*link, -1, now);
  if (lane.is_started && lane.ticket.role == lane::Role::kEndpoint)
    lane.mirror.mapping().memory().to_switch_control.link_ip = 0;
  lane.is_started = false;
  lane.detach_time = now;
  next_expiry_time_ = std::min(next_expiry_time_, now + kRemoteLaneCheckInterval);
}

void Gateway::RemoveLane(RemoteLane& lane, TimePoint now) {
  DetachLane(lane, now);
  if (lane.is_granted()) {
    --tenants_.at(lane.ticket.tenant_id).lane_count;
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, lane.mirror.doorbell().get(), nullptr);
    granted_lanes_.erase(lane.mirror.doorbell().get());
  }
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, lane.connection.get(), nullptr);
  lanes_by_descriptor_.erase(lane.connection.get());
  lanes_.erase(lanes_.find(lane.ticket.secret));
}

void Gateway::RemoveExpiredLanes(TimePoint now) {
  next_expiry_time_ = TimePoint::max();
  for (auto entry = lanes_.begin(); entry != lanes_.end();) {
    RemoteLane& lane = *entry++->second;
    if (lane.link != nullptr && !lane.close_time) continue;
    // Forwards are lost in the lane of an endpoint that has ended with its agent.
    const Duration detach_timeout =
        lane.ticket.role == lane::Role::kEndpoint ? kDetachedEndpointTimeout : kRemoteLaneTimeout;
    // After a close frame the tenant ends the lane, once it has read everything.
    const bool lacks_close_frame = lane.close_time && lane.is_started && !lane.mirror.HasFrame() &&
                                   !lane.mirror.has_written_close_frame();
    if (lacks_close_frame || (lane.close_time && now >= *lane.close_time + kRemoteLaneTimeout) ||
        (lane.link == nullptr && now >= lane.detach_time + detach_timeout)) {
      RemoveLane(lane, now);
    } else {
      next_expiry_time_ = now + kRemoteLaneCheckInterval;
    }
  }
}

void Gateway::Send(TimePoint now) {
  send_time_ = now;
  if (now >= next_expiry_time_) RemoveExpiredLanes(now);
  links_.Send(now);
  tunnels_.Send(now);
}

TimePoint Gateway::GetWakeTime() const {
  return std::min({next_expiry_time_, tunnels_.send_time(), links_.GetWakeTime()});
}

}  // namespace capsule::dataplane
