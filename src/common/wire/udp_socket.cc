#include "wire/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "base/status.h"

namespace capsule::wire {
namespace {

constexpr size_t kMaxMessagesPerSend = 64;
// Absorbs a scheduler stall of 100 ms at 300,000 capsules/s. The kernel caps it at
// net.core.rmem_max.
constexpr int kSocketBufferBytes = 16 << 20;

void SetOption(int descriptor, int level, int name, int value) {
  // Every option is an optimization, so a kernel that refuses one still works.
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

absl::Status MakeBindError(Address address) {
  const int error = errno;
  return MakeError(
      error == EADDRINUSE ? absl::StatusCode::kAlreadyExists : absl::StatusCode::kUnavailable,
      "cannot bind UDP socket {}: {}", address.ToString(), std::generic_category().message(error));
}

std::array<uint32_t, SK_MEMINFO_VARS> ReadMemoryStatistics(int descriptor) {
  std::array<uint32_t, SK_MEMINFO_VARS> statistics = {};
  socklen_t size = sizeof(statistics);
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, statistics.data(), &size);
  return statistics;
}

// `storage` has CMSG_SPACE(sizeof(value)) bytes.
void SetControlValue(msghdr& header, std::span<std::byte> storage, int level, int type,
                     const auto& value) {
  std::ranges::fill(storage, std::byte{});
  header.msg_control = storage.data();
  header.msg_controllen = storage.size();
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  control->cmsg_len = CMSG_LEN(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
}

// The kernel's view of one SendBuffer.
struct OutgoingMessage {
  const SendBuffer* buffer;
  iovec data;
  sockaddr_in destination;
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(uint16_t))];

  msghdr Describe(const SendBuffer& source) {
    buffer = &source;
    data = {const_cast<std::byte*>(source.bytes().data()), source.bytes().size()};
    destination = source.destination().ToSockaddr();
    msghdr header{&destination, sizeof(destination), &data, 1, nullptr, 0, 0};
    if (source.datagram_count() > 1) {
      SetControlValue(header, control, SOL_UDP, UDP_SEGMENT, uint16_t{kMaxDatagramBytes});
    }
    return header;
  }
};

}  // namespace

bool WaitForEvents(std::span<pollfd> requests, Duration timeout) {
  const int64_t timeout_ns = std::max<int64_t>(std::chrono::nanoseconds(timeout).count(), 0);
  const timespec limit{timeout_ns / std::nano::den, timeout_ns % std::nano::den};
  return ppoll(requests.data(), requests.size(), &limit, nullptr) > 0;
}

absl::StatusOr<std::unique_ptr<UdpSocket>> UdpSocket::Bind(Address address, PortSharing sharing) {
  auto result = std::make_unique<UdpSocket>();
  if (!result->Open(address, sharing)) return MakeBindError(address);
  return result;
}

UdpSocket::~UdpSocket() {
  if (descriptor_ >= 0) close(descriptor_);
}

bool UdpSocket::Open(Address address, PortSharing sharing) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return false;
  SetOption(descriptor, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  SetOption(descriptor, SOL_UDP, UDP_GRO, 1);
  if (sharing == PortSharing::kShared) SetOption(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  sockaddr_in local = address.ToSockaddr();
  socklen_t size = sizeof(local);
  if (bind(descriptor, reinterpret_cast<sockaddr*>(&local), size) != 0 ||
      getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size) != 0) {
    close(descriptor);
    return false;
  }
  descriptor_ = descriptor;
  admission_.emplace(descriptor);
  local_address_ = Address::FromSockaddr(local);
  return true;
}

bool UdpSocket::JoinPort(UdpSocket& owner) {
  SetOption(owner.descriptor_, SOL_SOCKET, SO_REUSEPORT, 1);
  return Open(owner.local_address_, PortSharing::kShared);
}

bool UdpSocket::SetPortFilter(std::span<const sock_filter> filter) {
  const sock_fprog program{static_cast<uint16_t>(filter.size()),
                           const_cast<sock_filter*>(filter.data())};
  return setsockopt(descriptor_, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) ==
         0;
}

void UdpSocket::Send(std::span<const SendBuffer> buffers) {
  std::array<OutgoingMessage, kMaxMessagesPerSend> messages;
  std::array<mmsghdr, kMaxMessagesPerSend> headers;
  while (!buffers.empty()) {
    size_t count = 0;
    for (; !buffers.empty() && count < kMaxMessagesPerSend; buffers = buffers.subspan(1)) {
      const SendBuffer& buffer = buffers.front();
      if (buffer.empty()) continue;
      if (!admission_->TryReserveSpace(buffer.destination().ip, buffer.bytes().size())) {
        if (count > 0) break;
        if (!admission_->AdmitDatagram(buffer.destination().ip, buffer.bytes().size())) {
          send_failure_count_ += buffer.datagram_count();
          continue;
        }
      }
      headers[count] = {messages[count].Describe(buffer), 0};
      ++count;
    }
    for (size_t next = 0; next < count;) {
      const int sent_count = sendmmsg(descriptor_, &headers[next], count - next, 0);
      if (sent_count > 0) {
        next += sent_count;
        continue;
      }
      const SendBuffer& failed = *messages[next++].buffer;
      if (errno == EAGAIN || failed.datagram_count() == 1) {
        send_failure_count_ += failed.datagram_count();
        continue;
      }
      // GSO is refused on a route with a smaller MTU or without checksum offload.
      for (size_t index = 0; index < failed.datagram_count(); ++index) {
        SendDatagram({failed.destination(), failed.GetDatagram(index)});
      }
    }
  }
}

void UdpSocket::SendDatagram(const Datagram& datagram, uint32_t source_ip) {
  sockaddr_in destination = datagram.peer.ToSockaddr();
  iovec data{const_cast<std::byte*>(datagram.bytes.data()), datagram.bytes.size()};
  msghdr header{&destination, sizeof(destination), &data, 1, nullptr, 0, 0};
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(in_pktinfo))];
  if (source_ip != 0) {
    SetControlValue(header, control, SOL_IP, IP_PKTINFO, in_pktinfo{0, {htonl(source_ip)}, {}});
  }
  if (!admission_->AdmitDatagram(datagram.peer.ip, datagram.bytes.size()) ||
      sendmsg(descriptor_, &header, 0) < 0) {
    ++send_failure_count_;
  }
}

std::span<const Datagram> UdpSocket::Receive(ReceiveBuffer& buffer) {
  buffer.Clear();
  const int count =
      recvmmsg(descriptor_, buffer.headers_.data(), buffer.message_limit_, 0, nullptr);
  if (count > 0) buffer.Split(count);
  return buffer.datagrams_;
}

bool UdpSocket::WaitUntilReadable(Duration timeout) const {
  pollfd request{descriptor_, POLLIN, 0};
  return WaitForEvents({&request, 1}, timeout);
}

void UdpSocket::EnableArrivalTimes() const {
  SetOption(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

void UdpSocket::EnableLocalIps() const { SetOption(descriptor_, SOL_IP, IP_PKTINFO, 1); }

uint64_t UdpSocket::GetReceiveDropCount() const {
  return ReadMemoryStatistics(descriptor_)[SK_MEMINFO_DROPS];
}

UdpSocket::QueueUsage UdpSocket::GetReceiveQueueUsage() const {
  const auto statistics = ReadMemoryStatistics(descriptor_);
  return {statistics[SK_MEMINFO_RMEM_ALLOC], statistics[SK_MEMINFO_RCVBUF]};
}

}  // namespace capsule::wire
