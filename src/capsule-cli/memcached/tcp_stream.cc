#include "memcached/tcp_stream.h"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::memcached {
namespace {

// Three SYN packets, which is 7 s.
constexpr int kSynRetryCount = 2;
// IP_LOCAL_PORT_RANGE of Linux 6.3, which the headers of Debian 12 lack.
constexpr int kLocalPortRangeOption = 51;

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

}  // namespace

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxIdleBufferBytes) buffer.shrink_to_fit();
}

bool ResetHalfOpenConnection(Address local_address, Address peer) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const sockaddr_in source = local_address.ToSockaddr();
  // bind also fails if a connection to another peer shares the port. connect, with a range of that
  // one port, fails only for a connection to `peer`.
  const uint32_t port_range = uint32_t{local_address.port} << 16 | local_address.port;
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source)) != 0 &&
      setsockopt(socket.get(), IPPROTO_IP, kLocalPortRangeOption, &port_range,
                 sizeof(port_range)) != 0) {
    return false;
  }
  const sockaddr_in target = peer.ToSockaddr();
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof(target)) == 0 ||
         errno == EINPROGRESS;
}

TcpStream::TcpStream(FileDescriptor socket) : socket_(std::move(socket)) {
  if (!socket_.is_open()) return;
  SetOption(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
}

absl::StatusOr<std::unique_ptr<TcpStream>> TcpStream::Connect(Address address) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  SetOption(socket, IPPROTO_TCP, TCP_SYNCNT, kSynRetryCount);
  const sockaddr_in peer = address.ToSockaddr();
  if (!socket.is_open() ||
      connect(socket.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)) != 0) {
    return MakeErrnoError("cannot connect to {}", address.ToString());
  }
  return std::make_unique<TcpStream>(std::move(socket));
}

absl::Status TcpStream::Receive(int flags) {
  if (begin_ > 0) {
    std::memmove(input_.data(), input_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  if (end_ == 0 && input_.size() > kMaxIdleBufferBytes) std::string().swap(input_);
  if (input_.size() - end_ < kMinReceiveBytes) input_.resize(2 * end_ + kMinReceiveBytes);
  const ssize_t byte_count =
      TEMP_FAILURE_RETRY(recv(socket_.get(), input_.data() + end_, input_.size() - end_, flags));
  if (byte_count < 0 && errno == EAGAIN && flags == MSG_DONTWAIT) {
    is_readable_ = false;
    return absl::OkStatus();
  }
  if (byte_count < 0) return MakeErrnoError("cannot receive");
  if (byte_count == 0) return absl::UnavailableError("the connection was closed");
  end_ += byte_count;
  // A short read has emptied the socket, which saves the call that would fail with EAGAIN.
  is_readable_ = end_ == input_.size() || has_peer_closed_;
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> TcpStream::ReadLine() {
  size_t length = 0;
  while ((length = GetInput().find("\r\n")) == std::string_view::npos) {
    if (GetInput().size() > kMaxReplyLineBytes) {
      return MakeInvalidArgument("a line is longer than {} bytes", kMaxReplyLineBytes);
    }
    CAPSULE_RETURN_IF_ERROR(Receive());
  }
  const std::string_view line = GetInput().substr(0, length);
  Consume(length + 2);
  return line;
}

absl::StatusOr<std::string_view> TcpStream::ReadBytes(size_t byte_count) {
  while (GetInput().size() < byte_count) CAPSULE_RETURN_IF_ERROR(Receive());
  const std::string_view bytes = GetInput().substr(0, byte_count);
  Consume(byte_count);
  return bytes;
}

absl::Status TcpStream::Send(int flags) {
  absl::Status status;
  while (status.ok() && GetUnsentByteCount() > 0) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(send(socket_.get(), output_.data() + sent_byte_count_,
                                GetUnsentByteCount(), flags | MSG_NOSIGNAL));
    if (byte_count >= 0) {
      sent_byte_count_ += byte_count;
    } else if (errno != EAGAIN) {
      status = MakeErrnoError("cannot send");
    } else {
      if (sent_byte_count_ > output_.size() / 2) {
        output_.erase(0, std::exchange(sent_byte_count_, 0));
      }
      return status;
    }
  }
  sent_byte_count_ = 0;
  ClearBuffer(output_);
  return status;
}

absl::StatusOr<std::string_view> TcpStream::Exchange(std::string_view request) {
  output_.append(request);
  CAPSULE_RETURN_IF_ERROR(Flush());
  return ReadLine();
}

void TcpStream::SetReceiveTimeout(std::chrono::seconds timeout) {
  const timeval value = {.tv_sec = timeout.count(), .tv_usec = 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &value, sizeof(value));
}

void TcpStream::ResetOnClose(bool is_enabled) {
  const linger value = {.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &value, sizeof(value));
}

Address TcpStream::GetLocalAddress() const {
  sockaddr_in address{};
  socklen_t length = sizeof(address);
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &length);
  return Address::FromSockaddr(address);
}

std::chrono::milliseconds TcpStream::GetSilenceTime() const {
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
}

void TcpStream::RecordEvents(uint32_t events) {
  has_peer_closed_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_peer_closed_;
}

absl::Status TcpStream::ReceiveWithoutWaiting() { return Receive(MSG_DONTWAIT); }

absl::Status TcpStream::SendWithoutWaiting() { return Send(MSG_DONTWAIT); }

}  // namespace capsule::memcached
