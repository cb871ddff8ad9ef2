// The packet thread's sends: through a host agent where there is one, and otherwise by UDP.
#pragma once

#include "dataplane/agent_port.h"
#include "dataplane/fair_scheduler.h"

namespace capsule::dataplane {

// Not thread-safe.
class UdpPort final : public wire::DatagramSink {
 public:
  // The arguments must outlive the port.
  UdpPort(wire::UdpSocket& socket, AgentPort& agents, FairScheduler& scheduler)
      : socket_(socket), agents_(agents), scheduler_(scheduler) {}

  // Charges each system call to its tenant. Requires at most Outbox::kMaxDestinations buffers.
  void Send(std::span<const wire::SendBuffer> buffers) override;
  // The sum of those charges.
  Duration charged_send_time() const { return charged_send_time_; }

 private:
  wire::UdpSocket& socket_;
  AgentPort& agents_;
  FairScheduler& scheduler_;
  Duration charged_send_time_{0};
};

}  // namespace capsule::dataplane
