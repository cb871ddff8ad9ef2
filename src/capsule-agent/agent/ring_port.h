// Takes the frames of the agent's links, in the order that the scheduler sets.
#pragma once

#include <vector>

#include "dataplane/fair_scheduler.h"
#include "port/link_table.h"

namespace capsule::agent {

// Not thread-safe.
class RingPort {
 public:
  // The arguments must outlive the port.
  RingPort(wire::UdpSocket& socket, dataplane::FairScheduler& scheduler)
      : links_(socket, port::Role::kAgent), scheduler_(scheduler) {}

  // Adds the frames that the scheduler admits to the shared batch. The others stay in their rings.
  void ReceiveSharedBatch(wire::ReceiveBuffer& buffer);
  // Adds one tenant's frames, taking its rings in turn, and returns their charged bytes.
  size_t ReceiveSlice(const dataplane::FairScheduler::Slice& slice, wire::ReceiveBuffer& buffer);

  port::LinkTable& links() { return links_; }

 private:
  // Takes one frame from each link of `ready_links_` in turn, while `admit(link, byte_count)`
  // allows it.
  template <typename Function>
  void ReceiveFrames(wire::ReceiveBuffer& buffer, Function admit);

  port::LinkTable links_;
  dataplane::FairScheduler& scheduler_;
  // Scratch space.
  std::vector<port::Link*> ready_links_;
  // Varies the link that is read first, so that a limit starves none.
  uint32_t rotation_ = 0;
};

}  // namespace capsule::agent
