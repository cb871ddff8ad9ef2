// One mutual-TLS connection of the message bus. It carries frames in one direction, from the node
// that dialed. A frame is a 32-bit little-endian length followed by that many bytes.
//
// OpenSSL works on memory buffers here. asio::ssl::stream moves one 16 KiB record in each turn of
// the event loop, which starves a connection when the loop is busy (journal/message-bus.md).
#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/ssl/context.hpp>
#include <asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/timing.h"
#include "capsule/address.h"
#include "net/tls_context.h"

namespace capsule::net {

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

  void StartHandshake();
  // Each of these three returns false when the connection has failed.
  bool AdvanceHandshake();
  bool Decrypt(std::string_view ciphertext);
  bool FailWithTlsError();
  void StartRead();
  void HandleRead(size_t byte_count);
  void DeliverFrames();
  void EncryptQueuedFrames();
  // Does nothing while a write is in progress or nothing waits.
  void StartWrite();
  void SetTimeout(Duration timeout, const char* reason);
  void Fail(std::string_view reason);

  asio::ip::tcp::socket socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  asio::steady_timer timer_;
  const Address peer_address_;
  // Null once closed.
  Listener* listener_;
  bool inbound_ = false;
  std::optional<NodeRole> peer_role_;
  bool closes_when_idle_ = false;

  // Outgoing bytes pass from queue_ to plaintext_output_ to ciphertext_output_. Each view is
  // the part of the preceding buffer that has not been passed on.
  std::vector<Frame> queue_;
  size_t queued_bytes_ = 0;
  std::string plaintext_output_;
  std::string_view unencrypted_;
  std::string ciphertext_output_;
  std::string_view unsent_;
  bool is_writing_ = false;

  std::array<char, 4096> read_buffer_;
  std::string plaintext_input_;
  size_t delivered_bytes_ = 0;
};

}  // namespace capsule::net
