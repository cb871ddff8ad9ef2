#include "agent/ring_port.h"

#include <algorithm>

namespace capsule::agent {

using dataplane::FairScheduler;

// Every frame is in another core's cache. The separate passes let those misses overlap.
template <typename Function>
void RingPort::ReceiveFrames(wire::ReceiveBuffer& buffer, Function admit) {
  if (ready_links_.empty()) return;
  rotation_ += 0x9e3779b9;
  std::ranges::rotate(ready_links_, ready_links_.begin() + (rotation_ * ready_links_.size() >> 32));
  while (!ready_links_.empty()) {
    for (const port::Link* link : ready_links_) link->reader.PrefetchFrame();
    std::erase_if(ready_links_, [&](port::Link* link) {
      const port::RingReader::Frame frame = link->reader.GetFrame();
      if (!buffer.CanAddCopy() || !admit(*link, frame.bytes.size())) return true;
      ReceiveFrame(*link, frame, buffer);
      return !link->reader.HasFrame();
    });
  }
}

void RingPort::ReceiveSharedBatch(wire::ReceiveBuffer& buffer) {
  for (const port::Link* link : links_.polled_links()) link->reader.PrefetchHeader();
  for (port::Link* link : links_.polled_links()) {
    if (link->reader.HasFrame()) ready_links_.push_back(link);
  }
  ReceiveFrames(buffer, [&](const port::Link& link, size_t byte_count) {
    return scheduler_.AdmitToSharedBatch(link.tenant_id, byte_count);
  });
}

size_t RingPort::ReceiveSlice(const FairScheduler::Slice& slice, wire::ReceiveBuffer& buffer) {
  for (port::Link* link : links_.polled_links()) {
    if (link->tenant_id == slice.tenant_id && link->reader.HasFrame()) ready_links_.push_back(link);
  }
  size_t total_bytes = 0;
  ReceiveFrames(buffer, [&](const port::Link& /*link*/, size_t byte_count) {
    if (total_bytes >= slice.max_bytes) return false;
    total_bytes += FairScheduler::GetChargedBytes(byte_count);
    return true;
  });
  return total_bytes;
}

}  // namespace capsule::agent
