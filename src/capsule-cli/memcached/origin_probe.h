// Finds out, at the start of a front end, what its origin supports.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <string_view>

#include "capsule/address.h"

namespace capsule::memcached {

struct OriginSettings {
  // Why the front end cannot lock the origin or read its items. Empty if it can.
  std::string_view tunnel_reason{};
  // 0: none.
  std::chrono::seconds idle_timeout{};
};

absl::StatusOr<OriginSettings> ProbeOrigin(Address address);

}  // namespace capsule::memcached
