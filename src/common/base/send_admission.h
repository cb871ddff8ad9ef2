// Keeps hosts that are down from filling the send buffer of a UDP socket with several destinations.
//
// A datagram that waits for ARP counts against its socket for up to 3 s, and with the default
// settings two such hosts hold the whole buffer. So once a quarter of the buffer is in use, only
// datagrams that will not wait are admitted. A host that the kernel has not tried yet is admitted
// up to half of the buffer. The kernel keeps trying to resolve a host that is refused.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <netinet/in.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/neighbor_table.h"
#include "base/timing.h"

namespace capsule {

// Thread-safe. Every datagram of the socket must pass through it. IP addresses are in host byte
// order.
class SendAdmission {
 public:
  // `descriptor` is a bound socket that outlives this object. Enlarges its send buffer.
  explicit SendAdmission(int descriptor);

  // Returns false if the caller must drop the datagram. Requires that the calling thread has sent
  // what it was admitted before.
  bool AdmitDatagram(uint32_t destination_ip, size_t byte_count) {
    return TryReserveSpace(destination_ip, byte_count) || CheckKernel(destination_ip, byte_count);
  }
  // AdmitDatagram without a system call or its requirement. After false, AdmitDatagram decides.
  bool TryReserveSpace(uint32_t destination_ip, size_t byte_count) {
    if (destination_ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) return true;
    const int64_t cost = EstimateKernelBytes(byte_count);
    return budget_bytes_.fetch_sub(cost, std::memory_order_relaxed) >= cost;
  }

 private:
  // An upper bound: the kernel rounds up to a power of two, and adds its own structures.
  static int64_t EstimateKernelBytes(size_t byte_count) { return 2 * byte_count + 1024; }

  bool CheckKernel(uint32_t destination_ip, size_t byte_count);
  bool AdmitDestination(uint32_t destination_ip, int64_t used_bytes, int64_t capacity_bytes);

  const int descriptor_;
  uint32_t source_ip_ = 0;
  // What can be sent to any host before the usage of the buffer must be read again.
  std::atomic<int64_t> budget_bytes_ = 0;

  std::mutex mutex_;
  // Opened when first needed.
  std::optional<NeighborTable> neighbors_;
  // By destination IP: whether it is admitted.
  absl::flat_hash_map<uint32_t, bool> verdicts_;
  TimePoint verdict_expiry_time_;
  // Since `verdicts_` was cleared.
  int64_t min_used_bytes_ = 0;
};

}  // namespace capsule
