// Notices a TCP connection whose packets are being dropped, long before the kernel ends it. The
// peer's kernel sends the acknowledgements, so a slow or stopped peer is no stall.
#pragma once

#include <cstdint>
#include <optional>

#include "base/timing.h"

namespace capsule::relay {

class StallDetector {
 public:
  // For how long the peer has had room and has acknowledged nothing, as the calls have seen it.
  // Requires a send after each call. Always 0 for another kind of socket, and before Linux 5.4.
  Duration MeasureStall(int descriptor, TimePoint now);

 private:
  std::optional<uint64_t> acknowledged_byte_count_;
  TimePoint progress_time_;
};

}  // namespace capsule::relay
