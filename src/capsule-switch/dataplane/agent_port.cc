#include "dataplane/agent_port.h"

namespace capsule::dataplane {

using port::MessageType;

void AgentPort::SplitBundle(const wire::Datagram& bundle,
                            absl::FunctionRef<void(const wire::Datagram&)> handle) {
  tunnel_.SplitBundle(bundle, [&](const port::TunnelMessage& message) {
    if (message.type == MessageType::kDatagram) [[likely]] {
      port::MessageBuffer buffer;
      handle({message.source, buffer.MakeDatagram(message.body), bundle.arrival_time_ns});
    } else if (message.type == MessageType::kQuery) {
      tunnel_.AddMessage(
          bundle.peer, {MessageType::kConfirm, message.destination, message.source, message.body});
    } else {
      HandleAnswer(message.type, message.source, message.body);
    }
  });
}

bool AgentPort::SendMessage(const port::Envelope& envelope, uint32_t tenant_id,
                            std::span<const std::byte> body, TimePoint now) {
  // The refusals of a switch without a lease must not be discarded.
  if (now >= lease_deadline_.load()) return false;
  tunnel_.AddMessage({envelope.ip, port::kAgentPort}, {envelope.type, socket().local_address(),
                                                       envelope.address(), body, tenant_id});
  return true;
}

void AgentPort::SendDueOutput(TimePoint now) {
  if (now >= lease_deadline_.load()) tunnel_.DiscardOutput();
  tunnel_.SendDueOutput(now);
}

void AgentPort::SendAllOutput() {
  if (!HasOutput()) return;
  SendDueOutput(Clock::now());
  tunnel_.SendAllOutput();
}

}  // namespace capsule::dataplane
