#include "port/kernel_watch.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "base/file.h"
#include "base/fork.h"

namespace capsule::port {
namespace {

// Static, because another thread may count an event of a socket that is being destroyed.
std::array<std::atomic<uint16_t>, 1024> event_counts;
std::atomic<uint32_t> watch_count = 0;
std::atomic<uint32_t> epoll_count = 0;

}  // namespace

int KernelWatch::GetEpollDescriptor() {
  thread_local FileDescriptor epoll;
  thread_local ProcessOwner owner;
  // A forked child gets an instance of its own, so that it takes none of its parent's events.
  if (!epoll.is_open() || owner.IsInherited()) {
    epoll = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
    owner = {};
    thread_state_.epoll_id = ++epoll_count;
  }
  return epoll.get();
}

KernelWatch::KernelWatch() : event_count_(&event_counts[watch_count++ % event_counts.size()]) {}

void KernelWatch::Start(std::span<const int> descriptors) {
  start_count_ = *event_count_;
  is_started_ = std::ranges::all_of(descriptors, [&](int descriptor) {
    epoll_event event{EPOLLIN | EPOLLONESHOT, {event_count_}};
    return epoll_ctl(GetEpollDescriptor(), EPOLL_CTL_MOD, descriptor, &event) == 0 ||
           epoll_ctl(GetEpollDescriptor(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  });
  epoll_id_ = thread_state_.epoll_id;
}

void KernelWatch::CountEvents() {
  std::array<epoll_event, 64> events;
  const int count = epoll_wait(GetEpollDescriptor(), events.data(), events.size(), /*timeout=*/0);
  for (int index = 0; index < count; ++index) {
    ++*static_cast<std::atomic<uint16_t>*>(events[index].data.ptr);
  }
}

}  // namespace capsule::port
