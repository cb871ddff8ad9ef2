#include "dataplane/udp_port.h"

#include <algorithm>

namespace capsule::dataplane {

void UdpPort::Send(std::span<const wire::SendBuffer> buffers) {
  const int64_t send_count = std::ranges::count(buffers, false, &wire::SendBuffer::empty);
  if (send_count == 0) return;
  const TimePoint start = Clock::now();
  socket_.Send(buffers);
  const Duration cost = Clock::now() - start;
  charged_send_time_ += cost;
  for (const wire::SendBuffer& buffer : buffers) {
    if (!buffer.empty()) scheduler_.ChargeTenant(buffer.tenant_id(), cost / send_count);
  }
}

}  // namespace capsule::dataplane
