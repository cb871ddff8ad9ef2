// Encodes records for several switches and sends them with one system call.
#pragma once

#include <span>
#include <vector>

#include "port/socket.h"
#include "wire/send_buffer.h"

namespace capsule::client {

// Saves a socket the clock read of each send.
class TimedSink final : public wire::DatagramSink {
 public:
  TimedSink(port::Socket& socket, TimePoint now) : socket_(socket), now_(now) {}

  void Send(std::span<const wire::SendBuffer> buffers) override { socket_.Send(buffers, now_); }

 private:
  port::Socket& socket_;
  const TimePoint now_;
};

// The buffers belong to the thread, so an idle channel holds none. A thread has at most one
// StagedSend at a time. The destructor sends what remains.
class StagedSend {
 public:
  explicit StagedSend(wire::DatagramSink& socket) : socket_(socket), buffers_(GetThreadBuffers()) {}
  StagedSend(const StagedSend&) = delete;
  StagedSend& operator=(const StagedSend&) = delete;
  ~StagedSend() { Send(); }

  // Returns an empty buffer. Earlier ones must not be appended to afterwards.
  wire::SendBuffer& OpenBuffer(Address destination) {
    if (open_count_ == buffers_.size()) Send();
    wire::SendBuffer& buffer = buffers_[open_count_++];
    buffer.Clear();
    buffer.set_destination(destination);
    return buffer;
  }

 private:
  static constexpr size_t kBufferCount = 16;

  static std::span<wire::SendBuffer> GetThreadBuffers() {
    thread_local std::vector<wire::SendBuffer> buffers(kBufferCount);
    return buffers;
  }

  void Send() {
    socket_.Send(buffers_.first(open_count_));
    open_count_ = 0;
  }

  wire::DatagramSink& socket_;
  const std::span<wire::SendBuffer> buffers_;
  size_t open_count_ = 0;
};

}  // namespace capsule::client
