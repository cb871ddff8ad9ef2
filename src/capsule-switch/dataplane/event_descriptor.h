// An eventfd.
#pragma once

#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>

#include "base/check.h"

namespace capsule::dataplane {

// Readable from Signal() until Reset(). Thread-safe, and no method blocks.
class EventDescriptor {
 public:
  EventDescriptor() : descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    CAPSULE_CHECK(descriptor_ >= 0, "cannot create an eventfd: errno {}", errno);
  }
  EventDescriptor(const EventDescriptor&) = delete;
  EventDescriptor& operator=(const EventDescriptor&) = delete;
  ~EventDescriptor() { close(descriptor_); }

  void Signal() const { eventfd_write(descriptor_, 1); }
  void Reset() const {
    eventfd_t value = 0;
    eventfd_read(descriptor_, &value);
  }
  int descriptor() const { return descriptor_; }

 private:
  const int descriptor_;
};

}  // namespace capsule::dataplane
