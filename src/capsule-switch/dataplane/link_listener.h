// The TCP port on which a switch accepts links.
#pragma once

#include <span>

#include "base/file.h"
#include "capsule/address.h"

namespace capsule::dataplane {

// No method blocks. Not thread-safe.
class LinkListener {
 public:
  // Has a negative descriptor, and accepts nothing.
  LinkListener() = default;
  // Logs a failure, after which the descriptor is negative.
  explicit LinkListener(Address address);

  int descriptor() const { return socket_.get(); }
  // The result is closed on failure.
  FileDescriptor Accept(Address& source) const;
  // Makes the kernel ignore new connections from `ips`, and no longer from those of earlier calls.
  void BlockSources(std::span<const uint32_t> ips) const;

 private:
  FileDescriptor socket_;
};

}  // namespace capsule::dataplane
