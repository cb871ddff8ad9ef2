// A socket's side of the host agent: asks it for a link, and exchanges messages with it.
#pragma once

#include "port/link_table.h"
#include "port/tunnel_routes.h"

namespace capsule::port {

// Fails if any user of this network namespace may bind kAgentPort. No agent is trusted then.
absl::Status CheckAgentPortIsPrivileged();

// Not thread-safe.
class AgentLink final : public TunnelRoutes {
 public:
  // The references must outlive this object.
  AgentLink(wire::UdpSocket& socket, LinkTable& links, Role role)
      : TunnelRoutes(socket, role), links_(links) {}

  // True for the agent that this socket has asked for a link.
  bool IsAgent(Address address) const { return address == agent_address_; }

  // Accepts the offer of a switch or an endpoint, if this socket has an agent.
  void AcceptRoute(Address source, const LinkMessage& offer, TimePoint now);
  // Consumes the next frame of the agent's `link`. Requires buffer.CanAddCopy().
  void ReceiveMessage(Link& link, wire::ReceiveBuffer& buffer);

 private:
  bool PrepareTunnel(Address destination, TimePoint now) override;
  bool SendMessage(const Envelope& envelope, uint32_t tenant_id, std::span<const std::byte> body,
                   TimePoint now) override;
  // Asks the agent for a link if there is none that it reads.
  Link* FindOrRequestLink(Address destination, TimePoint now);

  LinkTable& links_;
  // At the IP from which the socket reaches its first remote peer.
  Address agent_address_;
  TimePoint next_request_time_;
};

}  // namespace capsule::port
