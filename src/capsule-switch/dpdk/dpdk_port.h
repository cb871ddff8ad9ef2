// A switch's port on a DPDK device. See docs/dpdk.md.
//
// Capsule datagrams bypass the kernel. Every other frame is bridged between the device and a TAP
// interface that has the data address. So the kernel answers ARP and ICMP, routes, and fragments
// and reassembles handover datagrams, which the switch exchanges through its data socket.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "dataplane/device_port.h"
#include "dpdk/device.h"

namespace capsule::dpdk {

absl::StatusOr<std::unique_ptr<dataplane::DevicePort>> OpenPort(const DeviceOptions& options,
                                                                const std::string& tap_name,
                                                                Address data_address);

}  // namespace capsule::dpdk
