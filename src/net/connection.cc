#include "net/connection.h"

#include <netinet/tcp.h>

#include <array>
#include <asio/post.hpp>
#include <asio/write.hpp>
#include <bit>
#include <cstring>

#include "base/status.h"
#include "net/message_bus.h"

namespace capsule::net {
namespace {

using asio::ip::tcp;
using FrameLength = uint32_t;
static_assert(std::endian::native == std::endian::little);

// These two replace TCP's exponential backoff, which would keep a link idle for seconds after a
// partition heals: the connection is abandoned and the next message dials again.
constexpr Duration kConnectTimeout = std::chrono::milliseconds(300);
constexpr int kUnacknowledgedTimeoutMs = 1000;

constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);
constexpr int kKeepaliveIdleSeconds = 15;
// Switches exchange frames only during a move, so they do not keep a connection to every peer.
constexpr Duration kSwitchIdleTimeout = std::chrono::seconds(30);
// One TLS record.
constexpr size_t kReadBufferBytes = 16384;

void SetSocketOption(tcp::socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

NodeRole GetCertificateRole(X509* certificate) {
  const bool matches = X509_check_host(certificate, kAllocatorServerName, 0, 0, nullptr) == 1;
  return matches ? NodeRole::kAllocator : NodeRole::kSwitch;
}

}  // namespace

absl::StatusOr<asio::ssl::context> CreateTlsContext(const TlsIdentity& identity) {
  try {
    asio::ssl::context context(asio::ssl::context::tlsv13);
    context.add_certificate_authority(asio::buffer(identity.ca_certificate));
    context.use_certificate(asio::buffer(identity.certificate), asio::ssl::context::pem);
    context.use_private_key(asio::buffer(identity.private_key), asio::ssl::context::pem);
    context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    // Both ends are nodes, so one group suffices. See journal/message-bus.md for the cost of P-384.
    SSL_CTX_set1_groups_list(context.native_handle(), "X25519");
    SSL_CTX_set_num_tickets(context.native_handle(), 0);
    // The peer has the CA certificate, and parsing another copy slows its handshake.
    SSL_CTX_set_mode(context.native_handle(), SSL_MODE_NO_AUTO_CHAIN);
    return context;
  } catch (const std::system_error& error) {
    return MakeInvalidArgument("the node's TLS certificate or key is unusable: {}", error.what());
  }
}

Connection::Connection(tcp::socket socket, asio::ssl::context& tls_context, Address peer_address,
                       Listener& listener)
    : stream_(std::move(socket), tls_context),
      timer_(stream_.get_executor()),
      peer_address_(peer_address),
      listener_(&listener) {}

template <typename Continuation>
auto Connection::BindContinuation(Continuation continuation) {
  return [self = shared_from_this(), continuation](const std::error_code& error, auto... results) {
    if (self->listener_ == nullptr) return;
    if (error) return self->Fail(error.message());
    continuation(results...);
  };
}

void Connection::Dial(uint32_t source_ip) {
  tcp::socket& socket = stream_.next_layer();
  auto on_connected = BindContinuation([this] { StartHandshake(asio::ssl::stream_base::client); });
  try {
    socket.open(tcp::v4());
    SetSocketOption(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    socket.bind(MakeEndpoint<tcp>({source_ip, 0}));
  } catch (const std::system_error& error) {
    asio::post(socket.get_executor(), std::bind_front(on_connected, error.code()));
    return;
  }
  SetTimeout(kConnectTimeout, "connect timed out");
  socket.async_connect(MakeEndpoint<tcp>(peer_address_), on_connected);
}

void Connection::Accept() {
  inbound_ = true;
  StartHandshake(asio::ssl::stream_base::server);
}

void Connection::StartHandshake(asio::ssl::stream_base::handshake_type type) {
  tcp::socket& socket = stream_.next_layer();
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  SetTimeout(kHandshakeTimeout, "TLS handshake timed out");
  stream_.async_handshake(type, BindContinuation([this] { FinishHandshake(); }));
}

void Connection::FinishHandshake() {
  SSL* session = stream_.native_handle();
  peer_role_ = GetCertificateRole(SSL_get0_peer_certificate(session));
  closes_when_idle_ = !inbound_ && peer_role_ == NodeRole::kSwitch &&
                      GetCertificateRole(SSL_get_certificate(session)) == NodeRole::kSwitch;
  timer_.expires_at(TimePoint::max());
  if (closes_when_idle_) SetTimeout(kSwitchIdleTimeout, "idle");
  // The dialing end reads too, to learn at once that the peer has closed.
  read_buffer_.resize(inbound_ ? kReadBufferBytes : 1);
  StartWrite();
  StartRead();
}

void Connection::StartRead() {
  stream_.async_read_some(asio::buffer(read_buffer_) + buffered_bytes_,
                          BindContinuation([this](size_t byte_count) {
                            if (!inbound_) return Fail("the accepting end sent data");
                            buffered_bytes_ += byte_count;
                            DeliverFrames();
                          }));
}

void Connection::DeliverFrames() {
  std::string_view unread(read_buffer_.data(), buffered_bytes_);
  size_t capacity = kReadBufferBytes;
  while (unread.size() >= sizeof(FrameLength)) {
    FrameLength length = 0;
    std::memcpy(&length, unread.data(), sizeof(length));
    if (length > kMaxMessageBytes) return Fail(fmt::format("frame of {} bytes", length));
    if (unread.size() < sizeof(length) + length) {
      capacity = std::max(capacity, sizeof(length) + length);
      break;
    }
    listener_->OnFrame(*peer_role_, unread.substr(sizeof(length), length));
    if (listener_ == nullptr) return;
    unread.remove_prefix(sizeof(length) + length);
  }
  if (unread.size() != buffered_bytes_) {
    std::memmove(read_buffer_.data(), unread.data(), unread.size());
    buffered_bytes_ = unread.size();
  }
  read_buffer_.resize(capacity);
  read_buffer_.shrink_to_fit();
  StartRead();
}

void Connection::Send(std::string payload, bool for_allocators_only) {
  if (queued_bytes_ + write_buffer_.size() + payload.size() > kMaxQueuedBytes) {
    return listener_->OnFramesDropped(1);
  }
  queued_bytes_ += payload.size();
  queue_.push_back({std::move(payload), for_allocators_only});
  if (is_established() && write_buffer_.empty()) StartWrite();
}

void Connection::StartWrite() {
  write_buffer_.reserve(queued_bytes_ + queue_.size() * sizeof(FrameLength));
  for (const Frame& frame : queue_) {
    if (frame.for_allocators_only && peer_role_ != NodeRole::kAllocator) {
      listener_->OnFramesDropped(1);
      continue;
    }
    const auto length = static_cast<FrameLength>(frame.payload.size());
    write_buffer_.append(reinterpret_cast<const char*>(&length), sizeof(length));
    write_buffer_.append(frame.payload);
  }
  queue_.clear();
  queued_bytes_ = 0;
  if (write_buffer_.empty()) return;
  asio::async_write(stream_, asio::buffer(write_buffer_), BindContinuation([this](size_t) {
                      write_buffer_.clear();
                      write_buffer_.shrink_to_fit();
                      if (closes_when_idle_) SetTimeout(kSwitchIdleTimeout, "idle");
                      StartWrite();
                    }));
}

void Connection::SetTimeout(Duration timeout, const char* reason) {
  timer_.expires_after(timeout);
  timer_.async_wait([self = shared_from_this(), reason](const std::error_code& error) {
    // A handler that was already queued runs without an error after the timer has been reset.
    if (!error && self->timer_.expiry() <= Clock::now()) self->Fail(reason);
  });
}

void Connection::Fail(std::string_view reason) {
  Listener* listener = listener_;
  if (listener == nullptr) return;
  Close();
  listener->OnFramesDropped(queue_.size());
  listener->OnClosed(*this, reason);
}

void Connection::Close() {
  listener_ = nullptr;
  timer_.cancel();
  std::error_code error;
  error = stream_.next_layer().close(error);
}

}  // namespace capsule::net
