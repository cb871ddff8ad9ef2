#include "port/event_doorbell.h"

#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include <atomic>

namespace capsule::port {
namespace {

std::atomic<uint64_t> open_count = 0;

}  // namespace

EventDoorbell::~EventDoorbell() {
  if (event_.is_open()) --open_count;
}

void EventDoorbell::Open() {
  rlimit limit = {};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (open_count >= limit.rlim_cur / kDescriptorLimitDivisor) return;
  event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_SEMAPHORE));
  if (!event_.is_open()) return;
  ++open_count;
  eventfd_write(event_.get(), eventfd_t{1} << 63);
}

bool EventDoorbell::Signal() const {
  eventfd_t value = 0;
  const iovec buffer{&value, sizeof(value)};
  return event_.is_open() && preadv2(event_.get(), &buffer, 1, /*offset=*/-1, RWF_NOWAIT) > 0;
}

}  // namespace capsule::port
