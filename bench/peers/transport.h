// What the transports share.
#pragma once

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <span>

#include "model.h"

namespace capsule::peers {

class AnswerSink {
 public:
  virtual ~AnswerSink() = default;
  virtual void HandleAnswer(uint32_t slot, const Answer& answer, int64_t now) = 0;
};

class Transport {
 public:
  virtual ~Transport() = default;
  // All operations are of one connection.
  virtual void Send(std::span<const Operation> batch) = 0;
  virtual void Receive(int64_t timeout_ns, AnswerSink& sink) = 0;
};

class Epoll {
 public:
  void Add(int descriptor, uint32_t index) {
    epoll_event event{.events = EPOLLIN, .data = {.u32 = index}};
    Check(epoll_ctl(descriptor_, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }
  std::span<const epoll_event> Wait(int64_t timeout_ns) {
    timeout_ns = std::max<int64_t>(timeout_ns, 0);
    const timespec timeout{timeout_ns / kSecondNs, timeout_ns % kSecondNs};
    const int count = epoll_pwait2(descriptor_, events_.data(), events_.size(), &timeout, nullptr);
    return {events_.data(), static_cast<size_t>(std::max(count, 0))};
  }

 private:
  const int descriptor_ = Check(epoll_create1(0), "epoll_create1");
  std::array<epoll_event, 256> events_;
};

inline sockaddr_in GetLoopbackAddress(int port) {
  return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
}

inline int Connect(int type, int port) {
  const int descriptor = Check(socket(AF_INET, type, 0), "socket");
  const sockaddr_in address = GetLoopbackAddress(port);
  Check(connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address),
        "connect");
  const int is_enabled = 1;
  if (type == SOCK_STREAM)
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  const timeval timeout{10, 0};
  setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  return descriptor;
}

}  // namespace capsule::peers
