#include "relay/relay.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <bit>

#include "lane/doorbell.h"
#include "lane/unix_socket.h"
#include "relay/limits.h"
#include "relay/link_monitor.h"
#include "relay/reach_proof.h"
#include "relay/tunnel.h"

namespace capsule::relay {
namespace {

// Input waits for at most this many sends.
constexpr size_t kSendsPerTurn = 2;
// A tenant's own relay tries TCP this often, and then a tunnel and TCP in turn.
constexpr int kFirstTcpAttemptCount = 2;

}  // namespace

struct Relay::SwitchLink {
  SwitchLink(Word address, TimePoint deadline) : address(address), deadline(deadline) {}

  Link link{Side::kTenant, FileDescriptor()};
  const Word address;
  // The peer gets no byte before it has proved to be a switch.
  bool has_greeting = false;
  // For the greeting, and afterwards for the next stream.
  TimePoint deadline;
  // Of the present attempt to connect.
  TimePoint connect_deadline;
  Duration connect_timeout = kFirstConnectTimeout / 2;
  // Before the next tunnel.
  int remaining_tcp_attempt_count = kFirstTcpAttemptCount;
  // Null while the link uses TCP.
  std::unique_ptr<TunnelClient> tunnel;
  LinkMonitor monitor;
  uint32_t last_stream_id = 0;
  std::optional<ReachSecret> sent_secret;
  absl::flat_hash_map<uint32_t, Stream*> streams;
};

struct Relay::Stream {
  enum class State : uint8_t { kOpening, kGranted, kStarted, kEnded };

  Stream(LaneClient client, SwitchLink& link)
      : client(std::move(client)), lane(Side::kTenant, ++link.last_stream_id), link(&link) {}
  // The relay is charged for the pages, also if the tenant keeps its mapping.
  ~Stream() {
    if (has_hung_up && lane.mapping().is_mapped()) lane.mapping().DiscardPages();
  }

  LaneClient client;
  MirroredLane lane;
  Watchdog watchdog;
  // Null in State::kEnded.
  SwitchLink* link;
  State state = State::kOpening;
  bool has_hung_up = false;
  // Of the first frame that the switch lacks.
  lane::RingPosition output_position;
};

Relay::Relay(Kind kind) : kind_(kind), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  Watch(prober_.descriptor(), EPOLLIN);
}

Relay::~Relay() {
  ReadEvents(Clock::now());
  for (const auto& link : links_) {
    // A tenant that still writes cannot delay the end.
    for (uint32_t count = 0; link->has_greeting && count < lane::kChunkCount; ++count) {
      if (link->link.SendNow() == 0) break;
    }
  }
  RemoveClosingStreams();
  for (const auto& link : links_) {
    if (link->has_greeting) link->link.SendNow();
  }
  const TimePoint deadline = Clock::now() + kTunnelLingerTimeout;
  for (const auto& link : links_) {
    if (link->has_greeting && link->tunnel != nullptr) link->tunnel->Linger(deadline);
  }
}

bool Relay::Watch(int descriptor, uint32_t events) const {
  epoll_event event{events, {.fd = descriptor}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

Relay::SwitchLink& Relay::GetLink(Word switch_address, TimePoint now) {
  const auto found = std::ranges::find(links_, switch_address, &SwitchLink::address);
  if (found != links_.end()) return **found;
  SwitchLink& link =
      *links_.emplace_back(std::make_unique<SwitchLink>(switch_address, now + kLinkTimeout));
  Connect(link, now);
  return link;
}

void Relay::Connect(SwitchLink& link, TimePoint now) {
  UnwatchLink(link);
  link.tunnel.reset();
  if (kind_ == Kind::kInProcess &&
      (link.link.has_failed() || link.remaining_tcp_attempt_count-- == 0)) {
    OpenTunnel(link, now);
    link.connect_deadline = now + kTunnelConnectTimeout;
  } else {
    link.link.ReplaceSocket(ConnectLinkSocket(link.address));
    link.connect_deadline = now + (link.connect_timeout *= 2);
  }
  next_check_time_ = std::min(next_check_time_, link.connect_deadline);
  const int descriptor = link.link.descriptor();
  if (Watch(descriptor, EPOLLIN)) links_by_descriptor_[descriptor] = &link;
}

void Relay::OpenTunnel(SwitchLink& link, TimePoint now) {
  // A firewall may refuse one of the two protocols. If both are refused, the switch has ended.
  TunnelClient::Options options{link.address, {}, /*closes_if_unreachable=*/link.link.has_failed()};
  for (const auto& [id, stream] : link.streams)
    options.secrets.push_back(stream->client.request.ticket.secret);
  FileDescriptor socket;
  link.tunnel = std::make_unique<TunnelClient>(std::move(options), socket, now);
  link.link.ReplaceSocket(std::move(socket));
  link.remaining_tcp_attempt_count = 1;
  Watch(link.tunnel->descriptor(), EPOLLIN);
}

// A forked process may hold the descriptor open, so closing it would not end its events.
void Relay::UnwatchLink(const SwitchLink& link) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, link.link.descriptor(), nullptr);
  links_by_descriptor_.erase(link.link.descriptor());
  if (link.tunnel != nullptr)
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, link.tunnel->descriptor(), nullptr);
}

void Relay::AddClient(LaneClient client, TimePoint now) {
  const int descriptor = client.connection.get();
  if (!Watch(descriptor, EPOLLHUP | EPOLLONESHOT))
    return release_queue_.Add(std::make_shared<LaneClient>(std::move(client)));
  SwitchLink& link = GetLink(client.request.switch_address, now);
  Stream& stream = *(streams_[descriptor] = std::make_shared<Stream>(std::move(client), link));
  if (stream.client.required_secret) return ChallengeTenant(stream, now);
  link.streams[stream.lane.stream_id()] = &stream;
  link.link.AddRecord(RecordType::kOpen, stream.lane.stream_id(), stream.client.request);
}

// The stream never joins its link, so no event of the link reaches the tenant.
void Relay::ChallengeTenant(Stream& stream, TimePoint now) {
  stream.state = Stream::State::kEnded;
  SwitchLink& link = *std::exchange(stream.link, nullptr);
  const ReachSecret& secret = *stream.client.required_secret;
  if (std::exchange(link.sent_secret, secret) != secret)
    link.link.AddRecord(RecordType::kSecret, /*stream_id=*/0, secret);
  if (link.has_greeting) link.deadline = now + kLinkIdleTimeout;
  lane::SendMessage(stream.client.connection, ComputeChallenge(secret));
}

size_t Relay::ServeTurn(TimePoint now) {
  size_t frame_count = ReadEvents(now);
  for (size_t count = 0, send_count = 0; count < links_.size() && send_count < kSendsPerTurn;
       ++count) {
    if (++next_link_index_ >= links_.size()) next_link_index_ = 0;
    SwitchLink& link = *links_[next_link_index_];
    const size_t sent_count = link.has_greeting ? link.link.Send(now) : 0;
    frame_count += sent_count;
    send_count += sent_count > 0 ? 1 : 0;
  }
  if (!closing_streams_.empty()) RemoveClosingStreams();
  watchdogs_.RestartDueWatchdogs(now);
  if (now >= next_check_time_) {
    next_check_time_ = now + kLinkCheckInterval;
    CheckLinks(now);
  }
  if (kind_ == Kind::kInProcess) ServeTunnels(now);
  return frame_count;
}

void Relay::ServeTunnels(TimePoint now) {
  for (const auto& link : links_) {
    if (link->tunnel != nullptr) link->tunnel->Serve(now);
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
      link.monitor.RecordInput();
      record_count += link.link.Receive(receive_buffer_, [&](RecordHeader header, auto body) {
        return HandleRecord(link, header, body);
      });
      if (!link.link.has_failed()) continue;
      UnwatchLink(link);
      next_check_time_ = now;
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
  if (!link.has_greeting) {
    return link.has_greeting =
               header.type == RecordType::kGreeting && ParseBody<Word>(body) == kGreetingWord;
  }
  const std::optional<Acceptance> acceptance = ParseBody<Acceptance>(body);
  if (header.type != (acceptance ? RecordType::kAccept : RecordType::kEnd)) return false;
  const auto entry = link.streams.find(header.stream_id);
  if (entry == link.streams.end()) return true;
  Stream& stream = *entry->second;
  if (acceptance && stream.state == Stream::State::kOpening) {
    GrantLane(stream, *acceptance);
  } else {
    EndStream(stream);
  }
  return true;
}

void Relay::GrantLane(Stream& stream, const Acceptance& acceptance) {
  const LaneRequest& request = stream.client.request;
  const FileDescriptor file = lane::CreateLaneFile();
  lane::Mapping mapping(file, GetOffsetIndex(request.ticket));
  if (!mapping.is_mapped()) return EndStream(stream);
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
    return EndStream(stream);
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
  stream.lane.SetInputPosition(
      {static_cast<uint32_t>(start.frame_number), static_cast<uint32_t>(start.line)});
  stream.lane.StartOutput(stream.output_position);
  stream.link->link.AddRecord(RecordType::kStart, stream.lane.stream_id(),
                              stream.lane.input_position());
  stream.link->link.AddLane(stream.lane);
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

void Relay::EndStream(Stream& stream) {
  if (std::exchange(stream.state, Stream::State::kEnded) == Stream::State::kEnded) return;
  SwitchLink& link = *std::exchange(stream.link, nullptr);
  link.link.RemoveLane(stream.lane);
  link.link.AddRecord(RecordType::kEnd, stream.lane.stream_id());
  link.streams.erase(stream.lane.stream_id());
  granted_streams_.erase(stream.lane.doorbell().get());
  // The tenant needs the memory until it hangs up.
  lane::SendMessage(stream.client.connection, RecordType::kEnd);
}

void Relay::RemoveStream(Stream& stream) {
  const int descriptor = stream.client.connection.get();
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, stream.lane.doorbell().get(), nullptr);
  release_queue_.Add(std::move(streams_.extract(descriptor).mapped()));
}

void Relay::ReadProbeAnswers(TimePoint now) {
  prober_.ReadAnswers([&](Word switch_address) {
    const auto link = std::ranges::find(links_, switch_address, &SwitchLink::address);
    if (link == links_.end()) return;
    (*link)->monitor.RecordProbeAnswer();
    next_check_time_ = now;
  });
}

void Relay::CheckLinks(TimePoint now) {
  std::erase_if(links_, [&](const std::unique_ptr<SwitchLink>& link) {
    if (link->has_greeting ? CheckOpenLink(*link, now) : CheckConnectingLink(*link, now)) {
      return false;
    }
    while (!link->streams.empty()) EndStream(*link->streams.begin()->second);
    UnwatchLink(*link);
    return true;
  });
}

bool Relay::CheckConnectingLink(SwitchLink& link, TimePoint now) {
  const bool has_failed = link.link.has_failed();
  if (now >= link.deadline || (has_failed && (kind_ == Kind::kAgent || link.tunnel != nullptr)))
    return false;
  if (has_failed || now >= link.connect_deadline) Connect(link, now);
  next_check_time_ = std::min(next_check_time_, link.connect_deadline);
  return true;
}

bool Relay::CheckOpenLink(SwitchLink& link, TimePoint now) {
  if (!link.streams.empty()) link.deadline = now + kLinkIdleTimeout;
  if (link.link.has_failed() || now >= link.deadline) return false;
  // A lane that leaves the agent's stalled link must not find the idle link of its own relay, and
  // wait for that to stall too.
  if (link.streams.empty() && kind_ == Kind::kAgent) return true;
  switch (link.monitor.Check(link.link.round_trip_time(), now)) {
    case LinkMonitor::Action::kNone:
      break;
    case LinkMonitor::Action::kSendProbe:
      prober_.SendProbe(link.address);
      [[fallthrough]];
    case LinkMonitor::Action::kSendHeartbeat:
      link.link.RequestEcho();
      break;
    case LinkMonitor::Action::kEndBrokenLink:
    case LinkMonitor::Action::kEndSilentLink:
      return false;
  }
  next_check_time_ = std::min(next_check_time_, link.monitor.check_time());
  return true;
}

TimePoint Relay::PrepareToSleep() {
  for (const auto& link : links_) link->link.RequestDoorbells();
  lane::FenceRings();
  TimePoint wake_time = std::min(watchdogs_.GetNextRestartTime(),
                                 links_.empty() ? TimePoint::max() : next_check_time_);
  for (const auto& link : links_) {
    if (link->has_greeting) wake_time = std::min(wake_time, link->link.GetSendTime());
    if (link->tunnel != nullptr) wake_time = std::min(wake_time, link->tunnel->GetSendTime());
  }
  return wake_time;
}

}  // namespace capsule::relay
