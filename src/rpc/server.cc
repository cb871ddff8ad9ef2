#include "rpc/server.h"

#include <netinet/tcp.h>

#include <asio/post.hpp>
#include <map>

#include "base/check.h"
#include "base/status.h"
#include "rpc/http2_connection.h"

namespace capsule::rpc {
namespace {

using asio::ip::tcp;

constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
// After an error such as a lack of file descriptors.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
// These end the connection of a client whose host has vanished.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kUnacknowledgedTimeoutMs = 50'000;
// A client queues further calls. With the next two, this bounds the memory of one connection whose
// calls are not authorized.
constexpr uint32_t kMaxStreamCount = 4096;
constexpr size_t kMaxHeaderBytes = 8192;
constexpr size_t kMaxSmallRequestBytes = 16384;
// As HTTP/2 counts the size of a header list.
constexpr size_t kHeaderOverheadBytes = 32;

Address ToAddress(const tcp::endpoint& endpoint) {
  return {endpoint.address().to_v4().to_uint(), endpoint.port()};
}

}  // namespace

class ServerConnection final : public Http2Connection {
 public:
  ServerConnection(tcp::socket socket, Address peer,
                   const std::shared_ptr<const ServerOptions>& options)
      : Http2Connection(std::move(socket), CreateTlsSession(*options->tls_context)),
        options_(options),
        peer_(peer) {
    CreateSession(Role::kServer, {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxStreamCount},
                                  {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMaxHeaderBytes}});
  }

  void Start() {
    SetSocketOption(IPPROTO_TCP, TCP_NODELAY, 1);
    SetSocketOption(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
    SetSocketOption(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    SetSocketOption(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    SetSocketOption(SOL_SOCKET, SO_KEEPALIVE, 1);
    SetEstablishmentTimeout(kHandshakeTimeout);
    StartTransfers();
  }

  // Sends what `call` has added to its response.
  void SendResponse(ServerCall& call) {
    if (std::exchange(call.has_sent_headers_, true)) {
      nghttp2_session_resume_data(session_, call.stream_id_);
      return Flush();
    }
    std::vector<nghttp2_nv> headers = {MakeHeader(":status", "200"),
                                       MakeHeader("content-type", kContentType)};
    const bool is_trailers_only = call.is_finished_ && call.response_body_.empty();
    if (is_trailers_only) AppendHeaders(call.trailers_, headers);
    nghttp2_submit_response(session_, call.stream_id_, headers.data(), headers.size(),
                            is_trailers_only ? nullptr : &kBodyProvider);
    Flush();
  }

 private:
  // Null for a stream that has closed, or whose call has been dispatched.
  std::shared_ptr<ServerCall> FindIncompleteCall(int32_t stream_id) const {
    const auto call = calls_.find(stream_id);
    return call == calls_.end() || call->second->is_dispatched_ ? nullptr : call->second;
  }

  void ScheduleDispatch(const std::shared_ptr<ServerCall>& call, absl::Status refusal) {
    call->is_dispatched_ = true;
    if (!refusal.ok()) call->request_body_ = std::string();
    call->refusal_ = std::move(refusal);
    complete_calls_.push_back(call);
  }

  void RecordStreamOpen(int32_t stream_id) override {
    auto call = std::make_shared<ServerCall>();
    call->connection_ = std::static_pointer_cast<ServerConnection>(shared_from_this());
    call->executor_ = socket_.get_executor();
    call->stream_id_ = stream_id;
    call->peer_ = peer_;
    calls_.emplace(stream_id, std::move(call));
  }

  void RecordHeader(int32_t stream_id, std::string_view name, std::string_view value) override {
    const auto call = FindIncompleteCall(stream_id);
    if (!call) return;
    call->header_bytes_ += name.size() + value.size() + kHeaderOverheadBytes;
    if (call->header_bytes_ > kMaxHeaderBytes) {
      return ScheduleDispatch(call, MakeError(absl::StatusCode::kResourceExhausted,
                                              "the metadata exceeds {} bytes", kMaxHeaderBytes));
    }
    if (name != "grpc-timeout") {
      call->headers_.emplace_back(name, value);
    } else if (const std::optional<Duration> timeout = DecodeTimeout(value)) {
      call->deadline_ = Clock::now() + *timeout;
    }
  }

  void RecordData(int32_t stream_id, std::string_view bytes) override {
    const auto call = FindIncompleteCall(stream_id);
    const auto options = options_.lock();
    if (!call || !options) return;
    const bool was_small = call->request_body_.size() <= kMaxSmallRequestBytes;
    call->request_body_.append(bytes);
    if (call->request_body_.size() > kMessagePrefixBytes + options->max_request_bytes) {
      ScheduleDispatch(call, MakeError(absl::StatusCode::kResourceExhausted,
                                       "the request exceeds {} bytes", options->max_request_bytes));
    } else if (was_small && call->request_body_.size() > kMaxSmallRequestBytes &&
               options->authorize_large_request) {
      const absl::Status status = options->authorize_large_request(*call);
      if (!status.ok()) ScheduleDispatch(call, status);
    }
  }

  void RecordInputEnd(int32_t stream_id) override {
    const auto call = FindIncompleteCall(stream_id);
    if (call) ScheduleDispatch(call, ExtractRequest(*call));
  }

  static absl::Status ExtractRequest(ServerCall& call) {
    if (!call.FindHeader("content-type").value_or("").starts_with(kContentType)) {
      return MakeInvalidArgument("content-type must be {}", kContentType);
    }
    std::string_view body = call.request_body_;
    const std::optional<std::string_view> request = TakeMessage(body);
    if (!request || !body.empty()) {
      return absl::UnimplementedError("a call must have exactly one complete request message");
    }
    if (call.request_body_.front() != 0) {
      return absl::UnimplementedError(
          "compressed requests are not supported; turn compression off");
    }
    call.request_ = *request;
    return absl::OkStatus();
  }

  void RecordStreamClose(int32_t stream_id) override {
    if (const auto node = calls_.extract(stream_id)) DetachCall(*node.mapped());
  }

  static void DetachCall(ServerCall& call) {
    call.connection_.reset();
    CompleteWrite(call, false);
  }

  static void CompleteWrite(ServerCall& call, bool is_written) {
    if (!call.on_written_) return;
    asio::post(call.executor_, std::bind_front(std::exchange(call.on_written_, {}), is_written));
  }

  ssize_t ReadBody(int32_t stream_id, std::span<char> buffer, uint32_t& flags) override {
    ServerCall& call = *calls_.at(stream_id);
    const size_t byte_count =
        call.response_body_.copy(buffer.data(), buffer.size(), call.sent_bytes_);
    call.sent_bytes_ += byte_count;
    if (call.sent_bytes_ < call.response_body_.size()) return static_cast<ssize_t>(byte_count);
    call.response_body_ = std::string();
    call.sent_bytes_ = 0;
    CompleteWrite(call, true);
    if (call.is_finished_) {
      flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
      std::vector<nghttp2_nv> trailers;
      AppendHeaders(call.trailers_, trailers);
      nghttp2_submit_trailer(session_, stream_id, trailers.data(), trailers.size());
    } else if (byte_count == 0) {
      return NGHTTP2_ERR_DEFERRED;
    }
    return static_cast<ssize_t>(byte_count);
  }

  void DeliverEvents() override {
    for (std::shared_ptr<ServerCall>& call : std::exchange(complete_calls_, {})) {
      const auto options = options_.lock();
      if (!options) {
        call->Finish(absl::UnavailableError("the server has stopped"));
      } else if (!call->refusal_.ok()) {
        call->Finish(call->refusal_);
      } else if (!call->connection_.expired()) {
        options->handle_call(std::move(call));
      }
    }
  }

  void HandleClose(const std::string&) override {
    for (const auto& [stream_id, call] : std::exchange(calls_, {})) DetachCall(*call);
  }

  const std::weak_ptr<const ServerOptions> options_;
  const Address peer_;
  // Of the open streams, by ID.
  std::map<int32_t, std::shared_ptr<ServerCall>> calls_;
  std::vector<std::shared_ptr<ServerCall>> complete_calls_;
};

void ServerCall::AddTrailer(std::string name, std::string value) {
  trailers_.emplace_back(std::move(name), std::move(value));
}

void ServerCall::Write(std::string message, std::function<void(bool)> on_written) {
  CAPSULE_CHECK(!on_written_ && !is_finished_, "{} has a write in progress or has finished",
                path());
  const auto connection = connection_.lock();
  if (!connection) return asio::post(executor_, std::bind_front(std::move(on_written), false));
  on_written_ = std::move(on_written);
  response_body_ = std::move(message);
  connection->SendResponse(*this);
}

void ServerCall::Finish(const absl::Status& status, std::string message) {
  CAPSULE_CHECK(!std::exchange(is_finished_, true), "{} has finished twice", path());
  const auto connection = connection_.lock();
  if (!connection) return;
  response_body_ = response_body_.empty() ? std::move(message) : response_body_ + message;
  AppendStatus(status, trailers_);
  connection->SendResponse(*this);
}

absl::StatusOr<std::unique_ptr<Server>> Server::Start(asio::io_context& io_context,
                                                      ServerOptions options) {
  const Address address = options.address;
  std::unique_ptr<Server> server(new Server(io_context, std::move(options)));
  try {
    server->acceptor_ = tcp::acceptor(io_context, {asio::ip::address_v4(address.ip), address.port});
  } catch (const std::system_error& error) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "cannot listen on {}: {}",
                     address.ToString(), error.code().message());
  }
  server->AcceptConnections();
  return server;
}

Address Server::GetAddress() const { return ToAddress(acceptor_.local_endpoint()); }

void Server::AcceptConnections() {
  const std::weak_ptr<const ServerOptions> options = options_;
  acceptor_.async_accept([this, options](const asio::error_code& error, tcp::socket socket) {
    if (options.expired()) return;
    if (error) {
      retry_timer_.expires_after(kAcceptRetryDelay);
      return retry_timer_.async_wait([this, options](const asio::error_code&) {
        if (!options.expired()) AcceptConnections();
      });
    }
    asio::error_code peer_error;
    const tcp::endpoint peer = socket.remote_endpoint(peer_error);
    if (!peer_error) {
      std::make_shared<ServerConnection>(std::move(socket), ToAddress(peer), options_)->Start();
    }
    AcceptConnections();
  });
}

}  // namespace capsule::rpc
