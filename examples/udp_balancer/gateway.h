// Turns the datagrams of unmodified clients into capsules, and the replies back into datagrams.
#pragma once

#include <capsule/services/load_balancer.h>

#include "event_loop.h"

namespace udp_balancer {

// A flow is a client's address and port.
class Gateway {
 public:
  // Throws if `address` cannot be bound.
  Gateway(asio::io_context& context, capsule::Address address,
          capsule::services::LoadBalancer balancer, std::unique_ptr<capsule::Channel> channel);

  capsule::Address GetAddress() const;

 private:
  void SubmitRequests();
  void SendReplies();

  const capsule::services::LoadBalancer balancer_;
  const std::unique_ptr<capsule::Channel> channel_;
  asio::ip::udp::socket socket_;
  asio::steady_timer timer_;
  ReadWatcher request_watcher_;
  ReadWatcher reply_watcher_;
};

}  // namespace udp_balancer
