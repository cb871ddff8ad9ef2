#include "relay/switch_connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "relay/limits.h"

namespace capsule::relay {

SwitchConnection::SwitchConnection(Options options, const FileDescriptor& epoll,
                                   const SwitchProber& prober, TimePoint now)
    : options_(options), epoll_(epoll), prober_(prober), connector_(options.tunnel_use, now) {}

size_t SwitchConnection::Receive(Link::ReceiveBuffer& buffer, Link::RecordHandler handle_record) {
  const size_t record_count = link_.Receive(buffer, [&](RecordHeader header, auto body) {
    return is_open() ? handle_record(header, body) : HandleGreeting(header, body);
  });
  if (link_.has_shown_progress()) monitor_.RecordInput();
  if (link_.has_failed()) UnwatchSockets();
  return record_count;
}

bool SwitchConnection::HandleGreeting(RecordHeader header, std::span<const Word> body) {
  const std::optional<Word> word = ParseBody<Word>(body);
  if (header.type == RecordType::kGreeting && word &&
      static_cast<uint32_t>(*word) == static_cast<uint32_t>(kGreetingWord)) {
    state_ = word == kGreetingWord ? State::kOpen : State::kOtherVersion;
  }
  return is_open();
}

void SwitchConnection::ServeTunnel(TimePoint now) {
  if (tunnel_ != nullptr) tunnel_->Serve(now);
}

TimePoint SwitchConnection::GetSendTime() const {
  return std::min(is_open() ? link_.GetSendTime() : TimePoint::max(),
                  tunnel_ != nullptr ? tunnel_->GetSendTime() : TimePoint::max());
}

void SwitchConnection::Linger(TimePoint deadline) {
  if (is_open() && tunnel_ != nullptr) tunnel_->Linger(deadline);
}

void SwitchConnection::RecordProbeAnswer(Duration round_trip_time) {
  is_open() ? monitor_.RecordProbeAnswer() : connector_.RecordProbeAnswer(round_trip_time);
}

std::optional<EndReason> SwitchConnection::Check(bool is_monitored, SecretSource get_secrets,
                                                 TimePoint now) {
  check_time_ = TimePoint::max();
  switch (state_) {
    case State::kConnecting:
      return ContinueConnecting(get_secrets, now);
    case State::kOpen:
      if (link_.has_failed() || (tunnel_ != nullptr && HasTcpReturned(now)))
        return EndReason::kLinkClosed;
      if (is_monitored) return MonitorLink(now);
      monitor_ = {};
      return std::nullopt;
    case State::kOtherVersion:
      break;
  }
  return EndReason::kOtherVersion;
}

LinkConnector::SocketState SwitchConnection::GetSocketState() const {
  if (link_.has_failed()) return LinkConnector::SocketState::kFailed;
  sockaddr name;
  socklen_t size = sizeof(name);
  return getpeername(link_.descriptor(), &name, &size) == 0
             ? LinkConnector::SocketState::kEstablished
             : LinkConnector::SocketState::kPending;
}

std::optional<EndReason> SwitchConnection::ContinueConnecting(SecretSource get_secrets,
                                                              TimePoint now) {
  while (link_.has_failed() || now >= connector_.check_time()) {
    switch (connector_.GetNextAction(GetSocketState(), now)) {
      case LinkConnector::Action::kConnectTcp:
        if (!ReplaceSockets(std::nullopt, now)) return EndReason::kNoResources;
        break;
      case LinkConnector::Action::kOpenTunnel:
        if (!ReplaceSockets(get_secrets(), now)) return EndReason::kNoResources;
        break;
      case LinkConnector::Action::kSendProbe:
        prober_.SendProbe(options_.switch_address, now);
        break;
      case LinkConnector::Action::kGiveUp:
        return EndReason::kNoGreeting;
      case LinkConnector::Action::kWait:
        break;
    }
  }
  check_time_ = connector_.check_time();
  return std::nullopt;
}

std::optional<EndReason> SwitchConnection::MonitorLink(TimePoint now) {
  switch (monitor_.Check(link_.round_trip_time(), now)) {
    case LinkMonitor::Action::kNone:
      break;
    case LinkMonitor::Action::kSendProbe:
      prober_.SendProbe(options_.switch_address, now);
      [[fallthrough]];
    case LinkMonitor::Action::kSendHeartbeat:
      link_.RequestEcho();
      break;
    case LinkMonitor::Action::kEndBrokenLink:
      return EndReason::kLinkBroken;
    case LinkMonitor::Action::kEndSilentLink:
      return EndReason::kLinkSilent;
  }
  check_time_ = monitor_.check_time();
  return std::nullopt;
}

bool SwitchConnection::HasTcpReturned(TimePoint now) {
  if (now < trial_time_) return false;
  trial_time_ = now + kTcpTrialInterval;
  RecordHeader header{};
  if (recv(trial_socket_.get(), &header, sizeof(header), 0) > 0 &&
      header.type == RecordType::kGreeting) {
    return true;
  }
  trial_socket_ = ConnectLinkSocket(options_.switch_address, options_.source_ip);
  return false;
}

bool SwitchConnection::ReplaceSockets(std::optional<std::vector<TicketSecret>> tunnel_secrets,
                                      TimePoint now) {
  UnwatchSockets();
  tunnel_.reset();
  FileDescriptor socket;
  if (tunnel_secrets) {
    tunnel_ = std::make_unique<TunnelClient>(
        TunnelClient::Options{options_.switch_address, *std::move(tunnel_secrets),
                              options_.source_ip},
        socket, now);
    trial_time_ = now + kTcpTrialInterval;
  } else {
    socket = ConnectLinkSocket(options_.switch_address, options_.source_ip, options_.segment_size);
  }
  link_.ReplaceSocket(std::move(socket));
  const auto watch = [&](int descriptor) {
    epoll_event event{EPOLLIN, {.fd = descriptor}};
    return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  };
  return watch(link_.descriptor()) && (tunnel_ == nullptr || watch(tunnel_->descriptor()));
}

// A forked process may hold a descriptor open, so closing it would not end its events.
void SwitchConnection::UnwatchSockets() const {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, link_.descriptor(), nullptr);
  if (tunnel_ != nullptr) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, tunnel_->descriptor(), nullptr);
}

}  // namespace capsule::relay
