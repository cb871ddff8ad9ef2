#include "rpc/server_connection.h"

#include <netinet/tcp.h>

#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <ctime>

#include "base/status.h"
#include "rpc/limits.h"

namespace capsule::rpc {
namespace {

// These end the connection of a client whose host has vanished.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kClientTimeoutMs = 50'000;
// As HTTP/2 counts the size of a header list.
constexpr size_t kHeaderOverheadBytes = 32;
// An estimate of a call's objects, here and in nghttp2.
constexpr size_t kCallOverheadBytes = 1536;
constexpr Duration kEvictionReportInterval = std::chrono::seconds(1);

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool HasGrpcContentType(const ServerCall& call) {
  const std::string_view type = call.FindHeader("content-type").value_or("");
  return type.substr(0, type.find_first_of("+;")) == kContentType;
}

// Assigning an empty string would keep the capacity.
void FreeBuffer(std::string& buffer) { std::string().swap(buffer); }

// A few steps for each turn of the event loop, so established connections are served in between.
void PostHandshakeStep(const std::shared_ptr<ServerLoop>& loop) {
  if (std::exchange(loop->is_handshake_step_posted, true)) return;
  asio::post(loop->io_context, [loop] {
    loop->is_handshake_step_posted = false;
    const TimePoint deadline = Clock::now() + kMaxHandshakeTimePerTurn;
    while (const HandshakeQueue::Step step = loop->handshakes.TakeNext()) {
      step();
      if (Clock::now() >= deadline) return PostHandshakeStep(loop);
    }
  });
}

}  // namespace

ServerConnection::ServerConnection(asio::ip::tcp::socket socket, Address peer,
                                   std::shared_ptr<ServerState> state,
                                   std::shared_ptr<ServerLoop> loop)
    : Http2Connection(std::move(socket),
                      TlsSession(state->options.tls_context->native_handle(), Role::kServer)),
      state_(std::move(state)),
      loop_(std::move(loop)),
      limits_(state_->options.limits),
      id_(++state_->last_connection_id),
      peer_(peer),
      read_timer_(socket_.get_executor()) {
  CreateSession(Role::kServer, {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, limits_.max_stream_count},
                                {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE,
                                 static_cast<uint32_t>(limits_.max_header_bytes)}});
}

ServerConnection::~ServerConnection() {
  // Calls remain only if the event loop was destroyed. A write's callback may own its call.
  for (const auto& [stream_id, call] : calls_) call->on_written_ = nullptr;
}

void ServerConnection::Start() {
  SetSocketOption(IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSocketBytes);
  SetSocketOption(IPPROTO_TCP, TCP_USER_TIMEOUT, kClientTimeoutMs);
  SetSocketOption(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetSocketOption(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetSocketOption(SOL_SOCKET, SO_KEEPALIVE, 1);
  const auto self = std::static_pointer_cast<ServerConnection>(shared_from_this());
  loop_->connections[id_] = self;
  {
    const std::scoped_lock lock(state_->mutex);
    state_->connections[id_] = self;
    state_->table.Add(id_, {"address " + peer_.FormatIp()});
    is_in_table_ = true;
  }
  SetEstablishmentTimeout(kHandshakeTimeout);
  StartTransfers();
  EnforceLimits();
}

void ServerConnection::SendResponse(ServerCall& call) {
  call.transfer_deadline_ = Clock::now() + limits_.transfer_timeout;
  UpdateCharge(call);
  if (std::exchange(call.has_sent_headers_, true)) {
    nghttp2_session_resume_data(session_, call.stream_id_);
  } else {
    std::vector<nghttp2_nv> headers = {
        MakeHeader(":status", call.has_wrong_content_type_ ? "415" : "200"),
        MakeHeader("content-type", kContentType)};
    const bool is_trailers_only = call.is_finished_ && call.response_body_.empty();
    if (is_trailers_only) AppendHeaders(call.trailers_, headers);
    nghttp2_submit_response(session_, call.stream_id_, headers.data(), headers.size(),
                            is_trailers_only ? nullptr : &kBodyProvider);
  }
  Flush();
  EnforceLimits();
}

void ServerConnection::SendGoaway(uint32_t error_code, std::string_view reason) {
  if (!is_established()) return Close(std::string(reason));
  nghttp2_submit_goaway(session_, NGHTTP2_FLAG_NONE,
                        nghttp2_session_get_last_proc_stream_id(session_), error_code,
                        reinterpret_cast<const uint8_t*>(reason.data()), reason.size());
  Flush();
}

void ServerConnection::CheckTimeouts(TimePoint now) {
  if (is_authenticated_ && !calls_.empty()) active_time_ = now;
  if (now - active_time_ >= limits_.idle_timeout) {
    SendGoaway(NGHTTP2_NO_ERROR, "the connection is idle");
    return Close("the connection is idle");
  }
  bool has_reset_stream = false;
  for (const auto& [stream_id, call] : calls_) {
    if (now < call->transfer_deadline_) continue;
    call->transfer_deadline_ = TimePoint::max();
    nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, stream_id, NGHTTP2_CANCEL);
    has_reset_stream = true;
  }
  if (has_reset_stream) Flush();
}

std::shared_ptr<ServerCall> ServerConnection::FindIncompleteCall(int32_t stream_id) const {
  const auto call = calls_.find(stream_id);
  return call == calls_.end() || call->second->is_dispatched_ ? nullptr : call->second;
}

absl::Status ServerConnection::CheckHeaders(ServerCall& call) {
  call.has_wrong_content_type_ = !HasGrpcContentType(call);
  if (call.has_wrong_content_type_) {
    return MakeInvalidArgument("content-type must be {}", kContentType);
  }
  if (state_->is_stopped) return absl::UnavailableError("the server has stopped");
  CAPSULE_ASSIGN_OR_RETURN(const ClientIdentity client, state_->options.authenticate(call));
  UseTable([&](ConnectionTable& table) {
    if (!std::exchange(is_authenticated_, true)) table.SetClient(id_, client);
    table.MarkUsed(id_);
  });
  active_time_ = Clock::now();
  return absl::OkStatus();
}

// The prefix states the size, so a request is refused before its bytes arrive.
absl::Status ServerConnection::ReserveRequest(ServerCall& call) {
  const size_t byte_count = DecodeMessageLength(call.request_body_);
  if (byte_count > limits_.max_request_bytes) {
    return MakeError(absl::StatusCode::kResourceExhausted, "the request exceeds {} bytes",
                     limits_.max_request_bytes);
  }
  bool has_room = byte_count <= kMaxSmallRequestBytes;
  if (!has_room) {
    UseTable([&](ConnectionTable& table) { has_room = table.HasRoomForRequest(id_, byte_count); });
  }
  if (!has_room) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "the client's calls in progress would exceed {} bytes; repeat the call later",
                     limits_.max_client_request_bytes);
  }
  call.request_body_.reserve(kMessagePrefixBytes + byte_count);
  return absl::OkStatus();
}

absl::Status ServerConnection::CheckRequest(const ServerCall& call) {
  std::string_view body = call.request_body_;
  if (!TakeMessage(body) || !body.empty()) {
    return absl::UnimplementedError("a call must have exactly one complete request message");
  }
  if (call.request_body_.front() == 0) return absl::OkStatus();
  return absl::UnimplementedError("compressed requests are not supported; turn compression off");
}

void ServerConnection::ScheduleDispatch(const std::shared_ptr<ServerCall>& call,
                                        absl::Status refusal) {
  call->is_dispatched_ = true;
  call->transfer_deadline_ = TimePoint::max();
  if (refusal.ok()) {
    const auto request = std::make_shared<ServerCall::CompleteRequest>();
    request->body = std::move(call->request_body_);
    request->message = std::string_view(request->body).substr(kMessagePrefixBytes);
    call->request_ = request;
    call->shared_request_ = std::shared_ptr<const std::string_view>(request, &request->message);
  }
  FreeBuffer(call->request_body_);
  call->refusal_ = std::move(refusal);
  UpdateCharge(*call);
  complete_calls_.push_back(call);
}

void ServerConnection::DetachCall(ServerCall& call) {
  UseTable([&](ConnectionTable& table) { table.AddBytes(id_, -call.charged_bytes_); });
  call.connection_.reset();
  call.request_.reset();
  FreeBuffer(call.request_body_);
  FreeBuffer(call.response_body_);
  CompleteWrite(call, false);
}

void ServerConnection::CompleteWrite(ServerCall& call, bool is_written) {
  if (!call.on_written_) return;
  asio::post(call.executor_, std::bind_front(std::exchange(call.on_written_, {}), is_written));
}

void ServerConnection::UseTable(absl::FunctionRef<void(ConnectionTable&)> function) {
  const std::scoped_lock lock(state_->mutex);
  if (is_in_table_) function(state_->table);
}

void ServerConnection::RemoveFromTable() {
  is_in_table_ = false;
  state_->table.Remove(id_);
  state_->connections.erase(id_);
}

void ServerConnection::UpdateCharge(ServerCall& call) {
  const std::string& request_body = call.request_ ? call.request_->body : call.request_body_;
  const auto byte_count =
      static_cast<int64_t>(kCallOverheadBytes + call.header_bytes_ + request_body.capacity() +
                           call.response_body_.capacity());
  const int64_t added_bytes = byte_count - std::exchange(call.charged_bytes_, byte_count);
  if (added_bytes != 0) UseTable([&](ConnectionTable& table) { table.AddBytes(id_, added_bytes); });
}

void ServerConnection::EnforceLimits() {
  while (true) {
    std::unique_lock lock(state_->mutex);
    std::optional<ConnectionTable::Eviction> eviction;
    if (is_in_table_) eviction = state_->table.FindEviction(id_);
    if (!eviction) return;
    std::shared_ptr<ServerConnection> evicted = state_->connections.at(eviction->id).lock();
    std::string report;
    if (state_->options.on_eviction && Clock::now() >= state_->next_eviction_report_time) {
      state_->next_eviction_report_time = Clock::now() + kEvictionReportInterval;
      report = fmt::format("closed a connection from {}: {}", evicted->peer_.ToString(),
                           eviction->reason);
    }
    evicted->RemoveFromTable();
    lock.unlock();
    if (!report.empty()) state_->options.on_eviction(report);
    asio::io_context& io_context = evicted->loop_->io_context;
    asio::dispatch(io_context,
                   [evicted = std::move(evicted), reason = std::move(eviction->reason)] {
                     evicted->SendGoaway(NGHTTP2_ENHANCE_YOUR_CALM, reason);
                     evicted->Close(reason);
                   });
  }
}

void ServerConnection::RecordStreamOpen(int32_t stream_id) {
  auto call = std::make_shared<ServerCall>();
  call->connection_ = std::static_pointer_cast<ServerConnection>(shared_from_this());
  call->executor_ = socket_.get_executor();
  call->stream_id_ = stream_id;
  call->peer_ = peer_;
  call->has_server_name_ = HasServerName();
  call->transfer_deadline_ = Clock::now() + limits_.transfer_timeout;
  calls_.emplace(stream_id, std::move(call));
}

void ServerConnection::RecordHeader(int32_t stream_id, std::string_view name,
                                    std::string_view value) {
  const auto call = FindIncompleteCall(stream_id);
  if (!call) return;
  call->header_bytes_ += name.size() + value.size() + kHeaderOverheadBytes;
  if (call->header_bytes_ > limits_.max_header_bytes) {
    return ScheduleDispatch(
        call, MakeError(absl::StatusCode::kResourceExhausted, "the metadata exceeds {} bytes",
                        limits_.max_header_bytes));
  }
  if (name != "grpc-timeout") {
    call->headers_.emplace_back(name, value);
  } else if (const std::optional<Duration> timeout = DecodeTimeout(value)) {
    call->deadline_ = Clock::now() + *timeout;
  }
}

void ServerConnection::RecordHeadersEnd(int32_t stream_id) {
  const auto call = FindIncompleteCall(stream_id);
  if (!call) return;
  UpdateCharge(*call);
  if (const absl::Status status = CheckHeaders(*call); !status.ok()) ScheduleDispatch(call, status);
}

void ServerConnection::RecordData(int32_t stream_id, std::string_view bytes) {
  const auto call = FindIncompleteCall(stream_id);
  if (!call) return;
  std::string& body = call->request_body_;
  const bool had_prefix = body.size() >= kMessagePrefixBytes;
  body.append(bytes);
  if (body.size() < kMessagePrefixBytes) return;
  absl::Status status = had_prefix ? absl::OkStatus() : ReserveRequest(*call);
  if (body.size() > kMessagePrefixBytes + DecodeMessageLength(body)) status = CheckRequest(*call);
  if (!status.ok()) return ScheduleDispatch(call, status);
  UpdateCharge(*call);
}

void ServerConnection::RecordInputEnd(int32_t stream_id) {
  const auto call = FindIncompleteCall(stream_id);
  if (call) ScheduleDispatch(call, CheckRequest(*call));
}

void ServerConnection::RecordStreamClose(int32_t stream_id) {
  if (const auto node = calls_.extract(stream_id)) DetachCall(*node.mapped());
}

ssize_t ServerConnection::ReadBody(int32_t stream_id, std::span<char> buffer, uint32_t& flags) {
  ServerCall& call = *calls_.at(stream_id);
  UseTable([this](ConnectionTable& table) { table.MarkUsed(id_); });
  const size_t byte_count =
      call.response_body_.copy(buffer.data(), buffer.size(), call.sent_bytes_);
  call.sent_bytes_ += byte_count;
  if (call.sent_bytes_ < call.response_body_.size()) return static_cast<ssize_t>(byte_count);
  FreeBuffer(call.response_body_);
  call.sent_bytes_ = 0;
  UpdateCharge(call);
  CompleteWrite(call, true);
  if (call.is_finished_) {
    flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    std::vector<nghttp2_nv> trailers;
    AppendHeaders(call.trailers_, trailers);
    nghttp2_submit_trailer(session_, stream_id, trailers.data(), trailers.size());
    return static_cast<ssize_t>(byte_count);
  }
  call.transfer_deadline_ = TimePoint::max();
  return byte_count == 0 ? ssize_t{NGHTTP2_ERR_DEFERRED} : static_cast<ssize_t>(byte_count);
}

void ServerConnection::DeliverEvents() {
  EnforceLimits();
  for (std::shared_ptr<ServerCall>& call : std::exchange(complete_calls_, {})) {
    if (state_->is_stopped) {
      call->Finish(absl::UnavailableError("the server has stopped"));
    } else if (!call->refusal_.ok()) {
      call->Finish(call->refusal_);
    } else if (!call->IsClosed()) {
      state_->options.handle_call(std::move(call));
    }
  }
}

void ServerConnection::HandleRead(size_t byte_count) {
  // Handshakes take turns instead of being charged, so that a flood from an address leaves no debt
  // for others there.
  if (!is_established()) {
    loop_->handshakes.Add(peer_.ip, id_, [this, weak = weak_from_this(), byte_count] {
      const auto self = weak.lock();
      if (!self) return;
      if (HasPeerClosed(socket_.native_handle())) return Close("the client has disconnected");
      Http2Connection::HandleRead(byte_count);
    });
    return PostHandshakeStep(loop_);
  }
  const Duration start_cpu_time = GetThreadCpuTime();
  ProcessInput(byte_count);
  if (is_closed()) return;
  const Duration cpu_time = GetThreadCpuTime() - start_cpu_time;
  Duration delay{};
  UseTable(
      [&](ConnectionTable& table) { delay = table.ChargeReadTime(id_, Clock::now(), cpu_time); });
  if (delay == Duration::zero()) return StartRead();
  read_timer_.expires_after(delay);
  read_timer_.async_wait([this, self = shared_from_this()](const asio::error_code&) {
    if (!is_closed()) StartRead();
  });
}

void ServerConnection::HandleClose(const std::string& /*reason*/) {
  for (const auto& [stream_id, call] : std::exchange(calls_, {})) DetachCall(*call);
  read_timer_.cancel();
  loop_->handshakes.Remove(peer_.ip, id_);
  loop_->connections.erase(id_);
  UseTable([this](ConnectionTable&) { RemoveFromTable(); });
}

}  // namespace capsule::rpc
