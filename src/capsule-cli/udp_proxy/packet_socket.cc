#include "udp_proxy/packet_socket.h"

#include <linux/errqueue.h>

#include <array>
#include <asio/io_context.hpp>
#include <cstring>

#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::udp_proxy {
namespace {

constexpr int kReceiveBufferBytes = 4 << 20;

template <typename Value>
Value ReadControlMessage(const cmsghdr* header) {
  Value value;
  std::memcpy(&value, CMSG_DATA(header), sizeof(value));
  return value;
}

}  // namespace

absl::Status PacketSocket::Bind(Address address) {
  CAPSULE_ASSIGN_OR_RETURN(auto socket, OpenSocket(address));
  ReplaceSocket(std::move(socket));
  return absl::OkStatus();
}

absl::Status PacketSocket::BindSourcePort() {
  for (int attempt = 0; attempt < kMaxBindAttemptCount; ++attempt) {
    CAPSULE_ASSIGN_OR_RETURN(auto socket, OpenSocket({}));
    if (socket.local_endpoint().port() % kReservedPortStride == 0) continue;
    ReplaceSocket(std::move(socket));
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError("only reserved ephemeral ports are free");
}

void PacketSocket::Close() {
  if (socket_.is_open()) socket_.close();
  admission_.reset();
  ++bind_count_;
}

absl::StatusOr<asio::ip::udp::socket> PacketSocket::OpenSocket(Address address) {
  asio::ip::udp::socket socket(socket_.get_executor());
  asio::error_code error;
  if (socket.open(asio::ip::udp::v4(), error) ||
      socket.bind({asio::ip::address_v4(address.ip), address.port}, error)) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "cannot bind {}: {}",
                     address.ToString(), error.message());
  }
  return socket;
}

void PacketSocket::ReplaceSocket(asio::ip::udp::socket socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_IP, IP_PKTINFO, 1);
  set_option(IPPROTO_IP, IP_RECVERR, handlers_.on_unreachable ? 1 : 0);
  set_option(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
  Close();
  socket_ = std::move(socket);
  admission_ = std::make_unique<SendAdmission>(socket_.native_handle());
  WaitForInput();
}

bool PacketSocket::Send(const Path& path, std::string_view payload) {
  if (!admission_->AdmitDatagram(path.peer.ip, payload.size())) return true;
  sockaddr_in peer = path.peer.ToSockaddr();
  iovec data = {const_cast<char*>(payload.data()), payload.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  const msghdr message = {&peer, sizeof(peer), &data, 1, control.data(), control.size(), 0};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof(in_pktinfo));
  header->cmsg_level = IPPROTO_IP;
  header->cmsg_type = IP_PKTINFO;
  const in_pktinfo source = {0, {htonl(path.local_ip)}, {}};
  std::memcpy(CMSG_DATA(header), &source, sizeof(source));
  // The first attempt may fail with the ICMP error of an earlier datagram.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT) >= 0) return true;
  }
  return errno == EAGAIN || errno == ENOBUFS;
}

void PacketSocket::WaitForInput() {
  socket_.async_wait(asio::socket_base::wait_read,
                     [this, bind_count = bind_count_](asio::error_code error) {
                       if (error || bind_count != bind_count_) return;
                       int count = 0;
                       while (count < kMaxMessagesPerTurn && ReceiveMessage(0)) ++count;
                       // A queued error keeps ending the wait.
                       if (count == 0) {
                         while (ReceiveMessage(MSG_ERRQUEUE)) {
                         }
                       }
                       WaitForInput();
                     });
}

bool PacketSocket::ReceiveMessage(int flags) {
  thread_local std::array<char, 65536> buffer;
  sockaddr_in peer{};
  iovec data = {buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, 128> control;
  msghdr message = {&peer, sizeof(peer), &data, 1, control.data(), control.size(), 0};
  const ssize_t size = recvmsg(socket_.native_handle(), &message, flags | MSG_DONTWAIT);
  if (size < 0) return false;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_type == IP_PKTINFO && flags == 0) {
      const uint32_t local_ip = ntohl(ReadControlMessage<in_pktinfo>(header).ipi_spec_dst.s_addr);
      handlers_.on_datagram({Address::FromSockaddr(peer), local_ip},
                            std::string_view(buffer.data(), size));
    } else if (header->cmsg_type == IP_RECVERR &&
               ReadControlMessage<sock_extended_err>(header).ee_errno != EMSGSIZE) {
      handlers_.on_unreachable(Address::FromSockaddr(peer));
    }
  }
  return true;
}

}  // namespace capsule::udp_proxy
