#include "relay/stall_detector.h"

// The tcp_info of <netinet/tcp.h> lacks the fields that are needed here.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <utility>

namespace capsule::relay {

Duration StallDetector::MeasureStall(int descriptor, TimePoint now) {
  tcp_info info = {};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  if (std::exchange(acknowledged_byte_count_, info.tcpi_bytes_acked) != info.tcpi_bytes_acked ||
      info.tcpi_snd_wnd == 0) {
    progress_time_ = now;
  }
  return now - progress_time_;
}

}  // namespace capsule::relay
