// Collects datagrams for several switches and sends them with one system call.
#pragma once

#include <array>
#include <span>
#include <utility>

#include "base/thread_instance.h"
#include "wire/send_buffer.h"

namespace capsule::client {

// The buffers belong to the thread, so an idle channel holds none. A thread has at most one
// StagedSend at a time. The destructor sends what remains.
class StagedSend {
 public:
  explicit StagedSend(wire::DatagramSink& socket) : socket_(socket) {}
  StagedSend(const StagedSend&) = delete;
  StagedSend& operator=(const StagedSend&) = delete;
  ~StagedSend() {
    if (open_count_ > 0) Send();
  }

  // Returns an empty buffer. Earlier ones must not be appended to afterwards.
  [[gnu::noinline]] wire::SendBuffer& OpenBuffer(Address destination) {
    if (open_count_ == kBufferCount) Send();
    wire::SendBuffer& buffer = GetThreadBuffers()[open_count_++];
    buffer.Clear();
    buffer.set_destination(destination);
    return buffer;
  }

 private:
  static constexpr size_t kBufferCount = 16;

  static std::span<wire::SendBuffer> GetThreadBuffers() {
    return ThreadInstance<std::array<wire::SendBuffer, kBufferCount>>::GetObject();
  }

  [[gnu::noinline]] void Send() {
    socket_.Send(GetThreadBuffers().first(std::exchange(open_count_, 0)));
  }

  wire::DatagramSink& socket_;
  size_t open_count_ = 0;
};

}  // namespace capsule::client
