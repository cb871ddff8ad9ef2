// The packet thread's datagrams, whose system calls are charged to their tenants.
#pragma once

#include "dataplane/fair_scheduler.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

// Not thread-safe.
class UdpPort final : public wire::DatagramSink {
 public:
  // The arguments must outlive the port.
  UdpPort(wire::UdpSocket& socket, FairScheduler& scheduler)
      : socket_(socket), scheduler_(scheduler) {}

  void Send(std::span<const wire::SendBuffer> buffers) override;
  // The sum of the charges.
  Duration charged_send_time() const { return charged_send_time_; }

 private:
  wire::UdpSocket& socket_;
  FairScheduler& scheduler_;
  Duration charged_send_time_{0};
};

}  // namespace capsule::dataplane
