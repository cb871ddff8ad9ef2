#include "relay/tunnel.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "relay/limits.h"
#include "relay/link.h"
#include "wire/id_generator.h"
#include "wire/udp_socket.h"

namespace capsule::relay {
namespace {

void SendTunnelDatagram(const TunnelHeader& header, std::span<const std::byte> body,
                        Tunnel::Sender send) {
  std::array<std::byte, kMaxDatagramBytes> bytes;
  std::memcpy(bytes.data(), &header, sizeof(header));
  std::ranges::copy(body, &bytes[sizeof(header)]);
  send(std::span(bytes).first(sizeof(header) + body.size()));
}

}  // namespace

std::optional<TunnelDatagram> ParseTunnelDatagram(std::span<const std::byte> bytes) {
  TunnelHeader header;
  if (bytes.size() < sizeof(header) || bytes.size() > kMaxDatagramBytes) return std::nullopt;
  std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof(header));
  if (header.magic != TunnelHeader::kMagic) return std::nullopt;
  return TunnelDatagram{header, bytes.subspan(sizeof(header))};
}

// ---- Tunnel ----

Tunnel::Tunnel(FileDescriptor& link_socket, TimePoint now) : receive_time_(now) {
  std::array<int, 2> pair = {-1, -1};
  is_closed_ = socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()) != 0;
  socket_ = FileDescriptor(pair[0]);
  link_socket = FileDescriptor(pair[1]);
}

void Tunnel::Receive(const TunnelDatagram& datagram, TimePoint now) {
  receive_time_ = now;
  stream_.Receive(datagram.header.segment, datagram.body, now);
}

void Tunnel::Send(TunnelHeader header, TimePoint now, Sender send) {
  if (now >= receive_time_ + kLinkTimeout) Close();
  if (is_closed_) return;
  // The socket takes this few bytes whole or not at all. If it is full, the peer's next
  // retransmission leads here again.
  for (std::span<const std::byte> input; !(input = stream_.PeekInput()).empty();) {
    if (::send(socket_.get(), input.data(), input.size(), MSG_NOSIGNAL) < 0) break;
    stream_.ConsumeInput();
  }
  while (has_link_output_ && stream_.HasRoom()) {
    std::array<std::byte, kMaxTunnelBodyBytes> body;
    const ssize_t size = recv(socket_.get(), body.data(), body.size(), 0);
    if (size == 0) Close();
    if (size > 0) stream_.AddOutput(std::span(body).first(size));
    has_link_output_ = size > 0;
  }
  stream_.Send(now, [&](const SegmentHeader& segment, std::span<const std::byte> body) {
    header.segment = segment;
    SendTunnelDatagram(header, body, send);
  });
}

void Tunnel::Close() {
  if (!std::exchange(is_closed_, true)) shutdown(socket_.get(), SHUT_RDWR);
}

TimePoint Tunnel::GetSendTime() const {
  return is_closed_ ? TimePoint::max()
                    : std::min(stream_.retransmission_time(), receive_time_ + kLinkTimeout);
}

// ---- TunnelClient ----

TunnelClient::TunnelClient(Options options, FileDescriptor& link_socket, TimePoint now)
    : options_(std::move(options)),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      tunnel_(link_socket, now) {
  header_.relay_id = wire::IdGenerator().GenerateId();
  // After a failure no answer arrives, and the caller times out.
  ConnectFrom(socket_, options_.source_ip, options_.switch_address);
}

void TunnelClient::ReceiveDatagrams(TimePoint now) {
  std::array<std::byte, kMaxDatagramBytes> bytes;
  for (uint32_t count = 0; count < 2 * SegmentStream::kMaxWindow; ++count) {
    const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) return;
    const auto datagram = ParseTunnelDatagram(std::span(bytes).first(size));
    if (!datagram || datagram->header.relay_id != header_.relay_id) continue;
    if (datagram->header.type != TunnelHeader::Type::kSegment) return tunnel_.Close();
    if (header_.type == TunnelHeader::Type::kRequest) header_ = datagram->header;
    if (datagram->header.switch_id == header_.switch_id) tunnel_.Receive(*datagram, now);
  }
}

void TunnelClient::Serve(TimePoint now) {
  const auto send = [this](std::span<const std::byte> datagram) {
    ::send(socket_.get(), datagram.data(), datagram.size(), 0);
  };
  ReceiveDatagrams(now);
  if (header_.type == TunnelHeader::Type::kSegment) {
    tunnel_.RecordLinkOutput();
    tunnel_.Send(header_, now, send);
  } else if (now >= request_time_) {
    request_time_ = now + kTunnelRetransmissionTimeout *
                              (1 << std::min(request_count_++, kMaxTunnelBackoffCount));
    const size_t count =
        std::min(options_.secrets.size(), kMaxTunnelBodyBytes / sizeof(TicketSecret));
    SendTunnelDatagram(header_, std::as_bytes(std::span(options_.secrets).first(count)), send);
  }
}

TimePoint TunnelClient::GetSendTime() const {
  return header_.type == TunnelHeader::Type::kSegment ? tunnel_.GetSendTime() : request_time_;
}

void TunnelClient::Linger(TimePoint deadline) {
  for (TimePoint now = Clock::now();; now = Clock::now()) {
    Serve(now);
    if (!tunnel_.HasOutput() || now >= deadline) return;
    pollfd request{socket_.get(), POLLIN, 0};
    wire::WaitForEvents({&request, 1}, std::min(deadline, GetSendTime()) - now);
  }
}

}  // namespace capsule::relay
