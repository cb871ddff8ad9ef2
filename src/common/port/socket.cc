#include "port/socket.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cstdlib>

#include "base/status.h"
#include "port/descriptor_gate.h"
#include "port/limits.h"
#include "port/thread_wait.h"

namespace capsule::port {
namespace {

absl::StatusOr<std::string_view> ReadTransportVariable() {
  const char* variable = std::getenv("CAPSULE_TRANSPORT");
  const std::string_view transport = variable == nullptr ? "" : variable;
  if (transport.empty() || transport == "auto" || transport == "udp" || transport == "agent")
    return transport;
  return MakeInvalidArgument("CAPSULE_TRANSPORT is {:?}; it must be auto, udp or agent", transport);
}

bool WatchDescriptor(const FileDescriptor& epoll, int descriptor, uint32_t events = EPOLLIN) {
  epoll_event event{events, {.fd = descriptor}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Socket>> Socket::Open(Address address) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string_view transport, ReadTransportVariable());
  const bool uses_rings = transport != "udp";
  CAPSULE_ASSIGN_OR_RETURN(auto udp_socket, wire::UdpSocket::Bind(address));
  FileDescriptor epoll(uses_rings ? epoll_create1(EPOLL_CLOEXEC) : -1);
  if (uses_rings && (!epoll.is_open() || !WatchDescriptor(epoll, udp_socket->descriptor()))) {
    return MakeErrnoError("cannot create an epoll instance for {}", address.ToString());
  }
  return std::unique_ptr<Socket>(
      new Socket(std::move(udp_socket), std::move(epoll), transport == "agent"));
}

Socket::Socket(std::unique_ptr<wire::UdpSocket> udp_socket, FileDescriptor epoll,
               bool requires_agent)
    : lanes_(epoll_, requires_agent),
      udp_socket_(std::move(udp_socket)),
      epoll_(std::move(epoll)) {}

void Socket::Send(std::span<const wire::SendBuffer> buffers) {
  if (std::ranges::all_of(buffers, &wire::SendBuffer::empty)) return;
  udp_send_time_ = ReadPollingClock();
  udp_socket_->Send(buffers);
}

std::span<const wire::Datagram> Socket::Receive(wire::ReceiveBuffer& buffer, TimePoint now) {
  buffer.Clear();
  lane_offers_.clear();
  if (!UsesEpoll()) {
    is_udp_readable_ = true;
  } else if (!is_udp_readable_ && (event_loop_.NeedsEventRead() || !kernel_watch_.IsQuiet(now)) &&
             !ReadEvents() && !event_loop_.NeedsEventRead() &&
             now - std::max(sleep_end_time_, GetUdpActivityTime()) >= kSilenceBeforeWatch) {
    kernel_watch_.Start(epoll_.get());
  }
  if (is_udp_readable_) ReceiveUdp(buffer, now);
  needs_receive_ = !UsesEpoll();
  return buffer.datagrams();
}

bool Socket::ReadEvents() {
  std::array<epoll_event, 2 * LaneSet::kMaxLaneCount + 12> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.fd == udp_socket_->descriptor()) {
      needs_receive_ = is_udp_readable_ = true;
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
    const std::optional<lane::Offer> offer = lane::ParseOffer(datagram.bytes);
    if (offer) lane_offers_.push_back({datagram.peer, *offer});
    return offer.has_value();
  });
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

bool Socket::ReserveWakeupTimer(TimePoint now) {
  if (timer_.is_open() || !epoll_.is_open() ||
      !DescriptorGate::GetProcessGate().HasDescriptors(1, now)) {
    return timer_.is_open();
  }
  FileDescriptor timer(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  if (WatchDescriptor(epoll_, timer.get(), EPOLLIN | EPOLLET)) timer_ = std::move(timer);
  return timer_.is_open();
}

void Socket::ScheduleWakeup(TimePoint time) {
  const int64_t time_ns = time.time_since_epoch() / std::chrono::nanoseconds(1);
  const itimerspec setting{{}, {time_ns / 1'000'000'000, time_ns % 1'000'000'000}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

int Socket::GetDescriptor() {
  if (epoll_.is_open() && !event_loop_.is_enabled()) {
    event_loop_.Enable();
    FinishReceive();
  }
  return GetInputDescriptor();
}

}  // namespace capsule::port
