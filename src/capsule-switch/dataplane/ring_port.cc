#include "dataplane/ring_port.h"

#include <algorithm>

namespace capsule::dataplane {

uint32_t RingPort::GetArrivalTime(port::Link& link, uint32_t send_time_ns) const {
  // A sender reads its clock once for all frames of a batch.
  constexpr std::chrono::milliseconds kMaxSendDelay{1};
  if (!link.min_arrival_time) link.min_arrival_time = previous_scan_time_;
  const uint32_t scan_time_ns = wire::TruncateTime(scan_time_);
  const std::chrono::nanoseconds age(scan_time_ns - send_time_ns);
  return age <= scan_time_ - *link.min_arrival_time + kMaxSendDelay ? send_time_ns : scan_time_ns;
}

// Every frame is in another core's cache. The separate passes let those misses overlap.
template <typename Function>
void RingPort::ReceiveFrames(wire::ReceiveBuffer& buffer, Function admit) {
  if (ready_links_.empty()) return;
  rotation_ += 0x9e3779b9;
  std::ranges::rotate(ready_links_, ready_links_.begin() + (rotation_ * ready_links_.size() >> 32));
  while (!ready_links_.empty()) {
    for (const port::Link* link : ready_links_) link->reader.PrefetchFrame();
    std::erase_if(ready_links_, [&](port::Link* link) {
      port::RingReader::Frame frame = link->reader.GetFrame();
      if (!buffer.CanAddCopy() || !admit(*link, frame.bytes.size())) return true;
      frame.send_time_ns = GetArrivalTime(*link, frame.send_time_ns);
      ReceiveFrame(*link, frame, buffer);
      if (link->reader.HasFrame()) return false;
      link->min_arrival_time.reset();
      return true;
    });
  }
}

void RingPort::ReceiveSharedBatch(wire::ReceiveBuffer& buffer) {
  previous_scan_time_ = std::exchange(scan_time_, Clock::now());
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

void RingPort::Send(std::span<const wire::SendBuffer> buffers) {
  const TimePoint start = Clock::now();
  const std::span<const uint32_t> tenant_ids = links_.Send(buffers, start);
  if (tenant_ids.empty()) return;
  const Duration cost = Clock::now() - start;
  charged_send_time_ += cost;
  for (const uint32_t id : tenant_ids) scheduler_.ChargeTenant(id, cost / tenant_ids.size());
}

}  // namespace capsule::dataplane
