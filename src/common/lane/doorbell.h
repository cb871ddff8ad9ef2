// One eventfd wakes either side of a lane.
//
// It is a semaphore with a practically unlimited count, which nobody has to drain. The tenant
// signals by a write, which is an edge for an epoll instance that waits for EPOLLIN. The switch
// signals by a read, which is one for EPOLLOUT. The tenant shares the file's flags and count, so it
// could make a write block, but not a read with RWF_NOWAIT.
#pragma once

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/uio.h>

#include "base/file.h"

namespace capsule::lane {

// The events for which each side watches the descriptor.
inline constexpr uint32_t kSwitchDoorbellEvents = EPOLLIN | EPOLLET;
inline constexpr uint32_t kTenantDoorbellEvents = EPOLLOUT | EPOLLET;

inline void WakeSwitch(const FileDescriptor& doorbell) { eventfd_write(doorbell.get(), 1); }

inline bool TryWakeTenant(const FileDescriptor& doorbell) {
  eventfd_t value = 0;
  const iovec buffer{&value, sizeof(value)};
  return preadv2(doorbell.get(), &buffer, 1, /*offset=*/-1, RWF_NOWAIT) > 0;
}

inline void WakeTenant(const FileDescriptor& doorbell) { TryWakeTenant(doorbell); }

// Is not open, so that no lane is granted, if it could not wake a tenant: an eventfd refuses
// RWF_NOWAIT before Linux 5.8.
inline FileDescriptor CreateDoorbell() {
  FileDescriptor doorbell(eventfd(0, EFD_CLOEXEC | EFD_SEMAPHORE | EFD_NONBLOCK));
  eventfd_write(doorbell.get(), eventfd_t{1} << 63);
  return TryWakeTenant(doorbell) ? std::move(doorbell) : FileDescriptor();
}

}  // namespace capsule::lane
