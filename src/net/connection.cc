#include "net/connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>

#include <array>
#include <asio/post.hpp>
#include <bit>
#include <cstring>

#include "base/check.h"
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
// What one connection may use of a turn of the event loop.
constexpr size_t kMaxBytesPerTurn = size_t{256} << 10;
constexpr Duration kMaxDeliveryTimePerTurn = std::chrono::milliseconds(2);
constexpr size_t kScratchBytes = size_t{64} << 10;

void SetSocketOption(tcp::socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

// A small buffer is kept for the next message.
void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kScratchBytes) buffer.shrink_to_fit();
}

}  // namespace

Connection::Connection(tcp::socket socket, asio::ssl::context& tls_context, Address peer_address,
                       Listener& listener)
    : socket_(std::move(socket)),
      session_(SSL_new(tls_context.native_handle()), SSL_free),
      timer_(socket_.get_executor()),
      peer_address_(peer_address),
      listener_(&listener) {
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_clear_mode(session_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
}

template <typename Continuation>
auto Connection::BindContinuation(Continuation continuation) {
  return [self = shared_from_this(), continuation](const std::error_code& error, auto... results) {
    if (self->listener_ == nullptr) return;
    if (error) return self->Fail(error.message());
    continuation(results...);
  };
}

void Connection::Dial(uint32_t source_ip) {
  SSL_set_connect_state(session_.get());
  auto on_connected = BindContinuation([this] { StartHandshake(); });
  try {
    socket_.open(tcp::v4());
    SetSocketOption(socket_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    socket_.bind(MakeEndpoint<tcp>({source_ip, 0}));
  } catch (const std::system_error& error) {
    asio::post(socket_.get_executor(), std::bind_front(on_connected, error.code()));
    return;
  }
  SetTimeout(kConnectTimeout, "connect timed out");
  socket_.async_connect(MakeEndpoint<tcp>(peer_address_), on_connected);
}

void Connection::Accept() {
  inbound_ = true;
  SSL_set_accept_state(session_.get());
  StartHandshake();
}

void Connection::StartHandshake() {
  SetSocketOption(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
  SetSocketOption(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetSocketOption(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  SetTimeout(kHandshakeTimeout, "TLS handshake timed out");
  // The dialing end goes on reading after the handshake, to learn at once that the peer has closed.
  if (inbound_ || AdvanceHandshake()) StartRead();
}

bool Connection::AdvanceHandshake() {
  SSL* session = session_.get();
  ERR_clear_error();
  const int result = SSL_do_handshake(session);
  if (result == 1) {
    peer_role_ = GetPeerRole(session);
    closes_when_idle_ =
        !inbound_ && peer_role_ == NodeRole::kSwitch && GetOwnRole(session) == NodeRole::kSwitch;
    timer_.expires_at(TimePoint::max());
  } else if (SSL_get_error(session, result) != SSL_ERROR_WANT_READ) {
    return FailWithTlsError();
  }
  StartWrite();
  return true;
}

bool Connection::Decrypt(std::string_view ciphertext) {
  SSL* session = session_.get();
  BIO_write(SSL_get_rbio(session), ciphertext.data(), static_cast<int>(ciphertext.size()));
  if (!is_established() && !AdvanceHandshake()) return false;
  if (!is_established()) return true;
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  ERR_clear_error();
  int result = 0;
  while ((result = SSL_read(session, record.data(), record.size())) > 0) {
    plaintext_input_.append(record.data(), result);
  }
  return SSL_get_error(session, result) == SSL_ERROR_WANT_READ || FailWithTlsError();
}

bool Connection::FailWithTlsError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  Fail(reason != nullptr ? reason : "the peer closed the TLS session");
  return false;
}

void Connection::StartRead() {
  socket_.async_read_some(asio::buffer(read_buffer_),
                          BindContinuation([this](size_t byte_count) { HandleRead(byte_count); }));
}

void Connection::HandleRead(size_t byte_count) {
  if (!Decrypt({read_buffer_.data(), byte_count})) return;
  // A full buffer means that more may be waiting. The next asynchronous read reports any error.
  std::array<char, kScratchBytes> scratch;
  for (size_t total = byte_count; byte_count == read_buffer_.size() && total < kMaxBytesPerTurn;) {
    const ssize_t result =
        recv(socket_.native_handle(), scratch.data(), scratch.size(), MSG_DONTWAIT);
    if (result <= 0) break;
    if (!Decrypt({scratch.data(), static_cast<size_t>(result)})) return;
    total += result;
  }
  if (!inbound_ && !plaintext_input_.empty()) return Fail("the accepting end sent data");
  DeliverFrames();
}

void Connection::DeliverFrames() {
  const TimePoint deadline = Clock::now() + kMaxDeliveryTimePerTurn;
  FrameLength length = 0;
  while (plaintext_input_.size() - delivered_bytes_ >= sizeof(length)) {
    const std::string_view unread = std::string_view(plaintext_input_).substr(delivered_bytes_);
    std::memcpy(&length, unread.data(), sizeof(length));
    if (length > kMaxMessageBytes) return Fail(fmt::format("frame of {} bytes", length));
    if (unread.size() < sizeof(length) + length) break;
    delivered_bytes_ += sizeof(length) + length;
    listener_->OnFrame(*peer_role_, unread.substr(sizeof(length), length));
    if (listener_ == nullptr) return;
    if (Clock::now() >= deadline) {
      const auto resume = BindContinuation([this] { DeliverFrames(); });
      return asio::post(socket_.get_executor(), std::bind_front(resume, std::error_code()));
    }
  }
  plaintext_input_.erase(0, std::exchange(delivered_bytes_, 0));
  if (plaintext_input_.empty()) ClearBuffer(plaintext_input_);
  StartRead();
}

void Connection::Send(std::string payload, bool for_allocators_only) {
  if (queued_bytes_ + plaintext_output_.size() + payload.size() > kMaxQueuedBytes) {
    return listener_->OnFramesDropped(1);
  }
  queued_bytes_ += payload.size();
  queue_.push_back({std::move(payload), for_allocators_only});
  if (is_established()) StartWrite();
}

void Connection::EncryptQueuedFrames() {
  if (unencrypted_.empty()) {
    plaintext_output_.reserve(queued_bytes_ + queue_.size() * sizeof(FrameLength));
    for (const Frame& frame : queue_) {
      if (frame.for_allocators_only && peer_role_ != NodeRole::kAllocator) {
        listener_->OnFramesDropped(1);
        continue;
      }
      const auto length = static_cast<FrameLength>(frame.payload.size());
      plaintext_output_.append(reinterpret_cast<const char*>(&length), sizeof(length));
      plaintext_output_.append(frame.payload);
    }
    queue_.clear();
    queued_bytes_ = 0;
    unencrypted_ = plaintext_output_;
  }
  if (unencrypted_.empty()) return;
  // A session in a good state always accepts a write to a memory buffer.
  const int byte_count = static_cast<int>(std::min(unencrypted_.size(), kMaxBytesPerTurn));
  const int result = SSL_write(session_.get(), unencrypted_.data(), byte_count);
  CAPSULE_CHECK(result > 0, "SSL_write of {} bytes returned {}", byte_count, result);
  unencrypted_.remove_prefix(result);
  if (unencrypted_.empty()) ClearBuffer(plaintext_output_);
}

void Connection::StartWrite() {
  if (is_writing_) return;
  if (unsent_.empty()) {
    if (is_established()) EncryptQueuedFrames();
    BIO* output = SSL_get_wbio(session_.get());
    if (BIO_ctrl_pending(output) == 0) return ClearBuffer(ciphertext_output_);
    ciphertext_output_.resize(BIO_ctrl_pending(output));
    BIO_read(output, ciphertext_output_.data(), static_cast<int>(ciphertext_output_.size()));
    unsent_ = ciphertext_output_;
  }
  is_writing_ = true;
  socket_.async_write_some(asio::buffer(unsent_), BindContinuation([this](size_t byte_count) {
                             is_writing_ = false;
                             unsent_.remove_prefix(byte_count);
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
  error = socket_.close(error);
}

}  // namespace capsule::net
