// A TCP connection with a read buffer and a write buffer.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "base/file.h"
#include "capsule/address.h"

namespace capsule::memcached {

// Empties `buffer`, and releases its memory if a large item grew it.
void ClearBuffer(std::string& buffer);

// Makes `peer` end its connection with `local_address` if this host has no socket for it any more.
// The peer answers a SYN with an ACK, which this host answers with a reset.
// Does not block. Returns false, and sends nothing, if that socket exists, or before Linux 6.3 if
// any socket has the port. `local_address` must have the IP of the route to `peer`.
bool ResetHalfOpenConnection(Address local_address, Address peer);

// Not thread-safe. Views into the input are valid until the next call that receives.
class TcpStream {
 public:
  explicit TcpStream(FileDescriptor socket);
  // Gives up after a few seconds.
  static absl::StatusOr<std::unique_ptr<TcpStream>> Connect(Address address);

  // The bytes that were received and not consumed.
  std::string_view GetInput() const { return {input_.data() + begin_, end_ - begin_}; }
  void Consume(size_t byte_count) { begin_ += byte_count; }
  // Consumes one line and returns it without its CRLF.
  absl::StatusOr<std::string_view> ReadLine();
  absl::StatusOr<std::string_view> ReadBytes(size_t byte_count);

  // Append to it. Flush sends all of it.
  std::string& output() { return output_; }
  absl::Status Flush() { return Send(0); }
  // Sends `request` and returns the next line.
  absl::StatusOr<std::string_view> Exchange(std::string_view request);
  void SetReceiveTimeout(std::chrono::seconds timeout);
  // Makes the close discard what the peer has not received, instead of retransmitting it.
  void ResetOnClose(bool is_enabled);
  Address GetLocalAddress() const;
  // The time since the last segment from the peer.
  std::chrono::milliseconds GetSilenceTime() const;

  // For an event loop with edge-triggered epoll `events`. End of stream is kUnavailable.
  void RecordEvents(uint32_t events);
  bool is_readable() const { return is_readable_; }
  bool has_peer_closed() const { return has_peer_closed_; }
  absl::Status ReceiveWithoutWaiting();
  // A failure discards the output.
  absl::Status SendWithoutWaiting();
  size_t GetUnsentByteCount() const { return output_.size() - sent_byte_count_; }

  const FileDescriptor& socket() const { return socket_; }

 private:
  // `flags` are those of recv and send.
  absl::Status Receive(int flags = 0);
  absl::Status Send(int flags);

  FileDescriptor socket_;
  // [begin_, end_) is unconsumed.
  std::string input_;
  size_t begin_ = 0;
  size_t end_ = 0;
  std::string output_;
  size_t sent_byte_count_ = 0;
  bool is_readable_ = false;
  // No further event follows the end of the stream.
  bool has_peer_closed_ = false;
};

}  // namespace capsule::memcached
