#include "net/connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <array>
#include <asio/post.hpp>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/status.h"
#include "base/tcp.h"
#include "net/limits.h"
#include "net/message_bus.h"

namespace capsule::net {
namespace {

using asio::ip::tcp;
using FrameLength = uint32_t;
static_assert(std::endian::native == std::endian::little);

constexpr int kUnacknowledgedTimeoutMs = 1000;

constexpr int kKeepaliveIdleSeconds = 15;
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

Connection::Connection(tcp::socket socket, TlsSession session, Address peer_address,
                       Listener& listener)
    : socket_(std::move(socket)),
      session_(std::move(session)),
      timer_(socket_.get_executor()),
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

void Connection::Dial(uint32_t source_ip, TimePoint start_time) {
  if (start_time <= Clock::now()) return StartConnect(source_ip);
  timer_.expires_at(start_time);
  timer_.async_wait(BindContinuation([this, source_ip] { StartConnect(source_ip); }));
}

void Connection::StartConnect(uint32_t source_ip) {
  auto on_connected = BindContinuation([this] { StartHandshake(); });
  try {
    socket_.open(tcp::v4());
    ShortenRetransmissionTimeout(socket_.native_handle());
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
  if (inbound_ || Decrypt({})) StartRead();
}

bool Connection::Decrypt(std::string_view ciphertext) {
  const absl::Status status = session_.Decrypt(ciphertext, [this](std::string_view plaintext) {
    plaintext_input_.append(plaintext);
    return absl::OkStatus();
  });
  if (!status.ok()) Fail(GetMessage(status));
  if (!status.ok() || is_established()) return status.ok();
  if (session_.IsEstablished()) {
    peer_role_ = GetPeerRole(session_.get());
    closes_when_idle_ = !inbound_ && peer_role_ == NodeRole::kSwitch &&
                        GetOwnRole(session_.get()) == NodeRole::kSwitch;
    timer_.expires_at(TimePoint::max());
  }
  StartWrite();
  return true;
}

void Connection::StartRead() {
  socket_.async_read_some(asio::buffer(read_buffer_),
                          BindContinuation([this](size_t byte_count) { HandleRead(byte_count); }));
}

void Connection::HandleRead(size_t byte_count) {
  if (!std::exchange(has_read_, true) && inbound_ && HasPeerClosed(socket_.native_handle())) {
    return Fail("the peer disconnected before the handshake");
  }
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
    if (unread.size() < sizeof(length) + length) {
      // Doubling would copy a large frame several times.
      plaintext_input_.reserve(length > kScratchBytes ? length + 2 * kMaxBytesPerTurn : 0);
      break;
    }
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
  if (queued_bytes_ + payload.size() > kMaxQueuedBytes) {
    return listener_->OnFramesDropped(1);
  }
  queued_bytes_ += payload.size();
  total_bytes_ += std::ssize(payload);
  queue_.push_back({std::move(payload), for_allocators_only});
  if (is_established()) StartWrite();
}

void Connection::TrackProgress(std::weak_ptr<SendProgress> progress) {
  if (tracked_frames_.empty()) ScheduleProgressUpdate();
  tracked_frames_.push_back({std::move(progress), total_bytes_});
}

int64_t Connection::CountAcknowledgedBytes() {
  // It stays 0 while the socket is not open.
  int socket_bytes = 0;
  ioctl(socket_.native_handle(), SIOCOUTQ, &socket_bytes);
  const size_t buffered_bytes = queued_bytes_ - encrypted_bytes_ + unsent_.size();
  return total_bytes_ - static_cast<int64_t>(buffered_bytes) - socket_bytes;
}

void Connection::ScheduleProgressUpdate() {
  progress_timer_.expires_after(kProgressUpdateInterval);
  progress_timer_.async_wait(
      BindContinuation([this, start_time = Clock::now()] { UpdateProgress(start_time); }));
}

void Connection::UpdateProgress(TimePoint interval_start_time) {
  const int64_t byte_count = CountAcknowledgedBytes();
  const bool has_advanced =
      byte_count > acknowledged_bytes_ && !IsPeerWindowClosed(socket_.native_handle());
  acknowledged_bytes_ = std::max(acknowledged_bytes_, byte_count);
  for (const TrackedFrame& frame : tracked_frames_) {
    if (const auto progress = frame.progress.lock(); progress && has_advanced) {
      progress->time = std::max(progress->time.load(), interval_start_time);
    }
  }
  std::erase_if(tracked_frames_, [this](const TrackedFrame& frame) {
    return frame.progress.expired() || frame.end_offset <= acknowledged_bytes_;
  });
  if (!tracked_frames_.empty()) ScheduleProgressUpdate();
}

// Small frames are joined, so that they share a TLS record.
void Connection::EncryptQueuedFrames() {
  std::string& plaintext = ciphertext_output_;
  plaintext.clear();
  while (!queue_.empty() && plaintext.size() < kMaxBytesPerTurn) {
    const auto& [payload, for_allocators_only] = queue_.front();
    if (for_allocators_only && peer_role_ != NodeRole::kAllocator) {
      listener_->OnFramesDropped(1);
    } else {
      const auto length = static_cast<FrameLength>(payload.size());
      if (encrypted_bytes_ == 0)
        plaintext.append(reinterpret_cast<const char*>(&length), sizeof(length));
      plaintext.append(payload, encrypted_bytes_, kMaxBytesPerTurn);
      encrypted_bytes_ += kMaxBytesPerTurn;
      if (encrypted_bytes_ < payload.size()) break;
    }
    encrypted_bytes_ = 0;
    queued_bytes_ -= payload.size();
    queue_.pop_front();
  }
  // A session in a good state always accepts a write to a memory buffer.
  const absl::Status status = session_.Encrypt(plaintext);
  CAPSULE_CHECK(status.ok(), "cannot encrypt {} bytes: {}", plaintext.size(), GetMessage(status));
}

void Connection::StartWrite() {
  if (is_writing_) return;
  if (unsent_.empty()) {
    if (is_established()) EncryptQueuedFrames();
    session_.TakeCiphertext(ciphertext_output_);
    if (ciphertext_output_.empty()) return ClearBuffer(ciphertext_output_);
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
  progress_timer_.cancel();
  std::error_code error;
  error = socket_.close(error);
}

}  // namespace capsule::net
