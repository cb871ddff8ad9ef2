// One mutual-TLS connection of the message bus. It carries frames in one direction, from the node
// that dialed. A frame is a 32-bit little-endian length followed by that many bytes.
#pragma once

#include <absl/status/statusor.h>

#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/timing.h"
#include "capsule/address.h"
#include "security/secrets.h"

namespace capsule::net {

// TLS 1.3 for both ends. A peer must present a certificate from the identity's CA.
absl::StatusOr<asio::ssl::context> CreateTlsContext(const TlsIdentity& identity);

template <typename Protocol>
typename Protocol::endpoint MakeEndpoint(Address address) {
  return {asio::ip::address_v4(address.ip), address.port};
}

// Used only on the thread of the socket's io_context. Pending operations keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // No method is called after OnClosed() or Close().
  class Listener {
   public:
    virtual void OnFrame(NodeRole peer_role, std::string_view payload) = 0;
    virtual void OnFramesDropped(size_t frame_count) = 0;
    virtual void OnClosed(Connection& connection, std::string_view reason) = 0;

   protected:
    ~Listener() = default;
  };

  Connection(asio::ip::tcp::socket socket, asio::ssl::context& tls_context, Address peer_address,
             Listener& listener);

  // Call exactly one of these. Neither calls the listener before it returns.
  void Dial(uint32_t source_ip);
  void Accept();

  // Drops the frame when the queue is full, or when it is for allocators and the peer is not one.
  void Send(std::string payload, bool for_allocators_only);
  void Close();

  Address peer_address() const { return peer_address_; }
  bool is_inbound() const { return inbound_; }
  bool is_established() const { return peer_role_.has_value(); }

 private:
  struct Frame {
    std::string payload;
    bool for_allocators_only;
  };

  // Wraps a completion handler: it keeps the connection alive and is skipped after an error.
  template <typename Continuation>
  auto BindContinuation(Continuation continuation);

  void StartHandshake(asio::ssl::stream_base::handshake_type type);
  void FinishHandshake();
  void StartRead();
  void DeliverFrames();
  void StartWrite();
  void SetTimeout(Duration timeout, const char* reason);
  void Fail(std::string_view reason);

  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  asio::steady_timer timer_;
  const Address peer_address_;
  // Null once closed.
  Listener* listener_;
  bool inbound_ = false;
  std::optional<NodeRole> peer_role_;
  bool closes_when_idle_ = false;

  std::vector<Frame> queue_;
  size_t queued_bytes_ = 0;
  // Not empty exactly while a write is in progress.
  std::string write_buffer_;
  std::vector<char> read_buffer_;
  size_t buffered_bytes_ = 0;
};

}  // namespace capsule::net
