// Adapters between Capsule's sockets and Asio.
#pragma once

#include <capsule/address.h>
#include <capsule/services/load_balancer.h>
#include <unistd.h>

#include <asio.hpp>
#include <functional>

namespace udp_balancer {

// The largest datagram, in either direction, that fits a capsule of the load balancer.
inline constexpr size_t kMaxPayloadBytes = capsule::services::kMaxPacketPayloadBytes;

inline asio::ip::udp::endpoint ToAsio(capsule::Address address) {
  return {asio::ip::address_v4(address.ip), address.port};
}

// Calls `handler` whenever `descriptor` is readable. Does not own the descriptor.
class ReadWatcher {
 public:
  ReadWatcher(asio::io_context& context, int descriptor, std::function<void()> handler)
      : descriptor_(context, dup(descriptor)), handler_(std::move(handler)) {
    Wait();
  }

 private:
  void Wait() {
    descriptor_.async_wait(asio::posix::descriptor_base::wait_read, [this](asio::error_code error) {
      if (error) return;
      handler_();
      Wait();
    });
  }

  asio::posix::stream_descriptor descriptor_;
  std::function<void()> handler_;
};

}  // namespace udp_balancer
