#include "port/agent_link.h"

#include <absl/strings/numbers.h>

#include "base/host_addresses.h"

namespace capsule::port {

absl::Status CheckAgentPortIsPrivileged() {
  CAPSULE_ASSIGN_OR_RETURN(const std::string text,
                           ReadFile("/proc/sys/net/ipv4/ip_unprivileged_port_start"));
  uint32_t first_port = 0;
  if (absl::SimpleAtoi(text, &first_port) && first_port > port::kAgentPort) return absl::OkStatus();
  return MakeError(
      absl::StatusCode::kFailedPrecondition,
      "net.ipv4.ip_unprivileged_port_start is {}; it must exceed {}, or any user could "
      "impersonate the agent",
      first_port, port::kAgentPort);
}

Link* AgentLink::FindOrRequestLink(Address destination, TimePoint now) {
  Link* link = links_.FindWritableLink({wire::PackAddress(agent_address_)});
  if (link != nullptr && link->CanWrite()) [[likely]] {
    return link;
  }
  if (now < next_request_time_) return nullptr;
  next_request_time_ = now + kQueryInterval;
  if (link == nullptr) {
    if (agent_address_.port == 0 && !CheckAgentPortIsPrivileged().ok()) return nullptr;
    agent_address_ = {FindSourceIp(socket().local_address().ip, destination), kAgentPort};
  }
  SendLinkMessage(socket(), agent_address_, {.type = LinkMessage::Type::kLinkRequest});
  return nullptr;
}

bool AgentLink::PrepareTunnel(Address destination, TimePoint now) {
  return FindOrRequestLink(destination, now) != nullptr;
}

bool AgentLink::SendMessage(const Envelope& envelope, uint32_t /*tenant_id*/,
                            std::span<const std::byte> body, TimePoint now) {
  Link* link = FindOrRequestLink(envelope.address(), now);
  MessageBuffer buffer;
  return link != nullptr && links_.WriteFrame(*link, buffer.MakeFrame(envelope, body), now);
}

void AgentLink::AcceptRoute(Address source, const LinkMessage& offer, TimePoint now) {
  const Cookie cookie{offer.cookie, offer.tenant_id};
  SendMessage({source.ip, source.port, MessageType::kAccept,
               offer.type == LinkMessage::Type::kSwitchRouteOffer},
              offer.tenant_id, std::as_bytes(std::span(&cookie, 1)), now);
}

void AgentLink::ReceiveMessage(Link& link, wire::ReceiveBuffer& buffer) {
  auto [body, send_time_ns] = link.reader.GetFrame();
  if (const auto envelope = ConsumeEnvelope(body)) {
    MessageBuffer storage;
    const std::span<const std::byte> datagram = storage.MakeDatagram(body);
    if (!link.reader.IsFrameIntact()) return;
    if (envelope->type == MessageType::kDatagram) [[likely]] {
      buffer.AddCopy({envelope->address(), datagram, send_time_ns});
    } else {
      HandleAnswer(envelope->type, envelope->address(), datagram.last(body.size()));
    }
  }
  link.reader.ConsumeFrame();
}

}  // namespace capsule::port
