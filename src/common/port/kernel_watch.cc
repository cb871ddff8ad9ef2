#include "port/kernel_watch.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

namespace capsule::port {
namespace {

// Static, because another thread may count an event of a socket that is being destroyed.
std::array<std::atomic<uint16_t>, 1024> event_counts;
std::atomic<uint32_t> watch_count = 0;

// A forked child gets an instance of its own, so that it takes none of its parent's events.
int GetEpollDescriptor() {
  static int descriptor = -1;
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] {
    descriptor = epoll_create1(EPOLL_CLOEXEC);
    pthread_atfork(nullptr, nullptr,
                   [] { close(std::exchange(descriptor, epoll_create1(EPOLL_CLOEXEC))); });
  });
  return descriptor;
}

}  // namespace

KernelWatch::KernelWatch() : event_count_(&event_counts[watch_count++ % event_counts.size()]) {}

void KernelWatch::Start(std::span<const int> descriptors) {
  start_count_ = *event_count_;
  is_started_ = std::ranges::all_of(descriptors, [&](int descriptor) {
    epoll_event event{EPOLLIN | EPOLLONESHOT, {event_count_}};
    return epoll_ctl(GetEpollDescriptor(), EPOLL_CTL_MOD, descriptor, &event) == 0 ||
           epoll_ctl(GetEpollDescriptor(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  });
}

void KernelWatch::CountEvents() {
  std::array<epoll_event, 64> events;
  const int count = epoll_wait(GetEpollDescriptor(), events.data(), events.size(), /*timeout=*/0);
  for (int index = 0; index < count; ++index) {
    ++*static_cast<std::atomic<uint16_t>*>(events[index].data.ptr);
  }
}

}  // namespace capsule::port
