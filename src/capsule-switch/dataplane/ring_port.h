// The packet thread's side of the shared-memory rings: what it takes from them, and all its sends.
#pragma once

#include <vector>

#include "dataplane/fair_scheduler.h"
#include "port/link_table.h"

namespace capsule::dataplane {

// Not thread-safe.
class RingPort final : public wire::DatagramSink {
 public:
  // The arguments must outlive the port.
  RingPort(wire::UdpSocket& socket, FairScheduler& scheduler, port::Role role,
           port::TunnelRoutes* tunnel_routes)
      : links_(socket, role, tunnel_routes), scheduler_(scheduler) {}

  // Adds the frames that the scheduler admits to the shared batch. The others stay in their rings.
  void ReceiveSharedBatch(wire::ReceiveBuffer& buffer);
  // Adds one tenant's frames, taking its rings in turn, and returns their charged bytes.
  size_t ReceiveSlice(const FairScheduler::Slice& slice, wire::ReceiveBuffer& buffer);

  // Sends by ring or by UDP, and charges each system call to its tenant.
  void Send(std::span<const wire::SendBuffer> buffers) override;
  // The sum of those charges.
  Duration charged_send_time() const { return charged_send_time_; }

  port::LinkTable& links() { return links_; }

 private:
  // Takes one frame from each link of `ready_links_` in turn, while `admit(link, byte_count)`
  // allows it.
  template <typename Function>
  void ReceiveFrames(wire::ReceiveBuffer& buffer, Function admit);
  // A frame's send time is from the tenant's clock, and counts only if it is possible on this one.
  uint32_t GetArrivalTime(port::Link& link, uint32_t send_time_ns) const;

  port::LinkTable links_;
  FairScheduler& scheduler_;
  Duration charged_send_time_{0};
  // When the last two calls of ReceiveSharedBatch started.
  TimePoint scan_time_;
  TimePoint previous_scan_time_;
  // Scratch space.
  std::vector<port::Link*> ready_links_;
  // Varies the link that is read first, so that a limit starves none.
  uint32_t rotation_ = 0;
};

}  // namespace capsule::dataplane
