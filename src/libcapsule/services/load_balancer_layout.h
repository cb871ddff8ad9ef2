// The memory of a load balancer, shared by its packet program and its pool updates.
//
// A backend is stored as its index plus one, so 0 means none. A deadline is the time of a flow's
// last packet plus the idle timeout.
//
// pool        [generation | backend], by the top bits of the flow hash. Then the generation of
//             the last complete update. Then, for each backend, a count of the UDP proxies'
//             reports that they reach it (low half), and one of the reports that they do not.
// guards      The latest deadline of any flow that maps to the row, pinned there or not.
// first_way   [flow hash, deadline, backend]. A row changes owner only while its guard has expired.
//             No live flow that maps to the row is in the second way then, so no flow is in both.
// second_way  [deadline in units of 2^20 us | 32 other bits of the flow hash, deadline, flow hash,
//             backend]. The first word lets one `claim` refresh the row or take an expired one. Its
//             hash bits select the row, so flows that collide in the first way rarely do here.
#pragma once

#include <string_view>

#include "capsule/limits.h"
#include "capsule/services/load_balancer.h"

namespace capsule::services {

inline constexpr std::string_view kLoadBalancerDeclarations = R"(
    .array pool, guard
    .array first_flow, first_deadline, first_backend
    .array second_claim, second_deadline, second_flow, second_backend
)";

// Tables from releases before 0.3.0 end before this row.
inline constexpr uint32_t kFirstReportRow = kPoolSlotCount + 1;
inline constexpr uint32_t kPoolRowCount = kFirstReportRow + kMaxEndpoints;

// The generation of a pool word is above these bits.
inline constexpr Word kPoolBackendMask = 0xff;
inline constexpr Word kGenerationUnit = kPoolBackendMask + 1;

// Above the generations of version 0.1.0, which counted them in the switch.
constexpr Word GetPoolGeneration(uint64_t pool_version) {
  return (Word{1} << 62) + pool_version * kGenerationUnit;
}

}  // namespace capsule::services
