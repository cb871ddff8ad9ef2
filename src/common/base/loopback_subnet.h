// Gives a process the exclusive use of one of the /20 subnets of 127.0.0.0/8.
#pragma once

#include <absl/status/statusor.h>

#include "base/file.h"

namespace capsule {

inline constexpr uint32_t kLoopbackNetwork = 127U << 24;
inline constexpr uint32_t kSubnetPrefixLength = 20;
inline constexpr uint32_t kSubnetSize = 1U << (32 - kSubnetPrefixLength);

// Until it is destroyed, no other reservation in this network namespace gets the subnet.
struct SubnetReservation {
  uint32_t first_ip = 0;
  FileDescriptor lock;
};

absl::StatusOr<SubnetReservation> ReserveSubnet(uint32_t first_ip);
absl::StatusOr<SubnetReservation> ReserveRandomSubnet();

}  // namespace capsule
