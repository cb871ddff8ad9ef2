// The packet thread's side of the host agents: splits their bundles, and merges the output for
// them.
#pragma once

#include <atomic>

#include "port/tunnel.h"
#include "port/tunnel_routes.h"

namespace capsule::dataplane {

// Not thread-safe.
class AgentPort final : public port::TunnelRoutes {
 public:
  // The arguments must outlive the port.
  AgentPort(wire::UdpSocket& socket, const std::atomic<TimePoint>& lease_deadline)
      : TunnelRoutes(socket, port::Role::kSwitch),
        lease_deadline_(lease_deadline),
        tunnel_(socket, port::Tunnel::Side::kSwitch) {}

  // Requires port::IsBundle(bundle.bytes). A datagram is valid during the call of `handle`.
  void SplitBundle(const wire::Datagram& bundle,
                   absl::FunctionRef<void(const wire::Datagram&)> handle);

  // The agent has passed on a valid token.
  void TrustAgent(Address address) { tunnel_.TrustPeer(address); }

  void SendDueOutput(TimePoint now);
  void SendAllOutput();

  bool HasAgents() const { return tunnel_.HasPeers(); }
  bool HasOutput() const { return tunnel_.HasOutput(); }

 private:
  bool PrepareTunnel(Address /*destination*/, TimePoint /*now*/) override { return true; }
  bool SendMessage(const port::Envelope& envelope, uint32_t tenant_id,
                   std::span<const std::byte> body, TimePoint now) override;

  // Output that still waits then is discarded, as by a LeaseGate.
  const std::atomic<TimePoint>& lease_deadline_;
  port::Tunnel tunnel_;
};

}  // namespace capsule::dataplane
