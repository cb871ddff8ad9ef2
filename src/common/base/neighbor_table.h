// Asks the kernel whether it knows the link-layer address of a destination's next hop.
#pragma once

#include <cstdint>

#include "base/file.h"

namespace capsule {

enum class NeighborState : uint8_t {
  // A datagram would not wait for ARP. That includes a local or unroutable destination.
  kResolved,
  // The kernel has no entry, so the host may well be up.
  kAbsent,
  // ARP requests are being sent.
  kIncomplete,
  // The last ARP requests got no answer, and none is being sent.
  kFailed,
};

// Not thread-safe. It needs no privilege. IP addresses are in host byte order.
class NeighborTable {
 public:
  NeighborTable();

  bool is_open() const { return netlink_.is_open(); }
  // `source_ip` may be 0. Returns kResolved if the kernel cannot be asked.
  NeighborState GetState(uint32_t source_ip, uint32_t destination_ip) const;
  // Makes the kernel send ARP requests, by an empty datagram from a temporary socket to the discard
  // port.
  static void StartResolution(uint32_t source_ip, uint32_t destination_ip);

 private:
  FileDescriptor netlink_;
};

}  // namespace capsule
