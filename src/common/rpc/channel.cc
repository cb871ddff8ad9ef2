#include "rpc/channel.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <map>

#include "base/check.h"
#include "base/file.h"
#include "base/release.h"
#include "base/status.h"
#include "base/tcp.h"
#include "rpc/http2_connection.h"
#include "rpc/limits.h"

namespace capsule::rpc {
namespace {

// Replaces TCP's exponential backoff, which would keep a link idle after a partition heals.
constexpr int kUnacknowledgedTimeoutMs = 3000;

std::optional<TlsSession> CreateVerifyingTlsSession(const ChannelOptions& options) {
  if (!options.socket_path.empty()) return std::nullopt;
  TlsSession session(options.tls_context->native_handle(), TlsSession::Role::kClient);
  // OpenSSL 3 recognizes an IP address.
  const std::string host =
      options.server_name.empty() ? options.address.FormatIp() : options.server_name;
  CAPSULE_CHECK(SSL_set1_host(session.get(), host.c_str()) == 1, "OpenSSL rejects the host '{}'",
                host);
  return session;
}

}  // namespace

class ClientConnection final : public Http2Connection {
 public:
  ClientConnection(asio::io_context& io_context,
                   const std::shared_ptr<const ChannelOptions>& options)
      : Http2Connection(Socket(io_context), CreateVerifyingTlsSession(*options)),
        options_(options),
        peer_name_(options->address.ToString()) {
    CreateSession(Role::kClient, {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}});
  }

  // `response_timeout` is for the server's first bytes, once the socket is connected.
  void Dial(const ChannelOptions& options, Duration response_timeout) {
    SetEstablishmentTimeout(kConnectTimeout);
    const auto on_connected = [self = GetSelf(), response_timeout](const asio::error_code& error) {
      if (error) return self->Close(error.message());
      if (self->is_closed()) return;
      self->SetEstablishmentTimeout(response_timeout);
      self->StartTransfers();
    };
    if (!options.socket_path.empty()) {
      // The path itself may exceed the 108 bytes of a socket address.
      const FileDescriptor file(open(options.socket_path.c_str(), O_PATH | O_CLOEXEC));
      if (!file.is_open()) return Close(GetMessage(MakeErrnoError("cannot open its Unix socket")));
      const asio::local::stream_protocol::endpoint endpoint(
          fmt::format("/proc/self/fd/{}", file.get()));
      if (OpenSocket(AF_UNIX, 0)) socket_.async_connect(endpoint, on_connected);
      return;
    }
    const sockaddr_in address = options.address.ToSockaddr();
    if (!OpenSocket(AF_INET, IPPROTO_TCP)) return;
    ShortenRetransmissionTimeout(socket_.native_handle());
    socket_.async_connect({&address, sizeof(address), IPPROTO_TCP}, on_connected);
    SetSocketOption(IPPROTO_TCP, TCP_NODELAY, 1);
    SetSocketOption(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
    SetSocketOption(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSocketBytes);
  }

  // False after a GOAWAY frame, and when the stream IDs are used up.
  bool CanStartCall() const {
    return !is_closed() && nghttp2_session_check_request_allowed(session_) == 1;
  }

  bool is_evicted() const { return eviction_reason_.has_value(); }

  CallHandle StartCall(const ChannelOptions& options, EncodedCall request) {
    const int32_t stream_id = is_closed() ? 0 : SubmitRequest(options, request);
    if (stream_id < 0) Close(nghttp2_strerror(stream_id));
    if (is_closed()) {
      PostFailure(request, MarkDiscarded(MakeUnavailableError(close_reason_)));
      return {};
    }
    Call& call =
        calls_.try_emplace(stream_id, std::move(request), socket_.get_executor()).first->second;
    if (call.request.timeout) {
      call.timer.expires_after(*call.request.timeout);
      call.timer.async_wait([self = GetSelf(), stream_id](const asio::error_code& error) {
        if (error) return;
        self->AbortCall(stream_id, MakeError(absl::StatusCode::kDeadlineExceeded,
                                             "{} did not answer in time", self->peer_name_));
      });
    }
    Flush();
    return {GetSelf(), stream_id};
  }

  void AbortCall(int32_t stream_id, const absl::Status& status) {
    const auto node = calls_.extract(stream_id);
    if (!node) return;
    PostFailure(node.mapped().request, status);
    nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream_id, NGHTTP2_CANCEL);
    Flush();
  }

  std::optional<TransferProgress> GetProgress(int32_t stream_id) {
    const Call* call = FindCall(stream_id);
    if (call == nullptr || !call->progress) return std::nullopt;
    const bool is_unread =
        call->response_body.empty() && IsPeerWindowClosed(socket_.native_handle());
    return is_unread ? std::nullopt : call->progress;
  }

 private:
  struct Call {
    Call(EncodedCall encoded_call, const Socket::executor_type& executor)
        : request(std::move(encoded_call)), timer(executor) {}

    void RecordProgress(size_t byte_count, size_t message_bytes) {
      const TimePoint now = Clock::now();
      progress = {
          progress ? progress->start_time : now, now,
          std::min(1.0, static_cast<double>(byte_count) / static_cast<double>(message_bytes))};
    }

    EncodedCall request;
    asio::steady_timer timer;
    size_t sent_bytes = 0;
    // What has not been delivered.
    std::string response_body;
    // Without the headers that every response has.
    Metadata trailers;
    std::optional<TransferProgress> progress;
  };

  std::shared_ptr<ClientConnection> GetSelf() {
    return std::static_pointer_cast<ClientConnection>(shared_from_this());
  }

  // Asio would open it without SOCK_CLOEXEC. A failure closes the connection.
  bool OpenSocket(int family, int protocol) {
    const int descriptor = socket(family, SOCK_STREAM | SOCK_CLOEXEC, protocol);
    asio::error_code error(descriptor < 0 ? errno : 0, asio::system_category());
    if (!error && socket_.assign({family, protocol}, descriptor, error)) close(descriptor);
    if (error) Close(error.message());
    return !error;
  }

  // Null for a call that has been aborted.
  Call* FindCall(int32_t stream_id) {
    const auto call = calls_.find(stream_id);
    return call == calls_.end() ? nullptr : &call->second;
  }

  int32_t SubmitRequest(const ChannelOptions& options, const EncodedCall& request) {
    std::vector<nghttp2_nv> headers = {
        MakeHeader(":method", "POST"),
        MakeHeader(":scheme", "https"),
        MakeHeader(":path", request.path),
        MakeHeader(":authority", options.server_name.empty() ? peer_name_ : options.server_name),
        MakeHeader("content-type", kContentType),
        MakeHeader("te", "trailers"),
        MakeHeader("user-agent", user_agent_)};
    const std::string timeout = request.timeout ? EncodeTimeout(*request.timeout) : "";
    if (request.timeout) {
      headers.push_back(MakeHeader("grpc-timeout", timeout));
      // Its changing values would evict the other headers from the compression table.
      headers.back().flags = NGHTTP2_NV_FLAG_NO_INDEX;
    }
    AppendHeaders(options.metadata, headers);
    AppendHeaders(request.metadata, headers);
    return nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &kBodyProvider,
                                  nullptr);
  }

  ssize_t ReadBody(int32_t stream_id, std::span<char> buffer, uint32_t& flags) override {
    Call* call = FindCall(stream_id);
    if (call == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
    const std::string& body = call->request.body;
    const size_t byte_count = body.copy(buffer.data(), buffer.size(), call->sent_bytes);
    // The first frame is written even if the server is silent.
    if (call->sent_bytes > 0) call->RecordProgress(call->sent_bytes + byte_count, body.size());
    call->sent_bytes += byte_count;
    if (call->sent_bytes == body.size()) flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(byte_count);
  }

  void RecordStreamOpen(int32_t) override {}

  void RecordHeader(int32_t stream_id, std::string_view name, std::string_view value) override {
    if (name == ":status" || name == "content-type") return;
    if (Call* call = FindCall(stream_id)) call->trailers.emplace_back(name, value);
  }

  void RecordData(int32_t stream_id, std::string_view bytes) override {
    Call* call = FindCall(stream_id);
    if (call == nullptr) return;
    if (call->response_body.empty()) call->progress.reset();
    call->response_body.append(bytes);
    if (call->request.on_message) {
      readable_stream_ids_.push_back(stream_id);
    } else if (call->response_body.size() >= kMessagePrefixBytes) {
      call->RecordProgress(call->response_body.size(),
                           kMessagePrefixBytes + DecodeMessageLength(call->response_body));
    }
  }

  // A server may answer before it has read the request, and then stop granting window.
  void RecordInputEnd(int32_t stream_id) override {
    ended_stream_ids_.push_back(stream_id);
    if (nghttp2_session_get_stream_local_close(session_, stream_id) == 0) {
      nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream_id, NGHTTP2_CANCEL);
    }
  }

  void RecordStreamClose(int32_t stream_id) override { ended_stream_ids_.push_back(stream_id); }

  void RecordGoaway(uint32_t error_code, std::string_view reason) override {
    if (error_code == NGHTTP2_ENHANCE_YOUR_CALM) eviction_reason_ = reason;
  }

  // A callback may abort any call, close the connection or destroy the channel.
  void DeliverEvents() override {
    for (const int32_t stream_id : std::exchange(readable_stream_ids_, {})) {
      DeliverMessages(stream_id);
    }
    for (const int32_t stream_id : std::exchange(ended_stream_ids_, {})) {
      const auto node = calls_.extract(stream_id);
      if (node && !options_.expired()) FinishCall(node.mapped());
    }
  }

  void DeliverMessages(int32_t stream_id) {
    Call* call = FindCall(stream_id);
    std::string_view unread = call != nullptr ? call->response_body : std::string_view();
    if (!TakeMessage(unread)) return;
    const std::string body = std::move(call->response_body);
    const auto on_message = call->request.on_message;
    unread = body;
    while (const std::optional<std::string_view> message = TakeMessage(unread)) {
      if (const absl::Status status = on_message(*message); !status.ok()) {
        AbortCall(stream_id, status);
      }
      if (FindCall(stream_id) == nullptr) return;
    }
    call->response_body = unread;
  }

  void FinishCall(const Call& call) const {
    absl::Status status = DecodeStatus(call.trailers);
    std::string_view body = call.response_body;
    const std::optional<std::string_view> message = TakeMessage(body);
    if (status.ok() && (!body.empty() || (!message && !call.request.on_message))) {
      status = absl::InternalError("the response has an incomplete or a missing message");
    }
    call.request.on_finish(status, message.value_or(""), call.trailers);
  }

  void HandleClose(const std::string& reason) override {
    close_reason_ = eviction_reason_.value_or(reason);
    for (auto& [stream_id, call] : std::exchange(calls_, {})) {
      const absl::Status error = MakeUnavailableError(close_reason_);
      PostFailure(call.request, call.sent_bytes == 0 ? MarkDiscarded(error) : error);
    }
  }

  void PostFailure(EncodedCall& request, const absl::Status& status) {
    asio::post(socket_.get_executor(),
               [options = options_, on_finish = std::move(request.on_finish), status] {
                 if (!options.expired()) on_finish(status, {}, {});
               });
  }

  absl::Status MakeUnavailableError(std::string_view reason) const {
    return MakeError(absl::StatusCode::kUnavailable, "{}: {}", peer_name_, reason);
  }

  const std::weak_ptr<const ChannelOptions> options_;
  const std::string peer_name_;
  const std::string user_agent_ = fmt::format("capsule/{}", kProtocolVersion);
  // By stream ID.
  std::map<int32_t, Call> calls_;
  std::vector<int32_t> readable_stream_ids_;
  std::vector<int32_t> ended_stream_ids_;
  std::string close_reason_;
  // Names the limit for which the server closes the connection.
  std::optional<std::string> eviction_reason_;
};

void CallHandle::Cancel() const {
  if (const auto connection = connection_.lock()) {
    connection->AbortCall(stream_id_, absl::CancelledError("the caller cancelled the call"));
  }
}

std::optional<TransferProgress> CallHandle::GetProgress() const {
  const auto connection = connection_.lock();
  return connection ? connection->GetProgress(stream_id_) : std::nullopt;
}

Channel::~Channel() {
  if (connection_) connection_->Close("the channel was destroyed");
}

void Channel::Connect() {
  if (connection_ && connection_->CanStartCall()) return;
  if (connection_) connection_->Close("the server accepts no more calls");
  const TimePoint now = Clock::now();
  if (now < next_connect_time_) return;
  const bool has_failed = connection_ && !connection_->is_established();
  if (connection_ && connection_->establishment_time() < now - kMinStableConnectionAge) {
    backoff_.Reset();
  }
  next_connect_time_ = now + backoff_.TakeDelay();
  connection_ = std::make_shared<ClientConnection>(io_context_, options_);
  connection_->Dial(*options_, has_failed ? kHandshakeTimeout : kConnectTimeout);
}

bool Channel::HasConnectedSince(TimePoint time) const {
  return IsConnected() && connection_->establishment_time() > time;
}

bool Channel::IsEvicted() const { return connection_ && connection_->is_evicted(); }

bool Channel::IsConnecting() const {
  return connection_ && !connection_->is_established() && !connection_->is_closed();
}

bool Channel::IsConnected() const {
  return connection_ && connection_->is_established() && connection_->CanStartCall();
}

CallHandle Channel::StartEncodedCall(EncodedCall call) {
  Connect();
  return connection_->StartCall(*options_, std::move(call));
}

}  // namespace capsule::rpc
