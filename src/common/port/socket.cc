#include "port/socket.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cstdlib>

#include "base/status.h"
#include "port/limits.h"
#include "port/thread_wait.h"

namespace capsule::port {
namespace {

absl::StatusOr<bool> AreRingsEnabled() {
  const char* variable = std::getenv("CAPSULE_TRANSPORT");
  const std::string_view transport = variable == nullptr ? "" : variable;
  if (transport.empty() || transport == "auto" || transport == "udp") return transport != "udp";
  return MakeInvalidArgument("CAPSULE_TRANSPORT is {:?}; it must be auto or udp", transport);
}

bool WatchDescriptor(const FileDescriptor& epoll, int descriptor, uint32_t events = EPOLLIN) {
  epoll_event event{events, {.fd = descriptor}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Socket>> Socket::Open(Address address, Role role) {
  CAPSULE_ASSIGN_OR_RETURN(const bool uses_rings, AreRingsEnabled());
  CAPSULE_ASSIGN_OR_RETURN(auto udp_socket, wire::UdpSocket::Bind(address));
  FileDescriptor epoll(uses_rings ? epoll_create1(EPOLL_CLOEXEC) : -1);
  if (uses_rings && (!epoll.is_open() || !WatchDescriptor(epoll, udp_socket->descriptor()))) {
    return MakeErrnoError("cannot create an epoll instance for {}", address.ToString());
  }
  return std::unique_ptr<Socket>(new Socket(std::move(udp_socket), role, std::move(epoll)));
}

Socket::Socket(std::unique_ptr<wire::UdpSocket> udp_socket, Role role, FileDescriptor epoll)
    : udp_socket_(std::move(udp_socket)),
      epoll_(std::move(epoll)),
      links_(*udp_socket_, role),
      agent_link_(*udp_socket_, links_, role) {}

void Socket::Send(std::span<const wire::SendBuffer> buffers) {
  const TimePoint now = ReadPollingClock();
  links_.CheckLinks(now);
  for (size_t first = 0, end = 0; first < buffers.size(); first = ++end) {
    while (end < buffers.size() && !buffers[end].empty() &&
           !(epoll_.is_open() &&
             agent_link_.SendByTunnel({wire::PackAddress(buffers[end].destination())}, buffers[end],
                                      now))) {
      ++end;
    }
    if (end == first) continue;
    udp_send_time_ = now;
    udp_socket_->Send(buffers.subspan(first, end - first));
  }
}

std::span<const wire::Datagram> Socket::Receive(wire::ReceiveBuffer& buffer, TimePoint now) {
  buffer.Clear();
  lane_offers_.clear();
  if (!UsesEpoll()) {
    is_udp_readable_ = true;
  } else if (!is_udp_readable_ && !is_local_readable_ &&
             (event_loop_.NeedsEventRead() || !kernel_watch_.IsQuiet(now)) && !ReadEvents() &&
             !event_loop_.NeedsEventRead() &&
             now - std::max(sleep_end_time_, GetUdpActivityTime()) >= kSilenceBeforeWatch) {
    kernel_watch_.Start(epoll_.get());
  }
  if (is_udp_readable_) ReceiveUdp(buffer, now);
  if (std::exchange(is_local_readable_, false))
    local_socket_.Receive([&](const ReceivedLink& link) { AttachAgentLink(link, now); });
  if (links_.link_count() > 0) {
    links_.CheckLinks(now);
    ReceiveAgentFrames(buffer);
  }
  needs_receive_ = local_socket_.is_open() || !UsesEpoll();
  return buffer.datagrams();
}

bool Socket::ReadEvents() {
  std::array<epoll_event, 2 * LaneSet::kMaxLaneCount + 12> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.fd == udp_socket_->descriptor()) {
      needs_receive_ = is_udp_readable_ = true;
    } else if (event.data.fd == local_socket_.descriptor()) {
      needs_receive_ = is_local_readable_ = true;
    } else if ((event.events & EPOLLOUT) == 0) {
      lanes_.HandleEvent(event.data.fd);
    }
  }
  return count > 0;
}

void Socket::ReceiveUdp(wire::ReceiveBuffer& buffer, TimePoint now) {
  if (!udp_socket_->Receive(buffer).empty()) udp_receive_time_ = now;
  is_udp_readable_ = false;
  buffer.RemoveDatagrams([&](const wire::Datagram& datagram) {
    if (const std::optional<LinkMessage> message = ParseLinkMessage(datagram.bytes)) {
      if (epoll_.is_open()) HandleLinkMessage(datagram.peer, *message, now);
      return true;
    }
    const std::optional<lane::Offer> offer = lane::ParseOffer(datagram.bytes);
    if (offer) lane_offers_.push_back({datagram.peer, *offer});
    return offer.has_value();
  });
}

void Socket::HandleLinkMessage(Address source, const LinkMessage& message, TimePoint now) {
  if (message.type == LinkMessage::Type::kOffer) {
    if (agent_link_.IsAgent(source)) AcceptAgentOffer(source, message.cookie);
  } else if (message.type == LinkMessage::Type::kSwitchRouteOffer ||
             message.type == LinkMessage::Type::kEndpointRouteOffer) {
    agent_link_.AcceptRoute(source, message, now);
  } else {
    links_.HandleMessage(source, message, now);
  }
}

void Socket::AcceptAgentOffer(Address agent, uint64_t cookie) {
  if (!local_socket_.is_open()) {
    LocalSocket socket = LocalSocket::OpenReceiver();
    if (!WatchDescriptor(epoll_, socket.descriptor())) return;
    local_socket_ = std::move(socket);
  }
  offer_source_ = agent;
  offer_cookie_ = cookie;
  SendLinkMessage(*udp_socket_, agent,
                  {.type = LinkMessage::Type::kAccept,
                   .cookie = cookie,
                   .local_address = local_socket_.address()});
}

void Socket::AttachAgentLink(const ReceivedLink& link, TimePoint now) {
  const LinkDescription& description = link.description;
  if (offer_cookie_ == 0 || GetOfferId(offer_cookie_) != description.offer_id ||
      !links_.HasRoom(description.tenant_id)) {
    return;
  }
  LinkMapping mapping = MapLinkMemory(link.memory);
  if (mapping == nullptr || (link.doorbell.is_open() &&
                             !WatchDescriptor(epoll_, link.doorbell.get(), EPOLLOUT | EPOLLET))) {
    return;
  }
  mapping->cookie = std::exchange(offer_cookie_, 0);
  links_.AddLink(std::make_unique<Link>(Link::Side::kAcceptor, offer_source_, description,
                                        std::move(mapping), now));
}

void Socket::ReceiveAgentFrames(wire::ReceiveBuffer& buffer) {
  for (Link* link : links_.polled_links()) {
    RingReader& reader = link->reader;
    while (reader.HasFrame() ||
           (event_loop_.NeedsDoorbells() && !reader.RequestDoorbell() && reader.HasFrame())) {
      if (!buffer.CanAddCopy()) {
        if (event_loop_.is_enabled()) local_socket_.SendDoorbell(local_socket_.address());
        return;
      }
      reader.PrefetchFrame();
      agent_link_.ReceiveMessage(*link, buffer);
    }
  }
}

bool Socket::WaitUntilReadable(Duration timeout) {
  if (!UsesEpoll()) {
    needs_receive_ = true;
    return udp_socket_->WaitUntilReadable(timeout);
  }
  if (lanes_.has_changes()) return true;
  const TimePoint start = Clock::now();
  const TimePoint deadline = start + std::min(timeout, TimePoint::max() - start);
  // The kernel wakes a sleeper for a datagram anyway.
  if (start - GetUdpActivityTime() < kSilenceBeforeWatch) return Sleep(deadline);
  ThreadWait wait(start, deadline);
  bool is_readable = false;
  TimePoint kernel_check_time = start + kKernelCheckInterval;
  const auto is_done = [&](TimePoint now) {
    is_readable = HasFrame();
    if (!is_readable && now >= kernel_check_time) {
      kernel_check_time = now + kKernelCheckInterval;
      is_readable = ReadEvents();
    }
    return is_readable || now >= deadline;
  };
  return wait.YieldUntil(is_done) ? is_readable : Sleep(deadline);
}

bool Socket::Sleep(TimePoint deadline) {
  if (!RequestDoorbells()) return true;
  pollfd request{epoll_.get(), POLLIN, 0};
  const bool is_readable = wire::WaitForEvents({&request, 1}, deadline - Clock::now());
  if (is_readable) ReadEvents();
  sleep_end_time_ = Clock::now();
  return is_readable;
}

void Socket::ScheduleWakeup(TimePoint time) {
  if (!timer_.is_open()) {
    timer_ = FileDescriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
    WatchDescriptor(epoll_, timer_.get(), EPOLLIN | EPOLLET);
  }
  const int64_t time_ns = time.time_since_epoch() / std::chrono::nanoseconds(1);
  const itimerspec setting{{}, {time_ns / 1'000'000'000, time_ns % 1'000'000'000}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

int Socket::GetDescriptor() {
  if (epoll_.is_open() && !event_loop_.is_enabled()) {
    event_loop_.Enable();
    FinishReceive();
    if (!links_.RequestDoorbells()) local_socket_.SendDoorbell(local_socket_.address());
  }
  return GetInputDescriptor();
}

}  // namespace capsule::port
