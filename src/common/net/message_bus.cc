#include "net/message_bus.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <asio/dispatch.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <atomic>
#include <deque>
#include <mutex>

#include "base/backoff.h"
#include "base/status.h"
#include "base/tcp.h"
#include "net/connection.h"
#include "net/datagram_socket.h"
#include "net/limits.h"
#include "net/release_check.h"

namespace capsule {
namespace {

using asio::ip::tcp;
using net::Connection;
using net::DatagramSocket;
using net::MakeEndpoint;
using proto::NodeMessage;

// How a kind of message travels, and which of its ends must hold the allocator certificate.
struct Route {
  bool datagram = false;
  bool from_allocator = false;
  bool to_allocator = false;
};

struct DialSchedule {
  Backoff backoff{net::kFirstRedialDelay, net::kMaxRedialDelay};
  TimePoint next_time;
};

Route GetRoute(const NodeMessage& message) {
  switch (message.body_case()) {
    case NodeMessage::kProbe:
    case NodeMessage::kHeartbeat:
    case NodeMessage::kLeaseRequest:
    case NodeMessage::kLeaseGrant:
    case NodeMessage::kProbeRequest:
    case NodeMessage::kExitReport:
    case NodeMessage::kMoveCancellation:
      return {.datagram = true};
    case NodeMessage::kTransfer:
    case NodeMessage::kTransferAck:
      return {};
    case NodeMessage::kConfigure:
    case NodeMessage::kMemoryCommand:
    case NodeMessage::kInspect:
    case NodeMessage::kTenantLogEntry:
    case NodeMessage::kTenantLogHolders:
    case NodeMessage::kReadTenantLog:
    case NodeMessage::kConnectBack:
      return {.from_allocator = true};
    case NodeMessage::kReport:
    case NodeMessage::kMemoryResult:
    case NodeMessage::kInspection:
    case NodeMessage::kTenantLog:
      return {.to_allocator = true};
    case NodeMessage::kReplicaMessage:
    case NodeMessage::BODY_NOT_SET:
      break;
  }
  return {.from_allocator = true, .to_allocator = true};
}

absl::Status MakeListenError(Address address, std::string_view cause) {
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "cannot listen on node address {} ({}); it must be an address of this host "
                   "that no other process uses",
                   address.ToString(), cause);
}

}  // namespace

class MessageBus::Impl final : public std::enable_shared_from_this<Impl>,
                               public Connection::Listener {
 public:
  Impl(asio::io_context& io_context, asio::io_context& datagram_context,
       DatagramSocket datagram_socket, asio::ssl::context tls_context, Handler handler,
       BatchEndHandler batch_end_handler)
      : io_context_(io_context),
        datagram_context_(datagram_context),
        address_(datagram_socket.address()),
        address_text_(address_.ToString()),
        tls_context_(std::move(tls_context)),
        handler_(std::move(handler)),
        batch_end_handler_(std::move(batch_end_handler)),
        datagram_socket_(std::move(datagram_socket)) {}

  absl::Status Start() {
    try {
      acceptor_ = tcp::acceptor(io_context_, MakeEndpoint<tcp>(address_));
    } catch (const std::system_error& error) {
      return MakeListenError(address_, error.what());
    }
    ShortenRetransmissionTimeout(acceptor_.native_handle());
    datagram_event_.emplace(datagram_context_, datagram_socket_.descriptor());
    StartReceive();
    StartAccept();
    return absl::OkStatus();
  }

  void Stop() {
    stopped_ = true;
    datagram_event_->release();
    // Queued handlers can keep this object alive for longer than datagram_context_.
    datagram_event_.reset();
    datagram_socket_.Close();
    acceptor_.close();
    accept_timer_.cancel();
    for (const auto& [address, connection] : outbound_) connection->Close();
    for (const auto& [key, connection] : inbound_) connection->Close();
  }

  void Send(Address recipient, NodeMessage message, std::weak_ptr<SendProgress> progress = {}) {
    message.set_sender(address_text_);
    message.set_protocol_version(kProtocolVersion);
    const Route route = GetRoute(message);
    asio::dispatch(route.datagram ? datagram_context_ : io_context_,
                   [self = shared_from_this(), recipient, route, progress = std::move(progress),
                    payload = message.SerializeAsString()]() mutable {
                     if (!self->stopped_)
                       self->SendPayload(recipient, route, std::move(payload), progress);
                   });
  }

  bool ConnectBothWays(Address peer) {
    if (outbound_.contains(peer)) return false;
    NodeMessage message;
    message.set_connect_back(true);
    Send(peer, std::move(message));
    return true;
  }

  BusCounters GetCounters() const {
    return {sent_count_, received_count_, dropped_count_, rejected_count_};
  }

  ReleaseRefusal GetLastReleaseRefusal() const {
    const std::lock_guard lock(refusal_mutex_);
    return last_refusal_;
  }

 private:
  void SendPayload(Address recipient, Route route, std::string payload,
                   const std::weak_ptr<SendProgress>& progress) {
    ++sent_count_;
    if (payload.size() > (route.datagram ? net::kMaxDatagramPayloadBytes : kMaxMessageBytes)) {
      ++dropped_count_;
      return Warn(fmt::format("message of {} bytes is too large to send", payload.size()));
    }
    if (!route.datagram) {
      Connection& connection = GetConnection(recipient);
      connection.Send(std::move(payload), route.to_allocator);
      if (!progress.expired()) connection.TrackProgress(progress);
      return;
    }
    if (!datagram_socket_.Send(recipient, payload)) ++dropped_count_;
  }

  void StartReceive() {
    datagram_event_->async_wait(
        asio::posix::stream_descriptor::wait_read,
        [this, self = shared_from_this()](const std::error_code& /*error*/) {
          if (!stopped_ && ReceiveDatagrams(datagram_socket_) > 0) EndBatch();
          if (!stopped_) StartReceive();
        });
  }

  // Returns the number of authentic datagrams.
  size_t ReceiveDatagrams(const DatagramSocket& socket) {
    size_t authentic_count = 0;
    socket.Receive(kMaxDatagramsPerTurn, [&](std::optional<std::string_view> payload) {
      if (!payload)
        return Reject("datagram failed authentication; all nodes need the same secrets");
      ++authentic_count;
      if (!stopped_) Deliver(*payload, std::nullopt);
    });
    return authentic_count;
  }

  void EndBatch() {
    if (!stopped_ && batch_end_handler_) batch_end_handler_();
  }

  // `peer_role` is absent for a datagram.
  void Deliver(std::string_view payload, std::optional<NodeRole> peer_role) {
    NodeMessage message;
    if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
      return Reject("malformed message");
    }
    const absl::StatusOr<Address> sender = Address::Parse(message.sender());
    if (!sender.ok()) return Reject("message without a valid sender");
    const Route route = GetRoute(message);
    if (route.datagram == peer_role.has_value() ||
        (route.from_allocator && peer_role != NodeRole::kAllocator)) {
      return Reject(fmt::format("{} may not send message kind {}", sender->ToString(),
                                static_cast<int>(message.body_case())));
    }
    const absl::Status release_status = net::CheckSenderRelease(
        message, route.from_allocator || message.has_probe() || message.has_move_cancellation());
    if (!release_status.ok()) return RefuseRelease(GetMessage(release_status));
    ++received_count_;
    if (message.has_connect_back()) {
      GetConnection(*sender);
    } else {
      handler_(*sender, std::move(message));
    }
  }

  void StartAccept() {
    acceptor_.async_accept(
        accepted_endpoint_,
        [this, self = shared_from_this()](const std::error_code& error, tcp::socket socket) {
          if (stopped_) return;
          if (!error) {
            AddInboundConnection(std::move(socket));
            return StartAccept();
          }
          Warn("cannot accept a connection: " + error.message());
          accept_timer_.expires_after(kBusAcceptRetryDelay);
          accept_timer_.async_wait([this, self](const std::error_code&) {
            if (!stopped_) StartAccept();
          });
        });
  }

  TlsSession CreateSession(TlsSession::Role role) { return {tls_context_.native_handle(), role}; }

  void AddInboundConnection(tcp::socket socket) {
    const Address peer{accepted_endpoint_.address().to_v4().to_uint(), accepted_endpoint_.port()};
    auto connection = std::make_shared<Connection>(
        std::move(socket), CreateSession(TlsSession::Role::kServer), peer, *this);
    inbound_[connection.get()] = connection;
    handshakes_.push_back(connection);
    connection->Accept();
    while (!handshakes_.empty()) {
      const std::shared_ptr<Connection> oldest = handshakes_.front().lock();
      if (oldest && !oldest->is_established()) {
        if (handshakes_.size() <= kMaxInboundHandshakes) break;
        oldest->Close();
        OnClosed(*oldest, "too many handshakes in progress");
      }
      handshakes_.pop_front();
    }
  }

  Connection& GetConnection(Address recipient) {
    std::shared_ptr<Connection>& connection = outbound_[recipient];
    if (!connection) {
      connection = std::make_shared<Connection>(
          tcp::socket(io_context_), CreateSession(TlsSession::Role::kClient), recipient, *this);
      DialSchedule& schedule = dial_schedules_[recipient];
      const TimePoint start_time = std::max(Clock::now(), schedule.next_time);
      schedule.next_time = start_time + schedule.backoff.TakeDelay();
      connection->Dial(address_.ip, start_time);
    }
    return *connection;
  }

  void OnFrame(NodeRole peer_role, std::string_view payload) override {
    const auto self = shared_from_this();  // The handler may destroy the bus.
    Deliver(payload, peer_role);
    EndBatch();
  }

  void OnFramesDropped(size_t frame_count) override { dropped_count_ += frame_count; }

  void OnClosed(Connection& connection, std::string_view reason) override {
    if (!connection.is_established()) {
      if (connection.is_inbound()) ++rejected_count_;
      Warn(fmt::format("connection {} {} failed: {}", connection.is_inbound() ? "from" : "to",
                       connection.peer_address().ToString(), reason));
    }
    if (connection.is_inbound()) {
      inbound_.erase(&connection);
    } else {
      if (connection.is_established()) dial_schedules_.erase(connection.peer_address());
      outbound_.erase(connection.peer_address());
    }
  }

  void Reject(std::string_view reason) {
    ++rejected_count_;
    Warn(reason);
  }

  // Has its own log interval, so that other warnings cannot hide the upgrade step.
  void RefuseRelease(std::string reason) {
    ++rejected_count_;
    const std::lock_guard lock(refusal_mutex_);
    last_refusal_ = {Clock::now(), std::move(reason)};
    if (last_refusal_.time < next_refusal_log_time_) return;
    next_refusal_log_time_ = last_refusal_.time + kBusWarningInterval;
    spdlog::error("{}", last_refusal_.reason);
  }

  void Warn(std::string_view text) {
    const TimePoint now = Clock::now();
    if (now < next_warning_time_.load()) return;
    next_warning_time_ = now + kBusWarningInterval;
    spdlog::warn("message bus: {}", text);
  }

  asio::io_context& io_context_;
  asio::io_context& datagram_context_;
  const Address address_;
  const std::string address_text_;
  asio::ssl::context tls_context_;
  const Handler handler_;
  const BatchEndHandler batch_end_handler_;
  bool stopped_ = false;
  std::atomic<TimePoint> next_warning_time_;
  mutable std::mutex refusal_mutex_;
  ReleaseRefusal last_refusal_;      // Guarded by refusal_mutex_.
  TimePoint next_refusal_log_time_;  // Guarded by refusal_mutex_.

  // Of the thread of datagram_context_.
  DatagramSocket datagram_socket_;
  std::optional<asio::posix::stream_descriptor> datagram_event_;

  tcp::acceptor acceptor_{io_context_};
  tcp::endpoint accepted_endpoint_;
  asio::steady_timer accept_timer_{io_context_};
  absl::flat_hash_map<Address, std::shared_ptr<Connection>> outbound_;
  absl::flat_hash_map<Address, DialSchedule> dial_schedules_;
  absl::flat_hash_map<const Connection*, std::shared_ptr<Connection>> inbound_;
  // Inbound connections in order of arrival, from the oldest that may still be in its handshake.
  std::deque<std::weak_ptr<Connection>> handshakes_;

  std::atomic<uint64_t> sent_count_ = 0;
  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  std::atomic<uint64_t> rejected_count_ = 0;
};

absl::StatusOr<std::unique_ptr<MessageBus>> MessageBus::Create(
    asio::io_context& io_context, Address address, const NodeSecrets& secrets, Handler handler,
    BatchEndHandler batch_end_handler, asio::io_context* datagram_context) {
  CAPSULE_ASSIGN_OR_RETURN(auto tls_context, net::CreateTlsContext(secrets.tls));
  absl::StatusOr<DatagramSocket> socket = DatagramSocket::Bind(address, secrets.datagram_key);
  if (!socket.ok()) return MakeListenError(address, GetMessage(socket.status()));
  auto impl = std::make_shared<Impl>(io_context, datagram_context ? *datagram_context : io_context,
                                     *std::move(socket), std::move(tls_context), std::move(handler),
                                     std::move(batch_end_handler));
  CAPSULE_RETURN_IF_ERROR(impl->Start());
  return std::unique_ptr<MessageBus>(new MessageBus(std::move(impl)));
}

MessageBus::MessageBus(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

MessageBus::~MessageBus() { impl_->Stop(); }

void MessageBus::Send(Address recipient, NodeMessage message,
                      std::weak_ptr<SendProgress> progress) {
  impl_->Send(recipient, std::move(message), std::move(progress));
}

bool MessageBus::ConnectBothWays(Address peer) { return impl_->ConnectBothWays(peer); }

BusCounters MessageBus::GetCounters() const { return impl_->GetCounters(); }

ReleaseRefusal MessageBus::GetLastReleaseRefusal() const { return impl_->GetLastReleaseRefusal(); }

}  // namespace capsule
