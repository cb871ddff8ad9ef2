// The client of a UDP proxy.
#pragma once

#include "transport.h"

namespace capsule::peers {

struct Datagram {
  uint32_t slot;
  uint32_t backend;
  Value payload;
};

struct DatagramBatch {
  static constexpr size_t kSize = 64;

  explicit DatagramBatch(bool has_addresses) {
    for (size_t i = 0; i < kSize; ++i) {
      vectors[i] = {&datagrams[i], sizeof(Datagram)};
      headers[i].msg_hdr.msg_iov = &vectors[i];
      headers[i].msg_hdr.msg_iovlen = 1;
      if (!has_addresses) continue;
      headers[i].msg_hdr.msg_name = &addresses[i];
      headers[i].msg_hdr.msg_namelen = sizeof(sockaddr_in);
    }
  }

  std::array<Datagram, kSize> datagrams{};
  std::array<sockaddr_in, kSize> addresses{};
  std::array<iovec, kSize> vectors{};
  std::array<mmsghdr, kSize> headers{};
};

// Plain UDP with a socket for each flow. A lost datagram stops its connection, and is reported as
// unanswered.
class UdpTransport : public Transport {
 public:
  UdpTransport(int port, uint32_t flow_count) {
    for (uint32_t flow = 0; flow < flow_count; ++flow) {
      sockets_.push_back(Connect(SOCK_DGRAM, port));
      epoll_.Add(sockets_.back(), flow);
    }
  }

  void Send(std::span<const Operation> batch) override {
    if (batch.size() > DatagramBatch::kSize) Abort("the depth exceeds 64");
    depth_ = batch.size();
    for (size_t i = 0; i < depth_; ++i) {
      buffer_.datagrams[i] = {batch[i].slot, kBackendCount,
                              MakeValue(batch[i].key, batch[i].version)};
    }
    const int socket = sockets_[batch[0].key % sockets_.size()];
    Check(sendmmsg(socket, buffer_.headers.data(), depth_, 0), "sendmmsg");
  }

  void Receive(int64_t timeout_ns, AnswerSink& sink) override {
    for (const epoll_event& event : epoll_.Wait(timeout_ns)) {
      const int count =
          recvmmsg(sockets_[event.data.u32], buffer_.headers.data(), depth_, MSG_DONTWAIT, nullptr);
      const int64_t now = ReadClock();
      for (int i = 0; i < count; ++i) {
        const Datagram& datagram = buffer_.datagrams[i];
        sink.HandleAnswer(datagram.slot, {true, datagram.backend, GetBytes(datagram.payload)}, now);
      }
    }
  }

 private:
  std::vector<int> sockets_;
  Epoll epoll_;
  DatagramBatch buffer_{false};
  size_t depth_ = 1;
};

}  // namespace capsule::peers
