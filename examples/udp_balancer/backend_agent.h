// Passes forwarded capsules to an unmodified UDP server, and its answers back.
#pragma once

#include <capsule/endpoint.h>

#include <map>
#include <memory>

#include "event_loop.h"

namespace udp_balancer {

// Each flow has a socket of its own, so the server can tell flows apart by their source port.
class BackendAgent {
 public:
  BackendAgent(asio::io_context& context, std::unique_ptr<capsule::Endpoint> endpoint,
               capsule::Address server, std::chrono::seconds idle_timeout);

  capsule::Endpoint& endpoint() { return *endpoint_; }

 private:
  struct Flow;

  void PassRequests();
  // Returns null when no socket can be opened.
  std::shared_ptr<Flow> GetFlow(uint64_t id);
  void ReceiveAnswer(const std::shared_ptr<Flow>& flow);

  asio::io_context& context_;
  const std::unique_ptr<capsule::Endpoint> endpoint_;
  const capsule::Address server_;
  const std::chrono::seconds idle_timeout_;
  std::map<uint64_t, std::shared_ptr<Flow>> flows_;
  ReadWatcher watcher_;
};

}  // namespace udp_balancer
