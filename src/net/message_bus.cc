#include "net/message_bus.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <array>
#include <asio/dispatch.hpp>
#include <asio/ip/udp.hpp>
#include <atomic>
#include <deque>

#include "base/status.h"
#include "capsule/limits.h"
#include "net/connection.h"
#include "security/crypto.h"

namespace capsule {
namespace {

using asio::ip::tcp;
using asio::ip::udp;
using net::Connection;
using net::MakeEndpoint;
using proto::NodeMessage;

constexpr int kDatagramBufferBytes = 4 << 20;
constexpr size_t kMaxDatagramsPerTurn = 1024;
// The oldest handshake is abandoned beyond this, which bounds what unauthenticated peers can make a
// node hold.
constexpr size_t kMaxInboundHandshakes = 1024;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kWarningInterval = std::chrono::seconds(5);

// How a kind of message travels, and which of its ends must hold the allocator certificate.
struct Route {
  bool datagram = false;
  bool from_allocator = false;
  bool to_allocator = false;
};

Route GetRoute(const NodeMessage& message) {
  switch (message.body_case()) {
    case NodeMessage::kProbe:
    case NodeMessage::kHeartbeat:
    case NodeMessage::kLeaseRequest:
    case NodeMessage::kLeaseGrant:
      return {.datagram = true};
    case NodeMessage::kTransfer:
    case NodeMessage::kTransferAck:
      return {};
    case NodeMessage::kConfigure:
    case NodeMessage::kMemoryCommand:
    case NodeMessage::kInspect:
      return {.from_allocator = true};
    case NodeMessage::kReport:
    case NodeMessage::kMemoryResult:
    case NodeMessage::kInspection:
      return {.to_allocator = true};
    case NodeMessage::kReplicaMessage:
    case NodeMessage::BODY_NOT_SET:
      break;
  }
  return {.from_allocator = true, .to_allocator = true};
}

}  // namespace

// A datagram is ComputeDatagramMac() followed by the serialized message.
class MessageBus::Impl final : public std::enable_shared_from_this<Impl>,
                               public Connection::Listener {
 public:
  Impl(asio::io_context& io_context, Address address, asio::ssl::context tls_context,
       std::string datagram_key, Handler handler)
      : io_context_(io_context),
        address_(address),
        address_text_(address.ToString()),
        tls_context_(std::move(tls_context)),
        datagram_key_(std::move(datagram_key)),
        handler_(std::move(handler)) {}

  absl::Status Start() {
    try {
      // Without SO_REUSEADDR, so that a second process with this address fails here.
      datagram_socket_ = udp::socket(io_context_, MakeEndpoint<udp>(address_));
      datagram_socket_.non_blocking(true);
      datagram_socket_.set_option(udp::socket::receive_buffer_size(kDatagramBufferBytes));
      acceptor_ = tcp::acceptor(io_context_, MakeEndpoint<tcp>(address_));
    } catch (const std::system_error& error) {
      return MakeError(absl::StatusCode::kFailedPrecondition,
                       "cannot listen on node address {} ({}); it must be an address of this host "
                       "that no other process uses",
                       address_text_, error.what());
    }
    StartReceive();
    StartAccept();
    return absl::OkStatus();
  }

  void Stop() {
    stopped_ = true;
    datagram_socket_.close();
    acceptor_.close();
    accept_timer_.cancel();
    for (const auto& [address, connection] : outbound_) connection->Close();
    for (const auto& [key, connection] : inbound_) connection->Close();
  }

  void Send(Address recipient, NodeMessage message) {
    message.set_sender(address_text_);
    Dispatch([this, recipient, route = GetRoute(message),
              payload = message.SerializeAsString()]() mutable {
      ++sent_count_;
      if (payload.size() > (route.datagram ? kMaxDatagramBytes - kMacBytes : kMaxMessageBytes)) {
        ++dropped_count_;
        Warn(fmt::format("message of {} bytes is too large to send", payload.size()));
      } else if (route.datagram) {
        SendDatagram(recipient, payload);
      } else {
        GetConnection(recipient).Send(std::move(payload), route.to_allocator);
      }
    });
  }

  void Connect(Address recipient) {
    Dispatch([this, recipient] { GetConnection(recipient); });
  }

  BusCounters GetCounters() const {
    return {sent_count_, received_count_, dropped_count_, rejected_count_};
  }

 private:
  template <typename Task>
  void Dispatch(Task task) {
    asio::dispatch(io_context_, [self = shared_from_this(), task = std::move(task)]() mutable {
      if (!self->stopped_) task();
    });
  }

  std::string ComputeDatagramMac(Address recipient, std::string_view payload) const {
    return ComputeMac(datagram_key_, fmt::format("capsule-node-1 {} {} {}", recipient.ip,
                                                 recipient.port, payload));
  }

  void SendDatagram(Address recipient, const std::string& payload) {
    const std::string datagram = ComputeDatagramMac(recipient, payload) + payload;
    std::error_code error;
    datagram_socket_.send_to(asio::buffer(datagram), MakeEndpoint<udp>(recipient), 0, error);
    if (error) ++dropped_count_;
  }

  void StartReceive() {
    datagram_socket_.async_receive(
        asio::buffer(datagram_buffer_),
        [this, self = shared_from_this()](const std::error_code& error, size_t byte_count) {
          if (!stopped_ && !error) ReceiveDatagram({datagram_buffer_.data(), byte_count});
          ReceiveWaitingDatagrams();
          if (!stopped_) StartReceive();
        });
  }

  // One datagram in each turn of a busy event loop would not keep up with the heartbeats.
  void ReceiveWaitingDatagrams() {
    std::error_code error;
    for (size_t count = 0; !stopped_ && count < kMaxDatagramsPerTurn; ++count) {
      const size_t byte_count = datagram_socket_.receive(asio::buffer(datagram_buffer_), 0, error);
      if (error) return;
      ReceiveDatagram({datagram_buffer_.data(), byte_count});
    }
  }

  void ReceiveDatagram(std::string_view datagram) {
    const std::string_view mac = datagram.substr(0, kMacBytes);
    const std::string_view payload = datagram.substr(mac.size());
    if (!AreEqualInConstantTime(mac, ComputeDatagramMac(address_, payload))) {
      return Reject("datagram failed authentication; all nodes need the same secrets");
    }
    Deliver(payload, std::nullopt);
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
    ++received_count_;
    handler_(*sender, std::move(message));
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
          accept_timer_.expires_after(kAcceptRetryDelay);
          accept_timer_.async_wait([this, self](const std::error_code&) {
            if (!stopped_) StartAccept();
          });
        });
  }

  void AddInboundConnection(tcp::socket socket) {
    const Address peer{accepted_endpoint_.address().to_v4().to_uint(), accepted_endpoint_.port()};
    auto connection = std::make_shared<Connection>(std::move(socket), tls_context_, peer, *this);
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
      connection =
          std::make_shared<Connection>(tcp::socket(io_context_), tls_context_, recipient, *this);
      connection->Dial(address_.ip);
    }
    return *connection;
  }

  void OnFrame(NodeRole peer_role, std::string_view payload) override {
    const auto self = shared_from_this();  // The handler may destroy the bus.
    Deliver(payload, peer_role);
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
      outbound_.erase(connection.peer_address());
    }
  }

  void Reject(std::string_view reason) {
    ++rejected_count_;
    Warn(reason);
  }

  void Warn(std::string_view text) {
    const TimePoint now = Clock::now();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("message bus: {}", text);
  }

  asio::io_context& io_context_;
  const Address address_;
  const std::string address_text_;
  asio::ssl::context tls_context_;
  const std::string datagram_key_;
  const Handler handler_;
  bool stopped_ = false;
  TimePoint next_warning_time_;

  udp::socket datagram_socket_{io_context_};
  std::array<char, kMaxDatagramBytes> datagram_buffer_{};

  tcp::acceptor acceptor_{io_context_};
  tcp::endpoint accepted_endpoint_;
  asio::steady_timer accept_timer_{io_context_};
  absl::flat_hash_map<Address, std::shared_ptr<Connection>> outbound_;
  absl::flat_hash_map<const Connection*, std::shared_ptr<Connection>> inbound_;
  // Inbound connections in order of arrival, from the oldest that may still be in its handshake.
  std::deque<std::weak_ptr<Connection>> handshakes_;

  std::atomic<uint64_t> sent_count_ = 0;
  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  std::atomic<uint64_t> rejected_count_ = 0;
};

absl::StatusOr<std::unique_ptr<MessageBus>> MessageBus::Create(asio::io_context& io_context,
                                                               Address address,
                                                               const NodeSecrets& secrets,
                                                               Handler handler) {
  CAPSULE_ASSIGN_OR_RETURN(auto tls_context, net::CreateTlsContext(secrets.tls));
  auto impl = std::make_shared<Impl>(io_context, address, std::move(tls_context),
                                     secrets.datagram_key, std::move(handler));
  CAPSULE_RETURN_IF_ERROR(impl->Start());
  return std::unique_ptr<MessageBus>(new MessageBus(std::move(impl)));
}

MessageBus::MessageBus(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

MessageBus::~MessageBus() { impl_->Stop(); }

void MessageBus::Send(Address recipient, NodeMessage message) {
  impl_->Send(recipient, std::move(message));
}

void MessageBus::Connect(Address recipient) { impl_->Connect(recipient); }

BusCounters MessageBus::GetCounters() const { return impl_->GetCounters(); }

}  // namespace capsule
