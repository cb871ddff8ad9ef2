#include "memcached/tcp_stream.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>

#include "base/status.h"

namespace capsule::memcached {
namespace {

constexpr size_t kMinReceiveBytes = 16384;
// A buffer that a large item grew past this size is released when it is empty.
constexpr size_t kMaxIdleBufferBytes = size_t{1} << 20;
constexpr size_t kMaxReplyLineBytes = 8192;
// Three SYN packets, which is 7 s.
constexpr int kSynRetryCount = 2;

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

}  // namespace

TcpStream::TcpStream(FileDescriptor socket) : socket_(std::move(socket)) {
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

absl::Status TcpStream::Receive() {
  if (begin_ > 0) {
    std::memmove(input_.data(), input_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  if (end_ == 0 && input_.size() > kMaxIdleBufferBytes) std::string().swap(input_);
  if (input_.size() - end_ < kMinReceiveBytes) input_.resize(2 * end_ + kMinReceiveBytes);
  const ssize_t byte_count =
      TEMP_FAILURE_RETRY(recv(socket_.get(), input_.data() + end_, input_.size() - end_, 0));
  if (byte_count < 0) return MakeErrnoError("cannot receive");
  if (byte_count == 0) return absl::UnavailableError("the connection was closed");
  end_ += byte_count;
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

absl::Status TcpStream::Flush() {
  for (std::string_view rest = output_; !rest.empty();) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL));
    if (byte_count < 0) return MakeErrnoError("cannot send");
    rest.remove_prefix(byte_count);
  }
  output_.clear();
  if (output_.capacity() > kMaxIdleBufferBytes) output_.shrink_to_fit();
  return absl::OkStatus();
}

void TcpStream::Shutdown() const { shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace capsule::memcached
