#include "dataplane/gateway.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

#include "relay/reach_proof.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

using relay::RecordType;

// Of the links that have never presented a valid ticket. A new one displaces the oldest.
constexpr size_t kMaxUnprovenLinkCount = 128;
// Such a link ends after this many records.
constexpr size_t kMaxUnprovenRecordCount = 1024;
// For each link. A request costs the packet thread about 20 us.
constexpr uint32_t kMaxNewLanesPerS = 2000;
// For each tenant. A tunnel costs about as much.
constexpr uint32_t kMaxNewTunnelsPerS = 500;
// For each link. Each of them takes a scan of all links.
constexpr uint32_t kMaxSecretRecordsPerS = 100;
// Includes the lanes that the switch has closed and whose tenants have yet to read that.
constexpr uint32_t kMaxRemoteLanesPerTenant = 2 * LaneServer::kMaxLanesPerTenant;

}  // namespace

struct Gateway::RelayLink {
  RelayLink(FileDescriptor socket, Address source)
      : link(relay::Side::kSwitch, std::move(socket)), source(source) {}

  void AnswerChallenge(const RelayLink& agent) {
    for (const auto& [challenge, secret] : agent.secrets) {
      if (challenge != open_challenge) continue;
      open_challenge.reset();
      link.AddRecord(RecordType::kSecret, /*stream_id=*/0, secret);
    }
  }

  relay::Link link;
  const Address source;
  // Of an agent: its last two, which it accepts.
  std::vector<std::pair<relay::Challenge, relay::ReachSecret>> secrets;
  // Of a tenant.
  std::optional<relay::Challenge> open_challenge;
  // By stream ID.
  absl::flat_hash_map<uint32_t, RemoteLane*> lanes;
  bool has_had_lane = false;
  size_t record_count = 0;
  pipeline::RateLimiter request_limiter;
  pipeline::RateLimiter secret_limiter;
};

struct Gateway::RemoteLane {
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
  RelayLink* link = nullptr;
  // Of the latest request.
  uint64_t generation = 0;
  // The present stream has had its RecordType::kStart.
  bool is_started = false;
  TimePoint detach_time;
  // When the switch released its side.
  std::optional<TimePoint> close_time;
};

Gateway::Gateway(const pipeline::Pipeline& pipeline, wire::UdpSocket& data_socket,
                 const LaneServer& lane_server)
    : pipeline_(pipeline),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      listener_(relay::OpenLinkSocket()),
      lane_server_(lane_server),
      tunnels_(data_socket, epoll_) {
  const Address data_address = data_socket.local_address();
  const sockaddr_in address = data_address.ToSockaddr();
  if (bind(listener_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0 || !Watch(listener_)) {
    spdlog::warn("cannot listen on TCP {}, so tenants on other hosts use plain UDP: {}",
                 data_address.ToString(), std::strerror(errno));
    listener_ = FileDescriptor();
  }
}

Gateway::~Gateway() {
  for (const auto& link : links_) {
    while (link->link.SendNow() > 0) {
    }
  }
}

bool Gateway::Watch(const FileDescriptor& descriptor) const {
  epoll_event event{EPOLLIN, {.fd = descriptor.get()}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) == 0;
}

void Gateway::ReadEvents(TimePoint now) {
  std::array<epoll_event, 16> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (const auto entry = links_by_descriptor_.find(event.data.fd);
        entry != links_by_descriptor_.end()) {
      RelayLink& link = *entry->second;
      link.record_count +=
          link.link.Receive(*receive_buffer_, [&](relay::RecordHeader header, auto body) {
            return HandleRecord(link, header, body, now);
          });
    } else if (const auto lane = lanes_by_descriptor_.find(event.data.fd);
               lane != lanes_by_descriptor_.end()) {
      HandleLaneEvent(*lane->second, now);
    } else if (event.data.fd == listener_.get()) {
      sockaddr_in source = {};
      socklen_t size = sizeof(source);
      FileDescriptor socket(accept4(listener_.get(), reinterpret_cast<sockaddr*>(&source), &size,
                                    SOCK_NONBLOCK | SOCK_CLOEXEC));
      AddLink(std::move(socket), Address::FromSockaddr(source));
    } else {
      tunnels_.HandleEvent(event.data.fd);
    }
  }
  if (count > 0) RemoveFailedLinks(now);
  next_event_time_ = now + kLinkAcceptInterval;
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
    AddLink(tunnels_.Open(header.relay_id, source, now), source);
    RemoveFailedLinks(now);
  }
}

const Gateway::RemoteLane* Gateway::FindListedLane(std::span<const std::byte> secrets) const {
  for (relay::TicketSecret secret; secrets.size() >= sizeof(secret);
       secrets = secrets.subspan(sizeof(secret))) {
    std::memcpy(secret.data(), secrets.data(), sizeof(secret));
    const auto entry = lanes_.find(secret);
    if (entry != lanes_.end() && entry->second->is_granted()) return entry->second.get();
  }
  return nullptr;
}

void Gateway::AddLink(FileDescriptor socket, Address source) {
  if (!Watch(socket)) return;
  RelayLink& link = *links_.emplace_back(std::make_unique<RelayLink>(std::move(socket), source));
  links_by_descriptor_[link.link.descriptor()] = &link;
  link.link.AddRecord(RecordType::kGreeting, /*stream_id=*/0, relay::kGreetingWord);
}

bool Gateway::HandleRecord(RelayLink& link, relay::RecordHeader header, std::span<const Word> body,
                           TimePoint now) {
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
    if (lane->is_granted()) SendAcceptance(*lane);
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

bool Gateway::MatchChallenges(RelayLink& link, RecordType type, std::span<const Word> body,
                              TimePoint now) {
  if (!link.secret_limiter.TryAcquire(now, kMaxSecretRecordsPerS)) return false;
  if (type == RecordType::kChallenge) {
    link.open_challenge = relay::ParseBody<relay::Challenge>(body);
    if (!link.open_challenge) return false;
    for (const auto& agent : links_) link.AnswerChallenge(*agent);
    return true;
  }
  const auto secret = relay::ParseBody<relay::ReachSecret>(body);
  if (!secret) return false;
  if (link.secrets.size() == 2) link.secrets.erase(link.secrets.begin());
  link.secrets.emplace_back(relay::ComputeChallenge(*secret), *secret);
  for (const auto& tenant : links_) tenant->AnswerChallenge(link);
  return true;
}

// An endpoint proves its address by challenges. The pipeline checks the link of each capsule too,
// because a channel's lane outlives the allocation of its ticket, and the networks can change.
bool Gateway::IsAllowedSource(const RelayLink& link, const lane::Ticket& ticket,
                              bool is_new) const {
  if (link.source.ip == wire::UnpackAddress(ticket.peer).ip) return true;
  // The switch does not hold the TCP port of its public address, so any user might be a proxy
  // there.
  if (lane_server_.is_behind_nat()) return false;
  if (ticket.role == lane::Role::kEndpoint) return true;
  const pipeline::PublishedBounds* bounds = pipeline_.FindBounds(ticket.allocation_id);
  return bounds == nullptr ? !is_new : bounds->IsAllowedAddress(link.source);
}

Gateway::RemoteLane* Gateway::FindOrAddLane(RelayLink& link, const relay::LaneRequest& request,
                                            TimePoint now) {
  if (const auto entry = lanes_.find(request.ticket.secret); entry != lanes_.end()) {
    RemoteLane& lane = *entry->second;
    const bool is_authentic =
        lane.is_granted() &&
        request.signature == SignStatement(lane.key, lane::Statement::kClaim, request.generation);
    return is_authentic && request.generation > lane.generation &&
                   IsAllowedSource(link, lane.ticket, /*is_new=*/false)
               ? &lane
               : nullptr;
  }
  if (request.generation != 1 || !IsAllowedSource(link, request.ticket, /*is_new=*/true) ||
      !link.request_limiter.TryAcquire(now, kMaxNewLanesPerS))
    return nullptr;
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
  if (!received || !mapping.is_mapped() || lane.link == nullptr) return RemoveLane(lane, now);
  ++tenants_[tenant_id].lane_count;
  lane.key = received->grant.key;
  lane.mirror.SetMemory(std::move(mapping), std::move(received->doorbell), tenant_id);
  // An endpoint would send its next replies by UDP, which may lose them.
  lane.mirror.set_reports_closing(lane.ticket.role == lane::Role::kChannel);
  SendAcceptance(lane);
}

void Gateway::SendAcceptance(const RemoteLane& lane) {
  lane.link->has_had_lane = true;
  lane.link->link.AddRecord(
      RecordType::kAccept, lane.mirror.stream_id(),
      relay::Acceptance{lane.mirror.input_position(), lane.ticket.tenant_id,
                        SignStatement(lane.key, lane::Statement::kGrant, lane.generation)});
}

void Gateway::DetachLane(RemoteLane& lane, TimePoint now) {
  RelayLink* const link = std::exchange(lane.link, nullptr);
  if (link == nullptr) return;
  link->link.RemoveLane(lane.mirror);
  link->link.AddRecord(RecordType::kEnd, lane.mirror.stream_id());
  link->lanes.erase(lane.mirror.stream_id());
  lane.is_started = false;
  lane.detach_time = now;
  next_expiry_time_ = std::min(next_expiry_time_, now + kRemoteLaneCheckInterval);
}

void Gateway::RemoveLane(RemoteLane& lane, TimePoint now) {
  DetachLane(lane, now);
  if (lane.is_granted() && --tenants_[lane.ticket.tenant_id].lane_count == 0)
    tenants_.erase(lane.ticket.tenant_id);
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

void Gateway::RemoveFailedLinks(TimePoint now) {
  size_t unproven_count = std::ranges::count(links_, false, &RelayLink::has_had_lane);
  std::erase_if(links_, [&](const std::unique_ptr<RelayLink>& link) {
    const bool is_displaced = !link->has_had_lane && (unproven_count-- > kMaxUnprovenLinkCount ||
                                                      link->record_count > kMaxUnprovenRecordCount);
    if (!link->link.has_failed() && !is_displaced) return false;
    while (!link->lanes.empty()) DetachLane(*link->lanes.begin()->second, now);
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, link->link.descriptor(), nullptr);
    links_by_descriptor_.erase(link->link.descriptor());
    return true;
  });
}

void Gateway::Send(TimePoint now) {
  send_time_ = now;
  if (now >= next_expiry_time_) RemoveExpiredLanes(now);
  for (const auto& link : links_) link->link.Send(now);
  tunnels_.Send(now);
}

TimePoint Gateway::GetWakeTime() const {
  TimePoint wake_time = std::min(next_expiry_time_, tunnels_.send_time());
  for (const auto& link : links_) wake_time = std::min(wake_time, link->link.GetSendTime());
  return wake_time;
}

}  // namespace capsule::dataplane
