// The benchmark's workload: each tenant has a count-min sketch, and each request adds 1 to the
// counters of a key's digest and returns their minimum.
#pragma once

#include "base/timing.h"
#include "dpdk/device.h"
#include "wire/format.h"

namespace capsule::bench {

inline constexpr uint32_t kTenantCount = 60;
inline constexpr uint32_t kSketchDepth = 3;
inline constexpr uint32_t kSketchWidth = 1024;
// The digest is shifted by this many bits from one array to the next.
inline constexpr uint32_t kDigestShift = 21;
// bench/dpdk/run has the same addresses.
inline constexpr Address kServerAddress = {RTE_IPV4(192, 0, 2, 1), 7410};
inline constexpr uint32_t kClientIp = RTE_IPV4(192, 0, 2, 2);
inline constexpr uint32_t kSwxToken = 0x5eed;

inline constexpr const char* kSketchSource = R"(
    .array    counters[3]
    .argument digest
    .result   estimate
      row       index0, counters.0, digest
      shr       bits, digest, 21
      row       index1, counters.1, bits
      shr       bits, bits, 21
      row       index2, counters.2, bits
      add_fetch estimate, counters.0[index0], 1
      add_fetch count, counters.1[index1], 1
      min       estimate, estimate, count
      add_fetch count, counters.2[index2], 1
      min       estimate, estimate, count
      reply)";

inline wire::Target MakeTarget(uint32_t tenant_index) {
  return {0x1000 + tenant_index, tenant_index + 1, 1, {static_cast<uint8_t>(tenant_index), 1}};
}

// The UDP payload to and from the SWX pipeline, in network byte order.
struct SwxMessage {
  uint32_t tenant_index;
  uint32_t token;
  uint64_t request_id;
  // The digest in a request, and the estimate in a reply.
  uint64_t value;
};

enum class ServerKind : uint8_t { kCapsule, kSwx, kEcho };

// Prints the rate of verified replies. Returns false if a reply was wrong or lost.
bool RunLoad(dpdk::Device& device, ServerKind kind, uint32_t sender_count, Duration duration);
[[noreturn]] void RunSwxServer(const std::string& device_name);

}  // namespace capsule::bench
