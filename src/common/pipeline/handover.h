// The datagram that carries the last delta of a move from one packet thread to another.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "capsule/limits.h"

namespace capsule::pipeline {

class Pipeline;

inline constexpr uint32_t kHandoverMagic = 0x48504143;  // "CAPH"

// Followed by the encrypted delta, which authenticates this header too.
struct HandoverHeader {
  uint32_t magic = kHandoverMagic;
  uint32_t version = 1;
  AllocationId allocation_id = 0;
  // As in proto::Transfer.
  uint64_t chunk_index = 0;
  // At the same offset as in a request.
  uint32_t tenant_id = 0;
  uint32_t reserved = 0;
};
static_assert(sizeof(HandoverHeader) == 32);

// The destination's end of one move, as the packet thread sees it.
class HandoverReceiver {
 public:
  virtual ~HandoverReceiver() = default;

  // `payload` follows `header` and is untrusted. Returns true if it has activated the allocation.
  virtual bool HandleDatagram(const HandoverHeader& header, std::span<const std::byte> payload,
                              Pipeline& pipeline) = 0;
};

// Passes `datagram` to the receiver in the bounds of the allocation that it names. Returns false
// unless it is a handover datagram and the receiver accepts it.
bool DeliverHandover(Pipeline& pipeline, std::span<const std::byte> datagram);

}  // namespace capsule::pipeline
