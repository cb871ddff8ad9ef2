// Reports the addresses to which this host's datagrams may have started to take another path.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/file.h"
#include "capsule/address.h"

namespace capsule::dataplane {

// It needs no privilege. No method blocks. Not thread-safe.
class RouteWatcher {
 public:
  RouteWatcher();

  // Readable after a change. It is closed if the kernel has refused it.
  const FileDescriptor& descriptor() const { return netlink_; }
  // Passes the destination of each changed route, including that of an added or deleted local
  // address, and each neighbor with a new link-layer address. After lost messages it passes
  // 0.0.0.0/0.
  void ReadChanges(absl::FunctionRef<void(Network)> handle_change);

 private:
  FileDescriptor netlink_;
  // By IP address, as last reported. The kernel also reports a mere change of a neighbor's state.
  absl::flat_hash_map<uint32_t, uint64_t> link_addresses_;
};

}  // namespace capsule::dataplane
