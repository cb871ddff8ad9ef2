// One mutual-TLS connection of the message bus. It carries frames in one direction, from the node
// that dialed. A frame is a 32-bit little-endian length followed by that many bytes.
#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/timing.h"
#include "capsule/address.h"
#include "net/send_progress.h"
#include "net/tls_context.h"
#include "security/tls_session.h"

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

  Connection(asio::ip::tcp::socket socket, TlsSession session, Address peer_address,
             Listener& listener);

  // Call the one that matches the role of `session`. Neither calls the listener before it returns.
  void Dial(uint32_t source_ip, TimePoint start_time);
  void Accept();

  // Drops the frame when the queue is full, or when it is for allocators and the peer is not one.
  void Send(std::string payload, bool for_allocators_only);
  // Updates `progress` until the peer has acknowledged every frame that is queued now.
  void TrackProgress(std::weak_ptr<SendProgress> progress);
  void Close();

  Address peer_address() const { return peer_address_; }
  bool is_inbound() const { return inbound_; }
  bool is_established() const { return peer_role_.has_value(); }

 private:
  struct Frame {
    std::string payload;
    bool for_allocators_only;
  };

  struct TrackedFrame {
    std::weak_ptr<SendProgress> progress;
    // total_bytes_ after the frame was queued.
    int64_t end_offset;
  };

  // Wraps a completion handler: it keeps the connection alive and is skipped after an error.
  template <typename Continuation>
  auto BindContinuation(Continuation continuation);

  void StartConnect(uint32_t source_ip);
  void StartHandshake();
  // Returns false when the connection has failed.
  bool Decrypt(std::string_view ciphertext);
  void StartRead();
  void HandleRead(size_t byte_count);
  void DeliverFrames();
  void EncryptQueuedFrames();
  // Does nothing while a write is in progress or nothing waits.
  void StartWrite();
  // Of total_bytes_. Too low by the framing and TLS overhead of the unacknowledged bytes.
  int64_t CountAcknowledgedBytes();
  void ScheduleProgressUpdate();
  void UpdateProgress(TimePoint interval_start_time);
  void SetTimeout(Duration timeout, const char* reason);
  void Fail(std::string_view reason);

  asio::ip::tcp::socket socket_;
  TlsSession session_;
  asio::steady_timer timer_;
  const Address peer_address_;
  // Null once closed.
  Listener* listener_;
  bool inbound_ = false;
  bool has_read_ = false;
  std::optional<NodeRole> peer_role_;
  bool closes_when_idle_ = false;

  // The frames that have not been encrypted in full, and how much of the first one's payload has.
  std::deque<Frame> queue_;
  size_t encrypted_bytes_ = 0;
  size_t queued_bytes_ = 0;
  std::string ciphertext_output_;
  // The part of ciphertext_output_ that the socket has not accepted.
  std::string_view unsent_;
  bool is_writing_ = false;

  // The payload bytes that have ever been queued, and the highest CountAcknowledgedBytes().
  int64_t total_bytes_ = 0;
  int64_t acknowledged_bytes_ = 0;
  std::vector<TrackedFrame> tracked_frames_;
  // Runs while tracked_frames_ is not empty.
  asio::steady_timer progress_timer_{socket_.get_executor()};

  std::array<char, 4096> read_buffer_;
  std::string plaintext_input_;
  size_t delivered_bytes_ = 0;
};

}  // namespace capsule::net
