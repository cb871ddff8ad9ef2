#include "dataplane/udp_port.h"

#include <bitset>

#include "wire/outbox.h"

namespace capsule::dataplane {

void UdpPort::Send(std::span<const wire::SendBuffer> buffers) {
  const TimePoint start = Clock::now();
  std::bitset<wire::Outbox::kMaxDestinations> uses_udp;
  for (size_t index = 0; index < buffers.size(); ++index) {
    const wire::SendBuffer& buffer = buffers[index];
    uses_udp.set(
        index, !buffer.empty() && !agents_.SendByTunnel(
                                      {wire::PackAddress(buffer.destination()), buffer.tenant_id()},
                                      buffer, start));
  }
  if (uses_udp.none()) return;
  for (size_t first = 0, end = 0; first < buffers.size(); first = ++end) {
    while (end < buffers.size() && uses_udp[end]) ++end;
    socket_.Send(buffers.subspan(first, end - first));
  }
  const Duration cost = Clock::now() - start;
  charged_send_time_ += cost;
  for (size_t index = 0; index < buffers.size(); ++index) {
    if (uses_udp[index])
      scheduler_.ChargeTenant(buffers[index].tenant_id(), cost / uses_udp.count());
  }
}

}  // namespace capsule::dataplane
