#include "relay/relay.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <bit>

#include "base/host_addresses.h"
#include "lane/doorbell.h"
#include "lane/unix_socket.h"
#include "relay/limits.h"
#include "relay/reach_proof.h"

namespace capsule::relay {
namespace {

// Input waits for at most this many sends.
constexpr size_t kSendsPerTurn = 2;
// For each tenant of an owner, so that it leaves the owner's quota to the others.
constexpr int kMaxUnreadGrantCount = 32;

// The switch takes an endpoint's lane only from the endpoint's IP, which a NAT may supply. Returns
// 0 without a route.
uint32_t SelectSourceIp(const LaneRequest& request) {
  const Address destination = wire::UnpackAddress(request.switch_address);
  const uint32_t ip = wire::UnpackAddress(request.ticket.peer).ip;
  // A tenant could otherwise get a link for each of the loopback addresses.
  const bool is_usable = request.ticket.role == lane::Role::kEndpoint &&
                         IsLoopbackIp(ip) == IsLoopbackIp(destination.ip) && IsLocalIp(ip);
  return FindSourceIp(is_usable ? ip : 0, destination);
}

}  // namespace

struct Relay::SwitchLink {
  Word address() const { return connection.switch_address(); }

  SwitchConnection connection;
  // An open link ends then, unless it has a stream.
  TimePoint idle_deadline;
  uint32_t last_stream_id = 0;
  // As its lanes have been told.
  bool is_overdue = false;
  std::optional<ReachSecret> sent_secret = std::nullopt;
  absl::flat_hash_map<uint32_t, Stream*> streams = {};
};

struct Relay::Stream {
  enum class State : uint8_t { kOpening, kGranted, kStarted, kEnded };

  Stream(LaneClient client, SwitchLink& link)
      : client(std::move(client)), lane(Side::kTenant, ++link.last_stream_id), link(&link) {}
  // The relay is charged for the pages, also if the tenant keeps its mapping.
  ~Stream() {
    if (has_hung_up && lane.mapping().is_mapped()) lane.mapping().DiscardPages();
    lane::ShutDownConnection(client.connection);
  }

  void PublishLinkState() const {
    if (lane.mapping().is_mapped())
      lane.mapping().memory().to_switch_control.is_link_overdue = link->is_overdue ? 1 : 0;
  }

  LaneClient client;
  MirroredLane lane;
  Watchdog watchdog;
  // See `unread_grants_`.
  std::shared_ptr<void> unread_grant;
  // Null in State::kEnded.
  SwitchLink* link;
  State state = State::kOpening;
  bool has_hung_up = false;
  // Of the first frame that the switch lacks.
  lane::RingPosition output_position;
};

Relay::Relay(Kind kind, LinkEndHandler handle_link_end)
    : kind_(kind),
      handle_link_end_(std::move(handle_link_end)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  Watch(prober_.descriptor(), EPOLLIN);
}

Relay::~Relay() {
  ReadEvents(Clock::now());
  for (const auto& link : links_) {
    // A tenant that still writes cannot delay the end.
    for (uint32_t count = 0; link->connection.is_open() && count < lane::kChunkCount; ++count) {
      if (link->connection.link().SendNow() == 0) break;
    }
  }
  RemoveClosingStreams();
  for (const auto& link : links_) {
    if (link->connection.is_open()) link->connection.link().SendNow();
  }
  const TimePoint deadline = Clock::now() + kTunnelLingerTimeout;
  for (const auto& link : links_) link->connection.Linger(deadline);
}

bool Relay::Watch(int descriptor, uint32_t events) const {
  epoll_event event{events, {.fd = descriptor}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

Relay::SwitchLink& Relay::GetLink(const LaneClient& client, TimePoint now) {
  const Word address = client.request.switch_address;
  const uint32_t source_ip = SelectSourceIp(client.request);
  const auto found = std::ranges::find_if(links_, [&](const std::unique_ptr<SwitchLink>& link) {
    return link->address() == address && link->connection.source_ip() == source_ip;
  });
  if (found != links_.end()) return **found;
  const auto history = break_histories_.find(address);
  const bool keeps_breaking = history != break_histories_.end() && history->second.count > 1 &&
                              now < history->second.last_time + kBrokenLinkMemory;
  const SwitchConnection::Options options{
      address, source_ip,
      kind_ == Kind::kInProcess ? client.tunnel_use : LinkConnector::TunnelUse::kNever,
      keeps_breaking ? SegmentSize::kSmall : client.segment_size};
  next_check_time_ = now;
  return *links_.emplace_back(
      new SwitchLink{{options, epoll_, prober_, now}, now + kLinkIdleTimeout});
}

void Relay::AddClient(LaneClient client, TimePoint now) {
  const int descriptor = client.connection.get();
  if (!Watch(descriptor, EPOLLHUP | EPOLLONESHOT))
    return ReleaseFiles(std::make_shared<LaneClient>(std::move(client)));
  SwitchLink& link = GetLink(client, now);
  Stream& stream = *(streams_[descriptor] = std::make_shared<Stream>(std::move(client), link));
  if (stream.client.required_secret) return ChallengeTenant(stream, now);
  link.streams[stream.lane.stream_id()] = &stream;
  link.connection.link().AddRecord(RecordType::kOpen, stream.lane.stream_id(),
                                   stream.client.request);
}

// The stream never joins its link, so no event of the link reaches the tenant. It ends at once,
// because anyone can ask for a challenge.
void Relay::ChallengeTenant(Stream& stream, TimePoint now) {
  stream.state = Stream::State::kEnded;
  SwitchLink& link = *std::exchange(stream.link, nullptr);
  const ReachSecret& secret = *stream.client.required_secret;
  if (std::exchange(link.sent_secret, secret) != secret)
    link.connection.link().AddRecord(RecordType::kSecret, /*stream_id=*/0, secret);
  link.idle_deadline = now + kLinkIdleTimeout;
  lane::SendMessage(stream.client.connection, ComputeChallenge(secret));
  RemoveStream(stream);
}

size_t Relay::ServeTurn(TimePoint now) {
  size_t frame_count = ReadEvents(now);
  for (size_t count = 0, send_count = 0; count < links_.size() && send_count < kSendsPerTurn;
       ++count) {
    if (++next_link_index_ >= links_.size()) next_link_index_ = 0;
    SwitchLink& link = *links_[next_link_index_];
    const size_t sent_count = link.connection.Send(now);
    frame_count += sent_count;
    send_count += sent_count > 0 ? 1 : 0;
  }
  if (!closing_streams_.empty()) RemoveClosingStreams();
  watchdogs_.RestartDueWatchdogs(now);
  if (now >= next_check_time_) CheckLinks(now);
  if (kind_ == Kind::kInProcess) {
    for (const auto& link : links_) link->connection.ServeTunnel(now);
  } else if (now >= next_heartbeat_time_) {
    CountHeartbeat(now);
  }
  return frame_count;
}

void Relay::CountHeartbeat(TimePoint now) {
  next_heartbeat_time_ = now + kWatchdogInterval;
  for (const auto& [descriptor, stream] : streams_) {
    if (stream->lane.mapping().is_mapped())
      ++stream->lane.mapping().memory().to_switch_control.relay_heartbeat_count;
  }
}

size_t Relay::ReadEvents(TimePoint now) {
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  size_t record_count = 0;
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const int descriptor = event.data.fd;
    if (const auto entry = links_by_descriptor_.find(descriptor);
        entry != links_by_descriptor_.end()) {
      SwitchLink& link = *entry->second;
      record_count += link.connection.Receive(receive_buffer_, [&](RecordHeader header, auto body) {
        return HandleRecord(link, header, body);
      });
      if (link.connection.link().has_failed()) next_check_time_ = now;
    } else if (descriptor == prober_.descriptor()) {
      ReadProbeAnswers(now);
    } else if ((event.events & EPOLLHUP) != 0) {
      const auto stream = streams_.find(descriptor);
      if (stream != streams_.end()) HandleHangup(*stream->second);
    } else if (const auto stream = granted_streams_.find(descriptor);
               stream != granted_streams_.end()) {
      CheckStart(*stream->second);
    }
  }
  return record_count;
}

bool Relay::HandleRecord(SwitchLink& link, RecordHeader header, std::span<const Word> body) {
  const std::optional<Acceptance> acceptance = ParseBody<Acceptance>(body);
  if (header.type != (acceptance ? RecordType::kAccept : RecordType::kEnd)) return false;
  const auto entry = link.streams.find(header.stream_id);
  if (entry == link.streams.end()) return true;
  Stream& stream = *entry->second;
  const lane::Ticket& ticket = stream.client.request.ticket;
  const bool is_opening = stream.state == Stream::State::kOpening;
  if (acceptance && is_opening) {
    GrantLane(stream, *acceptance);
  } else if (is_opening && ticket.role == lane::Role::kEndpoint &&
             wire::UnpackAddress(ticket.peer).ip != link.connection.source_ip()) {
    EndStream(stream, EndReason::kOtherSource);
  } else {
    EndStream(stream);
  }
  return true;
}

void Relay::GrantLane(Stream& stream, const Acceptance& acceptance) {
  const LaneRequest& request = stream.client.request;
  const auto unread = unread_grants_.find({stream.client.reservation.get(), acceptance.tenant_id});
  if (unread != unread_grants_.end() && unread->second.use_count() >= kMaxUnreadGrantCount)
    return EndStream(stream, EndReason::kNoResources);
  const FileDescriptor file = lane::CreateLaneFile();
  lane::Mapping mapping(file, GetOffsetIndex(request.ticket));
  if (!mapping.is_mapped()) return EndStream(stream, EndReason::kNoResources);
  mapping.Prefault();
  stream.lane.SetMemory(std::move(mapping), lane::CreateDoorbell(), acceptance.tenant_id);
  stream.output_position = acceptance.position;
  stream.watchdog = kind_ == Kind::kAgent
                        ? watchdogs_.GetWatchdog(stream.client.reservation.get(),
                                                 acceptance.tenant_id, Clock::now())
                        : StartWatchdog(kAgentSearchInterval);
  const int doorbell = stream.lane.doorbell().get();
  if (!Watch(doorbell, lane::kSwitchDoorbellEvents) ||
      !lane::SendMessage(stream.client.connection,
                         LaneGrant{request.generation, acceptance.signature},
                         {file.get(), doorbell, stream.watchdog->get()})) {
    return EndStream(stream, EndReason::kNoResources);
  }
  stream.state = Stream::State::kGranted;
  if (kind_ == Kind::kInProcess) stream.watchdog.reset();
  granted_streams_[doorbell] = &stream;
}

void Relay::CheckStart(Stream& stream) {
  const auto start = std::bit_cast<RelayStart>(
      stream.lane.mapping().memory().to_tenant_control.relay_start.load());
  if (start.generation != (stream.client.request.generation & RelayStart::kGenerationMask)) return;
  granted_streams_.erase(stream.lane.doorbell().get());
  stream.state = Stream::State::kStarted;
  // The tenant has copied that of its earlier relay.
  stream.PublishLinkState();
  stream.lane.SetInputPosition(
      {static_cast<uint32_t>(start.frame_number), static_cast<uint32_t>(start.line)});
  stream.lane.StartOutput(stream.output_position);
  stream.link->connection.link().AddRecord(RecordType::kStart, stream.lane.stream_id(),
                                           stream.lane.input_position());
  stream.link->connection.link().AddLane(stream.lane);
}

void Relay::HandleHangup(Stream& stream) {
  if (std::exchange(stream.has_hung_up, true)) return;
  if (stream.state == Stream::State::kGranted) CheckStart(stream);
  closing_streams_.push_back(&stream);
}

void Relay::RemoveClosingStreams() {
  std::erase_if(closing_streams_, [&](Stream* stream) {
    if (stream->state == Stream::State::kStarted && stream->lane.HasFrame()) return false;
    EndStream(*stream);
    RemoveStream(*stream);
    return true;
  });
}

void Relay::EndStream(Stream& stream, EndReason reason) {
  if (std::exchange(stream.state, Stream::State::kEnded) == Stream::State::kEnded) return;
  SwitchLink& link = *std::exchange(stream.link, nullptr);
  link.connection.link().RemoveLane(stream.lane);
  link.connection.link().AddRecord(RecordType::kEnd, stream.lane.stream_id());
  link.streams.erase(stream.lane.stream_id());
  granted_streams_.erase(stream.lane.doorbell().get());
  // The tenant needs the memory until it hangs up.
  lane::SendMessage(stream.client.connection, reason);
}

void Relay::RemoveStream(Stream& stream) {
  const int descriptor = stream.client.connection.get();
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, stream.lane.doorbell().get(), nullptr);
  const FileDescriptor* grant_connection =
      stream.lane.mapping().is_mapped() ? &stream.client.connection : nullptr;
  if (grant_connection != nullptr && lane::HasUnreadOutput(*grant_connection)) {
    absl::erase_if(unread_grants_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<void>& count =
        unread_grants_[{stream.client.reservation.get(), stream.lane.tenant_id()}];
    stream.unread_grant = count.lock();
    if (stream.unread_grant == nullptr) count = stream.unread_grant = std::make_shared<char>();
  }
  ReleaseFiles(std::move(streams_.extract(descriptor).mapped()), grant_connection);
}

void Relay::ReleaseFiles(std::shared_ptr<void> owner, const FileDescriptor* grant_connection) {
  if (kind_ == Kind::kAgent) release_queue_.Add(std::move(owner), grant_connection);
}

void Relay::ReadProbeAnswers(TimePoint now) {
  prober_.ReadAnswers(now, [&](Word switch_address, Duration round_trip_time) {
    for (const std::unique_ptr<SwitchLink>& link : links_) {
      if (link->address() != switch_address) continue;
      link->connection.RecordProbeAnswer(round_trip_time);
      next_check_time_ = now;
    }
  });
}

void Relay::CheckLinks(TimePoint now) {
  next_check_time_ = now + kLinkCheckInterval;
  std::erase_if(links_, [&](const std::unique_ptr<SwitchLink>& link) {
    const std::optional<EndReason> reason = CheckLink(*link, now);
    if (reason) EndLink(*link, *reason, now);
    return reason.has_value();
  });
}

std::optional<EndReason> Relay::CheckLink(SwitchLink& link, TimePoint now) {
  SwitchConnection& connection = link.connection;
  if (!link.streams.empty()) link.idle_deadline = now + kLinkIdleTimeout;
  if (connection.is_open() && now >= link.idle_deadline) return EndReason::kLinkClosed;
  const auto get_secrets = [&] {
    std::vector<TicketSecret> secrets;
    for (const auto& [id, stream] : link.streams)
      secrets.push_back(stream->client.request.ticket.secret);
    return secrets;
  };
  // A lane that leaves the agent's broken link must not find the idle link of its own relay, and
  // wait for that to break too.
  const bool is_monitored = !link.streams.empty() || kind_ == Kind::kInProcess;
  const int descriptor = connection.link().descriptor();
  const std::optional<EndReason> reason = connection.Check(is_monitored, get_secrets, now);
  if (std::exchange(link.is_overdue, connection.is_overdue()) != connection.is_overdue()) {
    for (const auto& [id, stream] : link.streams) stream->PublishLinkState();
  }
  if (connection.link().descriptor() != descriptor) {
    links_by_descriptor_.erase(descriptor);
    links_by_descriptor_[connection.link().descriptor()] = &link;
  }
  next_check_time_ = std::min(next_check_time_, connection.check_time());
  return reason;
}

void Relay::EndLink(SwitchLink& link, EndReason reason, TimePoint now) {
  if (handle_link_end_) handle_link_end_(link.address(), reason, link.streams.size());
  while (!link.streams.empty()) EndStream(*link.streams.begin()->second, reason);
  links_by_descriptor_.erase(link.connection.link().descriptor());
  if (reason != EndReason::kLinkBroken) return;
  absl::erase_if(break_histories_, [&](const auto& entry) {
    return now >= entry.second.last_time + kBrokenLinkMemory;
  });
  BreakHistory& history = break_histories_[link.address()];
  history = {now, history.count + 1};
}

TimePoint Relay::PrepareToSleep() {
  for (const auto& link : links_) link->connection.link().RequestDoorbells();
  lane::FenceRings();
  TimePoint wake_time = std::min(watchdogs_.GetNextRestartTime(),
                                 links_.empty() ? TimePoint::max() : next_check_time_);
  if (kind_ == Kind::kAgent && !streams_.empty())
    wake_time = std::min(wake_time, next_heartbeat_time_);
  for (const auto& link : links_) wake_time = std::min(wake_time, link->connection.GetSendTime());
  return wake_time;
}

}  // namespace capsule::relay
