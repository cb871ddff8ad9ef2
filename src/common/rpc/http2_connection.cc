#include "rpc/http2_connection.h"

#include <bit>

#include "base/check.h"
#include "base/status.h"
#include "rpc/limits.h"

namespace capsule::rpc {
namespace {

// Both ends read whatever arrives, so flow control would only add round trips.
constexpr int32_t kWindowBytes = 1 << 30;

std::string_view ToText(const uint8_t* bytes, size_t byte_count) {
  return {reinterpret_cast<const char*>(bytes), byte_count};
}

}  // namespace

nghttp2_nv MakeHeader(std::string_view name, std::string_view value) {
  return {reinterpret_cast<uint8_t*>(const_cast<char*>(name.data())),
          reinterpret_cast<uint8_t*>(const_cast<char*>(value.data())), name.size(), value.size(),
          NGHTTP2_NV_FLAG_NONE};
}

void AppendHeaders(const Metadata& metadata, std::vector<nghttp2_nv>& headers) {
  for (const auto& [name, value] : metadata) headers.push_back(MakeHeader(name, value));
}

// The last parameter of each is the connection.
struct Http2Connection::SessionCallbacks {
  static Http2Connection& Cast(void* self) { return *static_cast<Http2Connection*>(self); }

  static int BeginHeaders(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (frame->hd.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      Cast(self).RecordStreamOpen(frame->hd.stream_id);
    }
    return 0;
  }

  static int ReceiveHeader(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name,
                           size_t name_bytes, const uint8_t* value, size_t value_bytes, uint8_t,
                           void* self) {
    Cast(self).RecordHeader(frame->hd.stream_id, ToText(name, name_bytes),
                            ToText(value, value_bytes));
    return 0;
  }

  static int ReceiveData(nghttp2_session*, uint8_t, int32_t stream_id, const uint8_t* data,
                         size_t byte_count, void* self) {
    Cast(self).RecordData(stream_id, ToText(data, byte_count));
    return 0;
  }

  static int EndFrame(nghttp2_session*, const nghttp2_frame* frame, void* self) {
    if (frame->hd.type == NGHTTP2_HEADERS && frame->headers.cat == NGHTTP2_HCAT_REQUEST) {
      Cast(self).RecordHeadersEnd(frame->hd.stream_id);
    }
    if ((frame->hd.type == NGHTTP2_HEADERS || frame->hd.type == NGHTTP2_DATA) &&
        (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0) {
      Cast(self).RecordInputEnd(frame->hd.stream_id);
    }
    if (frame->hd.type == NGHTTP2_GOAWAY) {
      const nghttp2_goaway& goaway = frame->goaway;
      Cast(self).RecordGoaway(goaway.error_code,
                              ToText(goaway.opaque_data, goaway.opaque_data_len));
    }
    return 0;
  }

  static int CloseStream(nghttp2_session*, int32_t stream_id, uint32_t, void* self) {
    Cast(self).RecordStreamClose(stream_id);
    return 0;
  }

  static ssize_t ReadBody(nghttp2_session*, int32_t stream_id, uint8_t* buffer, size_t capacity,
                          uint32_t* flags, nghttp2_data_source*, void* self) {
    return Cast(self).ReadBody(stream_id, {reinterpret_cast<char*>(buffer), capacity}, *flags);
  }
};

const nghttp2_data_provider Http2Connection::kBodyProvider = {{}, &SessionCallbacks::ReadBody};

Http2Connection::Http2Connection(Socket socket, std::optional<TlsSession> tls)
    : socket_(std::move(socket)),
      tls_(std::move(tls)),
      establishment_timer_(socket_.get_executor()),
      write_timer_(socket_.get_executor()) {}

void Http2Connection::CreateSession(Role role, std::vector<nghttp2_settings_entry> settings) {
  const bool is_client = role == Role::kClient;
  nghttp2_session_callbacks* callbacks = nullptr;
  nghttp2_option* option = nullptr;
  CAPSULE_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0 && nghttp2_option_new(&option) == 0,
                "nghttp2 is out of memory");
  nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks,
                                                          SessionCallbacks::BeginHeaders);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, SessionCallbacks::ReceiveHeader);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks,
                                                            SessionCallbacks::ReceiveData);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, SessionCallbacks::EndFrame);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, SessionCallbacks::CloseStream);
  // By default a server keeps closed streams for HTTP/2's priority tree, which gRPC does not use.
  nghttp2_option_set_no_closed_streams(option, 1);
  // A client may cancel every call that it is allowed to make. The default ends the connection.
  nghttp2_option_set_stream_reset_rate_limit(option, kStreamResetBurstCount,
                                             kStreamResetsPerSecond);
  const auto create = is_client ? nghttp2_session_client_new2 : nghttp2_session_server_new2;
  CAPSULE_CHECK(create(&session_, callbacks, this, option) == 0, "nghttp2 is out of memory");
  nghttp2_option_del(option);
  nghttp2_session_callbacks_del(callbacks);
  settings.push_back({NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes});
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kWindowBytes);
}

void Http2Connection::SetSocketOption(int level, int name, int value) {
  setsockopt(socket_.native_handle(), level, name, &value, sizeof(value));
}

void Http2Connection::Close(const std::string& reason) {
  if (std::exchange(is_closed_, true)) return;
  asio::error_code ignored;
  std::ignore = socket_.close(ignored);
  establishment_timer_.cancel();
  write_timer_.cancel();
  HandleClose(reason);
}

void Http2Connection::CloseOnExpiry(asio::steady_timer& timer, Duration timeout,
                                    const char* reason) {
  timer.expires_after(timeout);
  timer.async_wait([self = shared_from_this(), &timer, reason](const asio::error_code& error) {
    // A timer that was disarmed after it had expired still completes without an error.
    if (!error && timer.expiry() <= Clock::now()) self->Close(reason);
  });
}

void Http2Connection::SetEstablishmentTimeout(Duration timeout) {
  CloseOnExpiry(establishment_timer_, timeout, "the connection attempt timed out");
}

void Http2Connection::StartTransfers() {
  is_started_ = true;
  asio::error_code error;
  if (socket_.non_blocking(true, error)) return Close(error.message());
  // Without input, this makes a client's first handshake message.
  if (tls_ && !ConsumeInput({})) return;
  StartRead();
  Flush();
}

void Http2Connection::StartRead() {
  socket_.async_read_some(asio::buffer(input_),
                          [self = shared_from_this()](const asio::error_code& error, size_t count) {
                            if (error) return self->Close(error.message());
                            if (!self->is_closed_) self->HandleRead(count);
                          });
}

void Http2Connection::HandleRead(size_t byte_count) {
  ProcessInput(byte_count);
  if (!is_closed_) StartRead();
}

void Http2Connection::ProcessInput(size_t byte_count) {
  if (!std::exchange(has_processed_input_, true) &&
      establishment_timer_.expiry() < Clock::now() + kConnectTimeout) {
    SetEstablishmentTimeout(kConnectTimeout);
  }
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> large_input;
  std::span<char> buffer = input_;
  for (size_t total_bytes = 0; byte_count > 0;) {
    if (!ConsumeInput({buffer.data(), byte_count})) return;
    total_bytes += byte_count;
    if (byte_count < buffer.size() || total_bytes >= kMaxBytesPerTurn) break;
    buffer = large_input;
    // The next asynchronous read reports an error.
    asio::error_code ignored;
    byte_count = socket_.read_some(asio::buffer(large_input), ignored);
  }
  DeliverEvents();
  Flush();
}

bool Http2Connection::ConsumeInput(std::string_view bytes) {
  const auto parse = [this](std::string_view plaintext) { return Parse(plaintext); };
  const absl::Status status = tls_ ? tls_->Decrypt(bytes, parse) : parse(bytes);
  if (!status.ok()) Close(GetMessage(status));
  return status.ok();
}

absl::Status Http2Connection::Parse(std::string_view plaintext) {
  if (!is_established()) {
    establishment_time_ = Clock::now();
    establishment_timer_.expires_at(TimePoint::max());
  }
  const ssize_t result = nghttp2_session_mem_recv(
      session_, reinterpret_cast<const uint8_t*>(plaintext.data()), plaintext.size());
  if (result >= 0) return absl::OkStatus();
  return absl::UnavailableError(nghttp2_strerror(static_cast<int>(result)));
}

bool Http2Connection::FillOutput() {
  // The frames are joined first, so that a small call is one TLS record and one system call.
  while ((!tls_ || tls_->IsEstablished()) && output_.size() < kMaxBytesPerTurn) {
    const uint8_t* frame = nullptr;
    const ssize_t byte_count = nghttp2_session_mem_send(session_, &frame);
    if (byte_count < 0) Close(nghttp2_strerror(static_cast<int>(byte_count)));
    if (byte_count <= 0) break;
    output_.append(ToText(frame, byte_count));
  }
  if (is_closed_ || !tls_) return !is_closed_;
  const absl::Status status = tls_->Encrypt(output_);
  if (!status.ok()) Close(GetMessage(status));
  tls_->TakeCiphertext(output_);
  return status.ok();
}

void Http2Connection::Flush() {
  if (!is_started_ || is_closed_ || is_write_blocked_) return;
  if (output_.empty() && !FillOutput()) return;
  const bool may_have_more_frames = output_.size() >= kMaxBytesPerTurn;
  if (!output_.empty()) {
    asio::error_code error;
    output_.erase(0, socket_.write_some(asio::buffer(output_), error));
    if (error && error != asio::error::would_block) return Close(error.message());
  }
  if (!output_.empty() || may_have_more_frames) return WaitUntilWritable();
  if (output_.capacity() > input_.size()) output_.shrink_to_fit();
  if (nghttp2_session_want_read(session_) == 0 && nghttp2_session_want_write(session_) == 0) {
    Close("the HTTP/2 session has ended");
  }
}

void Http2Connection::WaitUntilWritable() {
  is_write_blocked_ = true;
  CloseOnExpiry(write_timer_, kWriteTimeout, "the peer has stopped reading");
  socket_.async_wait(Socket::wait_write,
                     [self = shared_from_this()](const asio::error_code& error) {
                       if (error) return self->Close(error.message());
                       self->is_write_blocked_ = false;
                       self->write_timer_.expires_at(TimePoint::max());
                       const bool has_remainder = !self->output_.empty();
                       self->Flush();
                       // Frames that were submitted while the remainder waited.
                       if (has_remainder) self->Flush();
                     });
}

}  // namespace capsule::rpc
