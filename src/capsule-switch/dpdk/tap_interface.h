// The TAP interface that represents a DPDK device in the kernel.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "base/file.h"
#include "dpdk/frame.h"

namespace capsule::dpdk {

// Attaches to the existing interface `name` and sets its MAC address. Each read or write of the
// nonblocking descriptor transfers one frame.
absl::StatusOr<FileDescriptor> AttachTapInterface(const std::string& name, const MacAddress& mac);

}  // namespace capsule::dpdk
